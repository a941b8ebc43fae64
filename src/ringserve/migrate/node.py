"""An agent's or gateway's part in the upgrade from 0.10.0 or earlier.

The node's old marks show whether the old store had lost commits, and a gateway's old log of
idempotency keys may have what the store lacks. The node offers both over a link of their own, until
a loader says that they are needed no more. `check` is the other end of that link.
"""

import asyncio
import logging
import shutil
import struct
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from ringserve.log import holder
from ringserve.migrate import assignment
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.redial import stay_with_loader
from ringserve.protocol.state_file import StateFile
from ringserve.system.files import write_durably

MARKS_FILE = "upgrade.json"
PAGE = 1000
SILENT_S = 15.0
LOG_FORMATS = {
    ".v1": struct.Struct("<16s16sQd?"),
    ".v2": struct.Struct("<16s16sQd?Q"),
    ".v3": struct.Struct("<16sQ16sdQQ"),
    ".v4": struct.Struct("<16sQ16sdQQi64x"),
}

Main = Callable[[asyncio.Event], Coroutine[Any, Any, None]]
log = logging.getLogger(__name__)


class OldMark(Struct, frozen=True):
    term: int
    journal: int
    keys: int = 0
    ledger: int = 0


class Shown(Struct, frozen=True):
    """The node's first message."""

    marks: list[OldMark]
    has_keys: bool


class Order(Struct, frozen=True):
    """The loader's messages. One that asks for nothing shows that it is still there."""

    send_page: bool = False
    is_done: bool = False


class LoggedKey(Struct, frozen=True, array_like=True):
    input_hash: bytes
    generation: int
    request: bytes
    at: float
    load_id: int = 0
    born: int = 0
    cached: int = -1


class Page(Struct, frozen=True):
    """An empty page ends the log."""

    keys: list[LoggedKey]


def upgrading(identity: Identity, state_dir: Path, main: Main) -> Main:
    """Convert the node's state folder now, and return `main` with the rest of the upgrade."""
    marks = _take_marks(state_dir, identity.cluster.id)
    if marks is None:
        return main

    async def with_upgrade(stop: asyncio.Event) -> None:
        async def converse(link: Link) -> None:
            await _offer(link, state_dir, marks)
            offering.cancel()

        offer = stay_with_loader(identity, "upgrade", converse, silent_s=SILENT_S)
        offering = asyncio.create_task(offer)
        try:
            await main(stop)
        finally:
            offering.cancel()

    return with_upgrade


def _take_marks(state_dir: Path, cluster_id: str) -> list[OldMark] | None:
    """The old assignment is a mark too, so note it before a new one takes its place."""
    state, old_file, marks = StateFile(state_dir, cluster_id), state_dir / "mark.json", []
    with suppress(OSError, ValueError, msgspec.DecodeError):
        marks = msgspec.json.decode((state_dir / MARKS_FILE).read_bytes(), type=list[OldMark])
    with suppress(OSError, ValueError, msgspec.DecodeError):
        marks.append(msgspec.json.decode(old_file.read_bytes(), type=OldMark))
    if known := assignment.read_old(state, state_dir, cluster_id):
        marks.append(OldMark(known.term, known.sequence))
    if not marks and not (state_dir / "keys").exists():
        return None
    if known or old_file.exists():
        try:
            if known:
                _set_later_state_aside(state_dir)
            write_durably(state_dir / MARKS_FILE, msgspec.json.encode([*dict.fromkeys(marks)]))
            old_file.unlink(missing_ok=True)
        except OSError as error:
            log.warning("cannot convert %s yet: %s", state_dir, error)
        else:
            if known:
                state.write(known)
    return marks


def _set_later_state_aside(state_dir: Path) -> None:
    """A node that has run an old release since it got these knows a log that was given up."""
    (state_dir / "head.json").unlink(missing_ok=True)
    if (copy := state_dir / holder.NAME).exists():
        shutil.rmtree(aside := copy.with_suffix(".outdated"), ignore_errors=True)
        copy.rename(aside)
        log.warning("this node's copy of the log is from an earlier upgrade, and is now %s", aside)


async def _offer(link: Link, state_dir: Path, marks: list[OldMark]) -> None:
    folder, decoder = state_dir / "keys", msgspec.msgpack.Decoder(Order)
    link.send(Shown(marks, await asyncio.to_thread(folder.exists)))
    pages = key_pages(folder)
    while not (order := await link.receive(decoder)).is_done:
        if order.send_page:
            try:
                link.send(await asyncio.to_thread(next, pages))
            except OSError as error:
                log.warning("cannot send the loader this node's idempotency keys: %s", error)
                await asyncio.sleep(SILENT_S)
                raise LinkError("the log of keys cannot be read") from error
    await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
    with suppress(OSError):
        await asyncio.to_thread((state_dir / MARKS_FILE).unlink)


def key_pages(folder: Path) -> Iterator[Page]:
    """The log has a file for each hour. A torn last entry was never answered under."""
    for path in sorted(folder.iterdir() if folder.exists() else (), reverse=True):
        if entry := LOG_FORMATS.get(path.suffix):
            with path.open("rb") as file:
                while count := len(data := file.read(PAGE * entry.size)) // entry.size:
                    rows = entry.iter_unpack(data[: count * entry.size])
                    yield Page([_key(path.suffix, *row) for row in rows])
    while True:
        yield Page([])


def _key(suffix: str, *fields: Any) -> LoggedKey:
    if suffix in (".v3", ".v4"):
        return LoggedKey(*fields)
    request, input_hash, generation, at, _, *load_id = fields
    return LoggedKey(input_hash, generation, request, at, *load_id)
