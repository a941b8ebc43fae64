# After an upgrade, `rollback` kept the bad weights

Found by an independent tester, a model: `operator`, `upgrade-keeps-the-wrong-way-back.py`.

**How it showed.** Under 0.8.0: load good, load bad, and load bad on other hosts, perhaps unloading it. After the
upgrade, `rollback` exited 0 and the bad weights answered.

**Cause.** The default is mended as loads settle or are unloaded, so an older journal's was replayed as it stood.

**Fix.** A default that names the very weights that are being left is no default. `rollback` then asks for a generation.

**What else was weighed or tried.** Searching the history for earlier weights was dropped: such a journal does not say
whether those had been rejected.

**Tests.** `test_an_old_journal_s_rollback_does_not_choose_the_weights_that_it_leaves`, on the loader's core, since the
suite has no program of 0.8.0.

**Cost.** In that case the operator must name the generation.
