"""Sends an operator a copy of the log's confirmed records, while commits go on."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec

from ringserve.log.errors import StoreError
from ringserve.log.reader import Reader
from ringserve.protocol.control import STATUS_S
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Backup, BackupPiece, Done, Failure, Progress

PIECE_BYTES = 64 << 10
"""The command takes a message that is slow to arrive for silence, so each is small."""
UNCONFIRMED_PIECES = 64
PATIENCE_S = 60.0
_NEXT = msgspec.msgpack.Decoder(Backup)


class Backups:
    """One copy is made at a time, in the loader's state folder."""

    def __init__(self, reader: Reader, state_dir: Path) -> None:
        self._reader = reader
        self._scratch = state_dir / "backing-up"
        self._turn = asyncio.Lock()

    async def send(self, link: Link) -> None:
        pulses = asyncio.create_task(_pulse(link))
        try:
            async with self._turn:
                try:
                    await self.clear()
                    await asyncio.to_thread(self._scratch.mkdir, 0o700)
                    await self._reader.back_up(self._scratch)
                    await asyncio.to_thread(_make_whole, self._scratch / "log.sqlite")
                    await _send_file(link, self._scratch / "log.sqlite")
                finally:
                    await self.clear()
        except (OSError, StoreError, sqlite3.Error) as error:
            link.send(Failure(f"the log cannot be copied to {self._scratch}: {error}"))
        else:
            link.send(Done())
        finally:
            pulses.cancel()

    async def clear(self) -> None:
        """Also for a loader that starts, since it may have been killed in a backup."""
        await asyncio.to_thread(shutil.rmtree, self._scratch, ignore_errors=True)


def _make_whole(path: Path) -> None:
    """Move the write-ahead log into the file, or raise. Closing tries too, but hides a failure."""
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")


async def _pulse(link: Link) -> None:
    while True:
        await asyncio.sleep(STATUS_S)
        link.send(Progress(""))


async def _send_file(link: Link, path: Path) -> None:
    unconfirmed = 0
    with await asyncio.to_thread(path.open, "rb") as file:
        while data := await asyncio.to_thread(file.read, PIECE_BYTES):
            link.send(BackupPiece(data))
            if unconfirmed < UNCONFIRMED_PIECES:
                unconfirmed += 1
            else:
                await link.receive(_NEXT, PATIENCE_S, 4096)
    for _ in range(unconfirmed):
        await link.receive(_NEXT, PATIENCE_S, 4096)
