# A host's credential booked rows to another's ring

A known limit of 0.8.0, from a review of the code. [An earlier attempt](usage-limits-that-remain.md) was dropped.

**How it showed.** The ledger took any host's rows for any ring, under any run's number.

**Cause.** Only the logs described rings, and a log may come under a new name.

**Fix.** A sure loader tells the ledger the hosts of each running placement, and which runs are connected. A stranger's rows for such a
placement are not booked. Nobody adds to another's run that is connected, or has ended whole. The earlier attempt dropped what it doubted.
This one leaves the log's position alone, so an honest log is booked once its old name has left or the ring has ended. No format changes.

**Wrong guess.** At first a clone of a running host waited too, for the records that it had inherited. Its original logs those, so they are skipped.

**Tests.** `tests/usage/test_roles.py`, with a renamed host on real processes. The simulator fails if an honest log is ever doubted.

**What remains.** No fix is possible for a host's own ring. Rows and tokens that it invents look like those of a request whose gateway
has lost its disk, which must be billed. `test_a_host_s_credential_bills_no_rows_that_nobody_asked_for` is the expected failure.
A thief can also speak for a run that is away or lost its log, as a renamed machine does, and name a ring that is retired, made up or
kept by a recovery, as an old log does. A stored list of past placements would narrow that. It was not built.

**Cost.** A host that ran with no loader, was renamed, and whose old name a new machine took, has its usage wait for that ring's end. Reports show a gap meanwhile.
