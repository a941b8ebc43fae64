# The eleventh check

An independent check of the fixes for [the tenth check's open findings](tenth-check.md#open), by a checker that
wrote none of them.

**On 9e67591, 118,563 requests in 35 runs had no wrong token, mixed generation, second answer, doubled stage or
wrong bill, and no complete export changed.** Four faults that showed before the fixes are gone. A stuttering
stage and a deep overload are [still open](#open).

## Method

The ring, the traffic and the rules for each promise are [the tenth check's](tenth-check.md#method). Its
[scripts](../experiments/tenth_check/README.md) have eight new cases, aimed at those findings. Each run had its shaped
hosts on one virtual machine, on 2 to 8 of its 8 cores. Such machines differ in speed by up to two times, so
compare outcomes rather than seconds.

| Commit | Runs | Requests | Bills of whole answers checked | Exports compared |
|---|---|---|---|---|
| Before: f20acd6 | 37 | 108,886 | 49,715 | 1,030 |
| After: 9e67591 | 35 | 118,563 | 58,937 | 1,003 |

Two `calm` runs before, and two `saturated` runs after, were stopped at 450 s, so their bills were not read. Six
runs before used drafts of the late-log and `back_while_broken` cases, which missed their faults.

## Before and after

| Case | Before | After |
|---|---|---|
| `late_host_log` | A complete period lost rows in one of two runs, and neither reported a new gap | All four runs reported the gap, and refused the exports that it touches |
| `mixed_links` | Three needless moves in 180 s | None in two runs |
| `back_while_broken` | The ring stayed broken for 45 s, with 249 `no_ring` | It mended in 19 s, with no error |
| `move_in_drain` | Three resends got `no_ring` in three runs | None in two runs |
| `short_drain` | 72 resends got 410 | 58 did. The count includes those for a retired load |
| `lost_in_swaps`, `swaps` | No `stalled` in 11 losses | None in 10. The fault did not show, so this does not test its fix |
| `sick_again`: a head under a CPU quota | Left in three of three runs, after 10 to 23 s | The same, after 9 to 13 s |
| `sick_again`: one stage that stutters | Left in none of three | In one of three, after 31 s |
| `short_of_cpu` | No move in two runs | None on four cores. On two, the head was left once |
| `calm` | One needless move on three cores, none on four | None on four |

`kept`, `damage`, `orphans`, `takeovers`, `mirrors`, `rollbacks`, `sick_processes`, `sick_links`, `ledger`,
`accepted`, `late_gateway_log` and `chaos` broke no rule afterwards.

`saturated` loses the head of a ring that has far too much work. Each line is one run before, and one after:

| Cores | Longest silence of a begun stream | Requests that outlasted the client, with nothing received |
|---|---|---|
| 4 | 38 s, then 36 s | 0, then 6 |
| 3 | 36 s, then 96 s | 7, then 0 |
| 2 | 60 s, then 81 s | 0, then 14 |

The later run on three cores had a needless move first, so its overload lasted two minutes longer.

## Open

1. **The new order of replays shows no gain here.** No begun stream was silent for 120 s, before or after, so the
   tenth check's finding did not recur. But on two and three cores the silences were longer afterwards. One run
   each cannot tell that from noise.
2. **An overloaded ring holds requests for minutes.** Afterwards, 14 prompts of 15,000 tokens or more had no token
   and no error after 120 s, and six unstreamed answers of 412 to 600 tokens had not ended after 400 s. The manual
   allows a wait while the ring completes rows, but promise 4 asks for a stated time.
3. **One stage that runs for 10 ms in every 50 usually stays for over 35 s.** No stream was lost.
4. **Hosts that are short of CPU are still moved needlessly**, each time the head: three times in the three runs
   that had two or three cores, against once in four such runs before. No stream was cut by one.

## The verdict's own mistakes

- It excused a broken connection only within 30 s of a gateway's unplugging, and `accepted` unplugs one for 43 s.
  It now uses the whole time without a link, and the later run passed when it was judged again.
- It says "a key took another body" twice in one `saturated` run. Every earlier use of both keys had been refused
  as `overloaded`, the first after an early status 200. So each key had one answer. The rule is unchanged.

## The simulator's new rule

82f24b6 lets two usage lines share a hash, if each has exactly the rows that the request ran in its generation. The
manual allows that: a request may start over on another generation, and one that no gateway reported has a hash for
an id. In all else the rule is as strict as before, or stricter. This is from reading the change.

## Left out

Real models, several rings, PostgreSQL, nodes on separate machines, a real loss of power, upgrades from stored data,
full or stalled disks, and the speed of reports and swaps.

## Fresh seeds

The same source passed 34,000 fresh seeds of the simulator: 40 runs of 750 on separate machines, and one of 4,000.
