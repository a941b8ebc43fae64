"""One client process: it plays its share of the traffic, and spools each answer for checking."""

import asyncio
import gc
import itertools
import signal
import time
from collections import Counter
from collections.abc import Coroutine
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from typing import Any, BinaryIO

import msgspec
import numpy as np
import numpy.typing as npt
import uvloop

from ringserve.head.schedule.mixes import MEAN_TURNS, MIXES
from ringserve.proof import client
from ringserve.proof.bench import traffic as generate
from ringserve.proof.bench.progress import say
from ringserve.proof.bench.record import (
    GAP_BUCKETS_PER_E,
    MOMENT_S,
    SMALL_TENANT,
    UNFINISHED,
    Crowd,
    Load,
    Request,
    Traffic,
)
from ringserve.proof.bench.resuming import ResumingClient, Stream
from ringserve.proof.bench.trace import TraceTraffic
from ringserve.proof.history import Exchange, now
from ringserve.protocol.node import raise_file_limit

TICK_S = 0.05
REPORT_TICKS = 5
PATIENCE_S = 900
"""Under a flood, a stream may rightly wait for minutes. The run's tail ends the wait anyway."""
RETRY_S = 1
"""A closed loop waits this long after a failure, or it would spin on refusals."""
JUMP_S = 10
"""For this long after a jump, first turns make up for the later turns that are yet to come."""
READ_AT_ONCE = 2
"""How many agents' first contexts a process sends at a time. Two keep a ring busy."""


@dataclass(frozen=True)
class Part:
    """The process plays the conversations or loops numbered `first`, `first + step` and so on."""

    traffic: Traffic
    urls: tuple[str, ...]
    model: str
    keys: tuple[str, ...]
    """The last is the small tenant's, if there is one."""
    first: int
    step: int
    spool: Path
    resumes: bool = False
    """Whether to leave a failed gateway for another, as the shipped transport does."""

    def tenant(self, topic: int) -> int:
        return topic % max(1, len(self.keys) - bool(self.traffic.small_per_s))


@dataclass
class Progress:
    open: int = 0
    ended: int = 0
    failed: int = 0
    settled: bool = False
    """Whether the window is over, and every request that arrived in it has ended."""


def play(part: Part, pipe: Connection) -> None:
    """Say that the process is ready, learn the start time, and play until the pipe says None.

    Before that, the pipe may bring the traffic again, with the window's length decided.
    """
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    raise_file_limit()
    gc.freeze()
    gc.set_threshold(100_000)  # A full collection stalls every stream of the process at once.
    numbers = range(part.first, part.traffic.agents, part.step)
    agents = [generate.Agent(part.traffic.seed, number) for number in numbers]
    firsts = dict(zip(agents, uvloop.run(_read_first_contexts(part, agents)), strict=True))
    pipe.send(Progress())
    origin = pipe.recv()
    with part.spool.open("wb") as spool:
        load = uvloop.run(_Player(part, origin, spool).play(pipe, firsts))
    pipe.send(load)  # The process is killed once this has arrived, so the spool is closed first.


async def _read_first_contexts(part: Part, agents: list[generate.Agent]) -> list[Exchange]:
    sender = client.Client(reuse_connections=False, patience_s=PATIENCE_S)
    places = asyncio.Semaphore(READ_AT_ONCE)

    async def read(agent: generate.Agent) -> Exchange:
        messages = [
            {"role": "system", "content": agent.system},
            {"role": "user", "content": agent.first.user},
        ]
        body = generate.request_body(part.model, messages, agent.first.answer_tokens)
        api_key = part.keys[part.tenant(agent.topic)] if part.keys else ""
        request = client.Request(part.urls[0], body, api_key=api_key)
        async with places:
            while (exchange := await sender.run(client.Call(request))).status == 429:
                await asyncio.sleep(RETRY_S)
        return exchange

    if agents and not part.first:
        say("reading the agents' first contexts")
    return await asyncio.gather(*map(read, agents))


def _buckets(seconds: npt.ArrayLike) -> list[int]:
    buckets: list[int] = (
        np.rint(np.log(np.maximum(seconds, 1e-6)) * GAP_BUCKETS_PER_E).astype(int).tolist()
    )
    return buckets


