# A request's wait followed rings that could not answer it

Both were leads of the independent testers, which are models. They saw a canary's `queue_s` refuse a request
of the main generation, and read that a drained, dead ring counts as recovering for ever.

**Cause.** A request with no generation yet took the newest plan's limits. Any ring's recovery counted as its
generation's.

**Fix.** The limits are those of the newest generation that is no canary, and a drained ring's recovery does
not count. A third lead was left: gateways judge a drain by the smallest `drain_s` of all plans, and the
loader by the newest. That can only refuse early, and the newest plan may yet be withdrawn.

**Test.** `tests/gateway/test_whose_limits.py`.

**Cost.** Not measured.
