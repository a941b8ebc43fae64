# The last stage's second record died with its agent, and could kill it

The loss was a known limit (`bills`, `k8-head-and-last-disk.py`). An independent tester, which is a model, found the crash
(`stress`, `reload-near-file-limit-kills-the-head.py`).

**How it showed.** With the head's agent killed as the last host lost its disk, the stages showed 310 and 0 rows. Near the
file limit, a reload ended the agent with `EMFILE`.

**Cause.** The record was in anonymous memory, and was opened at a ring's first returned batch with nothing to catch an error.

**Fix.** It is a file in `/dev/shm`, which the next agent reads and removes. Until it opens, up to 16 MiB of batches wait.
I first meant to skip those batches, but a record that begins in mid-session would give that session a wrong start.

**Test.** `test_the_second_record_of_the_last_stage_is_whole`.

**Cost.** An agent needs a writable `/dev/shm` for its second record, and warns if it has none.

The first form made the file for probes too, so an idle cluster that was killed left it behind, which
`test_nothing_is_left_not_even_of_a_stopped_host` showed. It is now made at a client's first row.
