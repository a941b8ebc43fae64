# Finds: the core and the record (0.8.0, 0c798839)

No run gave a wrong token, a second answer to a key, a lost load or a new error in a bill. In finds 1 to 4, begun streams end in an explicit `stalled` error.

Paths are under src/ringserve. The scripts share `cluster.py` and `oracle.py`, from `finds-0.8/record`. They need root, network namespaces, a C compiler,
aiohttp, numpy and xxhash. Finds 3 and 4 also need loop devices, `mkfs.ext4` and `fsfreeze`. Finds 1 and 2 (`fetching.py`) need `tc` with `tbf`, and 4 GB of disk.
Those four take about three minutes each.

## 1. A host that comes straight back with an empty disk gets no standby
`host-that-fetches-again-gets-no-standby.py`. F7. One fault. 3 of 3 runs, and 1 of 1 with `--weights`; the control passed 1 of 1.
- **Shows:** h2 is killed and started at once on an empty state folder, as a container may be. It fetches its layers again, which takes 2.5 minutes
  (375 MB at 20 Mbit/s, in place of the brief's 47 GB at 2.5 Gbit/s). The ready standby is not used, and all streams fail after 120 s.
  If h2 stays dead (the control), they pause for 7 s. With its weights intact and `load_s = 45`, a stream paused 47 s beside an idle standby (1 run, no script).
- **Cause:** the agent is back within `RESTART_S`, so no move begins. `Judge._stops` (host/health/judge.py) never suspects a stage that is `starting`, and
  `Supervisor.tick` gives one that `awaits_weights` no deadline. `_takes_back` (loader/moves.py) has the right rule, but only for a move that has begun.
- **Fix:** suspect a host of a serving ring whose stage must fetch or read its weights, while a staged standby is free and the other hosts are sound.

## 2. A standby that is still fetching is chosen over a ready one
`fetching-standby-is-chosen-over-a-ready-one.py`. F7. A replaced standby, and then one host's death during its fetch. 3 of 3; `--control` and `--second` passed 1 of 1 each.
- **Shows:** the standbys are h3 and h4. h3 gets a new disk and starts to fetch the model. h2 dies. The ring waits for h3 while h4 holds the whole
  model in RAM, and all streams fail after 120 s. If it is h4 that fetches, they pause for 7 s.
- **Cause:** `Standbys.choose` (loader/standbys.py) takes the first host that `_is_fit`, which looks only at `faults`. It ignores `verifying` and `staging`,
  which the same class has just filled. `_standby_obstacle` (loader/moves.py) sets no time limit on loading.
- **Fix:** prefer a staged standby, and change a begun move to it if the chosen one lacks the weights.

## 3. One host's stalled disk stops its whole ring
`stalled-disk-stops-the-ring.py`. F20 ("No tenant, slow reader or stalled disk holds the others up"). One fault, with no standby.
3 of 3; the control (the loader's disk) and `--gateway` passed 1 of 1 each.
- **Shows:** the file system of h2's state folder is frozen. The ring stops, and all 10 streams fail after 120 s. A stall of 75 s paused them for 76 s.
  With `--standby` no stream is lost, but the standby is spent (1 run). Only `fsfreeze` was tried, and not a slow block device.
- **Cause:** `StageCore._compute` calls `Record.add` (usage/record.py), which writes to a mapped file on that disk. The page fault waits for the file system
  (`percpu_rwsem_wait`), and the process cannot even be killed. The cited test covers only event loops.
  journal/bugs/usage/storage-dropped-writes-in-silence.md says that a stalled disk "costs nothing at first"; journal/decisions/final-bills.md rejects such a file for gateways for this very reason.
- **Fix:** keep the stage's record in memory, as is done on a full disk, and let the agent's thread write it out. Or state the limit.

## 4. A standby with a stalled disk keeps the next one out for three minutes
`stuck-standby-blocks-the-next.py`. F7, F20. A latent fault on an idle standby, and one host's death. 3 of 3, and 1 of 1 with `--keeper`; the control passed 1 of 1.
- **Shows:** `status` already says that h3's "disk does not answer". h2 dies, and the loader picks h3 over the sound h4. All 10 streams fail after 120 s.
  h4 answered 186 s after the death (1 run, `--wait`).
- **Cause:** `Stages._launch` (host/agent/stages.py) awaits `new_record` on that disk. `_standby_obstacle` gives a standby up only at `cannot_start`,
  which is three starts of `place_s` each, while streams wait for `stall_s` plus one `place_s`. A disk's `Trouble` does not make a standby unfit.
- **Fix:** pass over a standby with such trouble, and try the next after a few seconds with no progress. This can share find 2's fix.

## 5. One stopped helper process fails a reload, and `status` shows nothing
`stopped-helper-fails-the-load.py`. O7; minor, since G9 allows the failure and the old weights stay. It was a lead of `record/`.
2 of 2, and 2 of 2 with `--keeper`; the control passed 1 of 1.
- **Shows:** a `ringserve parked` process gets SIGSTOP. The next load fails after 61 s beside an idle standby. With `--keeper` the error blames "fetching the model".
- **Cause:** `Stages._employ` arms `kill_if_deaf` only for an orphan. The limit on a start equals the load's, so there is no second try. Nothing times the keeper's answers.
- **Fix:** arm it for parked processes too, and replace a keeper that forks nothing.

## 6. With the largest `cache_rows`, `replace` gets the healthy head moved
`replace-with-a-large-cache-moves-the-head.py`. G19, F10; minor. No fault. It was a lead of `ring/`. 3 of 3; the control and `ROWS=16777216` passed 1 of 1 each.
- **Shows:** with `cache_rows = 2^30` and four streams, `replace h3 --with h5` also moves h1 to the standby ("full-size probes fail"). Streams pause 2 s, and none is lost.
- **Cause (read):** `Handover.keep_least` and `Pool.keep_only` build arrays of all 67 million blocks in the agent's event loop.
- **Fix:** treat the blocks that were never used as one range.

## What held

Nine records of `load.py` had 14,035 requests and 211 logged faults, with four APIs, `n`, keys, resends and resumes.

| Run | Requests | What was new |
|---|---|---|
| `paused,slow,crash` | 2,402 | Nothing: the brief's three failures, on crowded cores |
| `full` | 4,357 | 800 sessions through a reload. Throughput was not judged |
| `storm`, `cache_rows=2400`, `hung_s=2` | 1,405 | Live moves with a tiny cache, under 51 faults |
| `--shape 121321`, `--shape 1231/3214` | 1,582 | Hosts that recur in a ring, rings in opposite directions, moves onto a ring's own hosts, amendments that shuffle hosts |
| `blackout --ext4 1` | 1,113 | 27 losses of a node's power that dropped unsynced writes, some of all nodes, during loads, rollbacks and moves |
| `--ext4 1 --faults abort`, `--faults stall` | 2,306 | 11 failed and 14 frozen file systems |
| `storm`, `DEVICE_GB=11.68` | 870 | A move, a canary and a rollback on borrowed memory |

- The checker's flags were `rows` above the formula after several attempts (record 3, known), and one `stream_resumed` (see the leads).
- `matrix.py` ran 39 scenes, each an operator's change and then a fault, under 270 long answers. All finished, equal to the oracle and billed exactly.
  They covered drains of every kind, canaries, swaps and moves, with dead, paused, cut-off and hung hosts. A 40th did not reach its fault.
- `real.py` gave 1,157 answers of a tiny Llama, all equal to the calm cluster's, with equal bills. It added live moves, reloads, two threads, 500 clients with schemas,
  and a stand-in with wider rows on the same hosts.
- `long.py` took a prompt of 2,000,002 tokens through a stage's death, a move and a host's death, and the answer was exact (1 run).

`check.py --plant` caught 29 of 30 corruptions of one record and 27 of another. It missed a revived generation in both, so these runs say little about S8 and G13.

Newly covered, each only in part: B13, F4 to F6, F21, G16 and G18.

## Leads

- **Settled:** the 409 `stream_resumed` with no fault. In all three cases a second connection had the same key. When that one drops and resumes, `Holding.take`
  gives it the other's live session. The manual allows the error.
- A begun stream whose client lost only its connection got 429 on its resume under overload (2 cases). It is judged as a new prompt. The shipped transport retries it.
- An idle standby's stalled disk made a load take 62 s, where W9 gives a silent one 15 s (1 run). A gateway's stalled disk showed in `status` only in one run of two.
- Read, not run: a head that has handed over drops only its clients' waiting sessions (`Service.make_room`). A waiting warming session could still take a seat that
  the new head uses, which could end an answer with `model_error` or miscount rows. The gateway cancels such sessions within 0.5 s, so the window is narrow.
- Not run: long round trips (the kernel has no `netem`), `replace` with 16 million idle rows, a standby added under a stale "sick" verdict, the fairness and
  speed leads of `stress/`, `forget`, `dead_rings`, K3, K41, clocks, the replicated store, damaged memory and 1,000 stages.
  Streams that fled a cut-off head were right and billed exactly, but the head's wasted rows were not measured.