class _Player:
    def __init__(self, part: Part, origin: float, spool: BinaryIO) -> None:
        self._part = part
        self._traffic = part.traffic
        self._origin = origin
        self._spool = spool
        self._rng = Random(f"{part.traffic.seed}/gateways/{part.first}")
        self._load = Load()
        self._progress = Progress()
        self._seconds: Counter[int] = Counter()
        self._gaps: Counter[int] = Counter()
        plain = client.Client(reuse_connections=True, patience_s=PATIENCE_S)
        self._client = ResumingClient(plain, part.urls, self._keep) if part.resumes else plain
        self._scored_open = 0
        self._tasks: set[asyncio.Task[object]] = set()

    async def play(self, pipe: Connection, firsts: dict[generate.Agent, Exchange]) -> Load:
        part = self._part
        async with asyncio.TaskGroup() as self._group:
            if self._traffic.rate:
                self._start(self._open_conversations())
            if self._traffic.small_per_s and part.first == 0:
                self._start(self._ask_as_small_tenant())
            for number in range(part.first, self._traffic.sessions + self._traffic.flex, part.step):
                self._start(self._loop(number))
            for agent, first in firsts.items():
                self._start(self._work_as(agent, first))
            await self._watch(pipe)
            for task in self._tasks:
                task.cancel()
        self._load.tokens_by_second = dict(self._seconds)
        self._load.gaps = dict(self._gaps)
        return self._load

    def _start(self, work: Coroutine[Any, Any, object]) -> None:
        task = self._group.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _now(self) -> float:
        return now() - self._origin

    def _scored(self, at: float) -> bool:
        return self._traffic.warm_s <= at < self._traffic.end_s

    async def _watch(self, pipe: Connection) -> None:
        lags = []
        for tick in itertools.count():
            due = self._now() + TICK_S
            cpu_s = time.process_time()
            await asyncio.sleep(TICK_S)
            if self._scored(due):
                lags.append(self._now() - due)
                self._load.cpu_s += time.process_time() - cpu_s
            if tick % REPORT_TICKS == 0:
                if pipe.poll():
                    if (traffic := pipe.recv()) is None:
                        break
                    self._traffic = traffic
                self._progress.settled = due > self._traffic.end_s and not self._scored_open
                pipe.send(self._progress)
        self._load.lags = dict(Counter(_buckets(lags)))

    async def _open_conversations(self) -> None:
        traffic = self._traffic
        chat: TraceTraffic | generate.ChatTraffic
        if traffic.trace:
            chat = TraceTraffic(traffic.seed, Path(traffic.trace))
        else:
            chat = generate.ChatTraffic(traffic.seed, MIXES[traffic.mix])
        times = generate.crowded(chat.arrivals(traffic.rate), traffic.crowds)
        if traffic.jumps:
            crowd = Crowd(0, JUMP_S, MEAN_TURNS)
            times = (traffic.warm_s + at for at in generate.crowded(times, [crowd]))
        arrivals = enumerate(times)
        for number, due in itertools.islice(arrivals, self._part.first, None, self._part.step):
            conversation = chat.conversation(number)
            await asyncio.sleep(due - self._now())
            self._start(self._converse(conversation, due))

    async def _converse(self, conversation: generate.Conversation, due: float) -> None:
        """Refusing must not lighten the load, so only a client that has retried gives up."""
        history = (
            [{"role": "system", "content": conversation.system}] if conversation.system else []
        )
        tenant = self._part.tenant(conversation.topic)
        previous_tokens = 0
        for turn in conversation.turns:
            due += turn.pause_s
            await asyncio.sleep(due - self._now())
            exchange = await self._ask(history, turn, due, tenant, previous_tokens)
            if self._traffic.retries and not exchange.text:
                return
            history.append({"role": "user", "content": turn.user})
            history.append({"role": "assistant", "content": exchange.text})
            previous_tokens = exchange.tokens[0] if exchange.tokens else 0
            due = self._now()

    async def _work_as(self, agent: generate.Agent, exchange: Exchange) -> None:
        """Go on from the `exchange` that read the agent's first context."""
        tenant = self._part.tenant(agent.topic)
        self._book(exchange, agent.first, exchange.at - self._origin, tenant)
        counted = 0
        while True:
            if exchange.at - self._origin < self._traffic.end_s:
                tokens = generate.count_tokens(exchange.body["messages"])
                self._load.live_tokens += tokens - counted
                counted = tokens
            turn = agent.next_turn()
            history = [*exchange.body["messages"], {"role": "assistant", "content": exchange.text}]
            previous_tokens = exchange.tokens[0] if exchange.tokens else 0
            if turn.restarts:
                history, previous_tokens = history[:1], 0
            due = max(0, self._now()) + turn.pause_s
            await asyncio.sleep(due - self._now())
            exchange = await self._ask(history, turn, due, tenant, previous_tokens)

    async def _loop(self, number: int) -> None:
        traffic, tenant = self._traffic, self._part.tenant(number)
        await asyncio.sleep(-self._now())
        for turn in generate.unique_turns(
            traffic.seed, number, traffic.prompt_tokens, traffic.answer_tokens
        ):
            if _error(
                await self._ask([], turn, self._now(), tenant, flex=number >= traffic.sessions)
            ):
                await asyncio.sleep(RETRY_S)

    async def _ask_as_small_tenant(self) -> None:
        for number in itertools.count():
            due = number / self._traffic.small_per_s
            await asyncio.sleep(due - self._now())
            turn = generate.small_turn(self._traffic.seed, number)
            self._start(self._ask([], turn, due, SMALL_TENANT))

    async def _ask(
        self,
        history: list[generate.Message],
        turn: generate.Turn,
        due: float,
        tenant: int,
        previous_tokens: int = 0,
        *,
        flex: bool = False,
    ) -> Exchange:
        part = self._part
        messages = [*history, {"role": "user", "content": turn.user}]
        body = generate.request_body(part.model, messages, turn.answer_tokens)
        if self._traffic.running_usage:
            body["stream_options"]["continuous_usage_stats"] = True
        if flex:
            body["service_tier"] = "flex"
        api_key = part.keys[tenant] if part.keys else ""
        for left in range(self._traffic.retries, -1, -1):
            call = Stream(client.Request(self._rng.choice(part.urls), body, api_key=api_key))
            self._progress.open += 1
            self._scored_open += self._scored(due) and not flex
            try:
                await self._client.run(call)
            finally:
                exchange = call.ended.result()
                self._progress.open -= 1
                self._progress.ended += 1
                self._progress.failed += _error(exchange) is not None
                self._scored_open -= self._scored(due) and not flex
                request = self._book(exchange, turn, due, tenant, previous_tokens)
                request.resumes = call.resumes
                request.moved_at = max(0, call.moved_at - self._origin)
            if exchange.text or not left:
                break
            due = self._now() + float(call.headers.get(b"retry-after", RETRY_S))
            await asyncio.sleep(due - self._now())
        return exchange

    def _keep(self, exchange: Exchange) -> None:
        self._spool.write(msgspec.json.encode(exchange) + b"\n")

    def _book(
        self,
        exchange: Exchange,
        turn: generate.Turn,
        due: float,
        tenant: int,
        previous_tokens: int = 0,
    ) -> Request:
        self._keep(exchange)
        request, times = summarize(exchange, self._origin, turn, due, tenant, previous_tokens)
        inside = (times >= self._traffic.warm_s) & (times < self._traffic.end_s)
        if "service_tier" in exchange.body:
            self._load.flex_requests.append(request)
            self._load.flex_tokens += int(inside.sum())
            return request
        self._load.requests.append(request)
        if not len(times):
            return request
        self._seconds.update(times.astype(int).tolist())
        self._load.moments.update((times / MOMENT_S).astype(int).tolist())
        self._gaps.update(_buckets(np.diff(times)[inside[1:]]))
        self._load.tokens += int(inside.sum())
        self._load.rows += int(inside[1:].sum())
        if inside[0] and request.cached_tokens is not None:
            self._load.rows += request.prompt_tokens - request.cached_tokens
        return request


