# Rows that no log had were billed as cached

Found in 0.14.0 by an independent tester, a model, with `lost-rows-are-billed-as-cached.py`.

**How it showed.** A ring's only host was destroyed, and its standby went on from the mirror. Bills had about 390 cached tokens of a 200-token prompt.

**Cause.** [An earlier fix](lost-rows-billed-as-uncached.md) billed as cached whatever no attempt had run. It could not tell that from what no log had.

**Fix.** An exact count never rises, and another does not if it would reach the whole prompt. Booking takes back a request's old count by computing it again,
so a new rule for old facts would have spoilt totals and final periods. New settlements therefore carry a mark, `minds_losses`.

**Tests.** `test_rows_that_were_lost_with_their_host_are_not_billed_as_cached`, `test_an_exact_count_stays_though_a_part_of_its_prompt_is_in_no_log`,
`test_lost_rows_that_count_as_cached_are_caught`. `test_final_exports_keep_their_bytes_though_every_request_is_resent` fails if the mark is assumed for old facts.

**Cost.** One byte a settlement, and one a request. 0.14.0 ignores the mark, and I first took it as a cost that going back would change such a request's final bill.
A second tester, a model, showed that on a real cluster: 0 cached tokens became 1,520. But 0.14.0 takes a request with no settlement at its claims' word. So where that
gives the right count, the settlements are now stored in a field that it ignores. `test_going_back_changes_no_final_bill_of_a_request_that_lost_rows` shows it.
One case remains: if such a request had cached tokens, and was then run again on a colder ring, 0.14.0 shows fewer of them from that date, and more rows. Hourly totals stay.
