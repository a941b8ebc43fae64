"""The loader's I/O: stands by until it can claim the lead, then carries out the core's orders."""

import asyncio
import itertools
import logging
import socket
import time
from collections.abc import Coroutine
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from ringserve.loader import records
from ringserve.loader.core import TICK_S, Close, Commit, Loader, Send
from ringserve.loader.election import POLL_S, Isolation, Lead, Standby
from ringserve.loader.keys import KeyService
from ringserve.loader.ledger_process import LedgerProcess
from ringserve.loader.review import listed
from ringserve.loader.store import DeposedError, Store
from ringserve.loader.waiting_room import WaitingRoom
from ringserve.protocol import credentials
from ringserve.protocol.control import (
    AgentToLoader,
    Assignment,
    Bind,
    GatewayToLoader,
    Join,
    KeyPage,
    Leave,
)
from ringserve.protocol.fence import written_name
from ringserve.protocol.handshake import Hello, Identity, LinkError
from ringserve.protocol.link import Link, serve
from ringserve.protocol.marks import Mark
from ringserve.protocol.operator import OperatorToLoader, Status
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.sql import LOSES_COMMITS, FileGoneError, StoreError
from ringserve.system.sql_worker import Worker
from ringserve.weights.courier import Courier

LOAD_ENDED = "the load ended"
RESIGN_S = 1.0
REPLAY_S = 600.0
REREAD_S = 0.5
INSPECT_STORE_S = 5.0
REST_FACTOR = 3
MAX_REST_S = 0.4
"""News ends the wait for a tick, but only after this many times the CPU time of the last one. So a
large fleet's news is gathered into few reviews, which leave most of the time to its links."""
FROM_NODE: dict[str, msgspec.msgpack.Decoder[Any]] = {
    "agent": msgspec.msgpack.Decoder(AgentToLoader),
    "gateway": msgspec.msgpack.Decoder(GatewayToLoader),
}
FROM_OPERATOR = msgspec.msgpack.Decoder(OperatorToLoader)

log = logging.getLogger(__name__)


class Leadership:
    """One spell as the leader. It ends, with all its links, when a commit fails."""

    def __init__(self, core: Loader, term: int, location: str | Path) -> None:
        self.core = core
        self.term = term
        self._keys = KeyService(location, core)
        self._links: dict[int, Link] = {}
        self._numbers = itertools.count()
        self._commits: asyncio.Queue[Commit] = asyncio.Queue()
        self._news = asyncio.Event()

    async def run(self, store: Store, worker: Worker) -> None:
        try:
            await _until_one_ends(self._commit(store, worker), self._tick(), self._keys.run())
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
                    request = await link.receive(FROM_OPERATOR)
                    core.operator_asked(clock.now(), number, request)
            elif peer.purpose == "control":
                core.node_connected(clock.now(), number, peer, _source(link))
                while True:
                    said = await link.receive(FROM_NODE[peer.role])
                    if isinstance(said, Bind):
                        self._keys.ask(link, said)
                    elif isinstance(said, KeyPage):
                        self._keys.take_page(link, said)
                    elif isinstance(said, Leave) and self._keys.needs_log_of(peer.name):
                        return  # It stays enrolled, as if it had been killed.
                    else:
                        core.node_said(clock.now(), number, said)
                        if isinstance(said, Join):
                            self._keys.linked(link)
                        self._wake_for_news()
        except LinkError as error:
            if isinstance(error.__cause__, EOFError):
                core.peer_closed(peer)
            raise
        finally:
            del self._links[number]
            self._keys.disconnected(link)
            core.disconnected(clock.now(), number)

    async def _tick(self) -> NoReturn:
        while True:
            began = time.thread_time()
            self._news.clear()
            self.core.key_problems = self._keys.problems()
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

    async def _commit(self, store: Store, worker: Worker) -> NoReturn:
        inspect_at, is_trusted = clock.now(), store.origin == "same"
        while True:
            if clock.now() >= inspect_at:
                inspect_at = clock.now() + INSPECT_STORE_S
                self.core.fleet.disk_problem = await worker.call(store.disk_problem)
            commit = await self._commits.get()
            # Safeguard: the core hears of a commit after the store
            weakness = await worker.call(partial(store.commit, commit))
            self._note_weakness(weakness)
            notes = self.core.signer.signers[0], self.core.renewed
            if self.core.sure and not (is_trusted and notes == (store.signed_with, store.renewed)):
                await worker.call(partial(store.trust, *notes))
                is_trusted = True
            self.term = commit.term
            self.core.committed(clock.now())
            self._obey()
            self._wake_for_news()
            for entry in commit.entries:
                _log(entry.record)

    def _note_weakness(self, weakness: str) -> None:
        """The loader goes on, since unloads and failovers cannot wait for a replica."""
        if weakness and weakness != self.core.fleet.store_weakness:
            log.warning("PostgreSQL: %s", weakness)
        self.core.fleet.store_weakness = weakness
        self.core.fleet.replica_lags = weakness in LOSES_COMMITS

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
                case Close(number) if number in self._links:
                    self._links[number].abort()