def summarize(
    exchange: Exchange,
    origin: float,
    turn: generate.Turn,
    due: float,
    tenant: int,
    previous_tokens: int,
) -> tuple[Request, npt.NDArray[np.float64]]:
    """An exchange's record, and when each of its tokens came. Times count from `origin`."""
    times = _token_times(exchange) - origin
    request = Request(
        due=due,
        end=exchange.ended_at - origin,
        pause_s=turn.pause_s,
        tenant=tenant,
        prompt_tokens=generate.count_tokens(exchange.body["messages"]),
        asked_tokens=turn.answer_tokens,
        status=exchange.status,
        error=_error(exchange),
        generation=exchange.generation,
        tokens=len(times),
        previous_tokens=previous_tokens,
        completion=exchange.completion,
    )
    if exchange.tokens:
        request.prompt_tokens, request.cached_tokens, _ = exchange.tokens
    if len(times):
        request.first, request.last = float(times[0]), float(times[-1])
    if len(gaps := np.diff(times)):
        longest = gaps.argmax()
        request.longest_gap_s = float(gaps[longest])
        request.longest_gap_from = float(times[longest])
    return request, times


def _error(exchange: Exchange) -> str | None:
    """The gateway's error code, or else how the exchange fell short."""
    if exchange.outcome in ("refused", "error"):
        return exchange.error or "error"
    if exchange.outcome == "complete":
        return None if exchange.finish_reason else "cut"
    if exchange.outcome == "hung_up":
        return UNFINISHED
    return exchange.outcome if exchange.status or exchange.outcome == "hung" else "unreachable"


def _token_times(exchange: Exchange) -> npt.NDArray[np.float64]:
    """A chunk may hold several tokens. Running usage tells how many, as do a stand-in's spaces."""
    chunks = [chunk for chunk in exchange.chunks if chunk.text]
    totals = [chunk.tokens[2] for chunk in chunks if chunk.tokens]
    if len(totals) == len(chunks):
        counts = np.diff([0, *totals])
    else:
        counts = np.array([max(1, chunk.text.count(" ")) for chunk in chunks])
    return np.repeat([chunk.at for chunk in chunks], counts)
