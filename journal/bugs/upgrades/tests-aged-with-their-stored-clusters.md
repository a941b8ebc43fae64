# The tests of stored clusters changed with the date

Found by a model that read the tests for flakes. No test had failed.

**How it showed.** The clusters in `tests/migrate/written` were written on 8 and 10 January 2027, and their tests ran them by the machine's clock. From the age
of one day, a resend was allowed any 410 and even a second answer. From six days, most exports were no longer compared. So the tests would have become weaker by themselves.

**Cause.** The tests were at fault. The product was right at every age that was tried:

| Clock | Tests | Result |
|---|---|---|
| 2 hours ahead | The old `tests/migrate`, `tests/upgrade`, and the tests of stored ledgers, logs and pins | All passed |
| 40 days ahead | The same | All passed but two rolling upgrades. In those, 0.14.0's commands had kept the real clock, so its installer was rightly refused as the older |
| Ages of 10 minutes, 3 days and a year | The new tests that start a stored cluster | All passed |
| 3 days and a year ahead | The tests of stored ledgers, logs and pins | All passed |
| A year ahead, for both releases | `tests/upgrade` | All passed |

**Fix.** Each test that starts a stored cluster shifts its processes' `time.time`, so that the cluster stopped ten minutes ago on any date. Two new cases have ages of
3 and 40 days. A second answer is never allowed, since an upgrade gives each key a whole new day. Files' times, etcd and PostgreSQL keep the real clock.

**Wrong guess.** That Debian's `faketime` 0.9.10 would do. Under it, Python 3.11's `time.sleep` fails, or its timed locks hang if the monotonic clock is faked too.

**Test.** `test_a_cluster_of_an_earlier_release_opens_whole_and_serves`.

**Cost.** Two more runs of that test.
