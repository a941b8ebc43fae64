"""`ringserve loader`: run a loader, which leads or stands by."""

import argparse
import asyncio
import gc
import logging
import os
import sys
from functools import partial
from pathlib import Path

from ringserve.cli import options
from ringserve.loader.monitor import tokens
from ringserve.loader.monitor.api import Api
from ringserve.loader.monitor.server import Monitor
from ringserve.loader.shell import LoaderNode
from ringserve.log.store import open_store
from ringserve.migrate.store import Upgrade
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind
from ringserve.protocol.node import run_node
from ringserve.system import store_url
from ringserve.system.errors import RingserveError
from ringserve.usage.process import LedgerProcess

log = logging.getLogger(__name__)


def add_store(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--store",
        type=store_url.from_command_line,
        metavar="URL",
        help="a PostgreSQL URL, or @FILE for one in a file "
        "(default: $RINGSERVE_STORE, or SQLite in the loader's state folder)",
    )


def location(args: argparse.Namespace) -> str | Path:
    url = args.store or store_url.read(os.environ.get("RINGSERVE_STORE", ""))
    return url or options.state_dir(args, "loader")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_node(parser, listen="127.0.0.1:7400", default_name="loader")
    add_store(parser)
    parser.add_argument(
        "--monitor",
        metavar="HOST:PORT",
        default="127.0.0.1:0",
        help="where to serve the live page, /metrics and the control API "
        "(default: any free port on loopback)",
    )
    parser.add_argument(
        "--monitor-certificate",
        type=Path,
        metavar="FILE",
        help="serve them over HTTPS, with this PEM key and chain; needed beyond loopback",
    )


def run(args: argparse.Namespace) -> None:
    cluster = Cluster(args.cluster)
    cluster.tls("loader", server=True)  # Without its credential it must not take the lead.
    state_dir = options.state_dir(args, "loader")
    store = location(args)
    identity = Identity(cluster, "loader", args.name, is_sole=isinstance(store, Path))
    sys.setswitchinterval(0.001)  # The store's and the handshakes' threads need the GIL briefly.
    gc.freeze()
    gc.set_threshold(100_000)  # Each full collection visits every link and every status.
    ledger = LedgerProcess(identity, state_dir)
    opened = open_store(identity, store, state_dir)
    node = LoaderNode(opened, store, state_dir, ledger, Upgrade(opened, store, state_dir))
    listener = bind(args.listen)
    page = bind(args.monitor)
    monitor = Monitor(
        page, partial(tokens.read, state_dir), node.status, args.monitor_certificate, Api(identity)
    )

    async def main(stop: asyncio.Event) -> None:
        try:
            tokens.ensure(state_dir)
        except (OSError, RingserveError) as error:  # No reason for the cluster to lack a loader.
            log.warning("no token opens the page and the metrics: %s", error)
        log.info("the page and /metrics are on %s", advertised(page, None))
        showing = asyncio.create_task(monitor.run())
        try:
            await node.run(listener, stop)
        finally:
            showing.cancel()

    run_node(identity, main)
