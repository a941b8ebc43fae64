"""Which tokens a grammar allows next.

- Each grammar is compiled in a process of its own, and each answer gets a copy of that process. So
  a schema's crash, time and memory can end only the answer that asked for it.
- A stage does not wait for the compiler, so that a large schema holds up no other stream. Until
  it is done the session gets no token, and the head runs its last row again.
- A grammar that does not compile quickly starts again in lanes of its own, if its session is still
  there. So costly ones wait only for each other, and stop when their sessions have gone.
  Only a new answer gives up that wait. One that has begun, as in a failover, keeps its place.
- An answer whose process fails resumes in a new one, and ends only if that gives no mask either.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from weakref import WeakSet

import numpy as np
import numpy.typing as npt

from ringserve.backends.checked import Texts
from ringserve.backends.interface import DamagedError, PromptError
from ringserve.backends.prompts import TOO_COSTLY, on_schema
from ringserve.backends.sampling import matcher
from ringserve.backends.sampling.matcher import GrammarError
from ringserve.system.confined import EndedError, Limits, Origin, Process

KEPT_GRAMMARS = 64
KEPT_COSTLY = 4
QUICK_LANES = 8
COSTLY_LANES = 2
LANE_WAIT_S = 30.0
CLAIM_S = 5.0
"""How long a grammar is kept for a session that has asked for it, and not got it yet."""
COMPILE_WAIT_S = 0.015
"""The longest that a step waits for the grammars that came with it, or for a resumed answer's."""
COMPILING = Limits(seconds=30, memory_bytes=1 << 30, stack_bytes=32 << 20)
"""Well above a gateway's, so that what it has let in also compiles with the model's tokens."""
QUICK = COMPILING._replace(seconds=1, memory_bytes=128 << 20)
MASKING = COMPILING._replace(seconds=2)
SWEEP_S = 40.0
"""A stage is not told of an answer that the head ends. So it ends the process of one that needed
no mask between two sweeps."""
LONGEST_GAP_S = 5.0
"""The most that the time between two steps counts towards a sweep, so that no pause costs a replay.
An idle ring's probes come more often."""


class MasksLostError(GrammarError):
    """An answer's process was killed, or met a bound, where a new one may do better."""


def check(grammar: str) -> None:
    """Raise `PromptError` unless the grammar compiles within the limits."""
    if problem := on_schema(matcher.problem_of, grammar):
        raise PromptError(f"the schema cannot be enforced: {problem}")


class Masks:
    """Those of one answer. Each method may raise `GrammarError`.

    What a mask costs depends on what earlier ones left in the lexer's cache. So that no failover
    decides whether an answer meets a bound, it fails only if its mask can be made neither without
    the earlier ones, which is quick, nor after all of them.
    """

    def __init__(self, compiled: Process, answer: list[int]) -> None:
        """`answer` has the tokens so far. Raises what `Process.fork` does."""
        self._process = compiled.fork(MASKING)
        self._skipped: tuple[Process, list[int]] | None = compiled, answer
        """What it takes to make the earlier masks after all."""
        self._resumed = bool(answer)
        self._wait_s = COMPILE_WAIT_S
        self._error = GrammarError
        self._mask: tuple[bytes, bool] | None = None
        self._used = True
        self._begin(answer)

    def sweep(self) -> None:
        if not self._used:
            self._process.end()
        self._used = False

    def take(self, token: int) -> None:
        self._error, self._mask = MasksLostError, None
        self._begin([token])

    def caught_up(self) -> bool:
        """Whether the first mask can be had with no long wait."""
        self._used = True
        wait_s, self._wait_s = self._wait_s, 0
        return not self._resumed or (self._process.done(wait_s) and self._receive())

    def next(self, size: int) -> tuple[npt.NDArray[np.bool_], bool]:
        """Return the tokens that are allowed, and whether the answer may end here."""
        while self._mask is None:
            self._receive()
        bits, complete = self._mask
        return allowed_tokens(bits, size), complete

    def _begin(self, tokens: list[int], every_mask: bool = False) -> None:
        self._used = True
        with suppress(EndedError):  # Its result will say so.
            self._process.begin(matcher.advance, tokens, every_mask)

    def _receive(self) -> bool:
        skipped, self._skipped = self._skipped, None
        try:
            self._mask = self._process.result()
        except (EndedError, GrammarError) as error:
            if not skipped:
                raise self._error(str(error) or TOO_COSTLY) from None
            self._start_over(*skipped)
        return self._mask is not None

    def _start_over(self, compiled: Process, answer: list[int]) -> None:
        try:
            self._process = compiled.fork(MASKING)
        except (EndedError, OSError) as error:
            raise MasksLostError(str(error)) from None
        self._begin(answer, every_mask=True)


