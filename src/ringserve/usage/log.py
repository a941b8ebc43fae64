"""A node's usage logs on its disk: one folder for each run, in segments named by their offsets.

- A run writes only its own log. So a folder that was put back from an old copy cannot give other
  entries for a position that the ledger has booked.
- An entry is written at once, so a killed process loses none. It is sent only once it is synced.
- The next run closes the earlier ones. It calls them whole only if it shares their page cache,
  because a power loss or a copy may have taken rows from their records.
- On a full disk entries wait in memory, from where they still reach the ledger.
- Entries stay after they are booked, so that a ledger which is lost can read them again.
"""

import asyncio
import hashlib
import os
import re
import shutil
import struct
import time
import zlib
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from ringserve.errors import RingserveError
from ringserve.files import make_folder
from ringserve.protocol.usage import Closed, Entry, Report
from ringserve.rows import tenant_id

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
DAY_S = 86_400
KEPT_DAYS = 35
KEPT_GIB = 24
"""Or a quarter of the file system, if that is less."""
SEGMENT_BYTES = 4 << 20
REPORT_BYTES = 512 << 10
"""More than the largest entry."""
MAX_UNWRITTEN_BYTES = 16 << 20
RUN_FOLDER = re.compile(r"\d{10}-\d+(\.\w+)?")
"""Its place in order, its run, and until it is closed, the page cache that it was written in."""
LENGTH = struct.Struct("<I")
FORMAT_1_STATE = struct.Struct("<40x?36s")
"""Whether the agent synced its records as it stopped, and its `page_cache_id`."""


@dataclass
class _Segment:
    run: int
    start: int
    end: int
    path: Path
    written_at: float


def pack(entry: Entry) -> bytes:
    """A small window is quick to set up, which is most of the cost of an outcome."""
    return zlib.compress(msgspec.msgpack.encode(entry), 1, 15 if entry.parts else 9)


def page_cache_id(folder: Path) -> bytes:
    """Changes with each boot, and when the folder's ext4 or XFS volume is mounted afresh.

    A mount's own id will not do: a service in a sandbox gets new ones at every start.
    """
    device = folder.stat().st_dev
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    mounts = [entry.stat().st_ino for entry in Path("/sys/fs").glob(f"*/{name}")]
    return hashlib.blake2b(BOOT_ID.read_bytes() + repr(mounts).encode(), digest_size=36).digest()


