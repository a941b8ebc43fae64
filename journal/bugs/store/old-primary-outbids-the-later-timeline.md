# The old primary keeps the member with the later timeline from leading (open)

Open, and no fix was tried. A tester, a model, found it (`last-fixes-end`: `old-primary-outbids-the-later-timeline.py`). The primary A crashed, B was promoted,
and C confirmed a commit. B and C crashed before Patroni rewrote `sync`. A and C returned, and in three runs of four neither led.
B's return with its disk ended that. Starting B with an empty folder, as the manual said, did not, in four runs of four.

**Cause.** Crash recovery takes A's log to a new file on timeline 1, past the end of C's on timeline 2. Patroni compares only those ends.
So A wins the lock, and `may_promote` rightly refuses it, again and again. C logs that it exceeds the maximum lag, presumably because A noted its place in `status`.
An empty B copies A, and then competes for the lock too. Each new holder resets the count in `lead_if_nobody_does`, by reading.

Before [the fix for two crashes](second-crash-leaves-no-primary.md) and those made with it, the tester once saw A promoted here, and the commit lost. No run since has lost one.

**Remedies.** Each was tried on real servers, on busy cores, with a copy of the script, after B had started empty.

- Emptying A too gave no commit within 80 s, in three runs of three.
- `patronictl failover --candidate C --force` brought the store back with every commit in all six runs that were stuck. One needed the command twice, since B took the lock first.
  Commits returned up to about 70 s after the command had succeeded. In a seventh run C took the lock by itself. The manual now gives this remedy.

**Test.** `test_an_old_primary_s_longer_log_does_not_keep_the_later_timeline_from_leading` is expected to fail. It runs Patroni's own race
with the shipped settings, and assumes that A's place is noted.

**Ideas, untested.** Keep a member on an earlier timeline out of the race. Lifting `maximum_lag_on_failover` is probably not enough:
in that test C also lost the race before A's note, since a member that is ahead gives no vote.
