# The tenth check

An independent check of 0.6.0 against the five promises and the manual, by a checker that wrote none of its
code. It has [scripts of its own](../experiments/tenth_check/README.md) for what is new: memory that outlives a
process, takeovers from a mirror, sick hosts, and bills that are final.

**The last pass had 92,469 requests in 27 runs. There was no wrong token, mixed generation, second answer,
doubled stage or wrong bill, and all 894 complete exports kept their bytes.** It did find answers that a
drain cut, which the last commit fixed. It was not clean: on a machine that was short of CPU, an overloaded
ring left begun streams silent for over 120 s, and the wrong host was sometimes moved. These are
[open](#open).

## Method

The ring, the traffic and the rules are those of [the ninth check](ninth-check.md#method): 12 stand-in
stages on six hosts, two spares, two gateways, three tenants, and uneven traffic with hang-ups, raced keys
and resends. The verdict imports nothing from ringserve. These rules are new:

| Promise | What the record had to show |
|---|---|
| 1 | Once a rollback has given its first token, no new request gets an older generation. |
| 2, 3 | No stage or orphan is left 20 s after its host returns from a move or an `unload`, and no process after SIGTERM. |
| 4 | A sick host is left within 35 s, no other host is left, and no stream is lost. No request is silent for 120 s. |
| 5 | A period is exported about every 5 s. If it was complete, it has the same bytes at the end of the run. Periods add up to the total. |
| 5 | A request that was sent once is billed the cached count that it was told. A cut stream is billed at least what was read, and at most 60 tokens more. |

Only a stream that broke inside a gateway's reported gap may be billed less. To test the verdict, one record
got a wrong letter, a missing row and an extra token. It caught each.

Plans had `spare_after_s = 8` on shaped hosts, so that one run could use many takeovers, and `load_s = 3`.
All else was default, but for the small cache of one case. The ring gave some hundreds to 1,500 tokens/s.

## What ran

| Commit | Where | Runs | Requests |
|---|---|---|---|
| 26298c8 to f66a685 | Shaped hosts, on a busy 32-core machine | 20 | 91,847 |
| d607439 | Nine separate machines | 1 | 6,175 |
| 4256ee1 | Shaped hosts, mostly two runs on a 4-core machine | 19 | 76,547 |
| f37d1f3 | The same, with a load of about 35 | 17 | 92,141 |
| Last pass: afdc136 | Shaped hosts, on either kind of machine | 20 | 74,967 |
| Last pass: 70fd893 | The same | 6 | 13,195 |
| Last pass: 70fd893 | Nine separate machines | 1 | 4,307 |

70fd893 is the release's source. Its server differs from afdc136's in two lines, and every case ran on one
of the two. Runs that were stopped early, or whose record was unreadable, are not counted. Two that are
counted ran out of time before their bills were read: `rollbacks` on d607439, and `calm` on afdc136.

The separate machines had links of about 70 to 280 MB/s. Both runs had killed stages and agents, a real loss
of power on the head's host and on the loader's with a gateway, a reload and a rollback. The first also had
10% packet loss on a host, and clock steps on the head and the loader. The second had a partition, and a
loss of power on the last host. Neither broke a rule: the only streams lost were those of a gateway that
died.

## What it found

| Fault | First seen | Now |
|---|---|---|
| After a replay, a request was billed fewer cached tokens than its response had stated. One line then had fewer rows than its own tokens need. | 26298c8 | Fixed, d5ec3aa |
| A killed gateway's streams were billed 3 or 4 tokens less than clients had read, in a complete report. | 26298c8 | Fixed, d5ec3aa |
| A host that ran for 50 ms in every 250, as under a CPU quota, was neither named nor replaced. | 26298c8 | Fixed, 9103868 |
| A head that one or both gateways could not reach was not named, and stayed. | 26298c8 | Fixed, 54ad91e |
| **A ring stopped, with no fault, and begun answers were cut as `stalled`**: 350 in one run. | 4256ee1 | Fixed, 2437ac0 and f37d1f3 |
| A machine that was short of CPU caused seven needless moves in 150 s. | 4256ee1 | Fewer since a662ad9. See below |
| Prompts that were accepted during a recovery waited for over 120 s while the ring stayed overloaded. | f37d1f3 | Refused since afdc136, in one run after 103 s |
| **A live move of a draining ring cut its answers** 66 s later, with no fault: the loader watched the idle new placement for progress. | f37d1f3 | Fixed, 70fd893 |

The stopped ring showed only when two runs shared four cores, which nobody had planned. Noise gave the
slowest stage a large fixed cost and a cost for each row of nearly nothing. The planner divided one by the
other, and chose rounds of 14 to 105 s. Nothing was sent that could have corrected it. The first two
guesses, a wrong link cost and resting tenants, were wrong: a log of the timetable showed the cause.

## Open

This is the list at the release. Findings 3, 5 and 6 were fixed after it, 4 in part, and 1 only on a model ring: see
[the eleventh check](eleventh-check.md).

1. **Begun streams can be silent for minutes.** `calm` on afdc136 overloaded a ring on four cores, which
   other work shared. The ring had taken 2,400 requests, at 5 s a token, when its head was moved for missing
   probes. 189 streams then got no token and no error for 120 s, while others were served. In all, 306
   requests outlasted the client's patience. The manual allows a wait while the ring completes rows, but
   promise 4 asks for a stated time.
2. **Hosts that are short of CPU cause needless moves**, about one in three minutes. No stream was cut by
   one.
3. **So do links of mixed speeds.** Once a 2.5 Gbit/s host had taken a 10 Gbit/s host's place, the ring made
   six live moves in 3.5 minutes, each for a link that ran at nearly its full speed. A link's past seems to
   stay with its place.
4. **A head under a CPU quota stays, and its neighbour is moved.** It ran for 20 ms in every 100. One stage
   that ran for 10 ms in every 50 was not left either. Both were left in the one run before a662ad9, and in
   none of three since.
5. When a host is lost in a swap's drain, up to three requests that had no token yet end as `stalled`, and
   do not start over on the new weights. It happened in three of six runs.
6. A returned host did not become a spare while its ring was broken. In one run a third loss came 9 s after
   it had returned, and 221 streams ended in errors beside it. No standby was ready, so no promise was
   broken. The case now waits for both spares, and then passed.
7. In one early run, exports changed after a host's disk, a gateway's disk and the ledger since its backup
   had all been lost, and the new gaps were accepted. The manual states that limit. The case now restores
   the backup first.

During the check, the verdict learned to allow two refusals that the promises allow: an overload or a
resend's refusal that comes after an early status 200, and `no_ring` at a gateway that is cut off from the
loader in a rollback. A gateway that was cut off from the head also gave `no_ring` until the move, which
took up to 19 s.

## Tests that this release replaced

Less strict than in 0.5.0:

| Test | What it no longer requires |
|---|---|
| `test_rows_that_a_lost_disk_had_passed_on_are_still_counted` | That a gap bounds its missing rows. Gaps have no bound now. |
| `test_a_late_report_is_booked_to_its_retired_generation`, and the billing tests of lost gateways | A complete report. They now require a gap, as the new rule does, so an operator has more to accept. |
| `tests/outside/judge.py` | Anything of the bills in a gap whose cause is not a host. Before, only a gap with no bound excused them. |
| `test_a_stage_that_restarts_on_other_bytes_never_serves` | That `/health` fails at once. It has 5 s. |
| `test_a_killed_agent_leaves_nothing_unowned_and_doubles_no_stage` | That the stages die. They may be adopted, by design. |
| `test_totals_never_call_themselves_complete_without_a_replaced_machines_rows` | A complete report up to now once the old machine is killed. It judges a fixed period. |
| The history checker's allowed hosts | After any fault, a stage may be on any host of its ring, whether or not that had become a spare. |
| The history checker's client | A generation header, if the first token took over 30 s. |
| The simulator | That a period stays the same once a gap was accepted after a ledger's loss, and that a load ends while a lost `undrain` holds it. |
| The schedule test of a passing overload | A first token within 8 s. It has 11 s. |

As strict as before, or stricter: `test_pauses.py`, which again allows no cut stream; the tests of surveys,
which replace those of cache fingerprints; the failover and waiting tests, which now kill a stage twice or
its whole host; the usage safeguards; and the test of a slice's memory.

## Left out

Real models, and so schemas, tools and routers. Several rings, PostgreSQL, proxies, a stage that outlives
SIGKILL, and `load_s = 120`. The targets for recovery time at 3,000 tokens/s, and an hour without a move. A
stage's promise to compute nothing without a lease cannot be seen from outside: only its effects on answers
and rows were checked.

## After the last fixes

A second checker ran six of these cases once each on `f3ccbac`: `takeovers`, `ledger`, `move_in_drain`, `deaf_rollback`, `accepted`
and `swaps`. Their 9,282 requests broke no rule, and all 128 exports kept their bytes. It did not repeat the open findings. It noted:

- In `move_in_drain`, four resends waited 11 s and got `no_ring`, as two had before.
- No case sets `drain_s`. With one of at most `queue_s`, a draining ring now refuses every resend.
- While a known gateway is absent, a host that leaves its ring stays busy, which can widen a gap in usage.
