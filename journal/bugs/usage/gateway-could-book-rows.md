# A gateway's credential could book rows, or end a host's log

A known limit, from a review of the code.

**How it showed.** The ledger booked rows from a gateway's log, and let a gateway close a host's run or move its position.

**Cause.** It never compared a report with the role that the link had proven.

**Fix.** It ignores what a node says about a run of another role. Rows in a gateway's log are not booked, and leave a gap.

**Test.** `tests/usage/test_roles.py`.

**What remains.** A host can still corrupt any ring's usage, and a gateway any tenant's tokens. `bugs/usage/usage-limits-that-remain.md` says why.

**Cost.** Not measured.
