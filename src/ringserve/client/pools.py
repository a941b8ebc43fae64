"""Connections for thousands of requests at once.

An `httpx2` pool looks at all its connections whenever a request begins or ends, so a burst of
thousands would stop the event loop for many seconds. Requests are spread over small pools instead.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Any

import httpx2

POOL_REQUESTS = 32
STARTS_A_TURN = 32
"""So many requests begin in one turn of the event loop, which keeps its turns short."""
_FURTHER = httpx2.Limits(max_connections=None, max_keepalive_connections=POOL_REQUESTS // 2)


class Pools(httpx2.AsyncBaseTransport):
    def __init__(self, **options: Any) -> None:
        """`options` are those of `httpx2.AsyncHTTPTransport`, and must include `limits`."""
        of_tls = {name: options.pop(name) for name in ("verify", "cert") if name in options}
        tls = httpx2.create_ssl_context(**of_tls, trust_env=options.get("trust_env", True))
        self._make = partial(httpx2.AsyncHTTPTransport, verify=tls, **options)
        self._first = self._make()
        self._is_limited = options["limits"].max_connections is not None
        """Only one pool can keep to a limit."""
        self._requests = {self._first: 0}
        self._starts = asyncio.Semaphore(STARTS_A_TURN)

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        if self._requests[self._first] >= POOL_REQUESTS:
            async with self._starts:
                await asyncio.sleep(0)
        roomy = (p for p, n in self._requests.items() if n < POOL_REQUESTS or self._is_limited)
        pool = next(roomy, None) or self._make(limits=_FURTHER)
        self._requests[pool] = self._requests.get(pool, 0) + 1
        try:
            response = await pool.handle_async_request(request)
        except BaseException:
            await self._ended(pool)
            raise
        assert isinstance(response.stream, httpx2.AsyncByteStream)
        response.stream = _Body(response.stream, partial(self._ended, pool))
        return response

    async def aclose(self) -> None:
        for pool in list(self._requests):
            await pool.aclose()

    async def _ended(self, pool: httpx2.AsyncHTTPTransport) -> None:
        self._requests[pool] -= 1
        if not self._requests[pool] and pool is not self._first:
            del self._requests[pool]
            await pool.aclose()


class _Body(httpx2.AsyncByteStream):
    def __init__(
        self, stream: httpx2.AsyncByteStream, ended: Callable[[], Awaitable[None]]
    ) -> None:
        self._stream = stream
        self._ended: Callable[[], Awaitable[None]] | None = ended

    def __aiter__(self) -> AsyncIterator[bytes]:
        return aiter(self._stream)

    async def aclose(self) -> None:
        ended, self._ended = self._ended, None
        try:
            await self._stream.aclose()
        finally:
            if ended:
                await ended()
