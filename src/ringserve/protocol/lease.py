"""The gateway's lease, which bounds how long a gateway that is cut off can serve old weights.

Each `Current` follows the assignments that were due, and renews the lease. So a gateway that has
missed a ring's retirement admits no request later than `LEASE_S` after it. Both ends measure that
on clocks that count from boot, so no step of a wall clock matters.
"""

LEASE_S = 86_400.0
"""A gateway admits requests for this long after a loader last proved its lead by a commit."""
WARN_S = LEASE_S - 600
"""`status` names a gateway whose lease has less time left."""
WAIT_S = 600.0
"""The loader counts a lease in its journal, with one `Waited` record for so many seconds."""
WAITS = round(LEASE_S / WAIT_S) + 2
"""The first may have begun before the lease did, and one more allows for the clocks' rates."""
