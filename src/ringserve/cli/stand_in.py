"""`ringserve stand-in`: write a stand-in model folder."""

import argparse
from pathlib import Path

from ringserve.backends.stand_in import write_model


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", metavar="DIR", type=Path, help="where to write the model")
    parser.add_argument("--layers", type=int, default=96, help="default: %(default)s")
    parser.add_argument(
        "--seed", type=int, default=1, help="decides the weights (default: %(default)s)"
    )
    parser.add_argument(
        "--layer-mb",
        type=float,
        default=0,
        metavar="N",
        help="add N MB to each layer, which travel like weights and change no answer",
    )


def run(args: argparse.Namespace) -> None:
    write_model(args.folder, args.layers, args.seed, args.layer_mb)
    print(f"Wrote {args.layers} layers from seed {args.seed} to {args.folder}")
