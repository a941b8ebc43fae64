# Resends, failover and routing in the gateway

> Partly overturned: [ids](ids-and-loads.md), [routing](routing-across-gateways.md) and [waiting](waiting-for-progress.md) replaced those parts.

## A completion's id

The id holds the generation, a nonce and a hash of the input, so a resend by id needs no store.

The first idea was to use the nonce as the request id that rows carry. Reading it beside the usage
rule showed two faults. A client could forge an id with an old nonce and a new prompt's hash, and have
its rows counted as repeats. And a key that is reused with another body runs its prompt before the
store refuses it, which would add rows to the first request. So the request id is a hash of both.

## When a key is bound

| Option | Cost |
|---|---|
| Before routing | A request that has sent nothing could no longer start over on a newer generation, and a refused one would hold its key to a generation that never answered. |
| Just before the first byte leaves (chosen) | A resend after a reload runs on the new generation until the store names the old one. If it is not streamed, that wastes a whole answer. |

A `Bind` with no reply may or may not have been stored. So a request that starts over asks again under
a new number and ignores the old reply, and the store's word always wins over what has been made.

## One state for a request

A design review found that `Answers._place` worked a request's state out from its fields at each of 12 calls, and that a
head's refusal was routed by comparing its English text. Now `states.py` has nine states and their transitions. `Placer`
returns the next state from a straight list of obstacles, and a refusal's `reason` is a code.

| Option | Verdict |
|---|---|
| Make "on a broken ring" a state | It combines with every wait, since the session is kept until another ring takes the request. That doubles the table |
| Make decoding a state | Tokens still arrive from a ring that is judged broken, so a request can decode while it waits |
| **The state says what the request waits for, and its session, draft and key are data** | Chosen |

One flag stayed that looks like a state. A request can go back to its own ring while a tokenizer still works for it, so
`has_tokenizer_job` outlives `TOKENIZING`. Splitting the file in three added about 75 lines, mostly imports and the table.
To check that nothing else changed, the simulator ran 600 seeds before and after, and every client's record was identical.

## A broken ring

Cancelling a broken ring's sessions at once is simplest, but with one ring it would turn a short pause
into a replay of every stream. So a session is given up only when another ring takes its request. For
the same reason a silent link is dialled again only if it has no sessions. One that has sessions gets
its last `Confirm` again, which a rebooted host answers with a reset.

## Routing

Plain rendezvous hashing lets gateways agree with no shared state, but sends a popular prefix to one
ring however busy it is. Comparing with the second ring in hash order would only spread it over two.
So the home is compared with one rival taken in turn. In the core's tests, a burst of 400 identical
prompts leaves under 130 on each of four rings.

## Staying on a draining ring: no gain measured yet

The simulation behind the design found that keeping running conversations on the old generation's
cache decides goodput through a reload. Three rules ran side by side on real processes, on one seed,
with `bench chat --reload --warm 50 --window 70 --event-at 5`, on a busy machine (load average 35 to 65).

| Rule | Equal batches, `--rate 3400`: good, median first token | Convoy, `--rate 3000`: good, median first token |
|---|---|---|
| Always move | 0%, 7.2 s | 40.8%, 2.8 s |
| Stay while the new ring is behind (chosen) | 0%, 2.5 s | 38.4%, 2.5 s |
| Always stay, time allowing | 0%, 2.7 s | 39.5%, 2.8 s |

Every run was overloaded. While two generations shared the places, the ring ran only 6,500 to 8,500
rows/s, and the rule moved the cached share of prompts by just 3 to 14 points. So these runs cannot
choose between the rules. The chosen one does nothing on an idle cluster, and helped the first token
with equal batches. Repeat this once a reload at that load is no longer limited by the schedule.

With equal batches the gap reached 320 ms, and answers on the old generation were cut at the end of
`drain_s`: 18 when every conversation moved, and 23 with the chosen rule. That rule had assumed
the current gap and kept a fifth of the drain spare. It then assumed that the gap doubles. No answer
was cut in the later runs, but their gaps were also shorter. It now allows 1.3 times the gap, plus
`queue_s`: see [the schedule in a reload](schedule-reloads.md).

## Outside clients

These ran against `ringserve up` with the Tessaly example, with no error and no change to the gateway:
openai 3.77.0, LiteLLM 1.116.0 (`hosted_vllm`, `openai` and plain completions), guidellm 0.8.1 (48
requests on 16 streams) and aiperf 0.13.0 (48 each of chat and completions, scraping `/metrics`).
LiteLLM recognises the wording of `context_length_exceeded` as its own `ContextWindowExceededError`.

Two cases were handled from reasoning, and have tests. `httptools` skips the body of a request that
offers an upgrade to HTTP/2. And an HTTP/1.0 stream ends when its connection does, so a killed gateway
would look like a complete answer: the socket is set to reset on close until the stream has ended.

One bug was found by reusing the connection code for the live page. An unfinished 40 KB header that
came in a single read got a 408 after 10 s instead of a 431 at once, because the count of unparsed
bytes was cleared when the request began, after that read had been counted. The first test sent 5 MB,
which takes many reads, and so missed it.
