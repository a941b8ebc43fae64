# The final record of the new features

A language model made this record for issue 76. It wrote none of the product. Clients recorded what they sent and got while nodes
failed, and the judge of [tests/record](../../tests/record/README.md) checked every answer against an independent stand-in, or against
`ringserve reference`, and every bill against the record. The machine was crowded, so no time here is a benchmark.

**No run showed a wrong, repeated or skipped token, a second answer or a wrong bill.** One misleading message was found and fixed.
The runs on `a3575ea0` came after the last change to the serving code, and all of them were clean.

## Runs

Each [script](final-record-of-features) needs root, and takes a new folder and a fresh seed:

```sh
PYTHONPATH=. python journal/reviews/final-record-of-features/replays.py /tmp/run $RANDOM
```

| Script | What happens |
|---|---|
| `replays.py` | Four rings, no standby and three gateways. A host is killed, paused and cut for 6 s, and paused, cut, muted and deafened for under 2 s. A ring and a gateway are killed, paused and cut together. A gateway dies just after it has moved a ring's streams. A host sleeps in a reload |
| `flex.py` | Two rings and a standby on etcd. A flex tenant and a `batch` of 1,500 lines run beside chat. A reload, a killed host and a killed `batch` follow. In a second reload, the leader's machine dies with a host, one gateway is killed and one is stopped. Three keys have limits |
| `upgrades.py rolling` | 0.13.0 (`4a802f25`) to this release, back, and forward again, by hand in the guide's order. Half way, a host is killed and new weights are loaded |
| `upgrades.py stopped` | Every node of `c4cf386d` stops under load, and this release starts on its data |
| `deploy.py` | The same three moves by `deploy upgrade`, on the machines of tests/upgrade |
| `real.py` | SmolLM2-135M in BF16 with flex work, and three sets of weights. Stages are killed, also in a reload. Three nodes' credentials are cut short in five ways, each across a restart of the loader, and then rewritten |

| Run on `a3575ea0` | Seed | Requests | Whole answers | Bills checked |
|---|---|---|---|---|
| `replays.py` | 10145 | 3,381 | 2,792 | 2,514 |
| `flex.py` | 14035 | 3,586 | 2,863 | 2,677 |
| | 25276 | 3,070 | 2,518 | 2,406 |
| `upgrades.py rolling etcd 2` | 31925 | 3,345 | 2,316 | 2,110 |
| `upgrades.py rolling postgres 1` | 27699 | 1,357 | 866 | 800 |
| `upgrades.py stopped default 1` | 31769 | 675 | 497 | 446 |
| `upgrades.py stopped postgres 1` | 27191 | 670 | 481 | 434 |
| `deploy.py 2` | 15015 | 1,613 | 1,311 | 1,311 |
| `deploy.py 1` | 3973 | 1,138 | 856 | 856 |
| All | | 18,835 | 14,500 | 13,554 |

