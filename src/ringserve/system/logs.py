"""A node's log: JSON lines on standard error.

A thread writes them, because a pipe that nobody reads, or a stalled disk, blocks its writer. Past
`MAX_WAITING` lines, new ones are dropped and counted. Prompts and keys are never logged.
"""

import json
import logging
import os
import queue
import threading
from contextlib import suppress
from datetime import UTC, datetime

FIELDS = ("generation", "ring", "stage", "request", "tenant")
"""What a log call may pass in `extra`."""
MAX_WAITING = 10_000
FLUSH_S = 1.0
STDERR = 2


class JsonLog(logging.Handler):
    """Never blocks whoever logs."""

    def __init__(self, role: str, node: str) -> None:
        super().__init__()
        self._node = {"role": role, "node": node}
        self._waiting: queue.SimpleQueue[str | threading.Event] = queue.SimpleQueue()
        self._dropped = 0
        threading.Thread(target=self._write, name="log", daemon=True).start()

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._node,
            "message": record.getMessage(),
            **{name: getattr(record, name) for name in FIELDS if hasattr(record, name)},
        }
        if record.exc_info:
            line["traceback"] = logging.Formatter().formatException(record.exc_info)
        if self._dropped:
            line["dropped_lines"] = self._dropped
        return json.dumps(line, default=str)

    def emit(self, record: logging.LogRecord) -> None:
        if self._waiting.qsize() >= MAX_WAITING:
            self._dropped += 1
            return
        try:
            self._waiting.put(self.format(record))
        except Exception:  # As in `logging`'s own handlers, a bad log call must stop no node.
            self.handleError(record)
        self._dropped = 0

    def flush(self) -> None:
        """Wait until all lines are written, but at most `FLUSH_S`."""
        self._waiting.put(written := threading.Event())
        written.wait(FLUSH_S)

    def _write(self) -> None:
        while True:
            line = self._waiting.get()
            if isinstance(line, threading.Event):
                line.set()
                continue
            # Not through `sys.stderr`, whose lock the interpreter needs in order to exit.
            data = f"{line}\n".encode()
            with suppress(OSError):
                while data:
                    data = data[os.write(STDERR, data) :]
