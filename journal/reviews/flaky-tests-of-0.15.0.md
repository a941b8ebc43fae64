# Tests that failed now and then, in 0.15.0

CI had refused a submission for [one hang](../bugs/hosts/a-cancelled-dial-leaves-its-link-open.md). A model that wrote none of these tests then looked for more, with 4 to 12 workers on two cores.

| Disturbance | Runs of tests | What it found |
|---|---|---|
| Workers paused for up to 0.8 s | About 2,500 | Nothing by itself. Reading found the default deadline of two property tests, and pauses then showed it |
| Nodes paused too, for up to 0.5 s | About 370 | One failure to find a slow stage |
| Threads, their sockets and their results up to 20 ms late, and workers that close late | About 7,000 | All the rest |

So late threads find far more than pauses do, and cost less. The tests had been written with pauses in mind.

| Test | Cause | What became of it |
|---|---|---|
| `test_merging_tombstones_forgets_none_and_invents_none` | Hypothesis fails an example that takes 0.2 s. It failed 4 of 15 paused runs | Every property test is seeded and untimed. `--hypothesis-profile default` draws fresh examples |
| `test_an_entry_that_can_never_fit_is_named_and_nothing_is_fenced` | It opened the old store before the failed conversion's thread had unlocked it. A loader just tries again | Its helper joins that thread |
| `test_a_chain_hears_of_its_first_hosts_failure_only_once_that_has_lasted` | The second host rightly lost patience if the first one's first try took 3 s | That host is deeper, and waits for 30 s. A test of the core holds the two times apart. It still fails without the fix that it guards |
| `test_a_flipped_bit_ends_the_link_and_voids_the_flag_of_its_rows` | A late proxy read the first padding together with rows, and flipped the padding, so no batch was announced | The flip waits for the header |
| `test_loaders_notice_that_every_disk_of_etcd_went_back`, and the test of a lost etcd | A loader that answers another after 1 s counts as away, and these scenes need all three in reach. A late answer was placed, and failed the first | Once all three are up, they wait for each other's answers |
| Nine cases in `test_fake_gateway.py` | [A bug in `bench`](../bugs/commands/bench-divides-by-an-empty-window.md) | Fixed there |

These were left as they are. Each failed only with several times more work than cores.

| Test | What is known |
|---|---|
| `test_800_streams_cross_a_reload_with_none_failed` | On two shared cores the gateway got 15% of one, its ticks were up to 0.8 s late, and it rightly answered `gateway_full` |
| `test_shards_together_open_the_conversations_of_one_client` | Its errors were not captured. It may have been the bug in `bench`, but its clients must also start within 15 s |
| `test_a_stream_goes_on_at_the_other_gateway_after_its_last_whole_event`, in Node | Seen once. Later reproduced and [fixed in the example](../bugs/clients/node-takes-its-own-pause-for-silence.md) |
| `test_a_sick_host_gives_way_to_the_standby_and_no_stream_is_lost`, with a slow stage | Seen once, while every host was starved and paused. Later reproduced with 8 and with 20 busy loops on its two cores: no move came in 60 s, and a log showed that the loader never compared the stages' costs. That is its rule while most hosts are starved, as the guide to failures says. With the same pauses and no busy loops, the host moved after 7 and 8 s |
| `test_every_loader_gets_each_record_and_a_successor_goes_on` | Seen once. A standby took over during its first appends, one of which has 5 MB. Later reproduced and [fixed in the product](../bugs/store/large-commit-is-sent-again-and-again.md) |
| `test_the_runbook_works_from_top_to_bottom` | Its one earlier failure left no log, and two disturbed runs passed. Its `status --check` fails on any problem that a starved machine adds |

**Not tried.** Most slow tests were not run. The stored clusters in `tests/migrate/written` were later [run at other ages](../bugs/upgrades/tests-aged-with-their-stored-clusters.md).

## Counting descriptors in a shared process

`test_a_start_that_runs_out_of_descriptors_keeps_none` failed once in a full run, with one descriptor too many. It counted those of the test's worker, where earlier tests
leave threads that read a cluster's files again and again. With three such threads added, 5 of 16 cases failed. It now counts in a new process, and demands an equal count.
With the same threads, none of 16 failed. With a leak put into `Children.fork`, it fails. That such a thread caused the one failure is inferred.
