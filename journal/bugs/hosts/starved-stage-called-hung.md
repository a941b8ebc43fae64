# A stage that waited for a processor was called hung

Known bug K79. A model that went through the flaky tests reproduced it, and another fixed it.

**How it showed.** On a starved core a first prefill was overdue, the standby began to load, and the move was called off. The checker convicted the second process.
In [a sharper scene](../../experiments/starved_stages.py) the move was made, so a shortage of CPU spent a standby. The product was wrong, and the checker is unchanged.

**Cause.** Only agents measured starvation, by their own waits. A stage does the work, so it feels a shortage while its agent feels none.

**Fix.** While a silent stage has a runnable thread, only the processor time that it gets counts towards its being overdue. At most 9 s of a step are excused.

**Test.** `test_only_waits_for_a_processor_give_a_step_more_time_and_not_for_ever`. The scene moved the ring in one run of one before, and in none of two after.
It is no test, since its 60 busy loops would starve the tests beside it.

**What failed.** Subtracting the kernel's own count of waits. The scene still moved the ring, probably since that count grows only when a wait ends.

**Cost.** A stage that spins on a busy host is found and killed up to 9 s later. One that sleeps or is stopped is found as before. An agent reads one file of `/proc` for each stage and tick.

**Still open.** Steps that end, but slowly, can still get a host called slow while no agent is starved. That is from reading the code, and was not seen.
