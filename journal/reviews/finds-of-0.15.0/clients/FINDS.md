# Finds: clients and connectors (831fed63)

Each script showed its fault at least twice, and exits 0 with `--control`. No fix was tried. The scripts restart themselves in the
Python beside `$RINGSERVE`. Finds 4 and 5 need PostgreSQL's programs, and find 2 needs `minio`.

## 1. Flex work that has not begun still gets weights that were rolled back, or a canary whose share is 0

`keyed-flex-queue-gets-the-rejected-weights.py`, and the same with `--share`. Wrong weights, with a 200. Plain use.

- **Promise:** G12 and G15. A rollback spares only *begun* answers, and "with no share, only the header reaches" a canary.
  http.md does say that keyed flex work "finishes in the drain" of a reload. It makes no exception for rejected weights, and nothing covers the share.
- **Seen:** 40 flex requests wait for their first token. With idempotency keys, **23 and 24 got it from the rejected weights 3 to 13 s after the
  rollback served**, which is all that were left. With no keys, none did. `abort` does the same. After `promote --share 0%`, the canary answers its whole
  queue, with or without keys (28 of 40). The queue may be thousands of requests and hours long, and `batch` sends keys.
  The key is then bound to the rejected generation, so a resend gets 410.
- **Cause:** `gateway/answers.py`, `_leaves_drain`. `may_stay` ignores `rolled_back` and an aborted canary. A canary with no share is not `leaving`, so nothing moves.
- **Fix:** move flex work with no token whenever its generation would not be given it now. An unbound key ties it to nothing.

## 2. One brief outage of the source fails a slow fetch, while bytes arrive at the full rate

`brief-outage-fails-a-slow-fetch.py`. A failed load, and a false cause. An ordinary fault, on a slow link.

- **Promise:** W3, and G9: a load is given up after `place_s` of *silence*. `fetching.py`: "A fetch may take any time while it advances."
- **Seen:** the bucket resets its connections, and is back 3 s later. With the default `place_s`, the load fails **58 s after that**, though the hosts have
  been downloading all that time. It blames "Connection reset by peer". Loading again starts those pieces from nothing.
- **It takes** a host that needs over `place_s` to fetch its unfinished pieces again. Those are up to 4 of 128 MiB, so under about 9 MB/s for a host.
- **Cause:** a broken piece starts over (`Arrival.restart`), so `done_bytes` falls. `loader/fleet.py:136` counts only a new *highest* `done_bytes` as progress.
  `Fetch._error` also stays until a whole piece has come.
- **Fix:** go on from `arrival.written` after an outage, as `Source.chunks` does. The digest still judges the whole.
- **Elsewhere** (not run): a peer that restarts, a killed helper, and `replace`, which uses the same `stalled_s`.

## 3. With gateways over 100 ms from the ring, chats change sides of a canary

`far-gateways-move-a-chat-off-its-canary.py`. A conversation mixes two models' turns. No fault: two gateways and a long round trip.

- **Promise:** G15: later turns stay on the same side. The manual limits that only by 131,072 answers, and sets no round trip for gateways.
- **Seen:** turns alternate between two gateways with no pause, as in an agent's loop behind a balancer. **29 of 40 chats changed sides at 150 ms**, 16 at 110 ms, and none at 20 ms.
- **Cause:** `gateway/canaries.py`, `NEWS_S`, waits a fixed 0.1 s and a tick for news that goes through a head, which is one round trip. It then draws again.
- **Fix:** wait for a measured round trip to the heads, or draw from a hash of the conversation's opening when the author is unknown.
- **Elsewhere** (not run): a head that is busy or paused for 0.1 s.

## 4. Threads that share a `Control` never leave a hung loader

`control-threads-never-leave-a-hung-loader.py`. No control for that client. One paused standby.

- **Promise:** C6: it "moves on to the next loader when one fails", and raises `NoLoaderError` only with no loader.
- **Seen:** two threads call at once, and the first of two URLs is paused. **Both raise `NoLoaderError` after 61 s**, and the sound leader is never asked.
  With a `Control` each, both succeed in 15 s. The manual is silent on threads, and allows a token 16 calls at once.
