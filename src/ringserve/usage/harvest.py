"""The agent's end of a record. `record` has the rules."""

import math
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import RANGE, Part
from ringserve.usage.record import DROPPED, DROPPED_CONFIRMED, NOWHERE, USED, Mapping, Marks

WINDOW = 2048
"""Entries looked at in one step, which bounds how long the agent's event loop is held."""
FIRST = NOWHERE + 1
END_BITS = np.uint64(0xFFFF_FFFF)


class Label(msgspec.Struct, frozen=True):
    ring: RingId
    layer: int
    version: int = 1


@dataclass(frozen=True)
class Sheaf:
    """Ranges taken from one record, and what to write there once the ledger has them."""

    harvest: "Harvest"
    part: Part
    slots: npt.NDArray[np.intp]
    marks: Marks
    dropped: int


class Harvest:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.mapping = Mapping(path)
        self.label = msgspec.msgpack.decode(self.mapping.label, type=Label)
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

    def take(self, window: int, began_before: float = math.inf) -> Sheaf | None:
        """What a window owes, less the running sessions that began since `began_before`.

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
        marks, slots = marks[owed], np.flatnonzero(owed) + window
        if not len(slots) and not newly_dropped:
            return None
        entries = mapping.entries.take(slots)
        ranges = np.empty(len(slots), RANGE)
        ranges["request"] = entries["request"].view("V16")[:, 0]
        for field in ("session", "tenant", "began", "start"):
            ranges[field] = entries[field]
        ranges["end"] = marks & END_BITS
        part = Part(self.label.ring, self.label.layer, ranges.tobytes(), newly_dropped)
        return Sheaf(self, part, slots, marks, dropped)

    def confirm(self, sheaf: Sheaf) -> None:
        # Safeguard: only what was reported is confirmed
        self.mapping.confirmed[sheaf.slots] = sheaf.marks
        if sheaf.part.dropped:
            self.mapping.header[DROPPED_CONFIRMED] = sheaf.dropped
