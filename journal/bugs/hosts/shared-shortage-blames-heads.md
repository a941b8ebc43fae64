# A shortage of processor time that all hosts shared was blamed on the heads

Found by an independent tester, a model: `stress`, `k7-shared-cpu-shortage-blames-every-head.py`. The fleet's runs had spent standbys in the same way.

Beside 70 busy loops, heads were moved one after another, also after the shortage. A head has the most work, so it stops first, beside neighbours that
seem sound. Its stops then counted for ten minutes.

The kernel's own figures tell the cases apart. These are an agent's time running and time waiting for a processor, from one run:

| | Head | Other hosts |
|---|---|---|
| Ten hosts on one core | 9%, 13% | 4%, 7% |
| Beside 70 busy loops | 1.1%, 98% | 0.7%, 50% |

- An agent now says when it waits six times as long as it runs. Among such hosts only a stop of 10 s counts.
- Stalls are forgiven once they have ended, and the heads of all rings are compared.
- A move of a head that did not help is not repeated.

The script had no move and cut no answer. The first version still began 18 moves and called them off. Short stops now begin none.

`experiments/starved_fleet.py` has ten rings of three hosts on three cores, beside 150 busy loops and a crowd for 60 s, with a reload and one host killed. In both
runs no sound ring moved, no begun answer was cut, and all requests were good again about 30 s after the shortage. The killed host was suspected within 6 s,
but replaced only after 31 s, once the shortage was over. We guessed that the moves which were called off had kept the standbys busy. Without them it still
took about 27 s. The first run's log shows a standby's dials failing, and a standby with no links is given up after 10 s. That has [its own entry](starved-standby-is-given-up.md).

Tests: `tests/health/test_shared_shortages.py`. None uses real processes, since busy loops would starve the other tests.

**Cost.** While most of a ring is starved, and for 15 s after, a dead host takes 10 s to replace, and a slow or flapping one stays. Two heads in a row that
really both keep stalling, or most rings' heads at once, are shown as sick but need a `replace`. A kernel without `schedstat` gets only the last two rules.
