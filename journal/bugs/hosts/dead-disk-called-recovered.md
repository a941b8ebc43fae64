# A host whose disk was stalled could be called recovered

An independent tester, a model, saw it in one run of five, in part `last-fixes-hosts`. No script repeats it, so the cause is by reading.

**Cause.** The proof that makes a host a standby again did not ask about its disk, though [that may be why it was given up](frozen-disk-fails-a-load.md).

**Fix.** Its time to prove itself does not run while its disk is stalled.

**Test.** `test_a_host_is_no_standby_until_its_disk_answers_again`, on the loader's core.
