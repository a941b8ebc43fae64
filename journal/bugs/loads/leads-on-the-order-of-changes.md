# Eight leads on changes that undo others

Two testers, both models, listed these from reading alone (`fix-ring-loads` and `clients`). Each got a test, which failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A slow `--hold 50%` took traffic after a later rollback, load or `abort`, or raised a share that had since been lowered | Canaries were exempt from the order of calls | They are checked as loads are, and a hold, a share and an abort are a choice of their own | `test_a_slow_canary_takes_no_traffic_after_a_later_rollback_load_or_abort` and the next |
| An amendment was lost when a canary of weights alone ended | It changed only the canary | Its limits, reload settings and standbys also go to the serving generation. Rings and moves stay the canary's | `test_an_amendment_outlasts_a_canary_of_weights_alone` |
| After `unload`, a queued load started on a host that an amendment had left | It got today's hosts only at its start, from a generation that was gone | It follows each move when that takes effect | `test_a_queued_load_keeps_a_move_though_the_generation_that_moved_is_unloaded` |
| A rollback kept a cache that left its weights no room | Today's limits came from a plan for smaller weights | The earlier limits come back if today's do not fit, and the command says so | `test_a_rollback_keeps_no_limits_under_which_its_weights_do_not_fit` |
| A displaced load exited with 1, though its plan came into force | A checkpoint takes that plan on purpose. The load's weights never serve, so the status is right | Its error says that the plan is kept | `test_a_displaced_plan_is_told_that_it_still_comes_into_force` |
| A keyed `drain` acted again after 1,000 other changes | Only so many ids were kept | All are kept | `test_a_keyed_change_is_not_made_again_after_a_thousand_others` |
| A load or amendment with a bare URL took the live generation's credentials from hosts that had yet to fetch | One URL was kept for each source | A bare URL holds only for the new generation that it makes | `test_a_url_with_no_credentials_leaves_the_live_generation_its_own` |
| `up` and `recover --plan` saved new weights under the last load's manifest | Neither asked the loader what it had last read | Both do | `test_up_and_recover_refuse_new_weights_under_the_last_load_s_manifest` |

**A wrong guess.** The fourth lead was that the old weights would get a context that they lack. A gateway takes the lesser of the plan's and the model's.

**Cost.** The loader's snapshot grows by about 12 bytes for each keyed change, beside a row for each load. A loader of 0.14.0 still drops an old id
for each new one. `up` compares a URL twice when it makes a new load. Only the last row was run on real processes.
