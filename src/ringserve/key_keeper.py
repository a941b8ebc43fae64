"""Stands between a node's core and its loader, for all that concerns idempotency keys.

The log is used on a thread, so a slow disk delays only the requests that have a key. Messages keep
their order. So a `Bound` is logged before the core hears of it, and on a new link no `Bind` gets
ahead of the offer, which may hold that very key.
"""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from ringserve.key_log import KeyLog
from ringserve.protocol.control import Bind, Bound, Restore, Restored
from ringserve.protocol.keys import Offer

MAX_WAITING = 65_536
"""Past this, keys are dropped. The core asks again, and refuses the request at its deadline."""

Send = Callable[[Bind | Restore], None]
_Job = tuple[Send, Bind | Bound | Restored | None]
"""None stands for a new link."""
_Result = tuple[Send, Bind | Bound | Restore]


class KeyKeeper:
    def __init__(self, log: KeyLog) -> None:
        self._log = log
        self._offer = Offer(log.newest_first)
        self._waiting: list[_Job] = []
        self._due = asyncio.Event()

    def linked(self, send: Send) -> None:
        # What was for an earlier link is void, but a key is worth keeping.
        self._waiting = [job for job in self._waiting if isinstance(job[1], Bound)]
        self._waiting.append((send, None))
        self._due.set()

    def take(self, send: Send, message: Bind | Bound | Restored) -> None:
        if len(self._waiting) < MAX_WAITING or isinstance(message, Restored):
            self._waiting.append((send, message))
            self._due.set()

    async def run(self, bound: Callable[[Bound], None]) -> NoReturn:
        while True:
            await self._due.wait()
            self._due.clear()
            jobs = self._waiting
            self._waiting = []
            for send, message in await asyncio.to_thread(self._work, jobs):
                if isinstance(message, Bound):
                    bound(message)
                else:
                    send(message)

    def _work(self, jobs: list[_Job]) -> list[_Result]:
        results: list[_Result] = []
        unlogged: list[Bound] = []
        for send, message in jobs:
            if isinstance(message, Bound) and message.generation:
                unlogged.append(message)
            if isinstance(message, Bind | Bound):
                results.append((send, message))
            else:
                self._write(unlogged)
                page = self._offer.restored(message) if message else self._offer.linked()
                results.append((send, page))
        self._write(unlogged)
        return results

    def _write(self, keys: list[Bound]) -> None:
        if keys:
            # Safeguard: a key is logged before its answer leaves
            self._log.add(*keys)
            self._offer.logged(len(keys))
        keys.clear()
