"""`ringserve backup`: copy a running cluster's store into a new folder."""

import argparse
import asyncio
import os
import tempfile
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.client import PATIENCE_S, whoami
from ringserve.cli.terminal import show_result
from ringserve.cli.usage import DECODER, dial_ledger
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import Answer, Backup, Piece, Unanswerable
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, sync_folder


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="it must be new or empty")
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    folder = args.folder.expanduser().resolve()
    if folder.exists() and not folder.is_mount() and (not folder.is_dir() or any(folder.iterdir())):
        raise RingserveError(f"{folder} is not empty; name a new folder for each backup")
    if folder.is_mount():  # The finished copy is renamed into place.
        raise RingserveError(f"{folder} is a mount point; name a new folder inside it")
    identity = Identity(Cluster(args.cluster), "operator", whoami())
    make_folder(folder.parent)
    # The folder gets its name last, so that a backup which was cut short never passes for one.
    with tempfile.TemporaryDirectory(dir=folder.parent, prefix=f".{folder.name}.") as scratch:
        draft = Path(scratch, "draft")
        draft.mkdir(0o700)
        asyncio.run(_fetch(identity, draft))
        for path in draft.iterdir():
            with path.open("ab") as file:
                os.fsync(file.fileno())
        sync_folder(draft)
        draft.replace(folder)
    sync_folder(folder.parent)
    sizes = {path.name: path.stat().st_size for path in sorted(folder.iterdir())}
    done = f"Copied {', '.join(sizes)} to {folder}: {sum(sizes.values()):,} bytes."
    show_result(args.json, {"folder": str(folder), "files": sizes}, done)


async def _fetch(identity: Identity, folder: Path) -> None:
    link = await dial_ledger(identity)
    link.send(Backup())
    try:
        while not isinstance(reply := await link.receive(DECODER, PATIENCE_S), Answer):
            if isinstance(reply, Unanswerable):
                raise RingserveError(reply.reason)
            if isinstance(reply, Piece):
                link.send(Backup())
                _append(folder / reply.file, reply.data)
    finally:
        link.abort()


def _append(path: Path, data: bytes) -> None:
    with path.open("ab") as file:
        file.write(data)
