"""The leading loader's answers to gateways' questions about keys, for one term.

All the questions that arrive during one commit share the next, which is one record of the log.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Collection, Mapping
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.idempotency.follower import KeyFollower
from ringserve.idempotency.rules import Batch, Facts, Key, refusal
from ringserve.log.errors import FullError, StoreError
from ringserve.log.writer import Pending, Writer
from ringserve.protocol.control import SILENT_S, Bind
from ringserve.protocol.link import Link
from ringserve.protocol.marks import Mark
from ringserve.protocol.operator import Problem
from ringserve.system import clock
from ringserve.system.waits import wait_at_most

MAX_WAITING = 65_536
"""Past this the oldest questions are dropped. A gateway asks again until its request's deadline."""
MAX_BATCH = 1000
TICK_S = 300.0
"""An idle leader appends an empty batch this often, to save the key clock and release old keys."""
RETRY_S = 0.5
LOOK_S = 0.1
"""How often an idle service looks whether the loader has become sure of its store."""

T = TypeVar("T")
log = logging.getLogger(__name__)


class KeyService:
    def __init__(
        self,
        follower: KeyFollower,
        writer: Writer,
        facts: Callable[[], Facts],
        mark_at: Callable[[int], Mark | None],
    ) -> None:
        """`mark_at` signs the index of a confirmed record."""
        self._mark_at = mark_at
        self._follower = follower
        self._writer = writer
        self._facts = facts
        self._waiting: deque[tuple[float, Bind, Link]] = deque(maxlen=MAX_WAITING)
        self._news = asyncio.Event()
        self._lock = asyncio.Lock()
        self._newest: Pending | None = None
        self._last: Batch | None = None
        self._offset = 0.0
        """From the monotonic clock to the key clock."""
        self._error = ""

    def ask(self, link: Link, bind: Bind) -> None:
        self._waiting.append((clock.now(), bind, link))
        self._news.set()

    def present(self) -> Batch | None:
        """The batch that would come next. None until the table has caught up."""
        return self._last and self._last.following(clock.now() + self._offset, self._facts())

    def problems(self) -> list[Problem]:
        if self._error:
            text = f"requests with a key of their own are refused: {self._error}"
            return [Problem("keys_down", text)]
        if (batch := self.present()) and batch.doubt_s:
            text = (
                "the store may have lost idempotency keys, so requests with an unknown one are "
                f"refused for up to {math.ceil(batch.doubt_s / 3600)} h more; `ringserve recover "
                "--accept-keys` ends that, but a resend may then be answered and billed again"
            )
            return [Problem("keys_awaited", text)]
        return []

    async def run(self) -> NoReturn:
        tick_at = -math.inf
        while True:
            self._news.clear()
            # A gateway repeats a question that it still has. Any other request has been refused,
            # and its key must stay free.
            while self._waiting and self._waiting[0][0] < clock.now() - SILENT_S:
                self._waiting.popleft()
            try:
                if clock.now() >= tick_at or (self._error and not self._waiting):
                    await self.commit((), lambda *_: None)
                    tick_at = clock.now() + TICK_S
                elif self._waiting and self._facts().is_sure:
                    await self._answer()
                else:
                    await wait_at_most(LOOK_S, self._news)
                    continue
                self._error = ""
            except StoreError as error:
                if str(error) != self._error:
                    log.warning("cannot bind idempotency keys: %s", error)
                self._error = str(error)
                await asyncio.sleep(RETRY_S)

    async def _answer(self) -> None:
        asked = [self._waiting.popleft() for _ in range(min(MAX_BATCH, len(self._waiting)))]
        binds = [bind for _, bind, _ in asked]
        try:
            answers = await self.commit(
                [bind.request for bind in binds],
                lambda batch, stored, facts: batch.answer(binds, stored, facts),
            )
        except FullError as error:
            for _, bind, link in (*asked, *self._waiting):
                link.send(refusal(bind, f"the store has no room for idempotency keys: {error}"))
            self._waiting.clear()
            raise
        if self._facts().is_sure:
            newest = self._newest.confirmed.result() if self._newest else None
            mark, told = self._mark_at(newest.index) if newest else None, set()
            for (_, _, link), answer in zip(asked, answers, strict=True):
                link.send(answer if link in told else replace(answer, mark=mark))
                told.add(link)

    async def commit(
        self, requests: Collection[bytes], decide: Callable[[Batch, Mapping[bytes, Key], Facts], T]
    ) -> T:
        """Let `decide` fill a batch, given these stored keys. Return once that is confirmed."""
        async with self._lock:
            newest = await asyncio.shield(self._newest.confirmed) if self._newest else None
            applied, stored = await self._follower.look_up(requests, newest)
            if not self._last:
                self._offset = applied.last.clock - clock.now()
            self._last, facts = applied.last, self._facts()
            batch = applied.last.following(clock.now() + self._offset, facts)
            result = decide(batch, stored, facts)
            if batch.keys or not requests:
                # At its bound, the log takes only a record that is tiny and releases others.
                release = 0 if batch.keys else max(1, applied.expired_before)
                self._newest = self._writer.submit("keys", msgspec.msgpack.encode(batch), release)
                # Safeguard: a key's answer waits for its record
                await asyncio.shield(self._newest.confirmed)
                self._last = batch
            return result
