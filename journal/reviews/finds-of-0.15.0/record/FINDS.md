# Finds: the record of a cluster under faults (0.15.0, 831fed63)

Paths are under `src/ringserve/`. The scripts import `cluster.py` and `oracle.py`, and need root, network namespaces, a C compiler, aiohttp,
numpy, xxhash and PostgreSQL. `WORK` names the folder for their files. `load.py` makes a record, and `check.py` judges it.

## 1. After a PostgreSQL failover, the ledger may read the old primary. A final period then loses bills for good, and stays `complete`

- **Script:** `ledger-reads-the-old-primary.py`. **Kind:** confirmed data lost, silently. **Owner:** `store` or `bills`.
- **Takes:** a failover, an old primary that boots again (or wakes) still writable, and a restart of the ledger or the loader.
  Bills are lost only where no node can send its log again. The script has stopped one host and one gateway in good order.
- **Promise:** U7, S5 and S9. No store loses a confirmed record to one old disk, and a complete period never changes.
- **Seen:** a period is exported with 400 tokens, `complete`. It then has 100, still `complete`, with no gap and a clean `status`. It stays so with the old primary gone. 3 of 3 runs, and 1 of 1 with `--loader`; the control passes.
  The log itself is then spoilt: a ledger that is rebuilt from it gives 350 for the period, and 150 for all time (450 is right).
- **Cause:** each connection dials all servers, and takes the first that is writable (`sql_dial.connect`). So the ledger's `Reader.beside_loader` can have another
  server than its loader. `LedgerService._open` never checks that this copy reaches `word.confirmed`, since `Reader._readable` just takes `min(..., extent.last)`.
  `History.follow` finds its newest record missing there, **clears its sound cache**, rebuilds it from the stale log, and appends changes on top of the true one.
- **Fix:** give the ledger the confirmed *position* (term and index), and have the reader raise `StoreError` and dial again unless its copy has it.
  The loader could also refuse an `Append` that does not name the newest usage record. The fix of store 8 (aborting a hung connection) does not cover this.

## 2. A load that was never committed names the next generation in the ledger, so one model is billed as another

- **Script:** `lost-load-renames-another-models-bill.py`. **Kind:** wrong bill, in a complete and final export. **Owner:** `bills`.
- **Takes:** two models, and one ordinary fault: PostgreSQL hangs while a load is being saved, and is then restarted.
- **Promise:** G17, U11 and B3. Each model has its own bill, and a load counts only once it is on disk.
- **Seen:** `load cheap` times out during the hang. `load dear` then becomes generation 3, as `history` and every answer say.
  `usage --by model --require-complete` bills all of generation 3 to `cheap`: 100 tokens, and 0 to `dear`. `status` is clean. 3 of 3 runs; the control passes.
  With `--both` nobody gives up: two loads just wait out the hang together (1 of 1, in its second round).
- **Cause:** `Answers.to` (loader/ledger_view.py) sends `journaled(core.state)`, and that state is ahead of the store while a commit is under way.
  `Ledger.follow_journal` stores the name at once. The commit is lost, but the ledger's cache outlives the term, since no other ledger has logged anything.
  The number is used again, and `put_generations` is `ON CONFLICT DO NOTHING`, so neither the journal nor the hosts' logs ever correct it.
- **Fix:** tell the ledger only of generations whose commit is confirmed. Find 6 has the same root, so fix both together.

## 3. A loader with a turn on the old primary keeps the nodes that dial it, for ever

- **Script:** `nodes-stay-with-a-loader-on-the-old-primary.py`. **Kind:** outage. **Owner:** `store`.
- **Takes:** two loaders, find 1's returned old primary, and restarts of the standby and of a node (or a cut). **Promise:** S4 and S9.
- **Seen:** the leader is sound, yet a restarted gateway still gives 503 "has not reached a loader yet" after 65 s. 2 of 2 runs, and the control passes.
  Once in a record too, where a gateway had a gap and its keys got 503. `status` reaches either loader. The wrong one reports an outage, and suggests `forget` or `recover`.
- **Cause:** `log_lead` exists on both servers, so the standby wins a turn. It never gets most holders, and waits in `_await_holders` with no end, accepting
  links for control and copies. A node leaves only a silent loader, and `_offer_when_alone` runs only in `_lead`. Offering the turn, as store 6's fix does, frees no node here.
- **Fix:** as `EtcdStore` does with `STUCK_TURN_S` and `REST_S`: end a waiting turn after a while, drop its links, and dial the database again.

## 4. After a fast clock is corrected, no begun stream can be resumed

