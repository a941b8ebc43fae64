# Other writers could use up the journal's reserve

A known limit, listed when the round began.

**How it showed.** On a full disk each commit freed a part of the reserve, and a writer that took it first failed
the commit and kept the room.

**Cause.** Room that is freed belongs to whoever asks first.

**Fix.** The journal keeps up to 2 MiB of free pages inside its SQLite file, and its write-ahead log is allocated in
advance. Commits that fit there free nothing.

**Test.** `test_a_writer_that_takes_all_room_the_moment_it_is_freed_stops_no_commit` in
`tests/loader/test_full_disk.py` makes 1,000 commits beside such a writer.

It costs 4 MiB. A loader that starts on a full disk must still make a new log from freed room, and can lose that
race.