class LoaderNode:
    def __init__(self, identity: Identity, location: str | Path, ledger: LedgerProcess) -> None:
        self._identity = identity
        self._ledger = ledger
        self._waiting_room = WaitingRoom()
        self._location = location
        self._signer = credentials.signer(identity.cluster)
        self._leadership: Leadership | None = None
        self._isolation = Isolation()
        self._courier = Courier(identity, identity.cluster.folder)  # It only ever supplies.
        self._mark: Mark | None = None
        """The last of its own, which shows a store that went back under this very process."""
        self._excuse = "is waiting for its store"

    async def run(self, listener: socket.socket, stop: asyncio.Event) -> None:
        links = serve(
            self._identity,
            listener,
            self._converse,
            objection=self._objection,
            take_weights=self._supply,
            take_usage=self._ledger.take,
            hold=self._waiting_room.hold,
        )
        jobs = links, self._stand(), self._follow_rotations(), self._courier.run()
        await _until_one_ends(*jobs, self._ledger.run(), stop.wait())

    def _supply(self, caller: socket.socket) -> None:
        # A node keeps its link, so one that was taken too early would hear "no" until it gave up.
        if self._leadership and (offered := self._leadership.core.sharing.own).shares:
            self._courier.assign(offered)
            self._courier.take(caller)
        else:
            caller.close()

    async def _follow_rotations(self) -> NoReturn:
        read = partial(credentials.signer, self._identity.cluster)
        with closing(Worker(lambda: None)) as worker:
            while True:
                await asyncio.sleep(REREAD_S)
                with suppress(RingserveError):  # The file may be half copied.
                    self._signer = await worker.call(read, within_s=None)
                if self._leadership:
                    self._leadership.core.sign_with(self._signer)

    async def status(self) -> Status | None:
        """The cluster as this loader sees it, or None unless it leads."""
        # Rings whose nodes have yet to report to a new leader would pass for broken.
        while self._leadership and self._leadership.core.listening:
            await asyncio.sleep(TICK_S)
        return self._leadership.core.status() if self._leadership else None

    def _objection(self, hello: Hello) -> str | None:
        if self._leadership:
            return self._leadership.core.objection(clock.now(), hello)
        return f"loader {self._identity.name} {self._excuse}"

    async def _converse(self, link: Link) -> None:
        if self._leadership:
            await self._leadership.converse(link)

    def _explain(self, excuse: str) -> None:
        if excuse != self._excuse:
            self._excuse = excuse
            log.info("this loader %s", excuse)
            self._ledger.follow(self._leadership.core if self._leadership else None, excuse)

    def _become(self, leadership: Leadership | None) -> None:
        self._leadership = leadership
        self._waiting_room.follow(leads=bool(leadership))
        self._ledger.follow(leadership.core if leadership else None, self._excuse)

    async def _stand(self) -> NoReturn:
        standby = Standby()  # It outlasts errors, or a wait for the lead would hide their cause.
        cluster = self._identity.cluster
        while True:
            store = Store(self._location, cluster.id)
            with closing(Worker(store.close, store.abort)) as worker:
                try:
                    await self._lead(store, worker, await self._await_turn(standby, store, worker))
                except (StoreError, FileGoneError) as error:
                    standby.store_failed(clock.now())
                    self._explain(f"is waiting for its store: {error}")
            await asyncio.sleep(POLL_S)

    async def _await_turn(self, standby: Standby, store: Store, worker: Worker) -> Lead:
        while True:
            lead = await worker.call(store.lead)
            if standby.should_claim(clock.now(), lead):
                return lead
            if lead.holder == self._identity.name:
                self._explain("is waiting for its own earlier lead to lapse")
            else:
                self._explain(f"is a standby, and {lead.holder} leads")
            await asyncio.sleep(POLL_S)

    async def _lead(self, store: Store, worker: Worker, seen: Lead) -> None:
        self._explain("is reading its journal")
        # Before the claim: a leader that is still reading has no beat, and would be deposed.
        state, replayed = await worker.call(store.replay, within_s=REPLAY_S)
        name = self._identity.name
        term = await worker.call(partial(store.claim, seen, name))
        replayed += await worker.call(partial(store.catch_up, state))
        core = Loader(name, self._signer, term, state, clock.now(), time.time(), replayed)
        core.marks.origin = store.origin
        core.marks.missed_rotations = self._signer.has_dropped(store.signed_with)
        core.recall(store.renewed)
        if self._mark:
            core.marks.check(self._mark, f"loader {name}")
        self._become(leadership := Leadership(core, term, self._location))
        self._explain(f"leads, in term {term}")
        try:
            offer = self._offer_when_alone(leadership, store, worker)
            await _until_one_ends(leadership.run(store, worker), offer, self._ledger.watch_file())
        except asyncio.CancelledError:
            self._become(None)
            self._explain("is stopping")
            with suppress(StoreError):
                await worker.call(partial(store.resign, leadership.term), within_s=RESIGN_S)
            raise
        except StoreError as error:
            self._isolation.deposed(by_another=isinstance(error, DeposedError))
            raise
        finally:
            self._become(None)
            self._mark = core.durable or self._mark

    async def _offer_when_alone(self, lead: Leadership, store: Store, worker: Worker) -> NoReturn:
        offered = False
        shared = isinstance(self._location, str)
        while True:
            await asyncio.sleep(POLL_S)
            alone = shared and not lead.core.fleet.joined() and bool(lead.core.state.nodes())
            if self._isolation.offers(clock.now(), alone=alone) != offered:
                offered = not offered
                if offered:
                    log.warning("this loader hears no node, so a standby may take the lead")
                holder = "" if offered else self._identity.name
                await worker.call(partial(store.name_holder, lead.term, holder))


async def _until_one_ends(*jobs: Coroutine[Any, Any, object]) -> None:
    """Unlike a task group, this raises the first error as itself."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for task in done:
        task.result()


def _source(link: Link) -> str:
    try:
        return str(link.socket.getpeername()[0])
    except (OSError, AttributeError) as error:  # A transport that has closed has no socket.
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
            log.error("this loader is halted, since %s; run `ringserve recover`", why)
        case records.Recovery():
            log.warning("an operator has recovered the store")
        case records.NodeJoined(role, name, address, away=False):
            log.info("%s %s is at %s", role, name, address)
