# Refusing early, and sharing a ring among tenants

> Partly overturned: [admission](admission.md) replaces when to shed, and how resting rises and falls.

Unless they say otherwise, figures are from `experiments/schedule_cores.py`: real cores on a model of
10 Gbit/s links, chat, three or four seeds. The planner changed between some of the comparisons, so
compare only within a table. Its knee is near a nominal 5,100 tokens/s.

## The order of prompts

| Good requests | At the knee | 4,800 through a reload |
|---|---|---|
| Least laxity, taking turns within a prompt | 97.4% | 94.3% |
| Earliest deadline, each prompt run to its end | 98.8% | 95.8% |
| The same, and when one will be late, push back the longest (Moore and Hodgson) | 98.8% | 95.6% |

The last was expected to win, since one long prompt frees the time of ten short ones. It gained nothing,
and cost prompts over 2,000 tokens 2.4 points through a reload. Earliest deadline alone made 26% of long
prompts and 8% of short ones late in a passing overload. Allowing for a prompt's whole prefill time gave
5% and 18%. The rank allows for half.

A prompt that will be late steps back. Such prompts could then be refused at `queue_s` although their
plain turn had come long before. Bringing them forward by the length of the queue cured that, but cost 1.4
points at the knee and 4 past it: the share that is late is the backlog over the time that each waits.
They now wait as long as before, and that time does not count against them.

## When to shed

Refusing only at 80% of `queue_s` lets the queue stand at 8 s, and then nearly all prompts are late. But
three kinds of queue must be left alone: a burst, the backlog of a reload, and a fixed set of clients. The
last stands for ever, and refusing gains its clients nothing.

| At 6,200 tokens/s, shed when | Good | What went wrong |
|---|---|---|
| The queue has overflowed for 2 s | 54% | It takes 40 s to get there |
| It has risen four times running, 2 s apart | 76% | A fixed set of clients does that by chance |
| It has risen by 7% three times running | 68 to 81% | A creep of 0.1 s a second escapes it |
| **It has stood for 10 s, and grown by 0.5 s** | 81% | Chosen, beside the first rule |

At the knee 98.8% of 4,868 offered tokens/s were good, and a fifth past it 80.8% of 5,772. That is 97% as
much good work. Shedding refuses 0.3 to 0.5% at the knee, and the good share there is the same without it.

The wait that an overloaded tenant is allowed is a control loop, since the slack of a first token depends
on a transit time that the planner only estimates. A first version shortened it when a first token came
late. Late prompts step back for 7 s, so the news came too late and the wait grew without bound: 56% good.
It now reacts to the step back itself. Letting the wait grow back in 12 s left a new creep every minute.

## A small tenant beside 2,500 long streams

`ringserve bench tenant --link 10`, on real processes, one or two runs each:

| | The small tenant's good share | All tokens/s |
|---|---|---|
| Its streams go first in each microbatch | 23 to 41% | 7,800 |
| And admission caps streams by the measured costs | 0% | 7,750 |
| **The flood's streams take turns to rest** | 87 to 98% | 5,750 to 5,960 |
| **And beside a flood, deadlines advance by 97% of the target** | 97% | 6,720 |

Priority is no help, because all streams share one period, and the planner lengthens that for everyone.
The cap was wrong in the way that a model is: costs without the hops promised 2,100 streams where about
1,500 fit, and the hops cannot be measured before the burst that they should limit. Resting needs no
estimate. It takes streams out until the planner has room again.

Beside 60 prompts of 30,000 tokens, none of the small tenant's requests is refused, and 86 to 92% are good.
The others miss the mean gap by up to 9 ms. Advancing deadlines by 94% did not help, on a busy machine. A
short answer cannot make up its first wait for a round, which is the likely cause.

Running streams cannot be ended to make room among `sessions`, and holding some back for a tenant that may
never come would shrink every ring. So a tenant below its share may exceed the limit by a quarter.
