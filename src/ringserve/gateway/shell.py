"""Runs a gateway: feeds the core from sockets and clocks, and carries out its instructions."""

import asyncio
import gc
import logging
import os
import socket
import ssl
import sys
import time
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from ringserve.backends.interface import Pin, Tokenizer
from ringserve.backends.pieces import lacks
from ringserve.backends.registry import backend_named
from ringserve.gateway.balance import CONVERSATIONS
from ringserve.gateway.bills import Bills
from ringserve.gateway.core import PAUSE_S, TICK_S, Gateway
from ringserve.gateway.explain.access_log import AccessLog
from ringserve.gateway.instructions import (
    Announce,
    Begin,
    Dial,
    Drain,
    Fail,
    Instruction,
    LoadTokenizer,
    Passed,
    Placed,
    Text,
    ToHead,
    Tokenize,
    ToLoader,
)
from ringserve.gateway.rings import context_tokens
from ringserve.gateway.site import Access, Site
from ringserve.gateway.trials import trial_prompt
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.listener import Listener
from ringserve.gateway.web.output import Flusher
from ringserve.log.holder import Holder
from ringserve.protocol.control import (
    SILENT_S,
    Assignment,
    Bind,
    Bound,
    Current,
    GatewayStatus,
    Hold,
    Join,
    Leave,
    Load,
    LoaderToGateway,
    Unreachable,
    Verified,
    Verify,
)
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link, cause_of, dial, keep_dialling, stay_linked, try_dials
from ringserve.protocol.memo import ASK_FIRST_S, Memos
from ringserve.protocol.memo_file import NamedMemo
from ringserve.protocol.node import raise_file_limit
from ringserve.protocol.redial import stay_with_loader
from ringserve.protocol.sessions import HeadToGateway
from ringserve.protocol.state_file import StateFile
from ringserve.protocol.tcp import keep_alive
from ringserve.protocol.usage import Delivered, Unjournaled
from ringserve.protocol.weights import Shares
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import LOOK_S, keep_reading
from ringserve.system.linux import boot_of, machine_id
from ringserve.usage.reporter import REAL_DISK, Reporter
from ringserve.weights.courier import Courier

MAX_CONNECTIONS = 32_768
SPARE_FILES = 256
SOCKET_BUFFER_BYTES = 64 << 10
"""Left to itself, the kernel would buffer megabytes for each client that does not read."""
FLUSH_S = 2.0
"""How long a gateway that is leaving waits for its last words to be sent."""

_FROM_HEAD: Decoder[HeadToGateway] = Decoder(HeadToGateway)
_FromLoader = LoaderToGateway | Verify | Shares
FROM_LOADER: Decoder[_FromLoader] = Decoder(_FromLoader)
log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Settings:
    listener: socket.socket
    address: str
    access: Access
    tls: ssl.SSLContext | None
    courier: Courier
    grace_s: float
    state: StateFile
    state_dir: Path
    access_log: AccessLog


def _conversations() -> int:
    text = os.environ.get("RINGSERVE_CONVERSATIONS") or str(CONVERSATIONS)
    if not text.isdecimal():
        raise RingserveError(f"RINGSERVE_CONVERSATIONS must be a whole number, not {text!r}")
    return int(text)


def _stored(known: Assignment, problem: str) -> None:
    if problem:
        log.warning("%s", problem)


