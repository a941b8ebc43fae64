# A second reading of 0.13.0 and 0.14.0

These verdicts are model-labelled. A model that wrote none of the changes read the differences from `8d27046d` in the tests, the
checker and the simulator. A verdict rests on reading alone unless it names a run.

**One fault test was weaker, and is mended.** One drill failed through a fault of the checker, which is mended too. The reader
wrote both mends, so neither has had a second reading here.

## Weaker

| Check | What it no longer caught | Remedy |
|---|---|---|
| The failed sender, in `tests/faults/test_cuts.py` | The old case stopped the sender for good, so the cluster had to notice and replace it. The new one paused the whole agent for 5 s and then woke it. But the sender's thread can still hang alone | A third case stops that thread for good with `ptrace`, and waits for another. All three cases passed in their one run |

## A promise went with its mechanism

| Check | What users lose | In the changelog |
|---|---|---|
| The crash during warming, and the other tests of warming | A reload warms no cache | Yes |
| Limits beside a canary, and `test_freed_allowances.py` | A canary with another first host gives a tenant a second allowance. The test now asserts that. With the same first host it is stricter, since another gateway must refuse at once | Yes, as a limit |
| `tests/tier/test_eviction.py` | Conversations that return in a fixed order may all miss the cache | Yes |
| Hosts' copies of old idempotency keys, in `tests/migrate` | Only gateways return their logs of keys. If those were lost too, a resend is refused for the rest of the day, where it used to be answered. It never gets a second answer | The refusal is. That hosts' copies go unread is not |
| `tests/head/test_outbox.py` | With 96 gateways a token may wait a whole round in place of half, for half as many messages. Both bounds follow the new design, and are as tight | No |
| Changes of key on a link, lent records, and `unsure` counts | Nothing. The new cipher has no limit for one key, records are copied, and every block has an author | The cipher is |

## As strict, or stricter

| Change | Verdict and evidence |
|---|---|
| The aims `streams` and `silent rings` | The last reading asked for this split. Each of the four rare states must still be reached. The seeds of all aims shifted, because there is one more aim |
| The aim `lost keys` | It runs 30 s at 2 requests a second, for 15 s at 3. That is a third more requests and twice the faults, under the same rules |
| `test_strain.py`, at 12 requests a second for 8 | The workload was changed so that the test passes, and rightly. A run at 8 gave 2 misses in the last 120 answers and a strain of 1.015, against the limit of 1.05. That ring meets its target, so it should show no strain. The test now also asserts a real miss |
| A ring's reported use, within 10% | It allows 10% less than before, and no longer allows any amount more. A head that ignored the other generation would still be off by a third or more |
| `tests/faults/holders.py` | It waits until there is no new problem, in place of the same problems. That is a scene's preparation, and asserts no promise |
| The checker's freed host | It applies the existing rule to an amended generation, and its test has two cases that must still convict. It also counts the rings of an amendment that was refused, which is slightly wider than need be |
| `tests/migrate` without the frozen journal code | No stored file and no expected value changed. The comparison with 0.10.0's state leaves out only the new field `dismissed` |
| The simulator's faults | Every kind remains. Half of the seeds now send flex work, and the ground truth of usage leaves out no tenant |
| The tests of the cipher and the pump | Records are now compared with the library's own output, and each byte but the size is changed in turn |
| Two known issues | Their tests moved out of `tests/known` with the same assertions, or more |

## The drill with seed 359011

The checker said that promise 5 was broken, with at least 11,869 rows of generation 6 missing. **No disk in reach had those rows,
and the report said that it was incomplete.**

| Time | Event |
|---|---|
| By 140 s | Replacements have put all three stages of ring `west` on h5 |
| 190.9 s | The request that the checker named ends. Hosts report every 2 s |
| 191.7 s | The loader is killed, and leads again at about 202 s |
| 202.4 s | h5 gets a disk from 7.5 s, and `west` counts no more rows |

A search of all the usage logs found that request in two: its gateway's, which has no rows, and the one on the disk that h5 lost.
The reported total fits a ledger that has everything up to about 189 s, though replays make that an estimate.

The checker excused missing rows only if all of a ring's *planned* hosts lost their disks. It now also takes the hosts that the
process lists show while the request ran, if every stage of the ring is listed. The saved history then passes. The drill was not
run again.

## The source

The reader found no wrong answer, wrong bill, lost data or crash in the native link, the conversion of old stores, flex work, the
prefix cache, the upgrade or `batch`. It ran two probes:

- 86 simulator seeds passed with 80% flex work and no patience before promotion. They promoted 773 sessions, 259 of them choices of a group.
- `batch` gave a line of 12 MB its 413, and answered five other odd lines.

These small points are from reading, and are not mended:

- An unstreamed flex answer that fails after 40 s breaks its connection. `batch` takes that for an unreachable gateway. So a line that
  always fails so late is never written as an error: the run retries it for 10 minutes, and stops with "cannot reach a gateway".
- A journal of 0.7.0 or earlier that still awaited gateways' keys used to start halted. Now it serves, and refuses unknown keys until
  every gateway has sent its log. No test covers either rule.
- A promoted flex session counts against no limit of its tenant. There are at most 64 on a ring, and only in a drain.
