# What became of each bug

A model that wrote none of ringserve made this list at 98f99432, from the [bugs' entries](../bugs/README.md), the
[known issues](../../README.md#known-issues) and the tests. It checked at c3fd1735 that the tests which those entries name exist, and which are
expected to fail. For later fixes it read the entries and the known issues. It reran no find's script, and took out no fix to see its test fail. The model that led the fixing added what followed that commit.
"Narrowed" means that the rest is open.

## The known bugs of 0.8.0

The K numbers are from a list that is not kept here. It has none from 80 to 89. [A review](limits-reviewed.md) gives the reasons for the limits.

| Outcome | Bugs |
|---|---|
| Fixed | K6 (a load failed after its loader's crash), K8 (a standby failed a load), K9 (a second halt), K20 and K54 (CI's refusals), K23 (a full btrfs), K25 (a report ahead of its mark), K27 (a role that cannot see replicas), K28 (`recover` undid a `replace`), K31 (the checksum), K37 (made-up event ids), K39 (a hung leader behind one address), K40 (the ledger's death), K42 (lists that were ended), K43 (a zombie server), K45 (a slow ring's capacity), K47 (the known issues' false claim), K60 and K61 (loosened tests), K72 (a key lost with its store and gateway) |
| Narrowed | See the next table |
| Tried and failed | K21, K57 and K58 (late prompts and learnt costs), K41 (a load waits for a hung host's room), K76 (a failed disk refuses keys) |
| Impossible, or a price | K13, K22, K36, K69, K90 to K93, K95 to K98, K100 to K102. Also K59 (a dead standby looks like one that restarts) and K62 (the checker's old rule was wrong) |
| Not reproduced | K2 (a stage on an unplanned host: two such faults were fixed, but neither was shown to be that run's), K4 (a fleet's missing request), K19 and K55 (flaky tests), K78 (a link that stalled on starved cores) |
| Not reached | K10 (long pauses on a slow ring), K14 and K38 (slow recovery from overload), K24 (a stream that loses ring and gateway), K33 (planted keys), K99 (rows lost with power), K18 and K52 (targets of speed), K53 (three clean runs), K66 (the exhaustive check's scope), K68 (skipped tests). For K46 and K49 to K51 (figures and ground that are unproven), only the documents were corrected |

| Narrowed | What is left |
|---|---|
| K1, K63 | A snapshot passes while most nodes know nothing later. The simulator keeps its eight excuses, one of them narrower |
| K3 | No row counts twice. A resend through a gateway that was written off can add nothing to its bill |
| K5 | A host can falsify any ring's usage: two fixes failed. A gateway can ask as any tenant, and nameless credentials still work |
| K7, K12 | Ten starved rings on one machine recover, and spend no standby. The large fleet was not run again, and refusals can last for minutes |
| K11, K77 | A host that keeps stopping under the `torch` engine's threads is not found. Too few standbys move nothing |
| K15 | A fall in demand of under a tenth awaits the timed lift |
| K16 | A light tenant is on time in a reload. A large one is still late, and a fix failed |
| K17, K56 | A ring that stays stopped refuses after its 200, and one prompt of 162 waits over 20 s |
| K26 | The last primary may lead on an old disk if the replica that knows better is late. A paused one may lead again if its successor ran for under about 2 s |
| K29, K30 | Second blocks, some late ones, and past thoughts that end in mid-sentence. A fix for second blocks failed, since it lost answers' text |
| K32, K70 | A store that goes after a key's lookup leaves rows. A gateway that dies after its binding leaves a 410 |
| K34, K35 | A leaked key counts for nodes that have not joined since the rotation. Certificates never expire, and a plan's hosts get its URL's credentials |
| K44, K71 | A swap waits for a drain on its standby, and its last drain refuses some resends |
| K48 | Event ids break readers of only `data:` lines |
| K64, K67 | The judges accept two kinds of gap. Later testers covered power cuts, recovery, upgrades and tools, but no record covers every promise |
| K65 | Of 10,000 fresh seeds at bde8f350, four failed. [One bug is fixed](../bugs/loads/stale-failed-read-fails-a-load.md). [A missing gap](../bugs/usage/power-loss-under-a-recoverys-gap.md) and [an unplanned host](../bugs/loads/freed-host-joins-a-ring-unplanned.md) are open |
| K73 | An export that cannot be repeated says so, unless it is from 0.8.0 or every copy of its hash is lost |
| K74, K94 | `recover` keeps a load that only hosts heard. A halted loader moves nothing, and what no node heard is lost |
| K75 | Rare spellings are barred, and a very intricate schema can fail |
| K79 | Two causes are fixed, and a third is not traced |

## The finds in 0.8.0

These testers' scripts are not kept here.

| Part | Fixed | Otherwise |
|---|---|---|
| `bills` | 1 to 11 | |
| `clients` | 1 to 10 | |
| `commands` | 1 to 14. The script of 13 was replaced | |
| `deploy` | 1, 2. The script of 1 was replaced | |
| `guards` | 2 to 10 | 1 narrowed: a lone witness that missed two rotations |
| `loader` | 1 to 6 | **7 tried and failed:** the fetch is kept, but the command reads the source again, so the script fails |
| `models` | 1 to 9 | |
| `operator` | 1, 2 | |
| `outside` | 1, 3 to 12 | 2 narrowed: some sources that sit half uploaded |
| `page` | 1 to 8 | |
| `record` | 1 to 5 | |
| `ring` | 1, 2 | 3 narrowed: an `overlap` load that needs the crashed ring's room |
| `store` | 1 to 6 | |
| `stress` | 2 to 4 | 1 narrowed: rings that return over 30 s apart |

## [The finds for 0.9.0](finds-of-0.9.0/README.md)

| Part | Fixed | Otherwise |
|---|---|---|
| `clients` | 2 to 7, 9 to 11 | 1 narrowed: other clients than Python's behind two nginx. 8 tried and failed |
| `core` | 1, 2, 4 to 6 | 3 narrowed: a full `/dev/shm`, and file systems other than ext4 and XFS |
| `operator` | 1 to 8 | |
| `fixes-loads` | 1 to 5, 7, 8 | 6 narrowed: other weights at that path are still refused, on purpose |
| `fixes-replicas` | 1, 2 | |
| `fixes-store` | 1, 2, 4 to 10 | 3 is the price of confirming only what two servers have. It became a step of the upgrade |
| `fixes-text` | 2 to 6 | 1 narrowed, as K36 |
| `second/clients` | 1, 2, 5 to 8 | 3 narrowed: mirrors that look alike. 4 narrowed: a copy that only hosts have |
| `second/core` | 1 to 5. The script of 2 was replaced, since no promise says that the count is 0 | 6 tried and failed |
| `second/operator` | 1 to 5 | |
| `second/fixes-bills` | 1, 2, 4 to 6, 9 | 3 narrowed, as `guards` 1. 7 narrowed, as K36. 8 tried and failed |
| `second/fixes-ring` | 2. 3, by undoing the fix of K41 | 1 narrowed: it still waits after a crash |
| `second/fixes-store` | 1 | |
| `second/fixes-text` | 1 to 10 | |

## [The finds for 0.10.0](finds-of-0.10.0/README.md)

| Part | Fixed | Otherwise |
|---|---|---|
| `clients` | 1, 4 to 8 | 2 narrowed: a resume after 5 s. 3 narrowed: a cache that only another tool filled |
| `core` | 1, 2 | 3 tried and failed |
| `operator` | 1 to 6 | |
| `fixes-bills` | 1, by undoing the fix of `second/fixes-bills` 8. 3 | 2 narrowed: every witness is written off or left unnamed |
| `fixes-guards` | 1, 2, by undoing the fix of K5 | |
| `fixes-hosts` | 2 | 1 narrowed, as `core` 3 for 0.9.0 |
| `fixes-loads` | 1 to 4, 6 | 5 tried and failed, as `core` 3 |
| `fixes-sched` | 1, 2 | |
| `fixes-store` | 1 to 4 | 5 narrowed: with no reboot it is K1, so the script fails |
| `fixes-text` | 1 and 2, by undoing changes. 3, 4 | |
| `fixes-weights` | 1 | 2 narrowed: a source with no times is still refused, on purpose |
| `last-clients` | 2, 5 | 1 narrowed: mirrors whose ages hide the gap. 3 and 4 tried and failed |
| `last-core` | 1 | |
| `last-operator` | 1, 3, 5 | 2 narrowed, as K26. 4 narrowed: a ring with no host in contact |
| `last-fixes-bills` | 1 to 3 | |
| `last-fixes-hosts` | 1 to 4 | |
| `last-fixes-store` | 1 to 3 | |
| `last-fixes-text` | 1 to 3 | Damage that is the same in both reads of a bucket was not reached |
| `last-fixes-again` | | It found nothing |
| `last-fixes-woken` | | It showed the rest of the woken primary (K26), which was not reached |
| `last-fixes-end` | | 1 not reached: [the store can stay without a primary](../bugs/store/old-primary-outbids-the-later-timeline.md) |

## The last record

[`record.py`](finds-of-0.10.0/last-core/FINDS.md) ran at 53b07c30, with 17,215 requests on six clusters. That includes the brief's three failures at 800 sessions,
on 24 layers. No rule was broken. Its table says which promises it covers, many only in part. The fixes of the woken primary and of a standby's failed read came after it.

## With no entry

| Bugs | What the journal has |
|---|---|
| For 0.9.0, `fixes-store` 3 | Nothing. Only the changelog has its step |
| For 0.9.0, `clients` 5 and `core` 6 | A line in other bugs' entries, which do not name these finds: [the key log](../bugs/resends/fast-clock-deleted-the-key-log.md), [the head](../bugs/admission/choices-of-long-prompts-freeze-head.md). Each has a test |
| For 0.9.0, `fixes-loads` 2, 3, 5 and 7 | A paragraph in the entry of the fix that caused or missed each |
| For 0.9.0, `second/fixes-ring` 2 | [The entry](../bugs/admission/ended-session-still-counts.md) of another tester's find of the same bug |
| K2, K4, K18, K32, K46, K47, K49 to K52, K54, K66 to K68, K92, K102 | No entry in `bugs/`, though some are in older measurements, reviews or decisions |
| K19, K53, K55, K59 to K65, K78 | Only [the review of loosened and flaky tests](loosened-and-flaky-tests.md) |
| K14, K91, K95 | A sentence in [another bug's entry](../bugs/admission/late-after-losses.md), or a row in [the true limits](../decisions/true-limits.md) |

The testers of 0.8.0 also saw some things once, with no number or script. A role with `array_nulls = off` is fixed in the code, and has no entry.
Four more were reproduced last, and are known issues for which no fix was tried: a truncated `gateway.pem` that gives no warning, a slow revocation
with 30,000 tenants, two tenants with one name in CSV, and `drill` with a model's URL. The testers' leads are not listed.
