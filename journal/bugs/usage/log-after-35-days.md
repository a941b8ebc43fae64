# A log that comes over 35 days after its gap was accepted is not billed (narrowed)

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

**What was done.** The argument shows that the ledger needs a bound, but not that it must be one of time. After 35 days, an absence now lasts for as long as at most a million
requests are set aside, or `--keep` if that is less. Within that, a log is billed exactly once however late it is. Past it, all overdue absences end as before.

**What that covers.** An absence keeps the week before it, and the time in which the node may have worked. So the bound holds for a cluster that averages about 1.4 requests
a second, and not for one busy ring of the main job. A later absence that sets more aside ends the overdue ones too.

**Cost.** After a machine is destroyed, up to 400 MB of details stay for good. Booking looks among them for every request only until 35 days after the absence's span has expired.
0.14.0 ends an overdue absence when it leads.

**Tests.** `test_a_log_that_comes_36_days_after_its_gap_was_accepted_is_billed` passes now, as does one for a year. `test_a_log_that_comes_36_days_late_to_a_busy_ledger_is_billed` is expected to fail.
