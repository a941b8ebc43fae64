# A fixed pool of clients stayed refused for minutes after a slow stage had recovered

An independent tester, a model, gave it as a lead (part `stress`), from two runs.

**Invariant.** A tenant's door does not stay shut for an overload of a much slower ring.

**How it showed.** Clients that had never been refused got two to six refusals for each answer, for 4 minutes after the stage was quick again. With a head's core
and 36 clients, there were still 700 refusals in 30 s, two minutes later.

**Cause.** The door had been tried once while the stage was slow, so the next try was 240 s away. Refused clients ask again, so demand never seemed to fall.

**Fix.** The doors open, as they do when demand falls, once the ring's top speed is twice the lowest that it had while they were shut.

**Test.** `test_refusals_end_soon_after_a_slow_stage_has_recovered`. The tester's scene was not run again on the real system.

**Cost.** If the overload outlasts the recovery, one more try makes some prompts late. A smaller recovery still waits for the timed try.
