"""`ringserve check`: validate a plan, and say what loading it would do. It changes nothing."""

import argparse
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import asdict

from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.inventory import Inventory
from ringserve.backends.registry import footprint
from ringserve.cli import changes, memory, options, predictions
from ringserve.cli.client import Client
from ringserve.cli.terminal import count, listed, show_result, table
from ringserve.client.control import Control
from ringserve.client.link import NoLoaderError
from ringserve.protocol.cluster import SETTINGS_FILE
from ringserve.protocol.control import Load
from ringserve.protocol.operator import CheckHosts, Fetched, GetLoad, HostsChecked
from ringserve.protocol.plan import diff
from ringserve.protocol.plan.fit import Placed, check_fit
from ringserve.protocol.plan.schema import Plan, Stage
from ringserve.protocol.plan.url import is_url
from ringserve.protocol.plan.values import PlanError
from ringserve.system.errors import RingserveError
from ringserve.weights.pinning import outline_plan, read_plan

MAX_ROWS = 24
OVERLAP_FITS = 'Every host has the memory for strategy = "overlap", which has no outage.'
SWITCH_S = 2.0
"""A swap's time to start the stages from staged weights, to probe the ring and to try a chat."""


class Comparison(Struct):
    summary: str
    running_generation: int | None = None
    differences: list[str] = []
    outage: bool | None = False
    """None if the loader could not be asked."""
    outage_cause: str = ""
    outage_s: float | None = None
    """For a swap: how long no ring will answer."""
    advice: list[str] = []
    misfit: str = ""
    """Why the plan does not fit on its devices beside the running generations, or empty."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_plan(parser)
    parser.add_argument(
        "--hosts",
        action="store_true",
        help="also have hosts and gateways check their files, devices and memory, and time links",
    )
    parser.add_argument(
        "--config-only",
        action="store_true",
        help="size the plan from the model's config.json, and read or download no weights",
    )
    parser.add_argument("--all", action="store_true", help="list every stage and difference")
    options.add_cluster(parser)
    options.add_json(parser)
    changes.add_timeout(parser)
    predictions.add_arguments(parser)


def run(args: argparse.Namespace) -> None:
    plan, pin, footprints = _read(args)
    check = CheckHosts(plan, pin, args.beside, args.replace)
    checked = Client(args.cluster).call(check, HostsChecked) if args.hosts else None
    comparison = _compare(args.cluster, plan, pin, replace=args.replace)
    footprints = memory.reported(checked.memory, footprints) if checked else footprints
    sizes = {
        stage: memory.stage_need(Placed(ring, pin, plan.limits), taken)
        for ring in plan.rings
        for stage in ring.stages
        if (taken := footprints(stage.host, stage))
    }
    stages = [
        {"ring": ring.name, "index": index, "host": stage.host, "layers": stage.layers_text}
        | ({"device": stage.device} if stage.device else {})
        | (asdict(sizes[stage]) if stage in sizes else {})
        for ring in plan.rings
        for index, stage in enumerate(ring.stages)
    ]
    result = {"name": plan.name, "model": plan.model, "layers": pin.layers, "stages": stages}
    result |= {"standby": {ring.name: ring.standby for ring in plan.rings if ring.standby}}
    result |= asdict(comparison) | {"config_only": pin.is_outline}
    standbys = [f"Standby of {r.name}: {listed(r.standby)}" for r in plan.rings if r.standby]
    verdict = "is sized from config.json alone" if pin.is_outline else "is valid"
    lines = [
        f"{args.plan} {verdict}: {plan.name}, {count(pin.layers, 'layer')} from {plan.model}",
        f"{count(len(plan.rings), 'ring')}, {count(len(stages), 'stage')} on "
        f"{count(len({stage['host'] for stage in stages}), 'host')}",
        "",
        *_placement(plan, sizes, args.all or len(stages) <= MAX_ROWS),
        *_cut(standbys, args.all),
        "",
        comparison.summary,
        *(f"  {line}" for line in _cut(comparison.differences, args.all)),
    ]
    needs = memory.needs(plan, footprints, checked.memory if checked else {})
    error = _obstacles(checked, _shortfall(needs, plan, pin, comparison)) if checked else ""
    error = error or comparison.misfit
    if comparison.outage_cause or (comparison.differences and not error):
        cause = comparison.outage_cause
        lines.append(f"Loading it means an OUTAGE: {cause}." if cause else "No outage is expected.")
    lines += comparison.advice
    forecasts, basis = predictions.goodput(args, plan, pin, checked)
    loans = memory.loans(plan, pin)
    unsized = _unsized(plan, footprints)
    result |= {"memory_checked": not unsized}
    result |= {"memory": needs, "borrowing": loans, "goodput": forecasts}
    sections = [
        _cut(memory.lines(needs, plan, pin), args.all) + unsized,
        _cut(list(memory.loan_lines(loans, plan, pin)), args.all),
        [OVERLAP_FITS] if comparison.outage_s and memory.overlap_fits(needs) else [],
        [basis, *_cut(predictions.goodput_table(forecasts), args.all)],
    ]
    if checked:
        result |= {"hosts": checked.errors, "gateways": checked.gateways}
        result |= {"links": checked.speeds, "notes": checked.notes}
        sections += _cut(predictions.links_table(checked), args.all), _verdicts(checked, args.all)
    for section in filter(None, sections):
        lines += ["", *section]
    show_result(args.json, result | ({"error": error} if error else {}), *lines)
    if error:
        raise RingserveError(error)


def _verdicts(checked: HostsChecked, everything: bool) -> list[str]:
    lines = []
    for noun, errors in (("host", checked.errors), ("gateway", checked.gateways)):
        faults = [f"  {name}: {error}" for name, error in errors.items() if error]
        sound = len(errors) - len(faults)
        lines.append(f"Up, with no fault found: {sound} of {count(len(errors), noun)}.")
        lines += _cut(faults, everything)
    return lines + [f"Note: {note}." for note in checked.notes]


def _obstacles(checked: HostsChecked, shortfall: str) -> str:
    unready = [host for host, error in checked.errors.items() if error]
    unready += [f"gateway {name}" for name, error in checked.gateways.items() if error]
    obstacles = [f"not ready for this plan: {listed(unready)}"] if unready else []
    return "; ".join(filter(None, (*obstacles, checked.refusal, shortfall)))


def _last_read(folder: Path, source: str) -> Inventory | None:
    try:
        return Client(folder).last_read(source)
    except RingserveError:
        return None  # `check` works without a cluster, and says so.


def _placed(args: argparse.Namespace, plan: Plan) -> Plan:
    if not args.keep_hosts:
        return plan
    return changes.control(args).on_running_hosts(plan, amend=False, replaces=args.replace)


def _read(args: argparse.Namespace) -> tuple[Plan, Pin, memory.Footprints]:
    """Read the plan and its pin, and each stage's memory footprint if this machine can tell."""
    if args.config_only and (args.hosts or args.manifest):
        raise RingserveError("--config-only goes with neither --hosts nor --manifest")
    if args.config_only:
        plan, pin, known = outline_plan(args.plan)
        return _placed(args, plan), pin, lambda _, s: known.get((s.layers, s.device))
    plan, pin = read_plan(args.plan, args.manifest, partial(_last_read, args.cluster))
    plan = _placed(args, plan)

    @cache
    def outlined() -> dict[tuple[range, str], Footprint]:
        with suppress(RingserveError):  # With a manifest, the URL may be out of reach.
            return outline_plan(args.plan, probing=True)[2]
        return {}

    @cache
    def here(layers: range, device: str) -> Footprint | None:
        if is_url(plan.model):
            return outlined().get((layers, device))
        with suppress(*[ModelError] if args.manifest else []):
            return footprint(Path(plan.model), pin, layers, device)
        return None

    return plan, pin, lambda _, stage: here(stage.layers, stage.device)


