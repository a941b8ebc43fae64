# `recover` could go on from less than the log that it had shown, and erase that log

Found by an independent tester, a model: `operator2`, finds 1 to 3. Release 0.14.0 has the same mistakes.

| How it showed | Script |
|---|---|
| On etcd, the one loader with the log paused for 2.5 s as the operator said yes. The new era began from an empty disk, and the whole log was set aside | `recover-on-etcd-drops-the-log-it-offered.py` |
| On the default store, the last holder restarted while the loader copied from it. The new era was empty, and overwrote that copy | `recover-erases-the-last-copy.py` |
| On PostgreSQL, a loader lost its turn in `recover`, and kept the consent. At a later turn it began an era before any holder had dialled, and overwrote all three | `stale-consent-overwrites-the-holders.py` |

**Cause.** Consent was one flag that meant "go on from whatever is in reach". It named no log, and on the lone stores it outlived its turn.

**The rule.** Consent is for one start, and for the log that was offered or a later one.

**Fix.** An offer has its log's rank, and the command sends that back (`Offer.log` and `Recover.log`, both optional). The loader refuses if less is in reach by then.
The store withdraws the consent if that log goes away before it is copied. On etcd the last look for other loaders now waits 20 s, as the lone stores' does.
A `forget` on PostgreSQL outlived its turn in the same way, and now ends with it. That was found by reading.

**Tests.** `test_consent_to_go_on_from_a_log_lapses_when_that_goes_out_of_reach` and the two after it, `test_a_recovery_never_starts_from_less_than_the_log_that_was_offered`
and `test_recover_refuses_once_the_log_that_it_offered_is_out_of_reach`.

**Cost.** `recover` on etcd takes up to 20 s longer if a lost loader's address drops packets. A `forget` of a holder must be repeated if the turn passes before it has counted.
The command of 0.14.0 sends no rank, so the loader holds it to its own last offer. That fails if the turn passes to another loader in between.

**What a second tester found,** also a model (`fix-store`). At first that command could still consent to a lesser log (`old-command-drops-the-log-it-offered.py`).
And `forget` had the same bug (`forget-erases-the-last-copy.py`): with the named holders forgotten, a start went on without a later log that another node had just shown.
A start that lacks most copies now awaits that node too. The tests are `test_a_recovery_that_names_no_log_is_held_to_the_one_that_was_last_offered`
and `test_forgetting_the_holders_gives_up_no_later_log_that_another_node_has_shown`.
