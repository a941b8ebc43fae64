"""A second record of the batches that have left a ring's last stage, on another host than that."""

import logging
from collections.abc import Callable, Iterable

import numpy as np

from ringserve.rows import ENTRY, PROBE
from ringserve.usage import record
from ringserve.usage.record_reader import RecordReader

MAX_WAITING_BYTES = 16 << 20
"""Of batches that wait for the record to open. Past that, the ring goes on without one."""

log = logging.getLogger(__name__)


class Returns:
    def __init__(self, new_record: Callable[[], RecordReader]) -> None:
        self.reader: RecordReader | None = None
        self._new_record = new_record
        self._record: record.Record | None = None
        self._waiting: list[bytes] = []
        self._waited_bytes = 0

    def add(self, tables: Iterable[bytes]) -> None:
        """Record these batches. Skipping one would give a session too late a start."""
        if self._record is None:
            if self._waited_bytes > MAX_WAITING_BYTES:
                return
            new = list(filter(_has_clients, tables))
            self._waiting += new
            if not self._waiting:
                return
            try:
                self.reader = self.reader or self._new_record()
                self._record = record.Record(record.reopened(self.reader.mapping.fileno()))
            except OSError as error:
                if not self._waited_bytes:
                    log.warning("no second record of usage can be made yet: %s", str(error))
                self._waited_bytes += sum(map(len, new))
                return
            tables, self._waiting = self._waiting, []
        for table in tables:
            self._record.add(np.frombuffer(table, ENTRY))


def _has_clients(table: bytes) -> bool:
    return not (np.frombuffer(table, ENTRY)["flags"] & PROBE).all()
