"""Child processes: asks the keeper for them, gives them jobs, and kills them by pidfd."""

import asyncio
import logging
import os
import select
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
from ringserve.system import clock, processor
from ringserve.system.linux import Descriptor, kill_pidfd, memory_file

KILL_S = 1.0
REPLACE_S = 1.0
"""The least time between two starts of a keeper."""
ROUSE_S = 2.0
"""A helper that is found stopped twice, this far apart, is told to continue."""
HUNG_LOOKS = 4
"""One that owes something, and has got nowhere between so many looks, is killed."""
STARVED_S = 0.05
"""A look does not count if the helper wants a processor, and has had less since the last one."""
CRASHES = signal.SIGSEGV, signal.SIGABRT, signal.SIGILL, signal.SIGFPE
"""A program brings these on itself. SIGBUS comes from bad memory, and SIGKILL from anyone."""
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


class _Look(NamedTuple):
    """At a helper process."""

    is_stopped: bool = False
    ran_s: float = 0
    paging: tuple[bytes, ...] = ()
    idle_looks: int = 0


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
        self.never_began = False
        """It was killed before it took its job, so its end says nothing of a stage's memory."""
        self._jobs = jobs
        self._lifeline = lifeline
        self._pidfd = pidfd
        self._employer: _Employer | None = None
        self._doomed = False
        self._is_orphan = pidfd is not None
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

    @property
    def has_begun(self) -> bool:
        return bool(self._employer) and not self.is_deaf

    @property
    def has_exited(self) -> bool:
        """By the kernel's word, and not the keeper's."""
        poller = select.poll()
        poller.register(self.descriptors[-1].number, select.POLLIN)
        return bool(poller.poll(0))

    def kill_if_deaf(self) -> None:
        if self.is_deaf:
            self.kill()

    def kill_as_hung(self) -> None:
        """For one that is deaf. An orphan has run its stage before."""
        self.never_began = not self._is_orphan
        self.kill()

    def write_off_if_killed(self) -> None:
        """For one that is deaf. It may be waiting for a dead disk, and it holds no device."""
        if self._doomed and not self._is_orphan:
            self._end("")

    def born(self, pid: int, pidfd: Descriptor) -> None:
        self.pid = pid
        self._pidfd = pidfd
        self._begin()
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
            self._end(
                f"killed by signal {-status} ({signal.strsignal(-status)})", -status in CRASHES
            )
        else:
            self.failed = True
            self._end(f"exited with status {status}")

    def _begin(self) -> None:
        if self._employer:
            asyncio.get_running_loop().add_reader(self._employer.channel.fileno(), self._read)
            self._employer.spawned(self.pid)

    def _end(self, error: str, is_crash: bool = False) -> None:
        self.is_over = True
        if employer := self._employer:
            self._employer = None
            asyncio.get_running_loop().remove_reader(employer.channel.fileno())
            employer.channel.close()
            if error:
                employer.said(Failed(error, is_crash=is_crash))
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
        self._unborn: deque[tuple[Child, Fork, list[Descriptor]]] = deque()
        self._living: dict[int, Child] = {}
        self._watched: set[Child] = set()
        self._parcels: Mapping[bytes, Parcel] = {}
        self._unsent: set[bytes] = set()
        """The keys for which the keeper does not hold what `_parcels` has."""
        self._connected = False
        self._closed = False
        self._looks: dict[int, _Look] = {}
        self._keeper_hung = False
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
        while children := [*(each[0] for each in self._unborn), *self._born()]:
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
        self._rouse()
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

    def _born(self) -> list[Child]:
        return [*self._living.values(), *self._watched]

    def _rouse(self) -> None:
        """Nothing times the keeper, or a child that has yet to take its job, as steps are timed.

        A host that wakes from a pause may wake its agent first, so one look is not enough. A helper
        that pages is given any time, since it may be importing a back end on a slow machine.
        """
        asyncio.get_running_loop().call_later(ROUSE_S, self._rouse)
        before, self._looks = self._looks, {}
        for child in self._born():
            if child.is_deaf:
                child.write_off_if_killed()
                if self._has_hung(child.pid, before, owes=True):
                    child.kill_as_hung()
        if self._connected and self._keeper_hung:
            self._keeper.abandon()
            self._lose_keeper()
        elif self._connected and self._keeper.pid:
            owes = bool(self._unborn or self._unasked or self._unsent)
            owes = owes or any(child.has_exited for child in self._living.values())
            if self._has_hung(self._keeper.pid, before, owes=owes):
                self._kill_keeper()

    def _has_hung(self, pid: int, before: Mapping[int, _Look], *, owes: bool) -> bool:
        """One that is only stopped is continued."""
        last = before.get(pid, _Look())
        is_stopped, ran_s = processor.is_stopped(pid), processor.ran_s(pid)
        if is_stopped and last.is_stopped:
            log.warning("helper process %d was stopped; continuing it", pid)
            processor.resume(pid)
        paging = processor.paging(pid)
        is_idle = owes and paging == last.paging and not is_stopped
        counts = is_idle and not (processor.is_runnable(pid) and ran_s - last.ran_s < STARVED_S)
        idle_looks = last.idle_looks + counts if is_idle else 0
        self._looks[pid] = _Look(is_stopped, ran_s, paging, idle_looks)
        if has_hung := counts and idle_looks == HUNG_LOOKS:
            log.warning("helper process %d has hung; killing it", pid)
        return has_hung

    def _kill_keeper(self) -> None:
        """And any child that it has not announced, which would share a job with its double."""
        with suppress(psutil.Error):
            keeper = psutil.Process(self._keeper.pid)
            for child in keeper.children():
                if child.pid not in self._living:
                    child.kill()
            keeper.kill()
            self._keeper_hung = True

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
                _, request, descriptors = self._unasked[0]
                send(self._channel, request, descriptors)
                self._unborn.append(self._unasked.popleft())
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
        self._looks.pop(self._keeper.pid, None)
        news = _NEWS.decode(packet)
        if isinstance(news, Ended):
            if child := self._living.pop(news.pid, None):
                child.ended(news.status)
        elif isinstance(news, Born) and descriptors:
            child = self._living[news.pid] = self._unborn.popleft()[0]
            child.born(news.pid, descriptors[0])
        else:
            error = "too many open files" if isinstance(news, Born) else news.error
            self._unborn.popleft()[0].stillborn(error)

    def _lose_keeper(self) -> None:
        loop = asyncio.get_running_loop()
        loop.remove_reader(self._channel.fileno())
        loop.remove_writer(self._channel.fileno())
        self._channel.close()
        self._connected = False
        self._keeper_died.set()
        while self._living:
            self.watch(self._living.popitem()[1])
        hung, self._keeper_hung = self._keeper_hung, False
        while self._unborn:
            child, _, _ = asked = self._unborn.popleft()
            if hung and not child.has_begun:
                self._unasked.append(asked)
            else:
                child.stillborn("the keeper died")
