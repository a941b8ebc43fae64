# Every event at a head walked all of its streams

Found by a model that was profiling the head's event loop, to trace a microbatch's trip. No release had it.

**How it showed.** Under 850 closed loops the head's loop was 44% busy, and two fifths of that was `Holding.was_cut`. Each message from a stage, a gateway or
a peer took 0.7 ms longer, and the next microbatch's order left only after it.

**Cause.** After each event the agent asks its head whether it has drained. A fix for cut streams had moved the search for them ahead of the conditions that
used to skip it.

**Fix.** A head that has a session or a held stream owes an answer, and looks no further.

**Test.** `test_an_event_costs_the_head_no_more_for_its_other_streams` counts an event's calls beside 10 streams and beside 400.

**Cost.** None. [The head's turn-round](../../decisions/turn-round.md) has the gain.
