# A backup halted again after its recovery

The simulator found it, at seed 708325283541 of 7d8235ae.

A loader that has only a backup halts, and `backup.json` tells it so. That file went with the term's first confirmed commit.
If `recover` was saved while no node had a copy, and the loader then restarted, it halted again. The command, which was still
retrying, found its change in the journal, and so would have reported success.

The file now goes as soon as the halt is on the loader's own disk, which is before any recovery can be.
`test_a_backup_is_halted_only_once_though_no_node_confirms_the_halt` shows it.

**Cost.** One call to a thread in each term.
