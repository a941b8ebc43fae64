# One damaged member stopped the replicated store

A model found it, as tester of 0.14.0.

**How it showed.** After a flip in the first member's `head`, keys got 503, and `status` advised `recover`.

**Cause.** etcd checks nothing that it reads from its database. That member failed every later comparison and fell behind, and loaders stayed with the first member that
answered. By the code, a loader could also have committed on that member alone, or copied a damaged record from its tail.

**Fix.** A loader believes a head only if two members agree on it at one revision, and checks the digest of each record of the tail. A member that differs from both
others joins them anew. A checksum inside the head was rejected: 0.14.0 compares the head as it encodes it again, so it could never have led after going back.

**Tests.** `tests/log/etcd/test_damaged_member.py`.

**Cost.** A standby's poll takes two or three reads. A loader must reach two members, where one was enough. Damage to a member's tail stays until that is trimmed.
