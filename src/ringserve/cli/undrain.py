"""`ringserve undrain`: put drained hosts or rings back into service."""

import argparse

from ringserve.cli import changes, drain
from ringserve.protocol.operator import Undrain

add_arguments = drain.add_targets


def run(args: argparse.Namespace) -> None:
    request = Undrain(tuple(args.hosts), tuple(args.rings), args.model, **changes.signature(args))
    drain.send(args, request, "back in service")