class Log:
    def __init__(self, folder: Path, host: str, run: int) -> None:
        self._run = run
        self._kept_s = _setting("RINGSERVE_USAGE_LOG_DAYS", KEPT_DAYS) * DAY_S
        self._kept_bytes = _setting("RINGSERVE_USAGE_LOG_GIB", KEPT_GIB) * 2**30
        self._segments: list[_Segment] = []
        self._file: int | None = None
        self._opened_at = 0.0
        self._unwritten = bytearray()
        self._unsynced: list[Path] = []
        """What must be durable before any entry of the present segment counts as such."""
        self.end = 0
        self.synced = 0
        self._sendable = 0
        self.ends: dict[int, int] = {}
        """The length of each earlier run's log, oldest first."""
        self.unclosed: dict[Path, Closed] = {}
        self._stamp = "unknown"
        with suppress(OSError):
            make_folder(folder)
            self._kept_bytes = min(self._kept_bytes, shutil.disk_usage(folder).total / 4)
            # Safeguard: a power loss is noticed
            self._stamp = page_cache_id(folder).hex()[:16]
            # Safeguard: a copied folder is noticed
            self._stamp += f"{_anchor_ns(folder):x}"
        with suppress(OSError, struct.error):  # See `format_1`.
            state = folder.with_name("state")
            synced, page_cache = FORMAT_1_STATE.unpack(state.read_bytes())
            whole = synced or page_cache == page_cache_id(folder)
            self.unclosed[state] = Closed(tenant_id(host), 1, whole)
        earlier = sorted(path for path in folder.glob("*") if RUN_FOLDER.fullmatch(path.name))
        for path in earlier:
            with suppress(OSError):  # That run then stays open, and the ledger says so.
                self._inherit(path)
        serial = int(earlier[-1].name.partition("-")[0]) + 1 if earlier else 1
        self._own = folder / f"{serial:010d}-{run}.{self._stamp}"
        self._begin_segment()

    def _inherit(self, path: Path) -> None:
        run = int(path.stem.partition("-")[2])
        end = 0
        for file in sorted(path.glob("[0-9]" * 20 + ".segment")):
            found = file.stat()
            start = int(file.stem)
            end = start + found.st_size
            self._segments.append(_Segment(run, start, end, file, found.st_mtime))
        if end:
            last = self._segments[-1]
            last.end = end = last.start + _split(last.path.read_bytes())[1]
        self.ends[run] = end
        if path.suffix:
            self._unsynced += [each.path for each in self._segments[-2:]]
            self.unclosed[path] = Closed(run, end, path.suffix == f".{self._stamp}")

    def mark_closed(self) -> None:
        """Once this run's log durably says that the earlier ones are closed."""
        for path in self.unclosed:
            with suppress(OSError):
                if path.is_file():
                    path.unlink()
                    continue
                closed = path.rename(path.with_suffix(""))
                for segment in self._segments:
                    if segment.path.parent == path:
                        segment.path = closed / segment.path.name
        self.unclosed.clear()

    @property
    def has_room(self) -> bool:
        return len(self._unwritten) < MAX_UNWRITTEN_BYTES

    def append(self, entry: Entry) -> None:
        packed = pack(entry)
        self._unwritten += LENGTH.pack(len(packed)) + packed
        self.end += LENGTH.size + len(packed)
        if self._file is not None:
            self._write(self._file)

    def _write(self, file: int) -> None:
        segment = self._segments[-1]
        with suppress(OSError):
            if os.pwrite(file, self._unwritten, segment.end - segment.start) == len(
                self._unwritten
            ):
                segment.end = self.end
                segment.written_at = time.time()
                self._unwritten.clear()

    async def sync(self) -> None:
        """Make all entries durable if the disk allows, and in any case ready to be sent."""
        if self._file is not None:
            self._write(self._file)
        end = self.end
        if self._file is not None and not self._unwritten and self.synced < end:
            with suppress(OSError):
                # Safeguard: the usage log is synced
                await asyncio.to_thread(_sync, [*self._unsynced, self._segments[-1].path])
                self._unsynced.clear()
                self.synced = end
        self._sendable = end

    async def rotate(self, booked: dict[int, int]) -> bool:
        """Begin a segment and delete old ones, if it is time to. Return whether it was."""
        if not self.has_room and booked.get(self._run) == self.end:
            self._unwritten.clear()  # The ledger has the only copy of these.
        elif self._file is not None:
            last = self._segments[-1]
            if last.end - last.start < SEGMENT_BYTES and time.time() < self._opened_at + DAY_S:
                return False
        self._begin_segment()
        await self._trim(booked)
        return True

    def _begin_segment(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None
        start = self.end - len(self._unwritten)
        path = self._own / f"{start:020d}.segment"
        with suppress(OSError):
            self._own.mkdir(0o700, parents=True, exist_ok=True)
            self._file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            self._opened_at = time.time()
            self._segments = [each for each in self._segments if each.path != path]
            self._unsynced += [each.path for each in self._segments[-1:]]
            self._unsynced += self._own, self._own.parent
            self._segments.append(_Segment(self._run, start, start, path, self._opened_at))
            self._write(self._file)

    async def _trim(self, booked: dict[int, int]) -> None:
        size = sum(each.end - each.start for each in self._segments)
        while len(self._segments) > 1:
            oldest = self._segments[0]
            # Safeguard: age deletes no entry that is not booked
            is_booked = booked.get(oldest.run, 0) >= oldest.end
            expired = is_booked and oldest.written_at < time.time() - self._kept_s
            if size <= self._kept_bytes and not expired:
                return
            size -= oldest.end - oldest.start
            del self._segments[0]
            with suppress(OSError):
                await asyncio.to_thread(oldest.path.unlink)
                if self._segments[0].run != oldest.run:
                    del self.ends[oldest.run]
                    oldest.path.parent.rmdir()

    def owed(self, booked: dict[int, int]) -> list[int]:
        """The runs of which the ledger lacks something that can be sent, oldest first."""
        ends = {**self.ends, self._run: self._sendable}
        return [run for run, end in ends.items() if booked.get(run, 0) < end]

    async def read(self, run: int, after: int) -> Report:
        """The next entries that are still there."""
        end = self.ends.get(run, self._sendable)
        for segment in [each for each in self._segments if each.run == run and each.end > after]:
            start = max(after, segment.start)
            size = max(0, min(REPORT_BYTES, min(segment.end, end) - start))
            with suppress(OSError):
                data = await asyncio.to_thread(_read, segment.path, start - segment.start, size)
                entries, size = _split(data)
                if entries:
                    return Report(run, after, start, start + size, entries, time.time())
        held_from = self.end - len(self._unwritten) if run == self._run else end
        start = min(max(after, held_from), end)
        held = self._unwritten[start - held_from : end - held_from][:REPORT_BYTES]
        entries, size = _split(bytes(held))
        return Report(run, after, start, start + size, entries, time.time())


def _setting(name: str, default: float) -> float:
    with suppress(ValueError):
        if (value := float(os.environ.get(name, default))) > 0:
            return value
    raise RingserveError(f"{name} must be a number above 0")


def _anchor_ns(folder: Path) -> int:
    """No copy keeps a file's change time."""
    anchor = folder / "anchor"
    if not anchor.exists():
        anchor.touch()
    return anchor.stat().st_ctime_ns


def _sync(paths: list[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


def _read(path: Path, offset: int, size: int) -> bytes:
    with path.open("rb") as file:
        return os.pread(file.fileno(), size, offset)


def _split(data: bytes) -> tuple[list[bytes], int]:
    """The whole entries that `data` begins with, and the bytes that they take."""
    entries = []
    at = 0
    while at + LENGTH.size < len(data):
        (size,) = LENGTH.unpack_from(data, at)
        end = at + LENGTH.size + size
        if not size or end > len(data):
            break
        entries.append(data[at + LENGTH.size : end])
        at = end
    return entries, at
