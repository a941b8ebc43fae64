"""Parses and tokenizes large requests in one thread, so that streams go on meanwhile.

Tenants take turns. Long calls into C still hold the interpreter's lock, and the longest come from
requests that are then refused. So a tenant whose chore was refused rests before its next one.
"""

import asyncio
import time
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn, TypeVar

from ringserve.api.errors import ApiError

REST_FACTOR = 4
"""The rest is this many times the processor time that the chore took."""

T = TypeVar("T")
_Chore = tuple[Callable[[], Any], Callable[[Any], None]]


class Chores:
    def __init__(self) -> None:
        self._queues: dict[str, dict[Hashable, _Chore]] = {}
        self._resting: set[str] = set()
        self._changed = asyncio.Event()

    def add(
        self,
        tenant: str,
        owner: Hashable,
        work: Callable[[], T],
        done: Callable[[T | ApiError], None],
    ) -> None:
        self._queues.setdefault(tenant, {})[owner] = work, done
        self._changed.set()

    def drop(self, tenant: str, owner: Hashable) -> None:
        """Forget the owner's chore, unless it has begun."""
        if queue := self._queues.get(tenant):
            queue.pop(owner, None)

    async def run(self) -> NoReturn:
        with ThreadPoolExecutor(1, "chores") as thread:
            while True:
                asking = (tenant for tenant, queue in self._queues.items() if queue)
                tenant = next((each for each in asking if each not in self._resting), None)
                if tenant is None:
                    self._changed.clear()
                    await self._changed.wait()
                else:
                    await self._take_turn(tenant, thread)

    async def _take_turn(self, tenant: str, thread: ThreadPoolExecutor) -> None:
        loop = asyncio.get_running_loop()
        queue = self._queues[tenant]
        work, done = queue.pop(next(iter(queue)))
        result, took_s = await loop.run_in_executor(thread, _timed, work)
        self._queues[tenant] = self._queues.pop(tenant)
        if isinstance(result, ApiError):
            self._resting.add(tenant)
            loop.call_later(REST_FACTOR * took_s, self._wake, tenant)
        done(result)

    def _wake(self, tenant: str) -> None:
        self._resting.remove(tenant)
        self._changed.set()


def _timed(work: Callable[[], T]) -> tuple[T | ApiError, float]:
    began = time.thread_time()
    try:
        return work(), time.thread_time() - began
    except ApiError as error:
        return error.with_traceback(None), time.thread_time() - began
