"""The ledger's own process, so that booking shares no interpreter with the loader's decisions.

A loader forks it, hands it every connection for usage, and tells it when to lead. Otherwise it
follows the log. It ends with the loader, which starts another if it dies first or loses its cache.
So to an operator they are one node.
"""

import asyncio
import logging
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from msgspec import Struct
from msgspec.msgpack import Decoder, encode
from setproctitle import setproctitle

from ringserve.log.reader import Reader
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Hello, Identity, LinkError
from ringserve.protocol.link import Link, serve
from ringserve.protocol.node import run_node
from ringserve.protocol.waiting_room import WaitingRoom
from ringserve.system.linux import die_with
from ringserve.usage.cache import Cache
from ringserve.usage.service import LedgerService
from ringserve.usage.view import Append, Appended, Leader, LoaderView, News, Word

CLOSE_S = 1.0
"""How long a loader that stops gives its ledger to close its store."""
RESTART_S = 1.0
HEALTH_S = 0.5
SILENT_S = 10
"""A leader's ledger has news twice a second. `status` names one that has had none for this long."""
MAX_CALLERS = 4096
"""Connections that wait for the ledger's process to take them. Any more must dial again."""

log = logging.getLogger(__name__)


class Turn(Struct, frozen=True, tag=True):
    """The loader has begun to lead, or has another reason not to."""

    number: int
    excuse: str
    first: Word | None = None


class Health(Struct, frozen=True, tag=True):
    """The trouble that the ledger has had with the loader's disk since it last said so."""

    failure: str
    log_damage: str = ""


class _Heir(Struct, frozen=True):
    """What a restarted ledger process reads from its standard input."""

    parent: int
    cluster: bytes
    name: str
    incarnation: int
    state_dir: bytes
    channel: int
    door: int


_LOCATION = Decoder(tuple[str, bytes])
"""The loader's first message: the URL or the folder of its copy of the log."""
_FROM_LOADER = Decoder(Turn | Word | Appended)
_FROM_LEDGER = Decoder(tuple[int, News | Append | Health])
"""Each comes after its turn's number."""


