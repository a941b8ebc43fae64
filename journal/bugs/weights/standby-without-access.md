# Standbys that could not reach the source failed a reload

**Found by** an independent tester, a model (`outside`: `standby-without-access-stalls-the-load.py`, also with `--refused`).

**How it showed.** With two such standbys the load failed after 60 s at 0%. With one that was refused, 2.4 MB took 110 s.

**Cause.** Standbys head every chain. Hosts waited for them anew for each piece, and took their signs of life for progress.

**Fix.** Each host tells how long ago its chain last got bytes from an origin, and nobody waits for one that has been idle too
long. Patience grows with depth, so only the first host with access goes to the source. The two cases took 37 and 14 s on busy
cores, with 737 requests for 723 tensors.

**Tried.** On paper only: remembering a failing host for the whole fetch, as the tester suggested. After one outage of the source,
every host would then fetch its own copy.

**Tests.** `test_hosts_ahead_with_no_access_hold_nobody_up` and `test_hosts_ahead_with_no_access_are_not_awaited_for_each_piece`
in `tests/weights/test_mending.py`.

**Cost.** Three messages have a new field. After a source's long outage, each host may ask it for a few pieces before the chain
forms again.
