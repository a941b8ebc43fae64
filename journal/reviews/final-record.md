# The final record

A language model made this check. It wrote none of the product, and changed none. It listed what the brief and the manual promise, recorded
what clients sent and got while nodes failed under load, and judged each record with [tests/record](../../tests/record/README.md). That
program imports nothing from ringserve but the client's transport. Each node had its own network namespace, boot id and ext4 disk.
[A second record](final-record-of-features.md) covers early replays, flex work and upgrades.

**No run showed a wrong answer, a wrong bill or a lost load.** After the last change to serving, 12 runs made 46,607 requests through 275 faults.
Their 29,387 whole answers all equal the reference, and their 27,918 checked bills are right.

All runs shared one crowded machine, so no time or share of refusals here is a benchmark. Every run is listed, with its failures.

## Promises, and how each was checked

| Promise | The judge convicts a record if | Result |
|---|---|---|
| 1. An answer equals the reference, and mixes no generations | Any text, score or finish differs from the stand-in's published definition, or for the model with experts from `ringserve reference`. An answer names two generations | Held |
| A complete load ends older answers, and a held generation answers only a key that may name it | A later request gets an older, aborted or unloaded generation, or a plain key gets a hidden canary | Held |
| 2. A stale stage is stopped before it serves | A retired generation answers, or its process lives for 10 s after its host wakes | Held. The processes were gone within 0.5 s |
| 3. A saved load survives, and no number is used twice | A generation that a command named is missing from `history`, has other weights, fails or never serves | Held |
| The processes converge to the plan | The process list, read four times a second, shows a doubled stage or a host that nobody named. At the end it differs from `status` | Held |
| `unload` always succeeds | It fails, is undone, or leaves a process | Held |
| One old, empty, damaged, full or frozen disk needs no operator | After the case no load is saved, or a problem of the store stays | Held |
| 4. One answer or an explicit refusal | A request ends with neither while its gateway is up. A cut answer looks whole, an event repeats, or a refusal has no cause or no `Retry-After` | Held |
| A key, or a resumed stream, gets one answer, and only for its tenant | A resend gets another id, or a changed or foreign request gets the stream | Held |
| A begun answer survives reloads, and faults that have a standby | In a storm or at 800 sessions, a stream ends unfinished for a reason that the manual does not give | Held, but see finds 2 and 3 |
| With a slow stage, memory levels off | The nodes' resident memory in the last 50 s of two minutes exceeds its earlier peak by 10% | Held in the last run: 3,954 MB, and then 3,908. [An earlier run](#memory-with-a-slow-stage) broke the rule |
| 5. Each row is counted once | A bill differs from what its client got, or a stage's rows from the bills. A gap has no loss behind it | Held |
| A complete period never changes | An export differs when it is made again, or the periods do not add up | Held |

`doctor.py` planted 54 lies in five of the last records, one for each rule, and the judge caught all 54.

## The runs after the last change

These ran on `a3575ea0`, with fresh seeds. The first five use the example's ring of 12 stages, with 800 sessions. `paused` and `stale` are the
brief's sleeping host, `slow` is its slow stage, and `crash` its crashing loader. Each of those faults met 799 or 800 requests in flight.

Refusals are HTTP errors. Outside the runs with 800 sessions, most are the 410s of the last resend of every key, and the 422s of changed or
foreign requests. "Cut" counts answers that ended in an explicit error. The other requests lost their gateway, or their clients left.

| Scene | Store | Seed | Faults | Requests | Whole | Refused | Cut | Bills checked | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| `paused` | Default | 10716084 | 1 | 3,389 | 3,389 | 0 | 0 | 3,389 | Clean |
| `stale` | etcd | 16675272 | 1 | 1,922 | 1,152 | 0 | 770 | 1,152 | Clean |
| `slow` | Default | 8705573 | 1 | 5,798 | 3,549 | 2,249 | 0 | 3,549 | Clean |
| `crash` | Default | 1925010 | 3 | 3,409 | 3,409 | 0 | 0 | 3,409 | Clean |
| `overload` | Default | 2877860 | 0 | 16,439 | 8,578 | 7,861 | 0 | 8,578 | Clean |
| `random` | Default | 226568 | 54 | 2,432 | 1,421 | 918 | 0 | 1,283 | Clean once the judge's error 6 was corrected |
| `random` | etcd | 12502303 | 58 | 2,451 | 1,445 | 864 | 4 | 1,291 | Clean |
| `random` | PostgreSQL | 6836183 | 57 | 2,319 | 1,373 | 826 | 1 | 1,235 | Clean |
| `storm`, for 180 s | Default | 2075264 | 25 | 1,595 | 1,008 | 405 | 0 | 826 | Clean |
| `storm`, for 150 s | etcd | 2845182 | 25 | 1,705 | 1,085 | 467 | 0 | 890 | Clean |
| `disks`, for 200 s | Default | 12783830 | 25 | 2,516 | 1,467 | 899 | 6 | 1,138 | Clean |
| `disks`, for 200 s | etcd | 9418896 | 25 | 2,632 | 1,511 | 942 | 0 | 1,178 | Clean |

