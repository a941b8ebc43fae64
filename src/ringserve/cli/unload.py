"""`ringserve unload`: retire one generation."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.cli.terminal import say
from ringserve.protocol.operator import Fetched, GetLoad, Unload, Unloaded


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("generation", type=changes.generation, metavar="GENERATION")
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    client = Client(args.cluster, patient=True)
    if client.call(GetLoad(args.generation), Fetched).load is None:
        # It succeeds all the same, but a mistyped number must not pass for a stopped model.
        say(f"the journal has no load of generation {args.generation}; is that the right number?")
    request = Unload(args.generation, **changes.signature(args))
    changes.show_unloaded(args, client.call(request, Unloaded))
