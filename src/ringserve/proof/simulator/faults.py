"""Random faults and operator commands. Each fault's method returns how to heal it."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Literal

from msgspec.structs import replace

from ringserve.loader.journal.records import MoveBegan, Record, RingsAdded, RingsMoved
from ringserve.log.holders import LOADER
from ringserve.proof.history import Fault, ReplaceCommand
from ringserve.proof.simulator.agent import Agent, Disk
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.copies import EMPTY
from ringserve.proof.simulator.loader import Loader
from ringserve.proof.simulator.world import Action, Process
from ringserve.protocol import operator
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Reload

Role = Literal["loader", "agent", "gateway", "stage", "store"]
Injected = tuple[Role, str, Action] | None
"""The role and name of the fault's victim, and the function that heals it."""
Inject = Callable[[], Injected]

LENGTHS_S = (0.05, 0.5, 1.5, 3, 6, 20)
MOVE_WRITES = 5
"""The most records that one move journals."""
LOST_HOST = "lost host"
LOST_LOG = "every copy old or lost"
NO_LOADER = "restarts with no loader"
LOST_S = 26
"""Long enough for a standby to take over, and then for the host to wake 20 s late."""

IN_ROLLOUTS = (
    "pause", "pause of a gateway", "kill of a loader", "other weights", "unload", "drain",
    "amend", LOST_HOST, NO_LOADER,
)  # fmt: skip

Victim = tuple[Agent, tuple[RingId, int]]


