# `status` called a new load retired

**Found by** an independent tester, a model (`record`: `status-calls-a-new-load-retired.py`).

**How it showed.** A generation was listed as retired, and then served.

**Cause.** A status in the same review as the save saw a load with no rings yet.

**Fix.** A load with no rings and no outcome is placing.

**Tests.** `test_status_never_calls_a_new_load_retired` in `tests/loader/test_same_load.py`.

**Cost.** None known.
