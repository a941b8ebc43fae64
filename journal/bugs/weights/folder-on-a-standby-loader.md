# A load failed if only a standby loader had the model's folder

Found as a lead by an independent tester, a model. It was a known issue. **It stays open behind a balancer.**

**How it showed.** Any loader serves the control API, and pins a folder on its own machine. The load was saved, and failed 3 s later.

**Cause.** Nodes asked only the leader, and a standby closed their links.

**Fix.** A standby offers the live loads of the journal that it follows, under the leader's grants. A node asks every loader's address last, from its second round on,
and only if the leader has said that it lacks the piece. Those links have the purpose `offers` and an opening byte of their own. So a standby still closes each link that is
meant for the leader, whether from 0.14.0 or through a balancer, and 0.14.0 closes the new ones. A standby that sends nothing counts as one that lacks the piece.

**Rejected.** Answering ordinary links on a standby: a node takes the first loader that answers, so a standby's "no" would fail sound loads.

**Tests.** `tests/weights/test_standby_loaders.py`. `test_a_standby_s_model_is_loaded_though_nodes_reach_only_the_leader` is expected to fail, since the leader would have to relay the bytes.

**Cost.** If nobody has the folder, a hung standby delays the error by 8 s. A standby offers no ended load, so hosts copy a rollback's weights only from the leader and from each other.

**A later find,** by a tester that is a model (`standby-restart-fails-a-load.py`). If that standby restarted in mid-fetch, its silence counted as a lack, and the load failed in 4 s.
A standby that has sent anything is now awaited like any other supplier: `test_a_standby_that_has_supplied_a_piece_is_awaited_when_it_falls_silent`.
