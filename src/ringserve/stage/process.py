"""The body of a stage process: it loads its layers, and gives the step loop its I/O.

- A machine-wide lock keeps a second process of the same generation off the same device slot, even
  if a second agent runs under the same name.
- Any error is sent to the agent as the stage's last word, so that `status` can name the cause.
"""

import hashlib
import mmap
import queue
import socket
import threading
import time
import traceback
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
from setproctitle import setproctitle

from ringserve import clock
from ringserve.backends.interface import ModelError, Slice
from ringserve.backends.registry import backend_named
from ringserve.errors import RingserveError
from ringserve.net import sender_main
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.protocol.ring import LEAD_S
from ringserve.rows import Rows, Table
from ringserve.stage.arena import Arena
from ringserve.stage.core import StageCore
from ringserve.stage.flags import Outcome, ReadyFlags
from ringserve.stage.linux import wake_on_time
from ringserve.stage.messages import (
    Failed,
    Inspect,
    Launch,
    NearlyDone,
    Ready,
    Run,
    SendRows,
    StageMessage,
)
from ringserve.stage.seals import Seals
from ringserve.usage.record import Record

LOCK_WAIT_S = 5.0
POLL_S = 0.005
MAX_ERROR_CHARS = 2000
_JOB = msgspec.msgpack.Decoder(Launch | Inspect | SendRows)
_RUN = msgspec.msgpack.Decoder(Run)


def main(channel_descriptor: int, job_descriptor: int, *shared: int) -> None:
    channel = socket.socket(fileno=channel_descriptor)
    try:
        with open(job_descriptor, "rb") as file:
            job = _JOB.decode(file.read())
        if isinstance(job, Inspect):
            channel.sendall(frame(_inspect(job)))
        elif isinstance(job, SendRows):
            setproctitle("ringserve sender")
            sender_main.main(socket.socket(fileno=shared[0]), ReadyFlags(shared[1]))
        else:
            arena = Arena(shared[0], job.pin.row_bytes)
            _serve(
                job,
                channel,
                arena,
                ReadyFlags(shared[1]),
                Seals(memoryview(mmap.mmap(shared[2], 0))),
            )
    except Exception as error:
        if isinstance(error, RingserveError | OSError):
            text = str(error)
        else:
            traceback.print_exc()
            text = f"{type(error).__name__}: {error}"
        # Safeguard: wrong weights are named as such
        channel.sendall(frame(Failed(text[:MAX_ERROR_CHARS], isinstance(error, ModelError))))


def _inspect(job: Inspect) -> Ready:
    setproctitle("ringserve verify")
    backend = backend_named(job.pin.backend)
    folder = Path(job.folder)
    needs_bytes = 0
    for (first, last, device), copies in Counter(job.slices).items():
        layers = range(first, last + 1)
        backend.check_device(device)
        backend.verify(folder, job.pin, layers)
        needs_bytes += copies * backend.memory_bytes(folder, job.pin, layers, job.blocks)
    return Ready(needs_bytes)


def _serve(
    job: Launch, channel: socket.socket, arena: Arena, flags: ReadyFlags, seals: Seals
) -> None:
    # Safeguard: the device slot's lock
    _lock_slot(job)
    setproctitle(f"ringserve stage {job.ring.generation} {job.ring.ring} {job.index}")
    wake_on_time()
    record = Record(Path(job.record))
    layers = backend_named(job.pin.backend).load(
        Path(job.folder),
        job.pin,
        range(job.layers[0], job.layers[1] + 1),
        blocks=job.blocks,
        device=job.device,
        settings=job.settings,
    )
    io = _BlockingIO(channel, arena, flags, layers, record)
    with suppress(StopIteration):
        # No call of `io` ever suspends, so the loop needs no event loop to drive it.
        StageCore(job.ring, layers, seals, io).serve().send(None)


class _BlockingIO:
    def __init__(
        self, channel: socket.socket, arena: Arena, flags: ReadyFlags, layers: Slice, record: Record
    ) -> None:
        self._channel = channel
        self._incoming = channel.makefile("rb")
        self._arena = arena
        self._flags = flags
        self._layers = layers
        self._record = record
        self._announcements: queue.SimpleQueue[tuple[int, float]] = queue.SimpleQueue()
        self._unannounced = 0
        self._lock = threading.Lock()
        threading.Thread(target=self._time_announcements, daemon=True).start()

    def now(self) -> float:
        return clock.now()

    def lease_until(self) -> float:
        # Safeguard: the lease is read from shared memory
        return self._arena.lease_until

    def say(self, message: StageMessage) -> None:
        self._channel.sendall(frame(message))

    def batch(self, buffer: int, rows: int) -> tuple[Table, Rows]:
        return self._arena.table(buffer, rows), self._arena.rows(buffer, rows)

    def attachment(self, buffer: int, rows: int, size: int) -> bytes:
        return self._arena.attachment(buffer, rows, size)

    def record(self, table: Table) -> None:
        self._record.add(table)

    def set_flag(self, flag: int) -> None:
        self._flags.set(flag)

    def announce(self, flag: int, at: float) -> None:
        self._flags.expect(flag, at + LEAD_S)
        self._unannounced = flag
        self._announcements.put((flag, at))

    def cancel_announcement(self) -> None:
        """After this the timer's thread says nothing, so the channel is the loop's again."""
        with self._lock:
            self._unannounced = 0

    def _time_announcements(self) -> None:
        while True:
            flag, at = self._announcements.get()
            notice = frame(NearlyDone(flag))
            time.sleep(max(0, at - clock.now()))
            with self._lock, suppress(OSError):  # If the agent has died, so will this process.
                if flag == self._unannounced:
                    self._channel.sendall(notice)

    async def next_step(self) -> Run | None:
        prefix = self._incoming.read(LENGTH.size)
        return _RUN.decode(self._incoming.read(*LENGTH.unpack(prefix))) if prefix else None

    async def wait_for_flag(self, flag: int) -> bool:
        return self._flags.wait(flag) is Outcome.SET

    async def wait_for_device(self, started: float, rows: int, slowdown: float) -> None:
        self._layers.wait(started, rows, slowdown)

    async def sleep(self) -> None:
        time.sleep(POLL_S)


def _lock_slot(job: Launch) -> None:
    """Hold, until this process ends, the machine's one lock for this generation and device slot.

    It is an abstract socket address and not a file, so wiping a state folder cannot free it.
    """
    slot = f"{job.cluster_id}/{job.host}/{job.ring.generation}/{job.ring.ring}/{job.index}"
    lock = socket.socket(socket.AF_UNIX)
    deadline = clock.now() + LOCK_WAIT_S
    while True:
        try:
            lock.bind(f"\0ringserve/{hashlib.sha256(slot.encode()).hexdigest()}")
        except OSError as error:
            if clock.now() > deadline:
                raise RingserveError(f"another process holds this device slot: {error}") from error
            time.sleep(POLL_S)
        else:
            lock.detach()
            return
