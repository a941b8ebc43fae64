# Other writers could use up the journal's reserve

A known limit, listed when the round began.

**How it showed.** On a full disk each commit freed a part of the reserve, and a writer that took it first failed
the commit and kept the room.

**Cause.** Room that is freed belongs to whoever asks first.

**Fix.** The journal keeps up to 2 MiB of free pages inside its SQLite file, and its write-ahead log is allocated in
advance. Commits that fit there free nothing.

**Test.** `test_a_writer_that_takes_all_room_the_moment_it_is_freed_stops_no_commit` in
`tests/loader/test_full_disk.py` makes 1,000 commits beside such a writer.

It costs 4 MiB.

**Afterwards.** A loader that started on a full disk still had to make a new log and its index from freed room, and
could lose that race. The log now has a second name, `journal.spare`, so its blocks outlive SQLite's close. On a full disk
they are zeroed and used again, and the file is opened exclusively, which keeps the index in memory. Keeping the log
itself was rejected: it would be applied to a journal that is put back. Keeping the index's file would not help, since SQLite
truncates it on opening. `test_a_loader_starts_beside_a_writer_that_takes_all_room_the_moment_it_is_freed` and the test
after it show it. Such a loader cannot be backed up until 2 MiB is free. A journal has the spare from its first commit
under this release, and only on a file system with hard links.
