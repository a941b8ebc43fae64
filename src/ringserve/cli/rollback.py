"""`ringserve rollback`: load an earlier plan and its weights again, under a new number."""

import argparse

from ringserve.cli import changes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "generation",
        type=changes.generation,
        nargs="?",
        help="default: the last one that served before the current one",
    )
    hosts = parser.add_mutually_exclusive_group()
    hosts.add_argument(
        "--keep-hosts", action="store_true", help="use today's rings and standbys (the default)"
    )
    hosts.add_argument(
        "--old-hosts", action="store_true", help="use the rings and standbys of the earlier plan"
    )
    changes.add_model(parser)
    changes.add_no_wait(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    control = changes.control(args)
    saved = control.rollback(
        args.generation, model=args.model, old_hosts=args.old_hosts, **changes.change(args)
    )
    origin = f"a rollback to generation {saved.rolls_back}"
    origin += " on today's hosts" * saved.on_other_hosts
    news = f"is saved, as {origin}"
    if saved.joined:
        is_rollback = saved.generation != saved.rolls_back
        news = f"is {origin} already" if is_rollback else "has those weights already"
    changes.see_through(control.link, args, saved, news)
