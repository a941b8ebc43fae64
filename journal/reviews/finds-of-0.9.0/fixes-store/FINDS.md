# Finds: the fixes to usage, keys, the store and `recover`

Every script showed its bug at dd4ec6d1, and in at least 2 of 2 runs (some at e26b2489). Each control passed once.
"Old" is 0c798839, which `RINGSERVE_OLD` names for 3, 6 and `--upgrade` of 5. `PORTS=LOW-HIGH` limits the ports.
Scripts 7 to 9 need root, for a tmpfs in their own mount namespace. Script 5 needs libfaketime, and 3 minutes.

## 1. A hedged request's own prompt is billed as cached
`resend-bills-its-own-prompt-as-cached.py`. U1, B7; usage.md: "counts only what other requests had computed". **Regression.**
- One slow link (400 ms each way, gw2 to the loader). A new keyed prompt goes to gw2, and 0.5 s later to gw1 too. gw1 answers first.
  10 of 10 are billed with 160 of 161 tokens cached and 1 row, where 0 and 161 are right.
- **Cause:** gw2's sending is `Sending.FIRST`, though it reaches the ring second. `_first` (usage/accounting.py) prefers it, and
  `_cached` then uses `began = -inf`, so no rows count as its own.
- **Fix:** choose the least count among `FIRST` and `UNANSWERED` together.
- `--skew` (plain resends, with a slow clock) showed it at e26b2489, as did both soaks there. fceb9e73 mended that (rerun with 200 ms).

## 2. A `chmod -R` that changes nothing makes the store a "copy", and later blocks a takeover
`chmod-of-the-store-blocks-a-takeover.py`. B4, and "dead hosts lose no stream if each has a standby". **Regression.**
- Run `chmod -R go-rwx` on the running loader's folder. Nothing warns. Later the loader and one host die, and the loader restarts.
  3 of 4 nodes show marks, but it stays in `awaiting_marks`. The standby is not used, and nothing serves (watched for 50 s).
- **Cause:** `Database.whereabouts` (system/sql.py) is the lock file's ctime, and only a claim compares it. store.md says that all nodes are
  awaited only if the store was copied. By reading, `cp -al`, `setfacl`, `restorecon` and a `chown` to the same owner do the same.
- **Fix:** have a sure leader note a changed ctime as it runs, or use the inode's number and birth time.

## 3. After the upgrade, a lone PostgreSQL with an archiver stops everything, against the changelog
`archiver-stops-the-loader.py`. S13. No fault. **Regression**, though the new store.md describes it, and the loader's log names the remedy.
- One server, no replica, `pg_receivewal`, and a role without `pg_read_all_stats`. Old loads and serves. After the upgrade no loader leads, and
  nothing serves. CHANGELOG.md's step 2 still says that without the grant `status` only shows `store_unsafe`.
- **Cause:** `_needs_copy` (system/sql.py) raises `UNSEEN` for any stream. By reading, a subscriber to another database does the same, at any time.
- **Fix:** at least make the grant a required step of the upgrade.

## 4. After a restored backup, an absent node's gap vanishes when it returns with an empty disk
`absent-gap-closes-with-a-new-disk.py`. U6, B7. Old shows it too, so the fix of operator 4 is incomplete. Three faults.
- The backup has an earlier, ended run of gw2 and h2. They are absent at `recover`, serve 40 tokens, and lose their disks. Both have gaps, until
  new machines take their names. Then the period is **complete, with 0 of 40 tokens and no gap, accepted or not**.
- **Cause:** `note_returns` (usage/absent.py) takes any account of that name with `run.since <= since` as proof that the present disk reaches back.
  The backup's account satisfies it. By reading, so does a host that was only an idle standby in the backup.
- **Fix:** count only runs that the node has offered since the recovery.

## 5. A late log is still never billed, after a recovery or an upgrade
`late-log-is-still-dropped.py`. U7; usage.md: "A log that comes later is billed in the open period". Old drops every such log (bills 3; not rerun).
- A machine is down at a loss of the store. Its gaps are accepted, and it returns whole after 8 days. 8 of 48 tokens are billed, with a gap of no
  length. guarantees.md says that this takes a full ledger disk, or a node that serves on. Neither holds.
