# fixes-sched, at d22d8897

## 1. A resting list gets every other list or `n` of its tenant refused (new)

**Promise.** The spirit of A7 and B6: a 429 is for a long wait or a tenant's limit. No wrong answer or bill.

**How it shows.** One list's short prompts hold 128 MiB while its long prompts are read. From then on,
each two-token `n=2` call gets 429, while `n=1` passes. It still did so when the run ended, 27 to 51 s
later. With no API keys, all clients are that tenant. The model has 1 KB tokens, to reach the limit quickly.

**Cause** (from reading). 3e87e8b4 parks a group just over `MAX_GROUP_BYTES`, which is half of
`MAX_RING_BYTES`. `has_memory_for` needs `held <= 256 MiB - total`, so it is false until the last prompt
has been read. A lower resting limit, or a margin in that test, would avoid it.

**Script.** `resting-list-shuts-out-other-lists.py`

**Runs.** 3 of 3 (55 of 75, 43 of 46 and 87 of 101 calls refused). Control: 0 of 35. At 780bd9d8: 0 of 102, but the list itself got a 400.

## 2. A stream whose client has left prolongs an outage by about 5 s (new, minor)

**Promise.** 827afac8 keeps a ring for a cut stream only in an `overlap`, "unless that prolongs an outage".

**How it shows.** With two gateways and no standby, a host is killed. The only stream's client hangs up.
1, 7 or 20 s later, a `swap` goes round the host. It stays at "draining 0%; 0 of 1 rings serve" for 5 s.

**Cause** (from reading). A broken ring has no `Service.tick`, so `Holding.expire` never drops the closed
stream, and both `was_cut` and `resumable` stay true. `Drains.is_wanted` then takes its branch
`resumable and not healthy`, where `_has_streams` now counts `was_cut`. The loader's `RESTART_S` seems to be the bound.

**Script.** `left-stream-prolongs-an-outage.py`

**Runs.** 4 of 4: the load took 6.3 to 6.5 s. Control: 1.0 and 1.8 s. At 780bd9d8, run at the same time: 0.8 to 1.0 s, in 4 runs.

## Passed

- A list of 40 prompts sized to pass 128 MiB in a full cache: plain, with an agent or its gateway killed, and with `replace`.
  Three choices of each equalled the ring's lone answers, and the rows billed were exact.
- 60 clients in a deep queue, with a host paused for 13 s: 154 answers, no refusal, exact rows.

## Not tried

- 4c16306f was only read. Lead: Node's `race` waits for ever if the stopping gateway hangs and the other gives 429.
- `shut_out_s` on a crowded ring, and a resting list through a reload.
