# A pause during a live move replayed every draining stream

Found by a model, as tester: `ring`, `pause-in-a-move-replays-streams.py`.

A host that stayed was paused for 4 s, and each stage ran all 15,700 rows of five streams again.

**Cause.** Three nodes each took the old placement's silence for its end, although the new placement shares the paused host. The
report named only the first, and the script still failed after that fix, and after the second.

| Node | Before | Now |
|---|---|---|
| Host | Closed the old epoch when its lease lapsed | Does so once the new placement has had a lease for a second without it |
| Loader | Retired the old placement when any of its hosts was silent | Waits if all the silent hosts stay |
| Gateway | Replayed the streams on the new placement after half a second, since an idle head notices a pause later | Waits until the new head has reported well for 0.75 s |

**Tests.** `test_a_draining_placement_is_given_up_only_once_the_new_one_goes_on_alone`, which replaces a test in which neither placement
had a lease, `test_a_drain_outlasts_the_silence_only_of_a_host_that_stays` and
`test_a_draining_stream_moves_to_the_next_placement_only_if_that_goes_on`.

**Cost.** If the outgoing host goes silent, its streams move 0.75 s later, and the new head gets its blocks a second later.
