"""A loader's shell, as in `loader.shell`, with its commits and its idempotency keys."""

from functools import partial

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ringserve.idempotency.rules import Batch
from ringserve.loader import core
from ringserve.loader.instructions import Destroyed, GiveUp
from ringserve.loader.journal import handover, stored
from ringserve.loader.journal.records import MoveBegan
from ringserve.loader.journal.state import State
from ringserve.loader.shell import HOLDERS_S
from ringserve.log.election import POLL_S, Lead, Standby
from ringserve.log.etcd.peers import GREET_S
from ringserve.log.holders import LOADER
from ringserve.log.records import Record, Stream, is_by_consent
from ringserve.log.writer import Append
from ringserve.proof.simulator.audit import AuditedLoader
from ringserve.proof.simulator.lone import Lone, Task
from ringserve.proof.simulator.network import Dialler, End
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.store import Store
from ringserve.proof.simulator.world import EPOCH_S, Process
from ringserve.protocol.control import SILENT_S, Assignment, Bind, Join
from ringserve.protocol.handshake import Hello
from ringserve.protocol.operator import LoaderToOperator, Progress, Saved, Unloaded
from ringserve.protocol.signing import Signer

TICK_S = core.REVIEW_S
"""Slower than the real shell's, so that more happens between reviews, and runs are quick."""
SIGNER = Signer(Ed25519PrivateKey.from_private_bytes(bytes(32)))


