"""`ringserve undrain`: put drained hosts or rings back into service."""

import argparse

from ringserve.cli import changes, drain
from ringserve.client.control import drain_targets

add_arguments = drain.add_targets


def run(args: argparse.Namespace) -> None:
    targets = drain_targets(args.hosts, args.rings)
    done = changes.control(args).undrain(*targets, model=args.model, **changes.change(args))
    drain.show(args, done.note, "back in service")
