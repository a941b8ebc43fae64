# A prompt that could not start kept another generation's prompts waiting

The run of 84 rings with 1,200 tenants showed it. Trials took up to 21 s on sound rings, and every ring waited for the last. `status` had
all 96 trials unstarted for 15 s, beside a queue of only one second and a cache with room. After the switch the good share fell from 55 to 27%.

**Cause.** A step is of the generation whose prompt is first in the shared queue. The new prompts of a tenant that is slowed down may not start,
so they come to the front and stay there. Their generation then had every step, for as long as any other tenant had a prompt in it.
The run's largest tenant was in that state for most of the time. That this also caused the fall after the switch is inferred, and not traced.

**Fix.** Such a prompt no longer counts when the generation is chosen.

Our first guesses were the quota, and the slowing of the trials' own tenant. A model ring with 1,200 tenants and an overload ended its trials in 4 to 8 s,
since its queue was so long that the old generation's window was often full, and the new one was then asked anyway.

**Test.** `test_a_prompt_that_may_not_start_wins_its_generation_no_turn`. The new generation's first tokens take 1.0 s, and had not come after 4 s.

**Cost.** None known.
