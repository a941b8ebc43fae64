# Three fetches failed though the weights could be had

Found by two independent testers, both models.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `forbidden-delta-fails-the-load.py` | A source answered 403 for an absent delta. Hosts asked for it 118 times, and never for a tensor | The refusal made them pass over the URL for the tensor too | A URL is never passed over for a delta |
| `brief-outage-fails-a-slow-fetch.py` | After an outage of 3 s, a slow load failed 58 s later, while bytes arrived | Broken pieces began again, and only a new highest count is progress | A download goes on where it broke off. The digest still judges the whole |
| `delta-on-a-slow-link-fails-the-load.py` | A load was given up as silent while deltas arrived at the full rate | A delta counted only once it was applied | Its bytes count as they arrive |

Counting every byte received as progress would mend the last two at once. But a source that always gives wrong bytes would then hold a load for ever.

**Tests.** `test_a_delta_that_cannot_be_used_costs_only_time`, `test_a_download_that_is_broken_off_goes_on_where_it_was` and
`test_a_delta_that_is_on_its_way_counts_as_progress`.
