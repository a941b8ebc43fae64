"""Child processes: asks the keeper for them, gives them jobs, and kills them by pidfd."""

import asyncio
import logging
import os
import signal
import socket
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import NamedTuple

import msgspec
import psutil

from ringserve.host.keeper.messages import Born, Ended, Fork, Hold, Parcel, ToAgent, receive, send
from ringserve.host.keeper.process import Keeper
from ringserve.host.net._pump import backlog_bytes
from ringserve.host.stage.messages import Failed, Job, StageMessage
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.system import clock
from ringserve.system.linux import Descriptor, kill_pidfd, memory_file

KILL_S = 1.0
REPLACE_S = 1.0
"""The least time between two starts of a keeper."""
ROUSE_S = 2.0
"""A helper that is found stopped twice, this far apart, is told to continue."""
_MESSAGE = msgspec.msgpack.Decoder(StageMessage)
_NEWS = msgspec.msgpack.Decoder(ToAgent)
_READ_BYTES = 1 << 16
log = logging.getLogger(__name__)


class _Employer(NamedTuple):
    """Whoever gave a child its job, and the channel between them."""

    channel: socket.socket
    spawned: Callable[[int], None]
    said: Callable[[StageMessage], None]
    exited: Callable[[], None]


class Child:
    """One process, which may not be born yet. Without a job it is parked, or an orphan."""

    def __init__(
        self, jobs: Descriptor, lifeline: Descriptor, pidfd: Descriptor | None = None, pid: int = 0
    ) -> None:
        self.pid = pid
        self.is_over = False
        """It has ended, or has been killed."""
        self.failed = False
        """By itself, as opposed to being killed."""
        self._jobs = jobs
        self._lifeline = lifeline
        self._pidfd = pidfd
        self._employer: _Employer | None = None
        self._doomed = False
        self._unread = bytearray()

    @property
    def descriptors(self) -> tuple[Descriptor, ...]:
        """All that another agent needs to make this object again."""
        assert self._pidfd
        return self._jobs, self._lifeline, self._pidfd

    def employ(
        self,
        job: Job,
        shared: Sequence[int],
        spawned: Callable[[int], None],
        said: Callable[[StageMessage], None],
        exited: Callable[[], None],
    ) -> None:
        """Raise `OSError`, or else call `exited` exactly once. No callback runs within this."""
        with ExitStack() as on_failure:
            ours, theirs = map(on_failure.enter_context, socket.socketpair())
            with open(memory_file("ringserve-job"), "w+b") as file, theirs:
                file.write(msgspec.msgpack.encode(job))
                file.seek(0)
                jobs = socket.socket(fileno=os.dup(self._jobs.number))
                jobs.setblocking(False)
                with jobs, suppress(ConnectionError):  # Its end will be heard of.
                    socket.send_fds(jobs, [b"+"], [theirs.fileno(), file.fileno(), *shared])
            on_failure.pop_all()
        ours.setblocking(False)
        self._employer = _Employer(ours, spawned, said, exited)
        if self.pid:
            asyncio.get_running_loop().call_soon(self._begin)

    def send(self, message: object) -> None:
        """A stage has two small steps at most, so this never waits. If it has died, so be it."""
        if self._employer:
            with suppress(OSError):
                self._employer.channel.sendall(frame(message))

    def kill(self) -> None:
        self._doomed = self.is_over = True
        if self._pidfd:
            with suppress(ProcessLookupError):
                kill_pidfd(self._pidfd.number)

    @property
    def is_deaf(self) -> bool:
        """Whether it has been given a job, and has not taken it."""
        with suppress(OSError), socket.socket(fileno=os.dup(self._jobs.number)) as jobs:
            return bool(backlog_bytes(jobs))
        return False

    def kill_if_deaf(self) -> None:
        if self.is_deaf:
            self.kill()

    def born(self, pid: int, pidfd: Descriptor) -> None:
        self.pid = pid
        self._pidfd = pidfd
        self._begin()
        # Safeguard: a kill that comes before the birth
        if self._doomed:
            self.kill()

    def stillborn(self, error: str) -> None:
        self._end(f"cannot start a process: {error}")

    def ended(self, status: int | None) -> None:
        """The status is None if the keeper that forked it has gone."""
        while self.pid and self._read():  # Its last words say why.
            pass
        if self.failed or self._doomed or status == 0:
            self._end("")
        elif status is None:
            self._end("its process ended")
        elif status < 0:
            self._end(f"killed by signal {-status} ({signal.strsignal(-status)})")
        else:
            self.failed = True
            self._end(f"exited with status {status}")

    def _begin(self) -> None:
        if self._employer:
            asyncio.get_running_loop().add_reader(self._employer.channel.fileno(), self._read)
            self._employer.spawned(self.pid)

    def _end(self, error: str) -> None:
        self.is_over = True
        if employer := self._employer:
            self._employer = None
            asyncio.get_running_loop().remove_reader(employer.channel.fileno())
            employer.channel.close()
            if error:
                employer.said(Failed(error))
            employer.exited()

    def _read(self) -> bool:
        if not (employer := self._employer):
            return False
        try:
            data = employer.channel.recv(_READ_BYTES)
        except BlockingIOError:
            return False
        except OSError:
            data = b""
        if not data:
            asyncio.get_running_loop().remove_reader(employer.channel.fileno())
            return False
        unread = self._unread
        unread += data
        while len(unread) >= LENGTH.size:
            end = LENGTH.size + LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                break
            message = _MESSAGE.decode(unread[LENGTH.size : end])
            del unread[:end]
            self.failed |= isinstance(message, Failed)
            employer.said(message)
        return True


