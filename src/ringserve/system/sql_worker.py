"""Workers for a store's calls, which give up on a store that does not answer."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from ringserve.system import clock, worker
from ringserve.system.sql import Database, StoreError

GIVE_UP_S = 15.0
"""After this long a call is given up, and a new connection may find another server."""
LONGEST_S = 960.0
WATCH_S = 0.25

T = TypeVar("T")


class Worker(worker.Worker):
    """Times out a whole call. The thread still runs that call to its end."""

    async def call(self, job: Callable[[], T]) -> T:
        try:
            async with asyncio.timeout(GIVE_UP_S):
                return await super().call(job)
        except TimeoutError:
            raise StoreError(f"the store has not answered for {GIVE_UP_S:g} s") from None


class SharedWorker(worker.Worker):
    """For long calls of many callers, so it times each statement, and outlives errors.

    A statement that is given up may only be large, so for a while the next get twice as long.
    """

    def __init__(self, database: Database, *others: Database) -> None:
        """Name every connection that its jobs use."""
        super().__init__(database.close)
        self._databases = database, *others
        self._patience_s = GIVE_UP_S
        self._patient_until = 0.0
        self._given_up: float | None = None
        """When that statement began."""

    async def call(self, job: Callable[[], T]) -> T:
        done = asyncio.wrap_future(self.submit(job))
        try:
            while not (await asyncio.wait([done], timeout=WATCH_S))[0]:
                for database in self._databases:
                    self._watch(database, clock.now())
            return done.result()
        finally:
            done.cancel()

    def _watch(self, database: Database, now: float) -> None:
        since = database.waiting_since
        if since is None:
            return
        if since != self._given_up:
            patience_s = self._patience_s if since < self._patient_until else GIVE_UP_S
            if now - since < patience_s:
                return
            self._given_up = since
            self._patience_s = min(2 * patience_s, LONGEST_S)
            self._patient_until = now + LONGEST_S
            database.abort()
        raise StoreError(f"the store has not answered for {now - since:.0f} s")
