"""Child processes: asks the spawner for them, talks to them, and kills them by pidfd."""

import asyncio
import os
import signal
import socket
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress

import msgspec

from ringserve.errors import RingserveError
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.stage.linux import kill_pidfd, memory_file
from ringserve.stage.messages import Failed, Inspect, Launch, SendRows, StageMessage
from ringserve.stage.spawner import ENDED, NEWS, NOT_BORN

_MESSAGE = msgspec.msgpack.Decoder(StageMessage)
_READ_BYTES = 1 << 16


class Child:
    def __init__(
        self,
        channel: socket.socket,
        spawned: Callable[[int], None],
        said: Callable[[StageMessage], None],
        exited: Callable[[], None],
    ) -> None:
        self._channel = channel
        self._spawned = spawned
        self._said = said
        self._exited = exited
        self._loop = asyncio.get_running_loop()
        self._pidfd: int | None = None
        self._doomed = False
        self._unread = bytearray()
        channel.setblocking(False)

    def send(self, message: object) -> None:
        """A stage has two small steps at most, so this never waits. If it has died, so be it."""
        with suppress(OSError):
            self._channel.sendall(frame(message))

    def kill(self) -> None:
        self._doomed = True
        if self._pidfd is not None:
            with suppress(ProcessLookupError):
                kill_pidfd(self._pidfd)

    def born(self, pid: int, pidfd: int) -> None:
        self._pidfd = pidfd
        self._loop.add_reader(self._channel.fileno(), self._read)
        self._spawned(pid)
        # Safeguard: a kill that comes before the birth
        if self._doomed:
            self.kill()

    def stillborn(self, error: str) -> None:
        self._channel.close()
        self._said(Failed(f"cannot start a process: {error}"))
        self._exited()

    def _read(self) -> bool:
        try:
            data = self._channel.recv(_READ_BYTES)
        except BlockingIOError:
            return False
        except OSError:
            data = b""
        if not data:
            self._loop.remove_reader(self._channel.fileno())
            return False
        unread = self._unread
        unread += data
        while len(unread) >= LENGTH.size:
            end = LENGTH.size + LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                break
            message = _MESSAGE.decode(unread[LENGTH.size : end])
            del unread[:end]
            self._said(message)
        return True

    def ended(self, status: int) -> None:
        while self._read():  # Its last words say why.
            pass
        self._loop.remove_reader(self._channel.fileno())
        self._channel.close()
        if self._pidfd is not None:
            os.close(self._pidfd)
            self._pidfd = None
        if status < 0 and not self._doomed:
            self._said(Failed(f"killed by signal {-status} ({signal.strsignal(-status)})"))
        elif status > 0:
            self._said(Failed(f"exited with status {status}"))
        self._exited()


class Children:
    def __init__(self, spawner: socket.socket) -> None:
        self._spawner = spawner
        self._requests: asyncio.Queue[tuple[Child, list[int]]] = asyncio.Queue()
        self._unborn: deque[Child] = deque()
        self._living: dict[int, Child] = {}

    def spawn(
        self,
        job: Launch | Inspect | SendRows,
        shared: Sequence[int],
        spawned: Callable[[int], None],
        said: Callable[[StageMessage], None],
        exited: Callable[[], None],
    ) -> Child:
        with ExitStack() as on_failure:
            ours, theirs = map(on_failure.enter_context, socket.socketpair())
            job_file = memory_file("ringserve-job")
            on_failure.callback(os.close, job_file)
            with open(job_file, "wb", closefd=False) as file:
                file.write(msgspec.msgpack.encode(job))
                file.seek(0)
            memory: list[int] = []
            for descriptor in shared:
                memory.append(os.dup(descriptor))
                on_failure.callback(os.close, memory[-1])
            on_failure.pop_all()
        descriptors = [theirs.detach(), job_file, *memory]
        child = Child(ours, spawned, said, exited)
        self._requests.put_nowait((child, descriptors))
        return child

    async def run(self) -> None:
        """Pass requests to the spawner one at a time, so that a paused one blocks nothing else."""
        loop = asyncio.get_running_loop()
        answered = asyncio.Event()
        self._spawner.setblocking(False)
        loop.add_reader(self._spawner.fileno(), self._hear, answered)
        while True:
            child, descriptors = await self._requests.get()
            answered.clear()
            self._unborn.append(child)
            socket.send_fds(self._spawner, [b"+"], descriptors)
            for descriptor in descriptors:
                os.close(descriptor)
            await answered.wait()

    def _hear(self, answered: asyncio.Event) -> None:
        reply, descriptors, _, _ = socket.recv_fds(self._spawner, NEWS.size, 1)
        if not reply:
            asyncio.get_running_loop().remove_reader(self._spawner.fileno())
            raise RingserveError("the process that starts stages has died, and all stages with it")
        what, pid, number = NEWS.unpack(reply)
        if what == ENDED:
            self._living.pop(pid).ended(number)
            return
        child = self._unborn.popleft()
        answered.set()
        if what == NOT_BORN:
            child.stillborn(os.strerror(number))
        else:
            self._living[pid] = child
            child.born(pid, descriptors[0])
