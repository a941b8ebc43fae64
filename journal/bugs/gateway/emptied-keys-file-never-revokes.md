# An emptied keys file never revoked its keys

Found by an independent tester, a model: part `f-gateway`, script `emptied-keys-file-never-revokes.py`.

**How it showed.** The gateway did not own the file. It was emptied with `truncate(2)` while a reader had it open, and its keys worked
for good. With `--made`, a slow writer that set its new file's mode gave valid keys 401.

**Cause.** [The earlier fix](readers-hide-a-keys-file-s-writer.md) took any write during any open for a writer's, and waited for a close that never came.
It told a new file from a link by its `ctime`, which `chmod` changes.

**Fix.** A writer empties the file as it opens it. So only an open of the last 0.3 s suggests one, and so does a change of a new file's mode.
That is still a guess, so it now holds for 60 s at most. A writer that is counted, or that a lease shows, is waited for as before.

**Tests.** `test_a_file_that_is_emptied_beside_a_reader_revokes` and `test_a_new_file_s_writer_is_waited_for_though_it_sets_the_mode`.

**Cost.** A writer whose open was merged with a reader's, and that writes nothing for 60 s, revokes every key until it ends.

**Still open.** An event does not say whether an open is for writing. So the revocation waits until the reader closes, and for up to 60 s
if it had only just opened the file. That case of the first test is expected to fail.
