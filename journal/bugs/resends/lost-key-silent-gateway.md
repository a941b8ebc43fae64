# A key got a second answer while the gateway that had it was silent

A known limit, reproduced by an independent tester, a model: part `record`, script `k13-lost-key-second-answer.py`.

**How it showed.** The store was lost and recovered while the key's gateway was paused. A resend through another
gateway was answered by a newer generation.

**Cause.** Keys were held for 5 s at most, and a recovered journal did not know the silent gateway's name.

**Fix.** For a day after a known loss, keys are held until every known gateway has offered its log or is forgotten.
The names come back from the runs that nodes remember.

The first form waited for every gateway, and so refused keys that another gateway had given back, which an existing
fault test showed. A silent gateway is now excused if one that holds its copies has run throughout.

**Test.** `test_keys_wait_for_a_silent_gateway_for_as_long_as_a_lost_one_could_hold`.

**Cost.** After a restore with a gateway down, requests with their own key get 503 until it returns or is forgotten.

**Afterwards.** An independent tester of the fix, a model, showed that a later loader waited again for a gateway
that had given its keys back (`keys-wait-again-for-a-gateway-that-gave-them-back.py`). That is now journaled:
`test_a_gateway_that_has_given_its_keys_back_is_not_waited_for_again`.

The same tester showed that a gateway which had run throughout could still lack a key, having been out of contact when
it was bound (`excused-gateway-has-no-copy.py`). The first script's `--lost` has that cause too, with a gateway that was
added later. A gateway that links is now sent the keys since the newest in its log, 500 at a time:
`test_a_gateway_that_links_is_sent_the_keys_that_it_has_missed`. A new gateway so starts with a day of all keys, at 57
bytes each.

A second tester, also a model, had that gateway link only after the loss (`late-gateway-excuses-keys.py`). It now
stands in for another only if it had heard of the newest load:
`test_a_gateway_that_missed_the_last_load_has_no_copies_of_the_keys_before_it`. That was judged when it first joined a
loader, so another restart of the loader undid it. It is now journaled, before the gateway is told anything:
`test_a_gateway_that_missed_keys_stands_in_for_none_under_a_later_loader`.

Reading that rule again showed that knowing of the newest load is not enough. The gateway may have been cut off just
after it, and the keys that it lacks get another answer from the next load. It now stands in only while nothing newer
serves: `test_a_gateway_that_may_lack_the_last_keys_stands_in_only_until_the_next_load`. The cost: within a day of a
loss, with a gateway still away, a new load or a held canary stops requests with their own key until that gateway
returns or is forgotten.
