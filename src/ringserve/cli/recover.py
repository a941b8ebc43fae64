"""`ringserve recover`: the way out when most copies of the log are lost."""

import argparse
import sys
import time
from itertools import takewhile
from pathlib import Path

from ringserve.backends.interface import Pin
from ringserve.cli import changes, options
from ringserve.cli.client import Client
from ringserve.cli.terminal import listed, say, show_result, when
from ringserve.client.control import Control
from ringserve.loader.journal.recovery import KEPT_NOTHING, NOT_HALTED, condition
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.operator import (
    CheckHosts,
    Done,
    GetOffer,
    HostsChecked,
    Offer,
    Prefetch,
    Recover,
    WaiveKeys,
)
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import OptionError, RingserveError
from ringserve.weights.pinning import private_url, read_plan

NODES_S = 10.0
"""How long absent nodes are waited for, in case they are only starting."""
POLL_S = 0.2
REPEAT_S = 3600
"""For this long after a recovery, `recover` is taken for a repeat of it."""
KEYS_ACCEPTED = "Unknown idempotency keys are taken for new ones."
KEYS_REFUSED = "Unknown idempotency keys are refused for a day, or until `recover --accept-keys`."
GAP = "Usage has a gap up to now: see `ringserve usage`, and accept it once all are back."


def add_arguments(parser: argparse.ArgumentParser) -> None:
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("--yes", action="store_true", help="take what it finds, and do not ask")
    choice.add_argument(
        "--plan", type=Path, metavar="PLAN", help="stop all that runs, and load this plan instead"
    )
    parser.add_argument(
        "--take-back",
        action="store_true",
        help="with --yes, recover although nodes remember changes that the log lacks, such as a "
        "canary's promotion; repeat them afterwards",
    )
    for role in "gateways", "agents":
        parser.add_argument(
            f"--{role}",
            type=options.names,
            metavar="NAME,...",
            help=f"the cluster's {role}, besides those in contact (default: all that are known)",
        )
    parser.add_argument(
        "--accept-keys",
        action="store_true",
        help="do not refuse unknown idempotency keys for a day, though a resend may then be "
        "answered and billed again; it also works after the recovery",
    )
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    cluster = Cluster(args.cluster)
    client = Client(args.cluster)
    given = read_plan(args.plan, None, client.last_read) if args.plan else None
    named = [None if names is None else tuple(names) for names in (args.gateways, args.agents)]
    try:
        offer = _await_nodes(client, GetOffer(*named))
    except RingserveError as error:
        if str(error) != NOT_HALTED:
            raise
        args.known_so_far["cluster_id"] = cluster.id
        if args.accept_keys and not (given or args.yes):
            client.call(WaiveKeys(**changes.change(args)), Done)
            return show_result(args.json, args.known_so_far, KEYS_ACCEPTED)
        return _repeat(client, args, given)
    args.known_so_far |= {"cluster_id": cluster.id, "recovered": False, **_described(offer)}
    for line in _shown(offer):
        say(line)
    if given:
        client.call(Prefetch(*given, private_url(args.plan)), Done)
        _check_hosts(client, *given)
    elif not args.yes:
        _confirm()
    signed = changes.change(args)
    plan = given[0] if given else None
    agreed = offer.gateways, offer.agents, bool(given), plan, named[0] or (), offer.absent
    taken_back = () if given or (args.yes and not args.take_back) else offer.lost_changes
    client.call(Recover(offer.version, *agreed, taken_back, offer.log, **signed), Done)
    notes = tuple(f"Taken back, for you to repeat: {change}." for change in taken_back)
    notes += () if given else _outages(offer)
    return _finish(client, args, given, [load.generation for load in offer.loads], notes)


def _repeat(client: Client, args: argparse.Namespace, given: tuple[Plan, Pin] | None) -> None:
    """Finish a recent recovery. Its command may have been interrupted before it saved its plan."""
    history = Control(client).history()
    recent = takewhile(lambda event: event.at > time.time() - REPEAT_S, reversed(history.events))
    last = next((event for event in recent if event.action == "recover"), None)
    if not last or (given and not last.detail.startswith(KEPT_NOTHING)):
        raise RingserveError(NOT_HALTED)
    since = takewhile(lambda event: event is not last, reversed(history.events))
    if args.if_generation and any(event.action == "unload" for event in since):
        raise RingserveError(NOT_HALTED)  # The condition was about the time before the recovery.
    live = [row.generation for row in history.loads if row.state != "retired"]
    is_repeated = last.detail.endswith(condition(args.if_generation))
    if not is_repeated and args.if_generation != max(live, default=0):
        raise RingserveError(f"{NOT_HALTED}; the last recovery did not have this --if-generation")
    nodes = Control(client).status().nodes
    for role, names in ("gateway", args.gateways), ("agent", args.agents):
        known = {node.name for node in nodes if node.role == role}
        absent = {node.name for node in nodes if node.role == role and not node.connected}
        if names is not None and not absent <= set(names) <= known:
            raise RingserveError(
                f"{NOT_HALTED}, and --{role}s changes nothing; start or `forget` each {role}"
            )
    _finish(client, args, given, live)


