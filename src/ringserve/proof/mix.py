"""Seeded, uneven requests that use every option that shapes an answer."""

import math
from dataclasses import dataclass
from random import Random
from typing import Any

from ringserve.proof.oracle import Body

_STOPS = (" ba", "zo ", "a b", "o v", "kiki", "e d")
"""In the stand-in's text these fall inside tokens, at their edges and across them."""


@dataclass(frozen=True)
class Mix:
    """Lengths are medians in tokens. The other numbers are shares of the requests."""

    prompt: int = 30
    answer: int = 25
    sigma: float = 0.7
    """The spread of the log-normal lengths, which are cut at eight times the median."""
    pause_s: float = 0.1
    """A client's mean pause between requests."""
    unstreamed: float = 0.2
    may_stop: float = 0.3
    """The share with stop strings, and which the model may end early."""
    plain: float = 0.1
    """The share that goes to `/v1/completions` instead of chat."""
    several: float = 0
    """The share with `n` above 1 or a list of prompts. Each is two to six sessions."""
    shared_prefix: float = 0.3
    next_turn: float = 0.3
    keyed: float = 0.15
    resent: float = 0.1
    """The share of answered requests that is sent again. A broken one is always sent again."""
    hung_up: float = 0.05

    def _length(self, random: Random, median: int) -> int:
        return max(1, round(median * min(8, math.exp(random.gauss(0, self.sigma)))))

    def words(self, random: Random) -> str:
        return text(random, self._length(random, self.prompt))

    def opening(self, random: Random) -> list[dict[str, str]]:
        messages = [{"role": "user", "content": self.words(random)}]
        if random.random() < self.shared_prefix:
            system = self.words(Random(int(random.paretovariate(1))))
            messages.insert(0, {"role": "system", "content": system})
        return messages

    def body(self, random: Random, model: str, messages: list[dict[str, str]]) -> Body:
        body: dict[str, Any] = {"model": model, "max_tokens": self._length(random, self.answer)}
        if random.random() < self.plain:
            body["prompt"] = " ".join(message["content"] for message in messages)
        else:
            body["messages"] = messages
        if random.random() >= self.unstreamed:
            running = random.random() < 0.3
            body["stream"] = True
            body["stream_options"] = {"include_usage": True, "continuous_usage_stats": running}
        if random.random() < self.may_stop:
            body["stop"] = random.sample(_STOPS, random.randrange(3))
            body["min_tokens"] = random.choice([0, 0, body["max_tokens"] // 2])
        else:
            body["ignore_eos"] = True
        body["seed"] = random.choice([0, random.getrandbits(63)])
        if self.several and random.random() < self.several:
            body["n"] = random.randint(2, 4)
            if random.random() < 0.5:
                first = " ".join(message["content"] for message in body.pop("messages", messages))
                others = [self.words(random), f"{first} {self.words(random)}"]
                body |= {"prompt": [first, *others[: random.randint(1, 2)]], "n": body["n"] // 2}
        return body


def text(random: Random, tokens: int) -> str:
    """Random words, so that the prompt shares no cached prefix with another."""
    return " ".join(f"w{random.getrandbits(40):x}" for _ in range(tokens))
