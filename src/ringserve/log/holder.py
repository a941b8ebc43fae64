"""A node's part in the lone store: it keeps an encrypted copy of the log, if the loader chooses it.

Only a node that has been chosen loads SQLite, which the stages that an agent forks never do.
"""

import asyncio
import logging
import os
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from msgspec.msgpack import Decoder

from ringserve.log.checking import keep_checking
from ringserve.log.disk import (
    Answer,
    Extent,
    Failed,
    Holding,
    Memory,
    Request,
    Room,
    Stored,
    Write,
    answer,
)
from ringserve.log.messages import MAX_MESSAGE_BYTES, Idle, Leaving, Machine
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link
from ringserve.protocol.redial import stay_with_loader
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder
from ringserve.system.waits import wait_at_most
from ringserve.system.worker import Worker

if TYPE_CHECKING:
    from ringserve.log.copy import Copy

NAME = "log-copy"
HAND_OVER_S = 1.5
_FROM_LOADER: Decoder[Request | Idle | Leaving] = Decoder(Request | Idle | Leaving)

log = logging.getLogger(__name__)


class Holder:
    def __init__(self, identity: Identity, state_dir: Path) -> None:
        self._identity = identity
        self._folder = state_dir / NAME
        self._machine = Machine.here(state_dir)
        self._worker = Worker(lambda: None)
        self._copy: Copy | None = None
        self._memory = Memory()
        self._was_chosen = self._folder.exists()
        self._holds = False
        self._link: Link | None = None
        self._may_leave = asyncio.Event()

    async def run(self) -> NoReturn:
        checking = asyncio.create_task(keep_checking(self._check))
        try:
            await stay_with_loader(
                self._identity, "copy", self._converse, is_needed=lambda: self._was_chosen
            )
        finally:
            checking.cancel()
            if self._copy:
                self._worker.begin(self._copy.close)

    async def hand_over(self) -> None:
        """Before a clean stop, give the loader a moment to choose another node."""
        if self._link and self._holds:
            self._may_leave.clear()
            self._link.send(Leaving())
            await wait_at_most(HAND_OVER_S, self._may_leave)

    async def _converse(self, link: Link) -> None:
        link.send(self._machine)
        self._link = link
        try:
            while True:
                message = await link.receive(_FROM_LOADER, max_bytes=MAX_MESSAGE_BYTES)
                if isinstance(message, Leaving):
                    self._may_leave.set()
                elif not isinstance(message, Idle):
                    link.send(await self._worker.call(partial(self._answer, message)))
        finally:
            self._link = None
            self._may_leave.set()

    def _answer(self, request: Request) -> Answer:
        try:
            if not (isinstance(request, Write) or self._folder.exists()):
                room = Room(0, shutil.disk_usage(self._folder.parent).free)
                return self._memory.tell(request, Holding(Extent(), [], room))
            make_folder(self._folder)
            copy = self._open()
            said = self._memory.tell(request, answer(copy, request))
            if isinstance(request, Write):
                self._holds = bool(request.extent.last)
                if request.expected.last and not request.extent.last:
                    copy.database.vacuum()
                    copy.put_away()
                if isinstance(said, Stored) and request.extent.is_whole > request.expected.is_whole:
                    for path in self._folder.glob("log.damaged*"):
                        path.unlink()
            return said
        except (RingserveError, OSError) as error:
            self._mend()
            return Failed(str(error))

    def _open(self) -> "Copy":
        from ringserve.log.copy import Copy

        self._copy = self._copy or Copy(self._folder, self._identity.cluster.id, is_sealed=True)
        self._was_chosen = True
        return self._copy

    def _mend(self) -> None:
        """A damaged file is kept until the loader has filled a new one."""
        if self._copy and (damage := self._copy.damage):
            with suppress(RingserveError, OSError):
                self._copy.put_away()
                log.warning("%s; it is moved to %s", damage, self._copy.set_aside())

    async def _check(self, after: int) -> int:
        return await self._worker.call(partial(self._check_page, after))

    def _check_page(self, after: int) -> int:
        try:
            return self._open().check_page(after) if os.path.exists(self._folder) else 0
        finally:
            self._mend()