The short run of `test_record.py` then passed 38 times of 38, up to eight at a time on 16 cores. Of those, 28 had CI's seed.

## Earlier runs

| Scene | Store | Commit | Seed | Faults | Requests | Whole | Refused | Cut | Bills checked | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| `paused` | Default | `5f66272b` | 14580106 | 1 | 4,269 | 3,222 | 1,047 | 0 | 3,222 | Judge's error 2 |
| `paused` | etcd | `92c28b74` | 10376179 | 1 | 3,295 | 3,295 | 0 | 0 | 3,295 | Clean |
| `stale` | Default | `5f66272b` | 2021766 | 1 | 1,831 | 1,044 | 0 | 787 | 1,044 | Judge's error 2 |
| `stale` | Default | `92c28b74` | 15135676 | 1 | 1,739 | 958 | 0 | 781 | 958 | Clean |
| `slow` | Default | `482c6232` | 6232063 | 1 | 4,443 | 3,181 | 1,262 | 0 | 3,181 | Judge's error 2, and **memory** |
| `slow`, for six minutes | Default | `92c28b74` | 6232063 | 1 | 12,301 | 6,493 | 5,808 | 0 | 6,493 | Clean |
| `slow` | Default | `92c28b74` | 16065793 | 1 | 3,315 | 2,680 | 635 | 0 | 2,680 | Clean |
| `crash` | Default | `482c6232` | 13528639 | 3 | 8,160 | 3,126 | 5,034 | 0 | 3,126 | Judge's error 2 |
| `crash` | etcd | `2bc46d3a` | 15477568 | 3 | 5,192 | 3,181 | 2,011 | 0 | 3,181 | Clean |
| `overload` | Default | `482c6232` | 2488350 | 0 | 26,168 | 4,319 | 21,849 | 0 | 4,319 | Judge's error 2 |
| `overload` | Default | `2bc46d3a` | 3030752 | 0 | 19,978 | 7,559 | 12,277 | 142 | 7,559 | **Find 3** |
| `random` | Default | `92c28b74` | 5657457 | 62 | 3,431 | 1,946 | 1,236 | 2 | 1,744 | Clean |
| `random` | etcd | `92c28b74` | 15049289 | 54 | 2,162 | 1,301 | 784 | 0 | 1,179 | Clean |
| `random` | PostgreSQL | `482c6232` | 15862575 | 67 | 2,517 | 1,432 | 914 | 1 | 1,286 | Clean |
| `storm` | Default | `482c6232` | 15601211 | 37 | 2,224 | 1,397 | 536 | 0 | 1,157 | Clean |
| `storm` | etcd | `482c6232` | 5906640 | 32 | 1,971 | 1,230 | 533 | 4 | 1,040 | Clean |
| `disks` | Default | `482c6232` | 6618496 | 30 | 2,173 | 1,251 | 788 | 0 | 1,052 | Clean |
| `disks` | etcd | `482c6232` | 6945617 | 23 | 2,424 | 1,356 | 805 | 6 | 1,036 | Clean |
| `lone` | Default | `482c6232` | 5141124 | 31 | 3,473 | 1,968 | 1,320 | 12 | 1,641 | Clean |
| `replicated` | etcd | `482c6232` | 903928 | 19 | 3,495 | 1,903 | 1,416 | 6 | 1,581 | Clean |
| `awkward`, `unloads` | Default | `92c28b74` | 5653508 | 33 | 2,897 | 1,397 | 1,022 | 4 | 1,138 | Clean |

The short run of `test_record.py` was made 82 times at these commits, side by side: 58 with CI's seed, and 24 with fresh ones. Three failed, by the judge's errors 3 to 5.
Their records pass under the corrected judge.

## Finds in the product

