"""The commands that each make one change through `Control`, and print its outcome.

Each is a pair of functions in `COMMANDS`: one adds its own options, and one makes the change.
"""

from argparse import ArgumentParser, Namespace
from contextlib import suppress

from ringserve.cli import changes, options
from ringserve.cli.terminal import listed, say, show_result
from ringserve.client.control import Change, Control, drain_targets
from ringserve.protocol.operator import Fetched, GetLoad, Unloaded
from ringserve.system.errors import RingserveError

NO_COPY = (
    "this unload has no copy yet, since most copy holders are away: repeat it once they are "
    "back. Hosts that are out of contact may go unnamed"
)


def add_arguments(parser: ArgumentParser) -> None:
    COMMANDS[parser.get_default("subcommand")][0](parser)
    changes.add_change(parser)


def run(args: Namespace) -> None:
    if args.subcommand in ("drain", "undrain"):
        drain_targets(args.hosts, args.rings)  # A wrong option is an error even with no cluster.
    control = changes.control(args, patient=args.subcommand == "unload")
    COMMANDS[args.subcommand][1](control, args, changes.change(args))


def _add_unload(parser: ArgumentParser) -> None:
    parser.add_argument("generation", type=changes.generation, metavar="GENERATION")


def _unload(control: Control, args: Namespace, change: Change) -> None:
    unloaded = control.unload(args.generation, **change)
    _show_unloaded(args, unloaded)
    if unloaded.has_copy and not args.json:
        # Any number can be retired, so a mistyped one would pass for a stopped model.
        with suppress(RingserveError):
            control = changes.control(args)
            if control.link.call(GetLoad(args.generation), Fetched).load:
                return
            # A halted journal may have lost that load.
            if all(each.kind != "halted" for each in control.status().problems):
                say(f"note: no recent load had the number {args.generation}")


def _show_unloaded(args: Namespace, unloaded: Unloaded) -> None:
    number, hosts = unloaded.generation, unloaded.unconfirmed_hosts
    show_result(
        args.json,
        {"generation": number, "unconfirmed_hosts": hosts, "has_copy": unloaded.has_copy},
        f"generation {number} is retired",
        *([] if unloaded.has_copy else [NO_COPY]),
        *changes.unconfirmed(hosts),
    )


def _add_rollback(parser: ArgumentParser) -> None:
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


def _rollback(control: Control, args: Namespace, change: Change) -> None:
    saved = control.rollback(args.generation, model=args.model, old_hosts=args.old_hosts, **change)
    origin = f"a rollback to generation {saved.rolls_back}"
    origin += " on today's hosts" * saved.on_other_hosts
    news = f"is saved, as {origin}"
    if saved.joined:
        is_rollback = saved.generation != saved.rolls_back
        news = f"is {origin} already" if is_rollback else "has those weights already"
    changes.see_through(control.link, args, saved, news)


def _add_canary(parser: ArgumentParser) -> None:
    parser.add_argument(
        "generation", type=changes.generation, nargs="?", help="default: the load that is held"
    )
    changes.add_model(parser)


def _add_promote(parser: ArgumentParser) -> None:
    _add_canary(parser)
    parser.add_argument(
        "--share",
        type=changes.percent,
        help="keep it held, with this share of new conversations, such as 25%%",
    )
    parser.add_argument(
        "--force", action="store_true", help="even if it has fewer rings than serve now"
    )
    changes.add_no_wait(parser)


def _promote(control: Control, args: Namespace, change: Change) -> None:
    held = control.held(args.model, "promote") if args.generation is None else args.generation
    saved = control.promote(held, model=args.model, share=args.share, force=args.force, **change)
    done = "is promoted"
    if args.share is not None:
        done = f"takes {args.share * 100:g}% of new conversations"
    changes.see_through(control.link, args, saved, done)


