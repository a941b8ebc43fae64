# A resend under a loader with a slower clock took the first sending's bill back

Found by an independent tester, a model (`u-operator`, `resend-after-slower-loader-unbills.py`).

**How it showed.** A standby whose clock was 60 s behind took over, and clients resent ten billed requests. The total fell from 510 tokens to 10.

**Cause.** The ledger knew a first sending only by its earlier time. With none earlier, it took the request for a resend of one that had
expired, which counts for nothing.

**Fix.** A sending that is counted already, or that was no resend, shows the first sending whatever its time.

**Test.** `test_a_resend_that_a_slower_clock_dates_before_its_first_sending_is_billed_once`.

**Cost.** Not measured.
