"""A worker for a store's calls, which gives up on a store that does not answer."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from ringserve import worker
from ringserve.sql import StoreError

GIVE_UP_S = 15.0
"""After this long a call is left to itself, and a new connection may find another server."""

T = TypeVar("T")


class Worker(worker.Worker):
    async def call(self, job: Callable[[], T], within_s: float | None = GIVE_UP_S) -> T:
        try:
            async with asyncio.timeout(within_s):
                return await super().call(job)
        except TimeoutError:
            raise StoreError(f"the store has not answered for {within_s:g} s") from None
