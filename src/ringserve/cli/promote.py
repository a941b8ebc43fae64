"""`ringserve promote`: let a canary replace the older generations, or change its share."""

import argparse

from ringserve.cli import changes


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
    control = changes.control(args)
    held = control.held(args.model, "promote") if args.generation is None else args.generation
    saved = control.promote(
        held, model=args.model, share=args.share, force=args.force, **changes.change(args)
    )
    done = "is promoted"
    if args.share is not None:
        done = f"takes {args.share * 100:g}% of new conversations"
    changes.see_through(control.link, args, saved, done)
