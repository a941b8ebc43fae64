"""ringserve's chat workload on a peer: the same conversations, and the same scoring."""

import heapq
import itertools
import time
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from driver import Driver, Request, Tally
from stand_in import word

from ringserve.backends.reference import Reference
from ringserve.proof.bench import record
from ringserve.proof.bench.score import Figures, score
from ringserve.proof.bench.traffic import ChatTraffic, Turn

LOAD_S = 10
RELOAD_AT_S = 20
History = list[tuple[str, str]]


class Chat:
    def __init__(self, driver: Driver, traffic: record.Traffic, *, reload: bool) -> None:
        self._driver = driver
        self._traffic = traffic
        self._tokenizer = Reference(driver.plan.model(0)).tokenizer
        self._conversations = ChatTraffic(traffic.seed)
        self._arrivals = enumerate(self._conversations.arrivals(traffic.rate))
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._scored_open = 0
        self._origin = time.perf_counter()
        self.requests: list[Request] = []
        self._plan_arrival()
        if reload:
            self._at(traffic.warm_s + RELOAD_AT_S + LOAD_S, partial(setattr, driver, "serving", 1))

    def play(self) -> Figures:
        traffic = self._traffic
        while (now := time.perf_counter() - self._origin) < traffic.end_s + traffic.tail_s:
            if now > traffic.end_s and not self._scored_open:
                break
            while self._timers[0][0] <= now:
                heapq.heappop(self._timers)[2]()
            if not self._driver.step(Tally()):
                time.sleep(0.001)
        load = record.Load([self._recorded(request, now) for request in self.requests])
        times = np.concatenate([request.times for request in self.requests]) - self._origin
        load.tokens = int(((times >= traffic.warm_s) & (times < traffic.end_s)).sum())
        return score(record.Record("chat", traffic, 0, [0], 1, [load]))

    def _at(self, at_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (at_s, next(self._order), action))

    def _plan_arrival(self) -> None:
        number, at_s = next(self._arrivals)
        conversation = self._conversations.conversation(number)
        history = [("system", conversation.system)]
        self._at(at_s, partial(self._ask, history, conversation.turns, at_s))
        self._at(at_s, self._plan_arrival)

    def _ask(self, history: History, turns: Sequence[Turn], due_s: float) -> None:
        history = [*history, ("user", turns[0].user)]
        scored = self._traffic.warm_s <= due_s < self._traffic.end_s

        def go_on(request: Request) -> None:
            self._scored_open -= scored
            if rest := turns[1:]:
                answer = ("assistant", "".join(map(word, request.codes)))
                at_s = request.times[-1] - self._origin + rest[0].pause_s
                self._at(at_s, partial(self._ask, [*history, answer], rest, at_s))

        prompt = np.array(self._tokenizer.chat(history), np.uint32)
        self.requests.append(Request(prompt, turns[0].answer_tokens, self._origin + due_s, go_on))
        self._scored_open += scored
        self._driver.open(self.requests[-1])

    def _recorded(self, request: Request, now_s: float) -> record.Request:
        times = np.array(request.times or [self._origin]) - self._origin
        ended = len(request.times) == request.max_tokens
        return record.Request(
            due=request.due - self._origin,
            end=float(times[-1]) if ended else now_s,
            pause_s=0,
            tenant=0,
            prompt_tokens=len(request.prompt),
            asked_tokens=request.max_tokens,
            error=None if ended else record.UNFINISHED,
            generation=request.copy + 1,
            cached_tokens=request.cached_tokens,
            tokens=len(request.times),
            first=float(times[0]),
            last=float(times[-1]),
            longest_gap_s=float(np.diff(times).max(initial=0)),
        )
