"""`ringserve forget`: stop waiting for a node that is gone for good."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.terminal import show_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("role", choices=("agent", "gateway"))
    parser.add_argument("name", type=options.name, metavar="NAME")
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    note = changes.control(args).forget(args.role, args.name, **changes.change(args)).note
    result = {"role": args.role, "name": args.name, "note": note}
    show_result(args.json, result, note or f"{args.role} {args.name} is forgotten")
