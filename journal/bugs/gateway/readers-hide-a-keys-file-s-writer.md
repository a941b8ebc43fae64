# Readers of a keys file could hide its writer

A known issue, left by [an earlier fix](gateways-hide-a-keys-file-s-writer.md). An independent tester, a model, showed that
gateways alone still caused it: part `t-clients`, script `gateways-hide-keys-writer.py`.

**How it showed.** With four gateways that did not own the file, about one slow `command > keys.toml` in 30 gave 401 to every key.

**Cause.** The count of opens against closes is too low whenever inotify merges two opens: those of two readers at one instant,
or a reader's with that of a new file's maker.

**Fix.** The count only shows that a write came through an open file. From then on, nothing but a writer's close ends the wait.
A file that was just made, and is still empty, waits for that close whatever the count.

**Tests.** `test_readers_whose_opens_are_merged_hide_no_writer` and `test_no_other_program_hides_the_writer_of_another_user_s_file`.

**Not taken.** The tester suggested waiting after any write. But `truncate(2)` and `link(2)` are followed by no close, so a revocation
made with them would never count.

**Cost.** If `truncate(2)` empties the file just while a reader has it open, that counted only at the next save. [A later fix](emptied-keys-file-never-revokes.md) bounds that.

**What cannot be fixed.** A second program that opens the file for writing, as `touch` does, ends the wait. Its events are those of a
reader that stays while the writer closes, and then the empty file must revoke. That case of the second test is expected to fail.
