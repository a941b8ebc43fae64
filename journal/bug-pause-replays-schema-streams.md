# A pause of over 15 s made every stream under a schema replay

Found by an independent tester, a model: part `clients`, script `pause-replays-schema-streams.py`.

**How it showed.** After a pause of 20 s, 150 streams ran about a thousand rows again. No answer changed.

**Cause.** An answer's mask process ends by itself when idle, since a stage is not told of a cancelled answer. It did so
after 15 s, also when the whole ring stood still.

**Fix.** It waits 75 s, which is longer than the default `stall_s`, after which the streams have ended anyway.

**Test.** The test of idle mask processes in `tests/backends/test_costly_schemas.py` compares the two limits.

**Cost.** A cancelled answer's process stays five times as long, unless another answer takes its seat. With a higher
`stall_s`, a pause of over 75 s still replays those streams.
