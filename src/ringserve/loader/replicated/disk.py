"""Whether a member's disk still takes writes. Patroni never tests that, since it only reads."""

import os
import shutil
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

PROBE_S = 1.0
LEAST_FREE_BYTES = 16 << 20
"""PostgreSQL needs this much for the next file of its log."""


def probe(folder: Path) -> threading.Event:
    """The event is set after each write that succeeds. A stalled disk blocks only one thread."""
    written = threading.Event()

    def keep_writing() -> None:
        while True:
            with suppress(OSError), tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                file.write(os.urandom(4096))
                os.fsync(file.fileno())
                if shutil.disk_usage(folder).free >= LEAST_FREE_BYTES:
                    written.set()
            time.sleep(PROBE_S)

    threading.Thread(target=keep_writing, daemon=True).start()
    return written
