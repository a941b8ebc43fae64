# The speed work, at `4e333150`

The scripts run as root, in namespaces of their own. They exit 1 if the bug shows, and `--control` leaves the trigger out.
`cluster.py`, `oracle.py` and `tiny.py` are earlier testers'. Causes are from reading. No fix was tried.

## 1. New conversations get older weights after `load --until serving`

`older-weights-answer-after-serving.py`. It breaks commands.md: "After `serving`, no new conversation gets older weights."
Generation 2 drains one long answer, and 3 serves. The answers are right for the generation that they name.

| Trigger | Got generation 2 | 0.14.0 |
|---|---|---|
| `rollback 1`, which becomes a swap (new with 327a00d9) | 23 of 65, and 19 of 65 | 0 of 65 |
| `--stall`: one stage of generation 3 is stopped | 54 of 57 | 53 of 57 |
| None | 0 of 64 | |

With no usable serving ring, `Router._any_ring` falls back to any open drain. `Drains.is_open` shuts one only while a newer generation
is `ending`, so it is open while that is broken, and again once that has retired.
Fix: fall back only if no newer generation has served. Requests then wait while the new ring is broken.

## 2. A flood gets a tenant refused that is well below its share

`flood-gets-a-tenant-below-its-share-refused.py`. F19 and F20. Tenant b asks for a quarter of the ring, and is owed half.
It gets 429 for 22 of about 70 prompts of 50 tokens, in both runs, mostly for 10 s after each of its long prompts. 0.14.0 and the control refuse none.
Since 2253c59f anybody can shut the one door, and `Admission.judge` then sheds each tenant that is not small over 10 s. Refused rows count against it too.
In `shares-beside-a-flood.py open`, a tenant that is owed 80% and uses about 60% got 429 for 13 of 39 tries, and none in 0.14.0 (one run each).

## 3. One tenant's full cache gets another's burst refused

`full-cache-of-one-tenant-sheds-anothers-burst.py`. F20, and admission.md: "A sudden burst may queue about three times as much."
Tenant a has 10 streams and next to no prefill, and is refused for lack of cache. Tenant b loses 38 and 45 of 96 prompts.
0.14.0 loses none, nor does the control, in which `sessions` refuses a before the door.
Tenant a keeps the shared `Door` alive or shut, so b gets no burst allowance or is shed. I did not tell those two apart.

## What held

- `prefill-under-faults.py`: 4 runs, 1,820 requests, of which 524 were whole answers and nearly all others 429s. Reloads, `replace`, paused and killed
  stages and agents, paused hosts, resets, small caches, stages of one slow layer, weights and limits. Nothing was wrong, cut or hung.
- `real-prefill-under-flickers.py`: 742 answers of a tiny Llama, with a lease of 0.5 s, constant pauses, moves and reloads.
- `logprob-streams-under-faults.py`: 467 streams with log probabilities, `n`, `echo` and stop strings, through the shipped transport, while a gateway
  and a host were killed, paused or cut off together. All equal `ringserve reference`, and the longest pause was 3.9 s.
- `rollback-beside-a-drain.py`: the default rollback, and two rings. The `flex` scene did not end in my time.
- `slow-standby-under-faults.py`: a slow standby or source, also with a restarted loader or second standby. The standbys then answered rightly.
- `slow-layers-in-a-reload.py`: better than 0.14.0 in every figure (one run each).
- No node's log had a traceback.

## Leads

- With stages of one slow layer and two generations under faults, streams paused for 41 s and 16 s (`prefill-under-faults.py 3 120 16 40000 ...`,
  and `3 60 16 400000 load,agentpause,stage,stall`). The cores were crowded, and one tenant had a small `cache_rows`. Untraced.
- One request in find 1's first run was refused in the swap. I did not record its code.
- `rollback 1` beside two flex answers of 1,500 tokens had not returned after 100 s. It probably only awaited them.
- Not tried: later turns in a drain (b5d53470), heads that share devices (53a3f16c), a corrected clock, pieces large enough to change supplier midway.
