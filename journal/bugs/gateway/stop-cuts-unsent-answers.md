# SIGTERM cut answers that clients were still reading

Independent testers, which are models, found it (`clients`: `stop-cuts-slow-readers.py`; `bills`:
`stopping-gateway-cuts-billed-answer.py`). The gateway exited with text unsent, and billed the answer as
`completed`.

**Cause.** A connection was idle once its last bytes were queued, and those then had 2 s.

**Fix.** A request stays on its connection until its response has left, and a stopping gateway also waits for
the kernel's unsent bytes. At the end of the grace, an answer that is made but not written ends in an error
and is billed as `failed`.

**Test.** `test_a_steady_reader_gets_it_all_and_only_then_has_the_answer_ended`. Cost: a slow reader can hold
a stop for all of `--grace-s`.
