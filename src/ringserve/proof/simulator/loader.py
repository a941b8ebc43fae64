"""A loader's shell, and the store that all loaders share."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ringserve.idempotency.rules import Batch, Facts, Key
from ringserve.loader import core
from ringserve.loader.records import Entry, Halted, LoadSaved, Record
from ringserve.loader.state import State
from ringserve.log.election import POLL_S, Lead, Standby
from ringserve.proof.history import LoadCommand
from ringserve.proof.simulator.audit import AuditedLoader
from ringserve.proof.simulator.network import End
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import EPOCH_S, Action, Process
from ringserve.protocol.control import (
    BY_LOADER,
    Assignment,
    Bind,
    Bound,
    Join,
    Load,
)
from ringserve.protocol.handshake import Hello
from ringserve.protocol.marks import Mark
from ringserve.protocol.signing import Signer

TICK_S = core.REVIEW_S
"""Slower than the real shell's, so that more happens between reviews, and runs are quick."""
SIGNER = Signer(Ed25519PrivateKey.from_private_bytes(bytes(32)))
T = TypeVar("T")
_ENTRY = msgspec.msgpack.Decoder(Entry)


@dataclass
class Journal:
    lead: Lead = field(default_factory=lambda: Lead(0, 0, ""))
    entries: tuple[bytes, ...] = ()
    sequence: int = 0
    index: int = 0
    """Of the log's last record."""
    ends: dict[int, int] = field(default_factory=dict)
    """The last index of each of the loaders' terms."""
    keys: dict[bytes, Key] = field(default_factory=dict)
    """The store of keys is copied, lost and put back together with the journal."""
    last_batch: Batch = field(default_factory=Batch)


class Store(Process):
    def __init__(self, site: Site) -> None:
        super().__init__(site.world, "store")
        self._site = site
        self.journal = Journal()
        self.on_write: list[Callable[[Record], None]] = []
        """Called as each record becomes durable, which is before the loader hears of that."""
        self.on_loss: list[Action] = []
        self.memos: dict[str, Mark | None] = {}
        """What each loader's machine has in its memory."""

    def backup(self) -> Journal:
        return replace(self.journal, ends=dict(self.journal.ends), keys=dict(self.journal.keys))

    def put_back(self, journal: Journal) -> None:
        """Most copies are lost. Only marks can show that, unless this is a backup or is empty."""
        self.journal = journal
        if journal.sequence % 2 or not journal.entries:
            journal.sequence += 1
            halt = Entry(journal.sequence, EPOCH_S + self.world.now, Halted("its log was lost"))
            journal.entries += (msgspec.msgpack.encode(halt),)
        self._site.limits.journal_put_back(self.records())
        for notify in self.on_loss:
            notify()

    def records(self) -> list[Record]:
        return [_ENTRY.decode(entry).record for entry in self.journal.entries]

    def state(self) -> State:
        state = State()
        for entry in self.journal.entries:
            state.apply(_ENTRY.decode(entry))
        return state

    def bind(self, bind: Bind, facts: Facts) -> Bound:
        journal = self.journal
        batch = journal.last_batch.following(self.world.now, facts)
        [answer] = batch.answer([bind], journal.keys, facts)
        if batch.keys:
            journal.index += 1
            journal.keys |= {key.request: key for key in batch.keys}
            journal.last_batch = batch
        self.world.reached["key refused after a recovery"] += bool(answer.refusal)
        self.world.reached["key bound elsewhere"] += answer.generation not in (0, bind.generation)
        return answer

    def commit(self, held: int, term: int, commit: core.Commit) -> int | None:
        """Return the head, unless another loader has the lead. `held` is the log's own term."""
        journal = self.journal
        if journal.lead.term != held:
            return None
        journal.lead = replace(journal.lead, beat=journal.lead.beat + 1)
        journal.index += bool(commit.entries)
        journal.ends[term] = journal.index
        for entry in commit.entries:
            self.world.note(f"journal {entry.sequence}: {str(entry.record)[:160]}")
            journal.entries += (msgspec.msgpack.encode(entry),)
            journal.sequence = entry.sequence
            self._site.limits.journaled(entry.record)
            if isinstance(entry.record, LoadSaved):
                self._note_load(entry.record.load)
            for notify in self.on_write:
                notify(entry.record)
        return journal.index

    def _note_load(self, load: Load) -> None:
        """No operator is told of a load that the loader makes, but the checker must know of it."""
        self._site.saved[load.load_id] = load
        if load.by == BY_LOADER:
            self.world.reached["good weights loaded again"] += 1
            now, plan, number = self.world.now, load.plan, load.generation
            name = self._site.model(plan.name)
            command = LoadCommand(now, now, plan.model, plan.rings, number, False, name=name)
            self.world.history.append(command)


