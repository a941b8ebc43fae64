"""Works out a request's cached tokens: the prompt rows that other requests had computed.

A retry may find its own rows in the prefix cache, and those must not count. The head remembers
which rows recent requests have run. For an older request, each block's author decides.
"""

from collections import OrderedDict

import numpy as np

from ringserve.head.cache import KvCache
from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS

MAX_PROMPTS = 32_768

_Prompt = tuple[bytes, int]
"""A request, and the prompt's first choice."""


class OwnRows:
    def __init__(self, cache: KvCache) -> None:
        self._cache = cache
        self._prompts: OrderedDict[_Prompt, tuple[float, list[tuple[int, int]]]] = OrderedDict()
        """For each prompt, when it last ran rows, and the disjoint ranges that it has run."""
        self._since = 0.0
        """All rows that ran since this time, on the clock of time served, are remembered."""

    def ran(self, session: Session, start: int, end: int, served_s: float) -> None:
        """Note prefill rows that have returned, for a session that has no token yet."""
        prompt, apart = _prompt_of(session), []
        for span in self._prompts.pop(prompt, (0, []))[1]:
            if span[1] < start or end < span[0]:
                apart.append(span)
            else:
                start, end = min(start, span[0]), max(end, span[1])
        self._prompts[prompt] = served_s, [*apart, (start, end)]
        if len(self._prompts) > MAX_PROMPTS:
            _, (self._since, _) = self._prompts.popitem(last=False)

    def settle(self, session: Session) -> None:
        """Set `session.saved`, once the prompt's last row has returned."""
        spans = self._prompts[_prompt_of(session)][1]
        own = sum(end - start for start, end in spans)
        session.saved = max(0, len(session.tokens) - own)
        if session.saved and session.opened_at - session.request.age_s <= self._since:
            self._settle_forgotten(session, spans)

    def _settle_forgotten(self, session: Session, spans: list[tuple[int, int]]) -> None:
        found = session.blocks[: spans[-1][0] // BLOCK_ROWS]
        authors = self._cache.authors[np.array(found, np.intp)].repeat(BLOCK_ROWS)
        is_own = authors == session.author
        for start, end in spans:  # None may be taken off twice.
            is_own[start:end] = False
        session.saved = max(0, session.saved - int(is_own.sum()))


def _prompt_of(session: Session) -> _Prompt:
    return session.request.request, session.choice.first if session.choice else 0
