"""`ringserve unload`: retire one generation."""

import argparse
from contextlib import suppress

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.cli.terminal import say
from ringserve.protocol.operator import Fetched, GetLoad, GetStatus, Status
from ringserve.system.errors import RingserveError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("generation", type=changes.generation, metavar="GENERATION")
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    unloaded = changes.control(args, patient=True).unload(args.generation, **changes.change(args))
    changes.show_unloaded(args, unloaded)
    if unloaded.has_copy and not args.json:
        # Any number can be retired, so a mistyped one would pass for a stopped model.
        with suppress(RingserveError):
            client = Client(args.cluster)
            if client.call(GetLoad(args.generation), Fetched).load:
                return
            # A halted journal may have lost that load.
            if all(each.kind != "halted" for each in client.call(GetStatus(), Status).problems):
                say(f"note: no recent load had the number {args.generation}")
