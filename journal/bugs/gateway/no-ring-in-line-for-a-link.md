# Long prompts in line for a link got `no_ring` while their ring served

A model, as tester, saw it once (`ring`, a lead): 9 of 40 prompts of 2 million tokens got a 503, 10 s after their head's agent restarted.

**Cause.** A gateway sends a head about a megabyte of prompts at a time. A prompt in that line has no session yet, so it counted as one that no ring takes.

**Fix.** Each time the link takes more, that is progress for all in line. The longest silence still bounds the wait.

**Test.** `test_prompts_in_line_for_a_link_that_moves_are_not_told_that_there_is_no_ring`. The tester's own scene was not run again.

**Cost.** None.
