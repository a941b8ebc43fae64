"""`ringserve forget`: stop waiting for a node that is gone for good."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.client import Client
from ringserve.cli.terminal import show_result
from ringserve.protocol.operator import Done, Forget


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("role", choices=("agent", "gateway"))
    parser.add_argument("name", type=options.name, metavar="NAME")
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    request = Forget(args.role, args.name, **changes.signature(args))
    note = Client(args.cluster).call(request, Done).note
    result = {"role": args.role, "name": args.name, "note": note}
    show_result(args.json, result, note or f"{args.role} {args.name} is forgotten")
