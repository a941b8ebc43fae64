# The outside check

A recorder and a judge that import nothing from ringserve. [Independent checks](../../independent-checks.md)
has their results. Run `scripts/setup test` first, and then, in this folder:

```sh
. ../../../.venv/bin/activate
```

`FOLDER` must not exist. Take a fresh `SEED`. Everything listens on loopback, on up to nine ports from
`PORT`. Four runs at once fit on eight cores. Start a background run with `setsid`: when its shell ends,
a node that is paused may get SIGHUP, which the judge takes for a crash.

## Directed runs

Each sends uneven traffic, kills and pauses nodes at random, adds its own faults, and then judges the
record. It prints counts, and exits with 1 after `BROKEN` and the rule. `python judge.py FOLDER` judges
it again, with `--calm` if the run had that.

| Command | Adds | Minutes |
|---|---|---|
| `python directed.py postgres FOLDER SEED PORT` | Two loaders. The leader and the database are killed and paused. | 3 |
| `python directed.py journal FOLDER SEED PORT` | An old store, and a lost store, ledger, journal and keys. Gateways have no random faults. | 3 |
| `python directed.py folders FOLDER SEED PORT` | Old and wiped state folders of agents and gateways, one at a time. | 3 |
| `python directed.py rotation FOLDER SEED PORT` | Rotations, with each step copied node by node. | 3 |
| `python directed.py amendments FOLDER SEED PORT` | Rings added and removed, and hosts drained across restarts and reloads. | 3 |
| `python directed.py stock FOLDER SEED PORT` | The `openai` client, while gateways are killed and stopped. | 3 |
| `python directed.py upgrade FOLDER SEED PORT --old PROGRAM` | A rolling upgrade of the rings `h1 h2 h1` and `h3 h4 h4 h3`, with a reload on mixed releases. Then `h1` and `h3` are wiped, unless it is calm. | 4 |
| `python real.py FOLDER SEED PORT` | SmolLM2 through failovers, against `ringserve reference`. It has its own traffic and verdict. | 4 |

| Option of `directed.py` | Effect |
|---|---|
| `--postgres` | Any case, with PostgreSQL and two loaders. It needs Debian's `postgresql`. As root, the user `postgres` must be able to reach `FOLDER`. |
| `--calm` | `rotation`, `amendments` or `upgrade` with no random faults. No request may fail, and rows must be exact. |
| `--new PROGRAM` | The `ringserve` to check. The default is the one on `PATH`. |
| `--seconds T`, `--rate R` | The length of the traffic, and its conversations a second. |

For `--old`, install the earlier release in a clone of its own:

```sh
git clone ../../.. /tmp/old && git -C /tmp/old checkout 0078de5 && /tmp/old/scripts/setup postgres
python directed.py upgrade /tmp/upgrade 1 23000 --old /tmp/old/.venv/bin/ringserve
```

## Other runs

| Command | Does | Minutes |
|---|---|---|
| `./local.sh FOLDER SEED PORT 180 160 10 && python judge.py FOLDER` | Random faults and random changes. | 5 |
| `./local.sh FOLDER SEED PORT 180 0 10 && python judge.py FOLDER --calm` | The same with no faults. | 5 |
| `./drain.sh FOLDER SEED brief 110 180 && python drain_report.py FOLDER` | A reload after a long overload. | 7 |
| `./lost_ends.sh FOLDER PORT h1 h2 h1` | Finding 31. Every stage must show 22 rows. | 0.3 |
| `./lost_ends.sh FOLDER PORT h1 h2 h3 h1 h3` | Finding 33, a stated limit. The last stage shows no rows, and the report says that it is incomplete. | 0.3 |
| `./lost_load.sh FOLDER PORT` | Finding 32. It must exit with 0. | 0.3 |

On separate machines, `node.py` runs each node, and one more machine runs `operate.py` and `clients.py` as
`local.sh` does. After losses of power, run `python last_answers.py FOLDER UNIX_TIME...` there. Then gather
all records and the loader's `ledger.sqlite` under one folder, and judge it.
