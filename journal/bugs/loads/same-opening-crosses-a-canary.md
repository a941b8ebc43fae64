# Conversations with the same opening cross to or from a canary together (open)

Found by an independent tester, a model: part `t-clients`, script `same-opening-moves-conversation-to-canary.py`.

**How it shows.** Under a new canary at 50%, newcomers with the same first messages took 19 of 30 older conversations there. After the share fell to 0.01%, 30 of 30
newcomers began on the main generation and went on on the canary. Every answer is right for the generation that it names.

**Cause.** A conversation's key is a hash of its opening, and a key has one home. The draw goes by that key too, so only a change of share puts two on different sides.

**Weighed, and not built.** Only the first answer tells them apart, and a head is given the key before that answer exists.

- Keying later turns by the first answer mends third turns but not second ones. It halves the conversations that are remembered, and gateways of two releases would disagree on every key.
- Remembering answers at the gateway mends nothing behind a load balancer.
- Sending a first turn to its opening's home, with no draw, would keep a popular opening on a canary whatever its share.

A whole fix has the head report a hash of the answer as the client will send it back, which is a change of the wire.

**Test.** `test_conversations_with_one_opening_stay_on_their_own_sides_of_a_canary` is expected to fail.

**Few-shot traffic.** For the same cause, requests that share a few-shot opening go to a canary all or none (`few-shot-traffic-ignores-the-share.py`). Their text is that of
later turns, and drawing each anew would move real conversations. No fix was tried. `test_requests_with_one_few_shot_opening_are_shared_with_a_canary` is expected to fail.

**Cost.** None, as nothing changed.
