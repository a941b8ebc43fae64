# The ninth check

An independent check of 0.5.0 against the five promises and the manual, by a checker that wrote none of
its code. [The earlier checks](independent-checks.md) knew nothing of rewinds, moves, a ledger that
catches up, preemption or bills, so this one has [scripts of its own](../experiments/ninth_check/README.md).

**In 321,479 requests there was no wrong token, mixed generation, second answer for an id or key, hang,
doubled stage or lost row.** It found wrong bills under `complete: true`, which are fixed. Four faults are
[open](#open). The worst of them cuts streams, with an explicit error, when three things coincide.

## Method

One ring of 12 stand-in stages ran on six hosts, with two spares, two gateways and three tenants. The
traffic changed its rate by up to 15 times every few seconds. It had streamed and whole answers, stop
strings, clients that left, keys raced through two gateways, and resends of old requests by key and by id.
One small tenant sent a request every second. The verdict imports nothing from ringserve.

| Promise | What the record had to show |
|---|---|
| 1 | Every answer, and every part of a cut one, equals the stand-in's definition for the generation that it names. None is older than a load that had completed. |
| 2 | A replaced host stops its stages within 15 s of waking, also with no loader, and after a restored journal. |
| 3 | No host has a stage twice, or one that nobody named it for. At the end the process list equals `status`, and `unload` empties it. A load that cannot answer fails by name, and costs no request. |
| 4 | Every request ends clearly. An id or key has one answer, and tenants share none. During a fault that the ring should survive, nothing fails but for a 429. |
| 5 | Every answer's rows are within the promised bounds, and exact after one attempt. Its tokens, tenant and result are what the client got. Nothing is billed that no client got. Totals equal their lines, and no report loses what an earlier one showed. |

To test the verdict, one record got a wrong letter, a missing row and a bill with no answer. It caught each.

## What ran

Shaped hosts are network namespaces that send at 1, 2.5 or 10 Gbit/s, drawn at random, with encrypted
rows. They ran on a 32-core machine at a load average of 25 to 110, and on 4-core virtual machines. So
the times below are no benchmark. "Outside" is `tests/outside`, which adds two rings, canaries, PostgreSQL,
rotations, the stock client and SmolLM2.

| Source | Shaped hosts | Outside | Separate machines | Requests |
|---|---|---|---|---|
| 42302bc to 634c96a | 38 runs | 8 runs | 1 run | 131,824 |
| f28c0f9 | All 15 cases | 5 runs | 1 run | 53,133 |
| 276b549 | 13 runs | | | 40,421 |
| 7eb25c0 | All 15 cases, in 20 runs | 2 runs | 1 run | 62,899 |
| 40ec680 | 9 runs: `live`, `chaos`, `handover`, `resets` | | | 33,202 |

40ec680 differs from 7eb25c0 by nine lines in `head/`. Separate machines did not run it.

## Separate machines

The run of 7eb25c0 had seven virtual machines: five for the six hosts, one with the loader, a gateway and
a spare, and one with the clients, the other gateway and the other spare. Their links were tunnels, which
`status` timed at 40 to 330 MB/s in the earlier runs. Of 4,828 requests, no stream was cut but by its own gateway's loss of power.

| Fault | Longest gap | Got 429 |
|---|---|---|
| The head hears but is not heard, and a standby takes over | 13.8 s | 0 of 1,097 |
| The loader, a gateway and an idle spare lose power | 0.2 s | 0 of 453 |
| The head is moved back, live | 0.2 s | 0 of 1,112 |
| The head loses power | 12.7 s | 28 of 359 |
| The last host's machine is destroyed during a reload | 16.0 s | 22 of 1,341 |

The two earlier runs had a machine for each host, and filled their slowest link. They destroyed a middle
host and the head. They lost no stream either, but gaps reached 42 s, and up to 45% of a fault's requests
got 429. Each run's last report had a gap for every lost host, and yet lacked nothing that a client had been given.

## Found and fixed

Each fix was confirmed by the later runs, except where the table says otherwise.

| Fault | Now |
|---|---|
| A stream that was left after 7 tokens, resent, and cut after 61 was billed 7. | The sending that got most is billed. |
| While the loader was away, a request that later got 422 was shown as completed, with 169 tokens, in a complete report. | Tokens that wait for a key are not billed. |
| After an upgrade, answers whose tokens 0.4.0 had lost showed none, in a complete report. | The report has a gap for them. |
| An idle standby's loss of power became a gap once it took stages. | Fixed, but for its becoming a head. No later run had just this case. |
| After an upgrade, a stored key got its answer under another id. | It gets its old id. |
| `status` called a serving generation retired, when it named a replaced host. | It says that the host's stages have moved. |
| A resend began on a draining ring, and was cut at `drain_s`. | One of fixed length is refused at once. Others are still tried and may be cut, as the manual says. Only its own test confirms the refusal. |
| A request's `attempts` fell back to 1 after many resends. | It stays above 1. This was read, and not reached again. |
| Live moves with no fault gave some streams gaps of 2 to 9 s. | Two faults in the timetable were fixed. On 40ec680, the longest in 15 such moves was 0.6 s. |

The outside judge was too lenient in four ways. Keep-alive comments hid a hang from it, a lost ledger
excused every bill, it never looked for bills that no client got, and one whole answer made a run pass.
All four are narrowed. It then raised three false alarms, which are mended.

## Open

| Fault | Seen in |
|---|---|
| **A draining ring is retired under its streams**, if it is recovering while the gateways are out of touch with the loader. 93 streams ended in `generation_retired`, 18 s into a drain of 180 s. From the code: the loader believes the head's count of no requests, while they wait at the gateways. | `chaos`, seed 346, 7eb25c0 |
| A live move of a draining ring's head refuses the resends that are bound to that generation: 31 got `no_ring` within 28 s. | `live`, seed 340, 7eb25c0 |
| `replace` says "did not move" and exits with 1 after it has moved, if the standby that it freed begins to take another host's stages. Run again, it succeeds. | Separate machines, f28c0f9 |
| A standby that lost power together with a gateway, and later becomes a head, leaves a gap although nothing is missing. | Separate machines, f28c0f9 |

The first was fixed afterwards, in `504e351`, with a test of the loader's core. The check was not repeated on that
commit. The manual states the other three as limits.

A seed fixes the draws but not the timing, so it may not bring its fault back.

## Limits that one fault or an ordinary action reaches

The manual states each of these.

- While a ring replays after losing a host, tenants have no shares. Beside twelve contexts of 15,000 to
  30,000 tokens, the small tenant got 429 for 42 to 46 of about 50 requests.
- During a live move with a full cache, the small tenant waited 4 to 9 s, and once got 429 for 4 of 71
  requests. In the same flood before the move it waited at most 2.2 s.
- A reset during a live move makes its streams replay, with gaps of up to 19 s.
- One cut link moves nothing, so new requests get `no_ring` after `queue_s`.
- Moves use standbys up. In two runs the next loss found none, and a reload then cut 95 and 58 streams.
- A key can get 410 though it was never answered, after a `store_unavailable` during a reload.
- A gateway's lost disk or power leaves a gap if answers were waiting for their keys. It did in all three
  runs of 7eb25c0 that had such a loss.

## Rules that were eased during the check

The verdict began stricter than the manual. After a failure, four rules were eased to what the manual says:
`no_ring` after `queue_s` while no ring is on its way, a resend cut at the end of a drain, 410 after
`store_unavailable`, and the gap of a gateway's lost disk. The last three came into the manual during the check.
Four other failures were the scripts' own: a wrong name for a layer, a `replace` sent before its host had
joined, a metric looked for before it had a line, and hashed ids taken to be unique across generations.

## Tests that were replaced

The changes since 0.4.0 to the fault, host, schedule and simulator tests were read, as were the named
replacements in the loader's, gateway's and head's tests, and the safeguards' tables.

- Three loosenings were tightened again: a lost disk must leave a gap whichever host it was, a standby's new
  process is excused only around a fault, and only cuts to a loader excuse a lost fence.
- Long prompts in a crowded ring had lost their bound of 20 s. It is back, but counts from the end of
  2,500 replays that the old test did not have. That is less strict than before: from arrival, one took 20.7 s.
- One pause test now accepts cut streams, where a one-ring swap leaves a silent host out. It demands
  instead that the load completes before the host wakes. That is a change of behaviour, and is documented.
- The test of 200 clients that leave has a larger cache, since answers that cannot fit are now refused.
- The test of a reset now cuts the link for 0.2 s first, with the same bounds. The simulated operator now
  aborts a canary whose `load` ended by asking for `undrain`. Both are sound.

Not read line by line: the rewritten `tests/usage/test_ledger.py` and `test_reporting.py`, `tests/net`, the
back ends' tests, and the ported safeguard tests of the agent and the stage. About 15 usage safeguards went
with their mechanism.

## Left out

- Real models beyond 244 SmolLM2 answers through failovers: no tools, schemas or model folders, and no moves or resets.
- More than two rings, the fleet, GPUs, full disks, wrong clocks, TLS to clients, the page, alerts and predictions.
- Promise 2 within a stage. From outside, only its processes and its answers show.
- A loss of power during a journal write, a ledger's retention, and the README's figures.
- Whether preemption happened. The full cache had pauses of up to 25 s and no cut answer, but clients cannot see why.
