"""`ringserve abort`: end a canary, once its answers have finished."""

import argparse

from ringserve.cli import changes
from ringserve.cli.client import Client
from ringserve.protocol.operator import Abort, Unloaded


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_held(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    client = Client(args.cluster)
    request = Abort(changes.held_generation(client, args, "abort"), **changes.signature(args))
    changes.show_unloaded(args, client.call(request, Unloaded))
