# One rule for admission

The problem: 0.5.0's head had 18 modes, most fitted to one run each, and they misfired where they met. A lost host
had 370 requests refused, and 800 closed loops thousands. Refusals outlived a crowd by 45 s, a small tenant got
nothing during another's replay, and past the knee a reload made nearly every first token late. This entry overturns
"When to shed" and the resting rule of [overload.md](overload.md). That code is in `experiments/admission_modes/`.

Figures are from the product's cores on a model ring (`experiments/admission_cores.py` with one or two seeds, and
`schedule_cores.py` with 8 to 24), unless they say real. Through a reload, under 1.5 points means little.

## The rule

Prompts go by tenant's virtual time, then priority, then deadline. One is accepted if its predicted wait fits.

We began with priority before tenant. That is what refused the small tenant: a flood's replays took the whole ring.

No single limit on the wait will do. A standing backlog B makes about B / `queue_s` of the prompts late, so an open
overload needs B near zero. But 800 closed loops keep B at 3 to 7 s for ever, and refusing gains them nothing. The two
differ in one thing: the closed loops' **sessions** do not grow. 0.5.0 watched waiting rows, which come in waves, and
so took a fixed set for a flood. The wait must grow too, since a new generation's sessions always do. 0.5.0 also ignored growth for 30 s after a reload, which was the cliff.

A burst and a recovery are the third case: a large backlog that will not come again. Its prompts are late anyway, so
they are accepted for up to four times `queue_s`, and newer prompts pass them. Trouble then ends with the replay.

| | 0.5.0 | Now |
|---|---|---|
| A lost host, half of the sessions kept: p50 and p99 gap, with 2.5 s of outage | 3.3, 9.2 s | 2.9, 8.1 s |
| ... nothing kept: refused | 146 | 0 |
| 800 closed loops that start within 1 s: refused | 12,952 | 0 |
| A small tenant beside the replay of 1,000 answers: good; refused of 70 | 37%; 44 | 97%; 0 |
| ... and beside 2,500 streams as well | not run | 91%; 0 |
| Through a reload, good at 4,560, 4,770 and 5,310 offered | 95, 86, 53% | 96, 91, 81% |

Gone are the controller of the allowed wait, the measured share of the planner's rate, the trend of the backlog, the
grace after a reload, ageing, the rates at which resting rose and fell, and the test for a majority of replays.
Resting is now worked out afresh at each tick, from how many streams the planner's arithmetic has room for.

## Replays

| Option | Lost host, p99 | Failover on 4 rings, p99; sound streams good |
|---|---|---|
| As the most urgent prefill | 9.5 s | 6.4 s; 100% |
| ... with resumed streams resting four rounds in five | 9.1 s | |
| Back to back in the decode lane, 2,048 rows a step | 8.2 s | 5.5 s; 86% |
| **... in steps of the square root of rows × fixed cost ÷ a row's trip** | 8.1 s | 5.2 s; 90% |

The square root minimises fixed costs plus the last trip, and makes a lone replay harmless, so one rule serves both
cases. The price is the last column: in a failover a tenth of the sound streams miss their mean gap. With several
tenants the first row applies as soon as one has no replay left, since its streams need their rounds. Resting gained
too little there to keep.

## On hosts with jitter

Real runs through a reload were far worse than the model, on 0.5.0 too. Their rounds had 10 to 16 ms of overhead where
the model had 4, and the planner had been tuned on the quiet one. With `jitter_ms=0.45` the model behaves like those
machines. Each line adds to the one before, at 4,310 offered:

| Change | Good |
|---|---|
| The new admission alone | 80% |
| Half a round of spare prefill in the ring, not a whole one | 84% |
| A late prompt lets others pass for all of `queue_s`, not three quarters | 85% |
| The next round waits for half of a microbatch's lag, not all of it. With none it is 76% | 90% |

Doubting the forecast of a trip by 0.3 in place of 0.1 gained 3 points alone and nothing beside the last line, so it was
left. On the quiet model none of these loses anything. Real runs neither confirm nor refute the second and last lines:
in ten short pairs, mostly below the knee and with that doubt, the median gap was about 1 ms longer with them. But
whichever ran first on a machine was the slower, and more often that was the new code. Letting prefill overrun the forecast by 1.3 ms lost 5 points. A third prefill
step a round traded late prompts for refusals. Margins, tapers and batch sizes gained nothing.

## Wrong guesses

- **That an overloaded tenant should get what its prompt's own slack allows.** Long prompts have more, so only they got
  in, and real overload gave 2,900 tokens/s for 4,100. A flat round and a half is better, and needs no estimate.
- **That a deferred prompt may simply wait.** Behind a crowd of streams it waited 48 s and was refused after all. It is
  now refused once its tenant has started nothing for `queue_s`.
- **That resting leaves a gap for prefill.** Some rounds have none, and a real small tenant was refused once. Its short
  prompts now ride in the microbatches.
- **That a small tenant needs only a shorter round.** Its streams then skip rounds until their deadlines are used up, and
  80 to 95% were good in real runs. With the deadlines themselves 3.5% shorter, all 120 requests were.
