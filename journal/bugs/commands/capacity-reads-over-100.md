# A ring's use read over 100% while every answer was on time

Found by an independent tester, a model: `page`, find 3, and K51.

**How it showed.** On three small stages, the figure jumped between 62% and 171% as the load rose, with nothing late.
Beside a slow canary, the same hosts read 26% and 132%.

**Cause.** The head learns how much slower prefill goes round than its costs explain, and the figure assumed that slowness of a full ring too.
On a ring with time to spare it was 1.4 to 3, and at capacity 1.1. Each generation also priced all the hosts' tokens at its own cost.

**Fix.** The figure keeps only as much slowness as decode meets too. Each generation's part of the tokens is priced at its own cost.

| Requests/s, in the model of a ring | 2 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 39% | 101% | 105% | 85% | 108% | 168% | 120% | 113% | 110% |
| A wrong guess: leave out what decode takes beyond its need | 23% | 52% | 66% | 72% | 96% | 168% | 120% | 113% | 110% |
| After | 23% | 48% | 59% | 72% | 82% | 94% | 105% | 113% | 110% |
| On time | 100% | 100% | 100% | 100% | 100% | 100% | 100% | 100% | 75% |

These requests came at even intervals. The figure leaves a fifth of prefill's time for random arrivals, so even ones are on time a little past 100%.

**Tests.** `tests/schedule/test_reported_use.py`.

**Cost.** Gateways balance by this figure, and now see more room on a quiet ring.
