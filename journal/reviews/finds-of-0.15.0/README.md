# The testers' finds for 0.15.0

These testers, all models that wrote none of the code, ran the unchanged programs as separate processes. Each folder's `FINDS.md` has its
bugs, what held, and the leads that were left. [The bugs' entries](../../bugs/README.md) have the fixes, and [the README](../../../README.md#known-issues) what is still open.

| Folder | What was tested | Finds |
|---|---|---|
| [`record`](record/FINDS.md) | 0.14.0's code: a record of clients under faults, with PostgreSQL, `recover` and clock steps | 6 |
| [`clients`](clients/FINDS.md) | The same: transports, `Control`, HTTPS, buckets and long links | 10 |
| [`operator`](operator/FINDS.md) | The same: backups, restores, installers and maintenance | 4 |
| [`fix-bills-clients`](fix-bills-clients/FINDS.md) | The fixes to usage, `batch` and resumed streams | 4 |
| [`fix-store-operator`](fix-store-operator/FINDS.md) | The fixes to the store, `recover` and the conversion | 5 |
| [`fix-ring-loads`](fix-ring-loads/FINDS.md) | The fixes to rings and loads | 8 |
| [`fix-guards`](fix-guards/FINDS.md) | The fixes to keys, tokens and limits | 6 |
| [`fix-wrong-answers`](fix-wrong-answers/FINDS.md) | The later fixes to cut streams, hidden thinking, gaps, caches, manifests and clones | 4 |
| [`fix-speed`](fix-speed/FINDS.md) | The changes to admission, the schedule, drains and failover | 3 |
| [`record2`](record2/FINDS.md) | `668cb575`: a record of clients under faults, against every promise | 5 |
| [`clients2`](clients2/FINDS.md) | The same: `batch`, the official clients, proxies and a million bills, through upgrades | 3 |
| [`operator2`](operator2/FINDS.md) | The same: the deployment guide, `recover` and damaged disks | 7 |
| [`fix-store`](fix-store/FINDS.md) | The fixes for `operator2`'s finds | 5 |
| [`fix-usage`](fix-usage/FINDS.md) | Counts on disk, late logs, and the receipts that were then undone | 4 |
| [`fix-streams`](fix-streams/FINDS.md) | The later fixes to resumed streams, schemas, the door and `status` | 5 |
| [`fix-loads`](fix-loads/FINDS.md) | Superseded generations, gateways' reboots, canaries and URLs' credentials | 7 |
| [`fix-later`](fix-later/FINDS.md) | The mends of those finds, kept tokens, the ledger's pace and chains of weights | 6 |
| [`fix-last`](fix-last/FINDS.md) | The mends of those, and a second reading of the tests that they changed | 2 |

A script takes the program from `RINGSERVE`. It exits with 1 if its bug shows, 0 if the product is right, and 2 if its harness failed.
`--control` leaves the trigger out. Some take 0.14.0's from `RINGSERVE_OLD`, and their ports from `PORTS`.
