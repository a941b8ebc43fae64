"""What the commands that change a cluster have in common."""

import argparse
import secrets
from pathlib import Path
from typing import Literal, TypedDict

from ringserve.backends.interface import Pin
from ringserve.backends.inventory import Inventory
from ringserve.cli import options
from ringserve.cli.client import Client, RefusedError, whoami
from ringserve.cli.terminal import listed, say, show_result
from ringserve.protocol.operator import (
    Fetched,
    GetHistory,
    GetLoad,
    History,
    Save,
    Saved,
    Settled,
    Unloaded,
    Wait,
)
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.parse import DAY_S
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError
from ringserve.weights.pinning import read_plan

MAX_REASON_CHARACTERS = 500
NO_COPY = (
    "this unload has no copy yet, since most copy holders are away: repeat it once they are "
    "back. Hosts that are out of contact may go unnamed"
)


class Signature(TypedDict, total=False):
    by: str
    reason: str
    if_generation: int | None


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


def given_plan(
    args: argparse.Namespace, *, patient: bool = False, amends: bool = False
) -> tuple[Plan, Pin]:
    def earlier(source: str) -> Inventory | None:
        try:
            client = Client(args.cluster, patient=patient)
            load = client.call(GetLoad("read", source), Fetched).load
        except RingserveError:
            if patient:
                raise
            return None  # `check` works without a cluster, and says so.
        return (load.pin.inventory or None) if load else None

    plan, pin = read_plan(args.plan, args.manifest, earlier)
    return on_given_hosts(args, plan, patient=patient, amends=amends), pin


def on_given_hosts(
    args: argparse.Namespace, plan: Plan, *, patient: bool = False, amends: bool = False
) -> Plan:
    if args.keep_hosts:
        client = Client(args.cluster, patient=patient)
        # An amendment changes the newest load, which may be a canary on hosts of its own.
        found = running_load(client, plan, "newest" if amends else "today", replace=args.replace)
        if found.load is None:
            raise RingserveError(f"{plan.name} has not been loaded, so there are no hosts to keep")
        plan = on_running_hosts(plan, found.load.plan)
    return plan


def running_load(
    client: Client,
    plan: Plan,
    which: Literal["newest", "today"],
    *,
    replace: bool,
    pin: Pin | None = None,
) -> Fetched:
    """Of the plan's model, or else of the only one, if the plan is to replace that."""
    compared = (plan, pin) if pin else None
    fetched = client.call(GetLoad(which, plan.name, compared), Fetched)
    if fetched.load is None and replace and len(fetched.models) == 1:
        fetched = client.call(GetLoad(which, fetched.models[0], compared), Fetched)
    return fetched


def add_no_wait(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--no-wait", action="store_true", help="return once the change is saved")


def add_held(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "generation", type=generation, nargs="?", help="default: the load that is held"
    )
    add_model(parser)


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


def signature(args: argparse.Namespace) -> Signature:
    return {"by": whoami(), "reason": args.reason, "if_generation": args.if_generation}


def new_save(
    client: Client,
    plan: Plan,
    pin: Pin,
    signed: Signature,
    *,
    force: bool = False,
    share: float | None = None,
) -> Save:
    return Save(new_load_id(), plan, pin, force, share, client.highest_generation + 1, **signed)


def new_load_id() -> int:
    return 1 + secrets.randbelow(2**63 - 1)


def held_generation(client: Client, args: argparse.Namespace, action: str) -> int:
    """The load that is held, or else the one to which `action` was the last thing done."""
    if args.generation is not None:
        named = client.call(GetLoad(args.generation), Fetched).load if args.model else None
        if named and named.plan.name != args.model:
            raise RingserveError(f"generation {args.generation} is of model {named.plan.name!r}")
        return int(args.generation)
    fetched = client.call(GetLoad("newest", args.model), Fetched)
    load = fetched.load
    if args.model not in fetched.models and (args.model or len(fetched.models) > 1) and not load:
        raise RingserveError(
            f"name a live model with --model: {listed(fetched.models) or 'none is'}"
        )
    if load and load.share is not None:
        return load.generation
    history = client.call(GetHistory(), History)
    model = load.plan.name if load else args.model
    own = {row.generation for row in history.loads if model in ("", row.name)}
    actions = "load", "promote", "abort", "unload"
    steps = [each for each in history.events if each.action in actions and each.generation in own]
    if steps and steps[-1].action == action and steps[-1].generation:
        return steps[-1].generation
    raise RingserveError("no load is held; `ringserve load PLAN --hold 5%` starts a canary")


def see_through(
    client: Client, args: argparse.Namespace, saved: Saved, done: str, plan: Plan | None = None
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
        settled = client.call(Wait(saved.generation, plan=plan), Settled)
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
    show_result(args.json, result, *lines, *notes, *_unconfirmed(settled.unconfirmed_hosts))


def _follow_way_back(client: Client, args: argparse.Namespace, generation: int) -> str:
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


def show_unloaded(args: argparse.Namespace, unloaded: Unloaded) -> None:
    number, hosts = unloaded.generation, unloaded.unconfirmed_hosts
    show_result(
        args.json,
        {"generation": number, "unconfirmed_hosts": hosts, "has_copy": unloaded.has_copy},
        f"generation {number} is retired",
        *([] if unloaded.has_copy else [NO_COPY]),
        *_unconfirmed(hosts),
    )


def _unconfirmed(hosts: tuple[str, ...]) -> list[str]:
    if not hosts:
        return []
    return [f"not yet confirmed by {listed(hosts)}: the retired stages there stop at next contact"]
