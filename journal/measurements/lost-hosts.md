# Hosts lost in a slow reload, and other losses again

`ringserve bench fault --tail 5`, with chat at `--rate 3250`, on 7 cores of a machine whose other cores were busy. Under 1% was stolen, no answer was wrong, and no stream
was lost. Every run at full load is listed. A is `f071877a`, and B is `088ffb52`.

| Fault | Code | Seed | Offered | Median gap, s | p99 gap, s | Trouble, s | Refused | Aim: gap; trouble |
|---|---|---|---|---|---|---|---|---|
| `lose-host-staging --load-s 120` | A | 8150 | 2,995 | 4.3 | 10.5 | **50** | 0 | 15; 30 |
| `lose-host-placing --load-s 120` | A | 8160 | 2,875 | 4.9 | 12.3 | 15 | 484 | 15; 30 |
| `lose-host-draining --load-s 120` | A | 8170 | 3,077 | 5.4 | 14.3 | 20 | 0 | 15; 30 |
| `lose-second-host` | A | 8170 | 2,984 | 15.8 | **27.7** | **70** | 0 | 25; 40 |
| `lose-second-host` | B | 8170 | 3,010 | 15.6 | **27.7** | 30 | 0 | 25; 40 |
| The same, [shedding](../decisions/slow-recoveries.md) | B | 8170 | 3,101 | 15.7 | **27.5** | 30 | 236 | 25; 40 |
| `lose-host-long` | A | 8160 | 60 agents | 17.3 | **41.6** | 40 | 57 | 20; 40 |
| `lose-host --window 22` | B | 9110 | 2,625 | 4.2 | 9.8 | 10 | 0 | 11; 15 |
| `lose-host --window 22` | `10161ba` | 9110 | 2,638 | 4.1 | 9.5 | 15 | 0 | 11; 15 |
| `slow-link --window 55` | B | 9130 | 2,730 | 0.4 | 0.5 | 10 | 0 | 11; 15 |

- The staging run was well after 10 s. Its 50 s come from one later span, during the drain, with 85 good requests of 90. Four of the five were late by under 0.05 s.
- The placing run's refusals all came 150 s or more after the fault, past the scored window, while simulations and tests shared its cores.
- Simulations shared the cores of `lose-host-long` during its fault, so its figures are doubtful.
- Before these, each kind of loss in a reload ran once at `--load-s 6 --rate 400`, with a p99 gap of 2.4 to 3.1 s and 5 s of trouble.

## Has one lost host become dearer?

Another machine had given 11.5 to 12.7 s for `lose-host`, and 35 to 55 s of trouble for `slow-link`. The last three runs above repeat one seed of each, and show neither.
Both releases found 165,000 mirrored rows, where a link at its full speed would give 209,000.

Over seven simulated seeds, the mirror's old and new rankings both gave a mean p99 gap of 8.6 to 8.7 s. `--rate 3000`, nearer to what earlier figures had, gave 7.7 s. So the rate explains one second.
The mirror follows the links' timed speed, and so the machine's, which may explain the rest. That was not confirmed.
After the slow link's move, median first tokens took 0.7 to 1.5 s instead of 0.5 for the rest of the window, so a slower machine has little margin.
