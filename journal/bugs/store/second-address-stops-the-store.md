# The replicated store never formed on its machines' second addresses

A model found it, as tester of 0.14.0.

**How it showed.** `init` timed out, and etcd logged that a certificate was not valid for the machine's first address.

**Cause.** etcd compares a peer's source address with its certificate.

**Fix.** Each member turns that check off. The authority is private and signs only members, and the dialler still checks the address that it dials.

**Tests.** `test_a_peer_may_dial_from_an_address_that_its_certificate_lacks`.

**Cost.** A stolen member's key now opens the peer port from any address.
