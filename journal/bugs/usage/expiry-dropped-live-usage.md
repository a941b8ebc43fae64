# Expiry dropped the usage of long answers, and of a paused loader

Found by an independent tester, which is a model (`bills`, `long-answer-loses-rows.py` and `paused-loader-drops-backlog.py`).

**How it showed.** Under `--keep`, a long answer had 1,031 of 6,002 rows after a replay. A loader that stood still for
6 minutes dropped the 20 requests of that time.

**Cause.** Expiry went by the loader's clock, and any unknown fact that began before the horizon was taken for a possible repeat.

**Fix.** Expiry goes by the least checkpoint of the runs that may be alive, for up to 35 days. A running request's details
stay, however old its facts' dates are. So a gateway that was in touch cannot report a request whose details have gone, and
its word is taken. An attempt is taken if its request's details have been there since it began.

**Tests.** `tests/usage/test_expiry.py`, which also has the tester's lead about a request that waits long for a ring.

**Cost.** The ledger outgrows `--keep` while a node is silent and its gap is not accepted.

Another lead was true too: details could expire between two pages of a report, which then lacked them and was complete.
The horizon is now read again at the report's end.
