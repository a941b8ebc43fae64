"""How much of one model a host can hold, for rollouts and moves alike.

The plan's strategy says it: one generation under `swap`, and two under `overlap`. The rings of one
plan count once, since the operator has put them together. A ring that an amendment has removed
counts apart from its generation. Other models are not counted: `--beside` says that they fit.

Where a device's size is known, the bytes must fit too (see `plan.fit`).
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import partial

from ringserve.loader.journal.intent import Intent
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.plan.fit import Placed, fit, hosts_at


@dataclass(frozen=True, slots=True)
class Seen:
    """A ring that is not retired, as the reconciler sees it."""

    id: RingId
    hosts: frozenset[str]
    """With those that it is moving to or from."""
    state: RingState
    held: bool = False
    """It is of a canary, or of one that was withdrawn."""
    drained: bool = False
    """For maintenance."""
    healthy: bool = False
    dead: bool = False
    """One of its hosts has been silent for some time."""
    broken: bool = False
    """It has not been healthy for longer than a pause or a restart takes."""
    cramped: bool = False
    """A stage of it waits for other generations to give up device memory."""
    moving: bool = False
    """An operator's move of its stages has yet to end."""
    has_waited: bool = False
    """It is of a rollback, and has waited for longer than an idle ring takes to drain."""
    placed: Placed | None = field(default=None, compare=False)

    @property
    def generation(self) -> int:
        return self.id.generation

    @property
    def name(self) -> str:
        return written_name(self.id.ring)

    @property
    def in_service(self) -> bool:
        return self.state == RingState.SERVING and not (self.held or self.drained)

    @property
    def answers(self) -> bool:
        return self.in_service and self.healthy


class Room:
    def __init__(self, intent: Intent, rings: Iterable[Seen]) -> None:
        self._intent = intent
        slots = {(t.generation, name) for t in intent.wanted() for name in t.ring_names}
        self._wanted = set()
        self._by_host: dict[str, list[Seen]] = {}
        self._by_name: dict[str, list[Seen]] = {}
        for ring in rings:
            self._by_name.setdefault(ring.name, []).append(ring)
            if ring.state <= RingState.SERVING and (ring.generation, ring.name) in slots:
                self._wanted.add(ring.id)
            for host in ring.hosts if ring.state.has_stages else ():
                self._by_host.setdefault(host, []).append(ring)

    def is_wanted(self, ring: Seen) -> bool:
        return ring.id in self._wanted

    def namesakes(self, ring: Seen) -> Collection[Seen]:
        """The rings of its name in every generation, itself included."""
        return self._by_name.get(ring.name, ())

    def sharing(self, ring: Seen) -> list[Seen]:
        """The other rings that have stages on its hosts."""
        found = {each.id: each for host in sorted(ring.hosts) for each in self._on(host)}
        return [each for each in found.values() if each.id != ring.id]

    def fits(self, ring: Seen, without: Collection[Seen] = ()) -> bool:
        # A ring that returns waits for its former self, so that no stage has two processes.
        draining = (each for each in self.namesakes(ring) if each.state == RingState.DRAINING)
        if any(each.generation == ring.generation for each in draining):
            return False
        return all(
            self._fits(ring, {host}, [each for each in self._on(host) if each not in without])
            for host in ring.hosts
        )

    def fits_moved(self, ring: Seen, old: str, new: str, *, with_all: bool = False) -> bool:
        """Whether it can go from one host to another, alone or `with_all` that the old one has."""
        # Rings that share the old host fitted there together, so they fit on the new one too.
        if not ring.state.has_stages or all(old in each.hosts for each in self._on(new)):
            return True
        others = [*self._on(new), *(self._on(old) if with_all else ())]
        return self._fits(ring, {old, new}, [each for each in others if each.id != ring.id])

    def blockers(self, ring: Seen) -> list[Seen]:
        """The rings that must go before it fits. Those that matter least go first."""
        going: dict[RingId, Seen] = {}
        for host in sorted(ring.hosts):
            staying = [each for each in self._on(host) if each.state != RingState.DRAINING]
            unwanted = [each for each in staying if not self.is_wanted(each)]
            generations = {each.generation for each in unwanted}
            for generation in sorted(generations, key=partial(self._worth, unwanted)):
                if not self._fits(ring, {host}, [each for each in staying if each.id not in going]):
                    going |= {each.id: each for each in unwanted if each.generation == generation}
            # A drain would make room in the end, but a ring that cannot answer need not be kept.
            if not self._fits(ring, {host}, self._on(host)):
                # Nor need rejected weights, since no drain's end can be foreseen.
                is_urgent = self._is_rollback(ring) and ring.has_waited
                going |= {each.id: each for each in unwanted if each.broken or is_urgent}
        return list(going.values())

    def _is_rollback(self, ring: Seen) -> bool:
        """Whether it is of a rollback that has yet to serve."""
        return self._intent.rollback == ring.generation > self._intent.floor

    def _worth(self, rings: list[Seen], generation: int) -> tuple[bool, bool, int]:
        answers = any(ring.answers and ring.generation == generation for ring in rings)
        good = self._intent.good
        return answers, bool(good and good.generation == generation), generation

    def _on(self, host: str) -> Collection[Seen]:
        return self._by_host.get(host, ())

    def _fits(self, ring: Seen, hosts: set[str], others: Collection[Seen]) -> bool:
        tenants = {(each.generation, self.is_wanted(each)) for each in others}
        # No plan says that a ring which is on its way out fits beside any other.
        has_a_place = self.is_wanted(ring) and (ring.generation, True) in tenants
        return len(tenants) + (not has_a_place) <= self._limit(ring) and _has_bytes(
            ring, hosts, others
        )

    def _limit(self, ring: Seen) -> int:
        intent = self._intent
        if intent.newest is None or intent.newest.swaps:
            return 1
        # A rollback cannot wait for a drain to end, so it may be the third.
        return 3 if self._is_rollback(ring) else 2


def _has_bytes(ring: Seen, hosts: set[str], others: Collection[Seen]) -> bool:
    """Whether each of the ring's devices on these hosts can hold its stage beside the others'."""
    namesakes = (each for each in others if each.name == ring.name and each.id != ring.id)
    rings = {each.id: each.placed for each in (ring, *namesakes) if each.placed}
    stages = ring.placed.ring.stages if ring.placed and len(rings) > 1 else ()
    for index in (index for index, stage in enumerate(stages) if stage.host in hosts):
        there = {key: each for key, each in rings.items() if hosts_at(each.ring, index) & hosts}
        found = fit(index, list(there.values())) if len(there) > 1 else None
        # A third set of weights would leave the caches next to nothing, so it borrows none.
        if found and found.borrowed and (found.weight_sets > 2 or not found.is_possible):
            return False
    return True
