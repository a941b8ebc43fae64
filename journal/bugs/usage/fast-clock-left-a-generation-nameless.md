# A generation that was loaded under a fast clock lost its name and its gaps

Found in 0.14.0 by an independent tester, a model, with `fast-clock-leaves-a-generation-nameless.py`.

**How it showed.** After the clock was corrected and its gap accepted, exports billed the model as `#2`. With the gateway dead, `--generation 2` was complete.

**Cause.** The times to take back were listed by hand, and the generation's two were not among them.

**Fix.** `saved_at` goes back with the clock, and the date of a name follows `closed`. A search for the same mistake found two more. A gap that a fast clock had
accepted stayed accepted as it grew, and a write-off kept its date. The columns are now a table, and a test makes each time in the ledger go back or have a reason to stay.

**Tests.** `test_a_generation_that_was_loaded_under_a_fast_clock_keeps_its_name`, the two after it, and `test_each_time_in_the_ledger_is_taken_back_or_has_a_reason_to_stay`.

**Cost.** Two more reads of the table of generations a second.
