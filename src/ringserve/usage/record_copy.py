"""A copy of a record's owed entries on the host's disk, for when `/dev/shm` is lost with its agent.

- A thread of the agent writes it, so a stalled or full disk stops no stage. A store to a mapped
  file would: it faults after each writeback, and then waits for the file system.
- A stage wakes that thread as it records a batch, and awaits it briefly before the output leaves.
- The file is never synced. Each entry has a checksum in place of `confirmed`, so any mix of old
  and new pages is safe to read. Ranges only grow, so an old copy changes no count.
- A copy cannot show that it is up to date, so it closes no gap.
"""

import os
import threading
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from ringserve.protocol.usage import Part
from ringserve.usage import _record
from ringserve.usage.record import (
    ENTRY,
    HEADER_BYTES,
    IS_COPIED,
    USED,
    Label,
    Mapping,
    Marks,
    reopened,
)
from ringserve.usage.record_reader import WINDOW, RecordReader, parts_of

IDLE_S = 1.0
"""Entries that the agent has confirmed leave the copy of an idle record within this time."""
MAX_COPIED = 1 << 16
"""More entries are owed only while the log cannot be written either."""
BEHIND_S = 0.1
MIXER = np.uint64(0x9E3779B97F4A7C15)


class RecordCopy:
    def __init__(self, path: Path, reader: RecordReader) -> None:
        """It may block, and raises `OSError` if the file cannot be made."""
        self.path = path
        self._copies = np.zeros(0, ENTRY)
        self._map = Mapping(reopened(reader.mapping.fileno()))
        self._file = open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0)  # noqa: SIM115
        self._thread = threading.Thread(target=self._keep_up, daemon=True)
        label = zlib.compress(msgspec.msgpack.encode(reader.label))
        self._file.write(label[:HEADER_BYTES].ljust(HEADER_BYTES, b"\0"))

    def start(self) -> None:
        self._map.header[IS_COPIED] = 1
        try:
            self._thread.start()
        except RuntimeError:  # The process may have no more threads.
            self._map.header[IS_COPIED] = 0

    def _keep_up(self) -> None:
        with suppress(OSError):
            while self._map.header[IS_COPIED]:
                self.update(IDLE_S)
                if self._map.header[USED] > len(self._copies) == MAX_COPIED:
                    time.sleep(BEHIND_S)  # The stage waits for no such copy.
            self.update()
        _record.stop_copying(self._map.header)

    def update(self, idle_s: float = 0) -> None:
        """Copy what has changed. With an `idle_s`, go on until the record grows."""
        mapping = self._map
        if mapping.header[USED] > len(mapping.entries):
            mapping.remap()
        if (size := min(len(mapping.entries), MAX_COPIED)) != len(self._copies):
            self._copies = np.concatenate([self._copies, np.zeros(size - len(self._copies), ENTRY)])
        file = self._file.fileno()
        if not _record.copy(mapping.header, mapping.entries, self._copies, file, idle_s):
            self._copies["mark"] = 1  # No mark is so low, so all are written again.

    def close(self) -> None:
        """It may block."""
        _record.stop_copying(self._map.header)
        if self._thread.is_alive():
            self._thread.join()
        self._file.close()
        self._map.close()
        del self._map


def check_words(entries: npt.NDArray[np.void]) -> Marks:
    words = entries.view("<u8").reshape(-1, 8).T.copy()
    words[1] = 0
    sums = np.ones(len(entries), np.uint64)
    for word in words:
        sums = (sums ^ word) * MIXER
        sums ^= sums >> np.uint64(32)
    return sums


def left_in(path: Path) -> Iterator[tuple[Part, ...]]:
    """What is sound of a dead run's copy, in groups that each fit in one entry of the log."""
    data = path.read_bytes()
    try:
        label = msgspec.msgpack.decode(zlib.decompress(data[:HEADER_BYTES]), type=Label)
    except (zlib.error, msgspec.DecodeError):
        return
    body = data[HEADER_BYTES:]
    entries = np.frombuffer(body, ENTRY, len(body) // ENTRY.itemsize)
    entries = entries[(entries["mark"] > 1) & (entries["confirmed"] == check_words(entries))]
    for at in range(0, len(entries), WINDOW):
        some = entries[at : at + WINDOW]
        yield parts_of(label, some, some["mark"])
