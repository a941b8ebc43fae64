"""The loader's I/O: stands by until its store gives it the lead, then obeys the core."""

import asyncio
import itertools
import logging
import math
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, Protocol

import msgspec

from ringserve.idempotency.follower import KeyFollower
from ringserve.idempotency.service import KeyService
from ringserve.loader.core import TICK_S, Loader
from ringserve.loader.election import Isolation, Outage, Sickness
from ringserve.loader.instructions import Close, Commit, Destroyed, GiveUp, Send
from ringserve.loader.journal import head_memo, records, stored
from ringserve.loader.journal.backup import Backups
from ringserve.loader.journal.commits import BesideLog, ToLog
from ringserve.loader.journal.handover import hand_over
from ringserve.loader.journal.replay import Replay
from ringserve.loader.journal.survivor import Survivor
from ringserve.loader.ledger_view import Answers
from ringserve.loader.probe import keep_probing
from ringserve.loader.review import listed
from ringserve.loader.rollout.shares import live_offers
from ringserve.log.election import REST_S, STUCK_TURN_S
from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.etcd.peers import Peer, goes_first
from ringserve.log.holders import LOADER
from ringserve.log.records import is_by_consent
from ringserve.log.restore import BACKUP
from ringserve.log.store import Store
from ringserve.log.writer import Writer
from ringserve.protocol import credentials
from ringserve.protocol.control import (
    STATUS_S,
    AgentToLoader,
    Assignment,
    Bind,
    GatewayToLoader,
)
from ringserve.protocol.fence import written_name
from ringserve.protocol.handshake import TOO_NEW, Hello, LinkError
from ringserve.protocol.link import Link, serve
from ringserve.protocol.operator import (
    NO_LOADER,
    Amend,
    Backup,
    Event,
    Failure,
    GetStatus,
    Offer,
    OperatorToLoader,
    Problem,
    Progress,
    Recover,
    Save,
    Status,
    Unload,
)
from ringserve.protocol.waiting_room import WaitingRoom
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.sql import FileGoneError
from ringserve.system.waits import until_one_ends
from ringserve.system.worker import Worker
from ringserve.usage.process import Health, LedgerProcess
from ringserve.weights.courier import Courier

LOAD_ENDED = "the load ended"
POLL_S = 0.2
REREAD_S = 0.5
HOLDERS_S = 2.0
"""A loader that has awaited copy holders for this long begins to serve `status` and `unload`."""
SLOW_START_S = 10.0
"""A start that awaits nobody and takes this long counts as an outage."""
ASK_LOADERS_S = 2.0
KEPT_FOR_UNLOADS_BYTES = 2 << 20
LOAD_FACTOR = 10
"""The journal's records of a load take up to about this many times the size of its request."""
NO_ROOM = "the loader's disk is full, and what is left of its reserve is kept for unloads and moves"
REST_FACTOR = 3
MAX_REST_S = 0.4
"""News ends the wait for a tick, but only after this many times the CPU time of the last one. So a
large fleet's news is gathered into few reviews, which leave most of the time to its links."""
FROM_NODE: dict[str, msgspec.msgpack.Decoder[Any]] = {
    "agent": msgspec.msgpack.Decoder(AgentToLoader),
    "gateway": msgspec.msgpack.Decoder(GatewayToLoader),
}
FROM_OPERATOR = msgspec.msgpack.Decoder(OperatorToLoader | Backup)

log = logging.getLogger(__name__)


class Upgrade(Protocol):
    """The conversion of an earlier release's store, which `migrate` provides."""

    async def prepare(self) -> None:
        """Before each turn: make a log if there is only an old store."""

    async def convert(self, writer: Writer, explain: Callable[[str], None]) -> None:
        """Before the journal is read: append what the old store holds, unless that is done."""

    async def lead(self, core: Loader, keys: KeyService, writer: Writer) -> NoReturn:
        """During each term: hold or halt the core, as the nodes' old marks require."""

    async def converse(self, link: Link) -> None:
        """Serve a link whose purpose is `upgrade`."""


