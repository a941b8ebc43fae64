# A last reading of 0.14.0, and a search for tests that fail by chance

These verdicts are model-labelled. A model that wrote none of the changes read them. A verdict rests on reading alone unless it names a run.
It follows [the earlier reading](check-of-0.14.0/second-reading.md), and covers what that one left out.

**One fault test was weaker, and one excuse of the checker too wide. One product fault could fail a test by chance.** The reader wrote the three changes that mend them.

## Fault tests

| Change | Verdict |
|---|---|
| `test_event_loops.py` in `73afc7f9` | **Weaker.** The gateway's key log had gone, so 200 is the right answer. But the keyed request's 3 s failure was also what gave the gateway time to hang on its keys file. Without it, both requests could end before anything was blocked. Since `37bc310f` the test waits for the hang. The lead read that. No test now hangs a write to the gateway's disk: one makes such writes fail, and the loop guard shows that none runs on the loop |
| `test_keys.py` in `8dca99a2` | Stricter than the scene that it restores: the same faults and assertions, with no `recover` |
| The record's judge, `482c6232` | As strict, with one more rule. A 403 is allowed only to the tenant without `canaries`, and only when it names a hidden canary |
| The record's judge, `92c28b74` | As strict where the manual promises anything. Four problems that tell of the last seconds must now pass within 15 s of the traffic's end, with the models loaded. It would miss one that stays only under traffic, which the old look, made as the traffic ended, caught only by chance |
| The record's judge, `d41b5ae2` | Sound. It counts from the drain's start, as the manual does, with 2 s for the log. A generation that never drained has lost the excuse. An answer that was sent 20 s before its cut is still excused, however new the drain |
| The record's judge, `54078ac2` | Sound. Both outcomes are the manual's. The 410 needs a raced key, a takeover and a drain together. Any host that gave way since the last loads began excuses `no_standby`, even if it was sound |
| `test_failover.py`'s early replay, after it failed in a full run | The test was wrong: it wanted in 0.8 s what the core gives in up to 0.9 s. The ring must now be left before it wakes, and a test of the core has the exact bounds. **One loss:** on real processes the bound is 1.8 s, so a shorter delay in the gateway's shell would pass. The search below had missed this test |
| The record's judge, on a finish reason before the client left | Sound. The promise is about the final event, and no gateway cut that stream. The judge does not ask that such an answer has its whole text, nor did it when a client left for good |
| The record's judge, `de238b65` | Sound. The manual says that an unknown name shows as `#` and a number. The store must be lost, and the tenant and generation still right. That no host's rows survived is the report's own word, and is not checked against the faults |
| `97cb8544`, and the reader's wait in `ce1ddfab` | The same assertions |

## The simulator and the checker

| Commit | What it excuses | Verdict |
|---|---|---|
| `d4768924` | A retirement after an unload whose loader never answered. The abort of a canary whose promotion was lost with every copy | Sound. Both are commands that an operator really gave. The time of the first is never forgotten, so it would also excuse a later wrong retirement of that one generation |
| `1ddb52fa` | A way back that was saved before an unload was asked for | Sound. It also keeps the model owed for longer, which is stricter |
| `b22f777f` | No check. The loader's disk is spared while a copy that `recover` gave up has yet to catch up | Sound: only `recover` starts a log that still awaits holders. It is a real limit, and the guarantees state it |
| `37fe2d4a` | No check. The loader's disk is spared after a name's former machine died with later records | Sound: that seed lost both disks that had them. The guarantees state it. Its pinned seed shows only that the fault is withheld |
| `c4354c76` | Rows of a ring whose moved stages were all on lost disks, in a report that says it is incomplete | Sound, and five near misses still convict. As before, one such ring excuses the requests of the generation's other rings too |
| `72235015` | A freed host of an amended generation | Sound. It counts refused amendments too, as the earlier reading said |
| `c32068f8` | A ring that returns while a lost host keeps its retired stage | Sound. It takes the loader's word that the ring returned, but not its word on where. Drills on real processes do not use it |
| `eb329ae9` | A stopped ring's host, given up in a later generation, as a spare | Sound. It is the manual's rule, and the test convicts each missing condition |
| `5dff6b49` | A planned host as a spare, if its stage first starts on a standby | **Too wide.** It freed the host at every earlier time, so a later load could excuse a misplaced stage. `05abb5d8` bounds that |
| `9a5db010` | A halt after a loss, though an older recovery came back with an old copy | Sound. Confirmed records were really lost after that recovery |
| `cc1983d1` | An unload with no copy that, as a term begins, only another loader remembers | Sound, but wider than need be: the checker drops that unload for the whole run, and not only until its handover. The run must still hand it over and settle. The guarantees now say "fail" for "are lost", which states the limit more widely |
| `cb39d440` | A load that the loader made may move to the host whose standby it began on | Sound. That host must be in the plan that it went back to, at the same stage. Three near misses convict |
| `3b39ab5e`, `a8bea4d4`, `9f157216`, `a2794f88`, `37fafb1c`, `ebc851d3`, `bfd302a6`, `0889ebeb`, `e2935a66`, `c19caaad` | Nothing | Every kind of fault and every rule remains |

