"""`ringserve plan`: write a plan from a table of hosts, its manifest, or the plan in force."""

import argparse
from pathlib import Path

from ringserve.cli import changes, options
from ringserve.protocol.plan.expand import expand, read_hosts, read_split, ring_toml
from ringserve.protocol.plan.file import naming, read_file
from ringserve.protocol.plan.parse import parse_plan, parse_toml
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.pinning import make_manifest


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(metavar="ACTION", required=True)
    summary = "print BASE, followed by a ring for each that HOSTS names"
    action = actions.add_parser("expand", help=summary, description=summary)
    action.add_argument("base", type=Path, metavar="BASE", help="a plan with no rings")
    action.add_argument(
        "hosts",
        type=Path,
        metavar="HOSTS",
        help="CSV with the columns ring and host, and perhaps stages and device, in ring order",
    )
    action.add_argument(
        "--split",
        action="append",
        required=True,
        help="each stage's number of layers: 7,8,9 or, for 12 stages of 8, 12x8. "
        "Give one for each number of stages that a ring has",
    )
    action.set_defaults(action=_expand)
    summary = "print the digests of PLAN's model, with which `load` and `check` need no weights"
    action = actions.add_parser("manifest", help=summary, description=summary)
    action.add_argument("plan", type=Path, metavar="PLAN")
    action.add_argument(
        "--base",
        type=Path,
        metavar="FOLDER",
        help="also write a delta against this earlier release, into the model's folder",
    )
    action.set_defaults(action=_manifest)
    summary = "print the plan that is in force, as a file that `load` accepts"
    action = actions.add_parser("show", help=summary, description=summary)
    options.add_cluster(action)
    changes.add_model(action)
    action.set_defaults(action=lambda args: print(changes.control(args).plan(args.model), end=""))


def run(args: argparse.Namespace) -> None:
    args.action(args)


def _manifest(args: argparse.Namespace) -> None:
    print(make_manifest(args.plan, args.base).encode())


def _expand(args: argparse.Namespace) -> None:
    splits = [read_split(text) for text in args.split]
    if len(depths := sorted({sum(split) for split in splits})) > 1:
        raise PlanError(f"--split: one has {depths[0]} layers in all, and another {depths[-1]}")
    with naming(args.hosts):
        rings = list(expand(read_hosts(read_file(args.hosts)), splits))
    with naming(args.base):
        base = read_file(args.base)
        if "rings" in parse_toml(base):
            raise PlanError("it has rings already; give a plan that has everything else")
        text = "\n\n".join([base.rstrip(), *map(ring_toml, rings)])
        parse_plan(parse_toml(text))
    print(text)
