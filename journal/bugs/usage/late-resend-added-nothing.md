# A late resend added nothing to its bill

Impossible in one case, and fixed otherwise. It was a known issue of 0.9.0.

**How it showed.** A stream was cut, and resent while the ledger's disk was full. Its further tokens were in no bill, and left a gap.

**Cause.** A full ledger can book no gateway's confirmation of a horizon, so it deleted details without one.

**Fix.** Until the confirmations are in, it sets aside the details of unfinished requests, and only the names of completed ones, to
which no resend can add.

**Test.** `test_a_resend_that_awaited_a_full_ledger_is_billed_once_with_no_gap`.

**Wrong guess.** An accepted gap alone was listed as a cause. Its test had a gateway admit a resend from before a horizon that it had
confirmed, which `Births.admit` refuses with a 410. Later details have been [set aside](served-after-a-write-off.md) since 0.9.0.

**What cannot be fixed.** A gateway that was written off serves on unheard, until the ledger's disk fills or 35 days pass. To the ledger
it looks like one that is gone for good. If it is gone, keeping every request's name fills any disk, and then nothing is booked,
though reports are promised to be complete after `--accept`. If it serves, forgetting any name can lose a resend's tokens. Nor can the
gateway refuse, since to it this is a loader's outage, through which a resend by id is promised to work. The ledger forgets, and names
the gap. `test_a_resend_through_a_gateway_that_was_written_off_leaves_no_gap` now has this scene, and is expected to fail.

**Cost.** A full ledger frees less at first. One whose old requests are all unfinished frees almost nothing, and waits for room while
usage stays in the nodes' logs.

**Since 0.11.0** this mechanism is gone: see [the ledger in the log](../../decisions/ledger-in-the-log.md).
