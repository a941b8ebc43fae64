"""The gateway's lease, which bounds how long a gateway that is cut off can serve old weights."""

LEASE_S = 86_400.0
"""A gateway admits requests for this long after a loader last proved its lead by a commit."""
