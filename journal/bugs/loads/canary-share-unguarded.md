# `load --hold` changed a share past its guard, with no history

Found by independent testers, which are models: `loader`, `if-generation-skipped-for-canary-share.py`;
`operator`, `canary-share-changes-unrecorded.py`.

**How it showed.** `--if-generation 1` raised the share of generation 2, and `history` had no entry.

**Cause.** A repeated request is excused from its own guard, and the same path also changed the share.

**Fix.** Only a repeat that changes nothing is excused. One function changes a share, and records it.

**Tests.** `test_a_load_that_changes_a_canarys_share_is_guarded_and_recorded` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.
