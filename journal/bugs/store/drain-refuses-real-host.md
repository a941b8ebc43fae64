# After a lost journal, `drain` refused a real host

Found by the project's own checks, and reproduced by an independent tester, a model: `record`,
`k30-drain-refuses-real-host.py`.

**How it showed.** `drain` and `undrain` said that the cluster has no such host, for a standby that was
switched off.

**Cause.** Only hosts that had joined this journal, or had stages, were known.

**Fix.** Standbys are known too. After a loss any name is accepted, and `drain` remarks on one that it does
not know.

**Tests.** `test_a_host_that_is_off_can_be_drained_after_a_lost_journal` in `tests/loader/test_placement.py`.

**Cost and misses.** In a cluster that has ever lost its journal, a mistyped host gets a remark and not a
refusal.

**Afterwards.** A snapshot of the block device reveals no loss, so a host that had joined later was still refused. Gateways
remember every host's run, and those names now count:
`test_a_snapshot_of_the_journal_drains_a_host_that_joined_later_and_is_away`. If every gateway that knew the host is away
too, nothing in reach tells its name from a mistyped one, and it is refused.
