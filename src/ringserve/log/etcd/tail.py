"""What etcd holds of the log: its head, and the commits that two loaders have yet to sync.

Every change is one transaction that replaces the head, if that is still what its writer last saw.
Taking the lead is such a change too, so no clock or lease decides who may write.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ringserve.log.records import Outline, Record
from ringserve.protocol.position import Position

FORMAT = 1
PART_BYTES = 1 << 20
"""etcd refuses a request of over 1.5 MiB."""
MAX_TAIL_BYTES = 1 << 30
"""Past this, keys and usage are refused. The journal goes on."""
KEY_BYTES = 256
"""What etcd needs for a commit's key. With half-empty pages, the tail stays within its quota."""

_RECORDS = msgspec.msgpack.Decoder(list[Record])


class Point(Struct, frozen=True, order=True):
    """The end of a commit."""

    position: Position
    written: int = 0
    """The size of all commits so far."""


class Head(Struct, frozen=True):
    format: int
    cluster_id: str
    end: Point
    base: Point
    """etcd has every commit after this one."""
    beat: int = 0
    """Every change raises it, which shows the standbys that the leader lives."""
    holder: str = ""
    """The leader's name. It is empty if the lead is free, or on offer."""
    awaits_upgrade: bool = False
    """Until the log has a journal, only a loader with an earlier release's store may lead."""

    @property
    def tail_bytes(self) -> int:
        """The room that the tail takes in etcd, at about the most."""
        records = self.end.position.index - self.base.position.index
        return self.end.written - self.base.written + KEY_BYTES * records


class Change(Struct, frozen=True):
    """One transaction."""

    head: Head
    puts: dict[bytes, bytes] = {}
    deletes: tuple[bytes, bytes] | None = None
    """A range of keys."""


def key(index: int) -> bytes:
    """The prefix of the commit that ends at this index."""
    return b"tail/%020d" % index


END = key(2**63)


def split(records: Sequence[Record]) -> list[bytes]:
    data = msgspec.msgpack.encode(records)
    return [data[at : at + PART_BYTES] for at in range(0, len(data), PART_BYTES)]


def join(parts: Iterable[bytes]) -> list[Record]:
    return _RECORDS.decode(b"".join(parts))


def beat(head: Head, holder: str) -> Change:
    return Change(replace(head, beat=head.beat + 1, holder=holder))


def commit(
    head: Head, records: Sequence[Record], *, is_converting: bool = False
) -> Iterator[Change]:
    """A large commit takes several transactions. The last one moves the end, and confirms it."""
    parts, last = split(records), records[-1]
    for number, part in enumerate(parts, start=1):
        head = replace(head, beat=head.beat + 1)
        if number == len(parts):
            end = Point(last.position, head.end.written + sum(map(len, parts)))
            has_journal = not is_converting and any(
                record.stream == "journal" for record in records
            )
            head = replace(head, end=end, awaits_upgrade=head.awaits_upgrade and not has_journal)
        yield Change(head, {key(last.index) + b"/%03d/%03d" % (number, len(parts)): part})


def commits(pairs: Iterable[tuple[bytes, bytes]]) -> Iterator[list[Record]]:
    """The whole commits among etcd's keys and values, which come in order."""
    parts: list[bytes] = []
    for name, value in pairs:
        number, count = map(int, name.split(b"/")[2:])
        parts[number - 1 :] = [value]
        if number == count == len(parts):
            yield join(parts)


def claim(head: Head, name: str) -> Change:
    """Take the lead, and drop any parts of a commit that the last leader left unfinished."""
    return replace(beat(head, name), deletes=(key(head.end.position.index + 1), END))


def new(cluster_id: str, end: Position, holder: str = "") -> Head:
    return Head(FORMAT, cluster_id, Point(end), Point(end), holder=holder)


def restart(old: Head | None, head: Head, first: Record) -> Iterator[Change]:
    """Drop whatever etcd has, and continue from `head` with the first record of a new era."""
    if old:
        yield Change(replace(old, beat=old.beat + 1, base=old.end), deletes=(key(0), END))
    yield from commit(head, [first])


def synced_by_another(outline: Outline, reports: Iterable[Point]) -> Point | None:
    """The last commit that two loaders have: the leader, and the furthest standby."""
    return max((point for point in reports if outline.has(point.position)), default=None)


def trim(head: Head, synced: Point) -> Change:
    base = max(head.base, synced)
    deletes = key(0), key(base.position.index + 1)
    return Change(replace(head, beat=head.beat + 1, base=base), deletes=deletes)


def next_step(own: Position, head: Head) -> Literal["none", "tail", "peer", "diverged"]:
    """How a copy that ends at `own` catches up."""
    base, end = head.base.position, head.end.position
    if own == end:
        return "none"
    if own.index >= end.index:
        return "diverged"
    return "tail" if own.index >= base.index else "peer"
