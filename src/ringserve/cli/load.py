"""`ringserve load`: journal a plan and place it."""

import argparse
from functools import partial

from ringserve.backends.interface import Pin
from ringserve.cli import changes
from ringserve.cli.terminal import say
from ringserve.client.control import check_load
from ringserve.protocol.control import Load
from ringserve.system import clock
from ringserve.weights.pinning import private_url, read_plan

FILES_SHOWN = 40


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_plan(parser)
    waits = parser.add_mutually_exclusive_group()
    changes.add_no_wait(waits)
    waits.add_argument(
        "--until",
        choices=("saved", "serving", "complete"),
        default="complete",
        help="return once it is saved, once new conversations get it, or (default) once no older "
        "generation can answer",
    )
    parser.add_argument(
        "--next",
        action="store_true",
        help="let a load that is under way serve first; of several that wait, the newest starts",
    )
    parser.add_argument("--label", default="", help="a name for the weights, which answers carry")
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument(
        "--force",
        action="store_true",
        help="make a new generation even if nothing has changed, or if that withdraws a canary or "
        "drops rings that an amendment added",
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
    check_load(args.hold, amend=args.amend, replaces=args.replace, label=args.label, next=args.next)
    args.no_wait |= args.until == "saved"
    began_at = clock.now()
    connect = partial(changes.control, args, patient=True)
    plan, pin = read_plan(
        args.plan,
        args.manifest,
        lambda source: connect().link.last_read(source),
        (lambda source: connect().link.last_pin(source)) if args.amend else None,
    )
    control = connect()
    control.link.began_at = began_at
    if args.keep_hosts:
        plan = control.on_running_hosts(plan, amend=args.amend, replaces=args.replace)
    serving = control.running_load(plan, "today", None, replaces=args.replace).load
    saved = control.save(
        plan, pin, private_url(args.plan), changes.change(args), hold=args.hold, amend=args.amend,
        force=args.force, beside=args.beside, replaces=args.replace, awaits_moves=not args.no_wait,
        label=args.label, next=args.next, follows="hosts" if args.keep_hosts else "",
    )  # fmt: skip
    done = "is amended" if args.amend else "is saved"
    if serving and serving.generation != saved.generation and not args.amend:
        _say_changed_files(serving, pin)
    if saved.joined:
        done = "already has this plan and these weights, so nothing has changed"
    asked = None if args.next else plan  # A queued plan may yet follow a move.
    changes.see_through(control.link, args, saved, done, asked, args.until)


def _say_changed_files(serving: Load, pin: Pin) -> None:
    if pin.inventory and serving.pin.inventory:
        names = sorted(pin.inventory.differing(serving.pin.inventory))
        shown = ", ".join(names[:FILES_SHOWN]) or "none"
        more = f", and {len(names) - FILES_SHOWN} more" if names[FILES_SHOWN:] else ""
        say(f"files that differ from generation {serving.generation}'s: {shown}{more}")
