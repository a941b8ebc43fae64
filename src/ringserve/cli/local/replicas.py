"""`up --replicated`: the store of a production cluster, with its three members on loopback."""

import argparse
import asyncio
import secrets
import sys
from contextlib import closing
from pathlib import Path

from ringserve.cli.local.layout import Memory
from ringserve.cli.local.processes import Node
from ringserve.cli.local.start import EXPLAIN_S
from ringserve.cli.terminal import say
from ringserve.log.etcd import folders, member
from ringserve.log.etcd.client import Client, Credential, NoAnswerError
from ringserve.log.etcd.store import OLD_STORE
from ringserve.protocol.cluster import SETTINGS_FILE
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, sync_folder

POLL_S = 0.3
ROLE = "etcd"


def lay_out(args: argparse.Namespace, folder: Path, memory: Memory) -> list[Node]:
    """Return the members, if the cluster has them or is new and wants them. Note their URL."""
    known = next(folder.glob("store/127.*"), None)
    if not known and not args.replicated:
        return []
    if args.store or (not known and (folder / SETTINGS_FILE).exists()):
        raise RingserveError(f"{folder} has another store; give `up` a new folder with --cluster")
    args.replicated = True
    member.etcd_program()
    # Members differ by address, as they do in production. Each cluster draws addresses of its own.
    drawn = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    hosts = [f"{known.stem if known else drawn}.{number}" for number in (1, 2, 3)]
    memory.store = folders.write(folder / "store", hosts, in_place=True)
    _hand_over_postgres(folder)
    nodes = []
    for number, host in enumerate(hosts, start=1):
        state_dir = str(folder / f"{ROLE}-etcd{number}")
        argv = [sys.executable, "-P", "-m", "ringserve", "store", ROLE]
        argv += [str(folder / "store" / host), "--state-dir", state_dir]
        nodes.append(Node(ROLE, f"etcd{number}", f"{host}:{folders.ETCD_PORT}", state_dir, argv))
    return nodes


def _hand_over_postgres(folder: Path) -> None:
    """Up to 0.10.0 the members ran PostgreSQL. The first loader converts their data."""
    for data in folder.glob("postgres-db*/data") if (folder / SETTINGS_FILE).exists() else ():
        make_folder(target := folder / "loader-loader" / OLD_STORE)
        data.rename(target / data.parent.name)
        sync_folder(target)


async def wait_for_quorum(url: str) -> None:
    hosts, stem = folders.read_url(url)
    explain_at = clock.now() + EXPLAIN_S
    with closing(Client(Credential(stem), hosts, folders.ETCD_PORT)) as etcd:
        while True:
            try:
                await asyncio.to_thread(etcd.ask, "kv/range", key=b"started")
                return
            except NoAnswerError as error:
                if clock.now() > explain_at:
                    explain_at = clock.now() + EXPLAIN_S
                    say(f"waiting for the store's members: {error}")
            await asyncio.sleep(POLL_S)
