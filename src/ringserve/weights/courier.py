"""A node's side of fetching. It starts a helper process when there is work, and ends it after.

Nothing here touches a disk or carries weights, so neither can hold up the node's event loop.
"""

import asyncio
import logging
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable, Collection
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.msgpack import Decoder

from ringserve.backends.interface import Pin
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.plan.schema import Plan, model_folder
from ringserve.protocol.weights import Share, Shares
from ringserve.weights import OLD_WEIGHTS_GB
from ringserve.weights.messages import FromHelper, Idle, Orders, Setup
from ringserve.weights.stock import Report, Stock

FETCHED = "its share of the model is in"
RESTART_S = 0.5
LOOK_AGAIN_S = 1.0
MAX_CALLERS = 256
"""Connections that wait for a helper to start. Any more are closed, and their diallers move on."""
_FROM_HELPER = Decoder(FromHelper)
log = logging.getLogger(__name__)

Start = Callable[[list[int]], Awaitable[Callable[[], None]]]
"""Runs `process.main` on these descriptors in a new process, and returns how to kill that."""


async def start_program(descriptors: list[int]) -> Callable[[], None]:
    command = [sys.executable, "-P", "-m", "ringserve.weights.process", *map(str, descriptors)]
    helper = await asyncio.to_thread(
        subprocess.Popen,
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        pass_fds=descriptors,
    )
    threading.Thread(target=helper.wait, daemon=True).start()
    return helper.kill


class Courier:
    def __init__(
        self,
        identity: Identity,
        state_dir: Path,
        model_root: Path | None = None,
        old_weights_gb: float = OLD_WEIGHTS_GB,
    ) -> None:
        self.stock = Stock()
        self.changed: Callable[[], None] = lambda: None
        """Hears when a share has become whole or has failed, or a folder was found."""
        self._root = model_root.absolute() if model_root else None
        self._depot = state_dir / "weights"
        if self._root:  # Several nodes may share it, and each prunes its own depot.
            own = f"{identity.cluster.id}-{identity.role}-{identity.name}"
            self._depot = self._root / "ringserve-weights" / own
        self._setup = Setup(
            str(identity.cluster.folder), identity.role, identity.name, str(self._depot),
            str(self._root) if self._root else None, int(old_weights_gb * 1e9),
        )  # fmt: skip
        self._helper: tuple[Link, socket.socket] | None = None
        self._given = 0
        self._callers: list[socket.socket] = []
        self._due = asyncio.Event()
        self._news = asyncio.Event()
        self._looks: set[asyncio.Task[None]] = set()
        self._errors: dict[int, str] = {}

    def assign(self, shares: Shares) -> None:
        before = self.stock.shares
        self.stock.assign(shares)
        known = {(share.generation, share.model) for share in before.shares}
        fresh = [share for share in shares.shares if (share.generation, share.model) not in known]
        looks = [self._look_for(share) for share in fresh]
        may_prune = (shares.keep, shares.unfinished) != (before.keep, before.unfinished)
        for look in looks + ([self._prune()] if may_prune else []):
            self._looks.add(task := asyncio.create_task(look))
            task.add_done_callback(self._looks.discard)
        self._instruct()
        self._announce()

    def doubt(self, pin: Pin) -> None:
        self.stock.doubt(pin)
        self._instruct()

    def folder_now(self, plan: Plan, pin: Pin, layers: Collection[int]) -> Path | None:
        """Where to read these layers, or None while they are on their way."""
        found = self.stock.folder(plan.model, pin, layers)
        if found is None:
            return None
        return Path(found) if found else self.own_folder(plan)

    def own_folder(self, plan: Plan) -> Path:
        return model_folder(plan.model, self._root)

    async def folder(self, plan: Plan, pin: Pin, layers: Collection[int]) -> Path:
        while (found := self.folder_now(plan, pin, layers)) is None:
            await self._news.wait()
        return found

    def take(self, caller: socket.socket) -> None:
        """Hand the helper a peer's connection, before its TLS handshake."""
        if self._helper:
            with caller, suppress(OSError):
                socket.send_fds(self._helper[1], [b"+"], [caller.fileno()])
                self._given += 1
        elif len(self._callers) < MAX_CALLERS:
            self._callers.append(caller)
            self._due.set()
        else:
            caller.close()

    async def run(self, start: Start = start_program) -> NoReturn:
        while True:
            await self._due.wait()
            try:
                await self._employ(start)
                self._due.clear()
            except (OSError, LinkError) as error:
                while self._callers:
                    self._callers.pop().close()
                if not self.stock.orders:
                    self._due.clear()
                for order in self.stock.orders:
                    self._hear(Report(order, error=f"the process that fetches has failed: {error}"))
                await asyncio.sleep(RESTART_S)

    async def _employ(self, start: Start) -> None:
        with ExitStack() as stack:
            ours, theirs = map(stack.enter_context, socket.socketpair())
            door, far = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
            with theirs, far:
                stack.callback(await start([theirs.fileno(), far.fileno()]))
            door.setblocking(False)
            link = Link(*await asyncio.open_connection(sock=ours.dup()))
            stack.callback(link.abort)
            stack.callback(setattr, self, "_helper", None)
            self._helper, self._given = (link, door), 0
            link.send(self._setup)
            self._instruct()
            while self._callers:
                self.take(self._callers.pop(0))
            while (said := await link.receive(_FROM_HELPER)) != Idle(self._given):
                if isinstance(said, Report):
                    self._hear(said)

    def _instruct(self) -> None:
        if self._helper:
            self._helper[0].send(Orders(self.stock.shares, self.stock.orders))
            self._given += 1
        elif self.stock.orders:
            self._due.set()

    def _hear(self, report: Report) -> None:
        orders = self.stock.orders
        if report.order not in orders:
            return
        is_news = report.error != self._errors.get(report.order, "")
        self._errors = {order: self._errors.get(order, "") for order in orders}
        self._errors[report.order] = report.error
        fields = {"generation": orders[report.order]}
        if is_news and report.error:
            log.warning("%s", report.error, extra=fields)
        if report.fetched:
            log.info("%s %s", FETCHED, report.folder, extra=fields)
        self.stock.heard(report)
        if is_news or report.folder or report.final:
            self._announce()

    def _announce(self) -> None:
        self._news.set()
        self._news.clear()
        self.changed()

    async def _look_for(self, share: Share) -> None:
        """Poll for the model's folder on this node, since an operator may copy it at any time."""
        own, key = model_folder(share.model, self._root), (share.generation, share.model)
        folders = [own, self._depot / share.inventory.digest()]
        while any((each.generation, each.model) == key for each in self.stock.shares.shares):
            if await asyncio.to_thread(any, map(os.path.isdir, folders)):
                self.stock.has_folder.add(share.generation)
                self.changed()
                return
            folders = [own]  # What this node is only now fetching makes it no origin.
            await asyncio.sleep(LOOK_AGAIN_S)

    async def _prune(self) -> None:
        """Start a helper, which prunes the depot whenever it gets orders."""
        if await asyncio.to_thread(os.path.isdir, self._depot):
            self._due.set()
