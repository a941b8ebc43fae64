"""Logs each key that the loader has bound before the gateway's core hears of it, and sends the log.

The log is used on a thread, so a slow disk delays only the requests that have a key. A host has
a keeper too, for copies alone.
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice
from typing import NoReturn

from ringserve.protocol.control import Bound, KeyPage, SendKeys
from ringserve.protocol.keys import PAGE, ForKeyLog
from ringserve.usage.key_log import KeyLog

MAX_WAITING = 65_536
"""Past this, keys are dropped. The core asks again, and refuses the request at its deadline."""
RETRY_S = 5.0

Send = Callable[[KeyPage], None]
log = logging.getLogger(__name__)


class KeyKeeper:
    def __init__(self, key_log: KeyLog) -> None:
        self._log = key_log
        self._waiting: list[Bound] = []
        self._only_copies = True
        """This gateway answers under none of those, so its log is whole without them."""
        self._wanted: tuple[Send, SendKeys] | None = None
        self._sending: tuple[Send, SendKeys] | None = None
        """The link and the recovery that `_rest` is for. Any other gets the log from its start."""
        self._rest: Iterator[Bound] = iter(())
        self._first_term = 0
        self._has_begun = False
        self._due = asyncio.Event()

    def serving(self, term: int) -> None:
        """The gateway has an assignment, so from this term on it may answer under keys."""
        if not self._first_term:
            self._first_term = term
            self._due.set()

    def keep(self, key: Bound, *, is_copy: bool = False) -> None:
        if len(self._waiting) < MAX_WAITING:
            self._only_copies &= is_copy
            self._waiting.append(key)
            self._due.set()

    def hear(self, news: ForKeyLog) -> None:
        self._log.sure = news.sure
        for key in news.copies:
            self.keep(key, is_copy=True)  # It answers no question here, so the core ignores it.

    def send_page(self, send: Send, order: SendKeys) -> None:
        self._wanted = send, order
        self._due.set()

    async def run(self, bound: Callable[[Bound], None]) -> NoReturn:
        while True:
            await self._due.wait()
            self._due.clear()
            keys, self._waiting = self._waiting, []
            only_copies, self._only_copies = self._only_copies, True
            wanted, self._wanted = self._wanted, None
            if self._first_term and not self._has_begun:
                self._has_begun = True
                with suppress(OSError):  # The first key tries again, and reports a failure.
                    await asyncio.to_thread(self._log.begin, self._first_term)
            if keys and only_copies:
                await asyncio.to_thread(self._log.try_add, *keys)
            elif to_log := [key for key in keys if key.generation]:
                try:
                    await asyncio.to_thread(self._log.add, *to_log)
                except OSError:  # As with a stalled disk, these requests end in a refusal.
                    keys = [key for key in keys if not key.generation]
            for key in keys:
                bound(key)
            if wanted:
                await self._send_page(*wanted)

    async def _send_page(self, send: Send, order: SendKeys) -> None:
        if self._sending != (send, order):
            self._sending = send, order
            self._rest = self._log.newest_first()
        try:
            page = await asyncio.to_thread(self._read_page, order.recovered_at)
        except OSError as error:
            log.warning("cannot send the loader this node's idempotency keys: %s", error)
            self._sending = None
            asyncio.get_running_loop().call_later(RETRY_S, self._try_again, send, order)
        else:
            send(page)

    def _read_page(self, recovered_at: float) -> KeyPage:
        return KeyPage(recovered_at, tuple(islice(self._rest, PAGE)), self._log.begun_in())

    def _try_again(self, send: Send, order: SendKeys) -> None:
        if not (self._wanted or self._sending):
            self.send_page(send, order)
