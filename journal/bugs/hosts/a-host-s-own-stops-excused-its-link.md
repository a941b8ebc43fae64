# A starved host's own stops excused its link

Found by a second reader, a model. `test_sick.py`'s case `starved-quickly` waited 120 s in vain for a move, twice in about six runs on crowded cores.

**Cause.** A host that runs for 20 ms of every 100 shows mostly on the link into it. A logging loader saw these losses in 20 s: 3.7 s from h2 to h3,
1.3 s at h3, 1.1 s from h3 to h4, and none anywhere else. The link had to lose five times as much as any other place, and h3 and its other link
counted as other places. So nothing moved until h3 itself had lost 4 s. With cores to spare, the two links' ratio was 3 to 8, so chance decided
when the rule fired, and a move that had begun could be called off. The judge before `2bc46d3a` did the same.

**Fix.** If a sick link does not stand out, its loss is tried as each end's own. That end is sick if the loss stands out from every place that does not touch it.

**Not changed.** While most hosts of a ring are starved, no stall counts. That also happened on the crowded cores, and is by design.

**Test.** `test_a_link_s_stops_are_its_end_s_if_all_other_stops_touch_that_end`, with three cases in which nothing may be named.
