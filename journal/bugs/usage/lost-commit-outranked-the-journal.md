# What the ledger heard of a lost commit outranked the journal

Found in 0.14.0 by an independent tester, a model, with `lost-load-renames-another-models-bill.py` and `lost-idle-mark-hides-a-hosts-gap.py`.

**How it showed.** PostgreSQL hung during a commit, and was restarted. A lost load gave its name to the next model with its number. A host whose lost commit had
left it idle was not awaited, and a complete period had 0 of its 310 rows.

**Cause.** The ledger hears the loader's state before it is saved, and its cache outlives the term. It kept the first name, and the later of two revisions.

**Fix.** The journal wins. A name may change until a host has logged the load, and the journal's word on whether a host is idle always stands. Nothing is final
meanwhile, since the ledger's record would follow the lost commit in the same log.

I did not tell the ledger only what is confirmed, as the tester suggested: it could then hear no new node while the copy holders are away. Clearing the cache at each
new term would read the whole ledger again at every restart.

**Tests.** `test_a_load_whose_commit_was_lost_names_no_later_generation`, `test_a_host_is_awaited_if_the_commit_that_took_it_from_its_ring_was_lost`. The fix cost nothing.
