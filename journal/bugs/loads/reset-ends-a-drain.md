# A reset or a restart of an agent ended a drain

**Found** by reading the code.

**How it showed.** A firewall reset a host's links, or its agent got SIGUSR1, while its ring drained. If no standby or newer ring
would use the host, the streams ended in an error 8.5 s later, though its stages and caches were waiting.

**Cause.** The loader took any end of a link that had been alive for the end of the agent. An earlier note held that a reset
could not be told from that, since a process that is killed with data unread resets too. But an agent has two links to the loader, and a
mistake that way round only costs a wait.

**Fix.** An agent has ended only if one of those links was closed, and not reset. On SIGUSR1 it first says that it is restarting. In
the other cases the drain waits as it does for a paused host.

**Tests.** `test_a_drain_gives_up_a_host_that_nothing_will_use_only_if_its_agent_has_ended` and
`test_a_listener_can_tell_a_close_from_a_reset`. On real processes in network namespaces, a stream finished after a reset with a cut of
14 s, and after a restart that took 14 s. After a kill it ended in 8.6 s, as before.

**Cost.** One more field in a status. If such a host never returns, a swap is silent for up to `stall_s` plus twice the load time.
A proxy that closes the links still passes for the agent's end, and so does SIGUSR1 to an older release.