class Loader(Process):
    def __init__(self, site: Site, name: str, store: Store) -> None:
        super().__init__(site.world, name)
        self.core: AuditedLoader | None = None
        self._site = site
        self._store = store
        self._standby = Standby()
        self._held = 0
        self._links: dict[int, End] = {}
        site.network.listeners[name] = self, self._accept
        self.every(TICK_S, self._tick)
        self._stand()

    def _ask_store(self, work: Callable[[], T], then: Callable[[T], None]) -> None:
        """Work that has not reached the store's disk is lost with this process."""

        def done() -> None:
            if self.alive:
                result = work()
                self.after(self.world.random.uniform(0, 0.01), lambda: then(result))

        self._store.after(self.world.random.choice([0.001, 0.01, 0.03]), done)

    def _stand(self) -> None:
        self._ask_store(lambda: self._store.journal.lead, self._consider)

    def _consider(self, lead: Lead) -> None:
        def claim() -> Journal | None:
            journal = self._store.journal
            if journal.lead != lead:
                return None
            journal.lead = replace(lead, term=lead.term + 1, holder=self.machine)
            return self._store.backup()

        # A lone loader stands for one on SQLite, whose lock shows that the last leader is gone.
        if len(self._site.loaders) == 1 or self._standby.should_claim(self.clock, lead):
            self._ask_store(claim, self._lead)
        else:
            self.after(POLL_S, self._stand)

    def _lead(self, journal: Journal | None) -> None:
        if journal is None:
            self.after(POLL_S, self._stand)
            return
        state = State()
        for entry in journal.entries:
            state.apply(_ENTRY.decode(entry))
        self._held = journal.lead.term
        times = self.clock, EPOCH_S + self.world.now
        self.core = AuditedLoader(
            self.machine, SIGNER, state, journal.index, *times, chance=self.world.random
        )
        self.core.marks.recall(self._store.memos.get(self.machine))

    def _accept(self, end: End, hello: Hello) -> bool:
        leader = self.core
        if leader is None or leader.objection(self.clock, hello):
            return False
        self._links[link := next(self._site.numbers)] = end
        end.on_close = partial(self._disconnected, leader, link, hello)
        if hello.purpose == "operator":
            end.on_message = lambda request: leader.operator_asked(self.clock, link, request)
        else:
            leader.node_connected(self.clock, link, hello)
            end.on_message = partial(self._from_node, leader, link, end, hello.name)
        return True

    def _disconnected(self, leader: core.Loader, link: int, hello: Hello) -> None:
        del self._links[link]
        leader.peer_closed(hello)
        leader.disconnected(self.clock, link)

    def _from_node(
        self,
        leader: core.Loader,
        link: int,
        end: End,
        name: str,
        message: core.FromNode | Bind,
    ) -> None:
        if isinstance(message, Bind):
            self._bind(leader, end, message)
        else:
            leader.node_said(self.clock, link, message)
            leader.check_invariants()
            if isinstance(message, Join) and any(n.link == link for n in leader.fleet.joined()):
                for notify in self._site.on_join:
                    notify(leader, name, message)

    def _bind(self, leader: core.Loader, end: End, bind: Bind) -> None:
        """A gateway repeats a question that gets no answer."""
        facts = leader.key_facts(self.clock)

        def leads() -> bool:
            """The log refuses a loader that has been deposed."""
            return leader is self.core and self._store.journal.lead.holder == self.machine

        def done(answer: Bound | None) -> None:
            if leads() and answer and leader.sure:
                end.send(answer)

        if facts.is_sure:
            self._ask_store(lambda: self._store.bind(bind, facts) if leads() else None, done)

    def _tick(self) -> None:
        if self.core:
            audits = self.core.audits
            self.core.tick(self.clock)
            self.world.reached["skipped review audited"] += self.core.audits - audits
            self.core.check_invariants()
            self._obey(self.core)

    def _committed(self, leader: core.Loader, head: int | None) -> None:
        if head is not None:
            leader.committed(self.clock, head)
            if leader.mark:
                self._store.memos[self.machine] = leader.mark
            self._obey(leader)
            return
        self.world.reached["loader deposed"] += 1
        self.core = None
        self._standby = Standby()
        for end in list(self._links.values()):
            end.drop()
        self.after(POLL_S, self._stand)

    def _obey(self, leader: core.Loader) -> None:
        orders = leader.out
        leader.out = []
        for order in orders:
            match order:
                case core.Commit():
                    commit = partial(self._store.commit, self._held, leader.term, order)
                    self._ask_store(commit, partial(self._committed, leader))
                case core.Send(link, message) if link in self._links:
                    if isinstance(message, Assignment):
                        durable = message.sequence <= self._store.journal.sequence
                        self.world.require(durable, "a command left before its record was durable")
                        for notify in self._site.on_assign:
                            notify()
                    self._links[link].send(message)
                case core.Close(link) if link in self._links:
                    self._links[link].drop()
