# A cut-off loader keeps the lead the second time

**It has since been [fixed](cut-off-leader-gives-way-once.md), and its test passes.** What follows was written while it was open.

Found by an independent tester, a model: part `z-loader`, script `cut-off-loader-keeps-the-lead-the-second-time.py`.

**How it showed.** A leader on PostgreSQL was cut off from the nodes, and gave way. The new leader was restarted,
and the first took the lead and kept it. `load` had not returned after 35 s, in 2 runs of 2.

**Cause.** [The rule](cut-off-leader-keeps-the-lead.md) that stops loaders from passing the lead to and fro
while all nodes are down lets each offer it once, until it has heard a node itself.

**Fix.** None was tried. The journal could tell a loader that another has heard a node since it gave way.

**Test.** `test_a_leader_that_is_still_cut_off_offers_the_lead_again_after_another_has_served` in
`tests/loader/test_store.py` is expected to fail.

**Cost.** None, as nothing changed.
