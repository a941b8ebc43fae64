# Making proof, cli, client and system smaller

The source was 4,259 lines over its cap, and these four packages (21,500 lines) were to lose 2,000. **They lost about 200.**
Another 35 lines moved into the tests. No documented command or output was to go, and no checker was to get weaker.

## The wrong guess

We expected `drill` and `bench` to repeat each other. They do not. They already share the HTTP client, the reference,
the history, the local cluster, the network namespaces, the gray failures and the usage checker. What is left differs
on purpose:

| Drill | Benchmark | Why both stay |
|---|---|---|
| `traffic`, `mix` | `player`, `traffic` | The drill varies every option that shapes an answer. The benchmark offers a stated load in an open loop, from many processes |
| `schedule`, `Drill._strike` | `faults`, `scenes` | Random overlapping faults, against one timed fault. Both call the same `LocalCluster` and `sickness` |
| `relay` | `machines` | The drill must run with no namespaces |
| `watch.resources` | `meter` | Anonymous memory and descriptors for leaks, against CPU time and whole memory for costs |

`proof/local.py` drives `up` through its command line, and repeats only two process helpers of `cli/local`.

The tools agreed. `duplicates --min-lines 4` found only lists of fields and options. vulture found one method that only
tests call. In 276 seeds, 96% of the statements of the simulator and checker ran, and the rest were convictions and
rare states. Of the 21,500 lines, 3,040 are blank, 1,890 are imports and 1,320 are docstrings.

## What was cut

| Change | Lines |
|---|---|
| Nine commands that each make one call of `Control` share one module, `cli/operations.py` | 65 |
| `bench control` lost `--keyed-per-s`, `--standbys` and `--lost-hosts`, which no page, test or script used | 57 |
| The simulator writes partitions and ambushes once, and strikes faults by name. 148 seeds gave the same counts and times | 26 |
| Options are parsed once, and `recover` uses `Control` | 25 |
| One reader of `status`, and one way to start a node | 12 |
| Plans are written with tomli-w, and layers are split in one place | 8 |
| The ledger is dialled like the loader | 8 |

About 250 docstrings were rewritten to name their subject.

## What was tried and stays

| Code | Lines | Why it stays |
|---|---|---|
| `system/sql_dial.py` | 71 | psycopg tries a URL's hosts itself, but in turn. With [that patch](../experiments/postgres-hosts-in-turn.patch), `test_a_silent_server_holds_up_neither_a_primary_nor_one_that_is_promoted` hangs. A silent server would add `connect_timeout` to every connection |
| `delay_line.py` | 75 | netem would replace it, and this kernel has none |
| The process helpers of `up` | 11 | Sharing them changes the imports of 20 test files |

## What was read and stays

| Code | Lines | Why it stays |
|---|---|---|
| `Usage.report` in the simulator, beside `Books` | 55 | It books every range, shuffled and repeated, in every run. `Books` compares rows only when a report is complete |
| The simulator's copies of the loader's and the log's shells | 445 | The real ones use asyncio. Their shared decisions are about 25 lines, and moving those into cores saves none |
| The checker's excuses for moves | 130 | Each is a documented rule. Ablation cannot show one to be dead, since some apply once in thousands of seeds |
| The old digests in `cli/local/start.py` | 55 | Without them, `up` loads an old plan over newer weights after an upgrade |
| Declarations of options | 840 | Typed option classes would save about 150 by estimate, mostly through formatting |
| `timeline.py` | 213 | matplotlib would about halve it, but is a large dependency for one picture |

Only dropping a documented tool would save more. The largest are `bench control` (about 620 lines), `bench cell`
(about 400), the drill's picture (220), the `weights` workloads (170) and drills on separate machines (100).

## Found on the way

- **The aim `streams` is as it was at `7d8235ae`.** The two ambushes of a ring have the aim `silent rings`. In ten
  seeds of `streams`, rows never came 25 times in place of 13, and another gateway took up 12 streams in place of 11. A new aim
  changes which seeds every aim gets. All nine weaker rules are still caught, and every rare state is still reached.
- **`bench control` added a minute to every reload.** Its light heads never reported a finished drain, and its light
  gateways listed draining rings as needed, so the loader waited for `stall_s`. A reload of 48 stages took 65 s, and now
  takes 3. Do not trust that workload's earlier reload times from any release in which the head reports the drain.
- **The checker convicted a right takeover** (seed 745620306199 at `a8bea4d4`). The simulator hides an amended
  generation's rings, so the checker could not see that it shared a standby. `LoadCommand.past_rings` now shows that.
