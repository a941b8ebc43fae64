# Finds: the fixes to bills, keys, allowances and rotation (260377c4)

"Base" is b53a1cce. Paths are under `src/ringserve/`. Run each script with the project's Python and `RINGSERVE` set.
`rig.py`, `books.py`, `desk.py` and `upgrading.py` are earlier testers'. `fuzz.py` also needs `RINGSERVE_OLD`.
Causes are from reading. Each control passed, in one run. The base was run once for each.

## 1. A tenant within its limit gets 429s beside a canary (new; plain use)
`tenant-within-its-limit-gets-429-beside-a-canary.py`. F19. 2 of 2. The base passes.
- **Shows:** a tenant with `sessions = 1` sends one request at a time, through two gateways in turn, to an idle cluster. The canary's head
  is on another host. 7 of 100 get 429 `overloaded`, also with 20 ms between requests. With one gateway, none do.
- **Cause:** `held_elsewhere` (gateway/allowances.py) takes other gateways' holdings from the head's last report, which still has a request
  that has ended.
- **Fix:** have a head report at once when a limited tenant's session ends, or await a fresh report before refusing on `elsewhere` alone.

## 2. After `recover`, a dead host keeps all new keys refused, and cannot be forgotten (new; one machine lost)
`dead-host-keeps-new-keys-refused.py`. S12, and store.md ("until every gateway has sent its log"). 2 of 2. The base passes.
- **Shows:** one machine ran the loader, gw1 and h3 (the second ring). Restore, `recover`, `forget gateway gw1`. gw2, h1 and h2 are up and
  serve, but every new `Idempotency-Key` gets 503. `status` says to `forget` the host. `forget agent h3` exits 1: "ring west uses host h3".
  By the code, it lasts a day, or until the host is replaced or the plan changed.
- **Cause:** `_awaited_hosts` (loader/keys.py) awaits every known agent once a gateway is forgotten, though only two hosts had its copies.
  So any dead host of a fleet does it. `maintenance.forget` refuses a host that a ring uses.
- **Fix:** let `forget` end that wait even so. At least have `status` and the manual name the way out.

## 3. After a rotation, a loader knows that its store is old, and revives an unloaded generation (new)
`rotation-lets-an-old-store-revive-an-unload.py`. S7, G13. 2 of 2. The base halts. It takes a snapshot put back with no
`recover --restored`, and a rotation that the witness missed. It is not K1: the witness is in contact, and speaks first.
- **Shows:** only gw1 hears of `unload 1`. The loader dies, `rotate --all`, and its disk goes back. It does not halt. It turns gw1 away,
  and generation 1 answers again through another gateway. `status` has `unsigned_news`, for which the runbook says to delete gw1's assignment.
- **Cause:** `Loader._join` (loader/core.py) verifies the seal with the ended key, but only `weigh`s it. One vote of three halts nothing.
- **Fix:** halt on a seal of the ended key, which retires nothing. If this trade is meant, state it in the guarantees and the runbook.

## 4. After a rotation, `recover` ignores a gateway that knows more, and drops a confirmed ring (new)
`recover-after-a-rotation-ignores-the-gateway.py`. S10. 5 of 5; `--amend` 3 of 5 (the order of joins, by reading). The base passes both.
- **Shows:** the same snapshot and rotation, but all nodes know better, so the loader halts. `recover --yes` lists gw1, and says "No gateway in
  contact knows more than the journal". If a second model was lost, it exits 1 and advises unloading it. If an added ring was lost
  (`--amend`), **it exits 0, and the ring is gone**.
- **Cause:** `_join` uses `for_recovery` only if already halted. A node that joins before the halt, or whose vote causes it, keeps `known = None`.
- **Fix:** at a halt, judge the joined nodes' assignments again, or close their links.

## 5. A rotation voids the hosts' copies of keys: a second answer and bill (a hole in the fix)
`rotation-voids-the-hosts-copies-of-keys.py`. F13, and guarantees.md ("If all of them lose it"). 2 of 2, and 2 of 2 with `--after`.
The base has no such copies, and fails even with no rotation.
- **Shows:** a keyed answer, a rotation, and then the loader and the lone gateway lose their disks. Both hosts still have the key. After
  `recover` and `forget`, the resend gets a new id, and both are billed. `--after` rotates after the loss, as for a stolen machine.
- **Cause:** `_take_back` (loader/keys.py) filters by `signer.has_copied`, which lacks the ended key. The copies are dropped in silence.
- **Fix:** use `signer.for_recovery`.

## 6. A keyed request with `n` = 2 is told 1,600 cached tokens, and billed none (new)
`unanswered-key-states-a-count-that-is-not-billed.py`. usage.md on `cached_tokens`. 2 of 2. The base states and bills 0. `n` = 1 is right.
- **Shows:** the loader pauses for 2 s, the client gives up, and the key is then bound. The resend finds no cache, since the host has
  restarted. The client's only answer differs from its bill.
- **Cause:** `settle_cached` (gateway/requests.py) bills the key's count only if `len(found) == 1`, but always states it. Lists should do the same.
- **Fix:** for a bound key, spread the stated count over the prompts.

## 7. A slow save of the keys file revokes keys that stay (new; minor)
`slow-save-revokes-keys-that-stay.py`. 2 of 2. The base passes. It widens the known issue of saves over 0.6 s.
- **Shows:** a 2 s save in place replaces the first 30 of 40 lines. The last tenant's key is unchanged, and gets 401 for 1.3 s.
- **Cause:** `_is_growing_back` (gateway/tenants.py) now needs an old key to return in every window. The old length no longer counts.

## 8. The resend of a stream that waited 40 s states another cached count (minor; the base has it too)
`late-stream-s-resend-states-another-count.py`. usage.md's new "a resend states the same count". 2 of 2.
- **Shows:** it states 160, and its resend by id states 0. The bill has 160.
- **Cause:** an announced id (`is_named`) never gets its ending. Perhaps only the manual should change.

## 9. `export --any-name` into a folder that had a name stays bound (minor; the option is new)
`any-name-export-stays-bound.py`. 2 of 2. It exits 0, and then "agent h2 holds the credential of agent h1".
- **Cause:** `export` (protocol/credentials.py) prefers `_bound_name` to `any_name`.

## What held
`fuzz.py` checks ids, stated counts, bills and the formula for rows, but not the text. It sends lists, `n`, racing twins, cancels, resumes, and
resends by key and id, to two rings and two gateways.
- 4,381 requests in 5 runs had no flag. Two runs had a small cache, and three had kills and pauses.
- Across the upgrade from 0.8.0 (165 requests), all ids held. A resend changed 10 lines (51 of 170 with the base). The six that were
  printed had `rows` lowered to the formula, which corrects 0.8.0's count.

## Leads (by reading; not run)
- A connected host whose `keys/` cannot be read, or whose disk stalls, should keep new keys refused after any `recover`.
- A node that was absent at a recovery, knows a lost unload, and returns after one rotation should be turned away, and its unload ignored.
- A reload that moves the head should give find 1's 429s while the old ring drains.
- A folder exported with `--any-name`, or nameless under 0.8.0, is refused at each later export that lacks the option.
- Not tried: rotation of the replicated store (its fixed ports were outside this tester's range), of HTTPS and of the monitor's token;
  PostgreSQL; expiry of details (`spared`); resumes under overload.
