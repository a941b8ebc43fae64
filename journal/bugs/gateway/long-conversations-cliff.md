# Long conversations fell from 90% good to under 20%, with no fault

Ten rings of 0.10.0 ran near their capacity, with contexts of 4,000 to 7,000 tokens and clients that retry. Their good share
fell to 11-18%, while cached tokens fell from 80% to 51%.

## The cause

The gateway moved a later turn away from its cache if another ring's queue was much shorter, and after any refusal. A moved
turn costs its whole context, which is about seven turns of rows. That makes the new ring late, so its own later turns move
too. Near capacity each move causes more than one further move, and the cell spends its time reading contexts again.

`journal/experiments/long_conversations.py` shows it on ten light rings that read 1,000 rows a second. Each conversation has
eight turns that add 700 tokens. Each line is one run.

| Conversations a second | Good at 60, 150, 210, 240 and 270 s | Turns that lost their cache, at worst | Share of all rows that were read again |
|---|---|---|---|
| 1.0 | 86, 87, 83, 83, 81% | 4% | 6% |
| 1.25 | 84, 73, 65, 51, **36%** | 22% | 32% |
| 1.25, and only its home takes a conversation | 82, 77, 81, 82, **77%** | 0% | 0% |

The last line changes nothing in the heads or the caches, and has no slide. So neither eviction nor admission is needed to explain it.
The run ended before the slide had reached 20%. The first guess had been that refused turns forget their home. That bug was
real, but a refusal is only one of the two reasons for a move.

## The fix

Routing by strain moves a later turn only to a ring that has room for it, and a refused turn keeps its home.
