# A resend moved a billed request to the flex tier

Found by a model that checked 0.14.0. That release documented it, and did not fix it.

**How it showed.** A tenant was made flex, and resent a finished request. The next period had -9 default and 9 flex tokens.

**Cause.** A request was flex from the date of any flex sending.

**Fix.** The first tokens settle the tier. The rule is applied as facts are booked, so stored requests count as they did, and 0.14.0 counts new ones alike.
The reverse had the same fault: a flex sending that got no token made a later ordinary one flex. Only that case needs a new field, `flex_span`.

**Tests.** `tests/usage/test_tiers.py` tries every three of four kinds of sending, in every order of their logs.

**Cost.** One byte a request. After going back, 0.14.0 takes a request with a `flex_span` as ordinary from its start. That moves no token, but may move
the result of its first sending, in a period that ended between the two.
