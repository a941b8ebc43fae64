# The tenth check

Directed runs against kept memory, takeovers, sick hosts and final bills. [The report](../../reviews/tenth-check.md)
has the results, and [the eleventh](../../reviews/eleventh-check.md) those of the last five rows of cases.
Nothing here imports ringserve. The traffic and the recorded commands come from
[the ninth check](../ninth_check/README.md), and the stand-in's definition from
`tests/outside`, as of commit c4cf386d.

## Shaped hosts

As root, with the project's environment active. `FOLDER` must not exist, and both paths are absolute.
A run takes 2 to 9 minutes and about two cores.

```sh
unshare --net --mount python shaped.py CASE FOLDER SEED "$(which ringserve)"
python verdict.py FOLDER
```

Each node sends at 2.5 or 10 Gbit/s, drawn at random. `LINKS=10gbit` in the environment makes them equal.
In every case a period of usage is exported about every 5 s. At the end each one that was complete is
exported again, and must have the same bytes.

| Case | Does |
|---|---|
| `kept` | Kills stages, agents and keepers, alone, together and during a recovery |
| `damage`, `damaged_orphans` | Overwrites parts of kept caches and weights, before a restart or an adoption |
| `orphans` | Crashes in a reload; agents that return after a move or an `unload`; SIGTERM |
| `takeovers` | Silent middle, last and head hosts, each of which becomes the next spare |
| `mirrors` | A damaged or stale mirror, damaged staged weights, and a standby that dies in a takeover |
| `swaps` | Swaps with a bad checkpoint, a crash, a rollback and a lost host |
| `rollbacks`, `deaf_rollback` | Long answers through a reload; rollbacks in a drain, and with a node cut from the loader |
| `move_in_drain` | One long answer through a reload, and a live move of its draining ring |
| `sick_processes`, `sick_again` | Stopped stages, agents, senders and keepers; CPU quotas; a crash loop |
| `sick_links` | A slow link, no large packets, a flapping port, a tiny buffer, a head cut from gateways |
| `calm` | Faults that must move nothing: shared ones, the loader's, resets and overload |
| `cache` | Crashes, takeovers and a reload while one tenant floods a small cache |
| `ledger`, `accepted` | A restored or lost ledger; gaps that are accepted before their logs turn up |
| `full_disks`, `stalled_disks` | Full and frozen file systems on hosts, a gateway and the loader |
| `upgrade` | Starts on the program that a fifth argument names, and then on its stored data |
| `chaos` | Random kills, crashes, pauses, unplugged hosts, resets and reloads |
| `saturated`, `short_of_cpu` | A lost head in a deep overload; other work on the same cores. Run them under `taskset` on 2 to 4 cores |
| `mixed_links` | A takeover by a standby whose link has a quarter of the ring's speed |
| `lost_in_swaps`, `short_drain` | Four swaps that each lose a host in the drain; reloads with `drain_s = 10` |
| `back_while_broken` | The only host that can mend a broken ring returns |
| `late_host_log`, `late_gateway_log` | A log that comes after its gap was accepted, and is then lost with the newer ledger |

The verdict exits with 1 after `BROKEN` and a rule. It is stricter than the promises: in a window nothing
may fail but for an overload before the first token, a resend's refusal, or a key that cannot be stored.

## Separate machines

The ninth check's `machine.sh` starts each node, and its `traffic.py` sends the requests. `commands.py`
makes the operator's commands: `keep_exporting` until a file `exported` exists, and at the end
`compare_exports` and `conclude`. Gather every machine's records under one folder for `verdict.py`.
