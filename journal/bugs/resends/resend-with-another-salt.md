# A resend with another `cache_salt` was answered

Independent testers, which are models, found it (`clients`: `small-departures.py`). The answer was the same,
but another body must get 422.

**Cause.** The input's hash held only what shapes the answer.

**Fix.** It now holds `cache_salt` and `extra_key` too, if they are given. Labels such as `user`, and `model`,
came later: see [bugs/resends/resend-with-another-label.md](resend-with-another-label.md).

**Test.** `test_a_resend_in_which_a_field_differs_gets_422`. Cost: a
salted request from before the upgrade gets 422 when it is resent after it.
