"""`ringserve backup`: copy a running cluster's log into a new folder."""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import show_result
from ringserve.client.link import PATIENCE_S
from ringserve.log.restore import BACKUP
from ringserve.protocol.operator import Backup, BackupPiece, Done, Failure, Progress
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, sync_folder, write_durably

_DECODER = msgspec.msgpack.Decoder(BackupPiece | Progress | Done | Failure)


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
    client = Client(args.cluster)
    make_folder(folder.parent)
    # The folder gets its name last, so that a backup which was cut short never passes for one.
    with tempfile.TemporaryDirectory(dir=folder.parent, prefix=f".{folder.name}.") as scratch:
        draft = Path(scratch, "draft")
        draft.mkdir(0o700)
        about = {"cluster_id": client.cluster.id, "taken_at": time.time()}
        (draft / "log.sqlite").touch(0o600)
        with (draft / "log.sqlite").open("wb") as file:
            asyncio.run(_fetch(client, file))
            file.flush()
            os.fsync(file.fileno())
        write_durably(draft / BACKUP, msgspec.json.encode(about))
        draft.replace(folder)
    sync_folder(folder.parent)
    sizes = {path.name: path.stat().st_size for path in sorted(folder.iterdir())}
    done = f"Copied {', '.join(sizes)} to {folder}: {sum(sizes.values()):,} bytes."
    show_result(args.json, {"folder": str(folder), "files": sizes}, done)


async def _fetch(client: Client, file: BinaryIO) -> None:
    link = await client.connect(clock.now() + PATIENCE_S)
    link.send(Backup())
    try:
        while not isinstance(reply := await link.receive(_DECODER, PATIENCE_S), Done):
            if isinstance(reply, Failure):
                raise RingserveError(reply.message)
            if isinstance(reply, BackupPiece):
                link.send(Backup())
                file.write(reply.data)
    finally:
        link.abort()
