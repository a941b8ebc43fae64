"""Gray failures: faults that degrade a host or a stage without killing it."""

import ctypes
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psutil

from ringserve.proof.history import Fault, StageProcess, now
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.machines import Packets

_LARGE = [(0x0580, 0xFF80), (0x0600, 0xFE00), *((1 << bit, 1 << bit) for bit in range(11, 16))]
"""The values and masks of all packet lengths from 1,408 bytes."""

LOST_PACKETS = {
    "cut-from-ring": Packets(["u32 0 0"], between_machines=True),
    "drop-large": Packets(
        [f"u16 {value:#x} {mask:#x} at 2" for value, mask in _LARGE], between_machines=True
    ),
    # TCP's timestamp counts milliseconds, so each connection loses 4 ms of every 32.
    "lose-bursts": Packets(["u32 0 0x1c at 44"], between_machines=False),
}
"""What a host's switch port drops, both ways, in each kind of fault."""

DAMAGED_BYTES = 1 << 16
_PTRACE_SEIZE = 0x4206
_PTRACE_INTERRUPT = 0x4207
_PTRACE_O_TRACEEXIT = 0x40
_libc = ctypes.CDLL(None, use_errno=True)


@contextmanager
def losing_packets(cluster: LocalCluster, host: str, kind: str) -> Iterator[None]:
    assert cluster.machines
    with noted(cluster, host, "cut"), cluster.machines.dropping(host, LOST_PACKETS[kind]):
        yield


@contextmanager
def unkillable(cluster: LocalCluster, stage: StageProcess) -> Iterator[None]:
    """The stage stops, and outlives SIGKILL, as a process does inside a hung device driver."""
    # A process that is traced waits for its tracer before it exits. The tracer is a thread.
    with noted(cluster, stage.host, "pause"), ThreadPoolExecutor(1) as tracer:
        tracer.submit(trace, stage.pid).result()
        yield


def damage_cache(stage: StageProcess) -> None:
    """Overwrite some of the cache that a stage would leave to its successor. Stop it first."""
    process = psutil.Process(stage.pid)
    wait_for(lambda: process.status() != psutil.STATUS_RUNNING, "the stage to stop")
    with open(f"/proc/{stage.pid}/mem", "r+b", buffering=0) as memory:
        for mapping in process.memory_maps(grouped=False):
            if "ringserve-cache" in mapping.path and "w" in mapping.perms:
                start, end = (int(address, 16) for address in mapping.addr.split("-"))
                os.pwrite(memory.fileno(), os.urandom(min(DAMAGED_BYTES, end - start)), start)


def trace(pid: int, events: int = _PTRACE_O_TRACEEXIT) -> None:
    for request, options in (_PTRACE_SEIZE, events), (_PTRACE_INTERRUPT, 0):
        if _libc.ptrace(request, pid, None, ctypes.c_void_p(options)):
            number = ctypes.get_errno()
            raise OSError(number, f"cannot trace a stage: {os.strerror(number)}")


@contextmanager
def noted(cluster: LocalCluster, host: str, kind: str) -> Iterator[None]:
    """Tell the history checker that the host's stages were out of order."""
    at = now()
    try:
        yield
    finally:
        cluster.history.append(Fault(at, now(), kind, "stage", host))
