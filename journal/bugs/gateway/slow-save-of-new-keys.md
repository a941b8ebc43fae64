# A slow save that began with new keys locked out the unchanged ones

Found by an independent tester, a model: `fixes-bills`, `slow-save-revokes-keys-that-stay.py`.

**How it showed.** A 2 s save in place replaced 30 of 40 lines. The last tenant got 401 for 1.3 s.

**Cause.** [A fix](appends-put-off-a-revocation.md) waited for a growing file only while old keys came back. By their
bytes, this save and a revocation that is followed by appends are the same.

**Fix.** They differ in that the revocation's writer closes the file, which inotify shows. A growing file is also waited
for while it is shorter than before and has not been closed since it was overwritten.

**Test.** `test_a_key_that_the_writer_has_not_reached_stays_valid`.

**Cost.** One inotify instance for each gateway. Without one, or with a writer on another machine, the 401s remain. So
they do once only new keys have filled the old length.
