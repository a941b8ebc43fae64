# A flipped bit in the journal was believed

Suspected by an independent tester, a model, from reading the code. Two more then showed a skipped layer on real
processes: part `core`, script `flipped-journal-bit-wrong-answers.py`, and part `operator`, `flipped-bit-in-store.py`.

**How it showed.** In a test, one changed bit turned host `east-1` into `east-3`, in an entry and in a snapshot, and
both replayed.

**Cause.** Neither had a checksum, and SQLite has none of its own.

**Fix.** Each entry ends in a `checksum` field, and each snapshot in the same 8 bytes. A damaged snapshot is
ignored, and a damaged entry is refused with the steps to take. The checksum is a field and not a column, so that
the tables stay as they are and older entries still open.

**Test.** `test_a_flipped_bit_is_believed_in_neither_a_snapshot_nor_an_entry`.

**Cost.** 19 bytes an entry. Entries that earlier releases wrote stay unchecked.
