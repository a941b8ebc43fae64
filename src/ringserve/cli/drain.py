"""`ringserve drain`: take hosts or rings out for maintenance, with no failed request."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.client import Client
from ringserve.cli.terminal import listed, show_result
from ringserve.protocol.operator import Done, Drain, Undrain
from ringserve.system.errors import OptionError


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


def send(args: argparse.Namespace, request: Drain | Undrain, outcome: str) -> None:
    targets = [f"host {name}" for name in args.hosts] + [f"ring {name}" for name in args.rings]
    if not targets:
        raise OptionError("name at least one --host or --ring")
    note = Client(args.cluster).call(request, Done).note
    result = {"hosts": args.hosts, "rings": args.rings, "note": note}
    show_result(args.json, result, f"{outcome}: {listed(targets)}", *note.splitlines())


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_targets(parser)
    parser.add_argument("--force", action="store_true", help="even if no other ring can serve")


def run(args: argparse.Namespace) -> None:
    signed = changes.signature(args)
    request = Drain(tuple(args.hosts), tuple(args.rings), args.force, args.model, **signed)
    send(args, request, "drained and idle")
