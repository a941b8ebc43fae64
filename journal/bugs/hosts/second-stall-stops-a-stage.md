# A disk that stalled again at once stopped its stage

Found by an independent tester, a model: part `last-fixes-hosts`, script `disk-that-stalls-again-stops-its-stage.py`.
[An earlier fix](spilled-rows-lost-with-no-gap.md) caused it.

**How it showed.** An ext4 kept freezing, and answered for a few milliseconds in between. In one of those stalls the ring answered nobody.

**Cause.** One thread made and removed a record's flag. So the stage waited for a stalled removal, which would have been its last call had it been killed.

**Fix.** Two names take turns. The thread that copies rows removes the old flag, so the other one is always free to make the next.

**Test.** `test_a_disk_that_stalls_as_a_flag_is_removed_gets_another_and_stops_no_row`, with a stand-in for the disk's faults. It replaces a test that demanded the wait.

**Cost.** The agent looks for two names.
