# A host's credential booked rows to another's ring

Tried, and undone. A known limit of 0.8.0, from a review of the code. [An earlier attempt](usage-limits-that-remain.md) was dropped.

**How it showed.** The ledger took any host's rows for any ring, under any run's number.

**Cause.** Only the logs described rings, and a log may come under a new name.

**The attempt.** A sure loader tells the ledger the hosts of each running placement, and which runs are connected. A stranger's rows for such a
placement are not booked. Nobody adds to another's run that is connected, or has ended whole. The earlier attempt dropped what it doubted.
This one leaves the log's position alone, so an honest log is booked once its old name has left or the ring has ended. No format changes.

**Wrong guess.** At first a clone of a running host waited too, for the records that it had inherited. Its original logs those, so they are skipped.

**Why it was undone.** It lost honest usage, which is worse. An independent tester, a model, showed that twice in the part `fixes-guards`:

- `clone-s-log-is-held-for-good.py`: nothing that a cloned host logged was booked, once its original had restarted.
- `renamed-host-s-last-rows-are-dropped.py`: a host that was back within 3 s under a new name passed for a clone, and its last rows were dropped.

[The patch](../../experiments/hosts_held_to_their_rings.patch) is kept. Even with it, a host could invent rows for its own ring.

**Test.** `test_a_host_s_credential_books_no_rows_to_another_s_ring` is expected to fail. So are `test_a_host_s_credential_bills_no_rows_that_nobody_asked_for`
and `test_a_clone_neither_closes_its_running_original_s_log_nor_loses_its_own`. `test_a_host_that_was_renamed_with_no_loader_has_its_rows_booked` guards an honest host.

**No small rule for closing.** This is from reading, and was not built. Letting only a run of the same name close a log would leave a renamed host's gap open for good.
Nor would it stop a thief, who can send the closing entry as a part of the victim's own log, just as a renamed host sends its earlier one.
