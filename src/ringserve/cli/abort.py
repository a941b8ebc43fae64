"""`ringserve abort`: end a canary, once its answers have finished."""

import argparse

from ringserve.cli import changes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    changes.add_held(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    control = changes.control(args)
    held = control.held(args.model, "abort") if args.generation is None else args.generation
    unloaded = control.abort(held, model=args.model, **changes.change(args))
    changes.show_unloaded(args, unloaded)
