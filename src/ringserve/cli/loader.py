"""`ringserve loader`: run a loader, which leads or stands by."""

import argparse
import os
from functools import partial
from pathlib import Path

from ringserve.cli import options
from ringserve.cluster import Cluster
from ringserve.loader.shell import LoaderNode
from ringserve.node import run_node
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import bind


def add_store(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--store",
        metavar="URL",
        help="a PostgreSQL URL (default: $RINGSERVE_STORE, or SQLite in the loader's state folder)",
    )


def location(args: argparse.Namespace) -> str | Path:
    return args.store or os.environ.get("RINGSERVE_STORE") or options.state_dir(args, "loader")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_node(parser, listen="127.0.0.1:7400", default_name="loader")
    add_store(parser)


def run(args: argparse.Namespace) -> None:
    identity = Identity(Cluster(args.cluster), "loader", args.name)
    identity.cluster.tls("loader", server=True)  # Without its credential it must not take the lead.
    node = LoaderNode(identity, location(args))
    run_node(identity, partial(node.run, bind(args.listen)))
