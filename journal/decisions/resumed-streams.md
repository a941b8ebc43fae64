# A stream outlives its gateway

## The problem

A killed gateway lost all 240 of its streams, and no stock client tried again. A resend by id was right, but decoded from the
first token, so it took 13 s, and at most 43 s, to reach the break. A gateway that lost power left 243 streams silent for over 100 s.

## What an id holds

The completion's id, the cached count, the ring, a count of tokens and a checksum.

- **Tokens, not events or bytes.** Events depend on how tokens were batched, but what has been said after N tokens
  [does not](answer-events.md). So the new gateway feeds N tokens through the same reader and encoder, and drops the output. No parser's state is stored.
  The last piece has up to three events, so its ids also count those.
- **The completion's id,** so that the header alone is enough, with no store. It binds the tenant and the body already.
  That costs 131 bytes and 1.1 µs an event.
- **The ring.** Gateways remember a conversation's ring, but equal prompts run on several, and a failover moves a stream.
- **The cached count** can only lower the head's own, since a client could edit it.

Ids have a price: a client that reads only `data:` lines now needs `include_event_ids: false`. And once OpenAI's Python
client has seen an id, it makes an empty event of the blank line after a comment, which is no JSON. So a keep-alive has no blank line.

No layout suits every client. Nine readers were each given these:

| Layout | Fails |
|---|---|
| `id:` before or after `data:` | vLLM's and SGLang's benchmarks |
| That, with a blank line after a keep-alive | Those, OpenAI's Python client, LangChain and LiteLLM |
| `id:` in a block of its own, which starts as a comment | SGLang's benchmark, OpenAI's Python client, LangChain and LiteLLM |
| The id in a comment, where no standard reader finds it | SGLang's benchmark |

## What a head holds

Only the last was built.

| Option | Why not, or why |
|---|---|
| Nothing: compute again and skip | Exact, and still the fallback. But it takes the 13 s above. |
| The client sends its tokens back | A stock client has only text. |
| Pause the session | It needs a state in the scheduler and a rule for its blocks. A head notices a power loss only after 60 s, so it must hand over running sessions anyway. |
| Keep a transcript, and let the session run on | One path, whether or not the head has noticed. Up to 30 s of rows may run for nobody. |

A session is handed over under a new id, so a paused gateway that wakes cannot cancel it. A replay carries its transcript,
so a stream survives a ring's loss and then a gateway's. With log probabilities it does not, since the gateway would have to keep them all.

Gateways used to call a draining ring drained once they had nothing on it. Now they wait while its head says that a stream
runs, or has ended with no word from its gateway since.

## Wrong guesses

- **I first told the old gateway that its session was lost,** so that a client which was still there would get a replay. But no head may
  refuse a replay. A tenant could have resumed its own stream again and again, with a session more each time. The old stream now ends in an error.
- **Node 20's `fetch` takes a cut body for whole** if the response has `Connection: close`, chunks or not. The manual's function therefore looks for `[DONE]`.
- **A stream that is taken over may still have its reader.** A gateway that woke from a pause ran resends that their clients had given up,
  and 3 of 24 streams behind nginx were lost. The transports now resume after `stream_resumed`.
- **A gateway that stopped in good order cancelled its sessions,** so in a swap it lost 3 of 24 streams, where a kill lost none.
- **Resuming is not free.** It takes a gateway 2 µs for each token so far. One tenant that resumed an answer of 30,000 tokens in two loops had 64 of another's 100
  requests refused as `gateway_full`, on a busy machine. So a head hands a stream out only 8 times.
- **120 simulated runs resumed no held stream,** since their answers have about eight tokens. A fault that strikes just after a token gave 8 in 90 runs.

## The transport

- It adds no idempotency key. That would make every request depend on the loader's store, to save at most the first token of a try that was abandoned.
- The synchronous one is the asynchronous one on a thread. A thread that is blocked in a read can neither ask `/live` nor be told to hang up.
- A failed gateway comes back when `/health` is good, and not after a time. Otherwise real requests would be the probes, at 6 s each.

## Figures

`bench fault`, on 12 stages with two gateways. No run lost a stream or had a wrong answer, and none had over 0.5% stolen.

| Fault | Cores | Tokens/s offered | Streams | p99 gap | Trouble |
|---|---|---|---|---|---|
| Killed | 8 | 2,848 | 336 | 0.42 s | 0 s |
| Killed | 3 | 1,450; 1,262 | 171; 139 | 0.37 s; 0.39 s | 0 s |
| Killed | 3 | 2,682 | 392 | 1.41 s | 35 s, with 193 refused |
| Lost power | 3 | 1,301; 1,360; 1,378 | 151; 148; 172 | 10.3 s; 10.4 s; 10.6 s | 10 s |
| Lost power | 3 | 2,672 | 330 | 11.1 s | 25 s |

At the full rate three cores were 94% and 88% busy, which probably explains those two troubles. I took no run without a fault to show that.

## Not built: serving from a stored assignment

A gateway that restarts while no loader leads still serves nothing. The fence would allow it, since to the heads it is like one that
was paused. The ledger would not. It waits only for runs that are in the journal, so after a clean stop it could call a period complete while an unknown
run served in it. A gateway cannot tell a loader that is down from one that it cannot reach. So its next run would have to be journaled ahead of time.
