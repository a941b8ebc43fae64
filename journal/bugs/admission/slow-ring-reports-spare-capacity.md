# A ring that missed its token gap reported spare capacity

It was a known issue, first seen in the fleet's runs.

A head that cannot reach `token_gap_ms` plans for a looser target, and measured its use against that. While it has streams, it now reports at least its gap
divided by the plan's, so `status` and routing take it for full.

Test: `test_a_ring_that_misses_its_token_gap_reports_no_spare_capacity`.

**Cost.** A plan whose `token_gap_ms` is out of reach now raises the alert on capacity whenever it has streams.
