# The ninth check

Directed runs of one ring with spare hosts, and a verdict on what the clients got.
[The report](../../reviews/ninth-check.md) has the results. Nothing here imports ringserve. The HTTP client, the
process recorder and the stand-in's definition come from `tests/outside`, as of commit c4cf386d.

## Shaped hosts

As root, with the project's environment active. `FOLDER` must not exist, and both paths are absolute.
A run takes 2 to 7 minutes and about two cores.

```sh
unshare --net python shaped.py CASE FOLDER SEED "$(which ringserve)"
python verdict.py FOLDER
```

| Case | Does |
|---|---|
| `resets` | Resets connections between nodes, also in a reload, and up to 2.5 times a second |
| `live` | Replaces a live middle, first and last host, also under resets and in a reload |
| `handover` | Kills, pauses or unplugs a node in the middle of a live move |
| `standby` | A short pause, hosts that wake late, also with no loader, and a loader killed in a move |
| `cuts` | Hosts that hear and are not heard, and single cut links |
| `forgotten` | Restores a backup from before a move, while the replaced host wakes |
| `ledger` | A restored backup, a lost ledger, a lost store, and killed and wiped gateways |
| `disks` | Hosts lose their disks, one after another |
| `cache` | One tenant floods a cache of 30,000 rows, through resets, moves and a reload |
| `long` | Contexts of 15,000 to 30,000 tokens, whose replay outlasts `stall_s` |
| `proof` | Loads that cannot answer, by overlap and by swap |
| `tenants` | What tenants can see of each other, limits, and mistaken or repeated commands |
| `copies` | Puts every disk back at once, so that a generation's number returns |
| `upgrade` | Starts on the program that a fifth argument names, and then on its stored data |
| `chaos` | Random kills, pauses, unplugged nodes, resets, moves and reloads, all at once |

The verdict prints each window's refusals and longest gap, and exits with 1 after `BROKEN` and a rule.
It is stricter than the promises: in a window, nothing may fail but for a 429. So `chaos` is also
`BROKEN` when its faults have used up both standbys. Read the loader's log before you believe it.

## Separate machines

`machine.sh` starts each node. On one more machine, `traffic.py` sends the requests, and `common.py`
makes and records the operator's commands, ending with `conclude`. Gather every machine's records under
one folder for `verdict.py`.
