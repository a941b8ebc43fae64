# After `--keep-hosts`, a `replace` dismissed another spare

An independent tester, a model, found it (`fixes-loads`: `replace-dismisses-another-spare.py`).
The operator replaced a stand-in, and the recovered host stopped being a standby. The next lost host cut the streams.

**Cause.** `dismiss_unplanned`, an earlier fix, caused it. That knew a spare only by the host which has its stages, and no written
plan named the host that the `replace` brought.

**Fix.** A host that a plan in force lists as a standby is not dismissed.

**Tests.** `test_a_replace_after_keep_hosts_leaves_the_recovered_host_a_spare` failed without the fix.
`tests/faults/test_kept_hosts.py` has the scene on real processes.

**Cost.** None known.
