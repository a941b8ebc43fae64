"""The stated limits of the promises, each excused only where it applies, and counted.

`docs/reference/guarantees.md` has them all. They are judged from what really happened, and never
from a loader's own account of it.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from ringserve.loader.journal.records import NodeJoined, NodeLeft, Record
from ringserve.proof.simulator.world import World
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import RingId, Tombstones


@dataclass
class Machine:
    host: str
    address: str
    known: Callable[[], Assignment | None]
    gone_at: float = math.inf


class Limits:
    def __init__(self, world: World) -> None:
        self._world = world
        self.machines: list[Machine] = []
        """One for each start of an agent."""
        self.lost_at = -math.inf
        """When the store was last lost or put back."""
        self.drained_in_copy: frozenset[str] = frozenset()
        """The hosts that were drained at the point to which a loss or a recovery last went back."""
        self.uncopied: dict[int, float] = {}
        """When each generation's first unload that said it had no copy yet was asked for."""
        self._at_risk: dict[int, float] = {}
        """For each generation in `uncopied`, when the loader's disk was last lost."""
        self._blank_until = -math.inf
        """Until then, the loader's disk had no journal."""
        self._joined: dict[str, tuple[str, float]] = {}
        """The hosts in the present journal: the address of each, and since when."""
        self._first_joined: dict[str, float] = {}
        self._closed_by: dict[RingId, set[str]] = {}
        self._fenced_at: dict[RingId, float] = {}

    def journaled(self, record: Record) -> None:
        self._blank_until = min(self._blank_until, self._world.now)
        if isinstance(record, NodeJoined):
            self._joined[record.name] = record.address, self._world.now
            self._first_joined.setdefault(record.name, self._world.now)
        elif isinstance(record, NodeLeft) and not record.stopped:
            self._first_joined.pop(record.name, None)

    def loaders_disk_lost(self, *, is_blank: bool) -> None:
        self._at_risk |= dict.fromkeys(self.uncopied, self._world.now)
        self._blank_until = math.inf if is_blank else self._blank_until

    def may_lose_unload(self, generation: int, asked_at: float) -> bool:
        return asked_at <= max(self.lost_at, self._at_risk.get(generation, -math.inf))

    @property
    def journal_forgot(self) -> bool:
        return self.lost_at >= 0

    def journal_put_back(self, records: Iterable[Record]) -> None:
        self.lost_at = self._world.now
        self._joined = {}
        self._first_joined = {}
        for record in records:
            self.journaled(record)

    def undrain_lost(self, host: str, asked_at: float) -> bool:
        return asked_at <= self.lost_at and host in self.drained_in_copy

    def is_joined(self, host: str, address: str) -> bool:
        return self._joined.get(host, ("", 0))[0] == address

    def was_unknown(self, host: str, at: float) -> bool:
        """Whether the present journal had no record of the host at that time."""
        return self._first_joined.get(host, math.inf) >= at

    def unknown_hosts(self, used: set[str], at: float, *, has_copy: bool) -> tuple[str, ...]:
        """Of a generation's hosts, those that an unload could not know it had to name."""
        unknown = used - self._joined.keys() if self.journal_forgot else set()
        hosts = tuple(sorted(used if at <= self._blank_until and not has_copy else unknown))
        self._world.reached["limit: unload with a host that the journal never knew"] += bool(hosts)
        return hosts

    def doubled_hosts(self, generation: int, began_at: float) -> tuple[str, ...]:
        """The host names with a second machine, which the loader ignored and the unload missed."""
        doubled = []
        for machine in [each for each in self.machines if each.gone_at >= began_at]:
            address, since = self._joined.get(machine.host, ("", math.inf))
            known = machine.known()
            if (
                any(m.host == machine.host and m.address != machine.address for m in self.machines)
                and (address != machine.address or since > began_at)
                and known
                and not known.tombstones.covers_generation(generation)
            ):
                doubled.append(machine.host)
        self._world.reached["limit: unload with two machines of one name"] += bool(doubled)
        return tuple(doubled)

    def ring_closed(self, ring: RingId, host: str) -> None:
        """An agent has stopped its stages, because it knows that the ring is retired."""
        if ring not in self._fenced_at:
            self._closed_by.setdefault(ring, set()).add(host)
            self._fence()
            self._world.reached["limit: fence on one of two machines"] += ring in self._closed_by

    def machine_gone(self, machine: Machine) -> None:
        machine.gone_at = self._world.now
        self._fence()

    def _fence(self) -> None:
        """A host is fenced once all the machines that run under its name are."""
        alive = [(each.host, each.known()) for each in self.machines if each.gone_at == math.inf]
        for ring, hosts in list(self._closed_by.items()):
            aware = {host for host, known in alive if known and known.tombstones.covers(ring)}
            unaware = {host for host, known in alive if known and not known.tombstones.covers(ring)}
            if (hosts & aware) - unaware:
                self._fenced_at[ring] = self._world.now
                del self._closed_by[ring]

    def keep_fences(self, copies: list[Tombstones]) -> None:
        """Drop the fences that no reachable copy has. An agent may die before it has stored one."""
        for ring in list(self._fenced_at) if self.journal_forgot else ():
            if not any(copy.covers(ring) for copy in copies):
                del self._fenced_at[ring]
                self._world.reached["limit: fence lost with the journal"] += 1

    def fenced_for_s(self, ring: RingId) -> float:
        return self._world.now - self._fenced_at.get(ring, math.inf)