| | Find | Outcome |
|---|---|---|
| 1 | **A sound host was called slow, and replaced.** The loader priced a stage's probe without its knee, and the host's baseline had the knee. A host was called sick in 11 of 33 short runs, and replaced in 4. No rule convicts that. It showed in the records' `status` and `history` | [Fixed](../bugs/hosts/a-knee-passed-for-slowness.md) in `2bc46d3a`. In 82 short runs since, `status` called a host slow in two, and one was replaced in a third. Those cores were crowded, and the cause was not traced |
| 2 | Once a rollback serves, every older generation refuses resumed streams, also the one whose weights it returns to. Four streams that lost their gateway ended so, with an explicit error | By design. The manual had named only the rejected generation, and `44a4f027` corrects it |
| 3 | In an overload with a reload, on eight cores that three to seven other clusters shared, 142 streams got their 200 after 40 s and then `overloaded`, with no token | A [known issue](../../README.md#known-issues#delays). The refusal is explicit, so promise 4 holds, but the judge convicts it |
| 4 | On a crowded machine, `status` can show `link_slow` or `stage_slow` for some seconds on a new and nearly idle ring | Not changed. Both pass by themselves |

## Where the judge was wrong

Each of these could fail the short run in CI now and then. Another checker, also a model, read each change.

| | The judge | Change |
|---|---|---|
| 1 | Did not know that naming a held generation needs `canaries = true` | `482c6232` allows the 403 only to the tenant that lacks it, and convicts any answer that this tenant gets from a hidden canary |
| 2 | Read `status` while the last answers were finishing, and took true reports of the last 10 s for a problem that stays | In `92c28b74`, the four measured problems must pass within 15 s of the clients' end. All others keep their deadline |
| 3 | Counted `drain_s` from a request's sending. A resend that came 8 s into a drain of 20 s was cut with the others, as the guarantees allow | `d41b5ae2` counts from the drain's start, and no longer excuses a long answer whose generation never drained |
| 4 | Allowed a drain's 410 to a client that had left and resumed, but not to one whose own raced sending had taken its stream over | `54078ac2` allows it, only under `drain_s` and while that generation drains |
| 5 | Expected a ring to have a standby that had just given way in another ring, and so must wait for `spare_after_s` | `54078ac2` counts hosts that gave way during the last loads |
| 6 | Convicted an answer for its finish reason, where the client itself had left just before the final event, and a rollback then refused its resumption | `9dc18a83` exempts a finish reason only in a connection that the client left |

Errors 3 to 6 each showed only once in over 100 runs. The run's path depends on timing, so others may remain.

## Memory with a slow stage

The first `slow` run broke the rule: 4,549 MB became 5,092. The rule was left as it is. These facts say that memory is bounded all the same:

- In the run that broke it, memory fell back to 4,458 MB while the stage was still slow. Another run went from 4,993 to 4,455.
- The same seed was then run with six minutes of the fault. Running streams rose from 800 to about 2,000 in 100 s, and stayed between 1,980 and 2,230.
  No sample showed more than 123 waiting. The nodes' private memory grew by 3.5% in the last four minutes, and their total by 9%.
- In the long run, the one step of several hundred MB was in shared memory. The sum counts a host's buffers for rows three times, once for each process that maps them.
  Their number is fixed, and their pages are given back. The KV cache and its host tier also fill, up to the plan's limits.

So the rule can convict a sound run on a crowded machine, and two minutes is barely enough for the streams to level off.

## Not checked

- Real models, GPUs and separate machines. The model with experts has random weights, and runs in float32.
- Throughput, latency and fair shares. The judge allows a 429 at any time.
- In `random` and the disk cases, a stream that a host's or gateway's fault met may end in an explicit error. Only `storm` and the runs with 800 sessions forbid that.
- In `stale`, the operator unloads the old generation while its host sleeps, so nearly all its 800 streams are cut by design. That no stale batch is computed is seen only in answers and bills.
- In `crash`, the agents start all 12 stages at once. The loader died before the first, and again while they were loading, but never between two of them.
- The end of a gateway's one-day lease, retention, wrong clocks, and a log of real size.
- The loss of most copies of the store, rotation and amendments as scenes of their own. [An earlier record](record-of-the-one-log.md) has them.
- Tools, schemas, thinking, the control API, deployment, the live page and hostile nodes.

## Added by the author of the last change

`71ea0ac8` came after that record. It adds a usage gap after `recover`. So `losses`, `replicated-losses` and `total-loss` ran once each on it, with 524 requests.
The first two were clean. In the third, the store and both hosts of the ring lost their disks, and four bills had the right tenant and tokens under the model `#1`.
The manual gives that for an unknown name. The judge now allows it only if the store's gap covers the request, and no host of its generation is known.
