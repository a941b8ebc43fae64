# When a ring got a new first host, the old head starved new prompts

Found by a model, as tester: `stress`, `new-first-host-starves-new-prompts.py`.

In the 45 s after the change, 13 to 16% of chats were good, and nearly half got a 429.

**Cause.** Heads on one first device share a queue, but heads on two hosts do not. The old head saw no prompts, so its decode filled the
later devices, where decode goes first.

**Fix.** A host notes on each heartbeat whether a head on another host has had prefill on its devices in the last 10 s. If so, decode
takes only the time that keeps its streams on target, and flex work stays out of the decode lane. That also covers a canary with
another first host, and two models that share only later hosts. In the script, 106 of 106 chats are now good.

**Tests.** `test_a_head_hears_of_the_prefill_of_a_head_on_another_host` and `test_decode_then_takes_only_the_time_that_keeps_its_streams_on_target`.

**Cost.** The other head's streams then ran at about `token_gap_ms`, even if the devices had time to spare. [That is mended](another-heads-prompt-slows-streams.md),
and the note now says whether the prefill is present.
