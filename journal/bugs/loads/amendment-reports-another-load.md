# `load --amend` reported success with another load's generation

**Found by** an independent tester, a model (`t-core`: `amend-reports-another-load.py`).

**How it showed.** An amendment waited for a slow move while another operator loaded other weights. It exited 0 and named their generation,
though its move was never made.

**Cause.** Each review took the newest load for the amended one.

**Fix.** The state keeps the newest generation with each change's id, and a request that has begun follows that one.

**Test.** `test_an_amendment_answers_for_its_own_generation_when_another_load_comes` in `tests/loader/test_ways_back.py` failed without the fix.

**Cost.** A field of the snapshot, in format 11. By the code, a command that sends no change id behaves as before.
