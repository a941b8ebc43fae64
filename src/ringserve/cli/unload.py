"""`ringserve unload`: retire one generation."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.protocol.operator import Unload, Unloaded


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("generation", type=changes.generation, metavar="GENERATION")
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    request = Unload(args.generation, **changes.signature(args))
    changes.show_unloaded(args, Client(args.cluster, patient=True).call(request, Unloaded))
