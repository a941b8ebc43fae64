# A canary's baseline had requests that an earlier canary had slowed

Found by a reviewer, a model: K51.

**How it showed.** A request that began beside one canary and ended after it counted as "before" the next, and hid that one's harm.

**Cause.** A request was filed under the time at which it ended.

**Fix.** An answer joins the baseline only if its generation was alone from its arrival.

**Tests.** `test_a_baseline_has_no_request_that_ran_beside_an_earlier_canary`.

**Cost.** None.
