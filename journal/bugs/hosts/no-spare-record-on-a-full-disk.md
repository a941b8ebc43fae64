# A stage could not start on a full disk once the spare records were used

A known limit. The log's reserve was a tester's lead, and the tester was a model.

**How it showed.** The fifth stage on a full disk failed to start. Also, a node that restarted there had no reserve for its log if
the file system gives room all or nothing, as tmpfs does.

**Cause.** A record could only be on the disk. The new log asked for its whole reserve, which is more than the old one had freed.

**Fix.** With no room on the disk, the record is made in `/dev/shm`, where the next run finds it. A log that cannot have its whole
reserve takes what there is.

**Test.** `tests/usage/test_no_room.py`. Both use a stand-in for the full disk.

**Cost.** While such a stage runs, a kill of its agent leaves a gap, since the next run cannot tell whether memory was emptied.
