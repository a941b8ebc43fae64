# A repeated keyed `forget` acted again

Found by an independent tester, a model, in the check of 0.12.0. The manual then listed it as an exception.

**How it showed.** A node was forgotten, came back, and fell silent. The same call with the same key forgot it again, and declared its
copy of the log destroyed.

**Cause.** `forget` recorded no id.

**Fix.** It records its id on every path, and a repeat only answers. While the log has not started, the id is kept in `pending.json`.
`keep_details` had the same fault, and now records its id in the journal once the ledger has the change.

**Tests.** `test_a_repeated_forget_does_not_declare_a_copy_destroyed_again` and `test_a_repeated_keep_details_does_not_undo_a_later_one`.

**Cost.** `pending.json` can hold an event of the kind `forget-key`. If 0.14.0 reads that file, it shows the event in `history`.
