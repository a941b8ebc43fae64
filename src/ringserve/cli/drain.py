"""`ringserve drain`: take hosts or rings out for maintenance, with no failed request."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.terminal import listed, show_result
from ringserve.client.control import drain_targets


def add_targets(parser: argparse.ArgumentParser) -> None:
    for kind in ("host", "ring"):
        parser.add_argument(
            f"--{kind}",
            dest=f"{kind}s",
            type=options.names,
            action="extend",
            default=[],
            metavar="A,B",
            help=f"these {kind}s",
        )
    changes.add_model(parser)
    changes.add_change(parser)


def show(args: argparse.Namespace, note: str, outcome: str) -> None:
    targets = [f"host {name}" for name in args.hosts] + [f"ring {name}" for name in args.rings]
    result = {"hosts": args.hosts, "rings": args.rings, "note": note}
    show_result(args.json, result, f"{outcome}: {listed(targets)}", *note.splitlines())


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_targets(parser)
    parser.add_argument("--force", action="store_true", help="even if no other ring can serve")


def run(args: argparse.Namespace) -> None:
    targets = drain_targets(args.hosts, args.rings)
    done = changes.control(args).drain(
        *targets, model=args.model, force=args.force, **changes.change(args)
    )
    show(args, done.note, "drained and idle")
