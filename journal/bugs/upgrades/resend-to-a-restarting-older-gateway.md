# In an upgrade, an older gateway that had been restarting refused a true resend

Found by an independent tester, a model: part `y-gateway`, script
`true-resend-refused-by-an-old-gateway-that-was-away.py`.

**How it showed.** A request was answered while a gateway of `325b3d3` restarted. The same body then got 422 from
that gateway.

**Cause.** New gateways hash a request's labels once the loader says that no older gateway is left. The loader
counted only those in contact.

**Fix.** An older gateway counts for 15 minutes after it was last heard, unless it comes back upgraded. A first
idea, to count it while the journal lists it, fails because a gateway that stops cleanly leaves that list.

**Test.** `test_an_older_gateway_counts_while_it_restarts_but_not_for_ever` in
`tests/gateway/test_resent_bodies.py`.

**Cost.** For that time a resend with another label gets the first answer, as in older releases. For a new loader,
see [bugs/upgrades/new-loader-forgets-an-older-gateway.md](new-loader-forgets-an-older-gateway.md).
