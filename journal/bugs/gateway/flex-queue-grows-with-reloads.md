# A gateway grew with every reload while flex work waited

Found by an independent tester, a model: `flex-queue-grows-with-every-reload.py`.

**Invariant.** What a waiting request holds does not depend on how long it has waited.

**How it showed.** With 630 waiting requests of 16,000 tokens, the gateway grew by 38 MiB at each reload, in a straight line.

**Cause.** A request kept its tokenized prompt for every load that it had been offered to.

**Fix.** It keeps the newest two. One would do for memory, but in a rollout two generations share new requests, and a request
that waits would be tokenized again each time that the emptiest ring changed sides.

**Test.** `test_a_waiting_request_keeps_the_prompts_of_only_two_loads`. The script passes.

**Cost.** None.