- `--upgrade` (1 run, at e26b2489) loses the same with no lost store: the gaps were accepted under old.
- **Cause:** `note_absence` (usage/spared.py) starts at the gap's start less 300 s. A stand-in's gap starts at the recovery, but the ledger lacks
  the node's whole log. And migrate/ledger.py makes no absence for accounts that are already written off.
- **Fix:** start a stand-in's absence at `head.expired`, and make absences in the migration.

## 6. After the upgrade, a resend of a list of prompts raises `rows`
`resent-list-adds-rows-after-upgrade.py`. U1 ("resends add only `repeated_rows`"). No fault. Old has the wider bills 1.
- Two cached prompts complete under old with 16 rows. The resend after the upgrade makes that 1,608, with `cached_tokens` still 3,200.
- **Cause:** `_cached` gives the old total, `[min(older)]`, all to choice 0. **Fix:** take each choice's part from its first attempt's start.

## 7. A key log that a full disk kept from beginning passes for whole
`unbegun-key-log-passes-for-whole.py`. F13, B6. Old shows it too, so the fix of clients 5 is incomplete. Two faults.
- A lone new gateway's disk is full when it first hears the loader. It answers a key. Room returns, and the store is later lost.
  The resend gets **another text and a second bill**, and nobody had to `forget` the gateway.
- **Cause:** `KeyLog.add` (gateway/key_log.py) neither notes a hole nor raises if the folder is missing. `begin` later writes the first term.
- **Fix:** raise in that case too.

## 8. Full disks on nodes stop reports of periods that are already final
`full-node-disks-stop-final-reports.py`. Minor, a refusal (U7, loosely). **Regression.**
- With 2 of 3 nodes' disks full, a repeat of an earlier export exits 1, also without `--require-complete`: "too few nodes can note that this is final".
- **Cause:** `_search` (loader/usage_service.py) wants the newest mark stored for each such report. **Fix:** want only the mark that made it final.

## 9. A hole for a mere copy stops all new keys after a recovery
`hole-for-a-copy-stops-new-keys.py`. Minor, a refusal. **Regression.** Two faults.
- gw2 answered no key, but its disk was full for a second. After `recover`, new keys get 503 at gw1 too (for up to a day, by reading). `status` says to
  start gw2, or forget it if it is gone or has lost its disk. It runs, with its disk. **Fix:** note no hole for copies, or name the hole in `status`.

## 10. A repeated `recover` ignores `--if-generation`
`repeated-recover-ignores-its-options.py`. O4. Minor. New code (on old the script's first guard already fails: operator 2 of 0.8).
- Within an hour of `recover --plan P --if-generation 1` and an `unload`, the same command loads P again, though nothing is live.
  Seen once: `recover --yes` with `--if-generation 77`, or a corrected `--gateways`, also exits 0 with "The store is recovered".
- **Cause:** `_repeat` (cli/recover.py) compares none of the options, and `_finish` replaces the guard with 0.

## What held
- An upgrade from old under load and kills (1,184 requests): no export changed, of 18, 13 of them old's, and no key had two answers.
  The checker flagged one bill as in 1, and six from early in the run as in bills 6 and 7.
- Upgrades from 10161ba on SQLite, and from old on PostgreSQL: the same exports and keyed answers.
- The soak of `bills` with a tight cache at e26b2489 (540 requests) showed only 1. At dd4ec6d1, with a plain cache (783), it was clean.
- After a lost store, six exports came out the same, and absent idle hosts' gaps closed on their return.

## Leads
- Seen once: in a new list `[P, P]`, 944 tokens are billed as cached, though only that request computed them. Perhaps the manual is wrong.
- Read: with no node in touch, `witnesses` is 0, so an export is final with no mark or hash stored.
- Read: `keep_unknown` pins a `closed` that a fast clock set under old, so accepting the clock's gap no longer lowers it.
- Read: a copy of a store from before the upgrade has no `whereabouts`, so it counts as "same".
- Not run: the replicated store's new failovers, `_await_copy` with a slow replica, and marks after two rotations.
