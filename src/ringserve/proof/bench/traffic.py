"""What the benchmarks ask, and when. All of it follows from a seed, and none from the server."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from random import Random
from typing import Any

from ringserve.head.schedule.mixes import (
    BURST_EVERY_S,
    BURST_S,
    LONG_PROMPT_TOKENS,
    MEAN_TURNS,
    MIXES,
    LogNormal,
    Mix,
)
from ringserve.proof.bench.record import Crowd

CONTEXT_TOKENS = 32_768
SMALL_TOKENS = 30

AGENT_SYSTEMS = 4
AGENT_SYSTEM_TOKENS = 4000
AGENT_FIRST = LogNormal(27_000, 0.6, 100_000)
AGENT_ADDED = LogNormal(600, 1.0, 16_000)
AGENT_ANSWER = LogNormal(60, 0.8, 800)
TOOL_PAUSE_S = LogNormal(2, 1.5, 180)
PERSON_PAUSE_S = LogNormal(86, 0.8, 600)
PERSON_SHARE = 0.2
AGENT_MOST_TOKENS = 110_000
AGENT_RESTART_TOKENS = 8000

Message = dict[str, str]


@dataclass(frozen=True)
class Turn:
    pause_s: float
    """From the end of the answer before."""
    user: str
    answer_tokens: int
    restarts: bool = False
    """It drops the history, but for the system prompt."""


@dataclass(frozen=True)
class Conversation:
    topic: int
    """The rank of its system prompt, from 0. Tenants own topics, which makes them uneven."""
    system: str
    turns: tuple[Turn, ...]


def words(rng: Random, count: int) -> str:
    """Random text that is `count` tokens of the stand-in."""
    return rng.randbytes(3 * count).hex(" ", 3)


def count_tokens(messages: Sequence[Message]) -> int:
    """The prompt's length, for messages of `words` and answers: one more for each marker."""
    spaced = (message["content"].lstrip() for message in messages)
    return 1 + sum(1 + bool(text) + text.count(" ") for text in spaced)


def request_body(model: str, messages: Sequence[Message], answer_tokens: int) -> dict[str, Any]:
    return {
        "model": model,
        "messages": list(messages),
        "max_tokens": answer_tokens,
        "ignore_eos": True,
        "seed": 0,
        "stream": True,
        "stream_options": {"include_usage": True},
    }


def crowded(arrivals: Iterable[float], crowds: Sequence[Crowd]) -> Iterator[float]:
    """Bring arrivals forward, so that each crowd has its share. The crowds must be in order."""
    for at in arrivals:
        for start, end, times in crowds:
            at -= min(max(0, at - start), (end - start) * times) * (1 - 1 / times)
        yield at


class ChatTraffic:
    """Numbered conversations. Every process that has the seed sees the same ones."""

    def __init__(self, seed: int, mix: Mix = MIXES["chat"]) -> None:
        self._seed = seed
        self._mix = mix
        rng = Random(f"{seed}/system")
        self._systems = [words(rng, mix.system.tokens(rng)) for _ in range(mix.systems)]
        self._weights = list(itertools.accumulate(1 / k for k in range(1, mix.systems + 1)))

    def arrivals(self, tokens_per_s: float) -> Iterator[float]:
        """When each conversation starts, for an offered load in output tokens a second."""
        mix = self._mix
        rng = Random(f"{self._seed}/arrivals")
        now = 0.0
        mean_rate = tokens_per_s / (MEAN_TURNS * mix.answer.mean)
        calm_s = BURST_EVERY_S - BURST_S
        calm = (BURST_EVERY_S - mix.burst * BURST_S) / calm_s
        while True:
            now += rng.expovariate(mean_rate * mix.burst)
            if now % BURST_EVERY_S >= calm_s or rng.random() * mix.burst < calm:
                yield now

    def conversation(self, number: int) -> Conversation:
        mix = self._mix
        rng = Random(f"{self._seed}/{number}")
        topic = rng.choices(range(mix.systems), cum_weights=self._weights)[0]
        system = self._systems[topic]
        used = count_tokens([{"content": system}])
        if rng.random() < mix.long_share:
            answer = min(mix.answer.tokens(rng), CONTEXT_TOKENS - LONG_PROMPT_TOKENS)
            turn = Turn(0, words(rng, LONG_PROMPT_TOKENS - used - 1), answer)
            return Conversation(topic, system, (turn,))
        turns: list[Turn] = []
        while not turns or rng.random() >= 1 / MEAN_TURNS:
            user = mix.user.tokens(rng)
            answer = mix.answer.tokens(rng)
            used += user + answer + 2
            if used > CONTEXT_TOKENS:
                break
            turns.append(Turn(mix.pause_s.draw(rng) if turns else 0, words(rng, user), answer))
        return Conversation(topic, system, tuple(turns))


class Agent:
    """A coding agent: a long first context, and then turns that add to it for ever."""

    def __init__(self, seed: int, number: int) -> None:
        self._rng = rng = Random(f"{seed}/agent/{number}")
        self.topic = rng.randrange(AGENT_SYSTEMS)
        self.system = words(Random(f"{seed}/system/{self.topic}"), AGENT_SYSTEM_TOKENS)
        self._tokens = max(AGENT_FIRST.tokens(rng), AGENT_SYSTEM_TOKENS + 1)
        self.first = Turn(0, words(rng, self._tokens - AGENT_SYSTEM_TOKENS), 1)
        """The turn that is read before the run."""

    def next_turn(self) -> Turn:
        rng = self._rng
        pause_s = (PERSON_PAUSE_S if rng.random() < PERSON_SHARE else TOOL_PAUSE_S).draw(rng)
        added, answer = AGENT_ADDED.tokens(rng), AGENT_ANSWER.tokens(rng)
        if restarts := self._tokens > AGENT_MOST_TOKENS:
            self._tokens, added = AGENT_SYSTEM_TOKENS, AGENT_RESTART_TOKENS - AGENT_SYSTEM_TOKENS
        self._tokens += added + answer + 2
        return Turn(pause_s, words(rng, added), answer, restarts)


def unique_turns(seed: int, number: int, prompt_tokens: int, answer_tokens: int) -> Iterator[Turn]:
    """One closed loop's requests: nothing to reuse, and lengths within half of those given."""
    rng = Random(f"{seed}/{number}")
    # The first is the rest of an answer, so that the loops are out of step from the start.
    left = answer_tokens * rng.triangular(0.5, 1.5, 1.5) * rng.random()
    yield Turn(0, words(rng, 1), 1 + int(left))
    while True:
        prompt, answer = (round(n * rng.uniform(0.5, 1.5)) for n in (prompt_tokens, answer_tokens))
        prompt = min(prompt, CONTEXT_TOKENS - answer)
        yield Turn(0, words(rng, max(1, prompt - 2)), max(1, answer))


def small_turn(seed: int, number: int) -> Turn:
    return Turn(0, words(Random(f"{seed}/small/{number}"), SMALL_TOKENS), SMALL_TOKENS)