The reader also read the product's commits from `5f66272b` to `54078ac2`, and `71ea0ac8`. It found no bug in them.

## Failures by chance

The runs had four tests at a time on four cores of a busy machine. CI has 1.5 cores for each.

| Tests | Runs | Failed |
|---|---|---|
| `tests/upgrade`, flex, cuts and `batch` (71 tests) | 3 | 0 |
| The 18 files with the newest tests (391 tests) | 4 | 0 |
| The native links, the listener and transfers (199 tests) | 10 | 0 |
| Benchmarks, the drill and the soak (47 tests, most on fresh seeds) | 1 | 0 |
| The drill of a plan | 12 | 0 |
| Two tests that want "No problems" from a running cluster | 12 | 0 |
| Recoveries, disks and keys, after `7a20d258` (97 tests) | 1 | 0 |
| Overloads, alerts and known issues, after `2ca4d053` (68 tests) | 1 | 0 |
| `test_sick.py` at `5f66272b` (18 tests) | 2 | 0, but `starved-quickly` took 38 and 59 s of its 120 |
| Its starved and slow cases at `2bc46d3a` | 21 in all | **2**, both `starved-quickly` |

A loader that logged its evidence showed two causes of that case's delays, with and without `2bc46d3a`. It was not running in the two failures themselves.

- **Crowded cores.** Most hosts reported that they were starved, and the loader then counts no stall, by design. With two cores for each test, no host reported it.
- **[A product fault](../bugs/hosts/a-host-s-own-stops-excused-its-link.md),** which also showed with cores to spare.

With the fix, and at most three tests on four cores, `starved-quickly` passed 11 times of 11, and the new rule named the host in five of the ten that were logged.
The whole file passed once. Four at a time, the case then passed 12 times of 12, in 10 to 40 s. The rest of the machine was quieter by then.

The case once moved the wrong host, which did not happen here. When the link alone stands out, its two ends are still told apart by one timing, so that remains possible.

From reading:

- With `CI` set, Hypothesis draws no fresh seed and has no deadline. Elsewhere it does both.
- Most benchmark tests and the soak draw a fresh seed. None asserts a figure that a likely draw could miss. The fake gateway's flaws are found in answers of one token too (a run).
- Outside the record, one test names a held generation with keys, and its keys have `canaries`. The drill holds none.
- The strict expected failures that run real processes fail by a rule, and not by a race. A search found no server on a fixed port of a shared address.
- The upgrade's streams outlast the restart by 15 s, and the interrupted `batch` has 700 of 1,200 lines left (one run each).
- No other `time.sleep` outside the record is followed by a demand within 0.3 s of a timer's limit. Two tests need a lap within 0.2 or 0.3 s, and one needs an agent to start in 2.5 s.
- The wait in `tests/faults/holders.py` that once timed out no longer needs a passing problem to stay. It did not fail here.

**What remains:** the slow and starved cases of `test_sick.py` wait for a verdict that the loader rightly withholds while the whole machine is short of CPU.
The longest wait in the four full runs whose figures were kept was 47 s, of 120.