class Faults:
    def __init__(self, cluster: Cluster, *, only_resets: bool) -> None:
        self.stopped = False
        self._cluster = cluster
        self._world = cluster.world
        self._site = cluster.site
        self._random = random = cluster.world.random
        self._active: dict[Action, None] = {}
        self._old_log = cluster.store.snapshot()
        self._copied_at = cluster.world.now
        self._old_disks = {name: agent.disk.known for name, agent in cluster.agents.items()}
        ambush = self._ambush_stream
        kinds: dict[str, Inject] = {
            "pause": partial(self._pause_host, frozen=False),
            "pause with a frozen clock": partial(self._pause_host, frozen=True),
            "pause of an agent alone": self._pause_agent,
            "pause of a stage": lambda: self._pause_stage(self._stage()),
            "pause of a gateway": lambda: self._pause("gateway", cluster.gateways),
            "pause of a loader": lambda: self._pause("loader", cluster.loaders),
            "pause of the store": lambda: self._pause("store", {"store": cluster.store.disk}),
            "kill of a stage": lambda: self._kill_stage(self._stage()),
            "stages that outlive SIGKILL": self._wedge_stages,
            "ambush of a stage": self._ambush_stage,
            "kill of an agent": self._kill_agent,
            "kill of a gateway": self._kill_gateway,
            "ambush of a gateway": partial(ambush, stops_ring=False, kills_gateway=True),
            "kill of a loader": self._kill_loader,
            NO_LOADER: self._restart_with_no_loader,
            "cut": partial(self._cut, both_ways=True),
            "one-way cut": partial(self._cut, both_ways=False),
            "cut from the other hosts": self._cut_from_hosts,
            "large packets dropped": self._drop_large_packets,
            "bursts of loss": self._lose_bursts,
            "slow link": self._slow_link,
            "reset": self._reset,
            "delay": self._delay,
            "slow": self._slow,
            "other weights": self._other_weights,
            "load": self._load,
            "reload": self._load,
            "unload": cluster.operator.unload,
            "amend": cluster.operator.amend,
            "rollback": cluster.operator.roll_back,
            "drain": self._drain,
            "replace": self._replace_host,
            "replace during a reload": self._replace_during_reload,
            "ambush of a move": self._ambush_move,
            LOST_HOST: self._lose_host,
        }
        # What only the lost journal and the lost agents knew is gone, so a run loses just one kind.
        self._may_lose_log = random.random() < 0.3
        if not self._may_lose_log:
            kinds["empty disk"] = partial(self._kill_agent, disk="empty")
            kinds["old disk"] = partial(self._kill_agent, disk="old")
            kinds["replaced while paused"] = self._replace_paused
            kinds["replaced while cut off"] = self._replace_cut_off
        self._all_kinds: dict[str, Inject] = {
            **kinds,
            "ambush of a load": self._ambush_load,
            "ambush of a ring": partial(ambush, stops_ring=True, kills_gateway=False),
            "ambush of both": partial(ambush, stops_ring=True, kills_gateway=True),
            "canary": partial(self._load, held=1),
            "load onto other weights": self._load_onto_other_weights,
            "load whose loaders die": self._load_and_lose_loaders,
        }
        # Runs that each leave out some kinds reach states that a run with all of them rarely does.
        self._kinds = random.sample(list(kinds), random.randint(3, len(kinds)))
        self._kinds += ["load"] * random.randint(0, 2)
        if only_resets:
            self._kinds = ["reset"]
        else:
            cluster.site.on_fetch = self._ambush_fetch

    def narrow_to(self, *kinds: str) -> None:
        self._kinds = list(kinds)

    def narrow_to_rollouts(self) -> None:
        """Keep only rollout commands, and the faults that make rollouts fail."""
        amends = ["amend"] * self._random.choice([0, 6])
        self.narrow_to(*IN_ROLLOUTS, "ambush of a load", *["load", "rollback"] * 3, *amends)
        self._kinds += [LOST_LOG] * self._may_lose_log

    def _at_first(self, matches: Callable[[Record], bool], action: Action) -> None:
        """Run `action` once, when the journal next confirms a matching record."""
        matched = itertools.count()
        self._cluster.store.on_write.append(
            lambda record: action() if matches(record) and not next(matched) else None
        )

    def _strike_at_placing(self, kind: str) -> None:
        self._at_first(
            lambda record: isinstance(record, RingsMoved) and record.state == RingState.PLACING,
            partial(self._strike, kind),
        )

    def _ambush_load(self) -> None:
        """Lose a host just as stages are to start, when a swap has stopped the old ones."""
        self._strike_at_placing(LOST_HOST)
        plan = self._cluster.operator.plan()
        self._cluster.operator.load(replace(plan, reload=Reload("swap", place_s=3)))

    def start(self, mean_gap_s: float) -> None:
        if self.stopped:
            return
        self._strike(self._random.choice(self._kinds))
        gap_s = self._random.expovariate(1 / mean_gap_s)
        self._world.after(gap_s, partial(self.start, mean_gap_s))

    def _strike(self, kind: str, inject: Inject | None = None) -> None:
        """Inject a fault, and heal it later. By default `kind` draws its own victim."""
        if self.stopped:
            return
        world = self._world
        began_at = world.now
        world.note(f"fault: {kind}")
        if self._world.chance(0.2) and LOADER not in self._cluster.store.unsound():
            self._old_log = self._cluster.store.snapshot()
            self._copied_at = world.now
            self._old_disks = {name: a.disk.known for name, a in self._cluster.agents.items()}
        if injected := (inject or self._all_kinds[kind])():
            role, name, undo = injected
            world.reached[kind] += 1
            world.note(f"  on {name}")

            def heal() -> None:
                if heal in self._active:
                    del self._active[heal]
                    world.note(f"healed: {kind} on {name}")
                    undo()
                    world.history.append(Fault(began_at, world.now, kind, role, name))

            self._active[heal] = None
            world.after(
                LOST_S if kind in (LOST_HOST, NO_LOADER) else self._random.choice(LENGTHS_S), heal
            )

    def heal_all(self) -> None:
        self.stopped = True
        for heal in list(self._active):
            heal()

    def _agent(self) -> Agent:
        return self._random.choice(list(self._cluster.agents.values()))

    def _freeze(self, processes: list[Process], *, frozen: bool = False) -> Action:
        began_at = self._world.now
        for process in processes:
            process.pause()

        def resume() -> None:
            for process in processes:
                process.resume(frozen * (self._world.now - began_at))

        return resume

    def _partition(self, some: list[str], others: list[str], noted: Sequence[str] = ()) -> Action:
        """Cut both directions between two sets of machines, and return what heals that.

        The history gets a `cut` for each `noted` node, besides the fault's own victim.
        """
        world, network, began_at = self._world, self._site.network, self._world.now
        pairs = [*itertools.product(some, others), *itertools.product(others, some)]
        network.cuts.update(pairs)

        def heal() -> None:
            network.heal(pairs)
            for name in noted:
                role: Role = "gateway" if name in self._cluster.gateways else "agent"
                world.history.append(Fault(began_at, world.now, "cut", role, name))

        return heal

    def _pause(self, role: Role, among: Mapping[str, Process]) -> Injected:
        name = self._random.choice(list(among))
        return role, name, self._freeze([among[name]])

    def _pause_host(self, *, frozen: bool, agent: Agent | None = None) -> Injected:
        agent = agent or self._agent()
        if agent.pauses:
            return None
        return "agent", agent.name, self._freeze([agent, *agent.stages.values()], frozen=frozen)

    def _pause_agent(self) -> Injected:
        agent = self._agent()
        return "agent", agent.name, self._freeze([agent])

    def _stage(self) -> Victim | None:
        agent = self._agent()
        return (agent, self._random.choice(list(agent.stages))) if agent.stages else None

    def _pause_stage(self, victim: Victim | None) -> Injected:
        if victim is None:
            return None
        agent, key = victim
        return "stage", agent.name, self._freeze([agent.stages[key]])

    def _kill_stage(self, victim: Victim | None) -> Injected:
        if victim is None:
            return None
        agent, key = victim
        agent.end_stage(key)
        return "stage", agent.name, lambda: None

    def _wedge_stages(self) -> Injected:
        agent = self._agent()
        if agent.disk.stuck is not None or not agent.stages:
            return None
        killed = agent.disk.stuck = []
        resume = self._freeze(list(agent.stages.values()))

        def free() -> None:
            if agent.disk.stuck is killed:
                agent.disk.stuck = None

        agent.on_death[lambda silently: free()] = None  # The next agent has the same disk.

        def undo() -> None:
            free()
            for key in killed:
                agent.end_stage(key)
            resume()

        return "stage", agent.name, undo

    def _ambush_stage(self) -> None:
        """Strike after a stage announces a step and before it releases it. Chance rarely does."""

        def strike(victim: Victim) -> None:
            if not self.stopped:
                kind, how = self._random.choice(
                    [("pause", self._pause_stage), ("kill", self._kill_stage)]
                )
                self._strike(f"{kind} of a stage", partial(how, victim))

        if victim := self._stage():
            victim[0].stages[victim[1]].after_notice = partial(strike, victim)

    def _ambush_fetch(self, host: str, key: tuple[RingId, int]) -> None:
        agent = self._cluster.agents[host]
        kinds: list[tuple[str, Inject]] = [
            ("kill of a stage", partial(self._kill_stage, (agent, key))),
            ("pause of a stage", partial(self._pause_stage, (agent, key))),
            ("kill of an agent", partial(self._kill_agent, host=host)),
            ("reset", self._reset),
        ]
        if not self.stopped and key in agent.stages and self._world.chance(0.15):
            self._world.reached["fault in a fetch"] += 1
            agent.keeper.flip(agent.stages[key].spilled, self._random.choice([0, 100]))
            self._strike(*self._random.choice(kinds))

    def _kill(self, process: Process, *, loses_disk: bool = False) -> bool:
        was_alive = process.alive
        silently = self._world.chance(0.4)
        if was_alive:
            self._world.reached["power loss"] += silently
            process.kill(silently=silently)
            if isinstance(process, Agent) and (silently or loses_disk):
                self._cluster.books.lose_records(process.machine)
        return was_alive

    def _kill_agent(
        self, disk: Literal["same", "empty", "old"] = "same", host: str = ""
    ) -> Injected:
        agent = self._cluster.agents[host] if host else self._agent()
        if not self._kill(agent, loses_disk=disk != "same"):
            return None
        if disk != "same" and not self._cluster.store.looks_new:
            agent.disk.keeper = agent.disk.mark = None
            agent.disk.known = self._old_disks[agent.name] if disk == "old" else None
            self._hurt_copy(f"agent {agent.name}", is_old=disk == "old")
        return self._down(agent)

    def _down(self, agent: Agent) -> Injected:
        """The fault of an agent that has been killed: healing starts it on the same disk."""
        restart = partial(self._start_agent, agent.name, agent.machine, agent.disk)
        return "agent", agent.name, restart

    def _hurt_copy(self, holder: str, *, is_old: bool = False) -> None:
        store = self._cluster.store
        if LOADER not in store.unsound():
            old = self._old_log[1].get(store.machines[holder], EMPTY)
            store.hurt(holder, old if is_old else EMPTY)

    def _start_agent(self, name: str, machine: str, disk: Disk) -> None:
        self._cluster.start_agent(name, machine, disk)
        self._cluster.note_lost_retirements()

    def _replace_paused(self) -> Injected:
        old = self._agent()
        if not old.alive or LOADER in self._cluster.store.unsound():
            return None
        return self._replace(old, self._freeze([old, *old.stages.values()]))

    def _replace_cut_off(self) -> Injected:
        """Replace a host that its ring and a gateway, cut off from the loader, still use."""
        cluster = self._cluster
        plan = cluster.operator.generations[max(cluster.operator.generations)]
        old, *others = (
            cluster.agents[host] for host in min((r.hosts for r in plan.rings), key=len)
        )
        if not old.alive or LOADER in cluster.store.unsound():
            return None
        gateway = self._random.choice(list(cluster.gateways))
        island = [old.machine, gateway, *(agent.machine for agent in others)]
        bystanders = [gateway, *(agent.name for agent in others)]
        reconnect = self._partition(island, self._site.loaders, bystanders)

        def heal() -> None:
            if self._world.chance(0.5):
                old.kill()  # It never reports.
            reconnect()

        return self._replace(old, heal)

    def _replace(self, old: Agent, wake: Action) -> Injected:
        """Start a new machine under the host's name. The old one returns later, and then dies."""
        old.listed = False
        for stage in old.stages.values():
            del self._site.stages[stage.listed]
        self._site.list_processes()
        self._start_agent(old.name, f"{old.name}-{next(self._site.numbers)}", Disk())
        self._hurt_copy(f"agent {old.name}")

        def undo() -> None:
            wake()
            self._world.after(self._random.uniform(0, 5), old.kill)

        return "agent", old.name, undo

    def _ambush_stream(self, *, stops_ring: bool, kills_gateway: bool) -> None:
        """Strike in the middle of a stream, which is too short here for chance to hit."""

        def strike(ring: RingId) -> None:
            agents = self._cluster.agents.values()
            hosts = [each for each in agents if ring.unplaced in each.core.rings]
            if stops_ring and hosts and not self.stopped:
                agent = self._random.choice(hosts)
                self._strike("pause", partial(self._pause_host, frozen=False, agent=agent))
            if kills_gateway:
                self._strike("kill of a gateway", partial(self._kill_gateway, name))

        name = self._random.choice(list(self._cluster.gateways))
        self._cluster.gateways[name].after_token = strike

    def _kill_gateway(self, name: str = "", keeps: float = 0.7) -> Injected:
        gateways = self._cluster.gateways
        name = name or self._random.choice(list(gateways))
        if not self._kill(gateways[name]):
            return None
        is_kept = self._world.chance(keeps) or self._cluster.store.looks_new
        disk = gateways[name].core.rings.known if is_kept else None
        if not disk:
            self._hurt_copy(f"gateway {name}")
            self._world.history.append(
                Fault(self._world.now, self._world.now, "wipe", "gateway", name)
            )

        def restart() -> None:
            self._cluster.restart_gateway(name, disk)
            self._cluster.note_lost_retirements()

        return "gateway", name, restart

    def _kill_loader(self, name: str = "") -> Injected:
        name = name or self._random.choice(self._site.loaders)
        if not self._kill(self._cluster.loaders[name]):
            return None
        return "loader", name, partial(self._start_loaders, name)

    def _restart_with_no_loader(self) -> Injected:
        """Restart some nodes while they are cut off from the loaders, which run the others."""
        cluster = self._cluster
        machines = {name: agent.machine for name, agent in cluster.agents.items()}
        machines |= {name: name for name in cluster.gateways}
        nodes = self._random.sample(list(machines), self._random.randint(1, len(machines)))
        heal = self._partition([machines[name] for name in nodes], self._site.loaders, nodes)

        def kill_some() -> None:
            for name in nodes[:2]:
                if name in cluster.gateways:
                    self._strike("kill of a cut-off gateway", partial(self._kill_gateway, name))
                else:
                    self._strike("kill of a cut-off agent", partial(self._kill_agent, host=name))

        kill_some()
        # Some of the restarted nodes are killed again before they have met a loader.
        self._world.after(self._random.uniform(3, 15), kill_some)
        return "loader", "", heal

    def _start_loaders(self, *names: str) -> None:
        for name in names:
            self._cluster.loaders[name] = Loader(self._site, name, self._cluster.store)

    def _machine(self) -> tuple[Role, str, str]:
        cluster = self._cluster
        machines: list[tuple[Role, str, str]] = [
            ("agent", name, agent.machine) for name, agent in cluster.agents.items()
        ]
        machines += [("gateway", name, name) for name in cluster.gateways]
        machines += [("loader", name, name) for name in cluster.loaders]
        return self._random.choice(machines)

    def _cut(self, *, both_ways: bool) -> Injected:
        (role, name, machine) = self._machine()
        network = self._site.network
        others = [
            other for other in (*network.listeners, *self._cluster.gateways) if other != machine
        ]
        others = self._random.sample(
            others, self._random.choice([1, len(others) // 2, len(others)])
        )
        out = [(machine, other) for other in others]
        back = [(other, machine) for other in others]
        pairs = out + back if both_ways else self._random.choice([out, back])
        network.cuts.update(pairs)
        began_at = self._world.now

        def undo() -> None:
            network.heal(pairs)
            if any(other in self._site.loaders for other in others):
                self._world.history.append(Fault(began_at, self._world.now, "cut", "loader", ""))

        return role, name, undo

    def _isolate(self, agent: Agent) -> Action:
        """Cut a host off from the other hosts. It still reaches loaders and gateways."""
        spared = agent.machine, *self._site.loaders
        others = [machine for machine in self._site.network.listeners if machine not in spared]
        return self._partition([agent.machine], others)

    def _cut_from_hosts(self) -> Injected:
        agent = self._agent()
        return "agent", agent.name, self._isolate(agent)

    def _drop_large_packets(self) -> Injected:
        agent = self._agent()
        network = self._site.network
        network.small_only[agent.machine] += 1

        def undo() -> None:
            network.small_only[agent.machine] -= 1
            network.heal([])

        return "agent", agent.name, undo

    def _lose_bursts(self) -> Injected:
        agent = self._agent()
        over: list[bool] = []

        def burst() -> None:
            if not over:
                length_s = self._random.uniform(0.1, 1.2)
                self._world.after(length_s, self._isolate(agent))
                self._world.after(length_s + self._random.uniform(0.3, 1.5), burst)

        burst()
        return "agent", agent.name, partial(over.append, True)

    def _slow_link(self) -> Injected:
        agent = self._agent()
        slowness = self._site.network.slowness
        slowness[agent.machine] = self._random.choice([5, 500])
        return "agent", agent.name, lambda: slowness.pop(agent.machine, None)

    def _reset(self) -> Injected:
        ends = list(self._site.network.ends)
        for end in self._random.sample(ends, min(len(ends), self._random.choice([1, 4]))):
            end.reset()
        return "loader", "", lambda: None

    def _delay(self) -> Injected:
        (role, name, machine) = self._machine()
        lag_s = self._site.network.lag_s
        lag_s[machine] = self._random.choice([0.02, 0.3, 2.5])
        return role, name, lambda: lag_s.pop(machine, None)

    def _slow(self) -> Injected:
        ask = self._cluster.operator.ask
        index, name = self._random.randrange(2), self._random.choice(self._site.names)
        ask(operator.Slow("east", index, 5, name))
        return "stage", "", lambda: ask(operator.Slow("east", index, 1, name))

    def _other_weights(self) -> Injected:
        agent = self._agent()
        agent.disk.other_weights = True
        return "stage", agent.name, lambda: setattr(agent.disk, "other_weights", False)

    def _load(self, held: float = 0.2) -> Injected:
        self._cluster.operator.load(self._cluster.operator.plan(), hold=self._world.chance(held))
        return None

    def _load_onto_other_weights(self) -> Injected:
        """Swap the files after the hosts have verified them, so that only a stage can notice."""
        for _ in self._cluster.agents:
            self._strike_at_placing("other weights")
        return self._load()

    def _load_and_lose_loaders(self) -> Injected:
        """Start a load, and kill every loader about when the hosts begin to fetch weights."""

        def kill() -> None:
            for name in self._site.loaders:
                self._strike("kill of a loader", partial(self._kill_loader, name))

        self._at_first(
            lambda record: isinstance(record, RingsAdded),
            lambda: self._world.after(self._random.uniform(0, 0.05), kill),
        )
        return self._load()

    def _lose_host(self) -> Injected:
        return self._pause_host(frozen=False) if self._world.chance(0.5) else self._kill_agent()

    def _replace_host(self) -> Injected:
        world = self._world
        began_at = world.now
        old, new = self._random.sample(list(self._cluster.agents), 2)

        def ended(answer: operator.Answer) -> None:
            error = answer.message if isinstance(answer, operator.Failure) else ""
            world.history.append(ReplaceCommand(began_at, world.now, old, new, error))

        if not self.stopped:
            self._cluster.operator.ask(operator.Replace(old, new), ended)
        return None

    def _replace_during_reload(self) -> Injected:
        self._world.after(self._random.uniform(0, 3), self._replace_host)
        return self._load()

    def _ambush_move(self) -> Injected:
        """At one of a move's journal writes, kill its loader, or a host that it moves stages to."""
        cluster = self._cluster
        moves: list[MoveBegan] = []
        writes = itertools.count(-self._random.randrange(MOVE_WRITES))

        def written(record: Record) -> None:
            if isinstance(record, MoveBegan):
                moves.append(record)
            if self.stopped or not moves or next(writes):
                return
            if self._world.chance(0.7):
                leader = cluster.store.turn.holder
                self._strike("kill of a loader in a move", partial(self._kill_loader, leader))
            else:
                host = self._random.choice(moves[-1].hosts)
                self._strike("kill of a host in a move", partial(self._kill_agent, host=host))

        cluster.store.on_write.append(written)
        return self._replace_host() if self._world.chance(0.5) else None

    def _drain(self) -> Injected:
        who, host = self._cluster.operator, self._agent().name
        pause_s = self._random.choice(LENGTHS_S[:-1])
        who.ask(operator.Drain((host,)), lambda _: who.later(pause_s, partial(who.undrain, host)))
        return None
