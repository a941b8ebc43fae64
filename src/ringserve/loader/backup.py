"""Sends an operator a copy of the store's SQLite files, while they are in use.

Each copy is one read transaction, so it is whole and holds up no writer. It gets a table `backup`,
by which a loader that opens it knows that later changes are missing.
"""

import asyncio
import os
import sqlite3
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import BinaryIO

import msgspec

from ringserve.protocol.link import Link
from ringserve.protocol.usage import Backup, Piece
from ringserve.system.sql import StoreError

PIECE_BYTES = 64 << 10
"""The command takes a message that is slow to arrive for silence, so each is small."""
UNCONFIRMED_PIECES = 64
PATIENCE_S = 60.0
DECODER = msgspec.msgpack.Decoder(Backup)


async def send_backup(link: Link, ledger: Path | None) -> None:
    if ledger is None:
        raise StoreError("it is in PostgreSQL, so copy it with pg_dump or the server's own backups")
    found = await asyncio.to_thread(sorted, ledger.parent.glob("*.sqlite"))
    # A file that was ever opened has a lock beside it. If it has gone, its copy fails.
    locks = await asyncio.to_thread(sorted, ledger.parent.glob("*.lock"))
    opened = (lock.with_suffix(".sqlite") for lock in locks if lock.stem in ("journal", "keys"))
    unconfirmed = 0
    for path in sorted({ledger, *found, *opened}):
        try:
            with await asyncio.to_thread(_copy, path) as copy:
                while data := await asyncio.to_thread(copy.read, PIECE_BYTES):
                    link.send(Piece(path.name, data))
                    if unconfirmed < UNCONFIRMED_PIECES:
                        unconfirmed += 1
                    else:
                        await link.receive(DECODER, PATIENCE_S, 4096)
        except (OSError, sqlite3.OperationalError) as error:
            raise StoreError(f"{path} cannot be copied beside itself: {error}") from error
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise StoreError(f"{path} is damaged ({error}); keep your earlier backups") from error
    for _ in range(unconfirmed):
        await link.receive(DECODER, PATIENCE_S, 4096)


def _copy(path: Path) -> BinaryIO:
    """The copy has no name once it is made, so that it goes with its reader."""
    for leftover in path.parent.glob("*.copying"):
        if leftover.stat().st_mtime < time.time() - PATIENCE_S:
            leftover.unlink()
    descriptor, name = tempfile.mkstemp(".copying", dir=path.parent)
    try:
        with (
            closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as source,
            closing(sqlite3.connect(name, isolation_level=None)) as copy,
        ):
            source.execute("SELECT 1 FROM sqlite_master")  # A copy would wait for a lock for ever.
            taken_at = time.time()
            source.backup(copy)
            copy.execute("PRAGMA journal_mode = OFF")
            _check(copy)
            copy.execute("CREATE TABLE IF NOT EXISTS backup (taken_at DOUBLE PRECISION)")
            copy.execute("INSERT INTO backup VALUES (?)", (taken_at,))
        return open(name, "rb")
    finally:
        os.close(descriptor)
        os.unlink(name)


def _check(copy: sqlite3.Connection) -> None:
    """SQLite copies pages without looking at them."""
    [(verdict,)] = copy.execute("PRAGMA integrity_check(1)")
    if verdict != "ok":
        raise sqlite3.DatabaseError(" ".join(verdict.split()))
