# Faults of hosts that stay open, and why

All were known from the manual's limits or from earlier checks, but the reset, which came from reading the code. Each has
a test in `tests/health/test_known_issues.py` that is expected to fail. These are arguments: no fix was built.

| Fault | Why it stays |
|---|---|
| Memory changes under a running stage, and an answer is wrong | A checksum proves the bytes only at the moment of the check. They can change between that and their use, and so can rows in the middle of a step, for which no right value is known. Checking in the background would shorten the time, and a wrong answer could still leave first. Only computing every row twice, or memory that corrects itself, closes it. |
| With no loader, a restarted node serves nothing | A node cannot tell its disk from an old copy. Say that a load completed on one agent's word that the old ring was fenced, while that ring's other hosts and a gateway were cut off. If the agent restarts on an old disk and runs on its word, the old generation answers again, and all its peers agree. Only the loader knows better, and a refusal beats a stale answer. |
| A starved head is moved when all hosts are short of CPU | While it gets no time it says nothing, like a host that has died, and that must be replaced in under 2 s. Patience on a strained ring would delay real takeovers by as much. The move costs no stream. |
| Two hosts that are slow or hung at once stay | The evidence is that of a fault which hosts share, and the manual promises that this moves nothing. |
| A standby whose link was always slow stays | The evidence is that of a network of mixed speeds. Moving for it [caused six needless moves](tenth-check.md#open) in 3.5 minutes. |
| A drain ends 5 s after a host that nothing else will use closes its links | The ring cannot answer without that host, and a swap is an outage until the drain ends. A firewall that resets the links looks the same as an agent that has ended. Telling a reset from a clean close would not do, since a killed process with unread data resets too. |
