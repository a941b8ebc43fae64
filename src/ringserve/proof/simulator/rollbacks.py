"""A last act for some runs: operators roll back among loads that fail, and two rules are judged.

- Rejected weights never serve again unless they are named.
- A load that fails leaves something that answers.
"""

from collections.abc import Iterable
from typing import TypeGuard

from ringserve.loader.records import LoadCompleted, LoadSaved, LoadStopped, Noted, Record
from ringserve.proof.history import Exchange, LoadCommand, UnloadCommand
from ringserve.proof.simulator.cluster import Cluster
from ringserve.protocol.control import BY_LOADER, Load, RingState


def _is_unload(record: Record) -> TypeGuard[Noted]:
    return isinstance(record, Noted) and record.event.action == "unload"


class Rollbacks:
    """Judges by the journal's records and the clients' answers, and not by the loader's state."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._loads: dict[int, Load] = {}
        self._failed: set[int] = set()
        self._unloaded: set[int] = set()
        """Those that no complete load has followed."""
        self._served: dict[int, int] = {}
        """Each rollback that a client has had tokens from, and the journal's sequence by then."""
        self._floors: dict[tuple[str, float], int] = {}
        """For a gateway and a time: the newest rollback that it had heard to serve."""
        self._seen = len(cluster.world.history)
        cluster.store.on_write.append(self._written)

    def _look(self) -> None:
        history = self._world.history
        for event in history[self._seen :]:
            if isinstance(event, Exchange) and event.chunks:
                generation = event.chunks[0].generation or 0
                if generation in self._loads and self._loads[generation].rolls_back:
                    self._served.setdefault(generation, self._cluster.store.journal.sequence)
                floor = 0 if event.key else self._floors.get((event.gateway, event.at), 0)
                self._world.reached["request after a rollback"] += bool(floor)
                self._world.require(
                    generation >= floor, f"generation {generation} answered after rollback {floor}"
                )
        self._seen = max(0, len(history) - 1)  # The last list of processes may be replaced.

    def called(self, gateway: str) -> None:
        self._look()
        heard = self._cluster.gateways[gateway].core.rings.assignment
        known = (g for g, sequence in self._served.items() if heard and heard.sequence >= sequence)
        self._floors[gateway, self._world.now] = max(known, default=0)

    def _written(self, record: Record) -> None:
        if isinstance(record, LoadStopped) and record.failed:
            self._failed.add(record.generation)
            self._require_ring_or_debt(record)
        if _is_unload(record):
            # Loads from before this act count too, but a number that no load has does not.
            written = self._cluster.store.records()
            saved = {each.load.generation for each in written if isinstance(each, LoadSaved)}
            self._unloaded |= saved & {record.event.generation or 0}
        if isinstance(record, LoadCompleted):
            self._unloaded = {each for each in self._unloaded if each > record.generation}
        if isinstance(record, LoadSaved) and record.load.generation not in self._loads:
            self._loads[record.load.generation] = load = record.load
            self._look()
            self._world.reached["rollback saved"] += bool(load.rolls_back)
            if load.by == BY_LOADER:
                self._require_not_rejected(load.rolls_back, self._served)

    def _require_ring_or_debt(self, failure: LoadStopped) -> None:
        """A later load would hide the gap by the time that the cluster has settled."""
        load = self._loads.get(failure.generation)
        status = self._cluster.status()
        if not (load and status) or load.rolls_back or self._unloaded:
            return
        if load.follows and load.share is None:
            serves = any(ring.state == "serving" for ring in status.rings)
            store = self._cluster.store
            if any(_is_unload(entry.record) for entry in store.writing):
                # The status is ahead: an unload later in this commit may have taken the ring.
                serves = any(ring.state == RingState.SERVING for ring in store.state().rings())
            self._world.require(serves or bool(failure.restores), f"{failure} leaves no ring")

    def _require_not_rejected(self, target: int, rollbacks: Iterable[int]) -> None:
        weights = self._loads[target].rolls_back if target in self._loads else 0
        for generation in rollbacks:
            wanted = self._loads[generation].rolls_back
            rejected = wanted < target < generation and weights != wanted
            self._world.require(not rejected, f"{target} is chosen, though {generation} undid it")

    def roll_back(self) -> None:
        self._look()
        served = list(self._served)
        self._cluster.operator.roll_back(lambda target: self._require_not_rejected(target, served))

    def judge(self) -> None:
        """Call it once the cluster has settled."""
        self._look()
        events = self._world.history
        whole_at = max(e.at for e in events if isinstance(e, LoadCommand) and e.complete)
        unloaded = any(isinstance(e, UnloadCommand) and e.ended_at >= whole_at for e in events)
        newest = self._loads[max(self._loads)] if self._loads else None
        # A rollback that fails is the last try: what it was to undo must not come back.
        gave_up = newest and newest.rolls_back and newest.generation in self._failed
        status = self._cluster.status()
        if self._failed and not unloaded and not gave_up:
            self._world.reached["load failed, and something answers"] += 1
            self._world.require(bool(status and status.rings), "a failed load has left no ring")
