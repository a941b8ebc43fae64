# A truncated credential gives no warning

Still open, and no fix was tried. A tester of 0.8.0, a model, saw it once (part `guards`).

**How it shows.** On real processes, `gateway.pem` was cut in half, and `status` said "No problems". After the loader's restart, the gateway was
silent, and only its own log said why. It joined again once the file was whole.

**Cause.** `Cluster.follow` replaces its last reading with the broken one. Open links go on, so nobody meets the error until the next dial.
An HTTPS certificate is read by other code, which keeps the old one.

**Test.** `test_a_node_can_still_dial_while_its_credential_is_truncated` is expected to fail. It does not look at `status`.
