"""`ringserve promote`: let a canary replace the older generations, or change its share."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.protocol.operator import Promote, Saved, Share


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_held(parser)
    parser.add_argument(
        "--share",
        type=changes.percent,
        help="keep it held, with this share of new conversations, such as 25%%",
    )
    parser.add_argument(
        "--force", action="store_true", help="even if it has fewer rings than serve now"
    )
    changes.add_no_wait(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    client = Client(args.cluster)
    generation = changes.held_generation(client, args, "promote")
    signed = changes.signature(args)
    if args.share is None:
        saved = client.call(Promote(generation, args.force, **signed), Saved)
        done = "is promoted"
    else:
        saved = client.call(Share(generation, args.share, **signed), Saved)
        done = f"takes {args.share * 100:g}% of new conversations"
    changes.see_through(client, args, saved, done)
