"""Everything that an operator can ask of a cluster.

Each method that is marked `@operation` is also a route of the control API, and its arguments are
that route's fields. With URLs, `Control` sends the call to that route. The loader's API and the
commands give it a link to the leader instead, and it then runs the method itself.
"""

import asyncio
import inspect
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import Annotated, Any, Concatenate, Literal, ParamSpec, TypedDict, TypeVar, Unpack

from msgspec import Meta, structs

from ringserve.backends.interface import Pin
from ringserve.backends.registry import backend_named
from ringserve.client import pinning, usage
from ringserve.client.https import OPERATIONS, Https, Operation, Right
from ringserve.client.https import ControlError as ControlError
from ringserve.client.link import LoaderLink, RefusedError, ask_history
from ringserve.client.link import NoLoaderError as NoLoaderError
from ringserve.client.usage import Report
from ringserve.protocol import operator
from ringserve.protocol.operator import Done, Fetched, GetLoad, Saved, Unloaded
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.expand import plan_toml
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.values import NAME, PlanError
from ringserve.protocol.usage import FEWEST_KEPT, Accept, Gap, Keep, Number, Query
from ringserve.system.errors import OptionError

MAX_REASON_CHARACTERS = 500

Name = Annotated[str, Meta(pattern=rf"^{NAME.pattern}$(?!\n)")]
Share = Annotated[float, Meta(ge=0, le=1)]
P = ParamSpec("P")
T = TypeVar("T")


class Change(TypedDict, total=False):
    """What every change takes."""

    reason: Annotated[str, Meta(max_length=MAX_REASON_CHARACTERS)]
    """Why, for the history."""
    if_generation: Number | None
    """Refuse unless this is the model's newest live generation. 0 means that none is live."""


def operation(
    verb: Literal["GET", "POST"], right: Right
) -> Callable[[Callable[Concatenate["Control", P], T]], Callable[Concatenate["Control", P], T]]:
    def mark(method: Callable[Concatenate["Control", P], T]) -> Any:
        route = OPERATIONS[method.__name__] = Operation(verb, right, method)

        @wraps(method)
        def call(self: "Control", /, *args: P.args, **options: P.kwargs) -> Any:
            if isinstance(self._loader, LoaderLink):
                return method(self, *args, **options)
            named = inspect.signature(method).bind(self, *args, **options).arguments
            del named["self"]
            return self._loader.call(route, named.pop("change", {}) | named)

        return call

    return mark


