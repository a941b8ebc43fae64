# A waiting amendment was made again after a loader's restart

Found by an independent tester, a model: `operator`, `resent-amend-undoes-later-change.py`.

**How it showed.** An amendment waited for a drain, a second one added a ring, and the loader restarted. The
first was then applied again, and removed that ring for good.

**Cause.** A command sends its request again on every new link, and only the link knew that the change had
been made.

**Fix.** Each request has a random id, which is journaled with the change. One with a known id only waits.
That also covers `replace`, `promote --share`, `drain` and `undrain`.

**Tests.** `test_an_amendment_that_waits_through_a_restart_does_not_undo_a_later_one`.

**Cost and misses.** One more record for each such change. `slow` has no id.
