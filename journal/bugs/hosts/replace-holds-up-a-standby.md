# While a `replace` loaded its stages, a lost host got no standby

**Found by** an independent tester, a model (`t-core`: `replace-holds-up-standby.py`).

**How it showed.** The ring was down for 39 s, against 5 s with no `replace`.

**Cause.** A ring has one move at a time, and an operator's move was called off only if its own new host was lost.

**Fix.** It is also called off once the ring has lost another host for `lost_s`, if a standby can take that one's stages.

**Open.** If the host that is being replaced dies (`--old`), the ring waits for the operator's new host. Calling that move off
would also undo every `replace` of a dead host, so it was not tried.

**Tests.** `test_a_replace_gives_way_to_the_standby_when_another_host_is_lost` in `tests/loader/test_swaps_and_standbys.py` failed
without the fix. The last test there is expected to fail.

**Cost.** That `replace` fails, and must be run again. So does one beside a pause of over `lost_s`.
