# A drill tested no tenant that has limits, and passed

Found by an independent tester, a model: `guards`, `drill-never-sends-table-keys.py`.

**How it showed.** Every request of a tenant written as a table got 401.

**Cause.** `drill` read the keys file with a parser of its own.

**Fix.** It uses the gateway's, and `--traffic` fails after any 401, once it has saved its history.

**Tests.** The tests of drills in `tests/gateway/test_guards.py`.

**Cost.** A recording in which a key is revoked on purpose exits with 1.
