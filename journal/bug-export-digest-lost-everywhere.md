# An exported period changed when its digest was lost with the store and the only gateway's disk

Found by the simulator, in 1 of 1,000 seeds with rollbacks forced (731000940, on 340d674). **It is still open.**

**How it showed.** After an old journal was put back, the only gateway was killed and the ledger was rebuilt, one
request's line in a complete period went from 47 rows to 0. All of the period's gaps had been accepted.

**Cause.** The line has the form of a resend whose first sending a rebuilt ledger lacks, which counts for nothing and
makes a gap. The export's digest would have refused the changed period, but the old journal lacked it, and the gateway
did not bring it back. The simulator wipes three of ten gateways that it kills; that this one was wiped is inferred.
The first guess, that cf2100d had fixed it, was wrong: the seed still fails with that change alone.

**Not fixed.** Agents could keep the digests too, which would leave only the loss of every disk. That was not tried.

**Test.** `test_a_period_stays_the_same_when_its_digest_is_lost_everywhere`, expected to fail. It reaches the same
end through a lost log.
