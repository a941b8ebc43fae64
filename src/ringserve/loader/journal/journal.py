"""The state, together with the entries that the store does not hold yet."""

from collections.abc import Iterable

from ringserve.loader.journal import records
from ringserve.loader.journal.intent import Intent
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.records import Entry, Record
from ringserve.loader.journal.state import State
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import Move, RingId, Tombstones


class Journal:
    def __init__(self, state: State, term: int, unix_time: float) -> None:
        self.state = state
        self.term = term
        self.unix_time = unix_time
        self.unsaved: list[Entry] = []
        self.unassigned: list[Record] = []
        """What has been written since assignments were last made."""

    def write(self, record: Record, *, after: int = 0) -> None:
        """Apply a record now. The core lets nothing that follows from it out until it is saved."""
        entry = Entry(max(self.state.sequence, after) + 1, self.unix_time, record)
        self.state.apply(entry)
        self.unsaved.append(entry)
        self.unassigned.append(record)

    def move(self, rings: Iterable[LiveRing], state: RingState) -> None:
        """Bring rings forward to `state`. A ring that never served has nothing to drain."""
        moved: dict[int, list[str]] = {}
        retired = set()
        for ring in rings:
            if ring.state >= state:
                continue
            if state == RingState.RETIRED or state > RingState.SERVING > ring.state:
                retired.add((ring.id.generation, ring.id.ring))
            else:
                moved.setdefault(ring.id.generation, []).append(ring.id.ring)
        for generation, names in moved.items():
            self.write(records.RingsMoved(generation, tuple(dict.fromkeys(names)), state))
        self.retire(Tombstones(rings=frozenset(retired)))

    def intend(self, lineage: int, intent: Intent) -> None:
        if intent != self.state.intents.get(lineage):
            self.write(records.Intended(lineage, intent))

    def retire_placements(self, ring: RingId, hosts: tuple[str, ...]) -> None:
        """Put this placement of the ring in force on these hosts, and retire all earlier ones."""
        move = Move(ring.generation, ring.ring, ring.placement, hosts)
        self.retire(Tombstones(moves=frozenset({move})))

    def retire(self, tombstones: Tombstones) -> None:
        if self.state.tombstones.merge(tombstones) != self.state.tombstones:
            self.write(records.Retired(tombstones))

    def retire_generations(self, first: int, last: int) -> None:
        if first <= last:
            self.retire(Tombstones(((first, last),)))