- **Cause:** `client/https.py`, `call`. Each failure advances one shared `cycle`, so as many failures as loaders lead back to the hung one.
- **Fix:** let each call walk the list itself, and share only the last loader that answered.

## 5. One loader's expired certificate ends a `Control` for good

`control-sticks-to-a-loader-with-a-bad-certificate.py`. No control for that client, so no rollback either.

- **Promise:** C6.
- **Seen:** the standby's certificate has expired, unnoticed since nobody calls it. The leader restarts once. That call and **every later one** raise a bare
  `ssl.SSLCertVerificationError`, also once the leader is back. If the standby is listed first, no call ever works.
- **Cause:** the same function raises before it advances `_loader`. The transport for gateways moves on in this case.
- **Fix:** try the others, and raise that error only if all give it.
- **Elsewhere** (not run): it also stays on a loader that gives 401 for a mistake in its own tokens file, or 500 for a full `/tmp`.

## 6. `Control.promote(share=nan)` promotes the canary to all traffic

`share-of-nan-promotes-the-canary.py`. A bad input does the most harmful thing. Minor.

- **Promise:** C5: wrong fields get a 400 and change nothing.
- **Seen:** a share of NaN succeeds, replaces the old generation, and 10 of 10 answers come from the held one. A share of 7.0 gets a 400.
- **Cause:** `client/https.py` encodes NaN and infinity as `null`, which means "no share". `load(hold=nan)` takes the same path to a full load (not run).
- **Fix:** refuse a float that is not finite, before encoding.

## 7. Streams die on a gateway that has lost the cluster, though another gateway is sound

`stream-dies-on-a-gateway-that-lost-the-cluster.py`. Lost streams, with an explicit error after a minute. One ordinary partition. **The most serious of these.**

- **Promise:** guarantees.md: "A paused or cut-off gateway is silent, so its clients must resume elsewhere", and http.md: the transport "does all that".
- **Seen:** one of two gateways is cut off from the loader and the host, and clients still reach it. **All 7 of its streams stand still for 60 s, and then raise `stalled`.**
  The other gateway and the ring are well throughout. If that gateway is paused instead, which is the worse fault, all 16 streams finish.
- **Cause:** such a gateway is not silent. `site.py`, `keep_streams_alive`, sends comments although it knows that it reaches no ring, so `SILENT_S` never fires.
  `failover.py`, `_PASSING`, then takes `stalled` as final. By then the head's 30 s of holding are over too.
- **Fix:** when a stream gets only comments for 10 s, and its gateway's `/health` is 503 while another's is 200, resume there. Or let a gateway that hears
  neither a head nor a loader end its resumable streams with a passing error.
- **Elsewhere** (not run): `resuming.mjs` has the same two rules. Unstreamed requests wait as long, since `/live` answers.

## 8. A waiting stream is lost when two gateways restart in turn

`waiting-stream-is-lost-in-a-rolling-restart.py`. An explicit error. Plain operation. This was a lead of the last round.

- **Promise:** http.md: if a request fails, the transport "tries the other gateways for up to 30 s". A stopping gateway may refuse flex work, but asks for it to be sent to another.
- **Seen:** a flex stream has its 200 and no token. One gateway restarts, and then the other. After **6 s** the caller gets "this gateway is stopping; send the request to another",
  while the first is healthy. The SDK's own retries do not apply after a 200.
- **Cause:** `failover.py`, `move_on`: with no event id, each gateway is tried once. A 503 never counts as a new fault, however long that try had waited.
- **Fix:** once the caller has its 200, go round the gateways as for a stream with an id.

## 9. A release with deltas fails over a slow link on which the whole weights load

`delta-on-a-slow-link-fails-the-load.py`. A failed load. No fault.

