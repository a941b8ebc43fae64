# The finds of 0.8.0 and 0.10.0, run again

A model that wrote none of ringserve ran the 114 scripts that earlier testers, also models, had written for 0.8.0 and 0.10.0.
It ran each at 5f66272b, and again at 44a4f027. Both are 0.14.0. The scripts are not kept here, but
[this patch](earlier-finds-again.patch) has every change that was made to them.

| Outcome, at both commits | Scripts |
|---|---|
| Passes unchanged | 95 |
| Passes with an adaptation | 19 |
| Shows its bug | 0 |
| Skipped | 0 |

Each script ran on real processes, in a network namespace with no way out, and up to seven shared six cores. Those of `stress` had
three cores each. At 5f66272b, 17 further triggers that the scripts offer as options passed too, and so did the adapted scripts'
controls, but for [two faults of the scripts](#faults-of-the-adapted-scripts). No adapted script was run on an old release
to see it fail.

## The adapted scripts

"Unchanged" is the exit status without the adaptation: 1 claims the bug, and 2 is a failure of the harness. An **empty 0** passed
only because a command was refused for another reason. A dash means that the script needs Patroni or a removed option, and
was not tried unchanged.

| Script | Unchanged | Adaptation | What it then saw |
|---|---|---|---|
| `bills/fast-clock-deletes-key-log` | 2 | Key logs are gone. The loader's disk is wiped as before, with no `recover` | The resend got 410 |
| `bills/late-log-is-never-billed` | 2 | The lost machine joins last, since it had two of the three copy holders | All 48 tokens were billed, with no gap |
| `commands/refused-load-replaces-the-password` | 2 | The manifest is made from a local folder | The stale load changed nothing, and the move met no 401 |
| `deploy/rotation-leaves-store-open` | - | etcd in place of PostgreSQL, with three loaders | The copy opened all three members before the rotations, and none after |
| `loader/check-deletes-a-loads-download` | 2 | Manifests are published | The load succeeded |
| `operator/recover-guard-reads-old-journal` | Empty 0 | The holders' copies are destroyed too, so that there is something to recover | "The newest live generation is 2, not 1; nothing was changed" |
| `operator/restored-halts-another-store` | Empty 0 | `recover --restored` is gone. Every folder is put back with no command, and the next load must have a new number | The number jumped to the Unix time |
| `outside/damaged-download-becomes-the-model` | 2 | A manifest is published. `check` no longer keeps a URL's weights, so only `--hub` has a copy to damage | The damaged copy was replaced, and 10 of 10 answers were right |
| `outside/grown-file-is-never-mended` | 2 | The host now copies its share, so both copies of the file are edited | The model answered after 1 s |
| `outside/republished-model-is-loaded-half-and-half` | Empty 0 | Both versions have manifests | The load was refused, naming the changed shard |
| `outside/short-outage-ends-the-download` | 2 | A manifest is published, and the first large range is cut | The load rode out the 5 s |
| `outside/readable-netrc-is-ignored` (0.10.0) | 1, for want of a manifest | A manifest is published | The file was used |
| `store/full-primary-is-never-replaced` | - | etcd's leader in place of the primary | Keys and a load worked 10 s after its disk filled |
| `store/stalled-primary-is-never-replaced` | - | The same | They worked 9 s after its disk froze |
| `store/restarted-primary-confirms-alone` | - | The same | The lone member confirmed no load and no key |
| `store/stopped-store-needs-its-last-primary` | - | The same. A load must work too, since `unload` needs no quorum | Both worked 3 s after the start with an empty disk |
| `store/old-dump-cannot-be-restored-after-upgrade` | - | No `recover --restored`. A dump of 0.7.0 goes over the converted database, and a load must work | `pg_restore` and the load exited with 0 |
| `store/recover-plan-stops-all-for-a-drained-ring` | - | The holders' copies are destroyed too. Without that it was an empty 0 | It was refused for the drained ring, and serving went on |
| `stress/head-never-corrects-its-hop-time` (0.10.0) | 2 | The estimate that it planted is gone with the old schedule. It plants tripled stage costs and a handover of 263 ms | After 30 s, 52 of 52 requests were good |

The figures are from 5f66272b. Of the unchanged passes, two deserve a note:

- `stress/ring-stays-slow-after-a-cpu-shortage` showed its bug in only one run of three on 0.10.0, so two passes prove little.
- `stress/refusals-wait-in-the-parse-queue` had 1 of 49,164 refusals take over 10 s, where 0.10.0 had 3,378. That one took 36 s.
  At 44a4f027 the longest took 4 s. Both times, first tokens were on time again only 30 s after the crowd had gone.

### Faults of the adapted scripts

- The control of `restarted-primary-confirms-alone` claimed that `history` had lost generation 2. There never was one, since numbers jump
  to the Unix time after two members stop together. It now looks for the number that `load --json` gave, and finds it.
- `rotation-leaves-store-open` had its model on only one of the three loaders, so its control's load failed when another led. Each now has it.
- The same script, at 44a4f027, once failed an added check that all three members take the new certificate. It asked at one instant,
  and members restart in turn after a step: the next run saw one away for a moment. It now tries both certificates for 60 s, and the old
  one must never work.

Another model read the first and the last of these corrections, and found them as strict.

## The five finds on the live page

These had no scripts. Each was played once at 5f66272b on the stand-in, and read from `status --json`, which has the page's figures.

| Find | At 0.10.0 | Now | Test |
|---|---|---|---|
| 1. Capacity, with a small cache that refuses requests | 50 to 64% | Fixed: 86 to 100%, by the cache | `test_a_cache_that_running_answers_will_fill_is_reported_as_the_bottleneck` |
| 2. Capacity, with a canary at 50% on full hosts | 50%, and no problem | **Narrowed:** 79 to 82% while half of the requests are refused, which `status` reports. With no canary it read 96 to 105%. Two models were not tried | `test_a_rings_reported_use_counts_the_other_generation_on_its_devices` |
| 3. The time left in a reload of 21 rings | 9 min with 28 s to go | Fixed after the first 10 s of 51: it falls, and is 1 to 14 s too high. Before that it said 1 to 68 s | `test_the_time_left_of_a_reload_ring_by_ring_follows_its_pace` |
| 4. A slow canary's baseline, with four gateways | Included its harm | Fixed: 0 of 91 requests were late, against 100 of 124 beside the canary | `test_it_is_from_before_the_load_though_this_gateway_used_the_canary_late` |
| 5. A second canary's baseline | Included the first one's harm | **Narrowed:** 6 of 158 were late, and the p95 of first tokens was 0.33 s, where it had been 0.04 | `test_it_leaves_out_the_harm_of_an_earlier_canary` |

By reading, the cause in 5 is that `protocol/traffic.py` files a request under the time of its end. So a request that ran beside the first
canary, and outlived it, counts as having run alone. The cause in 2 was not traced. Neither changes an answer or a bill, and neither was fixed.

Of the seven smaller points, the hidden tab's title, the folded rings' names and the search for a lone model have tests in a browser,
which passed. By reading, the labels of a mirror with no standby and of staged bytes now explain themselves, and a gateway's
restart still drops its part of a baseline without a word. The note on a returned host that another model uses was not checked.
