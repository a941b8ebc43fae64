"""A node's usage logs on its disk: one folder for each run, in segments named by their offsets.

- A run writes only its own log. So a folder that was put back from an old copy cannot give other
  entries for a position that the ledger has booked.
- An entry stays in memory until it is synced. After a failed sync it is written again, because the
  kernel reports such a failure once, and then counts the pages as clean.
- Room is reserved ahead, so the log outlasts a full disk. Past that, entries reach the ledger from
  memory, and past `MAX_HELD_BYTES` they leave a hole, which the ledger names.
- The next run closes the earlier ones. It calls one whole only if it shares its page cache, and
  finds the file `intact`, which a run removes while its disk refuses anything.
- Only a file that is not there is lost. After any other error, reading is tried again.
- Entries stay after they are booked, so that a ledger which is lost can read them again.

Every method may block. Only `sync` may run beside another.
"""

import errno
import fcntl
import hashlib
import os
import re
import shutil
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ringserve.protocol.usage import Closed, Entry, Report
from ringserve.rows import tenant_id
from ringserve.system import in_place
from ringserve.system.errors import RingserveError
from ringserve.usage.earlier_records import UNLOGGED

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
DAY_S = 86_400
KEPT_DAYS = 35
KEPT_GIB = 24
"""Or a quarter of the file system, if that is less."""
SEGMENT_BYTES = 4 << 20
"""As much again is reserved ahead."""
REPORT_BYTES = 512 << 10
LARGEST_BYTES = 3 << 20
"""A report may have this much if its first entry needs that. A longer entry must be damage."""
MAX_HELD_BYTES = 16 << 20
RUN_FOLDER = re.compile(r"\d{10}-\d+(\.\w+)?")
"""Its place in order, its run, and until it is closed, the page cache that it was written in."""
WITH_ROSTER = "_3"
"""The suffix of an unclosed run's folder, if the run kept its records in `/dev/shm`."""
SEGMENT_NAME = "[0-9]" * 20 + ".segment"
HARMLESS = {"reserve", "room", "inherit", "leftovers", "map", "read"}
"""The operations that may fail and be retried with no entry lost."""
LENGTH = struct.Struct("<I")
OLD_STATE = struct.Struct("<40x?36s")
"""Before 0.5.0: whether the agent synced its records as it stopped, and its `page_cache_id`."""


def page_cache_id(folder: Path) -> bytes:
    """Changes with each boot, and when the folder's ext4 or XFS volume is mounted afresh.

    A mount's own id will not do: a service in a sandbox gets new ones at every start.
    """
    mounts = _mounts(folder)
    return hashlib.blake2b(BOOT_ID.read_bytes() + repr(mounts).encode(), digest_size=36).digest()


def _mounts(folder: Path) -> list[int]:
    device = folder.stat().st_dev
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    return [entry.stat().st_ino for entry in Path("/sys/fs").glob(f"*/{name}")]


@dataclass(frozen=True)
class Disk:
    """What a simulation replaces."""

    page_cache_id: Callable[[Path], bytes] = page_cache_id
    fsync: Callable[[int], None] = os.fsync
    segment_bytes: int = SEGMENT_BYTES
    memory: Path = Path("/dev/shm")
    has_threads: bool = True


@dataclass
class _Segment:
    run: int
    start: int
    end: int
    path: Path
    written_at: float


def pack(entry: Entry) -> bytes:
    """A small window is quick to set up, which is most of the cost of a small entry."""
    data = msgspec.msgpack.encode(entry)
    return zlib.compress(data, 1, 15 if len(data) > 512 else 9)


