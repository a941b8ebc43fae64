# After a disk was once full, any later crash of its agent was a gap

Found by an independent tester, a model: part `last-fixes-hosts`, script `once-full-disk-makes-a-later-crash-a-gap.py`.
[An earlier fix](spilled-rows-lost-with-no-gap.md) caused it.

**How it showed.** A disk had no room for a file, and was cleared. Its agent was killed 25 s later. The counts were right, but the report had a gap.

**Cause.** A stage whose flag is refused removes its run's `intact`. The agent never made that file again.

**Fix.** The agent makes it again once every spill is logged. A stage holds a shared lock on the log's folder from the removal until its disk has caught up,
and the agent looks and marks under the exclusive one. So it cannot overrule a stage that is behind, or falls behind just then.

**Not chosen.** Having the stage put the file back. It cannot know whether another stage is still behind.

**Test.** `test_a_refused_flag_makes_a_crash_a_gap_only_while_rows_may_be_lost`, with a stand-in for the disk's faults.

**Cost.** One `stat` every 2 s. A kill while the disk is full, or in the seconds after, still leaves a gap that may be needless.
