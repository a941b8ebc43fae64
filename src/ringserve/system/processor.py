"""How the kernel's scheduler has treated this thread, or another process."""

import os
import signal
from contextlib import suppress
from pathlib import Path


def ran_and_waited_s() -> tuple[float, float]:
    """This thread's CPU time and its run-queue wait. Both are 0 if the kernel does not tell."""
    try:
        ran_ns, waited_ns, _ = Path("/proc/thread-self/schedstat").read_text().split()
    except OSError:
        return 0, 0
    return int(ran_ns) / 1e9, int(waited_ns) / 1e9


def ran_s(pid: int) -> float:
    """The processor time of all its threads, or 0 if it has gone."""
    try:
        user, system = _stat(Path(f"/proc/{pid}"))[11:13]
    except OSError:
        return 0
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def is_runnable(pid: int) -> bool:
    """Whether any of its threads has a processor, or waits for one."""
    return b"R" in _states(pid)


def paging(pid: int) -> tuple[bytes, ...]:
    """A process's page faults and sizes. They change while it imports, but not while it spins."""
    try:
        fields = _stat(Path(f"/proc/{pid}"))
    except OSError:
        return ()
    return fields[7], fields[9], fields[20], fields[21]


def is_stopped(pid: int) -> bool:
    """Whether a signal has stopped the process, so that SIGCONT would continue it."""
    return b"T" in _states(pid)


def resume(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def _states(pid: int) -> set[bytes]:
    try:
        return {_stat(thread)[0] for thread in Path(f"/proc/{pid}/task").iterdir()}
    except OSError:
        return set()


def _stat(folder: Path) -> list[bytes]:
    """The fields after the name."""
    return (folder / "stat").read_bytes().rpartition(b")")[2].split()
