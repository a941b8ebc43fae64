# An upgrade reopened periods if a backup had ever been restored

An independent tester, which is a model, found it (`bills`, `upgrade-reopens-periods.py`).

Exports of older releases have no digest, so a restore puts them in doubt. The rule also took a
restore from before the upgrade, though this very ledger had given the export since.

The migration now notes the last restart, and only a later one raises the doubt. That adds a column to
format 4. The cost: an export from before an older release's restore is trusted, as that release trusted it.
`test_only_a_restart_since_the_upgrade_puts_older_exports_in_doubt` shows it.
