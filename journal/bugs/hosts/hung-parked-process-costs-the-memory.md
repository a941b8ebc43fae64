# A parked process that hung cost a crashed stage its memory

A lead of an independent tester, a model: part `last-fixes-text`.

**How it showed.** A stage crashed while its parked process waited for a disk. That process was killed, and the stage then read its weights again.

**Cause.** [The kill of a hung helper](hung-helper-fails-the-load.md) counted as the stage's second crash, which drops its memory.

**Fix.** A process that is killed before it takes its job counts as no crash of that memory.

**Test.** `test_a_crashed_stage_keeps_its_memory_though_its_parked_process_hangs` holds the process with `ptrace`. No stalled disk was tried.

**Cost.** None.
