# A gateway that returned blank after a store's loss opened a gap (open)

An independent tester, which is a model, found it (`u-store`, `blank-gateway-after-a-loss.py`). [An earlier fix](../store/witness-that-lost-its-assignment.md) caused it.

**How it showed.** The only gateway was off when the store was lost. Counts stayed right.

1. Its gap was accepted and a period exported. It returned with no `assignment.json`, and that period was incomplete again.
2. It started once on an empty folder, and then on its own. The lost journal's gap stayed.

**Cause.** `vouching.weigh` withdraws the hosts' word when a gateway returns blank. It assumed that the gateway's own gap had kept that time open,
which is false once it is accepted. And a run says only whether it came with a memory, not with which.

**Tried, and undone.** For the first, no word was withdrawn for a time that the ledger had closed (`55ffd81`). But a complete report of any later period
closes that time too. Another independent tester, a model, then got 0 of 220 rows and `complete` (`w-last`, `later-report-vouches.py`). A needless gap is the lesser harm.
`test_a_report_of_a_later_period_vouches_for_no_lost_journal` fails with that rule.

**Not fixed.** The second. A run with the old memory looks like one with the blank run's, which must not vouch. Telling them apart needs a new stored field,
and a mistake there gives a wrong `complete`, whereas this costs one `--accept`.

**Tests.** `test_a_gateway_that_was_written_off_and_returns_blank_opens_no_exported_period` is expected to fail, and so is
`test_a_gateway_that_started_once_on_an_empty_folder_vouches_when_its_own_is_back`.

**Cost.** None, as nothing changed.