class Control:
    def __init__(
        self,
        loaders: str | Sequence[str] | LoaderLink,
        token: str = "",
        *,
        ca: str | Path | None = None,
        patience_s: float = 60,
    ) -> None:
        """`loaders` are the URLs of any of the loaders' monitor ports, and `ca` is the PEM file of
        their certificates' authority. A call fails once none has answered for `patience_s`."""
        self._loader = (
            loaders if isinstance(loaders, LoaderLink) else Https(loaders, token, ca, patience_s)
        )

    @property
    def link(self) -> LoaderLink:
        assert isinstance(self._loader, LoaderLink), "this is no operation of the control API"
        return self._loader

    @operation("GET", "read")
    def status(self) -> operator.Status:
        """What is wrong, and the loads, rings, stages and nodes."""
        return self.link.call(operator.GetStatus(), operator.Status)

    @operation("GET", "read")
    def history(self) -> operator.History:
        """Every load, and who changed what, when and why."""
        return asyncio.run(ask_history(self.link))

    @operation("GET", "read")
    def plan(self, model: str = "") -> str:
        """The plan that is in force, as TOML that `load` accepts."""
        return self._plan(GetLoad("today", model))

    def _plan(self, request: GetLoad) -> str:
        fetched = self.link.call(request, Fetched)
        if not (load := fetched.load):
            raise _no_such_model(fetched)
        return plan_toml(load.plan, backend_named(load.pin.backend).settings_table)

    @operation("GET", "read")
    def wait(self, generation: Number, until: operator.Until = "complete") -> operator.Settled:
        """Wait until no older generation can answer, or until a canary serves.

        `serving` waits only until new conversations get it. If it served and a later load then
        took over, `superseded_by` names that one.
        """
        return self.link.call(operator.Wait(generation, until=until), operator.Settled)

    @operation("GET", "bills")
    def usage(
        self,
        by: str = "stage",
        *,
        request: str | None = None,
        generation: Number | None = None,
        model: str | None = None,
        tenant: str | None = None,
        since: str | None = None,
        until: str | None = None,
    ) -> Report:
        """Report rows, tokens and results. Bill only from a report that is `complete`."""
        query = usage.query(by, request, generation, model, tenant, since, until)
        lines, answer = self.link.call_ledger(query, usage.MAX_LINES)
        is_complete = all(gap.accepted for gap in answer.gaps)
        return Report(is_complete, lines, answer.gaps, answer.since, answer.until)

    @operation("POST", "release")
    def load(
        self,
        weights: str = "",
        *,
        model: str = "",
        plan: str = "",
        manifest: str = "",
        hold: Share | None = None,
        amend: bool = False,
        force: bool = False,
        keep_hosts: bool = False,
        beside: bool = False,
        replace: bool = False,
        label: str = "",
        next: bool = False,
        **change: Unpack[Change],
    ) -> Saved:
        """Save a load, which then goes on by itself.

        `plan` is a plan's text, by default the one that is wanted when the load starts. `weights`
        is a folder or URL to use in place of the plan's `model`. The loader reads it, unless
        `manifest` has its manifest's text. If a later call loads or rolls back the model
        meanwhile, this one is refused.
        `label` names the weights. With `next`, a load that is under way serves first.
        """
        check_load(hold, amend=amend, replaces=replace, label=label, next=next)
        if not (plan or weights):
            raise OptionError("give `weights`, a `plan`, or both")
        follows: operator.Follows = "plan" if not plan else "hosts" if keep_hosts else ""
        while True:
            text = plan or self._plan(GetLoad("today", model, last_asked=True))
            pinned, pin, private_url = self._pin(text, weights, manifest, model, amends=amend)
            if follows == "hosts":
                pinned = self.on_running_hosts(pinned, amend=amend, replaces=replace)
            try:
                return self.save(
                    pinned, pin, private_url, change, hold=hold, amend=amend, force=force,
                    beside=beside, replaces=replace, label=label, next=next, follows=follows,
                )  # fmt: skip
            except RefusedError:
                # A pin holds for one table of settings, so a new table takes a new reading.
                now = not plan and self.link.call(GetLoad("today", model, last_asked=True), Fetched)
                if not (now and now.load and now.load.plan.settings != pinned.settings):
                    raise

    def _pin(
        self, plan: str, weights: str, manifest: str, model: str, *, amends: bool
    ) -> pinning.Pinned:
        try:
            return pinning.pin(self.link, plan, weights, manifest, model, amends=amends)
        except PlanError:  # If this is a repeat, its weights may have been deleted since.
            repeated = GetLoad(0, change_id=self.link.change_id)
            if not (made := repeated.change_id and self.link.call(repeated, Fetched).load):
                raise
            return made.plan, made.pin, ""

    def save(
        self,
        plan: Plan,
        pin: Pin,
        private_url: str,
        change: Change,
        *,
        hold: float | None = None,
        amend: bool = False,
        force: bool = False,
        beside: bool = False,
        replaces: bool = False,
        awaits_moves: bool = False,
        label: str = "",
        next: bool = False,
        follows: operator.Follows = "",
    ) -> Saved:
        """The second half of `load`: save a plan whose model this process has already pinned."""
        link = self.link
        if amend:
            amendment = operator.Amend(plan, pin, awaits_moves, beside, private_url, **change)
            return link.call(structs.replace(amendment, only_folder=follows == "plan"), Saved)
        save = structs.replace(link.new_save(plan, pin), force=force, share=hold, **change)
        save = structs.replace(save, beside=beside, replaces=replaces, private_url=private_url)
        save = structs.replace(save, label=label, next=next, follows=follows)
        return link.call(save, Saved)

    @operation("POST", "release")
    def rollback(
        self,
        generation: Number | None = None,
        *,
        model: str = "",
        old_hosts: bool = False,
        **change: Unpack[Change],
    ) -> Saved:
        """Load an earlier generation's weights again, by default the last that served."""
        if generation == 0:
            raise RefusedError(
                "the journal has no generation 0; `ringserve history` lists the loads"
            )
        link = self.link
        least = link.highest_generation + 1
        request = operator.Rollback(
            link.new_id(), generation or 0, model, old_hosts, least, **change
        )
        return link.call(structs.replace(request, keeps_name=link.is_of_one_model), Saved)

    @operation("POST", "release")
    def promote(
        self,
        generation: Number,
        *,
        model: str = "",
        share: Share | None = None,
        force: bool = False,
        **change: Unpack[Change],
    ) -> Saved:
        """Let a canary replace the older generations, or with `share` keep it held at that."""
        self._check_model(generation, model)
        if share is None:
            return self.link.call(operator.Promote(generation, force, **change), Saved)
        return self.link.call(operator.Share(generation, share, **change), Saved)

    @operation("POST", "release")
    def abort(self, generation: Number, *, model: str = "", **change: Unpack[Change]) -> Unloaded:
        """End a canary, once its answers have finished."""
        self._check_model(generation, model)
        return self.link.call(operator.Abort(generation, **change), Unloaded)

    @operation("POST", "all")
    def unload(self, generation: Number, **change: Unpack[Change]) -> Unloaded:
        """Retire a generation at once, and cut its answers."""
        return self.link.call(operator.Unload(generation, **change), Unloaded)

    @operation("POST", "all")
    def drain(
        self,
        hosts: Sequence[Name] = (),
        rings: Sequence[Name] = (),
        *,
        model: str = "",
        force: bool = False,
        **change: Unpack[Change],
    ) -> Done:
        """Take hosts or rings out for maintenance, and wait until they are idle."""
        return self.link.call(
            operator.Drain(*drain_targets(hosts, rings), force, model, **change), Done
        )

    @operation("POST", "all")
    def undrain(
        self,
        hosts: Sequence[Name] = (),
        rings: Sequence[Name] = (),
        *,
        model: str = "",
        **change: Unpack[Change],
    ) -> Done:
        """Put drained hosts or rings back into service."""
        return self.link.call(operator.Undrain(*drain_targets(hosts, rings), model, **change), Done)

    @operation("POST", "all")
    def replace(
        self,
        old: Name,
        new: Name,
        *,
        wait: bool = True,
        beside: bool = False,
        **change: Unpack[Change],
    ) -> Done:
        """Move one host's stages to another, within their generation."""
        return self.link.call(operator.Replace(old, new, wait, beside, **change), Done)

    @operation("POST", "all")
    def forget(
        self, role: Literal["agent", "gateway"], name: Name, **change: Unpack[Change]
    ) -> Done:
        """Stop waiting for a node that is gone for good."""
        return self.link.call(operator.Forget(role, name, **change), Done)

    @operation("POST", "all")
    def slow(
        self, ring: Name, stage: Number, factor: float, *, model: str = "", **change: Unpack[Change]
    ) -> Done:
        """Set the stand-in's slowdown at one stage."""
        return self.link.call(operator.Slow(ring, stage, factor, model, **change), Done)

    @operation("POST", "all")
    def accept_gaps(self, gaps: Sequence[str], **change: Unpack[Change]) -> list[Gap]:
        """Write off gaps in the usage that will not close."""
        _, answer = self.link.call_ledger(Query(("generation",), every_gap=True))
        known = {gap.id: gap for gap in answer.gaps}
        for name in gaps:
            if name not in known:
                raise RefusedError(
                    f"there is no gap {name!r} to accept; `ringserve usage` lists them"
                )
        for gap in (known[name] for name in dict.fromkeys(gaps) if not known[name].accepted):
            # The history is written first, so that no gap is ever accepted without a record.
            self.link.call(operator.AcceptGap(gap.id, usage.described(gap), **change), Done)
            self.link.call_ledger(Accept(gap.id))
        return [structs.replace(known[name], accepted=True) for name in gaps]

    @operation("POST", "all")
    def keep_details(self, requests: Annotated[int, Meta(ge=FEWEST_KEPT, le=10**12)]) -> Done:
        """Set how many requests' details the ledger keeps. Totals stay."""
        link = self.link
        repeated = GetLoad(0, change_id=link.change_id)
        is_made = link.call(repeated, Fetched).is_made if link.change_id else None
        if not is_made:
            link.call_ledger(Keep(requests))
        if is_made is False:
            with suppress(RefusedError):  # A halted loader records nothing.
                link.call(operator.KeptDetails(requests), Done)
        return Done()

    def running_load(
        self, plan: Plan, which: Literal["newest", "today"], pin: Pin | None, *, replaces: bool
    ) -> Fetched:
        """Fetch the load of the plan's model, or with `replaces` that of the only live model."""
        compared = (plan, pin) if pin else None
        fetched = self.link.call(GetLoad(which, plan.name, compared), Fetched)
        if fetched.load is None and replaces and len(fetched.models) == 1:
            fetched = self.link.call(GetLoad(which, fetched.models[0], compared), Fetched)
        return fetched

    def on_running_hosts(self, plan: Plan, *, amend: bool, replaces: bool) -> Plan:
        # An amendment changes the newest load, which may be a canary on hosts of its own.
        load = self.running_load(plan, "newest" if amend else "today", None, replaces=replaces).load
        if not load:
            raise RefusedError(f"{plan.name} has not been loaded, so there are no hosts to keep")
        return on_running_hosts(plan, load.plan)

    def _check_model(self, generation: int, model: str) -> None:
        if not model:
            return
        if not (named := self.link.call(GetLoad(generation), Fetched).load):
            raise RefusedError(f"model {model!r} has no generation {generation}")
        if named.plan.name != model:
            raise RefusedError(f"generation {generation} is of model {named.plan.name!r}")

    def held(self, model: str, action: str) -> int:
        """The canary's generation or, for a repeated command, the one that `action` ended."""
        fetched = self.link.call(GetLoad("newest", model), Fetched)
        load = fetched.load
        if model not in fetched.models and (model or len(fetched.models) > 1) and not load:
            raise _no_such_model(fetched)
        if load and load.share is not None:
            return load.generation
        history = self.history()
        model = load.plan.name if load else model
        own = {row.generation for row in history.loads if model in ("", row.name)}
        actions = "load", "promote", "abort", "unload"
        steps = [e for e in history.events if e.action in actions and e.generation in own]
        if steps and steps[-1].action == action and steps[-1].generation:
            return steps[-1].generation
        raise RefusedError("no load is held; `ringserve load PLAN --hold 5%` starts a canary")


def check_load(hold: float | None, *, amend: bool, replaces: bool, label: str, next: bool) -> None:
    if amend and (hold is not None or label or next):
        raise OptionError(
            "--amend makes no new generation, so it takes no --hold, --label or --next"
        )
    if next and hold is not None:
        raise OptionError("a canary always waits for the load before it, so it takes no --next")
    if replaces and (amend or hold is not None):
        raise OptionError("--replace gives a model another name, which takes a plain load")


def _no_such_model(fetched: Fetched) -> RefusedError:
    return RefusedError(f"name a live model with --model: {', '.join(fetched.models) or 'none is'}")


def drain_targets(
    hosts: Sequence[str], rings: Sequence[str]
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    if not (hosts or rings):
        raise OptionError("name at least one --host or --ring")
    return tuple(hosts), tuple(rings)
