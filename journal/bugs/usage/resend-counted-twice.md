# A resend was counted twice once its first sending was forgotten

After expiry this was a known limit (`bills`, `k1-resend-after-expiry.py`). An independent tester, which is a model, found
it in a rebuilt ledger too (`bills`, `rebuilt-ledger-bills-resend-anew.py`).

**How it showed.** One request of 52 rows and 50 tokens was billed 104 and 100, in a complete report.

**Cause.** With no details, the ledger could not tell a resend from a new request.

**Fix.** The gateway says in its delivery that a sending is a resend, and how early the first may have been. If the ledger has
no earlier sending, and may have lost one, the request counts for nothing and is a gap. An earlier sending that comes late ends
both, so the order of logs does not matter.

Counting such a resend exactly would need something of every request to be kept for as long as it can be resent, which for an id
is the life of its generation. That is what `--keep` is there to bound.

**Tests.** `tests/gateway/test_first_sent.py`, and the two about resends in `tests/usage/test_expiry.py`.

**Cost.** A client that resends after its details have gone makes a gap for an operator to accept: one a day for each generation.
Gateways of older releases do not say so, and their resends still count twice.
