"""Simulated operators, whose loads, amendments, rollbacks, drains and unloads overlap."""

from collections.abc import Callable
from functools import cache, partial
from itertools import pairwise
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.backends.pieces import take_inventory
from ringserve.backends.registry import backend_for
from ringserve.loader.journal.records import Noted, Record
from ringserve.proof.history import LoadCommand, Processes, ReplaceCommand, UnloadCommand
from ringserve.proof.simulator.devices import CACHE_ROWS, CONTEXT_TOKENS, WIDEST_STAGE
from ringserve.proof.simulator.network import Dialler
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Process
from ringserve.protocol import operator as say
from ringserve.protocol.control import SILENT_S, Load
from ringserve.protocol.plan.schema import Limits, Plan, Reload, Ring, Stage

LAYERS = 4
RING_NAMES = ("east", "west", "north")
NAMED_ROLLBACK = "named"
"""The reason that an operator gives for a rollback with a number."""
Then = Callable[[say.Answer], object]


@cache
def _pin(model: Path) -> Pin:
    pin = backend_for(model).pin(model, {})
    return replace(pin, inventory=take_inventory(backend_for(model), model, pin))


class Operator(Process):
    def __init__(self, site: Site, hosts: list[str]) -> None:
        super().__init__(site.world, "operator")
        self.open: dict[Dialler, say.OperatorToLoader] = {}
        self.put_off = 0
        """How many commands are yet to be given."""
        self.undrained_at: dict[str, float] = {}
        self.generations: dict[int, Plan] = {}
        self.amended: dict[int, list[Ring]] = {}
        """For each generation that an operator has amended, the rings that were added."""
        self._amendments: dict[str, list[Ring]] = {}
        """The rings that each amendment asks to add, by the reason that it gives."""
        self.spares: tuple[str, ...] = ()
        """Hosts that get no stages, and are the standbys of every ring."""
        self._site = site
        self._hosts = hosts
        self._usual_hosts: dict[tuple[str, int], str] = {}
        self.every(1, self._tick)

    def _tick(self) -> None:
        for dialler in list(self.open):
            dialler.give_up_if_silent(SILENT_S)

    def later(self, delay_s: float, command: Callable[[], object]) -> None:
        def give() -> None:
            self.put_off -= 1
            command()

        self.put_off += 1
        self.after(delay_s, give)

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
        if isinstance(request, say.Change):
            request = replace(request, change_id=next(site.numbers))
        dialler: Dialler = Dialler(
            site.network,
            self,
            site.loaders,
            site.hello("operator", "operator", 0, "operator"),
            on_open=lambda: dialler.send(request),
            on_message=heard,
        )
        self.open[dialler] = request

    def insist(self, request: say.OperatorToLoader, then: Then = lambda answer: None) -> None:
        """Ask again for as long as the loader is halted."""

        def answered(answer: say.Answer) -> None:
            if isinstance(answer, say.Failure) and "ringserve recover" in answer.message:
                self.later(2, lambda: self.insist(request, then))
            else:
                then(answer)

        self.ask(request, answered)

    def plan(self, name: str = "") -> Plan:
        random = self.world.random
        rings = tuple(map(self._ring, RING_NAMES[: random.choice([1, 1, 2, 2, 3])]))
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
        if self._site.sizes:
            limits = replace(limits, cache_rows=CACHE_ROWS, context_tokens=CONTEXT_TOKENS)
        name = name or random.choice(self._site.names)
        return Plan(name, str(random.choice(self._site.models)), rings, reload, limits)

    def _ring(self, name: str) -> Ring:
        random = self.world.random
        cuts = [0, *sorted(random.sample(range(1, LAYERS), random.randrange(LAYERS))), LAYERS]
        if self._site.sizes and any(b - a > WIDEST_STAGE for a, b in pairwise(cuts)):
            cuts = list(range(0, LAYERS + 1, WIDEST_STAGE))
        stages = (Stage(self._host(name, at), a, b - 1) for at, (a, b) in enumerate(pairwise(cuts)))
        standby = random.sample(self._hosts, random.choice([0, 0, 1, min(2, len(self._hosts))]))
        return Ring(name, tuple(stages), self.spares or tuple(standby))

    def _host(self, ring: str, index: int) -> str:
        """Where devices are small, most stages go where an earlier generation's are."""
        host = self.world.random.choice(self._hosts)
        usual = self._usual_hosts.setdefault((ring, index), host)
        return usual if self._site.sizes and self.world.chance(0.8) else host

    def load(self, plan: Plan, *, hold: bool = False, force: bool = True) -> None:
        share = 0.5 if hold else None
        pin = replace(_pin(Path(plan.model)), sizes=self._site.sizes or UNSET)
        save = say.Save(self._load_id(), plan, pin, force, share, self._at_least(), beside=True)
        self._save(replace(save, replaces=self._site.renames, next=save.load_id % 4 == 0), plan)

    def roll_back(self) -> None:
        """Roll back, usually with no generation, so that the loader chooses it."""
        random = self.world.random
        request = say.Rollback(self._load_id(), at_least=self._at_least())
        if self._site.renames:  # A number or a name could bring an ended model back beside it.
            self._save(request, None)
        elif self.world.chance(0.2):
            number = random.choice(list(self.generations))
            self._save(replace(request, generation=number, reason=NAMED_ROLLBACK), None)
        else:
            self._save(replace(request, model=random.choice(self._site.names)), None)

    def _load_id(self) -> int:
        return self.world.random.randrange(1, 2**63)

    def _at_least(self) -> int:
        """The lowest generation to accept. Half of the operators use a folder that knows none."""
        return max(self.generations, default=0) + 1 if self.world.chance(0.5) else 0

    def _save(self, request: say.Save | say.Rollback, written: Plan | None) -> None:
        world = self.world
        began_at = world.now

        def note(plan: Plan, generation: int | None, answer: say.Answer) -> None:
            error = answer.message if isinstance(answer, say.Failure) else ""
            complete = isinstance(answer, say.Settled) and not (answer.held or answer.superseded_by)
            world.history.append(
                LoadCommand(
                    began_at, world.now, plan.model, plan.rings, generation, complete, error,
                    name=self._site.model(plan.name),
                )
            )  # fmt: skip

        def saved(answer: say.Answer) -> None:
            load = self._site.saved.get(request.load_id)
            if load and isinstance(answer, say.Saved) and not answer.joined:
                self.generations[answer.generation] = plan = (
                    self._with_freed_hosts(written, load.plan) if written else load.plan
                )
                plan = plan if written else self._with_own_hosts(plan)
                note(plan, answer.generation, answer)
                wait(plan, answer.generation, held=load.share is not None)
            elif written and isinstance(answer, say.Saved):
                self.world.reached["load joined"] += answer.joined
                self.ask(say.Wait(answer.generation, plan=written))
            elif load:  # It was saved, and its store was lost before the answer came.
                note(written or load.plan, None, answer)

        def wait(plan: Plan, number: int, *, held: bool) -> None:
            def ended(answer: say.Answer) -> None:
                note(plan, number, answer)
                if held:
                    serves = isinstance(answer, say.Settled)
                    self.later(world.random.uniform(0, 5), lambda: decide(plan, number, serves))

            self.ask(say.Wait(number, plan=written), ended)

        def decide(plan: Plan, number: int, serves: bool) -> None:
            def promoted(answer: say.Answer) -> None:
                if isinstance(answer, say.Saved):
                    wait(plan, number, held=False)
                else:
                    self.insist(say.Abort(number))

            if serves and world.chance(0.6):
                self.ask(say.Promote(number, force=world.chance(0.8)), promoted)
            else:
                self.insist(say.Abort(number))

        self.ask(request, saved)

    def _with_own_hosts(self, rolled_back: Plan) -> Plan:
        """A rollback stays on the standbys in use. The hosts that left may return.

        Those that an operator has replaced may not, unless a load or a `replace` named them again.
        """
        dismissed: set[str] = set()
        for event in self.world.history:
            if isinstance(event, ReplaceCommand):
                dismissed.discard(event.new)
                dismissed.update([] if event.error else [event.old])
            elif isinstance(event, LoadCommand):
                dismissed.difference_update(*(ring.hosts for ring in event.rings))

        def extended(ring: Ring) -> Ring:
            own = (
                host
                for plan in self.generations.values()
                for written in plan.rings
                if written.name == ring.name and written.same_slices(ring)
                if not set(written.standby).isdisjoint(ring.hosts)
                for host, now in written.substitutions(ring.stage_hosts).items()
                if now in written.standby + written.hosts and host not in dismissed
            )
            return replace(ring, standby=(*ring.standby, *own))

        return replace(rolled_back, rings=tuple(map(extended, rolled_back.rings)))

    def _with_freed_hosts(self, written: Plan, saved: Plan) -> Plan:
        """A ring that keeps to a standby in use also keeps the host that it freed, as a spare."""

        def extended(ring: Ring, placed: Ring) -> Ring:
            if set(ring.standby).isdisjoint(ring.hosts):
                return ring
            plans = (load.plan for load in self._site.saved.values() if load.plan is not saved)
            namesakes = (each for plan in plans for each in plan.rings if each.name == ring.name)
            earlier = {host for each in namesakes for host in (*each.hosts, *each.standby)}
            freed = (host for host in placed.standby if host in earlier - set(ring.standby))
            return replace(ring, standby=(*ring.standby, *freed))

        return replace(written, rings=tuple(map(extended, written.rings, saved.rings)))

    def unload(self) -> None:
        load = self.world.random.choice(list(self._site.saved.values())[-3:])
        self.ask(say.Unload(load.generation), partial(self._unloaded, load, self.world.now))

    def abort_recovered(self, canary: Load) -> None:
        """If the log has lost the canary's promotion, its abort unloads a complete load."""
        number, began_at = canary.generation, self.world.now

        def ended(answer: say.Answer) -> None:
            loads = (each for each in self.world.history if isinstance(each, LoadCommand))
            was_complete = any(each.complete and each.generation == number for each in loads)
            if was_complete and isinstance(answer, say.Unloaded):
                self.world.reached["limit: promotion lost with the journal"] += 1
                self._unloaded(canary, began_at, answer)

        self.insist(say.Abort(number), ended)

    def note_unload(self, generation: int, began_at: float, answer: say.Answer) -> None:
        """Record an unload that a loader has repeated."""
        loads = [each for each in self._site.saved.values() if each.generation == generation]
        for load in loads[-1:]:
            self._unloaded(load, began_at, answer)

    def _unloaded(self, load: Load, began_at: float, answer: say.Answer) -> None:
        world, site, generation = self.world, self._site, load.generation
        hosts = answer.unconfirmed_hosts if isinstance(answer, say.Unloaded) else ()
        error = answer.message if isinstance(answer, say.Failure) else ""
        has_copy = not isinstance(answer, say.Unloaded) or answer.has_copy
        if not has_copy:
            world.reached["unload with no copy yet"] += 1
            site.limits.uncopied.setdefault(generation, began_at)
        used = {host for ring in load.plan.rings for host in ring.hosts}
        # A host that a stage has moved to may be down now, and start it again later.
        lists = (each.stages for each in world.history if isinstance(each, Processes))
        used.update(s.host for stages in lists for s in stages if s.generation == generation)
        hosts += site.limits.unknown_hosts(used, began_at, has_copy=has_copy)
        doubled = site.limits.doubled_hosts(generation, began_at)
        world.history.append(UnloadCommand(began_at, world.now, generation, error, hosts, doubled))

    def undrain(self, host: str) -> None:
        asked_at = self.world.now

        def ended(answer: say.Answer) -> None:
            if isinstance(answer, say.Failure):
                is_unknown = self._site.limits.was_unknown(host, asked_at)
                self.world.require(is_unknown and "no host" in answer.message, answer.message)
                lacked = self._site.limits.journal_forgot
                self.world.reached["limit: undrain of a host that an old journal lacks"] += lacked
                self.later(1, lambda: self.undrain(host))
            else:
                self.undrained_at[host] = asked_at

        self.insist(say.Undrain((host,)), ended)

    def note_amendment(self, record: Record) -> None:
        """Only an amendment that the journal has confirmed may change a ring."""
        if isinstance(record, Noted) and record.event.reason in self._amendments:
            added = self._amendments[record.event.reason]
            self.amended.setdefault(record.event.generation or 0, []).extend(added)

    def amend(self) -> None:
        """Take rings from a model's newest load, and add one, often under a name that it had.

        A limit changes too. Some operators then load the plan from before, or the amended one.
        """
        random = self.world.random

        def saved(before: Plan, plan: Plan, answer: say.Answer) -> None:
            if isinstance(answer, say.Saved):
                self.ask(say.Wait(answer.generation, plan=plan), partial(ended, [before, plan]))

        def ended(plans: list[Plan], _: say.Answer) -> None:
            if self.world.chance(0.3):
                self.load(random.choice(plans), force=False)

        def found(answer: say.Answer) -> None:
            if isinstance(answer, say.Fetched) and (load := answer.load):
                rings = load.plan.rings
                kept = random.sample(rings, random.randint(0, min(2, len(rings))))
                free = [name for name in RING_NAMES if all(ring.name != name for ring in kept)]
                added = [self._ring(random.choice(free))] * (not kept or self.world.chance(0.6))
                limits = replace(load.plan.limits, sessions=load.plan.limits.sessions + 1)
                plan = replace(load.plan, rings=(*kept, *added), limits=limits)
                self._amendments[reason := f"amendment {len(self._amendments)}"] = added
                amend = say.Amend(plan, load.pin, beside=True, if_generation=load.generation)
                self.ask(replace(amend, reason=reason), partial(saved, load.plan, plan))

        self.ask(say.GetLoad("newest", random.choice(self._site.names)), found)
