"""Writes a line of JSON for each request, on a thread, so that a stalled disk delays no stream."""

import logging
import os
import stat
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Protocol

from msgspec.json import Encoder

from ringserve.gateway.explain.entry import Entry
from ringserve.system.worker import Worker

FILE_NAME = "access.jsonl"
MAX_BYTES = 128 << 20
"""A longer file is renamed to end in `.1`, in place of the one before."""
MAX_WAITING = 20_000
_INHERITED = {Path("/dev/stdout"): 1, Path("/dev/stderr"): 2}
"""These cannot be opened again if they are a socket, as under systemd, or another user's pipe."""

log = logging.getLogger(__name__)
_open: Callable[[str, int], int] = partial(os.open, mode=0o640)


class Tracing(Protocol):
    def add(self, entry: Entry, line: dict[str, object]) -> str | None:
        """Return the id of the request's trace."""

    def close(self) -> None: ...


class AccessLog:
    def __init__(self, path: Path, tracing: Tracing | None = None) -> None:
        self._path = path
        self._tracing = tracing
        self._waiting: list[Entry] = []
        self._dropped = 0
        self._problem = ""
        self._worker = Worker(lambda: None)
        self._writing: Future[None] | None = None

    def check(self) -> None:
        """Raise `OSError` now if the file cannot be written."""
        self._append(b"")

    def add(self, entry: Entry) -> None:
        if len(self._waiting) < MAX_WAITING:
            self._waiting.append(entry)
        else:
            self._dropped += 1

    def tick(self) -> None:
        """Hand over many lines at once, since waking a thread costs more than a line."""
        if self._waiting and (self._writing is None or self._writing.done()):
            self._hand_over()

    async def close(self) -> None:
        self._hand_over()
        await self._worker.call(self._tracing.close if self._tracing else lambda: None)

    def _hand_over(self) -> None:
        if self._dropped:
            log.warning("the access log fell behind, and lacks %d requests", self._dropped)
        self._writing = self._worker.submit(partial(self._write, self._waiting))
        self._writing.add_done_callback(Future.result)  # A callback's exception is logged.
        self._waiting, self._dropped = [], 0

    def _write(self, entries: list[Entry]) -> None:
        lines = [entry.line() for entry in entries]
        if self._tracing:
            for entry, line in zip(entries, lines, strict=True):
                line["trace_id"] = self._tracing.add(entry, line)
        problem = ""
        try:
            self._append(Encoder().encode_lines(lines))
        except OSError as error:
            problem = str(error)
        if problem and problem != self._problem:
            log.warning("the access log cannot be written: %s", problem)
        self._problem = problem

    def _append(self, data: bytes) -> None:
        if descriptor := _INHERITED.get(self._path):
            with open(descriptor, "wb", closefd=False) as file:
                file.write(data)
            return
        # Opened each time, so that the operator's own tools may move the file too.
        with open(self._path, "ab", buffering=0, opener=_open) as raw:
            size = os.fstat(raw.fileno()).st_size
            try:
                while data:
                    data = data[raw.write(data) :]
            except OSError:
                with suppress(OSError):
                    raw.truncate(size)  # Half a line would spoil the next one too.
                raise
        facts = self._path.lstat()
        if stat.S_ISREG(facts.st_mode) and facts.st_size > MAX_BYTES:
            self._path.replace(f"{self._path}.1")