class Log:
    def __init__(self, folder: Path, host: str, run: int, disk: Disk) -> None:
        self._run = run
        self._disk = disk
        self._kept_s = _setting("RINGSERVE_USAGE_LOG_DAYS", KEPT_DAYS) * DAY_S
        self._kept_bytes = _setting("RINGSERVE_USAGE_LOG_GIB", KEPT_GIB) * 2**30
        self._segments: list[_Segment] = []
        self._file: int | None = None
        self._lock: int | None = None
        self._folder = folder
        self._host = host
        self._unread: list[Path] | None = None
        """The other runs' folders. They are listed only once none of those runs is alive."""
        self._opened_at = 0.0
        self._reserved = 0
        self._held = bytearray()
        """The end of the log, from where it is not known to be durable."""
        self._unsynced: list[Path] = []
        """What must be durable before any entry of the present segment counts as such."""
        self._is_marked_intact = self._has_streams = False
        self.end = 0
        self.lost_through = 0
        """The end of the last stretch that was given up."""
        self.errors: dict[str, OSError] = {}
        """By operation. Each stays until the same operation succeeds."""
        self.ends: dict[int, int] = {}
        """The length of each earlier run's log, oldest first."""
        self.unclosed: dict[Path, Closed] = {}
        self._page_cache = self._anchor = "unknown"
        serial = 1
        with suppress(OSError):
            folder.mkdir(0o700, parents=True, exist_ok=True)
            in_place.ask_for(folder)
            self._kept_bytes = min(self._kept_bytes, shutil.disk_usage(folder).total / 4)
            serial += max((int(path.name[:10]) for path in _runs_in(folder)), default=0)
            self._identify()
        self._segment_bytes = min(disk.segment_bytes, int(self._kept_bytes // 8) + 1)
        suffix = f"{self._page_cache}{self._anchor}{WITH_ROSTER}"
        self.own_folder = folder / f"{serial:010d}-{run}.{suffix}"
        self._unsynced += self.own_folder, folder, folder.parent, folder.parent.parent
        self.look_back()
        self._begin_segment()

    def _identify(self) -> None:
        # Safeguard: a power loss is noticed
        self._page_cache = self._disk.page_cache_id(self._folder).hex()[:16]
        self._anchor = f"{_anchor_ns(self._folder):x}"

    @property
    def knows_the_dead(self) -> bool:
        """Whether `unclosed` lists every earlier run that did not close its log."""
        return self._unread is not None and not any(path.suffix for path in self._unread)

    def look_back(self) -> None:
        """Take over the other runs' logs. Call it again and again, since that may have to wait."""
        with self.trying("inherit"):
            if self._unread is None:
                others = [path for path in _runs_in(self._folder) if path != self.own_folder]
                if any(_is_alive(path) for path in others if path.suffix):
                    return  # Its records cannot be told from theirs, and it reports their logs.
                self._identify()
                if (state := self._folder.with_name("state")).exists():
                    page_cache = self._disk.page_cache_id(self._folder)
                    self.unclosed |= _run_before_logs(state, self._host, page_cache)
                self._unread = others
            errors = []
            for path in list(self._unread):
                try:
                    with suppress(FileNotFoundError):
                        self._inherit(path)
                    self._unread.remove(path)
                except OSError as error:
                    errors.append(error)
            if errors:
                raise errors[0]

    def _inherit(self, path: Path) -> None:
        """Take over an earlier run's log. If this raises, it has changed no attribute."""
        run = int(path.stem.partition("-")[2])
        end = 0
        segments = []
        for file in sorted(each for each in path.iterdir() if each.match(SEGMENT_NAME)):
            found = file.stat()
            start = int(file.stem)
            segments.append(_Segment(run, start, start + found.st_size, file, found.st_mtime))
        if segments:
            last = segments[-1]
            last.end = end = last.start + _split(last.path.read_bytes())[1]
        if path.suffix:
            if segments:
                with suppress(OSError):
                    os.truncate(last.path, end - last.start)  # Its reserve is now this run's.
            stamp, _, layout = path.suffix[1:].partition("_")
            is_intact = not layout or (path / "intact").exists()
            whole = self.shares_page_cache(path) and is_intact
            self.unclosed[path] = Closed(run, end, whole, dead=stamp[16:] == self._anchor)
            self._unsynced += [each.path for each in segments[-2:]]
        self.ends[run] = end
        own = sum(each.run == self._run for each in self._segments)
        at = len(self._segments) - own
        self._segments[at:at] = segments

    def shares_page_cache(self, folder: Path) -> bool:
        """Whether all that an unclosed run wrote can be read back, though it was not synced."""
        return folder.suffix[1:].partition("_")[0] == self._page_cache + self._anchor

    def note_streams(self, error: OSError | None, *, in_use: bool) -> None:
        """Tell the next run whether to expect a file of streams, and whether that lacks any."""
        with self.trying("streams"):
            if in_use != self._has_streams:
                marker = self.own_folder / "streams"
                marker.touch() if in_use else marker.unlink()
                self._has_streams = in_use
            if error:
                raise error

    def mark_closed(self) -> None:
        """Rename the earlier runs' folders, once this log durably says that they are closed."""
        for path in self.unclosed:
            with suppress(OSError):
                if path.is_file():
                    path.unlink()
                    continue
                closed = path.rename(path.with_suffix(""))
                for segment in self._segments:
                    if segment.path.parent == path:
                        segment.path = closed / segment.path.name
                for marker in "intact", "streams", UNLOGGED:
                    (closed / marker).unlink(missing_ok=True)
        self.unclosed.clear()

    @contextmanager
    def trying(self, what: str) -> Iterator[None]:
        """Keep the block's `OSError` in `errors`, in place of raising it."""
        try:
            yield
            self.errors.pop(what, None)
        except OSError as error:
            self.errors[what] = error.with_traceback(None)
        self._mark_intact()

    def _mark_intact(self) -> None:
        is_at_risk = self.errors.keys() - HARMLESS
        is_intact = self._file is not None and not is_at_risk
        if is_intact != self._is_marked_intact:
            with suppress(OSError):
                marker = self.own_folder / "intact"
                marker.touch() if is_intact else marker.unlink(missing_ok=True)
                self._is_marked_intact = is_intact

    @property
    def synced(self) -> int:
        return self.end - len(self._held)

    def append(self, entry: Entry) -> None:
        if len(self._held) > MAX_HELD_BYTES:
            self._held.clear()
            self.lost_through = self.end
        packed = pack(entry)
        self._held += LENGTH.pack(len(packed)) + packed
        self.end += LENGTH.size + len(packed)
        self._write()

    def _write(self) -> None:
        segment = self._segments[-1] if self._segments else None
        if self._file is None or segment is None or segment.end < self.synced:
            return
        if self._reserved < self.end - segment.start + self._segment_bytes:
            with self.trying("reserve"):
                size = self.end - segment.start + self._segment_bytes * 5 // 4
                try:
                    os.posix_fallocate(self._file, 0, size)
                except OSError:
                    # A file system may give all or nothing, and the last run has just freed some.
                    self._reserved = self._reserved or _reserve_some(self._file, size)
                    raise
                self._reserved = size
        with self.trying("write"):
            unwritten = self._held[segment.end - self.synced :]
            _write_all(self._file, unwritten, segment.end - segment.start)
            segment.end = self.end
            segment.written_at = time.time()

    def sync(self) -> int | OSError:
        """Sync the log, and return the position reached or the error, for `note_synced`."""
        if self._file is None or not self._held:
            return 0
        end = self._segments[-1].end
        try:
            for path in self._unsynced:
                with suppress(FileNotFoundError):
                    descriptor = os.open(path, os.O_RDONLY)
                    try:
                        self._disk.fsync(descriptor)
                    finally:
                        os.close(descriptor)
            # Safeguard: the usage log is synced
            self._disk.fsync(self._file)
        except OSError as error:
            return error
        return end

    def note_synced(self, result: int | OSError) -> None:
        if result:
            with self.trying("sync"):
                if isinstance(result, OSError):
                    self._segments[-1].end = min(self._segments[-1].end, self.synced)
                    raise result
                del self._held[: max(0, result - self.synced)]
                self._unsynced.clear()
        if self.errors:
            self._write()

    def rotate(self, booked: dict[int, int], now: float) -> bool:
        """Delete old segments, and begin one if it is time to. Return whether it was."""
        if self.ends:  # A node may be restarted more often than it begins a segment.
            self._trim(booked, now)
        with self.trying("room"):
            if shutil.disk_usage(self.own_folder.parent).free < self._segment_bytes // 4:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if self._file is not None and (last := self._segments[-1]).end >= self.synced:
            is_young = time.time() < self._opened_at + DAY_S
            if self.synced - last.start < (self._segment_bytes if is_young else 1):
                return False
        self._trim(booked, now)
        return self._begin_segment()

    def _begin_segment(self) -> bool:
        """Start a segment with the unsynced entries. On a full disk the present one goes on."""
        start = self.synced
        path = self.own_folder / f"{start:020d}.segment"
        previous = self._file
        with self.trying("write" if previous is None else "reserve"):
            self.own_folder.mkdir(0o700, parents=True, exist_ok=True)
            self._lock = self._lock or _lock(self.own_folder)
            file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                _write_all(file, self._held, 0)
                if previous is not None and self._segments[-1].end >= start:
                    os.posix_fallocate(file, 0, self._segment_bytes)
            except OSError:
                os.close(file)
                path.unlink()
                raise
            self._file, self._reserved, self._opened_at = file, 0, time.time()
            self._unsynced.append(self.own_folder)
            self._segments.append(_Segment(self._run, start, self.end, path, self._opened_at))
            if previous is not None:
                old = self._segments[-2]
                old.end = min(old.end, start)
                try:
                    os.ftruncate(previous, old.end - old.start)
                finally:
                    os.close(previous)
        self._write()
        return self._file != previous

    def _trim(self, booked: dict[int, int], now: float) -> None:
        """Delete segments that are too many, or booked and old by both `now` and our clock."""
        expires = min(time.time(), now + DAY_S) - self._kept_s
        size = sum(each.end - each.start for each in self._segments)
        while len(self._segments) > 1:
            oldest = self._segments[0]
            is_booked = booked.get(oldest.run, 0) >= oldest.end
            expired = is_booked and oldest.written_at < expires
            if size <= self._kept_bytes and not expired:
                return
            size -= oldest.end - oldest.start
            del self._segments[0]
            with suppress(OSError):
                oldest.path.unlink()
                if self._segments[0].run != oldest.run:
                    self.ends.pop(oldest.run, None)
                    shutil.rmtree(oldest.path.parent)

    def owed(self, booked: dict[int, int]) -> list[int]:
        """The runs of which the ledger lacks something, oldest first."""
        ends = {**self.ends, self._run: self.end}
        return [run for run, end in ends.items() if booked.get(run, 0) < end]

    def read(self, run: int, after: int) -> Report:
        """The next entries that are still there. It raises `OSError` if they cannot be read.

        It goes on past a segment's end and the last sync. A report that leaves anything is taken
        for a backlog, which the ledger books at once, without waiting for the other nodes.
        """
        report = self._read_stretch(run, after)
        with suppress(OSError):
            while report.entries and report.end < self.ends.get(run, self.end):
                rest = self._read_stretch(run, report.end)
                fits = rest.start == report.end and rest.end - report.start <= REPORT_BYTES
                if not (fits and rest.entries):
                    break
                report = replace(report, end=rest.end, entries=report.entries + rest.entries)
        return report

    def _read_stretch(self, run: int, after: int) -> Report:
        on_disk = self.ends.get(run, self.synced)
        for segment in self._segments:
            start = max(after, segment.start)
            left = min(segment.end, on_disk) - start
            if segment.run == run and left > 0:
                with suppress(FileNotFoundError), segment.path.open("rb") as file:
                    read = partial(os.pread, file.fileno())
                    entries, size = _next_entries(read, start - segment.start, left)
                    if entries:
                        return Report(run, after, start, start + size, entries)
        start = max(after, on_disk)
        held = self._held[start - on_disk :] if run == self._run else b""
        entries, size = _next_entries(lambda size, _: bytes(held[:size]), 0, len(held))
        return Report(run, after, start, start + size, entries)

    def close(self) -> None:
        for descriptor in filter(None, (self._file, self._lock)):
            os.close(descriptor)
        self._file = self._lock = None


def _run_before_logs(state: Path, host: str, page_cache: bytes) -> dict[Path, Closed]:
    """All that the host had done counts as one run, whose log has a length of 1."""
    data = state.read_bytes()
    if len(data) != OLD_STATE.size:
        return {}
    is_synced, written_in = OLD_STATE.unpack(data)
    return {state: Closed(tenant_id(host), 1, is_synced or written_in == page_cache, dead=True)}


def _runs_in(folder: Path) -> list[Path]:
    return sorted(path for path in folder.iterdir() if RUN_FOLDER.fullmatch(path.name))


def _is_alive(folder: Path) -> bool:
    try:
        os.close(_lock(folder))
    except BlockingIOError:
        return True
    return False


def _lock(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def _setting(name: str, default: float) -> float:
    with suppress(ValueError):
        if (value := float(os.environ.get(name, default))) > 0:
            return value
    raise RingserveError(f"{name} must be a number above 0")


def _anchor_ns(folder: Path) -> int:
    """Identifies this very folder, by a change time that no copy of it keeps."""
    anchor = folder / "anchor"
    if not anchor.exists():
        anchor.touch()
    return anchor.stat().st_ctime_ns


def _reserve_some(file: int, most: int) -> int:
    size = 0
    for step in (most >> halvings for halvings in range(1, 7)):
        with suppress(OSError):
            os.posix_fallocate(file, 0, size + step)
            size += step
    return size


def _write_all(file: int, data: bytes | bytearray, offset: int) -> None:
    done = 0
    while done < len(data):
        done += os.pwrite(file, data[done:], offset + done)


def _next_entries(read: Callable[[int, int], bytes], at: int, left: int) -> tuple[list[bytes], int]:
    """Like `_split`, for as much of the `left` bytes from `at` as one report takes."""
    data = read(min(left, REPORT_BYTES), at)
    first_end = LENGTH.size + int.from_bytes(data[: LENGTH.size], "little")
    if len(data) < first_end <= min(left, LARGEST_BYTES):
        data = read(first_end, at)
    return _split(data)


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
