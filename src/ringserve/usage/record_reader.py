"""The agent's end of a record. `record` has the rules."""

import math
import os
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from ringserve.protocol.usage import RANGE, Part
from ringserve.usage.record import (
    DROPPED,
    DROPPED_CONFIRMED,
    ENTRY,
    FIRST_BYTES,
    HEADER_BYTES,
    NOWHERE,
    USED,
    Label,
    Mapping,
    Marks,
    empty,
    reopened,
)
from ringserve.usage.roster import Roster

WINDOW = 2048
"""Entries looked at in one step, which bounds the size of an entry of the log."""
FIRST = NOWHERE + 1
CONFIRMED_AT = ENTRY["mark"].itemsize
END_BITS = np.uint64(0xFFFF_FFFF)


@dataclass(frozen=True)
class Ranges:
    """Ranges taken from one record, and what to write there once they are durable."""

    reader: "RecordReader"
    parts: tuple[Part, ...]
    """One for each placement."""
    slots: npt.NDArray[np.intp]
    marks: Marks
    dropped: int


class RecordReader:
    def __init__(self, path: Path, descriptor: int | None = None) -> None:
        """A record that has no name yet is opened by its `descriptor`."""
        self.path = path
        self.mapping = Mapping(path if descriptor is None else reopened(descriptor))
        self.label = self.mapping.label
        self._seen: dict[int, Marks] = {}
        """The marks of each window that owed something when it was last looked at."""

    @property
    def ever_used(self) -> bool:
        return self.mapping.header[USED] > 0

    def close(self) -> None:
        """Also unmap it. A traceback may hold on to this object until the next collection."""
        self.mapping.close()
        del self.mapping

    def windows(self) -> range:
        used = self.mapping.header[USED]
        if used > len(self.mapping.entries):
            self.mapping.remap()
        return range(FIRST, max(min(used, len(self.mapping.entries)), FIRST + 1), WINDOW)

    def unlogged(self, window: int, began_before: float = math.inf) -> Ranges | None:
        """A window's ranges that are not in the log, but for running sessions that are young.

        Stages are not told when a session ends, so one counts as running until its mark has stood
        still from one look to the next.
        """
        mapping = self.mapping
        marks = mapping.marks[window : window + WINDOW].copy()
        owed = marks != mapping.confirmed[window : window + WINDOW]
        dropped = mapping.header[DROPPED]
        newly_dropped = window == FIRST and dropped != mapping.header[DROPPED_CONFIRMED]
        seen = self._seen.pop(window, marks[:0])
        if not np.count_nonzero(owed) and not newly_dropped:
            return None
        self._seen[window] = marks
        due = mapping.entries["began"][window : window + WINDOW] < began_before
        due[: len(seen)] |= marks[: len(seen)] == seen
        owed &= due
        marks = marks[owed]
        slots = np.flatnonzero(owed) + window
        if not len(slots) and not newly_dropped:
            return None
        parts = parts_of(self.label, mapping.entries.take(slots), marks, dropped=newly_dropped)
        return Ranges(self, parts, slots, marks, dropped)

    def confirm(self, taken: Ranges) -> None:
        for slot, mark in zip(taken.slots.tolist(), taken.marks.tolist(), strict=True):
            self.mapping.write_word(HEADER_BYTES + slot * ENTRY.itemsize + CONFIRMED_AT, mark)
        if taken.parts[0].dropped:
            self.mapping.write_word(8 * DROPPED_CONFIRMED, taken.dropped)


def parts_of(
    label: Label, entries: npt.NDArray[np.void], marks: Marks, *, dropped: bool = False
) -> tuple[Part, ...]:
    """One for each placement."""
    ranges = np.empty(len(entries), RANGE)
    ranges["request"] = entries["request"].view("V16")[:, 0]
    for field in ("session", "tenant", "began", "start"):
        ranges[field] = entries[field]
    ranges["end"] = marks & END_BITS
    placements = entries["placement"]
    return tuple(
        Part(
            replace(label.ring, placement=placement),
            label.layer,
            ranges[placements == placement].tobytes(),
            dropped,
            label.version > 1,
        )
        for placement in sorted(set(placements.tolist())) or [0]
    )


def new_record(roster: Roster, label: Label) -> RecordReader:
    """Make an empty record for one writer, or raise `OSError`. It touches no disk."""
    name, descriptor = roster.new_file(FIRST_BYTES)
    try:
        os.pwrite(descriptor, empty(msgspec.msgpack.encode(replace(label, name=str(name)))), 0)
        return RecordReader(name, descriptor)
    finally:
        os.close(descriptor)
