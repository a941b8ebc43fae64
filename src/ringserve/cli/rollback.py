"""`ringserve rollback`: load an earlier plan and its weights again, under a new number."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.protocol.operator import Rollback, Saved
from ringserve.system.errors import RingserveError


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
    client = Client(args.cluster)
    if args.generation == 0:
        raise RingserveError("the journal has no generation 0; `ringserve history` lists the loads")
    request = Rollback(
        changes.new_load_id(), args.generation or 0, args.model, args.old_hosts,
        client.highest_generation + 1, **changes.signature(args),
    )  # fmt: skip
    saved = client.call(request, Saved)
    origin = f"a rollback to generation {saved.rolls_back}"
    origin += " on today's hosts" * saved.on_other_hosts
    news = f"is saved, as {origin}"
    if saved.joined:
        is_rollback = saved.generation != saved.rolls_back
        news = f"is {origin} already" if is_rollback else "has those weights already"
    changes.see_through(client, args, saved, news)
