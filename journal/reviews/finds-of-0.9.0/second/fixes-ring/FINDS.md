# Finds: the ring's fixes (133954e3)

No run gave a wrong token. **b53a1cce has none of these finds.** Paths are under src/ringserve.
The scripts need root, network namespaces, aiohttp, a C compiler and `RINGSERVE`. `cluster.py`, `oracle.py` and `traffic.py` are earlier testers'.

## 1. A swap round a lost head leaves the model down for a minute, though no client waits
`swap-round-a-lost-head-waits-a-minute.py`. A longer outage after one ordinary fault; no stated bound is broken.
Two gateways, no standby. The head's host goes silent under four streams, whose clients hang up a second later. The operator loads a plan without that host.
- **Shows:** the first answer comes after 66 to 67 s, 3 of 3 (65 s with the head killed). b53a1cce takes 8 s, and the control (no streams) 7 s.
- **Cause:** `_has_streams` (gateway/draining.py) believes the dead head's last `running` for `stall_s` if there is more than one gateway.
  So each gateway keeps the ring for the other's streams, and neither has any.
- **Fix:** let a gateway tell the loader that it keeps a broken ring only for others, and end the drain once all say so.
- With `--overlap`, `load` takes 61 s to complete, for 6 s before (one run each).
- `--crash` (another host is killed, one gateway, clients wait) takes 64 s for 13 s. That cost is in the journal. The silent head's is not.

## 2. A tenant within its `sessions` gets 429s while a ring has two heads
`tenant-within-its-limit-gets-429.py`. F19, G19, http.md ("the most answers that it may have"). Plain use.
`sessions = 10`, and 10 clients that each wait for their answer, through two gateways, on a nearly idle ring.
- **Shows:** beside a canary with another head, 8 of 357, 7 of 355 and 11 of 371 requests got 429 `overloaded`. With `--replace` of the head, 5 of 366.
  With `sessions = 12` and longer answers, 2 of 22. b53a1cce: 0 of 328. The control: 0 of 400.
- **Cause:** `held_elsewhere` (gateway/allowances.py) takes the other gateways' sessions from the other head's last report.
  A client that has just finished there, and asked again under this head, counts twice.
- **Fix:** before refusing for `elsewhere` alone, wait for a report that is newer than the request.

## 3. Beside a canary on other hosts, an 8 s pause empties the serving generation's cache (minor)
`pause-beside-a-canary-loses-the-cache.py`. F6 ("with no standby, a pause causes no replay"). Needs `device_gb`. 3 of 3; the control passed.
- **Shows:** with `host_cache_rows = 0`, 15,100 rows ran again, and streams paused for 21 s. b53a1cce: 0 rows and 8 s. With the tier, 130 rows.
- **Cause:** `_longest_down_s` (host/agent/hosted.py) gives 5 s beside any newer generation that leaves a host out. That includes a held canary
  with no share, which has its room and cannot take the traffic. The journal accepts this cost only for a reload that is short of room.
- **Fix:** keep `hung_s` beside a held load.

## What held

- Up to 32 choices in a cache of 3,000 rows, with cancels, resumes, `replace`, a reload and a reset: 15,821 tokens, all right.
  One request of 32 x 400 tokens was still advancing after 150 s, with pauses of up to 27 s.
- Two rings under pauses, a cut, two hosts killed at once and an agent's crash in a reload: 822 whole answers, all right, and no refusal.
- A tiny Llama with lists, echoes and choices under 9 faults (`real2.py`): 176 answers and bills equal to the calm cluster's.
- Two requests got 410 just after a drain had ended. One was a resume, and the other probably a keyed resend. Neither was traced.

## Leads

- `Admission._hopeless` counts a list's own earlier prompts as ahead of its later ones, so it could refuse an unstarted list at 36 s. Four scenes did not show it.
- A streamed list of 128 prompts of 3,100 tokens, on a slow ring, had no first event after four minutes. b53a1cce does the same.
- From reading: `Link._check` writes no beat while bytes are unsent, so after one `DEAF_BEAT` a slow but working link could be aborted.
- Not run: starved hosts, slow ports, `gateway_full`, stopped keepers, stuck standbys, and slow returns with fetched weights.
