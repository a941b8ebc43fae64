# Rotation left the replicated store open to a leaked folder

Found by an independent tester, a model: `deploy`, `rotation-leaves-store-open.py`.

**How it showed.** After two rotations, a copy of a loader's folder could still delete from all 19 tables.

**Cause.** Rotation replaced only `credentials/`.

**Fix.** `deploy write` keeps a store authority and a loaders' certificate for each authority of the cluster, and trusts
and uses them in step with it. A store of 0.8.0 keeps its certificates until its first rotation. Still open: rotation
does not replace the monitor's token or the HTTPS authority, for which the manual now has tested steps, nor the
certificates of a store that `deploy write` did not set up.

**Tests.** `tests/deploy/test_leaks.py`, which makes TLS handshakes with the written files, and runs no PostgreSQL.

**Cost.** Each step restarts the store's members, which also ends a thief's open sessions.