| Earlier run | Commit | Seed | Requests | Whole answers | Bills checked | Result |
|---|---|---|---|---|---|---|
| `replays.py` | `5f66272b` | 8565 | 3,679 | 2,976 | 2,625 | Clean |
| | `37fe2d4a` | 17502 | 2,854 | 2,320 | 2,108 | Clean |
| `flex.py` | `5f66272b` | 7053 | 4,724 | 3,873 | 3,534 | [Three mistakes of the script](#runs-that-were-not-clean) |
| | `92c28b74` | 24453 | 3,869 | 3,056 | 2,846 | Clean |
| | `37fe2d4a` | 16505 | 4,133 | 3,230 | 2,970 | Clean |
| `upgrades.py rolling etcd 2` | `5f66272b` | 22925 | 2,616 | 1,905 | 1,744 | Clean |
| `upgrades.py rolling postgres 1` | `37fe2d4a` | 15359 | 2,489 | 1,566 | 1,398 | Clean |
| `upgrades.py stopped default 1` | `5f66272b` | 24136 | 648 | 457 | 422 | Clean |
| `upgrades.py stopped postgres 1` | `37fe2d4a` | 17781 | 586 | | 181 | [A mistake of the script](#runs-that-were-not-clean) |
| | `eb329ae9` | 140 | 742 | 541 | 493 | Clean |
| `deploy.py 2` | `92c28b74` | 438 | 1,701 | 1,392 | 1,392 | Clean |
| `deploy.py 1` | `eb329ae9` | 31404 | 1,141 | 865 | 865 | Clean |
| `real.py`, at a third of the rate | `5f66272b` | 12767 | 45 | 33 | 25 | Clean |
| `real.py` | `92c28b74` | 11299 | 957 | 680 | 561 | [Four clients gave up](#runs-that-were-not-clean) |

Most other requests are resends after a key's generation has retired, which must get a 410, or met a gateway that was down.
The clients have no balancer, and all but the official ones give up if a connection fails before the first event.

## Promises

The counts are of all runs.

| Promise | What the record shows |
|---|---|
| An early replay repeats, skips and bills nothing twice | Gateways left a ring early in 16 of 24 faults of one host. 2,015 bills have repeated rows, and each whole answer's bill has its exact tokens. 173 answers went on after losing their gateway. No stream was lost |
| Flex work waits, and is not refused or lost | Of 12,552 whole flex answers in `flex.py`, 7,500 were `batch` lines. **No new flex request was refused, and no flex stream was lost.** Eight lost their connection with the killed gateway after their 200. 846 met a gateway that was down, or died before their 200 |
| `batch` gives each line one output and one bill | Held for every line, through its own kill. Every bill has its tenant's tier |
| `batch` stops after 10 minutes with no service, and continues | With a dead ring it stopped after 15 minutes, since it counts only failed tries. No line became an error. The same command then gave 600 right lines and exact bills, in three runs, the last on `a3575ea0` |
| A key's limits hold | The tenant with a rate got 67 to 80% of its allowance, and 429s. The one with `sessions` got 429s. `models` gave a 403 on four APIs, and hid the model in `/metrics` |
| A rolling upgrade loses no stream | Held with one ring and two, on all three stores. No request got a 429 or 503 |
| Old data opens whole | The old release's bills, closed periods and loads stayed the same, and its keys got no second answer |
| A real model's answer is bit-identical | Texts and scores equalled `ringserve reference` in BF16. Of those answers, 452 were flex work |
| All builds of the kernel give the same bits | The AVX2, AVX-512 and AVX-512 BF16 builds gave the same scores for 466 tokens on an Intel Xeon |
| A node keeps its credential while the file is truncated | All nodes rejoined each time, and a reload ended meanwhile |
| It installs and serves | At `37bc310f` and `a3575ea0`: `scripts/start` in a fresh clone, `--replicated` with etcd 3.4.23, a wheel, and a `git+file://` URL, which also served SmolLM2. Each answer equalled the reference, SmolLM2's once it was given a seed |
| `scripts/test` passes in a fresh clone | At `a3575ea0`, on 10 cores and in 8 minutes with its install: the linters, and 6,209 tests. 407 were skipped, and 17 failed as expected |
| The tutorial works as written | Its commands gave its outputs, at `5f66272b` |

## Faults

- With a dead ring, `batch` said "cannot reach a gateway", though the gateway was up. `42747944` changed the message, and the last run showed the new one.

## Runs that were not clean

- **`flex.py`, seed 7053.** The script sent `max_tokens` to `/v1/responses`. The judge also knew neither that more choices than a tenant's
  `sessions` get a 400, nor that a returned host stands by for every ring that shared its stand-in. The manual states both. The script now
  excuses those two cases, and another model has read that change. At its request, the second was narrowed to hosts of the first plan's rings. It also moved the gateways' faults into the batch's time.
- **`real.py`, seed 11299.** The ring was overloaded. Four unstreamed flex requests for 200 to 400 tokens outlasted the clients' 240 s, which
  the judge calls a hang. The manual lets flex work wait for any time. Each had run rows, had then started over on newer weights, and was
  billed no token. The rule and the rate are unchanged.
- **`upgrades.py`, seed 17781.** The rig had begun to write `canaries` into its keys file, so the old gateways rightly refused to start.

## Not checked

- `real.py`, the kernel's builds and the tutorial on `a3575ea0`. There, SmolLM2 answered only one request.
- Separate machines, real systemd or ssh, and the pause that a stream sees.
- An upgrade from `c4cf386d` on its replicated store, which needs Patroni.
- The flex queue's limit of 8,192 requests, since the limit on open files could not be raised.
- That a tenant never exceeds its `sessions`. In one run it had at most 9 streams at once, where two rings allow 12.
- BF16 against any bound. Its scores were at most 0.15 from float32 in `transformers`.
- The kernel's plain build, which did not finish in 100 s, and any AMD processor.
