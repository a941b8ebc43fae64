# In a rolling upgrade, a sick gateway can get a sound head moved

**It has since been [fixed](older-standby-gets-no-probe.md), and its test passes.** What follows was written while it was open.

**Found by** an independent tester, which is a model: `health`, `sick-gateway-moves-a-head.py`.

**How it showed.** A gateway's own port dropped large packets, and the head was given up for a standby of the older release.

**Cause.** The dial of the head has [a full-size probe](../hosts/lone-host-drops-large-packets.md). An older agent echoes none,
so the standby looked better.

**Why it stays.** No fix was tried. The answer to a dial would have to say whether it had the probe.

**Test.** `test_a_gateway_s_dial_of_an_older_agent_fails_too_if_only_small_packets_pass` is expected to fail. It shows the
cause, and not the move.

**Cost.** Not measured.
