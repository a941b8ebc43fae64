# A host that served the newest generation was treated as given up (open)

Found by an independent tester, a model: part `t-record`, script `given-up-host-that-serves.py`.

**How it showed.** A stage of the old generation hung in a reload, and moved. The new one served on that host, but the same `load` again made another generation on the standby.

**Cause.** A host is marked as given up for all generations, and every later plan had it replaced.

**Tried, and undone.** A plan kept the host if the newest ring of that name was healthy on it, with the same standby idle (`db7fbee`). Another independent
tester, a model, found two worse bugs in that (part `v-mixed`). A host with two rings lost its mark once the kept ring served, so the standby no longer stood in
for it (`given-up-host-of-two-rings.py`). And a repeated `load` superseded itself, since its own unplaced ring was then the newest (`repeated-load-supersedes-itself.py`).
A whole fix needs a mark for each ring and generation, in the journal.

**Test.** `test_the_same_load_joins_on_a_host_that_only_the_old_generation_left` is expected to fail.

**Cost.** None, as nothing changed.
