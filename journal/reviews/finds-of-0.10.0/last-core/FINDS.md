# Finds: the core (c3fd1735)

## The record, in one command

```sh
RINGSERVE=$PWD/.venv/bin/ringserve .venv/bin/python PATH/TO/record.py [FOLDER [SEED [NAME...]]]
```

It exits 0 if every record is clean, 1 if a rule is broken, and 2 if the harness failed. It takes about 11 minutes on 8 cores. It needs root, `unshare`,
loop devices, `mkfs.ext4`, `fsfreeze`, `cc`, PostgreSQL, etcd, aiohttp, numpy and xxhash. Each cluster has its own namespaces, so it uses no port of the
machine. `FOLDER/NAME.verdict` has each rule's counts. The seed fixes the dice but not the timing, so runs differ. Find 1 is not in it.

| Name | What happens under mixed traffic (four APIs, `n`, keys, resends, resumes) |
|---|---|
| `brief` | 800 sessions on 12 stages and 6 hosts: a 20 s pause in a reload, a 5x stage, and two loader crashes while placing. A standby is named, and takes over in the first two |
| `sick` | Stopped stages, keepers and parked processes; frozen and read-only disks; a full loader's disk through a crash and an unload; a power cut |
| `changes` | The API's limits, keys files, amendments, canaries, drains, rollbacks, moves, and a partition through a load |
| `standbys` | A slow ring, a dead host, a cut-off host, a leader with no marks, and a restored backup |
| `storm` | Random kills, pauses, cuts, and empty or old disks, three at a time, during changes |
| `replicated` | The store's primary fails during changes |

`load.py`, `cluster.py`, `check.py`, `oracle.py`, `rig.py` and `disks.py` come from earlier testers. `scenes.py` is new. The checker gained one excuse:
`stream_resumed` while another connection has the same key. `check.py RECORD --plant` caught 30 of 30 corruptions of one record; it plants none in the scenes' claims.

## 1. On btrfs, a full disk kills the loader again and again, so `unload` never returns
`full-disk-kills-the-loader.py`. B5, and formats.md ("so that a full disk cannot stop a failover"). One fault; nothing was seen lost.
4 of 4; `--control`, `--ext4` and `--nocow` passed. 780bd9d8 and 0c798839 do the same (1 run each).
- **Shows:** the loader's state folder is on btrfs, which fills. The loader dies of SIGBUS, and again about 10 s after each restart.
  `unload --timeout 20` exits 124. Under load, an ext4 with 1 KiB blocks killed it twice too (1 run).
- **Cause:** SQLite writes its `-shm` index through a mapping (strace: the address is in `keys.sqlite-shm`). `in_place.ask_for` covers only
  `usage/`. `Database._open_file` (system/sql.py) keeps the index in memory only if it sees under 1 MiB free and a `.spare` file.
- **Fix:** `in_place.ask_for` on the loader's folder before its files are made, or keep the index in memory always.
- **Meanwhile:** ext4 with 4 KiB blocks, or `chattr +C` on the empty folder.

## What ran

The last full run took 10 min 58 s, with 22,968 requests, and **exited 1 by the harness's fault**: it gave a reload under 800 sessions 150 s, where the
manual says about 5 minutes. That generation did take over, after about 190 s. No other rule fired. The limit is now 330 s, and **the whole command has not been
rerun since**. An earlier `brief` (18,826 requests) was clean, and so were four further storms of sick disks, one on btrfs, and a second run of the full ledger disk.

## Promises

Each is covered only as far as its rules go, which is often a small part. Bold ones were unchecked in `finds-0.8/record`.

| Group | Checked and held | Not checked |
|---|---|---|
| B | B1-B11 (B5 but for find 1), **B13** (800 sessions through a reload, on 24 layers; not its speed) | B12, B14, B15 |
| A | A1-A5, A7, A17, A21, **A6, A9, A11, A16, A18, A19** | A8, A10, A12-A15, A20 |
| G | G1, G3, G5, G6, G8, G10-G12, G14, G19, G20, **G2, G4, G7, G9, G13, G15, G16, G18** | G17 (one model only) |
| W | | All |
| S | S1, S3, S7, S8, S10, **S6, S11** | S2, S4, S5, S9, S12-S15 |
| F | F1, F3, F7, F8, F12-F14, **F4-F6, F9-F11, F16, F19, F20** | F2, F15, F17, F18, F21, F22 |
| U | U1-U4, U6-U8, U11, **U10** | U5, U9, U12 |
| O | O2, O3, O7, **O4, O5** | O1, O6, O8-O16 |
| X | X10, **X1, X4, X5, X7-X9** | X2, X3, X6, X11-X14 |

Of the known bugs' kinds, it has resends, resumes, choices, old and empty disks, partitions, a restored store, swaps and sick disks. It has no real model,
schemas, thinking, fetched weights, rotations or stolen credentials.

## Leads

- `lead-read-only-disk-and-bills.py` (exits 0): a gateway that is killed and restarted on a read-only disk, with no loader, gets no gap for the deliveries
  that it lost, since it cannot remove `intact`. The head's copy made up for them. With the head on that disk too, half of the tokens were unbilled, but
  the head's gap was named. If the head's gap can be avoided, the loss would be silent. One way may be a remounted btrfs, which `page_cache_id` does not notice.
- Seen once: a full `/dev/shm` on a head with a sound disk left a lasting gap ("no room to record some sessions"). Probably only the second record lacked room.
- Not run: a ledger that is full for over 10 minutes (details then expire), XFS, slow block devices, clocks and upgrades.