class LedgerProcess:
    """The loader's end. Making one forks, so do that before any thread starts."""

    def __init__(self, identity: Identity, state_dir: Path) -> None:
        self._identity, self._state_dir = identity, state_dir
        self._heir: subprocess.Popen[bytes] | None = None
        channel, door = self._make_sockets()
        parent, self._pid = os.getpid(), os.fork()
        if not self._pid:
            self._channel.close()
            ledger = _Ledger(identity, state_dir)
            _main(parent, ledger, channel, _Door(fileno=door.detach()))
        channel.close()
        door.close()
        self._callers: asyncio.Queue[socket.socket] = asyncio.Queue(MAX_CALLERS)
        self._link: Link | None = None
        self._leader: Leader | None = None
        self._turn = Turn(0, "is waiting for its store")
        self._silent_s = 0

    def _make_sockets(self) -> tuple[socket.socket, socket.socket]:
        """Return the ledger's ends."""
        self._channel, channel = socket.socketpair()
        self._door, door = socket.socketpair(type=socket.SOCK_SEQPACKET)
        return channel, door

    def take(self, caller: socket.socket) -> None:
        caller.close() if self._callers.full() else self._callers.put_nowait(caller)

    def follow(self, leader: Leader | None, excuse: str) -> None:
        if not leader or leader is not self._leader:
            self._begin_turn(leader, excuse)

    def _begin_turn(self, leader: Leader | None, excuse: str) -> None:
        self._leader = leader
        self._turn = Turn(self._turn.number + 1, excuse, leader.first_word() if leader else None)
        if self._link:
            self._link.send(self._turn)

    async def run(self, location: str | Path, hear: Callable[[Health], None]) -> NoReturn:
        """`location` is that of the loader's copy of the log."""
        while True:
            await self._converse(location, hear)
            log.error("the ledger's process has ended, so another starts")
            if self._leader:
                self._leader.note_problem("its process has ended, and is starting again")
            await asyncio.sleep(RESTART_S)
            self._start_heir()
            self._begin_turn(self._leader, self._turn.excuse)

    def _start_heir(self) -> None:
        """Restart the ledger as a new interpreter, since a process with threads cannot fork."""
        self._channel.close()
        self._door.close()
        channel, door = self._make_sockets()
        who, ends = self._identity, (channel.fileno(), door.fileno())
        named = os.getpid(), bytes(who.cluster.folder), who.name, who.incarnation
        told = _Heir(*named, bytes(self._state_dir), *ends)
        argv = [sys.executable, "-P", "-m", __name__]
        with channel, door:
            self._heir = subprocess.Popen(argv, stdin=subprocess.PIPE, pass_fds=ends)
        self._pid = self._heir.pid
        assert self._heir.stdin
        with suppress(BrokenPipeError), self._heir.stdin as pipe:
            pipe.write(encode(told))

    async def _converse(self, location: str | Path, hear: Callable[[Health], None]) -> None:
        """Return once the process has ended."""
        link = self._link = Link(*await asyncio.open_connection(sock=self._channel.dup()))
        link.send((location, b"") if isinstance(location, str) else ("", bytes(location)))
        link.send(self._turn)
        passing = asyncio.create_task(self._pass_callers())
        watching = asyncio.create_task(self._watch(hear))
        try:
            while True:
                turn, news = await link.receive(_FROM_LEDGER)
                self._silent_s = 0
                if turn != self._turn.number:
                    continue
                if isinstance(news, Health):
                    hear(news)
                elif not self._leader:
                    continue
                elif isinstance(news, Append):
                    self._leader.append(news, partial(self._tell, turn))
                else:
                    link.send(self._leader.to(news))
        except LinkError:
            os.kill(self._pid, signal.SIGKILL)  # Or it could keep its file from the next one.
        finally:
            passing.cancel()
            watching.cancel()
            self._channel.shutdown(socket.SHUT_RDWR)
            link.abort()
            self._link, self._silent_s = None, 0
            with suppress(TimeoutError):
                async with asyncio.timeout(CLOSE_S):
                    while not self._has_ended():
                        await asyncio.sleep(0.005)

    def _tell(self, turn: int, appended: Appended) -> None:
        if self._link and turn == self._turn.number:
            self._link.send(appended)

    def _has_ended(self) -> bool:
        if self._heir:
            return self._heir.poll() is not None
        return bool(os.waitpid(self._pid, os.WNOHANG)[0])

    async def _watch(self, hear: Callable[[Health], None]) -> NoReturn:
        """Report a silent ledger. Sleeps are counted, so a pause of the loader is no silence."""
        while True:
            await asyncio.sleep(1)
            self._silent_s = self._silent_s + 1 if self._leader else 0
            if self._leader and self._silent_s >= SILENT_S:
                hear(Health("its ledger's process is silent"))
                self._leader.note_problem(
                    f"its process (pid {self._pid}) has been silent for {self._silent_s} s; "
                    "restart the loader"
                )

    async def _pass_callers(self) -> NoReturn:
        self._door.setblocking(False)
        while True:
            with await self._callers.get() as caller, suppress(OSError):
                while not self._has_passed(caller):
                    await asyncio.sleep(0.01)

    def _has_passed(self, caller: socket.socket) -> bool:
        if self._leader and self._leader.is_listening():
            return False  # The handshakes for control go first, since commands wait for those.
        with suppress(BlockingIOError):
            return bool(socket.send_fds(self._door, [b"+"], [caller.fileno()]))
        return False


class _Door(socket.socket):
    """A listener whose connections another process has accepted."""

    def accept(self) -> tuple[socket.socket, Any]:
        _, descriptors, _, _ = socket.recv_fds(self, 1, 1)
        if not descriptors:
            raise OSError("the ledger's process has too many open files")
        return socket.socket(fileno=descriptors[0]), None


class _Spell:
    """The ledger's service for one term of the loader. It ends with all its links."""

    def __init__(self, cache: Cache, view: LoaderView, tasks: asyncio.TaskGroup) -> None:
        self.view = view
        self.service = LedgerService(cache, view)
        self._running = tasks.create_task(self.service.run())
        self._links: set[Link] = set()

    async def converse(self, link: Link) -> None:
        self._links.add(link)
        try:
            await self.service.converse(link)
        except LinkError as error:
            if isinstance(error.__cause__, EOFError):
                await self.view.peer_closed(link.peer)
            raise
        finally:
            self._links.remove(link)

    async def end(self) -> None:
        self._running.cancel()
        for link in self._links:
            link.abort()
        await asyncio.wait([self._running])
        self.view.end()  # Any sooner, a task of the service could fail before it is cancelled.


