# A canary's baseline included the traffic that it had slowed

Found by an independent tester, a model: `page`, entry 1, which has steps but no script.

**How it showed.** 24 requests that ran beside a canary's first, slow answer counted as "before the canary", which hid
its harm.

**Cause.** The baseline was taken when the canary's first request ended.

**Fix.** It is taken at that request's first token, as of its arrival.

**Tests.** `test_the_traffic_before_a_canary_has_none_that_ran_beside_it`.

**Cost.** None. Counts are kept in slices of 2 s, and the slice of the arrival is in both lines.
