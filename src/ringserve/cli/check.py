"""`ringserve check`: validate a plan, and say what loading it would do. It changes nothing."""

import argparse
from pathlib import Path

from msgspec import Struct
from msgspec.structs import asdict

from ringserve.backends.interface import Pin
from ringserve.cli import options
from ringserve.cli.client import Client, NoLoaderError
from ringserve.cli.terminal import count, listed, show_result, table
from ringserve.cluster import SETTINGS_FILE
from ringserve.errors import RingserveError
from ringserve.plan import diff
from ringserve.plan.file import read_plan
from ringserve.plan.schema import Plan
from ringserve.protocol.operator import CheckHosts, Fetched, GetLoad, HostsChecked

MAX_ROWS = 24


class Comparison(Struct):
    summary: str
    running_generation: int | None = None
    differences: list[str] = []
    outage: bool | None = False
    """None if the loader could not be asked."""
    outage_cause: str = ""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("plan", type=Path, metavar="PLAN")
    parser.add_argument(
        "--hosts",
        action="store_true",
        help="also verify that each host is up and has the right bytes for its slices",
    )
    parser.add_argument("--all", action="store_true", help="list every stage and difference")
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    plan, pin = read_plan(args.plan)
    hosts: dict[str, str] = {}
    if args.hosts:
        hosts = Client(args.cluster).call(CheckHosts(plan, pin), HostsChecked).errors
    comparison = _compare(args.cluster, plan, pin)
    stages = [
        {"ring": ring.name, "index": index, "host": stage.host, "layers": stage.layers_text}
        | ({"device": stage.device} if stage.device else {})
        for ring in plan.rings
        for index, stage in enumerate(ring.stages)
    ]
    result = {"name": plan.name, "model": plan.model, "layers": pin.layers, "stages": stages}
    result |= asdict(comparison) | ({"hosts": hosts} if args.hosts else {})
    lines = [
        f"{args.plan} is valid: {plan.name}, {count(pin.layers, 'layer')} from {plan.model}",
        f"{count(len(plan.rings), 'ring')}, {count(len(stages), 'stage')} on "
        f"{count(len({stage['host'] for stage in stages}), 'host')}",
        "",
        *_placement(plan, args.all or len(stages) <= MAX_ROWS),
        "",
        comparison.summary,
        *(f"  {line}" for line in _cut(comparison.differences, args.all)),
    ]
    if comparison.differences:
        cause = comparison.outage_cause
        lines.append(f"Loading it means an OUTAGE: {cause}." if cause else "No outage is expected.")
    bad = {host: error for host, error in hosts.items() if error}
    if args.hosts:
        lines += ["", f"Up, with the right bytes: {len(hosts) - len(bad)} of {len(hosts)} hosts."]
        lines += _cut([f"  {host}: {error}" for host, error in bad.items()], args.all)
    show_result(args.json, result, *lines)
    if bad:
        raise RingserveError(f"not ready for this plan: {listed(list(bad))}")


def _compare(folder: Path, plan: Plan, pin: Pin) -> Comparison:
    if not (folder / SETTINGS_FILE).exists():
        return Comparison(f"There is no cluster at {folder} to compare it with.")
    try:
        load = Client(folder).call(GetLoad("newest"), Fetched).load
    except NoLoaderError as error:
        return Comparison(f"Not compared with the running plan: {error}", outage=None)
    if load is None:
        return Comparison("Nothing is loaded now.")
    changes = list(diff.differences(load.plan, load.pin, plan, pin))
    if not changes:
        summary = f"It is the same as generation {load.generation}, which `load` would join."
        return Comparison(summary, load.generation)
    cause = diff.outage(load.plan, plan)
    summary = f"Compared with generation {load.generation}:"
    return Comparison(summary, load.generation, changes, bool(cause), cause)


def _placement(plan: Plan, each_stage: bool) -> list[str]:
    if each_stage:
        return table(
            ("RING", "STAGE", "HOST", "LAYERS", "DEVICE"),
            (
                (ring.name, index, stage.host, stage.layers_text, stage.device)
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
