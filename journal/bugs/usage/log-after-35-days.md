# A log that comes over 35 days after its gap was accepted is not billed (open)

A model that listed 0.14.0's known bugs called this a minor bug. The report names a gap.

**Why no bounded ledger can bill it.** Take one late log, and two histories. In one, a head's copy or a resend has had its request billed. In the other, another request
with the same counts was billed in that hour. The totals are equal, and the late request must add nothing in the first and everything in the second. So the ledger needs
something about each request that the absent node may have served, for as long as that node may return. A destroyed machine never does.

| Option | Verdict |
|---|---|
| Keep those details for ever | Each accepted gap would keep up to a week of requests, which is 12 GB at the default limit. Booking also took 2 to 3 µs more a request while any was kept, about 8% |
| Keep them while they fit in `--keep` | Doubles the ledger for good after one lost disk, and ends the promise that details go |
| Keep 8 bytes a request | Still without bound, and bills only requests that nothing else had reported. Heads report nearly all |
| Bill whatever says that it is a first sending | Bills those twice |

None was built. `test_a_log_that_comes_36_days_after_its_gap_was_accepted_is_billed` is expected to fail.
