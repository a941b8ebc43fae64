# A queued load cancelled the way back, waited for ever, or lost its password

Found by an independent tester, a model: `queued-load-cancels-the-way-back.py`, `failed-rollback-blocks-every-next-load.py` and
`queued-load-loses-its-password.py`.

**How it showed.** After a failed swap, a queued load replaced the loader's own rollback, and nothing answered for the 45 s of its
fetch. After a failed rollback, no queued load ever started. After a restart of the loader, one failed with a 401.

**Cause.** The queue went by `Intent.under_way`, which was false for a way back, and true for ever for a rollback that had failed.
Only hosts with stages were told a URL's credentials, and a queued load has none.

**Fix.** A `--next` load is always queued, and the reconciler has the one rule: it waits until what is wanted serves on all its
rings, or its checks have failed, whatever made it wanted. Its hosts get the credentials at the save. It is still fetched only once
it starts, since a fourth copy could fill a disk and fail the load ahead.

**Tests.** `test_a_queued_load_lets_the_way_back_from_a_failed_swap_serve_first`, `test_a_queued_load_starts_once_a_rollback_has_failed`
and `test_the_hosts_of_a_queued_load_keep_its_credentials_through_a_restart_of_the_loader`.

**Cost.** Behind a way back or a rollback with a dead ring, a queued load waits for `place_s`. A plain load does not.
