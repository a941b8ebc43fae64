"""The Linux calls that the standard library lacks.

Conda's builds of Python are made for old systems, so on any kernel they also lack
`os.memfd_create`, `os.pidfd_open` and `signal.pidfd_send_signal`.
"""

import ctypes
import os
import signal
from collections.abc import Collection
from contextlib import suppress

_PR_SET_PDEATHSIG = 1
_PR_SET_TIMERSLACK = 29
_PR_SET_CHILD_SUBREAPER = 36
_SYS_PIDFD_SEND_SIGNAL = 424
_SYS_PIDFD_OPEN = 434
_MFD_CLOEXEC = 1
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
    """Be killed, even while stopped, when the thread that forked this process ends."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:  # It died before the call, so no signal will come.
        os._exit(1)


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent ends."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def wake_on_time() -> None:
    """Stop the kernel from adding up to 50 µs to each sleep."""
    _prctl(_PR_SET_TIMERSLACK, 1)


def memory_file(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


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
