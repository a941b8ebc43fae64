"""Options that several commands share."""

import argparse
import os
import re
import socket
from collections.abc import Callable
from pathlib import Path

from ringserve.protocol.handshake import split_address
from ringserve.protocol.plan.values import read_name
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder
from ringserve.weights import OLD_WEIGHTS_GB


def whole_number(low: int, high: int) -> Callable[[str], int]:
    def number(text: str) -> int:
        if not text.strip().isdecimal() or not low <= int(text) <= high:
            raise argparse.ArgumentTypeError(f"expected {low} to {high}, not {text!r}")
        return int(text)

    return number


def name(text: str) -> str:
    return read_name(text, "command line")


def names(text: str) -> list[str]:
    return [name(part) for part in text.split(",") if part.strip()]


def generation_and_folder(text: str) -> tuple[int | None, Path]:
    """Read `[GENERATION=]DIR`."""
    number, _, folder = text.partition("=")
    return (int(number), Path(folder)) if folder and number.isdecimal() else (None, Path(text))


def addresses(text: str) -> list[str]:
    parts = [part.strip() for part in text.split(",")]
    for part in parts:
        host, port = split_address(part)
        if not port or host in ("0.0.0.0", "::"):
            raise RingserveError(f"{part!r} is not an address that others can dial")
    return parts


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


def add_node(parser: argparse.ArgumentParser, *, listen: str, default_name: str = "") -> None:
    """Add the options of every long-running node."""
    add_cluster(parser)
    parser.add_argument(
        "--name",
        type=name,
        default=default_name or socket.gethostname(),
        help="this node's name, unique in its role (default: %(default)s)",
    )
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
        help="look for a plan's model folder by its name in DIR, instead of at the plan's path, "
        "and keep fetched weights there, instead of in the state folder",
    )
    parser.add_argument(
        "--old-weights-gb",
        type=whole_number(0, 10**9),
        default=OLD_WEIGHTS_GB,
        metavar="N",
        help="keep at most this much of fetched weights that neither a live generation nor the "
        "default rollback needs (default: %(default)s)",
    )


def state_dir(args: argparse.Namespace, role: str) -> Path:
    """Create and return the node's state folder. What the node writes from now on is private."""
    os.umask(os.umask(0o077) | 0o027)  # The folder may be there already, and open to all.
    folder = Path(args.state_dir or args.cluster / f"{role}-{args.name}").resolve()
    make_folder(folder)
    return folder


def speeds(text: str) -> tuple[float, ...]:
    """Bits a second. A plain number is in Gbit/s."""
    found = []
    for part in text.lower().split(","):
        match = re.fullmatch(r"\s*(\d+\.?\d*|\.\d+)\s*([gm]?)(?:bit(?:/s)?|bps)?\s*", part)
        if not match or not float(match[1]) or ("b" in part and not match[2]):
            raise argparse.ArgumentTypeError(f"{part!r} is not a speed such as 10, 2.5G or 500M")
        found.append(float(match[1]) * (1e6 if match[2] == "m" else 1e9))
    return tuple(found)
