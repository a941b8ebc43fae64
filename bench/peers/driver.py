"""A vLLM-style driver for closed-loop sessions: continuous batching with chunked prefill."""

import time
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
from stand_in import HEAD, Lanes, Plan


class Ring(Protocol):
    def submit(self, frame: Lanes) -> None:
        """Start a batch, without waiting for it."""

    def collect(self) -> list[int]:
        """Wait for the oldest batch and return the last stage's frame."""

    def pids(self) -> list[int]:
        """Return the stages' process ids, in order."""

    def recover(self) -> None:
        """Become usable again after a stage died. Batches in flight are lost."""

    def close(self) -> None: ...


@dataclass(slots=True)
class Request:
    slot: int
    prompt: Lanes
    max_tokens: int
    latest: float  # the time of its arrival, then of its newest token
    position: int = 0
    next_id: int = 0
    codes: list[int] = field(default_factory=list)


@dataclass
class Tally:
    rows: int = 0
    busy_s: float = 0.0
    gaps: list[float] = field(default_factory=list)
    first_tokens: list[float] = field(default_factory=list)
    finished: list[Request] = field(default_factory=list)


class Driver:
    """Keeps one request open for each slot, and a set number of batches in flight."""

    def __init__(self, ring: Ring, plan: Plan, prompt_tokens: int, answer_tokens: int) -> None:
        self.ring, self.plan = ring, plan
        self.prompt_tokens, self.answer_tokens = prompt_tokens, answer_tokens
        self.random = np.random.default_rng()
        self.prefilling: deque[Request] = deque()
        self.decodable: deque[Request] = deque()
        self.in_flight: deque[tuple[int, list[Request]]] = deque()
        for slot in range(plan.slots):
            # Sessions start part-way through an answer, so that the load is steady from the start.
            left = answer_tokens * self.random.triangular(0.5, 1.5, 1.5) * self.random.random()
            self._open(slot, 1, 1 + int(left))

    def run(self, seconds: float) -> Tally:
        """Serve for this long, and for one batch at least."""
        tally, deadline = Tally(), time.perf_counter() + seconds
        while True:
            while len(self.in_flight) < self.plan.in_flight and (self.decodable or self.prefilling):
                self._submit()
            if self._collect(tally) >= deadline:
                return tally

    def unfinished(self) -> list[Request]:
        """Return the open requests that have some of their answer."""
        in_flight = (request for _, sampled in self.in_flight for request in sampled)
        return [request for request in (*self.decodable, *in_flight) if request.codes]

    def _open(self, slot: int, prompt_tokens: int, answer_tokens: int) -> None:
        prompt = self.random.integers(2**32, size=prompt_tokens, dtype=np.uint32)
        self.prefilling.append(Request(slot, prompt, answer_tokens, time.perf_counter()))

    def _around(self, mean: int) -> int:
        return round(mean * (0.5 + self.random.random()))

    def _submit(self) -> None:
        budget = self.plan.budget
        even_share = -((len(self.prefilling) - self.plan.slots) // self.plan.in_flight)
        sampled = [
            self.decodable.popleft() for _ in range(min(even_share, budget, len(self.decodable)))
        ]
        count = len(sampled)
        table = np.zeros((4, budget), np.uint32)
        table[0, :count] = [request.slot for request in sampled]
        table[1, :count] = [request.position + len(request.codes) - 1 for request in sampled]
        table[2, :count] = [request.next_id for request in sampled]
        table[3, :count] = 1
        while self.prefilling and count < budget:
            request = self.prefilling[0]
            chunk = request.prompt[request.position : request.position + budget - count]
            part = slice(count, count + len(chunk))
            table[0, part], table[2, part] = request.slot, chunk
            table[1, part] = np.arange(request.position, request.position + len(chunk))
            request.position += len(chunk)
            count += len(chunk)
            if request.position == len(request.prompt):
                table[3, count - 1] = 1
                sampled.append(self.prefilling.popleft())
        frame = np.empty(HEAD + 4 * count, np.uint32)
        frame[:HEAD], frame[HEAD:] = (count, 0), table[:, :count].T.ravel()
        self.ring.submit(frame)
        self.in_flight.append((count, sampled))

    def _collect(self, tally: Tally) -> float:
        frame = self.ring.collect()
        now = time.perf_counter()
        count, sampled = self.in_flight.popleft()
        tally.rows += count
        tally.busy_s += frame[1] / 1e6
        for request, code, token_id in zip(
            sampled, frame[HEAD::2], frame[HEAD + 1 :: 2], strict=True
        ):
            (tally.gaps if request.codes else tally.first_tokens).append(now - request.latest)
            request.codes.append(code)
            request.latest, request.next_id = now, token_id
            if len(request.codes) < request.max_tokens:
                self.decodable.append(request)
            else:
                tally.finished.append(request)
                self._open(
                    request.slot, self._around(self.prompt_tokens), self._around(self.answer_tokens)
                )
        return now
