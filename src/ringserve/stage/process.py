"""The body of a stage process."""

import hashlib
import socket
import time
import traceback
from pathlib import Path

import msgspec
from setproctitle import setproctitle

from ringserve import clock
from ringserve.backends.interface import ModelError, Slice
from ringserve.backends.registry import backend_named
from ringserve.errors import RingserveError
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.protocol.ring import LEAD_S
from ringserve.stage.arena import Arena
from ringserve.stage.core import StageCore, leased
from ringserve.stage.gates import Gates
from ringserve.stage.herald import Herald
from ringserve.stage.linux import wake_on_time
from ringserve.stage.messages import Done, Failed, Held, Inspect, Launch, NotStarted, Ready, Turn
from ringserve.usage.record import Record

LOCK_WAIT_S = 5.0
POLL_S = 0.005
MAX_ERROR_CHARS = 2000
_JOB = msgspec.msgpack.Decoder(Launch | Inspect)
_TURN = msgspec.msgpack.Decoder(Turn)


def main(channel_descriptor: int, job_descriptor: int, *shared: int) -> None:
    channel = socket.socket(fileno=channel_descriptor)
    try:
        with open(job_descriptor, "rb") as file:
            job = _JOB.decode(file.read())
        if isinstance(job, Inspect):
            _inspect(job)
            channel.sendall(frame(Ready()))
        else:
            _serve(job, channel, Arena(shared[0], job.pin.row_bytes), Gates(shared[1]))
    except Exception as error:
        if isinstance(error, RingserveError | OSError):
            text = str(error)
        else:
            traceback.print_exc()
            text = f"{type(error).__name__}: {error}"
        # Safeguard: wrong weights are named as such
        channel.sendall(frame(Failed(text[:MAX_ERROR_CHARS], isinstance(error, ModelError))))


def _inspect(job: Inspect) -> None:
    setproctitle("ringserve verify")
    for first, last in job.slices:
        backend_named(job.pin.backend).verify(Path(job.folder), job.pin, range(first, last + 1))


def _serve(job: Launch, channel: socket.socket, arena: Arena, gates: Gates) -> None:
    # Safeguard: the place's lock
    _lock_place(job)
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
    _take_turns(StageCore(job.ring, layers, job.blocks, record.add), layers, channel, arena, gates)


def _take_turns(
    core: StageCore, layers: Slice, channel: socket.socket, arena: Arena, gates: Gates
) -> None:
    herald, lost_place = Herald(channel), False
    channel.sendall(frame(Ready()))
    with channel.makefile("rb") as incoming:
        while prefix := incoming.read(LENGTH.size):
            started = clock.now()
            turn = _TURN.decode(incoming.read(*LENGTH.unpack(prefix)))
            # Safeguard: a turn waits at its gates
            if lost_place or not all(map(gates.wait, turn.after)):
                lost_place = False
                channel.sendall(frame(NotStarted()))
                continue
            if turn.after:
                started = clock.now()
            batches = [(arena.table(*batch), arena.rows(*batch)) for batch in turn.batches]
            # Safeguard: the lease is read from shared memory
            lease_until, now = arena.lease_until, clock.now()
            try:
                if turn.gate and leased(lease_until, now):
                    gates.expect(turn.gate, started + turn.notice_s + LEAD_S)
                    herald.announce(turn.gate, started + turn.notice_s)
                tokens = core.run(turn, batches, lease_until, now)
                if tokens is None:
                    channel.sendall(frame(NotStarted()))
                    continue
                layers.wait(started, sum(rows for _, rows in turn.batches), turn.slowdown)
            finally:
                herald.cancel()
            # Safeguard: a gate opens only under a lease
            finished = clock.now()
            # Safeguard: the lease, before output leaves
            if not leased(arena.lease_until, clock.now()):
                # Another generation may now get the place, which a waiting turn was promised.
                # Safeguard: a stage that was held gives its place up
                lost_place = bool(turn.gate)
                channel.sendall(frame(Held()))
                # Safeguard: held output waits for the lease
                while not leased(arena.lease_until, clock.now()):
                    time.sleep(POLL_S)
            if turn.gate:
                gates.open(turn.gate)
            channel.sendall(frame(Done(finished - started, tokens)))


def _lock_place(job: Launch) -> None:
    """Hold, until this process ends, the machine's one lock for this generation and place.

    It is an abstract socket address and not a file, so wiping a state folder cannot free it.
    """
    place = f"{job.cluster_id}/{job.ring.generation}/{job.ring.ring}/{job.index}"
    lock = socket.socket(socket.AF_UNIX)
    deadline = clock.now() + LOCK_WAIT_S
    while True:
        try:
            lock.bind(f"\0ringserve/{hashlib.sha256(place.encode()).hexdigest()}")
        except OSError as error:
            if clock.now() > deadline:
                raise RingserveError(f"another process holds this place: {error}") from error
            time.sleep(POLL_S)
        else:
            lock.detach()
            return
