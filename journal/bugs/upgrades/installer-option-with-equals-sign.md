# An installer with `--only=agent` stopped its node

Found by an independent tester, a model: `operator`, `installer-with-equals-sign-stops-its-node.py`.

**How it showed.** The unit pointed at a release that was never installed.

**Cause.** The script took any first word but `--only` for a preview, and skipped pip.

**Fix.** Only `--root` previews, and any unknown option is refused first. `deploy install` refuses a release that is not completely installed.

**Tests.** `tests/deploy/test_interruptions.py`, and `test_new_debian.py`, which passes `--only=none`.

**Cost.** None.
