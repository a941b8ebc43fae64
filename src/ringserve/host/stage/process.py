"""The body of each process that a keeper forks: it waits for a job, and does it.

- A machine-wide lock keeps a second process of the same generation off the same device slot, even
  if a second agent runs under the same name. A stage takes it before it touches kept memory, and
  the kernel frees it only when the last holder can write no more.
- A stage whose agent has gone is an orphan. It lets go of all that was that agent's, its usage
  record too, and waits for the next agent's `Launch`.
- Any error is sent to the agent as the process's last word, so that `status` can name the cause.
"""

import hashlib
import os
import select
import socket
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec
from setproctitle import setproctitle

from ringserve.backends.interface import ModelError
from ringserve.backends.pieces import lacks
from ringserve.backends.registry import backend_named, footprint
from ringserve.host.mirror import sender as mirror_sender
from ringserve.host.stage import loading
from ringserve.host.stage._handover import Announcer
from ringserve.host.stage.arena import Arena
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.flags import Outcome, ReadyFlags
from ringserve.host.stage.messages import (
    LATER_S,
    Failed,
    Inspect,
    Job,
    Launch,
    MoveWeights,
    NearlyDone,
    Order,
    ReadAhead,
    Ready,
    SendBlocks,
    StageMessage,
)
from ringserve.protocol.fence import written_name
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.rows import Rows, Table
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.linux import die_without, has_hung_up, wake_on_time
from ringserve.usage.record import Record, reopened
from ringserve.weights import process as weights_helper

LOCK_WAIT_S = 5.0
POLL_S = 0.005
READ_BYTES = 16384
MAX_ERROR_CHARS = 2000
MAX_DESCRIPTORS = 253
"""The kernel's own limit for one message."""
_JOB = msgspec.msgpack.Decoder(Job)
_RUN = msgspec.msgpack.Decoder(Order)


def main(jobs_descriptor: int, lifeline: int, backend: str = "") -> None:
    """Each job is a message with a channel, a file that holds the job, and shared memory.

    A parked process is told which `backend` to import while it waits.
    """
    die_without(lifeline)
    born_at = clock.now()
    jobs = socket.socket(fileno=jobs_descriptor)
    if backend:
        setproctitle("ringserve parked")
        with suppress(ModelError):  # Its job will fail, and say why.
            backend_named(backend)
    loaded: loading.Loaded | None = None
    while descriptors := socket.recv_fds(jobs, 1, MAX_DESCRIPTORS)[1]:
        channel_descriptor, job_descriptor, *shared = descriptors
        with socket.socket(fileno=channel_descriptor) as channel, _last_word(channel):
            with open(job_descriptor, "rb") as file:
                job = _JOB.decode(file.read())
            if not isinstance(job, Launch):
                _do_errand(job, channel, shared)
                return
            loaded = _be_stage(job, channel, shared, born_at, loaded)
        for descriptor in shared:
            os.close(descriptor)


@contextmanager
def _last_word(channel: socket.socket) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if is_crash := not isinstance(error, RingserveError | OSError):
            traceback.print_exc()
        text = f"{type(error).__name__}: {error}" if is_crash else str(error)
        failure = Failed(text[:MAX_ERROR_CHARS], isinstance(error, ModelError), is_crash=is_crash)
        with suppress(OSError):
            channel.sendall(frame(failure))
        os._exit(0)


def _do_errand(
    job: ReadAhead | Inspect | MoveWeights | SendBlocks, channel: socket.socket, shared: list[int]
) -> None:
    if isinstance(job, ReadAhead):
        setproctitle("ringserve reader")
        channel.sendall(frame(Ready(loading.read_ahead(job, shared[0]))))
    elif isinstance(job, Inspect):
        setproctitle("ringserve verify")
        channel.sendall(frame(_inspect(job)))
    elif isinstance(job, MoveWeights):
        weights_helper.main(*shared)
    else:
        setproctitle("ringserve mirror")
        mirror_sender.main(job, channel, shared)


def _inspect(job: Inspect) -> Ready | Failed:
    backend = backend_named(job.pin.backend)
    folder = Path(job.folder)
    slices = [(range(first, last + 1), device) for first, last, device in job.slices]
    for _, device in slices:
        backend.check_device(device)
    for layers in dict(slices):
        try:
            backend.verify(folder, job.pin, layers)
        except (ModelError, OSError) as error:
            return Failed(str(error)[:MAX_ERROR_CHARS], True, lacks(folder, job.pin, layers))
    return Ready(footprints=tuple(footprint(folder, job.pin, *each) for each in slices))


