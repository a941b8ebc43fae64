"""`ringserve bench control`: what a large fleet costs its loaders."""

import argparse
import os
from contextlib import ExitStack
from dataclasses import fields
from pathlib import Path

from ringserve.cli.local.ports import reserve
from ringserve.cli.options import add_json, whole_number
from ringserve.cli.terminal import show_result
from ringserve.proof.bench.control.run import ControlRun, Settings, line
from ringserve.proof.local import LocalCluster

SUMMARY = "loaders among 1,000 light hosts: rest, usage, a reload, a pause and a new leader"
COUNT, COUNT_OR_0 = whole_number(1, 10**5), whole_number(0, 10**5)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_json(parser)
    for option, kind, default, meaning in (
        ("--total-stages", COUNT, 1000, "in rings of 12"),
        ("--stages-per-host", COUNT, 1, "on each light host"),
        ("--gateways", COUNT, 16, "light gateways"),
        ("--requests-per-s", COUNT, 1900, "whose usage the nodes report"),
        ("--window", COUNT, 30, "seconds of steady traffic"),
        ("--load-s", COUNT_OR_0, 3, "how long a stage takes to load"),
        ("--rings-at-a-time", COUNT_OR_0, 0, "as in a plan"),
        (
            "--processes",
            COUNT,
            max(4, len(os.sched_getaffinity(0)) // 2),
            "that the light nodes share",
        ),
    ):
        parser.add_argument(
            option, type=kind, default=default, metavar="N", help=f"{meaning} (default: {default})"
        )
    parser.add_argument(
        "--strategy", choices=("overlap", "swap"), default="overlap", help="of the reloads"
    )
    parser.add_argument(
        "--store",
        default="",
        metavar="URL",
        help="an empty PostgreSQL database, for three loaders (default: one loader on SQLite)",
    )
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the logs in this new folder")


def run(args: argparse.Namespace, work: Path) -> None:
    settings = Settings(**{each.name: getattr(args, each.name) for each in fields(Settings)})
    cluster = LocalCluster(work)
    with ExitStack() as stack:
        stack.callback(cluster.down)
        ports = [stack.enter_context(reserve(0)) for _ in range(3 if settings.store else 1)]
        measured = ControlRun(cluster, settings, stack)
        measured.measure([f"127.0.0.1:{each.getsockname()[1]}" for each in ports])
    show_result(args.json, measured.figures, *(line(*each) for each in measured.figures.items()))
