"""Reads a stopped member's Raft state from etcd's write-ahead log, and raises its term.

etcd answers no request without a quorum, so the files are the only source. Their format is the
same in every etcd 3: frames of an 8-byte length and a protobuf record, padded to 8 bytes. Each
record has a type, its data, and the running CRC-32C of all data so far.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from ringserve.log.etcd.start_rule import Disk

METADATA, ENTRY, HARD_STATE, CRC, SNAPSHOT = range(1, 6)
LENGTH_BITS = 56


class _Record(NamedTuple):
    kind: int
    crc: int
    data: bytes
    end: int
    """The offset after its frame."""


def read(folder: Path) -> Disk:
    """The log ends at the first torn or damaged record."""
    records: list[_Record] = []
    for path in reversed(_files(folder)):
        records[:0] = _records(path)
        if any(record.kind == ENTRY for record in records):
            break
    entry, (term, _, commit) = _last(records, ENTRY), _hard_state(records)
    snapshots = [_decode(record.data) for record in records if record.kind == SNAPSHOT]
    # A snapshot from the leader replaces the log. etcd ignores one that is past its commit index.
    ends = [(each.get(2, 0), each.get(1, 0)) for each in snapshots if each.get(1, 0) <= commit]
    last_entry = max([(entry.get(2, 0), entry.get(3, 0)), *ends])
    return Disk(_last(records, METADATA).get(1, 0), last_entry, term)


def raise_term(folder: Path, term: int) -> None:
    """Append the record that etcd writes when it votes for itself in that term."""
    from google_crc32c import extend

    records = list(_records(path := _files(folder)[-1]))
    data = _encode(term, _last(records, METADATA)[1], _hard_state(records)[2])
    record = _encode(HARD_STATE, extend(records[-1].crc, data), data)
    padding = -len(record) % 8
    length = len(record) | (padding and (0x80 | padding) << LENGTH_BITS)
    with path.open("r+b") as file:
        file.truncate(file.seek(records[-1].end))
        file.write(length.to_bytes(8, "little") + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _files(folder: Path) -> list[Path]:
    return sorted(folder.glob("member/wal/*.wal"))


def _records(path: Path) -> Iterator[_Record]:
    from google_crc32c import extend

    with path.open("rb") as file:
        os.fsync(file.fileno())  # What a killed etcd left unsynced must not vanish once counted.
        crc, size = 0, path.stat().st_size
        while frame := int.from_bytes(file.read(8), "little"):
            padding, length = divmod(frame, 1 << LENGTH_BITS)
            try:
                fields = _decode(file.read(min(length, size)))
                data = fields.get(3, b"")
                crc = fields.get(2, 0) if fields[1] == CRC else extend(crc, data)
            except (IndexError, KeyError, TypeError):
                return
            if crc != fields.get(2, 0) or (end := file.seek(padding & 7, os.SEEK_CUR)) > size:
                return
            yield _Record(fields[1], crc, data, end)


def _last(records: list[_Record], kind: int) -> dict[int, Any]:
    return next((_decode(each.data) for each in reversed(records) if each.kind == kind), {})


def _hard_state(records: list[_Record]) -> list[int]:
    """The term, the vote and the commit index."""
    fields = _last(records, HARD_STATE)
    return [fields.get(number, 0) for number in (1, 2, 3)]


def _decode(message: bytes) -> dict[int, Any]:
    """A protobuf message of integers and byte strings, by field number."""
    fields: dict[int, Any] = {}
    at = 0
    while at < len(message):
        number, is_bytes = message[at] >> 3, message[at] & 7
        value = shift = 0
        while message[at := at + 1] & 0x80:
            value, shift = value | (message[at] & 0x7F) << shift, shift + 7
        value, at = value | message[at] << shift, at + 1
        fields[number] = message[at : (at := at + value)] if is_bytes else value
    return fields


def _encode(*values: int | bytes) -> bytes:
    """A protobuf message whose fields are numbered from 1."""
    message = bytearray()
    for number, value in enumerate(values, start=1):
        tag, rest, data = (2, len(value), value) if isinstance(value, bytes) else (0, value, b"")
        message.append(number << 3 | tag)
        while rest > 0x7F:
            message.append(rest & 0x7F | 0x80)
            rest >>= 7
        message += bytes([rest]) + data
    return bytes(message)
