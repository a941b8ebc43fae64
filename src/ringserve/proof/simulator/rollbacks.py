"""Judges what comes back after rollbacks, unloads and failures.

- Weights that were rolled back or unloaded never start again, unless an operator names them.
  The unload of a load that has served rejects the earlier loads of the same bytes too.
- A gateway that has heard of a rollback that serves gives no new request to an older generation.
- A load that fails leaves a ring, or a way back, which answers once the faults have ended.

It goes by what was saved, started and answered, and never by the loader's intent.
"""

from collections import defaultdict

from ringserve.loader.journal import records
from ringserve.proof.history import Exchange
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.operator import NAMED_ROLLBACK
from ringserve.protocol.control import BY_LOADER, Load, RingState
from ringserve.protocol.fence import RETURNED


class Rollbacks:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._floors: dict[tuple[str, float], dict[str, int]] = {}
        """For a gateway and a time: each model's newest rollback that it had heard to serve."""
        self._seen = 0
        self._settled_at = 0.0
        self._forget()
        cluster.store.on_write.append(self._written)
        cluster.store.on_loss.append(self._forget)

    def _forget(self) -> None:
        """Start afresh after a loss of the store, since the operator then chooses what to keep."""
        self._loads: dict[int, Load] = {}
        self._weights: dict[int, int] = {}
        """For each generation, the one as which an operator first loaded its weights."""
        self._rolled_back: dict[str, int] = defaultdict(int)
        self._unloaded: set[int] = set()
        self._has_served: set[int] = set()
        self._owed: dict[str, int] = {}
        """Each model that must answer, and the load that made it so."""
        self._answered: dict[int, int] = {}
        """Each rollback that a client has had tokens from, and the journal's sequence by then."""

    def _model(self, generation: int) -> str:
        return self._cluster.site.model(self._loads[generation].plan.name)

    def _is_rollback(self, generation: int) -> bool:
        load = self._loads.get(generation)
        return bool(load and load.rolls_back and load.by != BY_LOADER)

    def _look(self) -> None:
        history = self._world.history
        for event in history[self._seen :]:
            if isinstance(event, Exchange) and event.chunks:
                generation = event.chunks[0].generation or 0
                if load := self._loads.get(generation):
                    is_named = load.plan.name == event.body["model"]
                    self._world.require(is_named, f"generation {generation} has another name")
                if self._is_rollback(generation):
                    self._answered.setdefault(generation, self._cluster.store.state.sequence)
                floors = {} if event.key else self._floors.get((event.gateway, event.at), {})
                floor = floors.get(self._cluster.site.model(event.body["model"]), 0)
                self._world.reached["request after a rollback"] += bool(floor)
                self._world.require(
                    generation >= floor, f"generation {generation} answered after rollback {floor}"
                )
        self._seen = max(0, len(history) - 1)  # The last list of processes may be replaced.

    def called(self, gateway: str) -> None:
        self._look()
        heard = self._cluster.gateways[gateway].core.rings.assignment
        self._floors[gateway, self._world.now] = {
            self._model(generation): generation
            for generation, sequence in sorted(self._answered.items())
            if heard and heard.sequence >= sequence and heard.highest_generation >= generation
        }

    def _written(self, record: records.Record) -> None:
        match record:
            case records.Recovery():
                self._forget()
            case records.LoadSaved(load):
                self._saved(load)
            case records.RingsMoved(number, _, state) if number in self._loads:
                rollback = self._rolled_back[self._model(number)]
                if state <= RingState.SERVING:
                    self._world.require(number >= rollback, f"{record}, after rollback {rollback}")
                if state == RingState.SERVING:
                    self._require_whole_canary(record)
                    self._has_served.add(number)
            case records.LoadCompleted(number) if number in self._loads:
                self._owed[self._model(number)] = number
            case records.LoadStopped(failed=True):
                self._world.reached["load failed"] += 1
                self._require_ring_or_way_back(record)
            case records.RingsAdded(_, rings):
                self._world.reached["ring returned"] += any(RETURNED in r.name for r in rings)
            case records.Retired(tombstones):  # Only nodes may have told this loader of an unload.
                uncopied = self._uncopied_unloads()
                for generation in filter(tombstones.covers_generation, sorted(uncopied)):
                    # A tombstone from before the unload may be confirmed only after it.
                    if self._cluster.store.written_at >= uncopied[generation]:
                        self._unload(generation)
            case records.Noted(event) if event.action == "unload" and event.generation:
                for generation in event.generation, *self._rejected_with(event.generation):
                    self._unload(generation)

    def _uncopied_unloads(self) -> dict[int, float]:
        """Those since the cluster last settled. By then, any node had told what it remembered."""
        told = self._cluster.site.limits.uncopied.items()
        recent = {generation: at for generation, at in told if at >= self._settled_at}
        return self._cluster.store.unloaded_alone | recent

    def _require_whole_canary(self, moved: records.RingsMoved) -> None:
        """A canary must start with enough rings, or it could fail after it has taken traffic."""
        number = moved.generation
        if self._loads[number].share is None or number in self._has_served:
            return
        state = self._cluster.store.state
        if (
            (live := state.live.get(number))
            and live.held
            and number not in self._cluster.operator.amended
        ):
            reload, rings = live.load.plan.reload, [r for r in live.planned() if not state.rests(r)]
            due = min(reload.rings_at_a_time or len(rings), len(rings) - reload.dead_rings)
            self._world.require(len(moved.rings) >= due, f"a canary begins with only {moved}")

    def _require_ring_or_way_back(self, failure: records.LoadStopped) -> None:
        """Check now that a failed load leaves a ring or a restore, before a later load hides it."""
        load = self._loads.get(failure.generation)
        if load and self._model(load.generation) in self._owed and not failure.restores:
            state = self._cluster.store.state
            lineage = state.live[load.generation].lineage
            serves = any(ring.state == RingState.SERVING for ring in state.rings(lineage))
            self._world.require(serves or load.share is not None, f"{failure} leaves no ring")

    def _rejected_with(self, generation: int) -> list[int]:
        """The earlier loads of the same bytes that serve no more, unless a later one is wanted."""
        if generation not in self._has_served:
            return []
        unloaded = self._loads[generation]
        state = self._cluster.store.state
        alike = [
            number
            for number, load in self._loads.items()
            if load.plan.model == unloaded.plan.model
            if self._model(number) == self._model(generation)
        ]
        live = [state.live[number] for number in alike if number in state.live]
        wanted = [each.load for each in live if state.is_wanted(each)]
        if any(load.generation > generation for load in wanted):
            return []
        kept = {each.generation for each in live if each.within(RingState.SERVING)}
        kept.update(load.generation for load in wanted)
        rejected = [number for number in alike if number < generation and number not in kept]
        self._world.reached["unload of weights that were loaded twice"] += bool(rejected)
        return rejected

    def _unload(self, generation: int) -> None:
        """Note an unload. That of a load which never served leaves the earlier load owed."""
        self._unloaded.add(generation)
        load = self._loads.get(generation)
        was_relied_on = load and (generation in self._has_served or load.rolls_back)
        if load and was_relied_on and generation >= self._owed.get(self._model(generation), 0):
            self._owed.pop(self._model(generation), None)

    def _saved(self, load: Load) -> None:
        number, name = load.generation, self._cluster.site.model(load.plan.name)
        source = self._loads.get(load.rolls_back)
        weights = self._weights[source.generation] if source else load.rolls_back or number
        if source and not load.reason.endswith(NAMED_ROLLBACK):
            allowed = {
                self._weights[generation]
                for generation in self._loads
                if self._model(generation) == name and generation >= self._rolled_back[name]
                if generation not in self._unloaded
            }
            why = f"{number} loads {load.rolls_back} again, which was rolled back or unloaded"
            self._world.require(weights in allowed, why)
            self._world.require(load.plan.model == source.plan.model, f"{number} has other weights")
        if name in self._owed:
            was = self._loads[self._owed[name]].plan.name
            self._world.reached["model renamed"] += was != load.plan.name
        self._loads[number], self._weights[number] = load, weights
        if self._is_rollback(number):
            self._rolled_back[name] = self._owed[name] = number

    def judge(self) -> None:
        """Call it once the cluster has settled."""
        self._look()
        self._settled_at = self._world.now
        self._cluster.store.unloaded_alone.clear()
        status = self._cluster.status()
        assert status
        model = self._cluster.site.model
        serving = {model(load.name) for load in status.loads if load.state == "serving"}
        for name, generation in self._owed.items():
            self._world.require(name in serving, f"{name} had {generation}, and now has no ring")
