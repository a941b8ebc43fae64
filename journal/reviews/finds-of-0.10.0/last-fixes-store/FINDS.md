# Finds: the last fixes to the store (0d8dccce)

`PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`. "Before" is c3fd1735. The shared modules are earlier testers'.

## 1. After a second crash just after a failover, two sound members never get a primary
`second-crash-after-a-failover-leaves-no-primary.py` (root, and the project's Python). **The store stays down. New in 34e43bcd.** B4, B5; store.md has it wait
only for "a member that may have the only copy of a commit", and for a late replica "up to 30 s". Two faults, the second within about a second of the promotion.
- A's machine crashes. B is promoted and confirms a commit. B and C crash. A and B return with sound disks, and C stays away.
- **Got:** no primary for the 120 s watched. B has every commit, and says "not the healthiest node". A says "a replica has commits that this disk lacks",
  and starts no Patroni. **Before, the store was back in 11 s with every commit.**
- **Cause:** Patroni rewrites `sync` a moment after a promotion, so it still names A. In `wait_if_behind` (loader/replicated/last_second.py), B then waits for C,
  and its lock of 20 s runs out meanwhile. Without the lock it needs a vote. A could give one, but sees B's later timeline, sets `is_behind`, and stays off until
  `sync` changes, which takes a primary. `lead_if_nobody_does` needs C too.
- **Fix (not tried):** a replica on a later timeline shows that A is no longer the last primary, so let A start as a follower. And keep the lock while waiting.

## 2. `recover` stops a ring that returned under its old name, and waits for its old host
`recover-moves-a-returned-ring-to-its-old-host.py`. **An outage, worse since 87d61501.** store.md: "running stages are not disturbed", and an amendment's rings are kept
"if each has a host in contact". Here each has, so it is not the known issue. One fault: the machine with the loader and the only gateway is lost.
- Back up with east on h1 and west on h2. Amend west away. Amend to only west, on h3. Switch h2 off. Restore, and `recover --yes`.
- **Got:** exit 0. The serving ring on h3 is stopped, west waits for h2, and requests get 503. Before, h3 was stopped too, but east came back and answered 200.
  If east stays in the plan, west still goes back to h2, but east answers.
- **Cause:** `_take_changes` (loader/host_loads.py) goes by written names. `had` has the journal's `west`, though that is retired, so the returned ring is not added.
  `_with_rings` then prefers the journal's hosts. And with equal sets of names, nothing is taken at all.
- **Fix (not tried):** compare internal names, leave retired rings out of `had`, and take the hosts of each ring that is added.

## 3. A period that is already final is refused by another key or tenant while the hosts are off
`final-period-is-refused-by-another-key.py`. **No bill, in plain use. New in aace3299.** Small. U7, U11; usage.md asks for half of the nodes only for "the first complete
report of a period".
- Export a period `--by tenant`. Stop both hosts in good order. Ask for the same period `--by request`, or with `--tenant`, even without `--require-complete`.
- **Got:** exit 1, "too few nodes can note that this is final". Before, both gave the report. The advice to `forget` the hosts is refused too, since a ring uses them.
- **Cause:** `_await_witnesses` (loader/usage_service.py) knows a repeat by the hash of the query and its lines, and not by its period.
- **Fix (not tried):** demand no witnesses for a period whose end has been witnessed, or say "each new report" in the manual. Have the message name `unload`.

## Runs
| Find | Showed | Control | Before |
|---|---|---|---|
| 1 | 5 of 5, once with 7ea46c95. The store came back, whole, 15 s after C did (once) | passed once, in 50 s | passed 2 of 2 |
| 2 | 4 of 4 | passed once | 200 in 2 of 2, though the ring on h3 was stopped |
| 3 | 2 of 2 | passed once | passed once |

## What held (once each; scripts of my own that are not kept, but for the last line)
- The store kept every commit and came back after: an orderly stop of all (6 s), a blackout (10 s), a primary's crash (4 s, and 6 s with a replica long gone),
  an orderly stop with one replica emptied and one gone (4 s), and an upgrade from 0c798839, by a crash and then in turn.
- It took 34 to 40 s, the stated cost, whenever a replica went down with the primary and stayed away: also amid a large write, and with the other replica emptied.
- 7ea46c95: a replica with half a copy is still repaired, in 35 s.
- `recover` kept every stage's process after amendments that moved, added, removed or replaced rings, with a later `replace`, canary or `promote`.
- `up` with a smaller plan in a used folder can export.
- The earlier scripts for 9374f849 and for rollback's default now pass.

## Leads, not run
- Find 1 by `wait_if_old`, also before: if B's lock has run out when A starts, A stays off for the noted timeline.
- `catch_up` takes a share or limits from a host that was cut off before a later change, if the hosts that heard that change are absent.
- The marks of a stopped gateway (d8b866fa) were only read. No store scene had loaders on it: my client wrote to PostgreSQL at the store's URL.

## Changes to existing tests
| Commit | Test | Verdict |
|---|---|---|
| 34e43bcd | `is_promoted` in test_store_repairs.py; a name in store.toml | Fine. A helper is moved, and a function renamed. |
| aace3299 | None | It only adds tests. Its new one ran `forget host`, which 168d0281 corrects to `agent`. |
| 87d61501 | `Core.recover` in test_keys.py | Fine. Only formatting. |
| 9374f849 | `test_no_dead_host_is_awaited_if_a_survivor_has_every_key` | Fine. Its `g2` case asserted what a real run had disproved. A new test asserts the opposite on that scene, and more. The `h1` case still loses the gateway. |
| d8b866fa | `test_rollback_passes_over_a_change_of_plan_that_follows_a_failed_swap` | Fine, and stricter. It is no longer expected to fail, and now rolls back too. |
| 168d0281 | `test_a_primary_that_restarts_on_old_files_under_its_member_does_not_lead` | **Weaker.** The scene was right, and the product fails it. It is kept as an expected failure, and the passing case is two log files behind. known-issues.md says so. |
| 98f99432 | store.toml's "a primary that is behind a replica does not lead" | Acceptable. The safeguard now names a mocked test, and the one on real servers stays. |
| 408cfdba, 7ea46c95 | One more assertion; one more test | Fine. |