class Grammars:
    """The compiled grammars of one stage."""

    def __init__(self, texts: Texts) -> None:
        self._origin = Origin(matcher.take_tokens, texts)
        self._quick_lanes = ThreadPoolExecutor(QUICK_LANES, "grammar")
        self._costly_lanes = ThreadPoolExecutor(COSTLY_LANES, "grammar")
        self._costly: set[str] = set()
        self._compiled: OrderedDict[str, Future[Process | None]] = OrderedDict()
        self._new: list[Future[Process | None]] = []
        self._claimed_until: dict[str, float] = {}
        self._queued_until: dict[str, float] = {}
        self._masks: WeakSet[Masks] = WeakSet()
        self._stepped_at = -math.inf
        self._unswept_s = 0.0

    def end_step(self, now: float) -> None:
        self._unswept_s += min(now - self._stepped_at, LONGEST_GAP_S)
        self._stepped_at = now
        if self._unswept_s >= SWEEP_S:
            self._unswept_s = 0
            for masks in self._masks:
                masks.sweep()

    def start(self, grammar: str) -> None:
        """Begin to compile a grammar, unless it is known or too many are still waiting."""
        now = time.monotonic()
        if grammar not in self._compiled:
            self._evict(now)
            if len(self._compiled) - len(self._costly) >= KEPT_GRAMMARS:
                return
            self._submit(self._quick_lanes, QUICK, grammar)
        self._compiled.move_to_end(grammar)
        self._claimed_until[grammar] = now + CLAIM_S

    def masks(self, grammar: str, answer: list[int]) -> Masks | None:
        """Return None while the grammar is not compiled. Raise `GrammarError` if it cannot be."""
        wait(self._new, COMPILE_WAIT_S)
        self._new.clear()
        job = self._compiled.get(grammar)
        if job and answer:
            self._queued_until[grammar] = math.inf
        if job and time.monotonic() > self._queued_until[grammar] and job.cancel():
            self._forget(grammar)
            raise GrammarError("the last stage has too many costly schemas to compile; try later")
        if not (job and job.done()):
            return None
        if isinstance(job.exception(), EndedError) and grammar not in self._costly:
            self._evict(time.monotonic(), spared=grammar)
            self._costly.add(grammar)
            self._submit(self._costly_lanes, COMPILING, grammar, partial(self._claimed, grammar))
            return self.masks(grammar, answer)
        try:
            if process := job.result():
                self._claimed_until[grammar] = 0
                self._masks.add(masks := Masks(process, answer))
                return masks
            # It was stopped, but its session is only slow to come round. This time it runs on.
            self._submit(self._costly_lanes, COMPILING, grammar)
            return None
        except DamagedError:
            raise
        except Exception as error:
            self._forget(grammar)
            if not isinstance(error, EndedError):
                raise GrammarError(f"the last stage cannot run the schema: {error}") from None
            if job.exception():
                raise GrammarError(TOO_COSTLY) from None
            return None  # Its process was killed while idle, so it is compiled again.

    def _claimed(self, grammar: str) -> bool:
        return self._claimed_until.get(grammar, 0) >= time.monotonic()

    def _submit(
        self,
        lanes: ThreadPoolExecutor,
        limits: Limits,
        grammar: str,
        wanted: Callable[[], bool] = lambda: True,
    ) -> None:
        self._compiled[grammar] = lanes.submit(_compile, self._origin, limits, grammar, wanted)
        self._queued_until[grammar] = time.monotonic() + LANE_WAIT_S
        self._new.append(self._compiled[grammar])

    def _evict(self, now: float, spared: str = "") -> None:
        """Of those that no session waits for, drop the queued ones, and the oldest to make room."""
        for text, job in list(self._compiled.items()):
            if text in self._costly:
                full = len(self._costly) > KEPT_COSTLY
            else:
                full = len(self._compiled) - len(self._costly) >= KEPT_GRAMMARS
            unclaimed = self._claimed_until[text] < now and text != spared
            if unclaimed and (job.cancel() or (full and job.done())):
                self._forget(text)

    def _forget(self, grammar: str) -> None:
        del self._compiled[grammar], self._claimed_until[grammar], self._queued_until[grammar]
        self._costly.discard(grammar)


def allowed_tokens(bits: bytes, size: int) -> npt.NDArray[np.bool_]:
    packed = np.frombuffer(bits, np.uint8)
    return np.unpackbits(packed, count=size, bitorder="little").view(np.bool_)


def _compile(
    origin: Origin, limits: Limits, grammar: str, wanted: Callable[[], bool]
) -> Process | None:
    """Return None if it was stopped."""
    process = origin.fork(limits)
    return process if process.call_while(wanted, matcher.take_grammar, grammar) else None
