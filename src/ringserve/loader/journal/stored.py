"""The journal as bytes: its payloads in the log, and the files that a loader keeps beside that.

The functions that take a folder block.
"""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import asdict
from xxhash import xxh3_64_digest, xxh3_64_hexdigest

from ringserve.loader.journal.records import KEY_OF_FORGET, ChangeBegan, Entry, Noted
from ringserve.loader.journal.state import State
from ringserve.log import reserve
from ringserve.protocol.operator import Event
from ringserve.protocol.position import Position
from ringserve.system.errors import RingserveError, StoreError
from ringserve.system.files import sync_folder, write_durably

FORMAT = 7
"""A payload's first byte. See `migrate.journal` for earlier formats."""
UNFINISHED = bytes([107])
"""The journal's first payload while an earlier release's journal is being converted. The
conversion's last record releases it. Release 0.14.0 takes it for a newer format, and stops."""
SNAPSHOT_FORMAT = 20
"""Raise this with any change to `State`. A snapshot in another format is ignored."""
SNAPSHOT, PENDING = "journal.snapshot", "pending.json"
CHECKSUM_BYTES = 8
_ENTRIES = msgspec.msgpack.Decoder(list[Entry])


class Snapshot(msgspec.Struct):
    """The state after one record of the log. It is only a cache."""

    format: int
    position: Position
    state: msgspec.Raw


def encode(entries: tuple[Entry, ...]) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(entries)


def decode(payload: bytes) -> list[Entry]:
    if payload[0] != FORMAT:
        raise RingserveError(
            f"the journal has format {payload[0]}, and this release reads up to {FORMAT}; "
            "upgrade ringserve"
        )
    return _ENTRIES.decode(memoryview(payload)[1:])


def write_snapshot(folder: Path, position: Position, state: bytes) -> None:
    data = msgspec.msgpack.encode(Snapshot(SNAPSHOT_FORMAT, position, msgspec.Raw(state)))
    with suppress(OSError):
        write_durably(folder / SNAPSHOT, data + xxh3_64_digest(data))


def read_snapshot(folder: Path) -> tuple[Position, State]:
    """With no sound file, the state before the log's first record."""
    with suppress(OSError, msgspec.DecodeError):
        whole = (folder / SNAPSHOT).read_bytes()
        data, checksum = whole[:-CHECKSUM_BYTES], whole[-CHECKSUM_BYTES:]
        found = msgspec.msgpack.decode(data, type=Snapshot)
        if xxh3_64_digest(data) == checksum and found.format == SNAPSHOT_FORMAT:
            return found.position, msgspec.msgpack.decode(found.state, type=State)
    return Position(), State()


def pending_of(entries: tuple[Entry, ...], pending: list[Event]) -> list[Event]:
    """The new unloads and forgets in a commit of a loader whose log has not started."""
    events = []
    for entry in entries:
        record = entry.record
        if isinstance(record, Noted) and record.event.action in (
            "unload",
            "forget",
        ):
            events.append(record.event)
        elif isinstance(record, ChangeBegan) and record.forgets:
            events.append(Event(entry.at, KEY_OF_FORGET, detail=str(record.change_id)))
    return [event for event in events if event not in pending]


class _Checked(Event, frozen=True):
    """Releases up to 0.14.0 write no checksum, and ignore one."""

    checksum: str = ""

    @classmethod
    def of(cls, event: Event) -> "_Checked":
        return cls(**asdict(event), checksum=xxh3_64_hexdigest(msgspec.json.encode(event)))

    def event(self) -> Event:
        event = msgspec.convert(asdict(self), Event)
        if self.checksum and self != self.of(event):
            raise msgspec.DecodeError("it fails its checksum")
        return event


def read_pending(folder: Path) -> list[Event]:
    try:
        found = msgspec.json.decode((folder / PENDING).read_bytes(), type=list[_Checked])
        return [each.event() for each in found]
    except FileNotFoundError:
        return []
    except OSError as error:
        raise StoreError(f"cannot read {folder / PENDING}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RingserveError(
            f"cannot read {folder / PENDING} ({error}); remove it, and repeat any `unload` that "
            "said it had no copy yet"
        ) from error


def write_pending(folder: Path, events: list[Event]) -> None:
    data = msgspec.json.encode(list(map(_Checked.of, events)))
    with reserve.lending(folder / "log.reserve", len(data)):
        write_durably(folder / PENDING, data)


def clear_beside(folder: Path, name: str) -> None:
    """A file that cannot be removed is taken again by the next leader."""
    with suppress(OSError):
        (folder / name).unlink()
        sync_folder(folder)
