"""What a node remembers of how its logs were booked, for a ledger that has lost every copy.

- A late stretch keeps the date that it was given, so the period that lacked it goes on lacking it.
- A fact that a final report has had is not billed in a later period.

The store's log wins every disagreement. A receipt says only what that log has confirmed, and
matters only for a stretch that the ledger lacks. It opens no period, and dates nothing earlier.
A receipt that is lost or damaged leaves the ledger to date the stretch by itself.
"""

import zlib
from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from ringserve.protocol.usage import RANGE, Entry, Late, Receipt, Report
from ringserve.system.files import write_durably

MAX_LATE = 256
"""A run's newest late stretches. It has one for each period that closed while it caught up."""


class Receipts:
    def __init__(self, by_run: dict[int, Receipt]) -> None:
        self.by_run = by_run

    def note_late(self, new: Late) -> None:
        receipt = self.by_run.get(new.run, Receipt())
        kept = list(receipt.late)
        if kept and kept[-1].closed == new.closed and kept[-1].start <= new.start:
            last = kept.pop()  # All that lay between was dated no earlier either.
            new = replace(last, end=max(last.end, new.end))
        self.by_run[new.run] = replace(receipt, late=(*kept, new)[-MAX_LATE:])

    def note_export(self, until: float, booked: Mapping[int, int]) -> None:
        """`booked` must be the word of the ledger that has made the export."""
        for run, position in booked.items():
            receipt = self.by_run.get(run, Receipt())
            # A ledger that is behind the receipt has yet to need it.
            if until > receipt.exported_until and position >= max(1, receipt.exported_end):
                self.by_run[run] = replace(receipt, exported_until=until, exported_end=position)

    def keep_only(self, runs: Collection[int]) -> None:
        self.by_run = {run: each for run, each in self.by_run.items() if run in runs}

    def attach(self, report: Report) -> Report:
        receipt = self.by_run.get(report.run, Receipt())
        is_needed = report.start < max([receipt.exported_end, *(each.end for each in receipt.late)])
        return replace(report, receipt=receipt) if is_needed else report


def save(path: Path, by_run: dict[int, Receipt]) -> None:
    write_durably(path, zlib.compress(msgspec.msgpack.encode(by_run)))


def load(path: Path) -> dict[int, Receipt]:
    try:
        return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[int, Receipt])
    except (FileNotFoundError, NotADirectoryError, zlib.error, msgspec.DecodeError):
        return {}


def without_facts_before(entry: Entry, until: float) -> Entry:
    """Leave out the facts of the requests and sessions that began before this time."""
    parts = []
    for part in entry.parts:
        ranges = np.frombuffer(part.ranges, RANGE)
        is_early = (ranges["began"] > 0) & (ranges["began"] < until)
        parts.append(replace(part, ranges=ranges[~is_early].tobytes()))
    deliveries = tuple(each for each in entry.deliveries if not 0 < each.began < until)
    return replace(entry, deliveries=deliveries, parts=tuple(parts))
