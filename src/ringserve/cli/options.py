"""Options that several commands share."""

import argparse
import os
from pathlib import Path


def add_cluster(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--cluster",
        type=Path,
        metavar="DIR",
        default=os.environ.get("RINGSERVE_CLUSTER", ".ringserve"),
        help="folder with the loaders' addresses and the credentials (default: %(default)s)",
    )


def add_json(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def add_node(parser: argparse.ArgumentParser, *, listen: str) -> None:
    """Add the options of every long-running node."""
    add_cluster(parser)
    parser.add_argument("--name", required=True, help="this node's name, unique in its role")
    parser.add_argument(
        "--listen", metavar="HOST:PORT", default=listen, help="default: %(default)s"
    )
    parser.add_argument(
        "--advertise", metavar="HOST:PORT", help="where others reach this node (default: --listen)"
    )
    parser.add_argument(
        "--state-dir", type=Path, metavar="DIR", help="default: ROLE-NAME in the cluster folder"
    )


def add_model_root(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--model-root",
        type=Path,
        metavar="DIR",
        help="look for a plan's model folder by its name in DIR, instead of at the plan's path",
    )


def state_dir(args: argparse.Namespace, role: str) -> Path:
    """Create and return the node's state folder."""
    folder = Path(args.state_dir or args.cluster / f"{role}-{args.name}").resolve()
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    return folder
