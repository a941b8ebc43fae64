"""A second record of the batches that have left a ring's last stage, on another host than that.

The agent's event loop writes it, so it is in memory, where no disk can hold a token up. It has a
name there, so that it outlives the agent, as a stage's own record does.
"""

import logging
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from ringserve.rows import ENTRY, PROBE
from ringserve.usage import record
from ringserve.usage.record import Label

PREFIX = "ringserve-returned"
MAX_WAITING_BYTES = 16 << 20
"""Of batches that wait for the record to open. Past that, the ring goes on without one."""

log = logging.getLogger(__name__)


class Returns:
    def __init__(self, memory: Path, run: int, label: Label, watch: Callable[[Path], None]) -> None:
        self.path: Path | None = None
        self._name = new_name(memory, run)
        self._label = label
        self._watch = watch
        self._record: record.Record | None = None
        self._waiting: list[bytes] = []
        self._waited_bytes = 0

    def add(self, tables: Iterable[bytes]) -> None:
        """No batch may be left out, or the record would give a session a later start."""
        if self._record is None:
            if self._waited_bytes > MAX_WAITING_BYTES:
                return
            # Probes and trials are not counted, so they leave no file for a later agent to remove.
            new = list(filter(_has_clients, tables))
            self._waiting += new
            if not self._waiting:
                return
            try:
                self._record = self._open()
            except OSError as error:
                if not self._waited_bytes:
                    log.warning("no second record of usage can be made yet: %s", str(error))
                self._waited_bytes += sum(map(len, new))
                return
            self.path = self._name
            self._watch(self.path)
            tables, self._waiting = self._waiting, []
        for table in tables:
            self._record.add(np.frombuffer(table, ENTRY))

    def _open(self) -> record.Record:
        create(self._name, self._label)
        try:
            return record.Record(self._name)
        except OSError:
            self._name.unlink()
            raise


def new_name(memory: Path, run: int) -> Path:
    """For a record in memory, which the next run takes as it does one on the disk."""
    return memory / f"{PREFIX}-{run}-{os.urandom(8).hex()}"


def create(path: Path, label: Label) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with open(descriptor, "wb") as file:
            file.write(record.empty(msgspec.msgpack.encode(label)))
    except OSError:
        path.unlink()
        raise


def _has_clients(table: bytes) -> bool:
    return not (np.frombuffer(table, ENTRY)["flags"] & PROBE).all()


def left_by(memory: Path, run: int) -> Iterator[Path]:
    """Any user may make a file there."""
    found = sorted(memory.glob(f"{PREFIX}-{run}-*"))
    return (path for path in found if path.lstat().st_uid == os.geteuid())
