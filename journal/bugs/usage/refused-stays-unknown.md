# A refused request stayed `unknown` in usage

Independent testers, which are models, found it (`bills`: `refused-stays-unknown.py`).

**Cause.** A checkpoint logged the request as running. A head's refusal took its attempts back to 0, and then
no end was logged.

**Fix.** A draft that a checkpoint has listed always gets its end. Logging every refusal was tried first; an
existing test showed that it would put each refusal of an overload in the ledger.

**Test.** `test_a_refused_request_that_was_logged_as_running_gets_its_end`.

**Cost.** Not measured.
