# A host that had no ring logged a request into a period that had closed without it

The simulator found it, with seed 911725859459: a closed report by request was refused as changed, though every log was there.

**Cause.** No report waits for a host with no ring. A request waited at a gateway while a period closed, and then ran on such a
host, which logged its copy of the delivery under the time of arrival. The ledger moved that date past the closed period. A rebuilt ledger
knows of no closed period, and did not. An agent usually prevents this with a checkpoint at its first stage's start. It made none if its usage
link had yet to tell it the time, or if it still had a record of an earlier ring. It was not shown on real processes.

**Fix.** An assignment says from when to when its host had no ring. A checkpoint inside that time now moves to its end, in the log.

**What I rejected.** The ledger could move the dates by the same times. But a run keeps only its last such stretch, so a rebuilt
ledger would date older entries otherwise.

**Tests.** `tests/usage/test_idle_hosts.py`. The seed shows the bug on `fe5d07a`, but later changes have given it another run. The simulator's checks are unchanged. Its agents now give the scribe their
assignment before a delivery, as real ones do.

**Cost.** One log entry when a host is given its first ring. Speed was not measured.
