# A paused leader kept PostgreSQL's ledger locked

Found by an independent tester, a model: part `operator`, script `lost-leader-locks-the-ledger.py`.

**How it showed.** The standby took over, but booked nothing, and `usage` hung while `status` was clean.

**Cause.** The server's limit on idle transactions does not run while a client is in the middle of a batch, and the
successor waited for the lock with no limit.

**Fix.** A wait for a lock ends after 3 s. A new connection ends sessions of the same purpose that have held a write
open for 2 s while the server waits for their client.

**Test.** `test_a_successor_ends_a_session_that_was_paused_in_a_batch` in `tests/loader/test_weak_stores.py`.

Sending each batch as one statement looked weaker, since a client can be paused in one large message too. I did not
try it.

**Cost.** Not measured.