class Loader(Process):
    def __init__(self, site: Site, name: str, store: Store) -> None:
        super().__init__(site.world, name)
        self.core: AuditedLoader | None = None
        self.log = Lone(self, store, self._resign)
        self._site = site
        self._store = store
        self._is_shared = len(site.loaders) > 1
        self._standby = Standby()
        self._turn = 0
        self._has_confirmed = False
        self._journaled: Append | None = None
        self._links: dict[int, End] = {}
        self._binds: list[tuple[float, Bind, End]] = []
        site.network.listeners[name] = self, self._accept
        self.on_death[lambda silently: silently and store.memos.pop(name, None)] = None
        self.every(TICK_S, self._tick)
        self.every(POLL_S, lambda: store.disk.after(0.001, self._poll))
        self._handing: Dialler | None = None
        self.every(handover.AGAIN_S, self._hand_over)

    def _hand_over(self) -> None:
        """As in `handover.hand_over`, which runs only while this loader stands by."""
        site, pending = self._site, self._store.pending[self.machine]

        def heard(reply: LoaderToOperator) -> None:
            if self._handing and not isinstance(reply, Progress):
                self._stop_handing()
                if handover.confirms(reply) and event in self._store.pending[self.machine]:
                    self.world.reached["unload handed to the leader"] += 1
                    self._store.pending[self.machine].remove(event)
                    for notify in self._store.on_handed:
                        notify(unload.generation, began_at, reply)

        if self._handing:
            self._handing.give_up_if_silent(SILENT_S)
        elif not self._turn and (due := handover.due(pending)):
            (event, unload), began_at = next(iter(due.items())), self.world.now
            hello = site.hello("loader", self.machine, 0, "operator")
            dialler: Dialler = Dialler(
                site.network, self, site.loaders, hello,
                on_open=lambda: dialler.send(unload), on_message=heard,
            )  # fmt: skip
            self._handing = dialler

    def _stop_handing(self) -> None:
        if self._handing:
            self._handing.stop()
        self._handing = None

    def _poll(self) -> None:
        """Send a heartbeat, or claim the lead. A lone loader has a file lock, and need not wait."""
        store, lead = self._store, self._store.turn
        if not self.alive or self.pauses:
            return
        if self._turn == lead.term != 0:
            store.turn = Lead(lead.term, lead.beat + 1, self.machine)
        elif self._turn:
            self.log.end("another loader has the lead")
        elif not self._is_shared or self._standby.should_claim(self.clock, lead):
            self._turn = lead.term + 1
            store.turn = Lead(self._turn, 0, self.machine)
            self._stop_handing()
            self.log.begin()
            self.log.spawn(self._start())
        else:
            for end in list(self.log.links.values()):
                end.drop()

    def _resign(self) -> None:
        self.world.reached["loader deposed"] += bool(self.core)
        if self._store.turn.term == self._turn:
            self._store.turn = Lead(self._turn, 0, "")
        self._turn, self._journaled = 0, None
        self._become(None)

    def _become(self, leader: AuditedLoader | None) -> None:
        self.core = leader
        for end in list(self._links.values()):
            end.drop()

    def read(self, stream: Stream, after: int = 0) -> list[Record]:
        """The confirmed records on the loader's disk, or all of them until the log has started."""
        lead, disk = self.log.lead, self._store.disk
        upto = lead.confirmed.index if lead and self.log.has_started else disk.extent().last
        return disk.records(stream, after, upto)

    def _new_core(self, inherited: int | None) -> AuditedLoader:
        state = State()
        for record in self.read("journal"):
            for entry in stored.decode(record.payload):
                state.apply(entry)
        times = self.clock, EPOCH_S + self.world.now
        leader = AuditedLoader(
            self.machine, SIGNER, state, inherited, *times, chance=self.world.random
        )
        self._become(leader)
        return leader

    def _start(self) -> Task:
        log, store, held_at = self.log, self._store, self.clock + HOLDERS_S
        yield lambda: log.has_started or (self.clock >= held_at and log.awaited())
        if not log.has_started:
            self.world.reached["loader awaits its holders"] += 1
            self._new_core(None).repeat(store.pending[self.machine])
            yield lambda: log.has_started
        assert log.lead
        journal = self.read("journal")
        eras = log.lead.outline.eras_after(journal[-1].index if journal else 0)
        is_lost, is_empty = log.lead.is_lost or bool(eras), not journal
        self.world.reached["start without most holders"] += is_lost
        leader = self._new_core(log.lead.first - 1)
        leader.marks.recall(
            store.memos.get(self.machine), 0, lost_copies=is_lost, shared=self._is_shared
        )
        is_sole_backup = store.is_backup and log.lead.holders.named == {LOADER}
        is_doubted = any(map(is_by_consent, eras)) or store.is_backup or is_empty
        if is_sole_backup or (is_lost and is_doubted):
            leader.halt("most copies of its log were lost")
        self._has_confirmed = False
        leader.repeat(store.pending[self.machine])
        self.log.spawn(self._ask_loaders(leader))
        yield from self._bind_keys(leader)

    def _ask_loaders(self, leader: core.Loader) -> Task:
        """As `Store.ask_loaders`, which waits a moment for those that do not answer."""
        network, store = self._site.network, self._store
        others = [name for name in self._site.loaders if name != self.machine]
        alive = {name: each for name in others if (each := network.listeners[name][0]).alive}
        heard = [
            name
            for name, each in alive.items()
            if network.passes(self.machine, name) and network.passes(name, self.machine)
            if not each.pauses
        ]
        unloads = [event for name in heard for event in store.pending[name]]
        for notify in store.on_asked:
            notify([self.machine, *heard])
        leader.awaits_loaders, until = True, self.clock + GREET_S * (len(heard) < len(alive))
        yield lambda: self.clock >= until
        self.world.reached["unload taken from another loader"] += len(handover.due(unloads))
        leader.heard_loaders(unloads)

    def _bind_keys(self, leader: core.Loader) -> Task:
        batches = [msgspec.msgpack.decode(each.payload, type=Batch) for each in self.read("keys")]
        keys = {key.request: key for batch in batches for key in batch.keys}
        batch = batches[-1] if batches else Batch()
        offset = batch.clock - self.clock
        while True:
            yield lambda: self._binds and leader.sure
            asked = [each for each in self._binds if each[0] >= self.clock - SILENT_S]
            self._binds, facts = [], leader.key_facts(self.clock)
            following = batch.following(self.clock + offset, facts)
            answers = following.answer([bind for _, bind, _ in asked], keys, facts)
            if following.keys:
                batch = following
                keys |= {key.request: key for key in batch.keys}
                append = Append("keys", msgspec.msgpack.encode(batch))
                yield self.log.confirming(self.log.submit(append))
            for (_, bind, end), answer in zip(asked, answers, strict=True) if leader.sure else ():
                reached = self.world.reached
                reached["key refused after a recovery"] += bool(answer.refusal)
                reached["key bound elsewhere"] += answer.generation not in (0, bind.generation)
                end.send(answer)

    def _accept(self, end: End, hello: Hello) -> bool:
        if hello.purpose == "copy":
            return (bool(self._turn) or not self._is_shared) and self.log.accept(end, hello)
        leader = self.core
        if leader is None or leader.objection(self.clock, hello):
            return False
        is_alone = self._is_shared and leader.state.nodes() and not leader.fleet.joined()
        if is_alone and hello.purpose == "operator" and not leader.has_log:
            return False
        self._links[link := next(self._site.numbers)] = end
        end.on_close = partial(self._disconnected, leader, link, hello)
        if hello.purpose == "operator":
            end.on_message = lambda request: leader.operator_asked(self.clock, link, request)
        else:
            leader.node_connected(self.clock, link, hello)
            end.on_message = partial(self._from_node, leader, link, hello.name)
        return True

    def _disconnected(self, leader: core.Loader, link: int, hello: Hello) -> None:
        del self._links[link]
        leader.peer_closed(hello)
        leader.disconnected(self.clock, link)

    def _from_node(
        self, leader: core.Loader, link: int, name: str, message: core.FromNode | Bind
    ) -> None:
        if isinstance(message, Bind):
            self._binds += [(self.clock, message, self._links[link])] * leader.has_log
            self.log.wake()
            return
        leader.node_said(self.clock, link, message)
        leader.check_invariants()
        if isinstance(message, Join) and any(n.link == link for n in leader.fleet.joined()):
            for notify in self._site.on_join:
                notify(leader, name, message)

    def _tick(self) -> None:
        if leader := self.core:
            if leader.has_log and self.log.lead:
                heard = (node for node in leader.state.nodes() if node in leader.fleet.heard)
                is_in_doubt = leader.state.halted and leader.marks.may_be_old
                names = (f"{role} {name}" for role, name in heard if not is_in_doubt)
                self.log.peers.enrolled = frozenset(names)
                leader.fleet.holders = tuple(sorted(self.log.lead.holders.named))
                leader.fleet.doubted_holders = self.log.peers.doubted(leader.fleet.holders)
            leader.fleet.awaited_copies = self.log.awaited()
            audits = leader.audits
            leader.tick(self.clock)
            self.world.reached["skipped review audited"] += leader.audits - audits
            leader.check_invariants()
            self._obey(leader)

    def _commit(self, leader: core.Loader, commit: core.Commit) -> Task:
        """As in `loader.journal.commits`."""
        log, lead, store, head = self.log, self.log.lead, self._store, None
        if leader.has_log and lead:
            if commit.entries:
                append = Append("journal", stored.encode(commit.entries), 0, commit.recovered_at)
                self._journaled = log.submit(append)
                yield lambda: append.is_within(lead.saved)
                store.is_backup = False
            assert self._journaled
            is_confirmed = log.confirming(self._journaled)
            yield lambda: log.away or is_confirmed()
            proof = lead.begin_proof()
            log.wake()
            yield lambda: log.away or lead.proved >= proof
            if is_confirmed() and lead.proved >= proof:
                head, store.pending[self.machine] = lead.confirmed.index, []
            else:
                moves = (each for each in commit.entries if isinstance(each.record, MoveBegan))
                self.world.reached["move with most holders away"] += any(moves)
        if head is None:
            for event in stored.pending_of(commit.entries, []):
                if event.generation:
                    store.unloaded_alone.setdefault(event.generation, self.world.now)
        if head is None and not (leader.has_log and self._has_confirmed):
            pending = store.pending[self.machine]
            pending += (news := stored.pending_of(commit.entries, pending))
            self.world.reached["unload or forget beside the log"] += len(news)
        self._has_confirmed |= head is not None
        if leader is self.core:
            leader.committed(self.clock, head)
            if leader.mark:
                store.memos[self.machine] = leader.mark
            self._obey(leader)

    def _obey(self, leader: core.Loader) -> None:
        orders = leader.out
        leader.out = []
        for order in orders:
            match order:
                case core.Commit():
                    self.log.spawn(self._commit(leader, order))
                case core.Send(link, message) if link in self._links:
                    self._check(message)
                    self._links[link].send(message)
                case core.Close(link) if link in self._links:
                    self._links[link].drop()
                case Destroyed(role, name):
                    self.log.peers.forgotten.add(f"{role} {name}")
                case GiveUp():
                    if self.log.lead:
                        self.log.begin()
                    self.log.give_up()

    def _check(self, message: object) -> None:
        require, state = self.world.require, self._store.state
        match message:
            case Assignment(sequence=sequence):
                require(
                    sequence <= self._store.synced, "a command left before its record was saved"
                )
                for notify in self._site.on_assign:
                    notify()
            case Saved(generation):
                require(generation <= state.highest_generation, f"{message} is not confirmed")
            case Unloaded(generation, has_copy=True):
                is_confirmed = state.tombstones.covers_generation(generation)
                require(is_confirmed, f"{message} is not confirmed")
