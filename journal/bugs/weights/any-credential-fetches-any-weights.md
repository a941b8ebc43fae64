# Any node's credential fetched all weights

A known limit of 0.8.0, listed by a review of the code.

**How it showed.** Peers gave any piece to whoever named its digest, and gateways were told a URL's password.

**Cause.** A supplier did not know what its peer had been assigned.

**Fix.** The loader signs each node's name, inventory and layers, and suppliers check that grant. A gateway is not told
a URL's credentials, and gets its files from the hosts.

**What cannot be fixed.** The plan's own hosts still get those credentials. They may never be stored, and a load must go
on after its loader crashes, so the nodes that fetch must hold them. If only the loader relayed the bytes, its crash
would strand the load. `test_a_host_is_not_told_the_password_in_a_plan_s_url` stays an expected failure.

**Tests.** `tests/weights/test_grants.py`, and the last in `tests/loader/test_stolen_credentials.py`.

**Cost.** One signature for each node and model, and one check for each peer. A supplier that has not heard of a
generation no longer gives pieces for it.

**Narrowed in 0.10.0.** Any host that compared a manifest was told the credentials too. Now only the plan's hosts and standbys are asked, as
`--keep-hosts` places them: `test_only_a_plan_s_own_hosts_are_told_its_password_to_compare_a_manifest`.
