# After a hung primary was replaced, the ledger waited for it for ever

A model found it, as tester of 0.14.0.

**How it showed.** Keys worked again, but `usage` hung 90 s later, with a clean `status`.

**Cause.** The ledger read the log on a worker that watched only its own file.

**Fix.** The worker watches both connections, and gives a statement up after 15 s.

**Tests.** `test_the_ledger_gives_up_a_read_of_the_log_on_a_hung_server`.
