"""The shell of a lone store's real cores, as in `log.lone`. Generators stand for its tasks."""

from collections.abc import Callable, Generator
from functools import partial
from random import Random

from ringserve.log.disk import Answer
from ringserve.log.errors import StoreError
from ringserve.log.holders import LOADER
from ringserve.log.lead import Lead
from ringserve.log.messages import Idle
from ringserve.log.peers import Peer, Peers
from ringserve.log.problems import ANY_NODE
from ringserve.log.records import Record
from ringserve.log.seals import Seals
from ringserve.log.start import Start
from ringserve.log.store import IDLE_S
from ringserve.log.writer import Append
from ringserve.proof.simulator.network import End
from ringserve.proof.simulator.store import Store
from ringserve.proof.simulator.world import EPOCH_S, Process
from ringserve.protocol.handshake import Hello

TICK_S = 0.1
Condition = Callable[[], object]
Task = Generator[Condition, None, None]
"""A coroutine that yields each condition it waits for. It is dropped when the term ends."""


class Lone:
    def __init__(self, loader: Process, store: Store, on_end: Callable[[], None]) -> None:
        self._loader, self._world, self._store, self._on_end = loader, loader.world, store, on_end
        chance = Random(self._world.random.random())
        self.peers = Peers(Seals([bytes(32)], chance.randbytes), loader.machine)
        self.links: dict[str, End] = {}
        self.start: Start | None = None
        self.lead: Lead | None = None
        self.away: tuple[str, ...] = ()
        self._queue: list[Append] = []
        self._tasks: dict[Task, Condition] = {}
        loader.every(TICK_S, partial(self._advance, reviews=True))
        loader.every(IDLE_S, self._idle)

    def give_up(self) -> None:
        if self.start:
            self.start.gives_up = True

    def _idle(self) -> None:
        for link in self.links.values():
            link.send(Idle())

    def begin(self) -> None:
        self.lead = None
        self.start = Start(self.peers, self._world.random, EPOCH_S + self._world.now)

    def end(self, why: object) -> None:
        self._world.note(f"{self._loader.machine}: the term ends: {why}")
        self.start = self.lead = None
        self._queue, self._tasks, self.away = [], {}, ()
        self._on_end()

    @property
    def has_started(self) -> bool:
        return bool(self.lead and self.peers[LOADER].extent.confirmed >= self.lead.first)

    def awaited(self) -> tuple[str, ...]:
        return self.start.awaited if self.start else () if self.has_started else self.away

    def spawn(self, task: Task) -> None:
        self._tasks[task] = lambda: True
        self.wake()

    def submit(self, append: Append) -> Append:
        self._queue.append(append)
        self.wake()
        return append

    def confirming(self, append: Append) -> Condition:
        return lambda: (
            self.lead and self.lead.is_on_a_node and append.is_within(self.lead.confirmed.index)
        )

    def wake(self) -> None:
        self._loader.after(0, self._advance)

    def _take(self, last: Record) -> list[Record]:
        assert self.lead
        taken = [each for each in self._queue if each.stream == "journal"] or self._queue
        self._queue = [each for each in self._queue if each not in taken]
        records = []
        for each in taken:
            records += each.follow(last, self.lead.outline)
            last = each.record
        return records

    def accept(self, end: End, hello: Hello) -> bool:
        name, machine = f"{hello.role} {hello.name}", end.other.process.machine
        if not self.peers.admits(name, machine, self._loader.clock):
            return False
        if name in self.links:
            self.links[name].drop()
        self.links[name] = end
        self.peers.link(name, machine, self._loader.clock, place=machine)
        end.on_message = partial(self._advance, self.peers[name])
        end.on_close = lambda: (self.links.pop(name), self.peers.pop(name))
        self._advance()
        return True

    def _advance(
        self, peer: Peer | None = None, said: Answer | None = None, *, reviews: bool = False
    ) -> None:
        try:
            self._step(peer, said, reviews=reviews)
        except StoreError as error:
            self.end(error)
        requests, self.peers.out = self.peers.out, []
        for name, request in requests:
            if name == LOADER:
                self._store.disk.ask(
                    self._loader, request, partial(self._advance, self.peers[name])
                )
            else:
                self.links[name].send(request)
        for task in list(self._tasks):
            while self._loader.alive and task in self._tasks and self._tasks[task]():
                if condition := next(task, None):
                    self._tasks[task] = condition
                else:
                    del self._tasks[task]

    def _step(self, peer: Peer | None, said: Answer | None, *, reviews: bool) -> None:
        now = self._loader.clock
        if peer and said:
            self.peers.answered(peer, said, now)
            if self.lead:
                self.lead.answered(peer, said)
        is_news = not peer or peer.name == LOADER or peer.extent.last
        if self.start and is_news and (started := self.start.step(now)):
            for holder in sorted(set(self.start.awaited) - {LOADER}):
                self._store.hurt(holder)  # `recover` has declared its copy lost.
            self.start, self.lead = None, Lead(self.peers, started, now)
            self.lead.take = self._take
        if lead := self.lead:
            confirmed = lead.confirmed
            if reviews:
                lead.review(now)
            lead.step(now)
            if self.has_started and not lead.is_on_a_node:
                self.away = (ANY_NODE,)
            elif reviews or self.away:
                self.away = lead.away(now)
            if lead.confirmed != confirmed and lead.is_on_a_node:
                self._store.confirm(lead.confirmed.digest)
