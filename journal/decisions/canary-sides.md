# Which side of a canary a request takes

**Problem.** The draw was a hash of a conversation's opening, so that gateways agreed with no message. But an opening is not a
conversation. All requests with one few-shot prompt, or one "Hello", went to one side, whatever the share. Patches for
requests that named a generation had added a second home for each opening, and three tests were still expected to fail.

**Choice.** A request follows the generation that wrote its last assistant message. Any other draws, on its `session_id` or at random.

| How to know the last answer | Why not, or why |
|---|---|
| Hash the history before it | Heads report that already. But two conversations that open with "Hello" have one history. |
| Hash the whole history and the answer | Clients drop old turns, and strip retrieved pages from the last question. |
| Hash the answer alone | A few-shot label such as "positive" would follow whichever side last wrote that word. |
| Hash the answer's first 64 characters | Known early, but both sides begin many answers alike. |
| **Hash the last 256 characters up to the answer's end** | A long answer stands for itself, and a short one takes in its question. |

These were reasoned about, and not measured. The hash is taken from the events that the client is given, so reasoning and the
spelling of calls do not enter it. An answer with calls is known by the first call's id.

If both sides wrote an answer, it decides nothing. "The last writer wins" would let one request that names a canary pull a popular
opening's whole traffic there.

**Telling the other gateways.** They have no links to each other, so the head's agent relays. With no canary it batches by the
tick, which keeps the cost at one small message for each answer. Under a canary it relays at once.

**A wrong guess.** Two hops between processes seemed sure to beat a client's next request. On real processes, with two gateways on
three busy cores, 80 conversations of four turns that all open with "Hello", and a share of 50%:

| Setup | Conversations that changed sides |
|---|---|
| Each turn sent at once to the other gateway | 15, and 13 |
| The same, with 20 ms between turns | 0 |
| Every turn to one gateway | 0 |
| Sent at once, and an unknown answer waits for news | 0 |

Holding the answer's last token until the head had relayed it was not built: a gateway that is short of CPU finds both messages
waiting, and may still read the client's first. So the receiver waits, 0.1 s and then until its next tick. It remembers an answer that
never came, so a few-shot prompt waits once at each gateway. A client that rewrites every answer waits each turn, unless it sends a `session_id`.

With new examples in every prompt, one-token requests took 252 ms beside a canary, against 13 ms with none. A lone gateway has nobody to
hear from, so heads now say how many are linked, and it does not wait.

**Edited histories.** Three ordinary cases drew again: a window that begins with the answer, which passed for a greeting; a system
message with the time in it, ahead of a short answer; and an answer that was all thinking. So any assistant message counts, even an empty
one, and instructions do not. With the stock client on two gateways, none of 192 conversations of eight kinds then changed sides.

**Caches.** A home now also keeps the conversation's last ring in another generation. That replaces the second homes, and serves two
models that get the same text too.
