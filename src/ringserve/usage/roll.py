"""Who is linked to the ledger, and which machine each of them takes for each host. Pure.

A machine that was replaced under its name may still be on, out of the ledger's reach, and run rows
for any gateway or neighbour that has not moved to its successor. Even the address may be the same.
So only those who hand a host its work can show that the earlier machine gets none.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass


@dataclass(frozen=True)
class Caller:
    role: str
    name: str
    incarnation: int
    peers: Mapping[str, int]
    """As in its latest `Heartbeat`."""
    told_at: float
    """When that came, in the loader's Unix time."""


class Roll:
    def __init__(self, gateways: Collection[str], callers: Iterable[Caller]) -> None:
        """`gateways` are those in the journal, linked or not."""
        self._gateways = [("gateway", name) for name in gateways]
        self._told_at: dict[tuple[str, str], float] = {}
        self._used: dict[str, set[int]] = {}
        self._agents: set[tuple[str, int]] = set()
        for caller in callers:
            name = caller.role, caller.name
            self._told_at[name] = min(caller.told_at, self._told_at.get(name, caller.told_at))
            if caller.role == "agent":
                self._agents.add((caller.name, caller.incarnation))
            for host, incarnation in caller.peers.items():
                self._used.setdefault(host, set()).add(incarnation)

    @property
    def has_every_gateway(self) -> bool:
        return all(name in self._told_at for name in self._gateways)

    def strangers(self) -> list[tuple[str, int]]:
        """The host and incarnation of each agent that some caller uses, but that is no caller."""
        used = {(host, each) for host, some in self._used.items() for each in some if each}
        return sorted(used - self._agents)

    def absent(self, hosts: Iterable[str]) -> list[str]:
        doubled = {host for host, _ in self.strangers()}
        # Safeguard: the agent in use is the one that must report
        return [host for host in hosts if ("agent", host) not in self._told_at or host in doubled]

    def only_uses(
        self, host: str, incarnation: int, neighbours: Iterable[str], since: float
    ) -> bool:
        """Whether all who could give the host work have said, since then, that it goes there.

        One that has no link at present may yet dial the earlier machine, so it shows nothing.
        """
        witnesses = [*self._gateways, *(("agent", name) for name in neighbours)]
        # Safeguard: a replaced machine's gap stays open while it is used
        return self._used.get(host, set()) <= {incarnation} and all(
            # Safeguard: only later witnesses end that gap
            self._told_at.get(name, since) > since
            for name in witnesses
        )
