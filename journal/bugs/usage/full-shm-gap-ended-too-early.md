# The gap of a full /dev/shm ended while its sessions still went unrecorded

Found in 0.14.0 by an independent tester, a model, with `full-shm-gap-ends-too-early.py`.

**How it showed.** A period after the accepted gap listed none, and had 34,312 rows for 97,782 tokens.

**Cause.** A session that found no room was counted as dropped once, and never tried again.

**Fix.** Each of its rows counts as dropped, until it gets an entry. My first idea was to begin that entry at the present row. But the ledger keeps the first start
that it hears for a session, so that would have hidden rows that another host had. The seat remembers the true start instead, and so all the rows are billed.

**Test.** `test_a_session_with_no_room_is_a_gap_until_an_entry_has_all_its_rows`.

**Cost.** While there is no room, each such row returns from the native loop to Python.
