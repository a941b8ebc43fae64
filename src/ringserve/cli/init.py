"""`ringserve init`: create a cluster's journal and credentials."""

import argparse
import secrets
from collections.abc import Iterable
from pathlib import Path

from ringserve.cli import loader, options
from ringserve.cli.terminal import show_result
from ringserve.log import store
from ringserve.protocol import credentials
from ringserve.protocol.cluster import SETTINGS_FILE, Settings
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--loaders",
        type=options.addresses,
        default="127.0.0.1:7400",
        metavar="HOST:PORT,...",
        help="where nodes and commands reach the loader and its standbys (default: %(default)s)",
    )
    loader.add_store(parser)
    parser.add_argument(
        "--name", type=options.name, default="loader", help="the loader's (default: %(default)s)"
    )
    parser.add_argument(
        "--state-dir",
        type=Path,
        metavar="DIR",
        help="the loader's, for the journal (default: loader-NAME in the cluster folder)",
    )
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    folder = args.cluster.resolve()
    if (folder / SETTINGS_FILE).exists():
        raise RingserveError(
            f"{folder} holds a cluster already; a loader with an empty disk catches up by itself"
        )
    make_folder(folder)
    cluster_id = create_cluster(folder, loader.location(args), args.loaders)
    show_result(
        args.json,
        {"cluster": str(folder), "cluster_id": cluster_id, "loaders": args.loaders},
        f"Created the journal and credentials of cluster {cluster_id} in {folder}.",
        "Start its loader with `ringserve loader`. For any other machine, write a folder with",
        "`ringserve credentials export DIR --role ROLE --name NAME`, and copy it there.",
    )


def create_cluster(folder: Path, journal: str | Path, loaders: Iterable[str]) -> str:
    settings = Settings(secrets.token_hex(8), tuple(loaders))
    # The journal goes first: if one exists already, its cluster's credentials must stay.
    store.create(journal, settings.cluster_id)
    credentials.issue(folder)
    settings.write(folder)
    return settings.cluster_id
