"""One run's nodes, drawn from its seed, and what it means for them to have converged."""

from collections.abc import Callable
from pathlib import Path
from random import Random

from ringserve.loader.journal import handover
from ringserve.loader.journal.records import Noted, Record
from ringserve.loader.journal.state import State
from ringserve.log.holders import LOADER
from ringserve.proof.history import StageProcess, UnloadCommand
from ringserve.proof.simulator import devices
from ringserve.proof.simulator.agent import Agent, Disk
from ringserve.proof.simulator.books import Books
from ringserve.proof.simulator.gateway import Gateway
from ringserve.proof.simulator.limits import Limits
from ringserve.proof.simulator.loader import Loader
from ringserve.proof.simulator.network import Network
from ringserve.proof.simulator.operator import LAYERS, Operator
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.store import Store
from ringserve.proof.simulator.usage import Usage
from ringserve.proof.simulator.world import EPOCH_S, Process, World
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.operator import Answer, Forget, Status

SMALL_DEVICES_SHARE = 0.5


class Cluster:
    def __init__(self, world: World, models: list[Path]) -> None:
        def names(prefix: str, least: int, most: int) -> list[str]:
            return [f"{prefix}{n + 1}" for n in range(world.random.randint(least, most))]

        layer_s = world.random.choice([0.00001, 0.002, 0.01, 0.03])
        self.world = world
        count, renames = world.random.choice([(1, False), (2, True), (2, False)])
        self.site = site = Site(
            world, Network(world), Usage(world), Limits(world), models,
            ["first", "second"][:count], renames, names("l", 1, 2), layer_s,
        )  # fmt: skip
        draw = Random(f"devices {world.seed}")
        # The loader would refuse a second model, whose stages such a device cannot hold as well.
        if len(site.first_names) == 1 and draw.random() < SMALL_DEVICES_SHARE:
            site.sizes = devices.sizes(LAYERS, draw.choice(devices.LAYER_WEIGHTS))
        self.store = Store(site)
        self.loaders = {name: Loader(site, name, self.store) for name in site.loaders}
        self.gateways = {name: Gateway(site, name) for name in names("g", 1, 2)}
        for name, gateway in self.gateways.items():
            self.store.add_holder(gateway, "gateway", name)
        self.books = Books(site, self.store, self.loaders, self.gateways)
        self.agents: dict[str, Agent] = {}
        for name in names("h", 2, 4):
            self.start_agent(name, name, Disk())
        self.operator = Operator(site, list(self.agents))
        self.lost_unloads: set[UnloadCommand] = set()
        self.store.on_write += self._find_unload, self.operator.note_amendment
        self.store.on_asked.append(self._note_delays)
        self.store.on_handed.append(self._end_delay)

    def _note_delays(self, heard: list[str]) -> None:
        """No new leader can know of an unload that only a loader out of its reach remembers."""
        alone = self._pending() - {e.generation for name in heard for e in self.store.pending[name]}
        self.lost_unloads |= self._unremembered(lambda each: each.generation in alone)

    def _end_delay(self, generation: int, began_at: float, answer: Answer) -> None:
        """From its handover on, a delayed unload is judged like any other."""
        if any(each.generation == generation for each in self.lost_unloads):
            self.operator.note_unload(generation, began_at, answer)

    def _pending(self) -> set[int | None]:
        return {event.generation for events in self.store.pending.values() for event in events}

    def _find_unload(self, record: Record) -> None:
        """An unload that seemed lost may have survived in a disk's unconfirmed records."""
        if isinstance(record, Noted) and (event := record.event).action == "unload":
            self.lost_unloads -= {
                each
                for each in self.lost_unloads
                if each.generation == event.generation and event.at - EPOCH_S <= each.ended_at
            }

    def start_agent(self, name: str, machine: str, disk: Disk) -> None:
        agent = Agent(self.site, name, machine, disk)
        if disk.keeper:
            agent.follow(self.agents[name])
        self.agents[name] = agent
        self.store.add_holder(agent, "agent", name)
        agent.go_on(self.books.started(agent).scribe.begin_unjournaled)

    def restart_gateway(self, name: str, disk: Assignment | None) -> None:
        earlier = self.gateways[name]
        gateway = self.gateways[name] = Gateway(self.site, name, disk, earlier)
        self.store.add_holder(gateway, "gateway", name)
        gateway.mark = earlier.mark if disk else None
        gateway.go_on(self.books.started(gateway).scribe.begin_unjournaled)

    def forget(self, holder: str) -> None:
        """Run `forget`, unless the loader's disk is unsound: it declares the node's copy lost."""
        store, (role, name) = self.store, holder.split()

        def ended(_: Answer) -> None:
            store.forgets -= 1
            store.hurt(holder)

        if store.is_lost or LOADER not in store.unsound():
            store.forgets += 1
            self.operator.ask(Forget("agent" if role == "agent" else "gateway", name), ended)

    def status(self) -> Status | None:
        leaders = [loader.core for loader in self.loaders.values() if loader.core]
        return leaders[0].status() if len(leaders) == 1 else None

    def caches(self) -> list[object]:
        """For each head, an object that lasts as long as its ring's KV cache does."""
        members = (member for agent in self.agents.values() for member in agent.core.members)
        return [member.head.work for member in members if member.head]

    def note_lost_retirements(self) -> None:
        """After a disk is lost, record the unloads that no surviving copy remembers."""
        limits, kept = self.site.limits, self._pending()
        limits.keep_fences(self._copies_in_reach())
        self.lost_unloads |= self._unremembered(
            lambda each: (
                limits.may_lose_unload(each.generation, each.at) and each.generation not in kept
            )
        )

    def _unremembered(self, is_at_risk: Callable[[UnloadCommand], bool]) -> set[UnloadCommand]:
        memories = [agent.disk.known for agent in self.agents.values()]
        memories += [gateway.core.rings.known for gateway in self.gateways.values()]
        memories += [agent.core.known for agent in self.agents.values() if agent.alive]
        copies = [known.tombstones for known in memories if known]
        copies.append(self.store.state.tombstones)
        return {
            event
            for event in self.world.history
            if isinstance(event, UnloadCommand) and not event.error and is_at_risk(event)
            if not any(copy.covers_generation(event.generation) for copy in copies)
        }

    def _copies_in_reach(self) -> list[Tombstones]:
        """The tombstones of the journal, and of every node that can reach a loader now."""
        pairs = (pair for pair in +self.site.network.cuts if set(pair) & self.loaders.keys())
        cut = {machine for pair in pairs for machine in pair}
        nodes: list[tuple[Process, Assignment | None]] = [
            *((agent, agent.core.known) for agent in self.agents.values()),
            *((gateway, gateway.core.rings.known) for gateway in self.gateways.values()),
        ]
        return [self.store.state.tombstones] + [
            known.tombstones
            for node, known in nodes
            if known and node.alive and not node.pauses and node.machine not in cut
        ]

    def _unused_rings(self, state: State) -> list[str]:
        rings = [ring.id for ring in state.rings() if not state.rests(ring)]
        return [
            f"{ring} at {name}"
            for name, gateway in self.gateways.items()
            for ring in rings
            if not ((view := gateway.core.rings.views.get(ring)) and view.usable)
            or view.leaving
            or view.rejected
        ]

    def unsettled(self) -> str:
        """Describe one way in which the cluster has not converged, or return an empty string."""
        status = self.status()
        if status is None:
            return "no one loader leads"
        if not any(loader.core and loader.core.sure for loader in self.loaders.values()):
            awaited = [loader.log.awaited() for loader in self.loaders.values()]
            return f"the loader is halted, or waits for {awaited}"
        if any(loader.log.away for loader in self.loaders.values()):
            return "most copy holders are away"
        if self.operator.open:
            return f"commands are unanswered: {list(self.operator.open.values())}"
        if any(map(handover.due, self.store.pending.values())):
            return f"the leader lacks unloads that a loader has taken: {dict(self.store.pending)}"
        if self.operator.put_off:
            return "operators have commands yet to give"
        if any(gateway.calls for gateway in self.gateways.values()):
            return "requests have not ended"
        if sum(node.connected for node in status.nodes) != len(self.agents) + len(self.gateways):
            return "nodes have not joined the loader"
        if any(ring.state != "serving" or not ring.healthy for ring in status.rings):
            return f"rings are not serving: {status.rings}"
        state = next(loader.core.state for loader in self.loaders.values() if loader.core)
        # Where failures and unloads have left no load wanted, the rings that answer stay.
        live = state.live.values()
        for load in filter(state.is_wanted, live):
            if not load.complete or sum(e.lineage == load.lineage for e in live) > 1:
                return f"generation {load.generation} has not replaced the others: {status.loads}"
        if state.unsilenced:
            return f"retired rings may still answer: {[*state.unsilenced]}"
        if unused := self._unused_rings(state):
            return f"gateways will not use {unused}"
        transient = ("incoming", "outgoing", "stopping")
        if moving := [row for row in status.stages if row.state in transient]:
            return f"stages are still moving: {moving}"
        serving = {(ring.generation, ring.ring) for ring in status.rings}
        if left := [s for s in self.site.stages if (s.generation, s.ring) not in serving]:
            return f"stages of retired rings are left: {left}"
        shown = {
            StageProcess(row.generation, row.ring, row.index, row.host, row.pid or 0)
            for row in status.stages
        }
        if shown != set(self.site.stages):
            return f"the plan and the processes differ in {sorted(shown ^ set(self.site.stages))}"
        if len({ring.generation for ring in status.rings}) == 1:
            for agent in self.agents.values():
                if short := agent.short_of_room():
                    return f"{short} has not got all its room back on {agent.name}"
        return next(filter(None, (agent.leak() for agent in self.agents.values())), "")
