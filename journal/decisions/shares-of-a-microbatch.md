# A light tenant has its share of each microbatch

The problem: beside another tenant's flood of streams, a light tenant's first tokens took 3 to 4 s, and one that asked for a third of
the ring was refused. A trace showed three causes.

- Streams made room only a tick and a round after a prompt had come. Prefill steps then need 1.4 s of the 2 s to go round.
- The room was taken back once the rows had left the head, although eleven stages still needed it. One prompt took 7.7 s.
- Shares were counted in rows. A row of decode costs about twice one of prefill, so half of the rows was a third of the time.

Figures are from `tests/schedule/model_ring.py`, one seed each. The slow ring has `row_us = 40` and 300 streams.

| Design | Slow ring, prompts of 400: first tokens | 100 streams of 100,000 tokens, 5,000 rows/s: good of 50 |
|---|---|---|
| Before | 3.3 to 4.0 s | 34 |
| Keep the room until the rows are back, alone | 2.4 to 2.9 s | 15 |
| Prompts ride in their tenant's share of each microbatch | 0.7 to 0.8 s | 49 |
| ... once streams take two thirds of a round, and admission knows it | 0.8 s | 50 |

Riding reads only about 5,500 rows/s on the Tessaly ring, so a queue that it would not read in time still goes in prefill steps.
Their room is kept until the rows are back, and is a share of time. That last change alone ended the refusals: at 8,000 rows/s
beside contexts of 128,000 tokens, 87 of 240 were refused before, 83 with riding, and none with shares of time.
We had guessed that the refusals came from long contexts. The slow ring with short ones refused 8 of 80 too.

On real processes and 2 cores, the slow ring's small tenant with prompts of 400 went from 0 to 15 good of 15. All streams together
got 894 tokens/s for 958.

## What is left

A tenant that asks for more than riding carries, about a quarter of the ring, alternates between the lanes. 9 to 15% of its first tokens are
then late, by up to 30 s, and none is refused. One run with 3,000 long contexts queued had 21% late at 5,000 rows/s, for 49%.
Changing lanes at half the queue made single prompts of 1,000 late on the slow ring. Using both lanes at once left 4% late in the
best case, but charged the flood twice.