def _unsized(plan: Plan, footprints: memory.Footprints) -> list[str]:
    stages = (stage for ring in plan.rings for stage in ring.stages)
    hosts = list(dict.fromkeys(s.host for s in stages if not footprints(s.host, s)))
    why = "this machine cannot read the model's config.json, and no host has answered with its size"
    return [f"Memory was NOT checked for {listed(hosts)}: {why}."] if hosts else []


def _shortfall(needs: dict[str, memory.Need], plan: Plan, pin: Pin, comparison: Comparison) -> str:
    overlaps = plan.reload.strategy == "overlap" and bool(comparison.differences) and not pin.sizes
    running = comparison.running_generation is not None
    short = list(memory.shortfalls(needs, lambda need: running and (need.standby or not overlaps)))
    cures = "lower cache_rows or mirror_rows" + (', or use strategy = "swap"' if overlaps else "")
    return f"with full caches, {listed(short)}: {cures}" if short else ""


def _compare(folder: Path, plan: Plan, pin: Pin, *, replace: bool) -> Comparison:
    if not (folder / SETTINGS_FILE).exists():
        return Comparison(f"There is no cluster at {folder} to compare it with.")
    try:
        client = Client(folder)
    except RingserveError as error:  # A host's folder has no operator's credential.
        return Comparison(f"Not compared with the running plan: {error}", outage=None)
    try:
        found = Control(client).running_load(plan, "newest", pin, replaces=replace)
        # With --replace, the loader chooses which of them ends.
        names = () if replace else (name for name in found.models if name != plan.name)
        others = [client.call(GetLoad("newest", name), Fetched).load for name in names]
    except NoLoaderError as error:
        return Comparison(f"Not compared with the running plan: {error}", outage=None)
    if (load := found.load) is None:
        comparison = _as_a_new_model(plan, found.models, replace=replace)
        comparison.misfit = _misfit(plan, pin, None, others)
        return comparison
    if pin.is_outline:
        summary = f"Without its weights, it is not compared with generation {load.generation}."
        misfit = _misfit(plan, pin, load, others)
        return Comparison(summary, load.generation, outage=None, misfit=misfit)
    differences = list(diff.differences(load.plan, load.pin, plan, pin))
    moves = [
        f"Ring {ring.name} has moved, and runs as placement {placement} on {listed(ring.hosts)}."
        for ring in load.plan.rings
        if (placement := load.placements.get(ring.name))
    ]
    if found.joins:
        summary = f"It is the same as generation {load.generation}, which `load` would join."
        return Comparison(summary, load.generation, advice=moves)
    cause = diff.outage(load.plan, plan, stops_all=found.stops_all)
    summary = f"Compared with generation {load.generation}:"
    comparison = Comparison(summary, load.generation, differences, bool(cause), cause)
    comparison.misfit = _misfit(plan, pin, load, others)
    if found.stops_all:
        comparison.outage_s = SWITCH_S
        limit = "" if plan.reload.drain_s is None else f", at most {plan.reload.drain_s:g} s"
        comparison.advice.append(
            f"No ring will answer for about {SWITCH_S:.0f} s. A request that could outlast the "
            f"running answers also waits for those{limit}."
        )
    comparison.advice += [f"{move} --keep-hosts stays there." for move in moves]
    if found.amends and diff.only_hosts_differ(load.plan, plan):
        comparison.advice.append("`load --amend` would move only these stages, and cut no answer.")
    elif found.amends:
        comparison.advice.append("`load --amend` would make this change with no reload.")
    if found.undoes:
        comparison.advice.append(f"`load` needs --force, since it would {found.undoes}.")
    return comparison


