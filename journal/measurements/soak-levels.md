# Why the soaks failed, and what a soak now bounds

Both soaks of 0.5.0 kept all five promises and still ended in a failed verdict
([figures](figures-of-0.5.0.md#soaks)). A soak that always fails finds no leak, because nobody reads it.

## What grew

The second of those soaks lowered the usage logs' limit to 1 MiB a node. Its disk still rose by 0.9 MiB in
the last quarter, and that was left untraced. So a 20-minute soak of 0.5.0 was repeated, with the size of
every file taken every 10 s. It had 33,758 answers.

| KiB | 10 min | 15 min | 20 min |
|---|---|---|---|
| Usage log of each of the two heads' hosts | 3,200 | 4,800 | 6,400 |
| Usage log of the gateway | 3,124 | 4,704 | 6,236 |
| Usage logs of the three other hosts, together | 1,096 | 1,644 | 2,172 |
| Usage log of the spare | 76 | 144 | 184 |

The ledger stayed within 20 KiB of 6,324 once `usage --keep` bound it. Records, spare records and SQLite's
write-ahead logs were level, and the journal and the nodes' logs were about 100 KiB each.

The hosts that are no head write a ninth as much as a head's. In 30 minutes they barely reach 1 MiB, so
that limit did not bind them. With the spare they add 2 KiB a second, which is 0.9 MiB in a quarter of 450 s:
the amount that was missing. It was no leak.

## Options

| Option | Verdict |
|---|---|
| Run until the default bounds are reached | 35 days for the logs |
| Leave the usage logs and the gateway's memory out of the verdict | It would hide a real leak in either |
| Draw the conversations from a small pool | It needs no setting, but hides any leak that grows by conversation |
| **Lower the bounds, so that every node meets them early** | Chosen. It also exercises the code that trims |

The soak gives its nodes 256 KiB of usage log and 2,048 conversations. For that, a log's segments end at an
eighth of its limit, and a gateway reads `RINGSERVE_CONVERSATIONS`.

## Result

One soak of 25 minutes passed, with 39,858 answers, on a machine whose load went from 170 to 16. The two
bounds were set in the source for that run, to the same values.

| MiB, by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Disk | 23.7 | 27.8 | 29.5 | 29.8 |
| Gateway | 30.7 | 31.8 | 32.3 | 32.7 |
| Seven agents | 126.8 | 130.4 | 134.8 | 136.8 |

The agents' last rise is 1.5% where 2% is allowed, and was 0.7% in the soak of 0.5.0 above. It is slowing, but
one run cannot show that it stops.

## With the default bounds

`journal/experiments/soak_memory.py` sent 654,000 small requests in 56 minutes to one ring of two hosts, early in the work on 0.12.0. Each
conversation was new and had two turns, one request in twenty had an idempotency key, and a reload began every two minutes. None failed.

| MiB of anonymous memory, after so many thousand requests | 22 | 114 | 209 | 311 | 432 | 532 | 654 |
|---|---|---|---|---|---|---|---|
| The ledger | 59 | 100 | 124 | 126 | 127 | 126 | 129 |
| The loader | 51 | 52 | 51 | 54 | 56 | 57 | 56 |
| The gateway | 51 | 77 | 95 | 108 | 116 | 119 | 125 |
| The head's agent | 77 | 114 | 138 | 193 | 192 | 191 | 203 |
| The other agent | 38 | 38 | 38 | 40 | 39 | 42 | 41 |

- **The ledger levels off** once SQLite's cache of 64 MiB is full.
- The loader grew by 5 MiB. Its cache of keys may grow to 64 MiB, and this run bound too few keys to fill it.
- **The gateway stayed between 119 and 126 MiB from 450,000 requests on.** Its tables of conversations and of answers each hold up to 262,144
  entries, and the first fills at about 520,000 requests. One run so little past that point cannot rule out a slow leak.
- The head's agent follows the number of blocks that a generation has cached, it seems, since it rose whenever the requests came faster. That was not traced.