- **Promise:** W17 and G9. `deltas.py`: "A delta is only a shortcut."
- **Seen:** with `place_s = 10` and 100 KB/s, the load is **given up as silent after 1.3 MB of deltas have come** at the full rate. With no deltas, all 7.8 MB come in 82 s, and it loads.
- **It takes** four deltas at once that need over `place_s`. Each may have 64 MiB, so that is under 4.5 MB/s at worst, and about 0.2 MB/s if 1% of the numbers differ.
- **Cause:** `weights/fetch.py`, `Fetch.report`, counts only `self._pieces`. A delta's bytes are no progress until it is whole and applied.
- **Fix:** report the bytes received, from any supplier and for any purpose, as a count that only rises. That also mends find 2.

## 10. One standby with a slow link sets the pace of every load

`slow-standby-holds-the-load.py`. A delay with no limit. One slow link, on a host that serves nothing.

- **Promise:** W9, in spirit: a load continues without a standby that cannot fetch. `checks.py` says that "a silent, cut-off or slow one is not awaited".
- **Seen:** only the standby's way to the bucket is slow. The load takes **82 s in place of 4**, with `place_s = 15`. If the standby cannot reach the bucket at all, it takes 4 s.
  The progress lines blame "host h1", and never name the standby. At 100 Mbit/s, 280 GB would take six hours.
- **Cause:** `loader/rollout/shares.py` puts standbys first in every chain. Hosts wait for one as long as it gets a chunk every few seconds (`Choices.patience_s`).
- **Fix:** let a host that a standby feeds try the origin for one piece, and keep to the faster. At least name the head of the chain in the progress.

## What held

No answer had wrong text, and no confirmed data was lost. The soaks are in `soaks/`, and need this folder on `PYTHONPATH`.

- **Resumes over HTTPS** (`fuzz.py`): 902 random streams on all four APIs equalled their unbroken resends, ids and usage included. They had tools, schemas, thinking,
  `n`, lists, stop strings, `echo`, log probabilities, keys, flex, and often no seed. 240 were by SmolLM2. About 1,600 resumes took over an open connection, followed a cut,
  or went back to an earlier event, under 21 kills of gateways and hosts, each with a new certificate. They were not compared with `reference`.
- **Long round trips** (`far.py`, `ck.py`): every link began at 120 or 280 ms, through a relay. 5,745 answers through the transport equalled `reference` for their label,
  across loads, canaries, rollbacks and about 55 faults. None came from an older generation after a complete load, and no key got two answers. All 3,857 bills were exact.
  One more bill was for a one-token answer that no client saw, near a cut link. I took that for the documented retry with no key.
  Ten requests got errors, none after a token: three 410s for keys during a rollback, and seven when both gateways failed in turn (as in find 8).
- **800 streams on one `AsyncTransport`** over HTTPS all survived a killed gateway (longest pause 3.5 s) and a paused one (23 s, on three busy cores).
- **MinIO:** plain and multipart uploads, deltas, keys in the URL, a late gateway, `replace`, a killed host, a 15 s outage, and hosts that cannot reach it. With no fault it sent one copy.
- **A mock hub and web server over HTTPS:** redirects (no credential followed to another name), half of all requests failing, a moved branch, a stale manifest,
  401, 429, 503, a lost disk with no cache, and rollbacks with the source gone.

## Leads

- A host whose source accepts connections and then hangs waits out its retries, and does not ask peers that have the pieces by then. The load failed at `place_s` = 40 (seen once).
  With only the standby hung like that, a load took 61 s for 3.
- A gateway that has lost only the loader should end keyed flex streams with `store_unavailable`, which the transport takes as final (as in find 7).
- The loader remembers 1,000 keyed changes (`state.changes`), so an older `drain`, share or joined `load` should act again. C4 states no limit.
- A later `load` or amendment with the same URL and no credentials replaces `private_urls` for the live generation.
- `Control` reads `ca` once, so a long-lived one should fail after a rotation of `deploy`'s certificates.
- Not run: GCS, the Node example or Anthropic's client over HTTPS, delay below TCP (this kernel has no netem), and a standby loader that lacks the weights' folder.
