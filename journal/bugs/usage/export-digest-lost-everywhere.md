# An exported period changed when its digest was lost with the store and the only gateway's disk

Found by the simulator, in 1 of 1,000 seeds with rollbacks forced (731000940, on 340d674).

**How it showed.** After an old journal was put back, the only gateway was killed and the ledger was rebuilt, one
request's line in a complete period went from 47 rows to 0. All of the period's gaps had been accepted.

**Cause.** The line has the form of a resend whose first sending a rebuilt ledger lacks, which counts for nothing and
makes a gap. The export's digest would have refused the changed period, but the old journal lacked it, and the gateway
did not bring it back. The simulator wipes three of ten gateways that it kills; that this one was wiped is inferred.
The first guess, that cf2100d had fixed it, was wrong: the seed still fails with that change alone.

**Fix.** Up to eight hosts remember the digests too, those in rings first. Not all do, since that is up to 90 KB more in
each assignment. If all of these are lost or silent as well, no copy is left to compare with: the period has a gap until
it is accepted, and may then differ.

**Test.** `test_a_host_remembers_a_digest_that_is_lost_with_the_store_and_the_gateways`. What is left has
`test_a_period_stays_the_same_when_its_digest_is_lost_everywhere`, which is expected to fail.

**Cost.** Not measured.
