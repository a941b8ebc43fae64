"""What each member finds on its own disk, and tells the others through etcd.

Patroni only reads, so it never learns that a disk takes no writes. And it reports a data folder
that it cannot read as it does an empty one.
"""

import os
import queue
import shutil
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

from msgspec import Struct, json
from msgspec.structs import replace

from ringserve.loader.replicated import etcd, old_primary
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT

PROBE_S = 1.0
REPORT_LASTS_S = 8
LEAST_FREE_BYTES = 16 << 20
"""PostgreSQL needs this much for the next file of its log."""
KEYS = "/disks/"


class Health(IntEnum):
    FAILED = 0
    NEARLY_FULL = 1
    SOUND = 2


class Report(Struct, frozen=True):
    """The defaults stand for a member that says nothing."""

    health: Health = Health.FAILED
    is_empty: bool = False
    """Or it is known to have less than another member."""
    joined_at: tuple[int, int] | None = None
    """The primary's timeline and end of log, once `server` had started. Its disk may be an old
    one, and lack what it had confirmed up to there, but it has all that it confirmed since."""
    server: str | None = None
    """See `server_of`."""

    @property
    def predates_joins(self) -> bool:
        """Its process is of 0.9.0. Members restart in turn, so an upgrade passes through that."""
        return self.health != Health.FAILED and self.server is None


def server_of(pid_file: str) -> str:
    """What tells one start of PostgreSQL from the next: its process, folder and time."""
    return " ".join(pid_file.splitlines()[:3])


def reports(asker: Asker, hosts: Sequence[str]) -> Mapping[str, Report]:
    said = etcd.read(asker, hosts, KEYS).items()
    return defaultdict(Report, {host: json.decode(text, type=Report) for host, text in said})


def publish(asker: Asker, host: str, hosts: Sequence[str], report: Report) -> None:
    etcd.put(asker, hosts, KEYS + host, json.encode(report).decode(), REPORT_LASTS_S)


def look(state_dir: Path) -> Report:
    """Raises if the folder cannot be written or read."""
    with tempfile.TemporaryFile(dir=state_dir, buffering=0) as file:
        file.write(os.urandom(4096))
        os.fsync(file.fileno())
    has_room = shutil.disk_usage(state_dir).free >= LEAST_FREE_BYTES
    is_empty = "data" not in os.listdir(state_dir) or not os.listdir(state_dir / "data")
    server = ""
    with suppress(FileNotFoundError):
        server = server_of((state_dir / "data" / "postmaster.pid").read_text(errors="replace"))
    return Report(Health.SOUND if has_room else Health.NEARLY_FULL, is_empty, server=server)


def primary_place(asker: Asker, hosts: Sequence[str]) -> tuple[int, int] | None:
    with suppress(NoAnswerError, KeyError):
        said = asker.ask(old_primary.read_keys(asker, hosts)["leader"], PATRONI_PORT, "/patroni")
        if said["role"] == "primary":  # One that only has the lock is not promoted yet.
            return said["timeline"], said["xlog"]["location"]
    return None


def probe(asker: Asker, host: str, hosts: Sequence[str], state_dir: Path) -> threading.Event:
    """The event is set whenever the disk is found sound. A stalled disk blocks only one thread."""
    written = threading.Event()
    found = queue.Queue[Report](1)

    def keep_looking() -> NoReturn:
        while True:
            with suppress(OSError, queue.Full):
                if (report := look(state_dir)).health == Health.SOUND:
                    written.set()
                found.put_nowait(report)
            time.sleep(PROBE_S)

    def keep_telling() -> NoReturn:
        joined_at = server = None
        while True:
            report = found.get()
            if report.server != server:
                joined_at, server = None, report.server
            joined_at = joined_at or primary_place(asker, hosts)
            with suppress(NoAnswerError):
                publish(asker, host, hosts, replace(report, joined_at=joined_at))

    for job in keep_looking, keep_telling:
        threading.Thread(target=job, daemon=True).start()
    return written
