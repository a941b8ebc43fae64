"""What published engines do: continuous batching, equal batches, chunked prefill, a prefix cache.

Decode rows go first. They are spread evenly over the batches in flight, and waiting prompts over
the next few, as in gLLM, within a budget of rows a batch, as in Sarathi. A batch has one copy of
the weights. After a reload, the old copy's requests are packed into as few batches as hold them.
"""

import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
import xxhash
from stand_in import BLOCKS, COLUMNS, HEAD, Lanes, Plan

BLOCK_ROWS = 16
LEAST_PREFILL_ROWS = 32


class Ring(Protocol):
    def submit(self, frame: Lanes) -> None:
        """Start a batch, without waiting for it."""

    def collect(self) -> list[int]:
        """Wait for the oldest batch and return the last stage's frame."""

    def pids(self) -> list[int]:
        """Return the stages' process ids, in order."""

    def recover(self) -> None:
        """Become usable again after a stage died. Batches in flight are lost."""


@dataclass(slots=True)
class Request:
    prompt: Lanes
    max_tokens: int
    due: float
    on_end: Callable[["Request"], None]
    copy: int = 0
    cached_tokens: int = 0
    blocks: list[int] = field(default_factory=list)
    position: int = 0
    """Of its next row."""
    ids: list[int] = field(default_factory=list)
    codes: list[int] = field(default_factory=list)
    times: list[float] = field(default_factory=list)
    """When each token came."""


@dataclass
class Copy:
    """One set of weights, with its requests and its prefix cache, which evicts nothing."""

    prefilling: deque[Request] = field(default_factory=deque)
    decodable: deque[Request] = field(default_factory=deque)
    prefill_rows: int = 0
    cache: dict[int, int] = field(default_factory=dict)
    """The block that ends each prefix, by the prefix's hash."""
    decoding: int = 0
    in_flight: int = 0

    def has_work(self) -> bool:
        return bool(self.decodable or self.prefilling)


@dataclass
class Tally:
    rows: int = 0
    busy_s: float = 0.0
    gaps: list[float] = field(default_factory=list)
    first_tokens: list[float] = field(default_factory=list)
    finished: list[Request] = field(default_factory=list)


def prefix_hashes(ids: Lanes) -> list[int]:
    hashes = [0]
    for start in range(0, len(ids) - BLOCK_ROWS + 1, BLOCK_ROWS):
        hashes.append(xxhash.xxh3_64_intdigest(ids[start : start + BLOCK_ROWS], hashes[-1]))
    return hashes[1:]


