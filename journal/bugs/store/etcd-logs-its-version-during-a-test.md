# etcd logged its own version in the middle of a test

Found by a full run of the tests, in one of three.

**How it showed.** `test_the_log_is_read_as_etcd_reports_it_and_etcd_takes_a_raised_term` read index 153 from the killed leader's files, after
`maintenance/status` had said 152.

**Cause.** The test was at fault, since it was not the only writer. A dump of an idle store's log shows 12 entries from the start. The 13th is etcd's own
`PUT /0/version`, about 4 s after all three members first run, in both 3.4 and 3.5. The test's 140 commits take about as long. Three more entries follow each
minute, since each member's process asks for alarms through the log. The reader of the files was right.

**Fix.** The test first pauses the members' own processes, and waits until etcd reports the cluster's version. Its commits and exact assertions are unchanged.

**Test.** With 140 empty commits and 5 s between the status and the kill, the old test failed with the same 153 against 152, and the new one passed.
One wrong guess: that the 5 s alone would show it. On busy cores the large commits outlast the 4 s, so it takes a quick machine.

**Cost.** The test waits up to 4 s longer.
