"""Operators who load, amend, hold, drain and unload, at any moment and over one another."""

from collections.abc import Callable
from functools import cache, partial
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.backends.registry import backend_for
from ringserve.plan.diff import on_todays_rings
from ringserve.plan.schema import Limits, Plan, Reload, Ring, Stage
from ringserve.proof.history import LoadCommand, UnloadCommand
from ringserve.proof.simulator.clients import MODEL
from ringserve.proof.simulator.network import Dialler
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Process
from ringserve.protocol import operator as say
from ringserve.protocol.control import SILENT_S, Load

LAYERS = 4
Then = Callable[[say.Answer], object]


@cache
def _pin(model: Path) -> Pin:
    return backend_for(model).pin(model, {})


class Operator(Process):
    def __init__(self, site: Site, hosts: list[str]) -> None:
        super().__init__(site.world, "operator")
        self.open: dict[Dialler, say.OperatorToLoader] = {}
        self.generations: dict[int, Plan] = {}
        self.amended: set[int] = set()
        self._site = site
        self._hosts = hosts
        self.every(1, self._tick)

    def _tick(self) -> None:
        for dialler in list(self.open):
            dialler.give_up_if_silent(SILENT_S)

    def ask(self, request: say.OperatorToLoader, then: Then = lambda answer: None) -> None:
        """Repeat the request to one loader after another until it is answered."""

        def heard(message: say.LoaderToOperator) -> None:
            if not isinstance(message, say.Progress):
                dialler.stop()
                del self.open[dialler]
                name = type(request).__name__.lower()
                self.world.reached[f"{name} {type(message).__name__.lower()}"] += 1
                self.world.note(f"operator: {str(request)[:60]} -> {str(message)[:200]}")
                then(message)

        site = self._site
        dialler: Dialler = Dialler(
            site.network,
            self,
            site.loaders,
            site.hello("operator", "operator", 0, "operator"),
            on_open=lambda: dialler.send(request),
            on_message=heard,
        )
        self.open[dialler] = request

    def recover(self, everyone: int) -> None:
        """As a careful operator does, who waits until that many nodes are in contact."""

        def offered(offer: say.Answer) -> None:
            if not isinstance(offer, say.Offer):
                return
            if len(offer.gateways) + len(offer.agents) - len(offer.absent) == everyone:
                change_id = self.world.random.randrange(1, 2**63)
                empty = bool(offer.later)  # Every gateway has lost what the hosts run.
                self.ask(say.Recover(offer.version, start_empty=empty, change_id=change_id))

        if not any(isinstance(each, say.GetOffer | say.Recover) for each in self.open.values()):
            self.ask(say.GetOffer(), offered)

    def plan(self) -> Plan:
        random = self.world.random
        rings = tuple(map(self._ring, ["east", "west", "north"][: random.choice([1, 1, 2, 2, 3])]))
        reload = Reload(
            random.choice(["overlap", "swap"]),
            drain_s=random.choice([0.2, 3, None]),
            place_s=random.choice([8, 25]),
            rings_at_a_time=random.choice([0, 1]),
            dead_rings=random.choice([0, 0, len(rings) - 1]),
        )
        limits = Limits(
            cache_rows=random.choice([400, 4000]),
            sessions=random.choice([6, 4096]),
            queue_s=random.choice([1, 10]),
            stall_s=random.choice([8, 30]),
            lease_s=random.choice([1, 2]),
            hung_s=random.choice([5, 30]),
        )
        return Plan(MODEL, str(random.choice(self._site.models)), rings, reload, limits)

    def _ring(self, name: str) -> Ring:
        random = self.world.random
        cuts = [0, *sorted(random.sample(range(1, LAYERS), random.randrange(LAYERS))), LAYERS]
        stages = (Stage(random.choice(self._hosts), a, b - 1) for a, b in pairwise(cuts))
        standby = random.sample(self._hosts, random.choice([0, 0, 1, min(2, len(self._hosts))]))
        return Ring(name, tuple(stages), tuple(standby))

    def load(self, plan: Plan, *, hold: bool = False, rolls_back: int = 0) -> None:
        world = self.world
        began_at = self.world.now
        rings = tuple(map(self._with_freed_hosts, plan.rings)) if rolls_back else plan.rings

        def ended(generation: int | None, answer: say.Answer) -> None:
            error = answer.message if isinstance(answer, say.Failure) else ""
            complete = isinstance(answer, say.Settled) and not answer.held
            world.history.append(
                LoadCommand(began_at, world.now, plan.model, rings, generation, complete, error)
            )
            if generation and isinstance(answer, say.Settled) and answer.held:
                self.after(world.random.uniform(0, 5), lambda: decide(generation))

        def saved(answer: say.Answer) -> None:
            if isinstance(answer, say.Saved) and answer.joined:
                return  # A repeated rollback. The history has the first.
            generation = answer.generation if isinstance(answer, say.Saved) else None
            ended(generation, answer)
            if generation:
                self.generations[generation] = plan
                self.ask(say.Wait(generation), lambda answer: ended(generation, answer))

        def decide(generation: int) -> None:
            if world.chance(0.6):
                self.ask(say.Promote(generation), saved)
            else:
                self.ask(say.Abort(generation))

        load_id = world.random.randrange(1, 2**63)
        pin = _pin(Path(plan.model))
        share = 0.5 if hold else None
        at_least = max(self.generations, default=0) + 1
        if rolls_back:
            self.ask(say.Rollback(load_id, rolls_back, at_least=at_least), saved)
        else:
            self.ask(say.Save(load_id, plan, pin, True, share, at_least), saved)

    def _with_freed_hosts(self, ring: Ring) -> Ring:
        """Today's ring names the standby in use, but not the host that it freed, its next spare."""
        if set(ring.standby).isdisjoint(ring.hosts):
            return ring
        earlier = (
            r for plan in self.generations.values() for r in plan.rings if r.name == ring.name
        )
        return replace(ring, standby=ring.standby + tuple(h for r in earlier for h in r.hosts))

    def roll_back(self, chosen: Callable[[int], None]) -> None:
        """As the command does, with no number."""

        def found(earlier: say.Answer) -> None:
            if isinstance(earlier, say.Fetched) and earlier.load:
                chosen(earlier.load.generation)
                self.ask(say.GetLoad("today"), partial(save, earlier.load))

        def save(earlier: Load, today: say.Answer) -> None:
            if isinstance(today, say.Fetched) and today.load:
                plan = on_todays_rings(earlier.plan, today.load.plan)
                self.load(plan, rolls_back=earlier.generation)

        self.ask(say.GetLoad("previous"), found)

    def unload(self) -> None:
        world = self.world
        began_at = self.world.now
        generation = world.random.choice(list(self.generations)[-2:])

        def ended(answer: say.Answer) -> None:
            hosts = answer.unconfirmed_hosts if isinstance(answer, say.Unloaded) else ()
            error = answer.message if isinstance(answer, say.Failure) else ""
            used = {host for ring in self.generations[generation].rings for host in ring.hosts}
            used.update(stage.host for stage in self._site.stages if stage.generation == generation)
            hosts += self._site.limits.unknown_hosts(used)
            doubled = self._site.limits.doubled_hosts(generation, began_at)
            world.history.append(
                UnloadCommand(began_at, world.now, generation, error, hosts, doubled)
            )

        self.ask(say.Unload(generation), ended)

    def undrain(self, hosts: tuple[str, ...]) -> None:
        """An old copy of the journal that takes itself for whole refuses a host that it lacks."""
        world = self.world
        limits = self._site.limits
        asked_at = self.world.now

        def ended(answer: say.Answer) -> None:
            if isinstance(answer, say.Failure):
                unknown = any(limits.was_unknown(host, asked_at) for host in hosts)
                unaware = limits.loss_known_at >= asked_at
                world.require(unknown and unaware and "no host" in answer.message, answer.message)
                if limits.journal_forgot:
                    world.reached["limit: undrain of a host that an old journal lacks"] += 1
                    self.after(1, lambda: self.undrain(hosts))

        self.ask(say.Undrain(hosts), ended)

    def amend(self) -> None:
        """Swap the newest load's last ring for a new one, and change its cache's size."""
        generation = max(self.generations)
        plan = self.generations[generation]
        random = self.world.random
        ring = self._ring(f"added-{next(self._site.numbers)}")
        limits = replace(plan.limits, cache_rows=random.choice([400, 4000]))
        plan = replace(plan, rings=(*plan.rings[: random.randint(1, 2)], ring), limits=limits)
        self.amended.add(generation)
        self.ask(say.Amend(plan, _pin(Path(plan.model)), if_generation=generation))