class Leadership:
    """One term as the leader. It ends, with all its links, when a commit fails."""

    def __init__(
        self, core: Loader, store: Store, saver: ToLog | BesideLog, keys: KeyService | None
    ) -> None:
        self.core = core
        self.outage: Outage | None = None
        """Set if it has no store at all. It then answers only `status` and `unload`."""
        self.answers: Answers | None = None
        self.backups: Backups | None = None
        """Only a leader that has the log has these two."""
        self._store = store
        self._saver = saver
        self._keys = keys
        self._links: dict[int, Link] = {}
        self._numbers = itertools.count()
        self._commits: asyncio.Queue[Commit] = asyncio.Queue()
        self._news = asyncio.Event()

    async def run(self) -> NoReturn:
        keys = [self._keys.run()] if self._keys else []
        try:
            await until_one_ends(self._commit(), self._tick(), self._brief_store(), *keys)
        finally:
            for link in self._links.values():
                link.abort()

    async def converse(self, link: Link) -> None:
        number = next(self._numbers)
        core = self.core
        peer = link.peer
        self._links[number] = link
        try:
            if peer.purpose == "operator":
                while True:
                    request = await link.receive(FROM_OPERATOR, refusal=Failure)
                    if self.outage and not isinstance(request, GetStatus | Unload):
                        link.send(Progress(f"{NO_LOADER}: its store is down: {self.outage.why}"))
                        await asyncio.sleep(STATUS_S)
                        return
                    if isinstance(request, Recover) and not request.log:  # As 0.14.0 sends it.
                        request = msgspec.structs.replace(request, log=self._store.offered)
                    if isinstance(request, Save | Amend) and peer.is_later:
                        link.send(Failure(TOO_NEW))  # Its plan's new settings would be lost.
                    elif isinstance(request, Save | Amend) and not self._has_room(request):
                        link.send(Failure(NO_ROOM))
                    elif not isinstance(request, Backup):
                        core.operator_asked(clock.now(), number, request)
                    elif self.backups:
                        await self.backups.send(link)
                    else:
                        link.send(Failure("the log has not started; see `ringserve status`"))
            elif peer.purpose == "control":
                core.node_connected(clock.now(), number, peer, _source(link))
                while True:
                    said = await link.receive(FROM_NODE[peer.role])
                    if not isinstance(said, Bind):
                        core.node_said(clock.now(), number, said)
                        self._wake_for_news()
                    elif self._keys:
                        self._keys.ask(link, said)
        except LinkError as error:
            if isinstance(error.__cause__, EOFError):
                core.peer_closed(peer)
            raise
        finally:
            del self._links[number]
            core.disconnected(clock.now(), number)

    def _has_room(self, request: Save | Amend) -> bool:
        needed = KEPT_FOR_UNLOADS_BYTES + LOAD_FACTOR * len(msgspec.msgpack.encode(request))
        return self._store.reader.copy.spare_bytes >= needed

    async def _tick(self) -> NoReturn:
        while True:
            began = time.thread_time()
            self._news.clear()
            self.core.key_problems = self._keys.problems() if self._keys else []
            fleet, store = self.core.fleet, self._store
            fleet.store_problems, fleet.holders = tuple(store.problems()), store.holders()
            if self.outage:
                text = f"no loader leads, and only `unload` works: {self.outage.why}"
                # Each failed try awaits the holders for a moment, though none need be away.
                others = (each for each in fleet.store_problems if each.kind != "awaiting_copies")
                fleet.store_problems = *others, Problem("store_down", text)
            fleet.awaited_copies, fleet.doubted_holders = store.awaited(), store.doubted()
            fleet.latest_log = () if self.core.has_log else store.latest().rank
            self.core.tick(clock.now())
            self._obey()
            rest_s = min(REST_FACTOR * (time.thread_time() - began), MAX_REST_S)
            await asyncio.sleep(rest_s)
            timer = asyncio.get_running_loop().call_later(TICK_S - rest_s, self._news.set)
            await self._news.wait()
            timer.cancel()

    def _wake_for_news(self) -> None:
        if self.core.wants_review:
            self._news.set()

    async def _commit(self) -> NoReturn:
        core = self.core
        while True:
            commit, mark = await self._commits.get(), core.mark
            # Safeguard: the core hears of a commit after the store
            head = await self._saver.save(commit)
            core.committed(clock.now(), head)
            if core.mark and core.mark is not mark:
                head_memo.write(self._store.identity.cluster.id, core.mark)
            self._obey()
            self._wake_for_news()
            for entry in () if core.awaits_copies else commit.entries:
                _log(entry.record)

    async def _brief_store(self) -> NoReturn:
        """Tell the store which nodes may hold copies: those whose marks have shown no later log."""
        core, enrolled = self.core, None
        while True:
            heard = (node for node in core.state.nodes() if node in core.fleet.heard)
            is_in_doubt = core.state.halted and core.marks.may_be_old
            names = [f"{role} {name}" for role, name in heard if not is_in_doubt]
            if core.has_log and names != enrolled:
                self._store.enrol(enrolled := names)
            await asyncio.sleep(POLL_S)

    def _obey(self) -> None:
        orders = self.core.out
        self.core.out = []
        bodies: dict[int, bytes] = {}
        for order in orders:
            match order:
                case Commit():
                    self._commits.put_nowait(order)
                case Send(number, message) if link := self._links.get(number):
                    if isinstance(message, Assignment):
                        if id(message) not in bodies:
                            bodies[id(message)] = msgspec.msgpack.encode(message)
                        link.send_change(bodies[id(message)])
                    else:
                        link.send(message)
                    if isinstance(message, Offer):
                        self._store.offered = message.log
                case Close(number) if number in self._links:
                    self._links[number].abort()
                case Destroyed(role, name):
                    self._store.forget(f"{role} {name}")
                case GiveUp():
                    self._store.give_up()