class Driver:
    def __init__(self, ring: Ring, plan: Plan, *, caches: bool = False) -> None:
        self.ring = ring
        self.plan = plan
        self.serving = 0
        """The copy that takes new requests."""
        self._caches = caches
        self._copies = (Copy(), Copy())
        self._in_flight: deque[tuple[Copy, int, list[Request]]] = deque()
        self._blocks_used = 0

    def open(self, request: Request) -> None:
        request.copy = self.serving
        copy = self._copies[request.copy]
        for prefix in prefix_hashes(request.prompt[:-1]) if self._caches else ():
            if prefix not in copy.cache:
                break
            request.blocks.append(copy.cache[prefix])
        request.position = request.cached_tokens = len(request.blocks) * BLOCK_ROWS
        wanted = (len(request.prompt) + request.max_tokens) // BLOCK_ROWS + 1 - len(request.blocks)
        if self._blocks_used + wanted > BLOCKS:
            raise MemoryError("the run is too long for a cache that evicts nothing")
        request.blocks += range(self._blocks_used, self._blocks_used + wanted)
        self._blocks_used += wanted
        copy.prefilling.append(request)
        copy.prefill_rows += len(request.prompt) - request.cached_tokens

    def run(self, seconds: float) -> Tally:
        """Serve for this long, and for one batch at least."""
        tally = Tally()
        deadline = time.perf_counter() + seconds
        while self.step(tally) and time.perf_counter() < deadline:
            pass
        return tally

    def step(self, tally: Tally) -> bool:
        """Fill the pipeline, and wait for one batch. Say whether there was any."""
        serving, draining = self._copies[self.serving], self._copies[1 - self.serving]
        few = -(-(draining.decoding + draining.prefill_rows) // self.plan.budget)
        rest = max(1, self.plan.in_flight - few)
        for copy, batches in ((draining, few), (serving, rest)):
            while copy.has_work() and copy.in_flight < batches:
                if len(self._in_flight) == self.plan.in_flight:
                    break
                self._submit(copy, batches)
        if not self._in_flight:
            return False
        self._collect(tally)
        return True

    def unfinished(self) -> list[Request]:
        """Return the open requests that have some of their answer."""
        requests = [request for copy in self._copies for request in copy.decodable]
        requests += [request for *_, sampled in self._in_flight for request in sampled]
        return [request for request in requests if request.codes]

    def _submit(self, copy: Copy, batches: int) -> None:
        budget = self.plan.budget
        even_share = -(-copy.decoding // batches)
        count = min(even_share, budget, len(copy.decodable))
        sampled = [copy.decodable.popleft() for _ in range(count)]
        frame = np.zeros(HEAD + COLUMNS * budget, np.uint32)
        table = frame[HEAD:].reshape(budget, COLUMNS)
        if sampled:
            table[:count] = [_decode_row(request) for request in sampled]
        budget = min(budget, count + max(LEAST_PREFILL_ROWS, copy.prefill_rows // self.plan.spread))
        while copy.prefilling and count < budget:
            request = copy.prefilling[0]
            rows = _prefill_rows(request, table[count:budget])
            count += rows
            copy.prefill_rows -= rows
            if request.position == len(request.prompt):
                table[count - 1, 3] = 1
                sampled.append(copy.prefilling.popleft())
                copy.decoding += 1
                self._remember(request)
        frame[:HEAD] = (count, 0, copy is self._copies[1])
        self.ring.submit(frame[: HEAD + COLUMNS * count])
        self._in_flight.append((copy, count, sampled))
        copy.in_flight += 1

    def _remember(self, request: Request) -> None:
        """Batches keep their order, so a block may be used as soon as its rows are on their way."""
        if self._caches:
            ids = np.append(request.prompt, np.array(request.ids[:-1], np.uint32))
            cache = self._copies[request.copy].cache
            cache.update(zip(prefix_hashes(ids), request.blocks, strict=False))

    def _collect(self, tally: Tally) -> None:
        frame = self.ring.collect()
        now = time.perf_counter()
        copy, count, sampled = self._in_flight.popleft()
        copy.in_flight -= 1
        tally.rows += count
        tally.busy_s += frame[1] / 1e6
        for request, code, token in zip(sampled, frame[HEAD::2], frame[HEAD + 1 :: 2], strict=True):
            if request.times:
                tally.gaps.append(now - request.times[-1])
            else:
                tally.first_tokens.append(now - request.due)
            request.codes.append(code)
            request.ids.append(token)
            request.times.append(now)
            if len(request.codes) < request.max_tokens:
                copy.decodable.append(request)
            else:
                copy.decoding -= 1
                self._remember(request)
                tally.finished.append(request)
                request.on_end(request)


def _decode_row(request: Request) -> tuple[int, ...]:
    position = request.position
    request.position += 1
    block = request.blocks[position // BLOCK_ROWS]
    return block, position, request.ids[-1], 1, request.blocks[(position - 1) // BLOCK_ROWS]


def _prefill_rows(request: Request, table: Lanes) -> int:
    chunk = request.prompt[request.position : request.position + len(table)]
    positions = np.arange(request.position, request.position + len(chunk))
    blocks = np.array(request.blocks)
    rows = table[: len(chunk)]
    rows[:, 0] = blocks[positions // BLOCK_ROWS]
    rows[:, 1] = positions
    rows[:, 2] = chunk
    rows[:, 4] = blocks[(positions - 1) // BLOCK_ROWS]
    request.position += len(chunk)
    return len(chunk)


def start_closed_loops(driver: Driver, count: int, prompt_tokens: int, answer_tokens: int) -> None:
    random = np.random.default_rng()

    def ask(prompt_length: int, answer_length: int) -> None:
        prompt = random.integers(2**32, size=prompt_length, dtype=np.uint32)
        driver.open(Request(prompt, answer_length, time.perf_counter(), ask_again))

    def ask_again(_: Request) -> None:
        ask(*(round(mean * (0.5 + random.random())) for mean in (prompt_tokens, answer_tokens)))

    for _ in range(count):
        # Sessions start part-way through an answer, so that the load is steady from the start.
        ask(1, 1 + int(answer_tokens * random.triangular(0.5, 1.5, 1.5) * random.random()))
