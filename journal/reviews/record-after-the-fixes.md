# The record of clients' requests, after the fixes

An independent tester, a model, wrote the load and the checker (`t-record`, `run-all`). Real processes run in network namespaces, on SQLite and
PostgreSQL, under kills, pauses, cuts, lost disks, promotions and flipped bits. The checker caught all 27 kinds of damage that were planted in a record.

| Commit | Runs | Requests | Faults | Flagged |
|---|---|---|---|---|
| `62cf963` | 17 | 16,417 | 783 | 2 |
| `a66583f` | 10 | 10,305 | 450 | 13 |

Neither had the run of 800 sessions, for lack of cores. The first, at `fe5d07a`, had it. No flagged case was repeated with a script, so these causes come from reading the records.

| Flagged | Cases | Likely cause |
|---|---|---|
| **A wrong answer**, and so two answers for one id | 1 answer, 2 rules | It went wrong at its 15th token, about when 60 bits were flipped in the shared rows of a host whose stage had just been killed. That fits a [value that changes before its checksum](../bugs/hosts/memory-changes-under-a-stage.md), but it is not shown to be one. The runs had 245 faults of memory in all |
| A stream that never ended | 9, in one fault | Their gateway was cut off from its clients for 70 s. It gives a connection up after 60 s, and the cut would have lost its word of that. The clients had no read timeout of 60 s |
| A gap in the usage, though no disk was lost | 2 | PostgreSQL was promoted or crashed with all the loaders, which counts as a restore, and no node vouched for that time |
| A traceback in a log | 1 | A stage found its weights damaged, and read them again |
| Periods that do not add up | 1 | A period shows a tenant as `#` and a hash, and the total by its name, as the manual allows |

Nine more cases matched known limits: seven keys that got 410 after a stall of the store, and two hosts that `unload` could not name after a lost journal.
