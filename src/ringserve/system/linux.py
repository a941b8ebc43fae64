"""The Linux calls that the standard library lacks.

Conda's builds of Python are made for old systems, so on any kernel they also lack
`os.memfd_create`, `os.pidfd_open` and `signal.pidfd_send_signal`.
"""

import ctypes
import fcntl
import functools
import hashlib
import os
import select
import signal
import struct
import weakref
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_PR_SET_PDEATHSIG = 1
_PR_SET_TIMERSLACK = 29
_PR_SET_CHILD_SUBREAPER = 36
_SYS_PIDFD_SEND_SIGNAL = 424
_SYS_PIDFD_OPEN = 434
_SYS_SCHED_SETATTR = {"x86_64": 314, "ppc64le": 355, "s390x": 345}.get(os.uname().machine, 274)
_SHORT_SLICE_NS = 300_000
_MFD_CLOEXEC = 1
_IN_MODIFY = 2
_IN_CLOSE_WRITE = 8
_IN_EVENT = struct.Struct("iIII")
_libc = ctypes.CDLL(None, use_errno=True)


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _prctl(option: int, value: int) -> None:
    _checked(_libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))


def _syscall(*arguments: int) -> int:
    return _checked(_libc.syscall(*map(ctypes.c_long, arguments)))


def die_with(parent: int) -> None:
    """Get SIGKILL when the thread that forked this process ends."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:  # It died before the call, so no signal will come.
        os._exit(1)


def die_without(lifeline: int) -> None:
    """Get SIGKILL once no process holds the other end of this pipe."""
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
    if is_readable(lifeline):
        os._exit(1)


def is_readable(descriptor: int, within_s: float = 0) -> bool:
    """True also at end of file, and for a pidfd once its process has ended."""
    return bool(_poll(descriptor, select.POLLIN, within_s))


def has_hung_up(descriptor: int, within_s: float = 0) -> bool:
    """Whether a socket's other end is closed, whatever is left to read."""
    return bool(_poll(descriptor, select.POLLHUP, within_s))


def _poll(descriptor: int, events: int, within_s: float) -> list[tuple[int, int]]:
    poller = select.poll()
    poller.register(descriptor, events)
    return poller.poll(within_s * 1000)


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent ends."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def wake_on_time() -> None:
    """Stop the kernel from adding up to 50 µs to each sleep."""
    with suppress(OSError):  # A sandbox may lack the call.
        _prctl(_PR_SET_TIMERSLACK, 1)


def take_short_time_slices() -> None:
    """Have this process and its descendants get a busy core sooner, though for no larger share.

    A token otherwise waits up to a slice of 3 ms at each wake-up. Before Linux 6.12 this does
    nothing. journal/decisions/planner.md has the measurements.
    """
    if os.sched_getscheduler(0) != os.SCHED_OTHER:
        return
    nice = os.getpriority(os.PRIO_PROCESS, 0)
    request = struct.pack("IIQiIQQQ", 48, os.SCHED_OTHER, 0, nice, 0, _SHORT_SLICE_NS, 0, 0)
    attributes = ctypes.create_string_buffer(request)
    with suppress(OSError):  # A sandbox may forbid the call.
        _syscall(_SYS_SCHED_SETATTR, 0, ctypes.addressof(attributes), 0)


class Descriptor:
    """A file descriptor that is closed with its last user."""

    def __init__(self, number: int) -> None:
        self.number = number
        weakref.finalize(self, os.close, number).atexit = False  # A daemon thread may use it.


class Writers:
    """Follows this machine's writes to a file. If the kernel allows no watch, it sees none."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._watch: Descriptor | None = None
        self.is_writing = False
        """The file has been written since a writer last closed it."""
        with suppress(OSError):
            self._watch = Descriptor(_checked(_libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)))
        self.has_closed()

    def has_closed(self) -> bool:
        """Whether a writer has closed the file since the last call."""
        closed = False
        if self._watch:
            watch, kinds = self._watch.number, _IN_MODIFY | _IN_CLOSE_WRITE
            _libc.inotify_add_watch(watch, bytes(self._path), kinds)  # It may be a new file.
            if is_readable(watch):
                for _, kind, _, _ in _IN_EVENT.iter_unpack(os.read(watch, 1 << 16)):
                    self.is_writing = kind == _IN_MODIFY
                    closed |= not self.is_writing
        return closed


def memory_file(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def advise(view: memoryview, advice: int) -> None:
    """Unlike `mmap.madvise`, this lets other threads run meanwhile."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(view))
    _checked(_libc.madvise(*map(ctypes.c_long, (address, len(view), advice))))


def open_pidfd(pid: int) -> int:
    return _syscall(_SYS_PIDFD_OPEN, pid, 0)


def kill_pidfd(pidfd: int) -> None:
    _syscall(_SYS_PIDFD_SEND_SIGNAL, pidfd, signal.SIGKILL, 0, 0)


def close_all_but(keep: Collection[int]) -> None:
    """Standard streams stay. `os.closerange` would try every number in turn before Linux 5.9."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        if descriptor > 2 and descriptor not in keep:
            with suppress(OSError):  # One was the listing's own.
                os.close(descriptor)


def boot_of(folder: Path) -> str:
    """The same for each process that uses this very folder until the machine boots again."""
    found = folder.stat()
    return f"{BOOT_ID.read_text().strip()} {found.st_dev} {found.st_ino}"


@functools.cache
def machine_id() -> str:
    """The same after a reboot, and another on a clone, which gets its own network cards."""
    cards = (device.with_name("address") for device in Path("/sys/class/net").glob("*/device"))
    names = {os.fsencode(os.uname().nodename)}
    for path in Path("/etc/machine-id"), *cards:
        with suppress(OSError):
            names.add(path.read_bytes())
    return hashlib.sha256(b"\0".join(sorted(names))).hexdigest()[:16]
