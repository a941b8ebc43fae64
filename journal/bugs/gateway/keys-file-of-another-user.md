# A gateway that did not own its keys file took a writer's pause for its end

This was a known issue, left over from [bugs/gateway/keys-file.md](keys-file.md).

**How it showed.** With a file that root owns, `fetch > keys.toml` locked every tenant out while the command ran.

**Cause.** The gateway asked for a lease to learn of writers, and Linux gives one only to the file's owner.

**Fix.** If it gets no lease, it goes by inotify, which needs only the right to read. A file is being written if it was
made or changed, is still open, and no writer has closed it since. The folder is watched too, for a file that is made anew.
My first version missed that case: Linux merged the writer's `open` event with that of the gateway's own read.

**Test.** `test_a_file_that_is_still_open_for_writing_changes_nothing`, as a reader.

**Cost.** One inotify descriptor for each watched file. With none left, the gateway behaves as before.

**What cannot be fixed.** `fetch > keys.toml` that fails, and `grep -v leaked old.toml > keys.toml` with one tenant,
make the same calls and leave the same empty file. The first should change nothing, and the second must revoke the key.
A refusal is better than a leaked key that works, so both revoke.
`test_a_file_that_a_failed_command_left_empty_changes_nothing` is expected to fail.
