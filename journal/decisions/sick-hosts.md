# A host that is sick but not dead

## The problem

The loader moved a host only when it had lost contact with it, after 3 s of silence and 5 s more. A
host that was cut off from its ring, lost large packets, had a stage that outlived SIGKILL, or was five
times slower kept its stages beside an idle standby. With large packets lost, `/health` said 200 and
`status` had no problems. And the 8 s were more than the whole allowance for a takeover, once the
standby had its weights in memory.

## Who notices

| Option | Verdict |
|---|---|
| Shorten the loader's own timeout | It needs four times the statuses from every host, sees nothing between hosts, and makes a busy loader dangerous. |
| Probe only once the head finds rows overdue | Nothing is sent while all is well, but two waits in a row take about 1 s, and the head's own host may be the one that is lost. |
| Probes with echoes, timed by the sender | A probe that waits behind rows on a slow link looks lost. |
| **One-way pulses, and a count of the records that arrive** | Any progress counts, so a queue is no evidence. Each host says only what it hears. |

The first three were rejected on paper. Hosts form no opinion. The loader's judge has one rule, that the
evidence must single out one host, and every kind of evidence goes through it.

The ring's own health needed no new rule. A pulse is full-size and shares the heartbeats' connection, so a
path that drops large packets holds heartbeats up too, and the lease lapses. A host that gets pulses but no
rows withholds heartbeats, as one with a hung stage does.

## How long to wait

A closed connection comes from a machine that answers, whose stages and caches may well be back in 2 s.
That is worth 3.5 s, since a move costs a replay. Silence says nothing of the kind, so the standby starts
after two missed pulses, and its start is the host's time to come back. The price is that a pause of over
about 1.6 s now costs a move. That is bearable only because the paused host becomes the spare a minute later,
which is therefore the default.

## Slowness

The head already named a stage whose cost for a layer was far above the others'. That is no ground for a
move: a last stage also samples, devices differ, and the standby would be no better. So each stage and link
is compared with its own past, and that ratio with the other hosts'.

## Measured

One ring of 12 stages on 6 shaped hosts at 10 Gbit/s, with a nominal 3,000 tokens/s after 25 s of warming, of
which about 2,100 were offered. One run each, on a machine that was doing other work. No stream was lost, and no
answer was wrong.

| Fault | Named | Longest gap, p99 | Trouble | Refused |
|---|---|---|---|---|
| A host falls silent | 1.0 s | 5.8 s; median 3.2 s | 10 s | 0 |
| A link is 5x slow | 3.5 s; as sick, 8.3 s | 0.4 s | 10 s | 0 |
| A stage is 5x slow, and both placements share a timetable | 1.2 s; as sick, 6.1 s | 2.0 s | Over 45 s | 229 |
| ... and the draining one has its own | 1.6 s | 0.5 s | 30 s | 36 |
| Bursts of loss, found by the link's speed | 22 s | 10.8 s | 30 s | 250 |
| ... found by their stalls, with the machine 96% busy | 4.3 s; moved within 6.8 s | 9.7 s | 20 s, and again at the end | 9 |

Four minutes of noisy hosts at 5,700 tokens/s offered, with a reload, on a machine that was 90% busy, began no move.

## Wrong guesses

- "A link that loses packets is a slow link, so the meter will find it." The meter takes an upper quartile of
  busy periods, precisely so that pauses do not count, and a link that mostly waits for retransmissions gives it
  few samples. One run moved nothing, and two moved the healthy neighbour. The receiver now adds up each gap of
  over 190 ms, and senders pad every 50 ms so that such a gap has no other cause.
- "A starved host shows in its stage's cost." Costs leave lone pauses out on purpose, and a host that was stopped
  for 80 ms of every 100 was not found in 120 s. Short gaps now count once eight come in a row, which finds it in 7 s.
- "If the sender can reach the standby faster than the bad link, the receiver is at fault." A lossy sender passed
  that test by chance. Both ends are now timed against the standby, which needs no threshold.
- "A host at the end of two bad links is the culprit." When its two neighbours die together, its own word is the
  only news for a moment. Without another host's word, it now has 2 s.
- "The live move costs nothing." Both placements were planned by the costs of the busier one, which was the
  slow one, so the new placement starved.

## Slow in turn