def _be_stage(
    job: Launch,
    channel: socket.socket,
    shared: list[int],
    born_at: float,
    loaded: loading.Loaded | None,
) -> loading.Loaded:
    """Serve one agent until it has gone. `loaded` is what an orphan had under the last one."""
    place = f"{job.ring.generation} {written_name(job.ring.ring)} {job.index}"
    arena = Arena(shared[0], job.pin.row_bytes)
    flags = ReadyFlags(shared[1])
    if loaded is None:
        _lock_slot(job)
    setproctitle(f"ringserve stage {place}")
    wake_on_time()
    record = Record(reopened(shared[2]))
    if loaded is None:
        loaded = loading.load(job, born_at, *shared[3:])
    else:
        loading.check_again(job, loaded)
    io = _BlockingIO(channel, arena, flags, loaded, record)
    core = StageCore(job.ring, loaded.layers, loaded.check_weights, loaded.blocks, io, loaded.tier)
    with closing(io), suppress(_AgentGoneError):
        # No call of `io` ever suspends, so the loop needs no event loop to drive it.
        core.serve(job.blocks - loaded.room.blocks).send(None)
    setproctitle(f"ringserve orphan {place}")
    return loaded


class _AgentGoneError(Exception):
    """The other end of the stage's channel is closed."""


class _BlockingIO:
    """Implements `StageIO`, for as long as one agent lives."""

    def __init__(
        self,
        channel: socket.socket,
        arena: Arena,
        flags: ReadyFlags,
        loaded: loading.Loaded,
        record: Record,
    ) -> None:
        self._channel = channel
        self._unread = bytearray()
        self._unsaid = b""
        self._say_by = 0.0
        self._poller = select.poll()
        self._poller.register(channel, select.POLLIN)
        self._arena = arena
        self._flags = flags
        self._layers = loaded.layers
        self._room = loaded.room
        self._record = record
        # A stage runs on cold caches, where each frame of Python costs microseconds.
        self.now, self.lease_until = clock.now, arena.read_lease
        self.attachment, self.record = arena.attachment, record.add
        self.set_flag, self.stop_at = flags.set, flags.set_for
        self._announcer = Announcer(channel.fileno())
        threading.Thread(target=self._announcer.run, daemon=True).start()

    def close(self) -> None:
        self._announcer.close()
        self._record.close()

    def say(self, message: StageMessage) -> None:
        self._unsaid += frame(message)
        self._flush()

    def say_later(self, message: StageMessage) -> None:
        self._unsaid += frame(message)
        self._say_by = clock.now() + LATER_S

    def _flush(self) -> None:
        try:
            self._channel.sendall(self._unsaid)
        except ConnectionError as error:
            raise _AgentGoneError from error
        self._unsaid = b""

    def batch(self, buffer: int, rows: int) -> tuple[Table, Rows]:
        return self._arena.table(buffer, rows), self._arena.rows(buffer, rows)

    def announce(self, flag: int, at: float, lead_s: float) -> None:
        self._flags.expect(flag, at + lead_s)
        self._announcer.send_at(self._unsaid + frame(NearlyDone(flag)), at)

    def cancel_announcement(self) -> bool:
        if was_sent := self._announcer.cancel():
            self._unsaid = b""
        return was_sent

    def has_order(self) -> bool:
        if self._unsaid and clock.now() > self._say_by:
            self._flush()
        return bool(self._unread or self._poller.poll(0))

    async def next_step(self) -> Order:
        if self._unsaid and not self._unread and not self._poller.poll(LATER_S * 1000):
            self._flush()
        unread = self._unread
        while (
            len(unread) < LENGTH.size or len(unread) < LENGTH.size + LENGTH.unpack_from(unread)[0]
        ):
            try:
                more = self._channel.recv(READ_BYTES)
            except ConnectionError:
                more = b""
            if not more:
                raise _AgentGoneError
            unread += more
        end = LENGTH.size + LENGTH.unpack_from(unread)[0]
        order: Order = _RUN.decode(unread[LENGTH.size : end])
        del unread[:end]
        return order

    async def hold_blocks(self, count: int) -> None:
        time.sleep(self._room.hold(count))

    async def wait_for_flag(self, flag: int) -> bool:
        return self._flags.wait(flag) is Outcome.SET

    async def wait_for_device(self, started: float, rows: int, slowdown: float) -> None:
        self._layers.wait(started, rows, slowdown)
        self._record.await_copy()

    async def sleep(self) -> None:
        if has_hung_up(self._channel.fileno(), POLL_S):
            raise _AgentGoneError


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
