"""What a loader knows of its store, whichever kind that is."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import NoReturn

from ringserve.log.copy import Copy
from ringserve.log.election import Standby
from ringserve.log.etcd import peers
from ringserve.log.etcd.folders import SCHEME
from ringserve.log.messages import Idle
from ringserve.log.reader import Reader
from ringserve.log.records import Latest, Record
from ringserve.log.writer import Writer
from ringserve.protocol.handshake import Hello, Identity
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Event, Problem
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder

IDLE_S = 1.0


class Store(ABC):
    """A loader keeps `run` going, and repeats `stand`, `start` and `resign`.

    `stand` and `start` may raise `StoreError`, after which the loader calls `resign` as well.
    Nodes are named by role and name, as in "agent h1".
    """

    def __init__(self, identity: Identity, copy_location: str | Path) -> None:
        self.identity = identity
        self.copy_location = copy_location
        self.reader = Reader(Copy(copy_location, identity.cluster.id))
        self.standby = Standby()
        self.is_down = False
        """Set while this loader's tries for a turn keep failing. Other loaders are told."""
        self.offered: tuple[int, ...] = ()
        """The rank of the log that this loader last offered to `recover`."""
        self.read_unloads: Callable[[], Awaitable[list[Event]]] = _no_unloads
        """Gives those that this loader has taken beside the log. Other loaders are told."""

    @abstractmethod
    async def run(self) -> NoReturn:
        """Keep the loader's own copy up to date. It raises only what trying again cannot mend."""

    @abstractmethod
    async def stand(self, explain: Callable[[str], None]) -> None:
        """Return when it is this loader's turn. `explain` gets "is a standby, and NAME leads"."""

    @abstractmethod
    async def start(self) -> Writer:
        """Begin a term. The own copy then has every confirmed record, and no other."""

    @abstractmethod
    async def resign(self) -> None:
        """End the turn, and let a standby take over at once. It never raises."""

    @abstractmethod
    async def converse(self, link: Link) -> None:
        """Serve a link whose purpose is `copy`. Only `objection` turns those away."""

    @abstractmethod
    def problems(self) -> list[Problem]: ...

    @abstractmethod
    def give_up(self) -> None:
        """Let this turn's `start` go on in a new era from `latest`, even an empty log.

        It may take a later log, but never an earlier one. If that log goes out of reach, it waits.
        """

    @abstractmethod
    def latest(self) -> Latest:
        """The log that `give_up` would go on from, while `start` awaits someone."""

    @abstractmethod
    async def read_latest(self) -> list[Record]:
        """The journal of that log, if it is not the own copy. It changes no copy."""

    async def mend(self) -> None:
        """Between turns: set the own copy aside if it is damaged. The next turn fills it again."""
        await self.reader.mend()

    async def ask_loaders(self) -> list[peers.Peer]:
        """What the other loaders in reach say of themselves."""
        async with peers.in_reach(self.identity) as others:
            return others

    def objection(self, hello: Hello) -> str | None:
        """Why this loader turns away a link for `copy`."""
        return None

    def awaited(self) -> tuple[str, ...]:
        """Whom `start` is waiting for. `problems` then says what an operator can do."""
        return ()

    def holders(self) -> tuple[str, ...]:
        return ()

    def doubted(self) -> set[str]:
        """The holders whose disks may have gone back while they ran."""
        return set()

    def offer(self, *, is_offered: bool) -> None:
        """While the lead is on offer, a standby may take it."""
        return

    def enrol(self, nodes: Collection[str]) -> None:
        """From now on, only these nodes may become holders. Those that are holders stay."""
        return

    def forget(self, node: str) -> None:
        """An operator has declared this node's copy destroyed."""
        return


async def _no_unloads() -> list[Event]:
    return []


async def keep_idle(link: Link) -> None:
    """Serve a node's link for `copy` in a store that needs no holder."""
    while not link.has_ended:
        link.send(Idle())
        await asyncio.sleep(IDLE_S)


def open_store(identity: Identity, location: str | Path, state_dir: Path) -> Store:
    """`location` is a URL, or the folder of the default store. It touches no disk yet."""
    from ringserve.log.etcd.store import EtcdStore
    from ringserve.log.lone import LoneStore
    from ringserve.log.postgres import PostgresStore

    if str(location).startswith(SCHEME):
        return EtcdStore(identity, str(location), state_dir)
    if isinstance(location, str):
        return PostgresStore(identity, location, state_dir)
    return LoneStore(identity, location)


def create(location: str | Path, cluster_id: str) -> None:
    """Make a new cluster's log. A loader that finds none takes its disk for an emptied one."""
    from ringserve.log.etcd import store as replicated

    if str(location).startswith(SCHEME):
        replicated.create(str(location), cluster_id)
        return
    if isinstance(location, Path):
        make_folder(location)
    with closing(Copy(location, cluster_id)) as copy:
        if copy.outline().last:
            raise RingserveError(f"{copy.database.path or 'the database'} already holds a log")
        copy.add_confirmed(0, [Record().followed_by(0, "log", b"")])


def is_missing(location: str | Path, cluster_id: str) -> bool:
    from ringserve.log.etcd import store as replicated

    if str(location).startswith(SCHEME):
        return replicated.is_missing(str(location), cluster_id)
    with closing(Copy(location, cluster_id)) as copy:
        return not copy.outline().last


@asynccontextmanager
async def leading(store: Store) -> AsyncIterator[Writer]:
    """One whole turn, for a caller that does nothing while it waits."""
    try:
        await store.stand(lambda excuse: None)
        yield await store.start()
    finally:
        await store.resign()
