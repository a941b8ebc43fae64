"""What the commands that change a cluster have in common."""

import argparse
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import listed, say, show_result
from ringserve.client.control import MAX_REASON_CHARACTERS, Change, Control
from ringserve.client.link import LoaderLink, RefusedError
from ringserve.protocol.operator import Fetched, GetLoad, Saved, Settled, Until, Wait
from ringserve.protocol.plan.parse import DAY_S
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError


def add_change(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    add_timeout(parser)
    parser.add_argument("--reason", type=_reason, default="", help="why, for the history")
    parser.add_argument(
        "--if-generation",
        type=generation,
        metavar="N",
        help="refuse unless N is the model's newest live generation (0: none is live)",
    )


def add_timeout(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--timeout",
        dest="give_up_s",
        type=_seconds,
        metavar="SECONDS",
        help="stop waiting after this long, with exit status 124",
    )


def add_plan(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("plan", type=Path, metavar="PLAN")
    parser.add_argument(
        "--manifest",
        type=Path,
        metavar="FILE",
        help="take the model's digests from this output of `plan manifest`, and need no weights",
    )
    parser.add_argument(
        "--keep-hosts",
        action="store_true",
        help="use the hosts that the rings run on now, after any moves, in place of the plan's",
    )
    sharing = parser.add_mutually_exclusive_group()
    sharing.add_argument(
        "--beside", action="store_true", help="serve it on hosts that another model uses too"
    )
    sharing.add_argument(
        "--replace", action="store_true", help="a new name takes the place of the running model"
    )


def add_model(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--model", default="", metavar="NAME", help="which model, once several are live"
    )


def control(args: argparse.Namespace, *, patient: bool = False) -> Control:
    return Control(Client(args.cluster, patient=patient))


def add_no_wait(parser: argparse._ActionsContainer) -> None:
    parser.add_argument("--no-wait", action="store_true", help="return once the change is saved")


def generation(text: str) -> int:
    return options.whole_number(0, 2**63 - 1)(text)


def percent(text: str) -> float:
    """Read "5%" as 0.05. A bare number could mean either, so only 0 may go without the sign."""
    number, sign, rest = text.strip().partition("%")
    try:
        share = float(number) / 100
    except ValueError:
        share = -1
    if not 0 <= share <= 1 or rest or (share and not sign):
        raise argparse.ArgumentTypeError(f"expected a share from 0% to 100%, such as 5%: {text!r}")
    return share


def _seconds(text: str) -> float:
    seconds = float(text.strip().removesuffix("s"))
    if not 0 < seconds <= 30 * DAY_S:
        raise argparse.ArgumentTypeError(f"expected seconds, up to 30 days: {text!r}")
    return seconds


def _reason(text: str) -> str:
    if len(text) > MAX_REASON_CHARACTERS:
        raise argparse.ArgumentTypeError(f"at most {MAX_REASON_CHARACTERS} characters")
    return text.encode(errors="replace").decode()


def change(args: argparse.Namespace) -> Change:
    return {"reason": args.reason, "if_generation": args.if_generation}


def see_through(
    client: LoaderLink,
    args: argparse.Namespace,
    saved: Saved,
    done: str,
    plan: Plan | None = None,
    until: Until = "complete",
) -> None:
    """Report a change that is saved, and unless told not to, wait until it has taken effect."""
    result: dict[str, object] = {"generation": saved.generation}
    name = f"generation {saved.generation}"
    args.known_so_far["generation"] = saved.generation
    for warning in saved.warnings:
        say(warning)
    if saved.notes:
        result["notes"] = saved.notes
    if args.no_wait:
        show_result(args.json, result, f"{name} {done}", *saved.notes)
        return
    say("; ".join((f"{name} {done}", *saved.notes)))
    try:
        settled = client.call(Wait(saved.generation, plan=plan, until=until), Settled)
    except KeyboardInterrupt:
        say(f"stopped waiting, but {name} goes on: `ringserve status` follows it")
        raise
    except RefusedError as error:
        if not error.restores:
            raise
        say(f"{error}; going back to the last load or rollback before it")
        outcome = _follow_way_back(client, args, error.restores)
        raise RingserveError(f"{error}; {outcome}") from error
    lines = [f"{name} is serving"]
    if later := settled.superseded_by:
        result["superseded_by"] = later
        lines = [f"{name} has served, and generation {later} has superseded it"]
    if settled.held:
        result["held"] = True
        lines = [f"{name} is held as a canary; `ringserve promote` or `ringserve abort` ends that"]
    if settled.drained:
        result["drained"] = True
        lines.append("but every ring is drained, so none answers until `ringserve undrain`")
    if settled.missing_rings:
        result["missing_rings"] = settled.missing_rings
        lines.append(f"placed once their hosts return: {listed(settled.missing_rings)}")
    if settled.unconfirmed_hosts:
        result["unconfirmed_hosts"] = settled.unconfirmed_hosts
    if notes := saved.notes + settled.notes:
        result["notes"] = notes
    show_result(args.json, result, *lines, *notes, *unconfirmed(settled.unconfirmed_hosts))


def _follow_way_back(client: LoaderLink, args: argparse.Namespace, generation: int) -> str:
    try:
        client.call(Wait(generation, goes_back=True), Settled)
    except RingserveError as error:
        return f"loading the old weights again failed too: {error}"
    args.known_so_far["restored_as"] = generation
    load = client.call(GetLoad(generation), Fetched).load
    if load and load.rolls_back and generation > args.known_so_far["generation"]:
        return (
            f"the weights of generation {load.rolls_back} serve again, as generation {generation}"
        )
    return f"generation {generation} serves as before"


def unconfirmed(hosts: tuple[str, ...]) -> list[str]:
    if not hosts:
        return []
    return [f"not yet confirmed by {listed(hosts)}: the retired stages there stop at next contact"]
