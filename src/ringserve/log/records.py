"""The log's records, and the outline by which two logs are compared."""

import hashlib
from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise
from random import Random
from typing import Literal, NamedTuple, get_args

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ringserve.protocol.position import Position

Stream = Literal["log", "journal", "keys", "usage", "upgrade"]
"""The stream `log` is the store's own. Each term and each era begins with a record of it."""
STREAMS: tuple[Stream, ...] = get_args(Stream)
MAX_PAYLOAD_BYTES = 48 << 20
PAGE_BYTES = 1 << 20
"""A page or a commit ends with the record that takes it past this size."""
DIGEST_BYTES = 16
TERM_STEP = 1 << 32
"""Below this, a term's bits are random. So even a loader on an old disk repeats none."""

Indexes = tuple[int, ...]
"""One index for each of `STREAMS`."""
ZEROS: Indexes = (0,) * len(STREAMS)


class Record(Struct, frozen=True, array_like=True):
    index: int = 0
    term: int = 0
    era: int = 0
    stream: Stream = "log"
    payload: bytes = b""
    lasts: Indexes = ZEROS
    """Each stream's last record before this one. It shows an omission in a log with gaps."""
    floors: Indexes = ZEROS
    """Each stream's records before this index are obsolete, once this record is confirmed."""
    previous: bytes = b""
    """The digest of the record before."""
    digest: bytes = b""

    @property
    def position(self) -> Position:
        return Position(self.era, self.term, self.index, self.digest)

    @property
    def next_lasts(self) -> Indexes:
        return _raised(self.lasts, self.stream, self.index)

    def followed_by(
        self, term: int, stream: Stream, payload: bytes, release: int = 0, era: int = 0
    ) -> "Record":
        """The next record. `Record()` stands for the end of an empty log."""
        index = self.index + 1
        floors = _raised(self.floors, stream, min(release, index))
        era = max(era, self.era)
        record = Record(index, term, era, stream, payload, self.next_lasts, floors, self.digest)
        return replace(record, digest=record.true_digest())

    def true_digest(self) -> bytes:
        """What `digest` is unless the record is damaged."""
        return hashlib.sha256(_encode(replace(self, digest=b""))).digest()[:DIGEST_BYTES]

    def may_precede(self, record: "Record", floors: Indexes) -> bool:
        """Whether only records that are released under `floors` lie between the two."""
        if record.index == self.index + 1:
            return record.previous == self.digest
        streams = zip(self.next_lasts, record.lasts, floors, strict=True)
        gaps_are_released = all(
            ours == theirs or self.index < theirs < floor for ours, theirs, floor in streams
        )
        return record.index > self.index and gaps_are_released

    def row(self) -> "Row":
        return Row(self.index, self.stream, _encode(self))


class Row(Struct, frozen=True, array_like=True):
    """A record as it is stored and sent. On a node, `body` is encrypted."""

    index: int
    stream: Stream
    body: bytes

    def record(self) -> Record:
        return _decode(self.body)


class Latest(NamedTuple):
    """The latest log in a loader's reach."""

    rank: tuple[int, int, int] = (0, 0, 0)
    is_own: bool = True


class Outline:
    """A log's own records and its length, from which the term of every record follows."""

    def __init__(self, own: Iterable[Record] = (), last: int = 0) -> None:
        self.own = [Record(), *own]
        self.last = last

    def add(self, record: Record) -> None:
        self.last = record.index
        if record.stream == "log":
            self.own.append(record)

    def at(self, index: int) -> Record:
        """The last of the log's own records up to this index."""
        return self.own[bisect_right(self.own, index, key=lambda record: record.index) - 1]

    @property
    def rank(self) -> tuple[int, int, int]:
        """The later of two logs ranks higher."""
        return self.own[-1].era, self.own[-1].term, self.last

    def has(self, position: Position) -> bool:
        """Whether that record is in this log, or was until it was released."""
        return position.index <= self.last and self.at(position.index).term == position.term

    def lacks(self, position: Position) -> bool:
        """Whether a confirmed record is missing that no operator has declared lost."""
        return position.era >= self.own[-1].era and not self.has(position)

    def eras_after(self, index: int) -> list[int]:
        """Those with which later terms began, as one does that starts without its copies."""
        began = (r for old, r in pairwise(self.own) if r.term > old.term and r.era > old.era)
        return [record.era for record in began if record.index > index]

    def is_chained(self) -> bool:
        return all(before.index == record.lasts[0] for before, record in pairwise(self.own))

    def fits(self, record: Record) -> bool:
        own = self.at(record.index)
        return self.has(record.position) and (record.stream != "log" or record == own)

    def shared_with(self, other: "Outline") -> int:
        """The last index up to which both logs are the same."""
        ends = zip(self.own, other.own, self._ends(), other._ends(), strict=False)
        return max(min(end, other_end) for ours, theirs, end, other_end in ends if ours == theirs)

    def _ends(self) -> list[int]:
        return [*(record.index - 1 for record in self.own[1:]), self.last]


def omitted(
    page: Iterable[Record], after: int, floors: Indexes, only: Stream | None, end: Indexes = ZEROS
) -> int:
    """The index of a record that a page after that index lacks and no floor has released, or 0.

    The page is of all streams, or `only` one. `end` has the streams' last indexes, if it must reach
    those.
    """
    streams = [STREAMS.index(only)] if only else range(len(STREAMS))
    seen = [max(after, floor - 1) for floor in floors]
    for record in page:
        for at in streams:
            if record.lasts[at] > seen[at]:
                return record.lasts[at]
        at = STREAMS.index(record.stream)
        seen[at] = max(seen[at], record.index)
    return next((end[at] for at in streams if end[at] > seen[at]), 0)


def next_term(highest: int, chance: Random) -> int:
    return (highest // TERM_STEP + 1) * TERM_STEP + chance.randrange(TERM_STEP)


def next_era(least: int, *, by_consent: bool) -> int:
    """It is odd if `recover` begins it, so that every loader which finds it knows to halt."""
    return least + (least + by_consent) % 2


def is_by_consent(era: int) -> bool:
    return era % 2 == 1


def capped(last: int, ours: Indexes, theirs: Indexes) -> Indexes:
    """The higher floors, for a copy that ends at `last`. It always keeps its last record."""
    return tuple(min(last, max(pair)) for pair in zip(ours, theirs, strict=True))


def _raised(indexes: Indexes, stream: Stream, index: int) -> Indexes:
    at = STREAMS.index(stream)
    return (*indexes[:at], max(indexes[at], index), *indexes[at + 1 :])


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Record).decode
