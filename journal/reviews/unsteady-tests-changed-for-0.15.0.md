# The unsteady tests that changed for 0.15.0

A model that wrote none of [these changes](flaky-tests-of-0.15.0.md) read each one, with the code that it tests. It asked whether the test is as strict as before, and whether its cause was shown.
It ran nothing, so the counts of failures are the author's.

| Test | Its cause | Verdict |
|---|---|---|
| `test_a_node_leaves_a_silent_loader_for_one_that_leads` | Shown by a sweep of the loop's turns | Accepted. Its assertions are the same, and once the standby leads its dial is real. It no longer meets a standby's own refusal, but the test above it does. The leak beside it has a new test |
| Every property test is seeded and untimed | Shown: 4 of 15 paused runs passed a deadline | Accepted. The deadline was the library's default, and no promise. CI no longer draws new examples, so someone must run the other profile now and then |
| `test_a_start_that_runs_out_of_descriptors_keeps_none` | By reading | Stricter. Garbage can no longer offset a leak |
| The helper `converted` joins its worker | Shown with late threads | Accepted. It only orders the unlock before the test's next step. A worker that never ended would now hang the test, where it could pass before |
| `test_a_chain_hears_of_its_first_hosts_failure_only_once_that_has_lasted` | Shown by a placed stall | Accepted, with its new test of the core. Alone it is weaker, since the second host waits 30 s and not 6. The new test holds the real second place to that order, with no clock |
| `test_a_flipped_bit_ends_the_link_and_voids_the_flag_of_its_rows` | Shown: 7 of 14 runs with a late proxy | Accepted. The same flip now always hits rows, which is the test's subject, and the assertions are the same |
| `test_node_s_events_are_the_usual_ones_to_a_program_that_reads_them_first` | None: a review asked for it | Stricter |
| The two tests that use `recovers_from_the_latest_copy` | Shown by a placed delay of 1.1 s | Accepted, with the reservation below. Their scene needs all three loaders in reach, and now ensures that. Their assertions are the same, and another test has a loader that is away |

**The reservation.** The delay that failed those two tests can meet a real cluster. On etcd, `take_latest` greets the other loaders anew, waits 1 s, and does not compare what it hears with the copy that was
offered before. So a loader that is up, but slow for that second, can have its later copy given up by `recover`. That is within the manual's limit for holders that are away, but the manual
states only a holder's 3 s. No test has this case, and it was not tried on real processes.
