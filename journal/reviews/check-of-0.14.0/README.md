# A check of 0.13.0 and 0.14.0

A language model did this check, in half an hour. It wrote none of the product. It used the new features on clusters of real
processes, from the manual, and read the source to build its rig and to find causes. The machine was crowded, so no time here is a benchmark.

Plain HTTP clients recorded what they sent and got. Answers were compared with `ringserve reference`, and bills with `usage --by request`
and `--by tier`. **No run showed a wrong answer or a token billed twice.** All runs used the stand-in.
They began on 0.13.0 (`4a802f25`), and the last ones used `053c66cb`.

## Promises, and what was run

| Promise | What was run | Result |
|---|---|---|
| Flex answers and bills are exact, and name their tier | About 6,000 requests, flex and chat, streamed and not, keyed and not. Overlap, swap, rollback, a full cache, clients that leave, and a killed stage, agent, host and gateway | Held |
| Flex work waits for any time, and gets a 200 after 40 s | Waits of over two minutes behind chat, a queue, `sessions`, `cache_rows` and a rate. A drain, `replace`, `abort`, `drain_s`, `unload` and dead rings. OpenAI's client | Held, but see find 7 |
| Flex work takes only what chat leaves | A swap and an upgrade beside 1,500 queued requests | Finds 3 and 4 |
| The flex queue is bounded | 9,000 requests at one gateway. The excess got 429, chat went on, and `flex_requests` returned to 0 when the clients left | Held |
| Links survive faults | Several hundred resets, cuts, pauses and kills between three shaped hosts, with reloads beside them | Finds 1 and 2 |
| Links leak nothing | 1,100 resets in a row. Descriptors stayed at 61, and one agent gained one thread. An agent's memory swung between 110 and 225 MB, and its peaks still rose slightly | No leak of descriptors; memory is unsettled |
| The five promises | `drill --seed 359011 --seconds 240` on `654a0853` | Find 6 |
| An upgrade loses no request, and can be undone | 0.13.0 to 0.14.0 with one ring and two: a host that stays away, the way back, a killed command, a load at half way and killed hosts. Clients retried refused connections | All 3,323 requests were answered; but see find 4 |
| `batch` gives each line one output and one bill | Three endpoints, six encodings or line endings, 17 bad lines, 12 signals, a full disk, a replaced key, `--generation`, a reload and a stopping gateway | Held, but see find 8 |
| A key's `models`, `canaries` and `tokens_per_minute` hold | Five keys on six endpoints, six bad keys files, and rates over two gateways through restarts | Find 5 |
| A store of 0.12.0 opens whole | Eight exports, `history` and `plan show` were the same byte for byte, and two old keys got their answers | Held |

## Finds

| | Find | State |
|---|---|---|
| 1 | A reset while a link's sockets were joining crashed the agent, since `Link.socket` was `None` | Fixed in `093f05f3`. It did not recur in over 20 minutes of resets |
| 2 | Resets during a reload crashed the head's agent with `math domain error`. An empty span counted -1 rows of context, so the rows in flight were negative | Fixed in `103d1d43` and `5012d7fb`. The old code crashed in 2 of 6 runs, and an instrumented one confirmed the cause. One run of the new code passed |
| 3 | In a swap with one ring, 1,500 keyed flex requests all ran in the drain, and chat waited 157 s | Fixed in `a0c0ffe5`. The same run now gives 4.8 s |
| 4 | A stopping gateway waited 600 s for its flex queue, and then about 500 requests ended unanswered | Fixed in `a0c0ffe5`: it stopped in 4 s, and all resends were answered. A gateway of 0.13.0 still waits, so pause large batches for that upgrade |
| 5 | After a loader's restart, two gateways each allowed a tenant's whole rate | Fixed in `d4bbbad4`, and run again |
| 6 | The drill called promise 5 broken. Moves had put a whole ring on one host, whose disk then went back, and `usage` said that it was incomplete | The checker used the plan's hosts. Another reader fixed it in `c4354c76`, and the same history now passes |
| 7 | A flex stream that has begun ends after `stall_s` if its rings are dead, which is sooner than the manual said | The manual was corrected |
| 8 | `batch` exited with 0 for a gzip file, a JSON array or Windows-1252, though every line was an error | Changed in `5e023cb4`, and not run again |

Finds 1 and 2 are in release 0.13.0. These smaller ones were open when the check ended:

- **A resend can move a finished request to the flex tier.** Send a keyed request, give its tenant `tier = "flex"`, and resend it. The next period
  shows -9 default and 9 flex tokens. Final periods do not change. A request of 0.12.0 with the then ignored `service_tier` moves too. A client
  cannot do this by adding the field, which gets a 422.
- `batch --generation N` turns lines into errors once N begins to drain. The manual says that this happens when it retires.
- A key that is limited by `models` sees other models' names in `/metrics`.
- A gateway twice logged the error `a file could not be read again: OSError` as it exited in an upgrade.
- On a ring of one stage with a high `batch_ms`, two chat streams left flex work about 40 tokens a second in 0.13.0.

No script is kept, since the steps above show each open find.

## Not tried

- Real models, separate machines, and real systemd or ssh.
- PostgreSQL and the replicated store, in an upgrade or from 0.12.0. The old store had no `warming_rows`.
- A ring that runs two releases for more than a moment, and an upgrade to any commit after `654a0853`.
- The flex queue's limits of 8,192 requests and 128 MiB. The limit on open files came first, at 4,738.
- `batch` after 10 minutes with no service, or after a day.
