# `status` could not tell upgraded nodes from those of 0.6.0

Found by an independent tester, a model, while it followed the upgrade from 0.6.0: part `u-operator`, with no
script.

**How it showed.** It was seen in the code: the version still read 0.6.0, so `versions_differ` could not name the
nodes that an upgrade had missed.

**Cause.** Formats and rules had changed, and the version had not.

**Fix.** The version is 0.7.0.

**Test.** `test_the_version_is_that_of_the_changelog_s_first_entry` in `tests/test_version.py`.

**Cost.** `status --check` reports `versions_differ` until an upgrade is finished, as the runbook says.
