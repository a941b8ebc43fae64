"""`ringserve slow`: set the stand-in's slowdown at one stage."""

import argparse

from ringserve.cli import changes, options
from ringserve.cli.terminal import show_result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--ring", type=options.name, required=True)
    parser.add_argument(
        "--stage", type=options.whole_number(0, 2**31), required=True, help="its index, from 0"
    )
    parser.add_argument("--factor", type=float, required=True, help="1 undoes a slowdown")
    changes.add_model(parser)
    changes.add_change(parser)


def run(args: argparse.Namespace) -> None:
    note = (
        changes.control(args)
        .slow(args.ring, args.stage, args.factor, model=args.model, **changes.change(args))
        .note
    )
    speed = "at its own speed" if args.factor == 1 else f"{args.factor:g} times slower"
    show_result(
        args.json,
        {"ring": args.ring, "stage": args.stage, "factor": args.factor},
        f"ring {args.ring} stage {args.stage} runs {speed}",
        *note.splitlines(),
    )