The independent check ran six hosts on four starved cores, and got seven moves in 150 s, each for a stage that took
3.4 to 12 times as long as it had. The guess had been that a shared fault slows all hosts at once, so that the median
of the others cancels it. But the busiest processes suffer most, and which those are changes. Most moves came 5 to 15 s
after another, in its replay. A stage is now also compared with the worst recent ratio of any other host, halved every
15 s. Links are not judged while two hosts have such a peak, and nothing is called slow for 15 s after a move. The price
is that a second slow host is found 20 s or more later.

## Links of mixed speeds

A link's past was kept by its place in the ring, like a stage's. Once a 2.5 Gbit/s host had replaced a 10 Gbit/s one,
that place was slow for good, and the tenth check saw six moves in 3.5 minutes. The past now belongs to the pair of
hosts. A stage's stays with its place, because nothing else tests a spare's device, while a spare's links are timed
before it returns. The price is that a named standby whose link was slow from the start is not left.

## Stutters

The tenth check stopped a head for 80 ms of every 100, and one stage for 40 ms of every 50. Neither was left. The guess
was that the rule for hosts that are slow in turn hid them. A trace of the judge's evidence showed that there was
none to hide: both stages' costs stayed at 6 ms, since costs leave lone pauses out, and the head's link had 0.2 s
of stalls in 20 s. A head also has only one link for rows, so its stalls cannot tell it from its neighbour.

Each stage now reports the time by which its decode steps ran far over their cost, and that counts as a stop of its
host. So it is compared with all other places, as every stop is. Prefill is left out, since its steps vary with the
length of the prompt. The lateness of the agent's own tick was rejected on paper: an overloaded head is late too.

On shaped hosts, with two runs on four cores, neither host was left in 35 s before. Afterwards the head was left after
16 s and the stage's host after 21 s, and no other host was. That is one run each, and none with a real model.

## Hosts that are all short of CPU

The tenth check's needless moves, about one in three minutes, did not come back in four runs of about 160 s. Each had
the whole cluster on two cores, beside 1 to 16 processes that were busy on and off. Two also had an overload and a
reload. Stage costs rose from 6 ms to as much as 300 ms, and none was called slow. No stage stood still for over 0.6 s in all.
But one overloaded head was suspected twice, for under a second, because its probes were late. A longer delay would
have moved it, as the check saw. So the finding stays open. More patience for a strained ring was not built: it would
delay every real takeover on a busy machine, and there was no move to test it against.

## Fewer rules

Stalls and slowness each had their own way to compare a host with the others: medians, peaks, two kinds of past, and a
test that the bad places stand out. They now share one function, `stand_out`. A host's own past only seeds the loader's.
The two ways to give a suspect more time, one in the judge and one in the moves, are now one wait in the judge. All 202
scenes of the loader's core passed unchanged. On a machine where every agent was starved, the old judge ran beside the
new one on the same evidence, and both blamed nobody. The saving is only about 80 lines. Most of the judge reads stops
and cuts, and each of those cases has a scene that a simpler rule would fail.

## A shortage that spends standbys

A stress run had lost both standbys when all rings were far short of CPU. `experiments/shared_shortage.py` did not
repeat that: three rings on one core, beside 150, 300 or 450 busy loops, began no move in a minute under the old rules.
That is one run each. So the new rule rests on the core's scenes, where starved hosts that fall silent in turn did lose
the standby.

| While most hosts are starved, a stop counts after | Result |
|---|---|
| 9 s, as before | Hosts that fall silent in turn for longer spend the standby |
| 120 s, if the host still reports or the standby is starved too | On a crowded machine, a real cut waited for the shortage to end: 56 s in one test, and three of 18 failed |
| **120 s only if another starved host has been silent too within a minute, and came back** | Both cases pass |

The wrong guess was that starvation explains any stop. A starved host that reports on time shows that the shortage is
too mild to stop rows for 9 s.

## A quicker takeover

A trace in slowed time showed where a takeover's 2.2 s went: about 0.7 s to notice, 1.21 s to copy the weights, 0.02 s
to commit, and 0.32 s for the probes and the survey.

- Silence was noticed at a tick, 0.5 to 0.75 s after the last pulse, and the later of two neighbours counted. A timer
  now reports it at 0.5 s. It is set only once a pulse is missing, so a sound ring has no more wake-ups.
- The first probe went round alone, so that no prefill probe could overtake it. All four now go in the decode lane, back
  to back.
- Noticing at 0.25 s was rejected on paper. Every stall of 200 ms would then begin a move.
