# How long the tests take

The problem: CI must stay under 20 minutes. At `10161ba` it took 21.7 on 32 cores with 12 workers, and
Patroni's faults, migrations and an exhaustive model have been added since. There was no quick run.

## Where the time goes

One whole run, on a machine of 32 cores on which other work ran too:

| Tests | Cases | Worker-seconds |
|---|---|---|
| Slow: clusters, safeguards, engines and searches | about 650 | 13,700 |
| The rest | about 3,900 | 1,800 |

The run used 177 minutes of CPU time, so 32 cores cannot do it in under 5.5 minutes, nor 2 in under 88.
The longest cases take 200 s each.

## What was done

| Change | Effect |
|---|---|
| Two workers for three cores, with no cap of 12 | The main gain. The same worker-seconds would take 12 workers 21.5 minutes |
| The slow tests first, handed out one at a time | The last slow test ended 46 s before the run, so no worker was left alone with a long one. With `worksteal`, a worker gets a whole stretch of the list, so the order is lost |
| A case for each 8 safeguards, not for each table | The longest fell from 134 s to 49 s |
| One BLAS thread, and OpenMP threads that sleep | Not measured alone |
| A cluster's folder is deleted once its tests pass | A run leaves 5.8 GB. The first 45 fault tests had left 2.7 GB, mostly the room that nodes reserve |

| Run | Workers | Cores | Minutes |
|---|---|---|---|
| All, at `10161ba`, with setup and linters | 12 | 32 | 21.7 |
| All, pytest alone | 21 | 32, shared | 13.1 |
| The quick tests | 8 | 8, shared | 3.2, for 17 minutes of CPU time |

Each is one run, and none of the new ones had a quiet machine. With 28 workers the slow tests alone took
about 10 minutes, against 11.7 with 21. That is a small gain, and the one false failure that load caused came in that
run (the checker dated a process list from before it was read), so the default stays at 21.

A test is slow if it uses one of the fixtures in `tests/conftest.py`. That rule missed the simulator, the exhaustive model
and two tests that start clusters from a script, which are marked by hand. It goes by names, so it also takes
35 quick cases whose own fixture or parameter is called `cluster`, `machines` or `start`.

## Wrong guesses

- That starting and stopping clusters was the cost. A small one takes 3.5 s to start and 1.6 s to stop, and
  all teardowns together were 3.5% of a run. Starting is what users run, so it was left alone.
- That sleeps were the cost. Nearly all the long ones are the length of a fault, or the time in which
  something must not happen. None was changed.
