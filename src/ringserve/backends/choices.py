"""An answer of several choices, or with its prompts scored, as one sequence of entries.

Each choice is made by itself, and the entries are then put in an order that depends on no timing:

1. If the prompts are scored, the log probabilities of each one's tokens but its first.
2. Token 0 of every choice, then token 1 of every choice that has not ended, and so on.

So a count of entries says how much of the answer someone has, as a count of tokens does for a plain
answer. Replays, takeovers, resumed streams and bills need nothing more.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.rows import MAX_CHOICES, TokenIds

SCORED = 255
"""Stands in an entry for the `Finish`, if its token is the prompt's."""

Entry = tuple[int, bytes, int]
"""A token, a text and the `Finish` of the whole answer. The text begins with two bytes: the choice,
and its own `Finish`."""
HELD_ENTRY_BYTES = 160
"""About what an entry takes in memory besides its text."""


class Choices(Struct, frozen=True, array_like=True):
    """What a request asks of each of its prompts. Choice `c` is of prompt `c // n`."""

    lengths: tuple[int, ...]
    options: tuple[Options, ...]
    """These two are by prompt. With a `max_tokens` of 0, a choice is one entry with no token."""
    n: int = 1
    scored: int | None = None
    """How many of the likeliest tokens to report beside each of the prompts' own, if any."""

    def __post_init__(self) -> None:
        if not 0 < self.count <= MAX_CHOICES or len(self.options) != len(self.lengths):
            raise ValueError(f"a request has 1 to {MAX_CHOICES} choices")

    @property
    def count(self) -> int:
        return len(self.lengths) * self.n

    @property
    def scores(self) -> int:
        """How many entries are of the prompts' tokens."""
        return 0 if self.scored is None else sum(self.lengths) - len(self.lengths)

    @property
    def extra_rows(self) -> int:
        """The tokens of all the prompts but the longest. A prompt's choices share its rows."""
        return sum(self.lengths) - max(self.lengths)

    @property
    def only_reads(self) -> bool:
        return not self.options[0].max_tokens

    @property
    def uncounted(self) -> int:
        """How many entries, from the first, are no completion tokens."""
        return self.scores + self.count * self.only_reads

    def options_of(self, choice: int) -> Options:
        prompt, index = divmod(choice, self.n)
        options = self.options[prompt]
        return replace(options, seed=(options.seed + index) % 2**64)

    def prompts(self, tokens: TokenIds) -> list[TokenIds]:
        """`tokens` begin with all the prompts, joined."""
        return [tokens[a:b] for a, b in pairwise(accumulate(self.lengths, initial=0))]

    def scores_left(self, entries: int) -> list[int]:
        """By prompt, how many scores come after so many entries."""
        sizes = [0 if self.scored is None else length - 1 for length in self.lengths]
        ends = accumulate(sizes)
        return [min(size, max(0, end - entries)) for size, end in zip(sizes, ends, strict=True)]


class Made(Struct, frozen=True, array_like=True):
    """How far one choice has got."""

    tokens: int = 0
    has_ended: bool = False
    tail: bytes = b""
    """The end of its text: at least as much as the longest stop string."""


def tokens_by_choice(entries: TokenIds, made: Sequence[Made]) -> list[TokenIds]:
    """Undo the order of the entries that follow the scores."""
    counts = np.array([each.tokens for each in made])
    owners = np.nonzero(np.arange(counts.max())[:, None] < counts)[1]
    return np.split(entries[np.argsort(owners, kind="stable")], counts.cumsum()[:-1])


class Merger:
    """Holds each choice's tokens back until it is their turn. The head and the reference use it."""

    def __init__(self, choices: Choices, given: int = 0, made: Sequence[Made] = ()) -> None:
        """Start after `given` entries, which have brought the choices as far as `made`."""
        made = made or [Made()] * choices.count
        self._queues: list[deque[Entry]] = [deque() for _ in made]
        self._firsts = range(0, len(made), choices.n)
        self._scores_left = choices.scores_left(given)
        self._has_tokens = given > choices.scores
        turns = sorted((each.tokens, at) for at, each in enumerate(made) if not each.has_ended)
        self._turns = deque(choice for _, choice in turns)
        self.held_bytes = [0] * len(made)
        """By choice. The next entry is never awaited from one that holds any."""

    def add(self, choice: int, token: int, text: bytes, finish: int) -> None:
        """A prompt's scores are added to its first choice."""
        self._queues[choice].append((token, bytes((choice, finish)) + text, finish))
        self.held_bytes[choice] += HELD_ENTRY_BYTES + len(self._queues[choice][-1][1])

    def _pop(self, choice: int) -> Entry:
        entry = self._queues[choice].popleft()
        self.held_bytes[choice] -= HELD_ENTRY_BYTES + len(entry[1])
        return entry

    def take(self) -> Iterator[Entry]:
        if not self._has_tokens:
            for prompt, first in enumerate(self._firsts):
                while self._scores_left[prompt]:
                    if not self._queues[first]:
                        return
                    self._scores_left[prompt] -= 1
                    yield *self._pop(first)[:2], 0
            # All prompts are billed with the first token, less what each one found in the cache.
            self._has_tokens = all(self._queues[first] for first in self._firsts)
        turns = self._turns
        while self._has_tokens and turns and self._queues[turns[0]]:
            choice = turns.popleft()
            token, text, finish = self._pop(choice)
            if not finish:
                turns.append(choice)
            yield token, text, 0 if turns else finish
