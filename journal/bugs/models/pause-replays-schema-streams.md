# A pause of over 15 s made every stream under a schema replay

Found by an independent tester, a model: part `clients`, script `pause-replays-schema-streams.py`.

**How it showed.** After a pause of 20 s, 150 streams ran about a thousand rows again. No answer changed.

**Cause.** An answer's mask process ends by itself when idle, since a stage is not told of a cancelled answer. It did so
after 15 s, also when the whole ring stood still.

**Fix.** A longer timer, of 75 s, left the bug to any plan with a higher `stall_s`. So the process has no timer now. The stage
ends it once it has run steps for 40 to 80 s without that answer, and a gap between two steps counts for at most 5 s.
An idle ring's probes are steps too.

**Tests.** `test_no_pause_is_long_enough_to_end_an_answer_s_process`, and the two of an answer that was cut off.

**Cost.** A cancelled answer's process stays longer, unless another answer takes its seat, and for as long as the ring is broken.

**On processes,** with `stall_s = 200` and 60 streams, a host paused for 55 s cost no row, and the idle ring later ended the processes within 45 s.
A pause of 85 s still ran 300 to 650 rows again, with or without a schema. That has another cause: a link that is silent for 60 s is taken for dead,
which closes the epoch. The stages kept their caches, and the streams went on within a second. I did not change that.