def _misfit(plan: Plan, pin: Pin, running: Load | None, others: list[Load | None]) -> str:
    def placed(*loads: Load | None) -> list[Placed]:
        return [Placed(r, e.pin, e.plan.limits) for e in loads if e for r in e.plan.rings]

    overlapped = placed(running) if plan.reload.strategy == "overlap" else []
    try:
        check_fit(plan, pin, overlapped, placed(*others))
    except PlanError as error:
        return str(error)
    return ""


def _as_a_new_model(plan: Plan, live: tuple[str, ...], *, replace: bool) -> Comparison:
    summary = f"Nothing is loaded as {plan.name} now."
    if not (others := listed([name for name in live if name != plan.name])):
        return Comparison(summary)
    if replace:
        ends = f"It would end whichever of {others} uses its hosts, and is not compared with that."
        return Comparison(summary, outage=None, advice=[ends])
    beside = f"It would be a further model. On a host of {others} that takes --beside or --replace."
    return Comparison(summary, advice=[beside])


def _placement(plan: Plan, sizes: dict[Stage, memory.StageNeed], each_stage: bool) -> list[str]:
    def cells(stage: Stage) -> list[str]:
        return sizes[stage].cells if stage in sizes else ["", "", ""]

    if each_stage:
        return table(
            ("RING", "STAGE", "HOST", "LAYERS", "DEVICE", "WEIGHTS", "CACHE", "OVERLAP NEEDS"),
            (
                (ring.name, index, stage.host, stage.layers_text, stage.device, *cells(stage))
                for ring in plan.rings
                for index, stage in enumerate(ring.stages)
            ),
        )
    rows = ((ring.name, len(ring.stages), listed(ring.hosts)) for ring in plan.rings)
    return _cut(table(("RING", "STAGES", "HOSTS"), rows), everything=False)


def _cut(lines: list[str], everything: bool) -> list[str]:
    if everything or len(lines) <= MAX_ROWS:
        return lines
    return [*lines[:MAX_ROWS], f"and {len(lines) - MAX_ROWS:,} more (--all lists them)"]