- **That a replay is over when its rows are back.** It leaves the streams spread round the ring. A new head took their
  closing up for 75 ms of overhead, saw no room for prefill, and refused a few prompts. Ten rounds are now left untimed.
- **That a placement which drains through a slow host needs only its own timetable.** Stages stood idle between its widely
  spread microbatches, and the new placement starved. With no forecast on them, real trouble fell from 45 to 10 s.
- **That a wrong cost only costs time.** On starved machines a ring stopped until its streams were called stalled. The likely cause: a link
  that has been stuck is taken to be very slow, the round's wait follows from that, and nothing is sent that could
  correct it. Two such waits were reproduced on the model: a hold for prefill that could not start, and a wait for a
  microbatch that was lost. Each now has a limit that rests on no estimate.

## Found afterwards, on starved cores

The independent check found two faults that no model run had.

- **A ring that stopped.** Noise gave one stage a large fixed cost and almost none for a row. The planner took their
  ratio as the size of an efficient microbatch, and set an inter-token target of 105 s. The first guess was a poisoned
  link cost, which gave two other wedges on the model, and bounds on every wait. The cure was to take the largest row
  cost of any stage. A stage's own floor under its row cost would still have allowed rounds of seconds.
- **A prompt that waited for ever.** What a gateway had held through a recovery could not be refused, so on a ring that
  stayed overloaded it had no token and no error for over 120 s. It is now refused after `stall_s`.

## Begun answers that were silent for minutes

The [tenth check](../reviews/tenth-check.md) moved the head of an overloaded ring, and 189 begun streams had no token for 120 s.
`experiments/silent_replays.py` shows the same on the head's cores, with a ring of 1,000 or 2,500 rows/s. There were two causes:

- Replays left the timetable only while *every* tenant had some. Once the smallest was done, the rest had only the time
  that streams left, and each replay added a stream. The last waited for most other answers to end.
- A replay step needs fewer than two decode steps for each stage in the ring. A crowded round alone can have that many.

Replays now also leave the timetable once one has been silent for half of `stall_s`, and a round's microbatches count for
at most half of the places. Seconds until the last answer resumed, with one seed:

| Case | Its rows at top speed | Before | Resting instead | Large steps | Short steps (now) |
|---|---|---|---|---|---|
| `three`: 2,400 answers of three tenants | 93 | 394 | 630 | 152 | 224 |
| `slow`: 830 answers on the slower ring | 82 | 359 | 280 | 172 | 230 |
| `streams`: 2,400 of one tenant, beside a small one | 93 | 301 | 329 | 133 | 171 |
| `one`: the same, alone | 93 | 124 | 101 | 124 | 124 |
| `others`: 800, while two other tenants flood | 32 | 257 | 72 | 142 | 204 |
| `cache`: 800, more than the cache holds | 32 | 242 | 128 | 252 | 148 |

The first guess was to keep the rounds, and rest 96% of the streams of a tenant that is 10 s behind. That was worse in the
largest cases, left resumed streams silent for up to 56 s more, and refused most of a small tenant's prompts.

Replays do not go ahead of other tenants' prompts, since promise 4 gives those an equal share. That is the wait in `others`.
Shortest first was no cause here, but let each later loss pass a long replay again, so the order now counts silence too.
The check's own case was not run again.

### Large replay steps took other tenants' share

A review of the large steps found four faults, on four stages that run 2,500 rows/s:

- They took only the prompts that were owed a turn, so a tenant with many streams got no prefill.
- That tenant's streams were made to rest, though the replays had slowed them. That held its prompts back too.
- Two large steps for each stage made every trip last a second.
- A replay that only waited for room in the cache still displaced the rounds.

Beside a tenant with no replays, steps now last 4.5 fixed costs, each stage has one, and no round queues behind them.
The replaying tenants' streams get an eighth of a step. Shorter steps alone did not do: rounds full of resumed streams
went between them, gaps stayed at 0.2 to 0.7 s, and replays were too slow for two tests.

| The other tenant | Large steps | First two faults and the last fixed | Now |
|---|---|---|---|
| 2 prompts/s beside 150 replays of 1,500 rows: median first token | 45 s, 30 of 119 refused | 2.3 s | 0.3 s, none refused |
| The same, if the replays' answers have 70 tokens | 17 s | 2.3 s | 0.3 s |
| 1 prompt/s beside 900 replays of 150 rows: good answers of 50 (44 with rounds only) | 0 | 0 | 50 |
| Beside one replay that waits for room: good answers of 133 (79 with rounds only) | 60 | 79 | 79 |

The replays pay for it. The last of the 900 resumes after 102 s, against 83 s with large steps and 140 s with rounds only.
In four cases of the first table it is 29 to 47% later than with large steps, and a resumed stream pauses for up to 10 s.
Those cases have 12 stages, where a trip of such steps exceeds 0.2 s: the other tenants have almost no good answers there.
The two constants were tried at one value each, with one seed, and only on the model of a ring.
