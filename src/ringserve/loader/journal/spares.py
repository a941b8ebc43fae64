"""Derives each ring's standbys from the plans and from the hosts that the loader has given up.

- A ring's standbys are those that its plan names, in that order.
- A host that was given up follows them, in the ring whose plan names it, and in every ring that
  shares a standby with that one. The model's other generations do not count.
- A host that was given up counts only once it has proved sound: see `failover.recovered`.

No list is stored, so none can be out of date.
"""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from msgspec.structs import replace

from ringserve.loader.journal.intent import Target
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.protocol.plan.schema import Ring

if TYPE_CHECKING:
    from ringserve.loader.journal.state import State


class Spares:
    def __init__(self, state: "State") -> None:
        self._state = state
        self._written: dict[tuple[int, str], Ring] = {}
        placed: dict[tuple[int, str], Ring] = {}
        for number, live in state.live.items():
            wanted = (each for each in state.intent(live).wanted() if each.generation == number)
            for target in (live.target, *wanted):
                self._written |= {(number, ring.name): ring for ring in _written_rings(target)}
                placed |= {(number, ring.name): ring for ring in target.plan.rings}
        moved = {*state.given_up, *map(state.replaced.get, state.given_up)}
        self.named = [
            (host, state.live[number], ring)
            for (number, _), ring in (self._written.items() if moved else ())
            for host in filter(moved.__contains__, ring.hosts + ring.standby)
            if host in state.given_up or host not in placed.get((number, ring.name), ring).hosts
            if host in state.given_up or not _was_replaced(state.live[number], ring.name, host)
        ]
        """Those hosts, with each load and written ring that names them and can spare them."""

    def of(self, ring: LiveRing) -> tuple[str, ...]:
        """Its standbys, with those that are in use."""
        state = self._state
        hosts = self.planned(ring)
        return tuple(h for h in hosts if h not in state.given_up or h in state.recovered)

    def unproven(self, ring: LiveRing) -> list[str]:
        """The hosts that are to be its standbys once they are sound."""
        state = self._state
        return [h for h in self.planned(ring) if h in state.given_up and h not in state.recovered]

    def returning(self, ring: LiveRing) -> list[str]:
        """Those of them that have come back and stopped their stages."""
        away = self._state.leftovers.keys() | self._state.resting_hosts | set(ring.hosts)
        return [host for host in self.unproven(ring) if host not in away]

    def planned(self, ring: LiveRing) -> tuple[str, ...]:
        """Its standbys, proven or not."""
        written = self._written.get((ring.id.generation, ring.name))
        if written is None:  # An amendment has removed it.
            return ring.ring.standby
        freed = (
            host
            for host, live, other in self.named
            if host in other.hosts and host not in ring.hosts and self._is_free_for(ring, host)
            if other is written or not set(other.standby).isdisjoint(written.standby)
            if live.generation == ring.id.generation
            or (live.lineage != ring.lineage and self._state.is_wanted(live))
        )
        return tuple(dict.fromkeys((*written.standby, *sorted(freed))))

    def _is_free_for(self, ring: LiveRing, host: str) -> bool:
        """One that has come back may stand in within one generation of a ring, and not yet all."""
        namesakes = (each for each in self._state.rings(ring.lineage) if each.name == ring.name)
        stands_in = host not in ring.dismissed and any(host in each.hosts for each in namesakes)
        return host in self._state.given_up or stands_in


def _was_replaced(live: LiveLoad, name: str, host: str) -> bool:
    return any(ring.name == name and host in ring.dismissed for ring in live.rings.values())


def _written_rings(target: Target) -> Iterator[Ring]:
    """Before 0.12.0, a host that returned was added to the list of the plan in force."""
    added = {ring.name: ring.standby for ring in target.plan.rings}
    for ring in target.written.rings:
        standby = tuple(dict.fromkeys(ring.standby + added.get(ring.name, ())))
        yield ring if standby == ring.standby else replace(ring, standby=standby)
