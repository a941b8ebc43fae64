# A record of the one log under faults

Someone who wrote none of the new store tried to lose a confirmed commit or to get a wrong bill, on real processes.
[tests/record](../../tests/record/README.md) has the programs. Each node had its own network namespace, boot id and ext4
disk. A loss of power shut that disk down with no flush, so unsynced writes were really lost. All runs shared four busy
cores, so the times below are no benchmark.

## What is promised

| Promise | How the judge sees it broken |
|---|---|
| No one old or empty disk undoes a confirmed record | A generation that any command named is missing from the last `history`, or has other weights |
| No generation number is used twice | Two loads got one number, or a later load got a lower one |
| `unload` succeeds, and stays done | It exits with an error, or a later `status` or `history` shows the generation live |
| An old, empty or damaged disk, or a reboot beside one dead node, needs no operator | After a case no load is saved, a problem of the store stays, or a loader halts |
| A takeover waits for no copy holder | The stages have not moved within 40 s, while every holder is lost with their host |
| A key gets one answer | A resend, or the last resend of every key, gets another id |
| Every answer equals the reference, and a complete load ends older answers, also behind a cut-off gateway | Each answer is computed again from the stand-in's definition |
| Rows and tokens are billed once, and a gap needs a loss | Each request's bill is compared with what its client got |
| A final export never changes, and periods add up | Each is made again at the end |
| A recovery keeps what its backup or the loaders' copies had | The same rules, for all that came before |

## What was found

| | Find | Outcome |
|---|---|---|
| 1 | **Confirmed commits were lost to one old disk.** A loader on the disk that `init` left, with no node in reach, led alone. It saved loads, and called a period complete with no usage in it. The first node to return undid all that | Fixed: nothing is confirmed until a node has a copy. Run again on the default store, on two nodes and on PostgreSQL |
| 2 | **Two `usage` commands that overlapped stopped all booking** until the loader restarted. A node was awaited while its own report was held back | Fixed. It had stopped three runs, and stopped none afterwards |
| 3 | `unload` and `status` wait while the user's own PostgreSQL is full, although both loaders run | A stated limit |
| 4 | The loader of find 1 halts at the first mark, and advised `recover` while its holders were only late | It now says to start every node first, and catches up once a holder joins |
| 5 | **An unload was undone with no disk lost.** After a blackout, a loader without etcd took it, but told the rebooted nodes nothing. Another loader then led, and started the stages | Fixed: such nodes keep the notice. Run again, also with that loader killed and with a second blackout |

Finds 1 and 5 came from cases that were aimed after reading the code. The random cases found neither, since they copy a
disk only once the cluster runs. Find 2 came from an exporter and a case that happened to ask at the same time.

## What was run

The last column is the verdict on the code of the time, which changed between runs.

| Store | Scenes | Cases | Requests | Bills checked | Verdict |
|---|---|---|---|---|---|
| Default, 6 nodes | The first disk, twice | 3 | 1,314 | 522 | Finds 1 and 4 |
| | `lone`, `awkward`, `unloads`, `disks` | 40 | 3,478 | 1,477 | Sound |
| | `losses` and `total-loss` | 11 | 963 | 161 | Sound |
| Default, 8 nodes | `takeover`, in 3.2 to 6.4 s | 4 | 209 | 93 | Sound |
| Default, 3 nodes | `disks` | 14 | 1,371 | 545 | Sound |
| Default, 2 nodes | `small` twice, `disks` | 35 | 6,333 | 2,552 | Sound |
| Default, 1 node | Old and empty disks of either machine | 7 | 0 | 0 | Sound |
| PostgreSQL, 2 loaders | Cases of `lone`, `disks` | 11 | 1,595 | 760 | Sound. An earlier run gave find 3 |
| etcd 3.4 | `replicated`, `disks`, `replicated-losses`, and cases under `up` | 27 | 7,500 | 3,549 | Sound |
| | Unloads with no quorum, before and after the fix | 9 | 1,288 | 433 | Find 5, then sound |
| etcd 3.5 | `disks` | 11 | 1,020 | 382 | Sound |
| Default | `serial`, `rotation`, `amendments`, `upgrade` from c4cf386d, and `paused`, `crash` and `stale` with 60 sessions | | 1,768 | 1,129 | Sound |
| | `slow` and `overload` with 30 sessions, and `gateways` with SmolLM2 | | 730 | 709 | Sound |

The judge caught each of the 53 lies that `doctor.py` plants.

## Where the judge or a case was wrong

- A takeover did not come in 40 s. The holders that the case had cut off were also all of the ring's standbys. The scene
  now has four standbys, and loses all three holders instead of two.
- Long answers ended with `generation_retired` under a plan with `drain_s = 20`. The manual allows that, so the judge does
  too, for that model alone and only after 20 s.
- A stage began on a host that its plan names for another stage. That host had given way and become a standby.
- `keys_awaited` stays for a day after a recovery, as the manual says.
- A review found that the judge excused a request's rows whenever any two nodes had a gap. It now takes two hosts of that
  generation. That convicted ten requests whose gateway and head had lost power together, but their rows were all in the
  ledger, under hashes in place of their ids. Such rows are now checked in their stages' totals.
- One of two raced sendings of a key got a 409 `stream_resumed`, because the other resumed its stream. The manual lists
  that status, and no judge had. It is allowed only while another sending of that key is being answered.
- A halt is allowed in the case of the first disk, until the store is back. That is find 4.

## One recorder and one judge

`tests/outside` and `tests/record` had two recorders and three judges. Each rule of theirs is now in `answers.py`,
`loads.py` or `bills.py`. The scenes that deleted the journal, the keys or the ledger separately went with those files,
and `losses` takes their place. The run on separate machines went too, since a disk can now lose power here.

## Not tried

- The end of a gateway's lease, which takes a day. The record only shows that no older generation answered after a load
  was called complete.
- A log of real size. No run reached a bound, or trimmed much, or filled a holder for longer than a moment.
- Wrong clocks, and a PostgreSQL replica that is promoted.
- A loader on its first disk that hears only a brand-new node. By the code, it would take that for a new cluster.
- Since the merge: `--ordinary-user`, and the scenes `calm` and `storm`, and the brief's scenes with 800 sessions.
