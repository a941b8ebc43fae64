"""`ringserve replace`: move one host's stages to another, within their generation."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.terminal import show_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("old", type=options.name, metavar="OLD", help="a host, running or lost")
    parser.add_argument(
        "--with",
        dest="new",
        type=options.name,
        required=True,
        metavar="NEW",
        help="the host that takes its stages; its agent must run, and it must have the weights",
    )
    parser.add_argument("--beside", action="store_true", help="even if another model uses NEW")
    changes.add_no_wait(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    note = (
        changes.control(args)
        .replace(
            args.old, args.new, wait=not args.no_wait, beside=args.beside, **changes.change(args)
        )
        .note
    )
    news = f"{args.new} {'is taking' if args.no_wait else 'has'} the stages of {args.old}"
    show_result(
        args.json, {"old": args.old, "new": args.new, "note": note}, news, *note.splitlines()
    )