class Shell:
    """A gateway's sockets, threads and timers."""

    def __init__(self, identity: Identity, settings: Settings) -> None:
        self._identity = identity
        self._settings = settings
        self._machine, self._boot = machine_id(), boot_of(settings.state_dir)
        known = settings.state.read()
        self._core = Gateway(clock.now(), Random(), known, _conversations(), identity.cluster.id)
        if keys := settings.access.keys:
            self._core.roster.rates.rate_of = keys.rate_of
        files = raise_file_limit()
        connections = min(MAX_CONNECTIONS, files - min(SPARE_FILES, files // 2))
        if connections < MAX_CONNECTIONS:
            log.warning("the file limit of %d allows only %d connections", files, connections)
        self._reporter = Reporter(identity, settings.state_dir)
        self._bills = Bills(self._book, self._reporter.streams.count)
        self._reporter.running = lambda: self._bills.running(self._core.answers.running())
        self._reporter.horizon_limit = self._core.answers.horizon_limit
        self._reporter.heard_horizon = self._core.heard_horizon
        self._site = Site(
            self._core,
            self._act,
            settings.access,
            connections,
            self._bills,
            settings.access_log.add,
        )
        self._holder = Holder(identity, settings.state_dir)
        self._loader: Link | None = None
        self._assigned = asyncio.Event()
        self._heads: dict[str, Link] = {}
        self._diallers: dict[str, asyncio.Task[None]] = {}
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._acting = False
        self._crashed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._memo_file = NamedMemo(REAL_DISK.memory, identity, settings.state_dir)
        self._memos = Memos(self._memo_file.left, self._memo_file.write)
        memo = self._memos.take_over(known, clock.now(), self._reporter.begin_unjournaled)
        self._core.go_on(clock.now(), memo, self._memo_file.lease_until)
        settings.courier.assign(memo.shares)

    async def run(self, stop: asyncio.Event) -> None:
        settings = self._settings
        # Each event waits this long for a thread that is tokenizing. Python's default is 5 ms.
        sys.setswitchinterval(0.0002)
        gc.freeze()
        gc.set_threshold(20_000)
        keep_alive(settings.listener)
        settings.listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        if settings.access.keys:
            keep_reading(settings.access.keys.refresh, LOOK_S)
        self._start(stay_with_loader(self._identity, "control", self._talk_to_loader))
        self._start(self._reporter.run())
        self._start(self._holder.run())
        self._start(settings.courier.run())
        self._start(self._site.parse_pool.run())
        self._start(self._keep_time())
        self._act()
        self._start(settings.state.run(_stored))
        self._start(settings.state.store_marks())
        if self._memos.since:  # The memo lacks whatever was loaded since the last process ended.
            with suppress(TimeoutError):
                await asyncio.wait_for(self._assigned.wait(), ASK_FIRST_S)
        connect = partial(Connection, self._site, Flusher(), settings.tls)
        server = Listener(settings.listener, connect, self._site.room)
        log.info("listening on %s", settings.address)
        serving = self._start(self._serve_until(stop, server))
        await asyncio.wait([serving, self._crashed], return_when="FIRST_COMPLETED")
        if self._crashed.done():
            self._crashed.result()

    def _start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `work`. An exception there is a bug, and stops the gateway."""

        def ended(task: asyncio.Task[None]) -> None:
            del self._tasks[task]
            if not task.cancelled() and (error := task.exception()):
                self._crash(error)

        task = asyncio.create_task(work)
        self._tasks[task] = None
        task.add_done_callback(ended)
        return task

    def _crash(self, error: BaseException) -> None:
        if not self._crashed.done():
            self._crashed.set_exception(error)

    async def _serve_until(self, stop: asyncio.Event, server: Listener) -> None:
        await stop.wait()
        stop.clear()
        await server.shut()
        self._core.stop()
        connections = self._site.connections
        log.info("stopping once %d requests have ended", len(self._core.answers.requests))
        for connection in connections:
            connection.last_response = True
        with suppress(TimeoutError):
            async with asyncio.timeout(self._settings.grace_s):
                # One wait even when idle, so that a request on its way gets an answer.
                await asyncio.sleep(TICK_S)
                while not stop.is_set() and any(not c.idle or c.unsent for c in connections):
                    await asyncio.sleep(TICK_S / 5)
        self._core.leave()
        self._act()
        self._site.leave()
        self._loader = None
        await asyncio.gather(self._reporter.flush(), self._holder.hand_over())
        with suppress(TimeoutError):
            async with asyncio.timeout(FLUSH_S):
                await asyncio.sleep(TICK_S / 5)
                while any(each.unsent for each in connections):
                    await asyncio.sleep(TICK_S / 5)
        self._site.explain_the_rest()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._settings.access_log.close(), FLUSH_S)

    async def _keep_time(self) -> None:
        checked_at = clock.now()
        while True:
            before = clock.now()
            await asyncio.sleep(TICK_S)
            now = clock.now()
            if keys := self._settings.access.keys:
                self._core.api_keys = keys.status
            late_s = now - before - TICK_S
            self._core.saturation.tick(now, late_s, time.thread_time())
            self._core.tick(now)
            self._act()
            while notes := self._core.silences.notes:
                log.info("%s", notes.popleft())
            self._settings.access_log.tick()
            if late_s > PAUSE_S:
                for connection in self._site.connections:
                    connection.forgive(late_s)
            if now - checked_at >= 1:
                checked_at = now
                for connection in list(self._site.connections):
                    connection.check_deadlines(now)
                self._site.refuse_unparsed(now)
                self._site.keep_streams_alive(now)

    def _act(self) -> None:
        # A write can resume or close a connection, whose events come back here.
        if self._acting:
            return
        self._acting = True
        out = self._core.out
        text = self._site.text
        try:
            for instruction in out:
                if type(instruction) is Text:
                    text(instruction)
                else:
                    self._carry_out(instruction)
        except Exception as error:
            # Instructions are lost, so clients would hang. A dead gateway they can work around.
            self._crash(error)
        finally:
            out.clear()
            self._acting = False

    def _carry_out(self, instruction: Instruction) -> None:
        match instruction:
            case ToHead(host, message):
                if link := self._heads.get(host):
                    link.send(message)
            case Drain(host):
                if link := self._heads.get(host):
                    self._start(self._drain(host, link))
            case Placed():
                self._site.placed(instruction)
            case Begin():
                self._site.begin(instruction)
            case Announce():
                self._site.announce(instruction)
            case Text():
                self._site.text(instruction)
            case Fail():
                self._site.fail(instruction)
            case ToLoader(message):
                if isinstance(message, Join):
                    message = replace(message, machine=self._machine, boot=self._boot)
                if isinstance(message, GatewayStatus):
                    message = replace(message, fetching=self._settings.courier.stock.status)
                    self._memos.note(self._core.rings.in_force)
                    self._memo_file.keep_lease(self._core.rings.lease_until)
                if self._loader:
                    self._tell(self._loader, message)
            case Dial(host, address):
                self._redial(host, address)
            case LoadTokenizer(load):
                self._start(self._load_tokenizer(load))
            case Tokenize():
                self._site.tokenize(instruction)
            case Passed():
                self._bills.made(instruction)

    def _tell(self, loader: Link, message: object) -> None:
        # A hung loader would bind keys long after their refusals, and `Leave` would cost the memo.
        if isinstance(message, Bind | Leave) and loader.silent_s > SILENT_S:
            return
        if isinstance(message, Leave):
            self._memo_file.remove()
        if isinstance(message, Join):
            loader.send_change(encode(message))
        else:
            loader.send(message)

    def _book(self, word: Passed) -> None:
        self._reporter.passed(word.client, word.delivery, is_last=word.is_last)
        if (word.is_last or word.is_early) and (link := self._heads.get(word.head)):
            link.send(Delivered(word.delivery))

    async def _talk_to_loader(self, link: Link) -> None:
        if self._core.left:
            return
        self._loader = link
        try:
            self._core.loader_linked(clock.now(), self._settings.address, self._settings.state.mark)
            self._act()
            while True:
                message = await link.receive(FROM_LOADER)
                self._memos.heard(message, clock.now())
                if isinstance(message, Shares):
                    self._settings.courier.assign(message)
                elif isinstance(message, Verify):
                    self._start(self._verify(link, message))
                else:
                    self._from_loader(message)
        finally:
            self._loader = None

    def _from_loader(self, message: Assignment | Bound | Current | Hold) -> None:
        if isinstance(message, Current | Bound):
            self._settings.state.keep_mark(message.mark)
        elif isinstance(message, Assignment):
            self._reporter.assigned(message)
            self._assigned.set()
        self._core.from_loader(clock.now(), message)
        self._settings.state.keep(self._core.rings.known)
        self._act()

    def _redial(self, host: str, address: str | None) -> None:
        if link := self._heads.pop(host, None):
            link.close()
        if dialler := self._diallers.pop(host, None):
            dialler.cancel()
        if address:
            self._diallers[host] = self._start(self._stay_with_head(host, address))

    async def _stay_with_head(self, host: str, address: str) -> None:
        complaints: set[str] = set()

        def failed(error: RingserveError) -> None:
            if str(error) not in complaints:
                complaints.add(str(error))
                log.warning("no link to %s: %s", host, error)
            self._core.dial_failed(clock.now(), Unreachable(host, address, cause_of(error)))
            self._act()

        async def linking() -> Link:
            complaints.clear()
            dialling = partial(dial, self._identity, address, "sessions", host)
            return await keep_dialling(dialling, failed, clock.now())

        await stay_linked(linking, partial(self._talk_to_head, host))

    async def _talk_to_head(self, host: str, link: Link) -> None:
        core = self._core
        self._heads[host] = link
        if self._memos.since:
            link.send(Unjournaled(self._memos.since))
        core.head_linked(yielded_at := clock.now(), host)
        try:
            # After a `Dial` this link's messages no longer count, even those already read.
            while self._heads.get(host) is link:
                message = await link.receive(_FROM_HEAD)
                core.from_head(now := clock.now(), host, message)
                self._act()
                # Reading a backlog never waits, so it would shut out timers and the other links.
                if now - yielded_at > TICK_S:
                    await asyncio.sleep(0)
                    yielded_at = clock.now()
        finally:
            if self._heads.get(host) is link:
                del self._heads[host]
                core.head_lost(clock.now(), host)
                self._act()

    async def _drain(self, host: str, link: Link) -> None:
        await link.drain()
        if self._heads.get(host) is link:
            self._core.head_drained(clock.now(), host)
            self._act()

    async def _load_tokenizer(self, load: Load) -> None:
        courier = self._settings.courier
        folder = await courier.folder(load.plan, load.pin, ())
        result = await asyncio.to_thread(self._read_tokenizer, folder, load.pin)
        if isinstance(result, str):
            result = courier.stock.failure(load.plan.model, load.pin, ()) or result
            courier.doubt(load.pin)
            log.error("no tokenizer: %s", result, extra={"generation": load.generation})
        self._core.tokenizer_loaded(clock.now(), load, result)
        self._act()

    def _read_tokenizer(self, folder: Path, pin: Pin) -> Tokenizer | str:
        try:
            return backend_named(pin.backend).tokenizer(folder, pin)
        except BaseException as error:  # A Rust library's panic is no `Exception`.
            return str(error) or type(error).__name__

    async def _verify(self, link: Link, question: Verify) -> None:
        plan = question.plan
        must_chat = self._core.trials.must_chat(plan.name)
        courier = self._settings.courier
        folder = await courier.folder(plan, question.pin, ()) if plan.rings else Path()

        def problem() -> str:
            if not plan.rings:
                return ""  # It asks only for the dials.
            tokenizer = self._read_tokenizer(folder, question.pin)
            if isinstance(tokenizer, str):
                return f"cannot load the tokenizer: {tokenizer}"
            prompt = trial_prompt(
                tokenizer, context_tokens(plan, question.pin), must_chat=must_chat
            )
            return prompt if isinstance(prompt, str) else ""

        error, unreachable = await asyncio.gather(
            asyncio.to_thread(problem), try_dials(self._identity, question.dial)
        )
        lacks_files = bool(error) and await asyncio.to_thread(lacks, folder, question.pin, ())
        link.send(Verified(question.question, error, unreachable, lacks_files=lacks_files))
