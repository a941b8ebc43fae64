"""A loader's shell, and the store that all loaders share."""

from collections.abc import Callable
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ringserve.loader import core
from ringserve.loader.election import POLL_S, Lead, Standby
from ringserve.loader.records import Entry, Halted, LoadSaved, Record
from ringserve.loader.state import State
from ringserve.proof.history import LoadCommand
from ringserve.proof.simulator.network import End
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import EPOCH_S, Process
from ringserve.protocol.control import (
    BY_LOADER,
    Assignment,
    Bind,
    Bound,
    Join,
    Restore,
    Restored,
)
from ringserve.protocol.handshake import Hello
from ringserve.protocol.keys import Hold, copy_to
from ringserve.protocol.marks import next_term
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


class Store(Process):
    def __init__(self, site: Site) -> None:
        super().__init__(site.world, "store")
        self._site = site
        self.journal = Journal()
        self.keys: dict[bytes, Bound] = {}
        self.on_write: list[Callable[[Record], None]] = []
        """Called as each record becomes durable, which is before the loader hears of that."""
        self.writing: tuple[Entry, ...] = ()
        """The latest commit, whole. The loader's status already shows all of it."""
        self._restorations: set[tuple[int, int]] = set()

    def backup(self) -> Journal:
        return copy(self.journal)

    def recovered(self) -> Journal:
        entry = Entry(1, EPOCH_S + self.world.now, Halted("its journal was lost"))
        return Journal(entries=(msgspec.msgpack.encode(entry),), sequence=1)

    def put_back(self, journal: Journal) -> None:
        self.journal = journal
        self._site.limits.journal_put_back(self.records())

    def records(self) -> list[Record]:
        return [_ENTRY.decode(entry).record for entry in self.journal.entries]

    def state(self) -> State:
        state = State()
        for entry in self.journal.entries:
            state.apply(_ENTRY.decode(entry))
        return state

    def bind(self, bind: Bind) -> Bound:
        if bind.only_looks and bind.request not in self.keys:
            return Bound(bind.question, b"", 0)
        new = Bound(0, bind.input_hash, bind.generation, bind.request, self.world.now)
        new = msgspec.structs.replace(new, load_id=bind.load_id)
        first = self.keys.setdefault(bind.request, new)
        self.world.reached["key bound elsewhere"] += first.generation != bind.generation
        return msgspec.structs.replace(first, question=bind.question, new=first is new)

    def restore(self, page: Restore) -> Restored:
        missing = {key.request: key for key in page.keys[::-1] if key.request not in self.keys}
        self.keys |= missing
        self.world.reached["key given back"] += len(missing)
        return Restored(len(missing))

    def commit(self, commit: core.Commit) -> bool:
        journal = self.journal
        if journal.lead.term != commit.held_term:
            return False
        journal.lead = Lead(commit.term, journal.lead.beat + 1, journal.lead.holder)
        self.writing = commit.entries
        for entry in commit.entries:
            self.world.note(f"journal {entry.sequence}: {str(entry.record)[:160]}")
            journal.entries += (msgspec.msgpack.encode(entry),)
            journal.sequence = entry.sequence
            self._site.limits.journaled(entry.record)
            self._note_restoration(entry.record)
            for notify in self.on_write:
                notify(entry.record)
        return True

    def _note_restoration(self, record: Record) -> None:
        """No operator is told of a load that the loader makes, but the checker must know of it."""
        if isinstance(record, LoadSaved) and record.load.by == BY_LOADER:
            load = record.load
            if (load.generation, load.load_id) not in self._restorations:
                self._restorations.add((load.generation, load.load_id))
                self.world.reached["failed swap undone"] += 1
                now = self.world.now
                command = LoadCommand(
                    now, now, load.plan.model, load.plan.rings, load.generation, False
                )
                self.world.history.append(command)


class Loader(Process):
    def __init__(self, site: Site, name: str, store: Store) -> None:
        super().__init__(site.world, name)
        self.core: core.Loader | None = None
        self._site = site
        self._store = store
        self._standby = Standby()
        self._links: dict[int, End] = {}
        self._keepers: dict[str, int] = {}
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
            journal.lead = replace(
                lead, term=next_term(lead.term, self.world.random), holder=self.machine
            )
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
        term = journal.lead.term
        unix_time = EPOCH_S + self.world.now
        self.core = core.Loader(self.machine, SIGNER, term, state, self.clock, unix_time)
        self.core.marks.chance = self.world.random
        self._hold = Hold(lambda: state.gateways, lost=False)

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
        message: core.FromNode | Bind | Restore,
    ) -> None:
        if isinstance(message, Join):
            self._site.limits.node_joined(message.known)
            for notify in self._site.on_join:
                notify()
        if isinstance(message, Bind):
            self._bind(leader, end, name, message)
        elif isinstance(message, Restore):
            self._keepers[name] = link
            self._hold.heard(self.clock, name, message)
            if message.keys:
                self._ask_store(partial(self._store.restore, message), end.send)
        else:
            leader.node_said(self.clock, link, message)
            leader.check_invariants()

    def _bind(self, leader: core.Loader, end: End, name: str, bind: Bind) -> None:
        if leader is not self.core:
            return
        if self._hold.holds(self.clock):
            self.after(TICK_S, partial(self._bind, leader, end, name, bind))
        else:
            self._ask_store(partial(self._store.bind, bind), partial(self._hand_out, end, name))

    def _hand_out(self, end: End, gateway: str, bound: Bound) -> None:
        ends = {name: self._links[n] for name, n in self._keepers.items() if n in self._links}
        for name in copy_to(gateway, ends) if bound.generation else ():
            ends[name].send(msgspec.structs.replace(bound, question=0))
        end.send(bound)

    def _tick(self) -> None:
        if self.core:
            self.core.tick(self.clock)
            self.core.check_invariants()
            self._obey(self.core)

    def _committed(self, leader: core.Loader, held: bool) -> None:
        if held:
            leader.committed(self.clock)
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
                    commit = partial(self._store.commit, order)
                    self._ask_store(commit, partial(self._committed, leader))
                case core.Send(link, message) if link in self._links:
                    if isinstance(message, Assignment):
                        durable = message.sequence <= self._store.journal.sequence
                        self.world.require(durable, "a command left before its record was durable")
                    self._links[link].send(message)
                case core.Close(link) if link in self._links:
                    self._links[link].drop()
