"""`ringserve load`: journal a plan and place it."""

import argparse

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.cli.terminal import say
from ringserve.protocol.control import Load
from ringserve.protocol.operator import Amend, Saved
from ringserve.system.errors import OptionError
from ringserve.weights.pinning import private_url

FILES_SHOWN = 40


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
    if args.replace and (args.amend or args.hold is not None):
        raise OptionError("--replace gives a model another name, which takes a plain load")
    plan, pin = changes.given_plan(args, patient=True, amends=args.amend)
    client = Client(args.cluster, patient=True)
    signed = changes.signature(args)
    if args.amend:
        amend = Amend(plan, pin, not args.no_wait, args.beside, private_url(args.plan), **signed)
        saved = client.call(amend, Saved)
        done = "is amended"
    else:
        serving = changes.running_load(client, plan, "today", replace=args.replace).load
        save = changes.new_save(client, plan, pin, signed, force=args.force, share=args.hold)
        save = replace(save, private_url=private_url(args.plan))
        saved = client.call(replace(save, beside=args.beside, replaces=args.replace), Saved)
        done = "is saved"
        if serving and serving.generation != saved.generation:
            _say_changed_files(serving, pin)
    if saved.joined:
        done = "already has this plan and these weights, so nothing has changed"
    changes.see_through(client, args, saved, done, plan)


def _say_changed_files(serving: Load, pin: Pin) -> None:
    if pin.inventory and serving.pin.inventory:
        names = sorted(pin.inventory.differing(serving.pin.inventory))
        shown = ", ".join(names[:FILES_SHOWN]) or "none"
        more = f", and {len(names) - FILES_SHOWN} more" if names[FILES_SHOWN:] else ""
        say(f"files that differ from generation {serving.generation}'s: {shown}{more}")
