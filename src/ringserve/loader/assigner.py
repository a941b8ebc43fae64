"""Sends each node its assignment when that changes, without working out those of the others.

The steps of a rollout each touch a few rings, and there are as many steps as rings. Any other
record is taken to concern every host.
"""

from collections.abc import Iterable
from functools import cache

from ringserve.loader.assignments import Assignments, differs, lingering
from ringserve.loader.journal import records
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.loader.rollout import staging
from ringserve.protocol.control import Staging
from ringserve.protocol.fence import Move
from ringserve.protocol.signing import Signer

_NOT_IN_ASSIGNMENTS = records.RunsNoted | records.Silenced | records.StagesGone | records.Noted
_Ring = tuple[int, str]


class Assigner:
    def __init__(self) -> None:
        self._hosts: dict[_Ring, tuple[str, ...]] | None = None
        self._staging: dict[str, list[Staging]] = {}
        self._moves: frozenset[Move] = frozenset()
        self._lingering: set[int] = set()
        self._standbys: dict[_Ring, tuple[str, ...]] = {}
        """The fields above are as of the last assignments, to find what has changed."""

    def due(self, review: Review, signer: Signer) -> list[tuple[int, object]]:
        journal, state, nodes = review.journal, review.state, review.fleet.joined()
        written, journal.unassigned = journal.unassigned, []
        if self._hosts is not None and not written and all(node.sent for node in nodes):
            return []
        assignments = Assignments(state, journal.term, signer.signers)
        touched = self._touched_hosts(state, written)
        for_gateways = cache(lambda: signer.sign(assignments.of("gateway", "")))
        messages: list[tuple[int, object]] = []
        for node in nodes:
            node.compared_at = state.sequence
            is_host = node.role == "agent"
            if is_host and node.sent and node.name not in touched:
                continue
            if differs(node.sent, assignment := assignments.of(node.role, node.name)):
                node.sent = node.known = assignment
                node.first_sent = node.first_sent or state.sequence
                messages.append((node.link, signer.sign(assignment) if is_host else for_gateways()))
        return messages

    def _touched_hosts(self, state: State, written: list[records.Record]) -> set[str]:
        hosts_before, staged_before = self._hosts, self._staging
        self._hosts = {(r.id.generation, r.id.ring): r.all_hosts for r in state.rings()}
        self._staging = staged = staging.by_host(state)
        standbys_before = self._standbys
        self._standbys = {(r.id.generation, r.id.ring): r.ring.standby for r in state.rings()}
        moves_before, self._moves = self._moves, state.tombstones.moves
        lingered, self._lingering = self._lingering, lingering(state)
        is_local = (self._moves, self._lingering) == (moves_before, lingered)
        rings = _touched_rings(written) if is_local else None
        if hosts_before is None or rings is None or not rings <= hosts_before.keys():
            return set(state.agents)
        rings.update(at for at, _ in self._standbys.items() - standbys_before.items())
        restaged = {h for h in staged | staged_before if staged.get(h) != staged_before.get(h)}
        # What a standby or a returned host stages decides whether its rings have a mirror.
        has_returned = not restaged.isdisjoint(state.given_up)
        rings.update(
            (ring.id.generation, ring.id.ring)
            for ring in state.rings()
            if has_returned or not restaged.isdisjoint(ring.ring.standby)
        )
        return restaged.union(*(hosts_before[ring] for ring in rings))


def _touched_rings(written: Iterable[records.Record]) -> set[_Ring] | None:
    """None if the records may have changed more than the states of some rings."""
    rings: set[_Ring] = set()
    for record in written:
        match record:
            case records.RingsMoved(generation, names):
                rings.update((generation, name) for name in names)
            case records.Retired(tombstones) if not tombstones.generations:
                rings |= tombstones.rings
            case _ if not isinstance(record, _NOT_IN_ASSIGNMENTS):
                return None
    return rings
