# `up` after `recover` loaded its old plan over the weights that served

Found by an independent tester, a model: part `operator`, script `up-after-recover-reloads-old-plan.py`.

**How it showed.** After `up v1.toml`, `load v2.toml`, a lost journal and `recover`, the same `up` loaded v1 again if the nodes took 4 s to start.
With no plan it loaded the example.

**Cause.** It asked the empty journal for the newest load, then waited for the nodes, and did not ask again.

**Fix.** If the journal has no live load, it waits for the nodes and asks again before it decides.

**Test.** `test_up_resumes_the_load_that_late_nodes_remember`.

**Cost.** Two more questions to the loader at a first start, and one more synced write after an upgrade.
