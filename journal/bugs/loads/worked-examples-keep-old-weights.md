# New chats with worked examples kept getting the old weights

Found by an independent tester, a model: `new-few-shot-chats-get-the-old-weights.py`.

**How it showed.** Clients sent fresh questions after the same examples. For 263 s after `serving`, 895 of them got the previous checkpoint.

**Cause.** Chats with the same opening have one key, so the gateway took them for turns of one conversation, and kept that
where its cache was. Those requests also kept the old ring from closing.

**Fix.** A turn stays on a draining ring only if the model wrote its last answer. Gateways already share that for canaries.

**Test.** `test_new_chats_with_the_same_worked_examples_do_not_stay_on_a_draining_ring`. The gateway's test rigs, the simulator and
two benchmarks now tell the core which answers it gave, as the real gateway does.

**Cost.** A conversation moves at once, and loses its cache, if its client has rewritten the end of the last answer. A gateway that
starts during a drain knows only each head's last 4,096 answers.