- **Script:** `corrected-clock-refuses-every-resume.py`. **Kind:** lost streams; minor. **Owner:** `clients`.
- **Takes:** a leader over 60 s ahead of the next one, and a broken stream. **Promise:** F14, and F13 for a keyed stream. http.md lists no such 410.
- **Seen:** 410 `resend_expired`, "use a new key", which would bill the request twice. 3 of 3 runs, and twice in a record on etcd; the control passes.
  By the code it lasts for as long as the clock was ahead, less 60 s.
- **Cause:** `Births.admit` (gateway/births.py) takes a birth in the future for an edited id. `resuming` replaces the client's key by the id, so the store is not asked.
- **Fix:** admit it if the event id's ring mark verifies, since `mark_of` covers the request id and so the birth.

## 5. Under a slow clock, a final period is no longer complete

- **Script:** `slow-clock-reopens-a-final-period.py`. **Kind:** other promise; minor. **Owner:** `bills`. **Promise:** U7.
- **Seen:** a loader that is 100 s slow leads. The same `--require-complete` export fails with "the period has not ended". 2 of 2 runs, and in a record on etcd; the control passes.
- **Cause:** `Search._judge` (usage/search.py) adds the gap `future` even when `final.listed` has the period. **Fix:** skip it for a period that is final.

## 6. A lost "idle" mark stops the ledger from awaiting a host, so a complete period lacks its rows

- **Script:** `lost-idle-mark-hides-a-hosts-gap.py`. **Kind:** wrong bill, with no gap. **Owner:** `bills`. **Promise:** B7, U6.
- **Takes:** PostgreSQL hangs on the commit that marks a host idle, and is restarted. The host gets a ring before the mark is made again, and is later out of contact.
  That is narrow, and the script aims it by pausing a gateway. The ring has one host, so no other makes up for it.
- **Seen:** a period is `complete` with 100 tokens and 0 of 310 rows, and stays so once the host is back. 3 of 3 runs. With no hang, it has a gap, and then 310.
- **Cause:** as in find 2, the ledger gets `state.runs` before their commit. `Account.follow` (usage/runs.py) keeps the copy with the later `revised_at`, which is the lost one.
  The journal's run stays busy, so it is never revised, and the ledger takes it for idle for as long as the host has a ring.
- **Fix:** send the ledger only confirmed state. Clearing a cache that has unlogged changes at each new term should also end both finds.

## What held

There were 15 records, with 12,774 requests and 517 faults. `load.py` has new options `--pg`, `--clocks` and `--rekey`, and the scenarios `recover`, `forget`, `upgrade`, `between` and `zombie`.
Clocks were stepped by a small preloaded library, since faketime 0.9.10 breaks Python's `sleep` when it leaves the monotonic clock alone.

| Scene | Records | Promises |
|---|---|---|
| PostgreSQL killed, paused or reset, a lagging replica promoted, or two primaries | 6 | S4, S5, S9, but for finds 1-3 and 6 |
| 5 recoveries from a backup with every copy lost, and 4 rounds of `forget` for two lost holders | 4 | S8, S10-S12, S18, U10 |
| Clock steps on any node, from -3,000 s to a day, on all three stores | 4 | F13, U13, but for finds 4 and 5 |
| Rolling changes between 0.14.0 and 0.15.0, by hand. Their code is all but equal, so this says little | 2 | R1's five promises |
| A keys file that changes every few seconds | 3 | K6, K7 |
| A loader killed with 3 to 11 of 12 stages placed (5 times), some with an old or empty disk | 1 | B3, B4, B10 |

| Check | Count |
|---|---|
| Whole answers that equal an independent oracle (B1, A7) | 10,550 |
| Resumed streams that repeat and skip nothing (F14, F15, F24) | 3,575 |
| Keys with one answer (F12) | 2,213 of 2,214. The other followed `recover --accept-keys`, as documented |
| Bills with no row counted twice, and with exact rows (B7, U1) | 9,045; 8,387 |
| Complete periods whose lines were unchanged (U7) | 428 |
| Process lists with no duplicate or stale stage (B2, B10) | 950 |

Other flags were known bugs (K28, K29 or K33, K36, record 3 and 4), and the documented gap after `recover`. One `/health` gave 503 on crowded cores, around an unexplained move (like K57).

## Leads

- Lowering a tenant's `sessions` below a begun stream's choices makes its resume a 400 (`check_choices`). Seen 4 times in records.
- In find 3, following the wrong loader's advice (`forget` or `recover`) should start a new era from the stale server, and so overrule the true log. Not run.
- Find 1 should also follow when a hung primary wakes, since the ledger keeps its connection. Not run.
- A ledger crashed once as a record ended: `_show_life` raised `LinkError` after `view.end()`, before its cancellation.
- `usage --by request` listed one request under its bare hash in one period, and under its completion id in the total.
- Not run: `recover --plan` and `recover` on etcd under load, clock steps past the details' expiry, `dead_rings`, and real models.
