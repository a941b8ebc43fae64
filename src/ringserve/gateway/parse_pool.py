"""Parses and tokenizes large requests on a thread, one at a time, so that streams go on.

- Tenants take turns, so that one tenant's flood delays only its own requests.
- Long calls into C hold the interpreter's lock, and the longest come from requests that are then
  refused. So a tenant rests after a refusal that took long, or it could stall every stream.
- A tenant whose queue has stood for `MAX_WAIT_S` is refused at once, and not after a long wait.
"""

import asyncio
import time
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple, NoReturn, TypeVar

from ringserve import clock
from ringserve.api.errors import ApiError

MAX_WAIT_S = 10.0
ORDINARY_S = 0.1
"""A prompt that just fits the context may take this long, so one that just fails earns no rest."""
REST_FACTOR = 4
"""The rest is this many times the processor time beyond `ORDINARY_S`."""

T = TypeVar("T")


class _Job(NamedTuple):
    work: Callable[[], Any]
    done: Callable[[Any], None]
    added_at: float


class ParsePool:
    """A queue of jobs for each tenant."""

    def __init__(self) -> None:
        self._queues: dict[str, dict[Hashable, _Job]] = {}
        self._resting: set[str] = set()
        self._changed = asyncio.Event()

    def check_room(self, tenant: str) -> None:
        oldest = next(iter(self._queues.get(tenant, {}).values()), None)
        if oldest and clock.now() - oldest.added_at > MAX_WAIT_S:
            message = "too many of this tenant's large requests are waiting to be read"
            raise ApiError("overloaded", message, retry_after_s=MAX_WAIT_S)

    def add(
        self,
        tenant: str,
        owner: Hashable,
        work: Callable[[], T],
        done: Callable[[T | ApiError], None],
    ) -> None:
        self._queues.setdefault(tenant, {})[owner] = _Job(work, done, clock.now())
        self._changed.set()

    def drop(self, tenant: str, owner: Hashable) -> None:
        """Forget the owner's job, unless it has begun."""
        if queue := self._queues.get(tenant):
            queue.pop(owner, None)

    async def run(self) -> NoReturn:
        while True:
            asking = (tenant for tenant, queue in self._queues.items() if queue)
            tenant = next((each for each in asking if each not in self._resting), None)
            if tenant is None:
                self._changed.clear()
                await self._changed.wait()
            else:
                await self._run_next(tenant)

    async def _run_next(self, tenant: str) -> None:
        loop = asyncio.get_running_loop()
        queue = self._queues[tenant]
        job = queue.pop(next(iter(queue)))
        result, took_s = await asyncio.to_thread(_timed, job.work)
        self._queues[tenant] = self._queues.pop(tenant)
        if isinstance(result, ApiError) and took_s > ORDINARY_S:
            self._resting.add(tenant)
            loop.call_later(REST_FACTOR * (took_s - ORDINARY_S), self._wake, tenant)
        job.done(result)

    def _wake(self, tenant: str) -> None:
        self._resting.remove(tenant)
        self._changed.set()


def _timed(work: Callable[[], T]) -> tuple[T | ApiError, float]:
    began = time.thread_time()
    try:
        return work(), time.thread_time() - began
    except ApiError as error:
        return error.with_traceback(None), time.thread_time() - began