class LoaderNode:
    def __init__(
        self,
        store: Store,
        location: str | Path,
        state_dir: Path,
        ledger: LedgerProcess,
        upgrade: Upgrade,
    ) -> None:
        identity = self._identity = store.identity
        self._store = store
        self._state_dir = state_dir
        self._files = Worker(lambda: None)
        self._backups = Backups(store.reader, state_dir)
        self._ledger = ledger
        self._upgrade = upgrade
        self._keys = KeyFollower(store.reader, state_dir)
        self._waiting_room = WaitingRoom()
        self._signer = credentials.signer(identity.cluster)
        self._leadership: Leadership | None = None
        self._is_shared = isinstance(location, str)
        self._isolation, self._sickness, self._outage = Isolation(), Sickness(), Outage()
        self._starting_since = math.inf
        """When this loader got its turn, until the store has started or failed to."""
        store.read_unloads = self._read_unloads
        self._courier = Courier(identity, identity.cluster.folder)  # It only ever supplies.
        self._followed = Replay(store.reader, state_dir)
        self._excuse = "is waiting for its store"

    async def run(self, listener: socket.socket, stop: asyncio.Event) -> None:
        await self._backups.clear()
        links = serve(
            self._identity,
            listener,
            self._converse,
            objection=self._objection,
            take_weights=self._supply,
            take_offers=self._offer,
            take_usage=self._ledger.take,
            hold=self._waiting_room.hold,
        )
        jobs = [links, self._stand(), self._follow_rotations(), self._courier.run()]
        if self._is_shared:
            probing = keep_probing(self._state_dir, self._sickness)
            jobs += self._give_way(), self._follow_loads(), probing
        ledger = self._ledger.run(self._store.copy_location, self._hear_ledger)
        await until_one_ends(*jobs, self._store.run(), self._keys.run(), ledger, stop.wait())

    def _hear_ledger(self, health: Health) -> None:
        copy = self._store.reader.copy
        copy.damage = copy.damage or health.log_damage
        if health.failure:
            self._sickness.failed(clock.now(), health.failure)

    async def _read_pending(self) -> list[Event]:
        return await self._files.call(partial(stored.read_pending, self._state_dir))

    async def _read_unloads(self) -> list[Event]:
        with suppress(RingserveError):
            return await self._read_pending()
        return []

    def _supply(self, caller: socket.socket) -> None:
        # A node keeps its link, so one that was taken too early would hear "no" until it gave up.
        if self._leadership and (offered := self._leadership.core.sharing.own).shares:
            self._courier.assign(offered)
            self._courier.take(caller)
        else:
            caller.close()

    def _offer(self, caller: socket.socket) -> None:
        """For a node that the leader has told no. A standby may alone have a model's folder."""
        if self._leadership:
            self._supply(caller)
        else:
            self._courier.take(caller)

    async def _follow_loads(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_S)
            if not self._leadership:
                offers = live_offers(self._followed.state, self._signer)
                if offers != self._courier.stock.shares:
                    self._courier.assign(offers)

    async def _follow_rotations(self) -> NoReturn:
        read = partial(credentials.signer, self._identity.cluster)
        with closing(Worker(lambda: None)) as worker:
            while True:
                await asyncio.sleep(REREAD_S)
                with suppress(RingserveError):  # The file may be half copied.
                    self._signer = await worker.call(read)
                if self._leadership:
                    self._leadership.core.sign_with(self._signer)

    async def status(self) -> Status | None:
        """The cluster as this loader sees it, or None unless it leads."""
        # Rings whose nodes have yet to report to a new leader would pass for broken.
        while self._leadership and self._leadership.core.listening:
            await asyncio.sleep(TICK_S)
        return self._leadership.core.status() if self._leadership else None

    def _objection(self, hello: Hello) -> str | None:
        if hello.purpose == "copy":
            return self._store.objection(hello)
        core = self._leadership.core if self._leadership else None
        # This one may be cut off, and only nodes could carry its unloads to the next leader.
        if core and (core.has_log or hello.role != "operator" or not self._is_alone(core)):
            return core.objection(clock.now(), hello)
        return f"loader {self._identity.name} {self._excuse}"

    def _is_alone(self, core: Loader) -> bool:
        """Whether it hears no node, and another loader might."""
        has_nodes = bool(core.state.nodes()) or self._store.is_down
        return self._is_shared and has_nodes and not core.fleet.joined()

    async def _converse(self, link: Link) -> None:
        if link.peer.purpose == "copy":
            await self._store.converse(link)
        elif link.peer.purpose == "upgrade":
            await self._upgrade.converse(link)
        elif self._leadership:
            await self._leadership.converse(link)

    def _explain(self, excuse: str) -> None:
        if excuse != self._excuse:
            self._excuse = excuse
            log.info("this loader %s", excuse)
            self._brief_ledger()

    def _become(self, leadership: Leadership | None) -> None:
        self._leadership = leadership
        self._waiting_room.follow(leads=bool(leadership))
        self._brief_ledger()

    def _brief_ledger(self) -> None:
        self._ledger.follow(self._leadership.answers if self._leadership else None, self._excuse)

    async def _stand(self) -> NoReturn:
        while True:
            try:
                writer, replay, asking = await until_one_ends(self._start(), self._help_out())
                self._store.is_down = False
                await replay.advance()
                # The term that gave up the lost copies may have ended before it could halt.
                eras = writer.outline.eras_after(replay.index)
                writer.lost |= bool(eras)
                await self._upgrade.convert(writer, self._explain)
                writer.needs_node = True
                await replay.advance()
                await self._lead(writer, replay, asking, any(map(is_by_consent, eras)))
            except (StoreError, FileGoneError, OSError) as error:
                self._note_failure(error)
            finally:
                await self._store.resign()
            await asyncio.sleep(POLL_S)

    async def _start(self) -> tuple[Writer, Replay, Awaitable[list[Peer]]]:
        """Try for a turn until the store starts. The other loaders are asked meanwhile."""
        store = self._store
        while True:
            replay = self._followed = Replay(store.reader, self._state_dir)
            try:
                await store.mend()
                await self._upgrade.prepare()
                # Before the turn: a leader that is still reading could be deposed.
                with suppress(StoreError):
                    await replay.advance()
                await until_one_ends(store.stand(self._stand_by), replay.follow())
                self._starting_since = clock.now()
                asking = asyncio.create_task(self._ask_loaders())
                writer = await store.start()
                if clock.now() > self._starting_since + ASK_LOADERS_S:  # More may be up by now.
                    asking = asyncio.create_task(self._ask_loaders())
                self._outage.went_well(clock.now())
                return writer, replay, asking
            except (StoreError, FileGoneError, OSError) as error:
                self._note_failure(error)
            finally:
                self._starting_since = math.inf
            await store.resign()
            await asyncio.sleep(POLL_S)

    async def _ask_loaders(self) -> list[Peer]:
        return await self._store.ask_loaders() if self._is_shared else []

    def _stand_by(self, excuse: str) -> None:
        self._outage.went_well(clock.now())
        self._explain(excuse)

    def _note_failure(self, error: Exception) -> None:
        self._explain(f"is waiting for its store: {error}")
        self._isolation.deposed(by_another=isinstance(error, DeposedError))
        if isinstance(error, DeposedError):
            self._sickness.deposed(clock.now())
        else:
            self._outage.failed(clock.now(), str(error))

    async def _help_out(self) -> NoReturn:
        """Until the store starts: pass unloads on to a leader, or take them if there is none."""
        while True:
            unloads = hand_over(self._identity, self._state_dir, self._files)
            await until_one_ends(unloads, self._until_needed())
            if self._store.is_down:
                await self._bridge_outage()
            else:
                await until_one_ends(self._await_holders(), self._until_start_ends())

    def _is_down(self) -> bool:
        if self._store.awaited():
            self._outage.went_well(clock.now())
        elif clock.now() >= self._starting_since + SLOW_START_S:
            self._outage.failed(clock.now(), "the loader is copying the log from its holders")
        self._store.is_down = self._outage.is_on(clock.now())
        return self._store.is_down

    async def _goes_first(self) -> bool:
        has_turn = clock.now() >= self._starting_since + SLOW_START_S
        return has_turn or goes_first(self._identity.name, await self._ask_loaders())

    async def _until_needed(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            if not self._is_down():
                if clock.now() >= self._starting_since + HOLDERS_S and self._store.awaited():
                    return
            elif await self._goes_first():
                return
            else:
                await asyncio.sleep(ASK_LOADERS_S)

    async def _until_start_ends(self) -> None:
        began = self._starting_since
        while self._starting_since == began != math.inf:
            await asyncio.sleep(TICK_S)

    async def _bridge_outage(self) -> None:
        """Answer with no log. It rests now and then, so that nodes can find any leader."""

        async def until_it_ends() -> None:
            while self._is_down():
                await asyncio.sleep(POLL_S)

        async def until_another_goes_first() -> None:
            while await self._goes_first():
                await asyncio.sleep(ASK_LOADERS_S)

        replay = Replay(self._store.reader, self._state_dir)
        with suppress(StoreError, TimeoutError):
            await asyncio.wait_for(replay.advance(), REREAD_S)
        ends = until_it_ends(), until_another_goes_first(), asyncio.sleep(STUCK_TURN_S)
        await until_one_ends(self._hold(replay, None), *ends)
        await until_one_ends(until_it_ends(), asyncio.sleep(REST_S))

    def _new_core(self, replay: Replay, inherited: int | None) -> Loader:
        name, times = self._identity.name, (clock.now(), time.time())
        return Loader(name, self._signer, replay.state, inherited, *times, replay.entries)

    async def _await_holders(self) -> NoReturn:
        self._explain("is waiting for copies of its log")
        survivor = Survivor(self._store, self._state_dir)
        replay = await survivor.own()  # `unload` must not wait for another disk's journal.
        while True:
            replay = await until_one_ends(self._hold(replay, survivor), survivor.changed())

    async def _hold(self, replay: Replay, survivor: Survivor | None) -> NoReturn:
        """Serve `status`, `unload` and `recover` from a journal that may be old."""
        pending = await self._read_pending()
        core = self._new_core(replay, None)
        if survivor:
            core.is_of_latest_log = survivor.is_current
        core.repeat(pending)
        saver = BesideLog(pending, self._state_dir, self._files)
        leadership = Leadership(core, self._store, saver, None)
        leadership.outage = None if survivor else self._outage
        self._become(leadership)
        try:
            await leadership.run()
        finally:
            self._become(None)

    async def _lead(
        self, writer: Writer, replay: Replay, asking: Awaitable[list[Peer]], is_recovery: bool
    ) -> None:
        folder = self._state_dir
        pending = await self._read_pending()
        is_backup = await self._files.call((folder / BACKUP).exists)
        is_empty = not replay.state.sequence
        core = self._new_core(replay, writer.inherited)
        memo = head_memo.read(self._identity.cluster.id)
        core.marks.recall(memo, writer.cold_at, lost_copies=writer.lost, shared=self._is_shared)
        is_sole_backup = is_backup and self._store.holders() == (LOADER,)
        if is_sole_backup or (writer.lost and (is_recovery or is_backup or is_empty)):
            core.halt(f"most copies of its log were lost{', and it has a backup' * is_backup}")
        core.repeat(pending)
        core.awaits_loaders = True
        keys = KeyService(self._keys, writer, lambda: core.key_facts(clock.now()), core.mark_at)
        leadership = Leadership(
            core, self._store, ToLog(writer, pending, folder, self._files), keys
        )
        leadership.answers = Answers(core, writer)
        leadership.backups = self._backups
        self._become(leadership)
        self._explain(f"leads, in term {core.term}")
        try:
            jobs = self._upgrade.lead(core, keys, writer), leadership.run()
            await until_one_ends(*jobs, writer.ended(), _hear_loaders(core, asking))
        except asyncio.CancelledError:
            self._explain("is stopping")
            raise
        finally:
            self._become(None)

    async def _give_way(self) -> NoReturn:
        """Offer any turn that this loader cannot use, and let sound standbys go first."""
        told = ""
        while True:
            await asyncio.sleep(POLL_S)
            now, leadership = clock.now(), self._leadership
            if self._keys.failure:
                self._sickness.failed(now, self._keys.failure)
            why = self._sickness.why(now)
            if leadership and not leadership.outage:
                core = leadership.core  # With no log, it may not know that there are nodes.
                is_alone = self._is_alone(core) or not (core.has_log or core.fleet.joined())
                if self._isolation.offers(now, alone=is_alone):
                    why = why or "it hears no node"
            if why and why != told:
                log.warning("this loader gives way to any other, since %s", why)
            told = why
            self._store.offer(is_offered=bool(why))
            self._store.standby.defer_s = self._sickness.defer_s(now)


async def _hear_loaders(core: Loader, asking: Awaitable[list[Peer]]) -> NoReturn:
    core.heard_loaders(event for peer in await asking for event in peer.unloads)
    while True:
        await asyncio.Future()


def _source(link: Link) -> str:
    try:
        return str(link.socket.getpeername()[0])
    except OSError as error:
        raise LinkError("the link has closed") from error


def _log(record: records.Record) -> None:
    match record:
        case records.LoadSaved(load):
            log.info("the load is saved", extra={"generation": load.generation})
        case records.RingsMoved(generation, rings, state):
            what = f"{listed('ring', list(map(written_name, rings)))} now {state.name.lower()}"
            log.info("%s", what, extra={"generation": generation})
        case records.LoadCompleted(generation):
            log.info("the load is complete", extra={"generation": generation})
        case records.LoadStopped(generation, outcome, failed):
            level = logging.ERROR if failed else logging.INFO
            log.log(level, "%s: %s", LOAD_ENDED, outcome, extra={"generation": generation})
        case records.AmendmentUndone(generation, why) if why:
            log.error("the amendment is undone: %s", why, extra={"generation": generation})
        case records.MoveBegan(generation, ring, hosts):
            where = ", ".join(dict.fromkeys(hosts))
            text = f"ring {written_name(ring)} is to move to {where}: {record.reason}"
            log.info("%s", text.rstrip(": "), extra={"generation": generation})
        case records.MoveCalledOff(generation, ring, why):
            name = written_name(ring)
            log.info("ring %s does not move: %s", name, why, extra={"generation": generation})
        case records.Noted(event) if event.action == "move":
            log.warning("moved %s", event.detail, extra={"generation": event.generation})
        case records.Halted(why):
            log.error("this loader is halted, since %s; see `ringserve status`", why)
        case records.Recovery():
            log.warning("an operator has recovered the store")
        case records.NodeJoined(role, name, address):
            log.info("%s %s is at %s", role, name, address)
