# Costly schemas held up every new schema in the last stage

Found by an independent tester, a model, in the part `clients`: `schemas-block-the-last-stage.py`.

Three patterns that a gateway checked quickly took 10 s each with the real vocabulary, on the stage's one compiling
thread, and another tenant's JSON mode waited up to 47 s. Compiling in eight processes passed the script, but more
such schemas would have filled those too. Now each grammar first gets 1 s. One that needs more starts again in two
lanes of its own, only if its session comes back, and is dropped from their queue once nobody waits for it.

A compile that has begun is ended 5 s after its session was last heard of, and a wait for a lane ends in `model_error`
after 30 s.

Tests: `test_costly_grammars_wait_only_for_each_other_and_only_while_they_are_wanted` and
`test_a_costly_grammar_waits_only_so_long_and_stops_once_nobody_waits_for_it`. Cost: a costly grammar loses its first
second, and only four are kept. A stage knows no tenants, so costly grammars of different tenants share the two lanes.
