# A restored PostgreSQL database passed for a promotion, or for a restart

An independent tester, a model, found both (`operator`: `restored-dump-passes-for-a-promotion.py` and
`restored-base-backup-goes-unnoticed.py`). In each, weights that a complete load had replaced answered again.

**Cause.** Any change of the timeline or of the table's OID counted as a promotion, after which one host may vouch. A base
backup that is simply started changes neither.

**Fix.** A changed OID is a restored dump. Each loader also notes its last change of weights in its own state folder, and a
database that lacks that entry is old, whatever its timeline.

**Tests.** The first two in `tests/loader/test_restored_databases.py`.

**Cost.** One synced file for each commit that saves or retires a load.

For a loader that did not make the change, or has lost its folder, see `bugs/store/base-backup-on-a-new-machine.md`.
