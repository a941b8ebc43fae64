"""News for the core that need not wake the event loop.

A loop that has slept runs on cold caches, so a wake-up costs several times as much as its event
(journal/decisions/native-hop.md). Much news only lets the core tidy up: a batch has been sent, or
rows that were handed on early are whole.

- Such news is collected at the next wake-up that has another cause, and at every tick.
- While the core holds work that waits for news, the loop listens, and all news wakes it.
- Each source's news stays in order. To the core, this is only a delay.
"""

import asyncio
import select
from collections import deque
from collections.abc import Callable

Reader = Callable[[], object]


class Mail:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._poller = select.epoll()
        self._readers: dict[int, Reader] = {}
        self._posted: deque[Reader] = deque()
        self._listens = False

    def add_reader(self, descriptor: int, reader: Reader) -> None:
        self._poller.register(descriptor, select.EPOLLIN)
        self._readers[descriptor] = reader

    def remove_reader(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None):
            self._poller.unregister(descriptor)

    def post(self, reader: Reader, is_urgent: bool) -> None:
        """Any thread may call this."""
        self._posted.append(reader)
        if is_urgent or self._listens:
            self._loop.call_soon_threadsafe(self.collect)

    def collect(self) -> None:
        for descriptor, _ in self._poller.poll(0, len(self._readers) or 1):
            if reader := self._readers.get(descriptor):
                reader()
        while self._posted:
            self._posted.popleft()()

    def listen(self, listens: bool) -> None:
        if listens == self._listens:
            return
        self._listens = listens
        if not listens:
            self._loop.remove_reader(self._poller.fileno())
            return
        self._loop.add_reader(self._poller.fileno(), self.collect)
        if self._posted:
            self._loop.call_soon(self.collect)
