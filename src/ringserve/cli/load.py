"""`ringserve load`: journal a plan and place it."""

import argparse
from pathlib import Path

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.errors import RingserveError
from ringserve.plan.file import read_plan
from ringserve.protocol.operator import Amend, Saved


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("plan", type=Path, metavar="PLAN")
    changes.add_no_wait(parser)
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument(
        "--force", action="store_true", help="make a new generation even if nothing has changed"
    )
    kind.add_argument(
        "--amend",
        action="store_true",
        help="add or remove whole rings, or change limits, within the running generation",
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
        raise RingserveError("--amend makes no new generation, so there is none to --hold")
    plan, pin = read_plan(args.plan)
    client = Client(args.cluster, patient=True)
    signed = changes.signature(args)
    if args.amend:
        saved = client.call(Amend(plan, pin, **signed), Saved)
    else:
        save = changes.new_save(client, plan, pin, signed, force=args.force, share=args.hold)
        saved = client.call(save, Saved)
    changes.see_through(client, args, saved, "is amended" if args.amend else "is saved")
