# With many tenants, each scrape stopped every stream

Found by an independent tester, a model: `metrics-scrape-stops-every-stream.py`.

**Invariant.** A scrape's cost does not grow with the tenants that a gateway has served, and scrapes share the event loop with streams.

**How it showed.** With 30,000 idle tenants, a scrape had 41 MB, and stopped the gateway for 4 to 5 s.

**Cause.** The page had 14 lines for every tenant that had ever had an answer. A tenant's own page walked them all too.

**Fix.** The page has the 1,000 tenants whose counts changed last. The others keep their counts, so no counter is reset, and a busy tenant
is always on the page. Scrapes also wait for the loop's next turn, as small bodies do, so a flood of them stops no stream.

Writing all 420,000 series in slices would have kept streams going, but would take half of the gateway's time at each scrape, and
Prometheus would store them all for each gateway.

**Tests.** `test_a_page_has_the_most_recent_tenants_and_loses_no_count` and `test_scrapes_wait_for_the_loop_s_next_turn_once_this_one_is_long`. The script passes.

**Cost.** If over 1,000 tenants are active between two scrapes, a sum over tenants' series is too low, and a tenant's last counts may never show. The gauge `tenants_omitted` says when that can be. The models' series and `usage` have the totals.
