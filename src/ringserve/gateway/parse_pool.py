"""Parses and tokenizes large requests on a thread, one at a time, so that streams go on.

- Tenants share the thread's time by weight, so that neither a flood nor a few large documents delay
  another tenant by more than the job that is running.
- Long calls into C hold the interpreter's lock, and the longest come from requests that are then
  refused. So a tenant rests after a refusal that took long, or it could stall every stream.
- A tenant whose queue has stood for `MAX_WAIT_S` is refused at once, and not after a long wait.
- A job that must wait for a new schema to compile moves to one of `SCHEMA_LANES` other threads.
  No tenant can take all of those.
"""

import asyncio
import logging
import time
from asyncio import Semaphore
from collections import defaultdict
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, NoReturn, TypeVar

from ringserve.gateway.api.errors import ApiError
from ringserve.system import clock
from ringserve.system.confined import Postponed, without_waiting

MAX_WAIT_S = 10.0
ORDINARY_S = 0.1
"""A prompt that just fits the context may take this long, so one that just fails earns no rest."""
LEAST_S = 0.001
"""A job counts as at least this long, since handing it to the thread takes time too."""
REST_FACTOR = 4
"""The rest is this many times the processor time beyond `ORDINARY_S`."""
SCHEMA_LANES = 4
SCHEMA_LANES_A_TENANT = 2

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Job(NamedTuple):
    work: Callable[[], Any]
    done: Callable[[Any], None]
    added_at: float


class ParsePool:
    """A queue of jobs for each tenant."""

    def __init__(self, weight_of: Callable[[str], float] = lambda _: 1) -> None:
        self._weight_of = weight_of
        self._due_at: dict[str, float] = {}
        """Each tenant's virtual time: its CPU time over its weight. The least goes next."""
        self._served_to = 0.0
        """The latest job's virtual time. No tenant has less, so an idle one earns no credit."""
        self._queues: dict[str, dict[Hashable, _Job]] = {}
        self._resting: set[str] = set()
        self._changed = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        self._lanes = ThreadPoolExecutor(SCHEMA_LANES, "schema")
        self._lanes_of = defaultdict[str, Semaphore](lambda: Semaphore(SCHEMA_LANES_A_TENANT))
        self._postponed: dict[Hashable, asyncio.Task[None]] = {}
        """By owner, the jobs that wait for one of their tenant's lanes."""
        self._begun: Hashable = None
        """The owner of the running job, until it leaves."""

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
        if task := self._postponed.pop(owner, None):
            task.cancel()
        if owner == self._begun:
            self._begun = None

    async def run(self) -> None:
        async with self._tasks:
            await self._run_queues()

    async def _run_queues(self) -> NoReturn:
        while True:
            asking = (t for t, queue in self._queues.items() if queue and t not in self._resting)
            tenant = min(asking, key=self._turn_of, default=None)
            if tenant is None:
                self._changed.clear()
                await self._changed.wait()
            else:
                await self._run_next(tenant)

    def _turn_of(self, tenant: str) -> float:
        return max(self._served_to, self._due_at.get(tenant, 0))

    async def _run_next(self, tenant: str) -> None:
        loop = asyncio.get_running_loop()
        queue = self._queues[tenant]
        owner = self._begun = next(iter(queue))
        job = queue.pop(owner)
        with without_waiting():
            result, took_s = await asyncio.to_thread(timed, job.work)
        self._served_to = self._turn_of(tenant)
        self._due_at[tenant] = self._served_to + max(took_s, LEAST_S) / self._weight_of(tenant)
        self._queues[tenant] = self._queues.pop(tenant)
        wanted, self._begun = self._begun is not None, None
        if isinstance(result, Postponed):
            if wanted:
                rest = self._run_in_lane(tenant, owner, job._replace(work=result.rest))
                self._postponed[owner] = self._tasks.create_task(rest)
            return
        if isinstance(result, ApiError) and took_s > ORDINARY_S:
            self._resting.add(tenant)
            loop.call_later(REST_FACTOR * (took_s - ORDINARY_S), self._wake, tenant)
        job.done(result)

    async def _run_in_lane(self, tenant: str, owner: Hashable, job: _Job) -> None:
        async with self._lanes_of[tenant]:
            del self._postponed[owner]
            result, _ = await asyncio.wrap_future(self._lanes.submit(timed, job.work))
        job.done(result)

    def _wake(self, tenant: str) -> None:
        self._resting.remove(tenant)
        self._changed.set()


def timed(work: Callable[[], T]) -> tuple[T | ApiError | Postponed, float]:
    began = time.thread_time()
    try:
        return work(), time.thread_time() - began
    except (ApiError, Postponed) as error:
        error.__context__ = None  # Its traceback too would keep the request alive in a cycle.
        return error.with_traceback(None), time.thread_time() - began
    except Exception:  # A job changes nothing, and its client would resend it to every gateway.
        log.exception("reading a request failed")
        return ApiError("internal_error", "reading the request failed"), time.thread_time() - began
