# A new loader forgets an older gateway for a moment (open)

**Found by** an independent tester (a model) of the loader: `older-gateway-under-a-new-loader.py`.

**How it showed.** A gateway of 0.6.0 was down, and the loader restarted with one upgraded gateway, while another ran on. The first
labelled requests at the restarted one got 422 when they were resent to the older one: 8 of 440.

**Cause, from the code.** The loader says that no gateway is older before it has heard those that remember one. A gateway also fixes a
request's hash as it arrives, which may be before any word from the loader.

**Fix.** A restarted gateway now [remembers](new-loader-forgets-an-older-gateway.md) the older ones itself. It remains for one that has an empty disk, or was away
for as long as they were known. There, to leave labels out of the hash while in doubt would accept a changed body, and a refusal is the lesser harm.

**Test.** `test_an_older_gateway_is_known_before_the_one_that_remembers_it_is_heard` in `tests/gateway/test_resent_bodies.py`
shows the loader's half, and is expected to fail.

**Cost.** That of the other fix.
