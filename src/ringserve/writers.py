"""Whether some process is still writing a file.

Linux says so outright only to the file's owner, by refusing a lease. Anyone who may read the file
can follow its events instead, which show every writer that opens it from then on.
"""

import ctypes
import fcntl
import os
import signal
import struct
import weakref
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_MODIFY, _CLOSE_WRITE, _CLOSE_NOWRITE, _OPEN, _CREATE = 0x2, 0x8, 0x10, 0x20, 0x100
_ATTRIB = 0x4
_REPLACED = 0x40 | 0x80 | 0x200
"""The name was moved from or to, or deleted."""
_OVERFLOW, _IGNORED, _EXCL_UNLINK = 0x4000, 0x8000, 0x4000000
_WANTED = _MODIFY | _ATTRIB | _CLOSE_WRITE | _CLOSE_NOWRITE | _OPEN | _CREATE | _REPLACED
_EVENT = struct.Struct("iIII")
_FRESH_LOOKS = 3

_libc = ctypes.CDLL(None)


class Writers:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._events: int = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._events >= 0:  # Past the user's limit of these, only the lease is left.
            weakref.finalize(self, os.close, self._events)
        self._sources: set[tuple[int, bytes]] = set()
        """The file's watch, and its folder's with its name. Only the folder shows a new file from
        its start, and only the file one that is mounted by itself."""
        self._opens: Counter[int] = Counter()
        self._earlier_opens: deque[Counter[int]] = deque([Counter()], _FRESH_LOOKS)
        self._changed: set[int] = set()
        """The watches that have seen a write, and no writer's close since."""
        self._made: set[int] = set()
        """The same, of a file's creation. Its maker's `open` may be merged with a reader's."""
        self._held: set[int] = set()
        """Those whose write came with an `open`, so that a writer is likely whatever the count.
        Readers that open at one instant are merged, and so their closes can use that up."""
        self._suspected: set[int] = set()
        self.follow()

    def look(self) -> None:
        """Call this often and evenly. The kernel keeps only so many events, and times none."""
        self.follow()
        self._earlier_opens.append(self._opens.copy())

    def follow(self) -> None:
        for watch, mask, name in self._read():
            if mask & _OVERFLOW:
                self._opens.clear()
                self._made.clear()
                self._held.clear()
            elif mask & _IGNORED or (watch, name) in self._sources:
                self._note(watch, mask)
        real = Path(os.path.realpath(self._path))
        watched = (real, 0, ""), (real.parent, _EXCL_UNLINK, real.name)
        sources = {
            (_libc.inotify_add_watch(self._events, bytes(path), _WANTED | more), os.fsencode(name))
            for path, more, name in watched
        }
        for watch, _ in self._sources - sources:
            self._note(watch, _IGNORED)
            if watch not in dict(sources):
                _libc.inotify_rm_watch(self._events, watch)
        self._sources = sources

    def before_reading(self) -> None:
        """Linux would merge a reader's `open` with a writer's that is still unread.

        Opening the folder puts another event between them, for every process that follows it.
        """
        self.follow()
        # On older kernels a truncation comes ahead of its `open`. Once could be a passing reader.
        suspected = {watch for watch in self._changed if self._is_just_opened(watch)}
        self._held |= suspected & self._suspected
        self._suspected = suspected
        with suppress(OSError):
            os.close(os.open(Path(os.path.realpath(self._path)).parent, os.O_RDONLY))

    def any(self, *, or_likely: bool) -> bool:
        """`or_likely`: also if none is counted, but the events are those of a hidden one."""
        self.before_reading()
        try:
            with self._path.open("rb") as file:
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO would end this process.
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return True
        except OSError:
            self.follow()
            is_open = any(self._opens[watch] for watch in self._changed)
            return is_open or (or_likely and (bool(self._held) or self._is_just_made()))
        return False

    def _is_just_opened(self, watch: int) -> bool:
        """A reader that has long had it open says nothing of who writes now."""
        return self._opens[watch] > min(opens[watch] for opens in self._earlier_opens)

    def _is_just_made(self) -> bool:
        """A link makes a name too, with no close to come, but it changes the file's `ctime`."""
        if not self._made:
            return False
        found = self._path.stat()
        return (found.st_size, found.st_nlink, found.st_ctime_ns) == (0, 1, found.st_mtime_ns)

    def _note(self, watch: int, mask: int) -> None:
        if mask & _OPEN:
            self._opens[watch] += 1
        elif mask & (_MODIFY | _CREATE):
            self._changed.add(watch)
            if mask & _CREATE:
                self._made.add(watch)
            elif self._is_just_opened(watch) or watch in self._made:
                self._held.add(watch)
        elif mask & _ATTRIB:
            self._held |= self._made & {watch}  # Its `ctime` no longer tells it from a link.
        elif mask & _CLOSE_NOWRITE:
            self._opens[watch] = max(0, self._opens[watch] - 1)
        else:
            del self._opens[watch]
            self._changed.discard(watch)
            self._made.discard(watch)
            self._held.discard(watch)

    def _read(self) -> Iterator[tuple[int, int, bytes]]:
        data = b""
        with suppress(OSError):
            data = os.read(self._events, 1 << 20)
        at = 0
        while at < len(data):
            watch, mask, _, size = _EVENT.unpack_from(data, at)
            at += _EVENT.size + size
            yield watch, mask, data[at - size : at].rstrip(b"\0")
