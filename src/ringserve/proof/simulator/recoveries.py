"""An operator who runs `forget` and `recover`, and the rules for a log whose every copy is lost.

- No loader halts unless the log has lost confirmed records.
- A loader halts as soon as a node joins that has seen what the log lacks.
- One old or empty disk needs no operator.
"""

from functools import partial

from msgspec.structs import replace

from ringserve.loader.core import Loader
from ringserve.loader.journal import records
from ringserve.proof.history import UnloadCommand
from ringserve.proof.simulator.cluster import Cluster
from ringserve.protocol import operator as say
from ringserve.protocol.control import Join

DELAYS_S = (0.5, 2, 8)


class Recoveries:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._store = cluster.store
        self._is_unnoticed = False
        self._is_at_work = False
        self._lost_at = 0.0
        cluster.store.on_write.append(self._written)
        cluster.store.on_loss.append(self._lost)
        cluster.site.on_join.append(self._node_joined)
        cluster.site.on_assign.append(self._assigned)
        cluster.operator.every(DELAYS_S[1], self._watch)

    def _watch(self) -> None:
        store = self._store
        for loader in self._cluster.loaders.values():
            waits = (loader.log.awaited() or loader.log.away) if loader.alive else ()
            awaited = [name for name in waits if name in store.machines]
            empty = [name for name in awaited if not store.copy_of(name).extent().is_whole]
            is_beyond_one = empty and len(loader.log.peers.forgotten.union(empty)) > 1
            if is_beyond_one and not store.forgets and self._world.chance(0.3):
                for name in filter(partial(self._runs_nothing_unseen, loader.core), empty):
                    self._cluster.forget(name)
            elif waits and store.is_lost:
                self._answer_alert()

    def _runs_nothing_unseen(self, leader: Loader | None, holder: str) -> bool:
        """Whether `forget` is safe, which declares that an unreachable host runs no stage."""
        agent = self._cluster.agents.get(holder.removeprefix("agent "))
        is_heard = bool(agent and leader and agent.name in leader.fleet.agents)
        return not agent or (is_heard if agent.alive else not agent.disk.keeper)

    def _admit_lost_keys(self) -> None:
        now = self._world.now
        self._world.history += (replace(each, excused_at=now) for each in self._store.key_losses)
        self._store.key_losses = []

    def _lost(self) -> None:
        state = self._store.state
        self._is_unnoticed, self._lost_at = False, self._world.now
        self._cluster.site.limits.drained_in_copy = frozenset(state.resting_hosts)
        if state.halted:
            self._answer_alert()

    def _written(self, record: records.Record) -> None:
        if isinstance(record, records.Halted):
            self._world.require(
                self._store.is_lost, f"a sound store has halted, since {record.why}"
            )
            self._world.reached["loader halted"] += 1
            self._answer_alert()
        elif isinstance(record, records.Recovery) and self._store.written_at >= self._lost_at:
            self._store.is_lost = False  # An earlier one may come back with an old copy.
        elif isinstance(record, records.KeysWaived):
            self._admit_lost_keys()

    def _node_joined(self, leader: Loader, name: str, join: Join) -> None:
        seen = [(join.known.term, 0)] if join.known else []
        seen += [(join.mark.term, join.mark.index)] if join.mark else []
        for term, index in seen if self._store.is_lost and leader.has_log else ():
            # A store that has been recovered rightly lacks some terms from before that.
            if term > leader.state.forgiven_term and index > self._store.ends.get(term, -1):
                self._world.require(leader.state.halted, f"{name} has seen lost commits, in vain")

    def _assigned(self) -> None:
        world = self._world
        if self._store.is_lost and not self._is_unnoticed:
            world.reached["limit: a store was put back, and no node in contact knew better"] += 1
            self._is_unnoticed = True
            self._admit_lost_keys()

    def _answer_alert(self) -> None:
        if not self._is_at_work:
            self._is_at_work = True
            self._look_later()

    def _look_later(self) -> None:
        operator = self._cluster.operator
        look = partial(operator.ask, say.GetOffer(), self._offered)
        operator.later(self._world.random.choice(DELAYS_S), look)

    def _offered(self, offer: say.Answer) -> None:
        operator = self._cluster.operator
        if not (isinstance(offer, say.Offer) and self._store.is_lost):
            self._is_at_work = False
            if self._store.state.halted:
                self._answer_alert()
        elif offer.absent and self._world.chance(0.7):
            self._look_later()
        else:
            recovered = partial(self._recovered, offer, self._world.now, set(operator.generations))
            recover = say.Recover(
                offer.version,
                start_empty=bool(offer.later),
                absent=offer.absent,
                taken_back=offer.lost_changes,
            )
            operator.ask(recover, recovered)

    def _recovered(
        self, offer: say.Offer, began_at: float, earlier: set[int], answer: say.Answer
    ) -> None:
        """Record a recovery. It counts as an unload of every generation that its offer left out."""
        cluster, world = self._cluster, self._world
        operator = cluster.operator
        self._look_later()
        if not isinstance(answer, say.Done):
            return
        kept = () if offer.later else offer.loads
        world.reached["recovered with loads" if kept else "recovered with none"] += 1
        if world.chance(0.5):
            operator.ask(say.WaiveKeys())
        for number in sorted(earlier - {load.generation for load in kept}):
            world.history.append(UnloadCommand(began_at, world.now, number, "", (*cluster.agents,)))
        for load in kept:
            if load.share is not None:
                operator.abort_recovered(load)
        site = cluster.site
        for name in site.first_names:
            if all(site.model(load.plan.name) != site.model(name) for load in kept):
                operator.load(operator.plan(name))
