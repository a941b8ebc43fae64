"""`ringserve rollback`: load an earlier plan and its weights again, under a new number."""

import argparse

from msgspec.structs import replace

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.errors import RingserveError
from ringserve.plan.diff import on_todays_rings
from ringserve.plan.parse import check_depth
from ringserve.plan.values import PlanError
from ringserve.protocol.control import Load
from ringserve.protocol.operator import Fetched, GetLoad, Saved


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
    changes.add_no_wait(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    client = Client(args.cluster)
    load = _earlier_load(client, args.generation)
    origin = f"a rollback to generation {load.generation}"
    if not args.old_hosts:
        plan = on_todays_rings(load.plan, changes.running_plan(client))
        try:
            check_depth(plan, load.pin.layers)
        except PlanError as error:
            raise PlanError(f"today's rings do not fit: {error}; pass --old-hosts") from error
        origin += " on today's hosts" * (plan.rings != load.plan.rings)
        load = replace(load, plan=plan)
    request = changes.new_save(client, load.plan, load.pin, changes.signature(args), force=True)
    reason = ": ".join(filter(None, (f"rollback to generation {load.generation}", args.reason)))
    saved = client.call(replace(request, reason=reason, rolls_back=load.generation), Saved)
    news = f"is {origin} already" if saved.joined else f"is saved, as {origin}"
    changes.see_through(client, args, saved, news)


def _earlier_load(client: Client, generation: int | None) -> Load:
    fetched = client.call(GetLoad("previous" if generation is None else generation), Fetched)
    if fetched.load is None:
        missing = "earlier load that served" if generation is None else f"generation {generation}"
        raise RingserveError(f"the journal has no {missing}; `ringserve history` lists the loads")
    return fetched.load
