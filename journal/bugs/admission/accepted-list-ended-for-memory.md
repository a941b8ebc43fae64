# An accepted list was ended part way

It was a known issue (K42), from the design of [several choices](../../decisions/several-choices.md).

**How it showed.** Of three lists that together held back 260 MiB, one ended in `overloaded`. One that held over 128 MiB got a 400.

**Cause.** Choices that were ahead ran on while their tokens waited for the slowest. Only ending a request limited that memory.

**Fix.** Beyond either limit, a choice that holds over 4 KiB rests until all of that has left. It gives up its blocks, since the
slowest may need them. The choice whose token is awaited holds nothing, so it never rests. Reserving the worst case would have refused ordinary chats.

**What failed.** At first the head looked only at each tick, and one list reached 268 MiB. A list is now judged after each of its steps.

**Tests.** `test_a_list_that_a_ring_has_accepted_is_not_ended_for_the_lists_beside_it`,
`test_a_list_that_would_hold_back_more_than_the_limit_waits_and_finishes` and `test_a_list_whose_choices_rest_for_memory_is_exact`.
They replace three that expected the ending.

**Cost.** A choice that has rested is computed again, unless it is still cached. Each session may hold 4 KiB beyond the limits, and what it has in flight.