def _finish(
    client: Client,
    args: argparse.Namespace,
    given: tuple[Plan, Pin] | None,
    generations: list[int],
    notes: tuple[str, ...] = (),
) -> None:
    args.known_so_far["recovered"] = True
    if args.accept_keys:
        client.call(WaiveKeys(**changes.change(args)), Done)
    if given:
        # This joins the same load, and does not replace another that has come since.
        change = changes.change(args) | {"if_generation": 0}
        generations = [Control(client).save(*given, private_url(args.plan), change).generation]
        settled = Control(client).wait(generations[0])
        if settled.drained:
            raise RingserveError("every ring is drained, so none answers until `ringserve undrain`")
        missing = (f"ring {ring} is placed once its hosts return" for ring in settled.missing_rings)
        notes = *settled.notes, *missing
    show_result(
        args.json,
        args.known_so_far | {"generations": generations},
        f"The store is recovered. Live generations: {listed([*map(str, generations)]) or 'none'}.",
        *notes,
        KEYS_ACCEPTED if args.accept_keys else KEYS_REFUSED,
        GAP,
    )


def _await_nodes(client: Client, question: GetOffer) -> Offer:
    give_up_at = time.monotonic() + NODES_S
    while True:
        offer = client.call(question, Offer)
        if (offer.gateways and not offer.absent) or time.monotonic() >= give_up_at:
            return offer
        time.sleep(POLL_S)


def _described(offer: Offer) -> dict[str, object]:
    return {
        "generations": [load.generation for load in offer.loads],
        "gateways": offer.gateways,
        "agents": offer.agents,
        "absent": offer.absent,
        "lost_changes": offer.lost_changes,
    }


def _shown(offer: Offer) -> list[str]:
    lines = [f"The loader is halted, since {offer.halted}.", "The log that survives has:"]
    for load in offer.loads:
        held = "" if load.share is None else f", held at {load.share:.0%}"
        lines.append(
            f"  generation {load.generation}{held}: {load.plan.name} from {load.plan.model}"
        )
        lines.append(f"    loaded {when(load.saved_at)} by {load.by or 'an operator'}")
        lines += (f"    ring {ring.name} on {listed(ring.hosts)}" for ring in load.plan.rings)
    if not offer.loads:
        lines.append("  nothing is loaded")
    lines.append(f"Gateways: {listed(offer.gateways) or 'none'}")
    lines.append(f"Agents: {listed(offer.agents) or 'none'}")
    if offer.absent:
        lines.append(f"Not in contact: {listed(offer.absent)}")
    if offer.later:
        lines.append(f"Nodes hold generations that it lacks: {listed([*map(str, offer.later)])}")
    if offer.lost_changes:
        lines.append("Nodes remember later changes, which a recovery takes back:")
        lines += (f"  {change}" for change in offer.lost_changes)
    lines += _outages(offer)
    lines.append("Any later commit is given up, also if a node that is away has a copy of it.")
    return lines


def _outages(offer: Offer) -> tuple[str, ...]:
    return tuple(
        f"Generation {number} is held, and its model has no other. Requests outside its share "
        f"get 503 from the recovery until you run `ringserve promote {number}`."
        for number in offer.held_alone
    )


def _check_hosts(client: Client, plan: Plan, pin: Pin) -> None:
    """Check the plan on its hosts first, since recovering with a plan stops everything."""
    checked = client.call(CheckHosts(plan, pin, may_fetch=False), HostsChecked)
    verdicts = *checked.errors.items(), *checked.gateways.items()
    if faults := [f"{name}: {error}" for name, error in verdicts if error]:
        raise RingserveError(f"nothing was changed, since the plan cannot run on {listed(faults)}")


def _confirm() -> None:
    if not sys.stdin.isatty():
        raise OptionError(
            "nothing was changed; pass --yes to take this, or name a plan with --plan"
        )
    say("Serve this, and retire every other generation? [y/N]")
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise RingserveError("nothing was changed; start the nodes that know more, or use --plan")
