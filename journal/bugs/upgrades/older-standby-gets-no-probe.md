# An older standby looked well to a gateway that dropped large packets

**Found** as a limit of [an earlier fix](sick-gateway-moves-a-head.md).

**How it showed.** In a rolling upgrade, such a gateway failed its full-size dial of an upgraded head and passed the plain dial
of an older standby. That singled out the sound head.

**Cause.** An older agent echoes no probe.

**Fix.** A trial dial of such an agent cancels a session of a ring whose name is 10,000 bytes long. Every release refuses that, and
repeats the name, so a full-size message passes each way.

**Test.** `test_a_gateway_s_dial_of_an_older_agent_fails_too_if_only_small_packets_pass`.
The tester's `sick-gateway-moves-a-head.py` passes with a standby of 325b3d3.

**Cost.** Not measured.
