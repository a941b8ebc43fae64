# A host that an operator had replaced became the standby of a plan that left it out

Found by the simulator: seed 11655114436, one of 2,500 fresh ones, as "misplaced stage".

**How it showed.** An operator replaced h2 by h3. A later plan's ring had stages on h3 and also listed it as a
standby, and did not name h2. When h3 was lost, the loader started its stage on h2.

**Cause.** An earlier fix lets a plan on today's hosts keep the spare that a failover freed. It took any replaced
host for such a spare, if an older ring of that name had it as a standby.

**Fix.** Only a host that the loader itself gave up is kept as a spare.

**Test.** `test_a_host_that_an_operator_replaced_is_no_spare_of_a_plan_that_leaves_it_out` in
`tests/loader/test_placement.py`.

**Cost.** None known.
