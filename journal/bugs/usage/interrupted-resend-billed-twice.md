# An interrupted resend passed for a first sending that had expired

An independent tester, which is a model, found it (`t-operator`, `second-resend-after-expiry-billed-twice.py`).

**How it showed.** A request's details had expired. It was resent, that gateway was killed or paused, and it was resent to
another. Its tokens and rows were billed a second time, in a complete report.

**Cause.** Any rows from before the known resend counted as the first sending. So did a sending that ended with no token,
though its gateway may never have learned that it was a resend.

**Fix.** Where the first sending may have expired, only two things show it: a token passed on by a sending that was no
resend, or work from the time at which the key was bound. Otherwise the request is left out from its earliest fact on, and is a gap.

My first form was as strict in any rebuilt ledger. That would have left out resends that were rightly billed, whose first gateway had
lost its disk. A sending that a rebuilt ledger lacks is not in its totals, so nothing is billed twice there.

**Tests.** `test_an_interrupted_resend_does_not_pass_for_a_first_sending_that_expired` and the two after it, in every order of booking.

**Later.** This rule left prompt resends by id unbilled, and [another](prompt-resend-by-id-never-billed.md) replaced it. The cost below has gone.

**Cost.** Once a generation's oldest details have expired, a resend by id whose first gateway's log is lost for good is a gap, and is
not billed. Speed was not measured.

**Still open,** where no gateway calls it a resend: one that has not been upgraded, or whose log is lost with the head's. The ledger then
has the same facts as for a new request, so it can tell them apart only by remembering each request that has expired. I built that
(`experiments/expired_ids.patch`), and the three cases in `tests/usage/test_known_issues.py` passed with it. But a completion's id can be resent
for as long as its load lives, so no id can go. With `--keep 1000` and 200,000 requests, the ledger grew steadily to 12 MB, where it had stayed at 2 MB.
That ends the bound on its size, by which a full ledger recovers. With a limit on the ids, the bug returns past it, as with a higher `--keep`. I did not keep it.
