"""Recording clients for drills and tests. They run on a thread, so callers need no asyncio."""

import asyncio
import math
import threading
from collections.abc import Coroutine, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from itertools import count
from random import Random
from typing import Any, TypeVar

import uvloop

from ringserve.proof.client import Call, Client, Request
from ringserve.proof.history import Event, Exchange, now
from ringserve.proof.mix import Mix
from ringserve.protocol.node import raise_file_limit

MAX_TURNS = 4
MAX_RESENDS = 3
WAVE_S = 17.0
"""The period of a wave in the clients' pauses, so that faults meet both bursts and lulls."""
T = TypeVar("T")


class Traffic:
    def __init__(
        self,
        gateways: Sequence[str],
        model: str,
        history: list[Event],
        *,
        seed: int = 0,
        api_keys: Mapping[str, str] | None = None,
    ) -> None:
        raise_file_limit()
        self.gateways = list(gateways)
        self.model = model
        self._http = Client(reuse_connections=False)
        self.calls = self._http.calls
        """The requests in flight, oldest first."""
        self.exchanges: list[Exchange] = []
        self._history = history
        self._tenants = list((api_keys or {"": ""}).items())
        self._seeds = (Random(f"{seed}/{number}") for number in count())
        self._clients: list[Future[None]] = []
        self._stopping = False
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def send(self, request: Request, hang_up_s: float | None = None) -> Future[Exchange]:
        return self._start(self._send(request, hang_up_s))

    def start_clients(self, clients: int, mix: Mix) -> None:
        """Each client starts a conversation whenever its last has ended."""
        self._stopping = False
        self._clients += [self._start(self._client(next(self._seeds), mix)) for _ in range(clients)]

    def streaming(self) -> int:
        """How many of the requests in flight have part of their answer."""
        return sum(1 for call in list(self.calls) if call.chunks)

    def hang_up(self) -> None:
        """Disconnect every request that is in flight."""
        for call in list(self.calls):
            self._loop.call_soon_threadsafe(call.hang_up)

    def finish(self) -> None:
        """Start no more conversations or turns, and wait for the end of those under way."""
        self._stopping = True
        while self._clients:
            self._clients.pop().result()

    def close(self) -> None:
        """Cancel the requests in flight without recording them, and stop the thread."""

        async def cancel_all() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        self._start(cancel_all()).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _start(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    async def _send(self, request: Request, hang_up_s: float | None = None) -> Exchange:
        call = Call(request)
        if hang_up_s is not None:
            self._loop.call_later(hang_up_s, call.hang_up)
        exchange = await self._http.run(call)
        self._history.append(exchange)
        self.exchanges.append(exchange)
        return exchange

    async def _client(self, random: Random, mix: Mix) -> None:
        while not self._stopping:
            await self._converse(random, mix)

    async def _converse(self, random: Random, mix: Mix) -> None:
        tenant, api_key = random.choice(self._tenants)
        messages = mix.opening(random)
        for _ in range(MAX_TURNS):
            key = f"key-{random.getrandbits(64):x}" if random.random() < mix.keyed else None
            body = mix.body(random, self.model, messages)
            request = Request(random.choice(self.gateways), body, tenant, api_key, key)
            exchange = await self._ask(random, mix, request)
            answered = exchange.outcome == "complete"
            swell = 1 + math.sin(now() * math.tau / WAVE_S)
            await asyncio.sleep(random.expovariate(1) * mix.pause_s * swell + 0.2 * (not answered))
            if self._stopping or not answered or random.random() >= mix.next_turn:
                return
            messages = [
                *messages,
                {"role": "assistant", "content": exchange.text},
                {"role": "user", "content": mix.words(random)},
            ]

    async def _ask(self, random: Random, mix: Mix, request: Request) -> Exchange:
        leaves = random.random() < mix.hung_up
        exchange = await self._send(request, random.expovariate(3) if leaves else None)
        key = request.key or exchange.completion
        for _ in range(MAX_RESENDS):
            if not key or (exchange.outcome != "broken" and random.random() >= mix.resent):
                break
            resend = replace(request, gateway=random.choice(self.gateways), key=key)
            exchange = await self._send(resend)
        return exchange
