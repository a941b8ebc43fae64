# With gateways far from the ring, chats changed sides of a canary

Found by an independent tester, a model: `far-gateways-move-a-chat-off-its-canary.py`.

**How it showed.** With turns at two gateways in alternation, 29 of 40 chats changed sides at a round trip of 150 ms.

**Cause.** A turn waited a fixed 0.1 s for the news of its last answer, which takes a round trip.

**Fix.** A head sends news back to its sender too, so each gateway times its own, and waits twice the longest of its last 16 trips more. It sends one made-up
answer when a canary appears, since its first request may be a second turn.

**Test.** `test_a_far_gateway_waits_for_news_for_as_long_as_its_own_takes`. The script passes.

**Cost.** Under a canary, a turn whose last answer nobody knows waits that much longer, once, and at most 2 s more. A near gateway still waits too little for a far one's news.