class _Ledger:
    def __init__(self, identity: Identity, state_dir: Path) -> None:
        self.identity, self._state_dir = identity, state_dir
        self._spell: _Spell | None = None
        self._following: asyncio.Task[NoReturn] | None = None
        self._excuse = "is starting"
        self._turn = 0

    async def run(self, channel: socket.socket, door: _Door) -> NoReturn:
        loader, room = Link(*await asyncio.open_connection(sock=channel)), WaitingRoom()
        links = serve(self.identity, door, self._converse, objection=self._object, hold=room.hold)
        url, folder = await loader.receive(_LOCATION)
        reader = Reader.beside_loader(url or Path(os.fsdecode(folder)), self.identity.cluster.id)
        cache = Cache(self._state_dir, reader)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(links)
            tasks.create_task(_end_once_lost(cache))
            tasks.create_task(self._tell_health(cache, loader))
            with suppress(LinkError):
                while True:
                    said = await loader.receive(_FROM_LOADER)
                    if isinstance(said, Turn):
                        await self._end_turn()
                        self._begin_turn(said, cache, loader, tasks)
                        room.follow(leads=bool(self._spell))
                        await asyncio.sleep(0)  # A task that never began would clean nothing up.
                    elif self._spell:
                        self._spell.view.hear(said)
            await self._end_turn()
            await cache.close()
            logging.shutdown()
            os._exit(0)

    async def _tell_health(self, cache: Cache, loader: Link) -> NoReturn:
        while True:
            await asyncio.sleep(HEALTH_S)
            if cache.failure or cache.log_damage:
                damage = cache.log_damage if self._spell else ""  # A standby may have mended it.
                loader.send((self._turn, Health(cache.failure, damage)))
                cache.failure = cache.log_damage = ""

    async def _end_turn(self) -> None:
        if self._following:
            self._following.cancel()
        ended, self._spell = self._spell, None
        if ended:
            await ended.end()

    def _begin_turn(self, turn: Turn, cache: Cache, loader: Link, tasks: asyncio.TaskGroup) -> None:
        self._turn, self._excuse, cache.log_damage = turn.number, turn.excuse, ""
        cache.reader.term = turn.first.term if turn.first else 0
        if turn.first:
            view = LoaderView(turn.first, lambda news: loader.send((turn.number, news)))
            self._spell = _Spell(cache, view, tasks)
        else:
            cache.reader.confirmed = 0  # The next log may be another.
            self._following = tasks.create_task(cache.follow())

    def _object(self, hello: Hello) -> str | None:
        if hello.purpose != "usage":
            return "this connection is for usage"
        return None if self._spell else f"loader {self.identity.name} {self._excuse}"

    async def _converse(self, link: Link) -> None:
        if self._spell:
            await self._spell.converse(link)


async def _end_once_lost(cache: Cache) -> NoReturn:
    """Exit once the cache is lost. Flush the logs first, since the loader then kills us."""
    await cache.is_lost.wait()
    logging.shutdown()
    os._exit(0)


def _main(parent: int, ledger: _Ledger, channel: socket.socket, door: _Door) -> NoReturn:
    try:
        die_with(parent)
        setproctitle("ringserve ledger")
        # A signal to stop is for the loader, whose nodes may still be sending their last usage.
        run_node(ledger.identity, lambda stop: ledger.run(channel, door))
    except Exception:
        log.exception("the ledger's process has failed")
    finally:
        logging.shutdown()
        os._exit(1)


def _main_of_heir() -> NoReturn:
    told = Decoder(_Heir).decode(sys.stdin.buffer.read())
    cluster = Cluster(Path(os.fsdecode(told.cluster)))
    identity = Identity(cluster, "loader", told.name, told.incarnation)
    ends = socket.socket(fileno=told.channel), _Door(fileno=told.door)
    _main(told.parent, _Ledger(identity, Path(os.fsdecode(told.state_dir))), *ends)


if __name__ == "__main__":
    _main_of_heir()