def _abort(control: Control, args: Namespace, change: Change) -> None:
    held = control.held(args.model, "abort") if args.generation is None else args.generation
    _show_unloaded(args, control.abort(held, model=args.model, **change))


def _add_replace(parser: ArgumentParser) -> None:
    parser.add_argument("old", type=options.name, metavar="OLD", help="a host, running or lost")
    parser.add_argument(
        "--with",
        dest="new",
        type=options.name,
        required=True,
        metavar="NEW",
        help="the host that takes its stages; its agent must run, and fetches any weights it lacks",
    )
    parser.add_argument("--beside", action="store_true", help="even if another model uses NEW")
    changes.add_no_wait(parser)


def _replace(control: Control, args: Namespace, change: Change) -> None:
    old, new = args.old, args.new
    note = control.replace(old, new, wait=not args.no_wait, beside=args.beside, **change).note
    news = f"{new} {'is taking' if args.no_wait else 'has'} the stages of {old}"
    show_result(args.json, {"old": old, "new": new, "note": note}, news, *note.splitlines())


def _add_targets(parser: ArgumentParser) -> None:
    for kind in ("host", "ring"):
        parser.add_argument(
            f"--{kind}",
            dest=f"{kind}s",
            type=options.names,
            action="extend",
            default=[],
            metavar="A,B",
            help=f"these {kind}s",
        )
    changes.add_model(parser)


def _add_drain(parser: ArgumentParser) -> None:
    _add_targets(parser)
    parser.add_argument("--force", action="store_true", help="even if no other ring can serve")


def _drain(control: Control, args: Namespace, change: Change) -> None:
    done = control.drain(args.hosts, args.rings, model=args.model, force=args.force, **change)
    _show_targets(args, done.note, "drained and idle")


def _undrain(control: Control, args: Namespace, change: Change) -> None:
    done = control.undrain(args.hosts, args.rings, model=args.model, **change)
    _show_targets(args, done.note, "back in service")


def _show_targets(args: Namespace, note: str, outcome: str) -> None:
    targets = [f"host {name}" for name in args.hosts] + [f"ring {name}" for name in args.rings]
    result = {"hosts": args.hosts, "rings": args.rings, "note": note}
    show_result(args.json, result, f"{outcome}: {listed(targets)}", *note.splitlines())


def _add_forget(parser: ArgumentParser) -> None:
    parser.add_argument("role", choices=("agent", "gateway"))
    parser.add_argument("name", type=options.name, metavar="NAME")


def _forget(control: Control, args: Namespace, change: Change) -> None:
    note = control.forget(args.role, args.name, **change).note
    result = {"role": args.role, "name": args.name, "note": note}
    show_result(args.json, result, note or f"{args.role} {args.name} is forgotten")


def _add_slow(parser: ArgumentParser) -> None:
    parser.add_argument("--ring", type=options.name, required=True)
    parser.add_argument(
        "--stage", type=options.whole_number(0, 2**31), required=True, help="its index, from 0"
    )
    parser.add_argument("--factor", type=float, required=True, help="1 undoes a slowdown")
    changes.add_model(parser)


def _slow(control: Control, args: Namespace, change: Change) -> None:
    note = control.slow(args.ring, args.stage, args.factor, model=args.model, **change).note
    speed = "at its own speed" if args.factor == 1 else f"{args.factor:g} times slower"
    result = {"ring": args.ring, "stage": args.stage, "factor": args.factor}
    news = f"ring {args.ring} stage {args.stage} runs {speed}"
    show_result(args.json, result, news, *note.splitlines())


COMMANDS = {
    "unload": (_add_unload, _unload),
    "rollback": (_add_rollback, _rollback),
    "promote": (_add_promote, _promote),
    "abort": (_add_canary, _abort),
    "replace": (_add_replace, _replace),
    "drain": (_add_drain, _drain),
    "undrain": (_add_targets, _undrain),
    "forget": (_add_forget, _forget),
    "slow": (_add_slow, _slow),
}
