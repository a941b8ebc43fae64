# `promote` inherited a deadline that had passed

**Found by** an independent tester, a model (`commands`: `promote-inherits-an-old-deadline.py`).

**How it showed.** A canary whose host had just returned was retired within 3 s.

**Cause.** A change that can fail ignored the time of the last command, so that a repeat gains it no time.

**Fix.** A command that changes something restarts the deadlines, an amendment too. A mere repeat still does not.

**Tests.** `test_a_promotion_has_a_deadline_of_its_own` in `tests/loader/test_failed_canaries.py`.

**Cost.** None known.
