"""`ringserve load`: journal a plan and place it."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.cli.terminal import say
from ringserve.errors import OptionError, RingserveError
from ringserve.protocol.control import BY_LOADER, Load
from ringserve.protocol.operator import Amend, Fetched, GetLoad, Saved, Settled, Wait


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_plan(parser)
    changes.add_no_wait(parser)
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument(
        "--force", action="store_true", help="make a new generation even if nothing has changed"
    )
    kind.add_argument(
        "--amend",
        action="store_true",
        help="add or remove rings, move stages, or change limits, within the running generation",
    )
    parser.add_argument(
        "--hold",
        type=changes.percent,
        nargs="?",
        const=0.0,
        metavar="SHARE",
        help="serve as a canary that takes this share of new conversations, such as 5%% "
        "(default: only requests that ask for it)",
    )
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    if args.amend and args.hold is not None:
        raise OptionError("--amend makes no new generation, so there is none to --hold")
    plan, pin = changes.given_plan(args, patient=True, amends=args.amend)
    client = Client(args.cluster, patient=True)
    signed = changes.signature(args)
    if args.amend:
        saved = client.call(Amend(plan, pin, not args.no_wait, **signed), Saved)
        done = "is amended"
    else:
        save = changes.new_save(client, plan, pin, signed, force=args.force, share=args.hold)
        saved = client.call(save, Saved)
        done = "is saved"
    if saved.joined:
        done = "already has this plan and these weights"
    try:
        changes.see_through(client, args, saved, done)
    except RingserveError as error:
        newest = client.call(GetLoad("newest"), Fetched).load
        if not newest or newest.by != BY_LOADER or newest.generation <= saved.generation:
            raise
        say(f"{error}; a swap had stopped the generation before it, which is loaded again")
        raise RingserveError(f"{error}; {_follow_restoration(client, args, newest)}") from error


def _follow_restoration(client: Client, args: argparse.Namespace, load: Load) -> str:
    try:
        client.call(Wait(load.generation), Settled)
    except RingserveError as error:
        return f"loading the old weights again failed too: {error}"
    args.known_so_far["restored_as"] = load.generation
    return (
        f"the weights of generation {load.rolls_back} serve again, as generation {load.generation}"
    )
