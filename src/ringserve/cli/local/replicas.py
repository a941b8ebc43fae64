"""`up --replicated`: the store of a production cluster, with its three members on loopback."""

import argparse
import asyncio
import secrets
import signal
import sys
from contextlib import closing
from pathlib import Path

from ringserve.cli.local.layout import Memory
from ringserve.cli.local.processes import Node
from ringserve.cli.local.start import EXPLAIN_S
from ringserve.cli.terminal import say
from ringserve.loader.replicated import folders, members
from ringserve.protocol.cluster import SETTINGS_FILE
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database, StoreError

POLL_S = 0.3
RESTART_S = 1.0
ROLES = {"etcd": "etcd member", "postgres": "PostgreSQL server"}


def lay_out(args: argparse.Namespace, folder: Path, memory: Memory) -> list[Node]:
    """Return the members, if the cluster has them or is new and wants them. Note their URL."""
    known = next(folder.glob("store/127.*"), None)
    if not known and not args.replicated:
        return []
    if args.store or (not known and (folder / SETTINGS_FILE).exists()):
        raise RingserveError(f"{folder} has another store; give `up` a new folder with --cluster")
    args.replicated = True
    members.check_installed()
    # Members differ by address, as they do in production. Each cluster draws addresses of its own.
    drawn = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    hosts = [f"{known.stem if known else drawn}.{number}" for number in (1, 2, 3)]
    memory.store = folders.write(folder / "store", hosts, in_place=True)
    nodes = []
    for role, prefix in (("etcd", "etcd"), ("postgres", "db")):
        for number, host in enumerate(hosts, start=1):
            state_dir = str(folder / f"{role}-{prefix}{number}")
            argv = [sys.executable, "-P", "-m", "ringserve", "store", role]
            argv += [str(folder / "store" / host), "--state-dir", state_dir]
            address = f"{host}:{folders.PORTS[role]}"
            nodes.append(Node(role, f"{prefix}{number}", address, state_dir, argv))
    return nodes


def has_given_up(node: Node, code: int) -> bool:
    """A member ends when its program fails or hangs, and counts on being started again.

    One that was itself stopped or killed stays down, like any other node.
    """
    stops = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
    return node.role in ROLES and code > 0 and code - 128 not in stops


def shortcoming(url: str) -> str:
    """Why the store cannot yet lose a member, if it cannot."""
    try:
        with closing(Database(url, "up")) as database, database.transaction():
            return database.weakness()
    except StoreError:
        return "no server is the primary yet"


async def wait_if_new(folder: Path, memory: Memory) -> None:
    """A new cluster's journal needs the whole store. Loaders wait for an old one themselves."""
    if (folder / SETTINGS_FILE).exists():
        return
    assert memory.store
    explain_at = clock.now() + EXPLAIN_S
    while why := await asyncio.to_thread(shortcoming, memory.store):
        if clock.now() > explain_at:
            explain_at = clock.now() + EXPLAIN_S
            say(f"waiting: {why}")
        await asyncio.sleep(POLL_S)
