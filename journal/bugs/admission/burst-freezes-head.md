# A burst of short prompts froze the head

Found by an independent tester, a model: `stress`, `burst-of-short-prompts-freezes-the-head.py`.

2,000 prompts of 4 tokens stopped the head's event loop, and its healthy host was moved up to 8 times. Admission walked the tenant's whole
timely queue for each prompt, and the agent read a gateway's backlog without yielding. A standby then froze on the replays in the same way.

A prompt is now judged against the last 64 of the queue, and a running sum of the rest. The agent yields after 5 ms of one gateway's
messages. The script had no move, and the other tenant's streams paused for 0.4 s. Preemption had the same shape, a walk of all sessions for each
victim, and now sorts once for each step. That one was only read, and never shown.

Tests: `test_the_last_prompt_of_a_burst_costs_about_as_much_as_an_early_one`, `test_a_gateways_backlog_does_not_keep_the_event_loop`.
Neither uses real processes, since whether a head freezes there depends on how busy the machine is.

**Cost.** With over 64 timely prompts that are all due later than a new one, the excess counts as ahead of it, so it may be called late too soon.
