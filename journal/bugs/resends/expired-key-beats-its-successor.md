# After a loss of the store, an expired key could beat a later binding of the same key

A lead from reading `Keys.restore`. It was shown on the real store in a test, and not on a cluster.

**How it showed.** A key is used, expires and is used again. The store is lost, and a node whose log ends before the
second use offers it first. The key was then bound to the first generation, so a resend of the second use was refused, or
answered by that generation.

**Cause.** A store that has lost its clock takes the time from the first offer, so an idle log's keys seem live. The
first binding to come back then won.

**Fix.** An offered binding replaces one that is a whole retention older. Only an expired key can have two so far
apart. New requests replace nothing, so a clock that is set forward still expires no key.

**Test.** `test_an_expired_binding_that_an_idle_log_brings_back_gives_way_to_a_later_one` in `tests/loader/test_keys.py`.

**Cost.** One more lookup by primary key for each offered key, not measured.
