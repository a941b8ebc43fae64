"""Turns a journal in formats 1 to 6, which had tables of its own, into payloads of format 7."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import msgspec
from xxhash import xxh3_64_digest

from ringserve.log.records import PAGE_BYTES
from ringserve.migrate.journal.replay import Replay
from ringserve.migrate.tables import Tables
from ringserve.system.errors import RingserveError

_HEADER = bytes([7])
_LAST_FORMAT = 6
_Entry = dict[str, Any]


def payloads(old: Tables, unix_time: float) -> list[bytes]:
    """`old` has the tables `leader` and `journal`.

    The last payload is small. It only makes later terms begin above the old journal's last one.
    """
    [(version, term)] = old.execute("SELECT format, term FROM leader")
    if version > _LAST_FORMAT:
        raise RingserveError(f"the old journal has format {version}, which no release wrote")
    rows = old.execute("SELECT sequence, entry FROM journal ORDER BY sequence")
    entries = _of_format_6(rows) if version == _LAST_FORMAT else _of_earlier(rows, unix_time)
    after = rows[-1][0] if rows else 0
    pages: list[list[msgspec.Raw]] = []
    size = PAGE_BYTES
    for entry in entries:
        if size >= PAGE_BYTES:
            pages.append([])
            size = 0
        pages[-1].append(data := msgspec.Raw(msgspec.msgpack.encode(entry)))
        size, after = size + len(data), max(after, entry["sequence"])
    numbers = {"highest_generation": 0, "next_generation": 0, "forgiven_term": term}
    last = _entry(after + 1, unix_time, {"type": "NumbersRaised", **numbers})
    return [_HEADER + msgspec.msgpack.encode(page) for page in [*pages, [last]]]


def recovered_at(old: Tables) -> float:
    """When an operator last recovered the old store, or 0."""
    at = 0.0
    for sequence, data in old.rows("SELECT sequence, entry FROM journal ORDER BY sequence"):
        with _naming_damage(sequence):
            if (record := _decode(data)["record"])["type"] == "Recovery":
                at = record["at"]
    return at


def _entry(sequence: int, at: float, record: object) -> _Entry:
    return {"sequence": sequence, "at": at, "record": record}


@contextmanager
def _naming_damage(sequence: int) -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, KeyError, TypeError, AttributeError, UnicodeDecodeError) as error:
        raise RingserveError(
            f"entry {sequence} of the old journal is damaged ({error}); restore a copy of the "
            "journal, or move it away and run `ringserve recover`"
        ) from error


def _decode(data: bytes) -> _Entry:
    """An entry ends with the checksum of its other bytes. Formats 1 to 3 have none."""
    entry: _Entry = msgspec.msgpack.decode(data)
    if (checksum := entry.get("checksum")) and checksum != xxh3_64_digest(data[: -len(checksum)]):
        raise msgspec.DecodeError("its checksum is wrong")
    return entry


def _of_earlier(rows: Iterable[tuple[int, bytes]], unix_time: float) -> Iterator[_Entry]:
    """The new entries end at the old journal's last number, so that the nodes' marks still fit."""
    replay, last = Replay(), 0
    for sequence, data in rows:
        with _naming_damage(sequence):
            entry = _decode(data)
            replay.apply(entry["at"], entry["record"])
            last = entry["sequence"]
    news = replay.records(unix_time)
    for number, record in enumerate(news, max(1, last - len(news) + 1)):
        yield _entry(number, unix_time, record)


def _of_format_6(rows: Iterable[tuple[int, bytes]]) -> Iterator[_Entry]:
    """Its records are those of format 7, but for the ones about terms, counts and adoption."""
    adopted_places: dict[str, list[str]] = {}
    for sequence, data in rows:
        with _naming_damage(sequence):
            entry = _decode(data)
            record = entry["record"]
            if record["type"] == "Adopted":
                record |= {"type": "Imported", "tombstones": {}}
                adopted_places = dict(record["standing"].get("gateway_places", {}))
            elif record["type"] == "NodeJoined" and record["role"] == "gateway":
                place = [record["address"], record.get("source", "")]
                if record["address"] and adopted_places.pop(record["name"], None) == place:
                    record["stranger"] = False
            if record["type"] not in ("TermBegan", "Counted"):
                yield _entry(entry["sequence"], entry["at"], record)