class Children:
    """The agent's side of its keeper. Nothing here waits, so a paused keeper blocks nothing."""

    def __init__(self, keeper: Keeper, channel: socket.socket) -> None:
        self._keeper = keeper
        self._channel = channel
        self._unasked: deque[tuple[Child, Fork, list[Descriptor]]] = deque()
        self._unborn: deque[Child] = deque()
        self._living: dict[int, Child] = {}
        self._watched: set[Child] = set()
        self._parcels: Mapping[bytes, Parcel] = {}
        self._unsent: set[bytes] = set()
        """The keys for which the keeper does not hold what `_parcels` has."""
        self._connected = False
        self._closed = False
        self._keeper_died = asyncio.Event()

    def fork(self, backend: str = "") -> Child:
        """Start a process with no job. With a `backend` it imports that meanwhile."""
        ours, theirs = (
            Descriptor(end.detach()) for end in socket.socketpair(type=socket.SOCK_SEQPACKET)
        )
        hanging, held = map(Descriptor, os.pipe())
        child = Child(ours, held)
        self._unasked.append((child, Fork(backend), [theirs, hanging]))
        self._flush()
        return child

    def spawn(
        self,
        job: Job,
        shared: Sequence[int],
        spawned: Callable[[int], None],
        said: Callable[[StageMessage], None],
        exited: Callable[[], None],
    ) -> Child:
        child = self.fork()
        try:
            child.employ(job, shared, spawned, said, exited)
        except OSError:
            child.kill()
            raise
        return child

    def watch(self, child: Child) -> None:
        """Hear of the end of a process that this keeper did not fork."""
        loop = asyncio.get_running_loop()
        pidfd = child.descriptors[-1].number

        def ended() -> None:
            loop.remove_reader(pidfd)
            self._watched.remove(child)
            child.ended(None)

        self._watched.add(child)
        loop.add_reader(pidfd, ended)

    def deposit(self, parcels: Mapping[bytes, Parcel]) -> None:
        """Have the keeper hold exactly these for the next agent."""
        keys = parcels.keys() | self._parcels.keys()
        self._unsent |= {key for key in keys if parcels.get(key) != self._parcels.get(key)}
        self._parcels = parcels
        self._flush()

    async def kill_all(self) -> None:
        """Kill every child, wait at most `KILL_S` for those that cannot die, and end the keeper."""
        give_up_at = clock.now() + KILL_S
        while children := [*self._unborn, *self._living.values(), *self._watched]:
            for child in children:
                child.kill()
            if clock.now() > give_up_at:
                break
            await asyncio.sleep(0.005)
        self._closed = True
        self._keeper.kill()

    async def run(self) -> None:
        """Keep a keeper running."""
        loop = asyncio.get_running_loop()
        self._rouse(set())
        while not self._closed:
            self._channel.setblocking(False)
            loop.add_reader(self._channel.fileno(), self._hear)
            self._connected = True
            self._unsent |= self._parcels.keys()
            self._flush()
            await asyncio.gather(self._keeper_died.wait(), asyncio.sleep(REPLACE_S))
            self._keeper_died.clear()
            if not self._closed:
                log.warning("the keeper has died; starting another")
                self._channel = self._keeper.replace()

    def _rouse(self, before: set[int]) -> None:
        """Nothing times the keeper, or a child that has yet to take its job, as steps are timed.

        Killing a keeper would fail the starts that it was asked for. A host that wakes from a pause
        may wake its agent first, so one look is not enough.
        """
        deaf = (pid for pid, child in self._living.items() if child.is_deaf)
        stopped = set()
        for pid in filter(None, (self._keeper.pid, *deaf)):
            with suppress(psutil.Error, OSError):
                if (process := psutil.Process(pid)).status() == psutil.STATUS_STOPPED:
                    stopped.add(pid)
                    if pid in before:
                        log.warning("helper process %d was stopped; continuing it", pid)
                        process.resume()
        asyncio.get_running_loop().call_later(ROUSE_S, self._rouse, stopped)

    def _flush(self) -> None:
        if not self._connected or not (self._unasked or self._unsent):
            return
        loop = asyncio.get_running_loop()
        try:
            while self._unsent:
                key = min(self._unsent)
                send(self._channel, *self._parcels.get(key, Parcel(Hold(key), ())))
                self._unsent.remove(key)
            while self._unasked:
                child, request, descriptors = self._unasked[0]
                send(self._channel, request, descriptors)
                self._unasked.popleft()
                self._unborn.append(child)
        except BlockingIOError:
            loop.add_writer(self._channel.fileno(), self._flush)
            return
        except ConnectionError:
            pass  # The reader will find that too.
        loop.remove_writer(self._channel.fileno())

    def _hear(self) -> None:
        packet, descriptors = receive(self._channel)
        if not packet:
            self._lose_keeper()
            return
        news = _NEWS.decode(packet)
        if isinstance(news, Ended):
            if child := self._living.pop(news.pid, None):
                child.ended(news.status)
        elif isinstance(news, Born) and descriptors:
            child = self._living[news.pid] = self._unborn.popleft()
            child.born(news.pid, descriptors[0])
        else:
            error = "too many open files" if isinstance(news, Born) else news.error
            self._unborn.popleft().stillborn(error)

    def _lose_keeper(self) -> None:
        loop = asyncio.get_running_loop()
        loop.remove_reader(self._channel.fileno())
        loop.remove_writer(self._channel.fileno())
        self._channel.close()
        self._connected = False
        self._keeper_died.set()
        while self._living:
            self.watch(self._living.popitem()[1])
        while self._unborn:
            self._unborn.popleft().stillborn("the keeper died")
