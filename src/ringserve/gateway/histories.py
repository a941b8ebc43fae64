"""The conversations that a reload has yet to move, kept so that `warming` can read them ahead.

- A history is kept from the end of a turn, if a newer generation of its model has been saved.
- The newest comes first, since the longer a pause has lasted, the less likely is another turn.
- A gateway keeps at most `MAX_HISTORIES` with `MAX_ROWS` in all, each for at most `KEEP_S`. The
  oldest goes first. Its conversation loses nothing but the chance of a warm cache.
"""

from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ringserve.gateway.conversation import Conversation
from ringserve.gateway.requests import Draft, Request
from ringserve.protocol.control import Load
from ringserve.rows import TokenIds

MAX_HISTORIES = 1024
MAX_ROWS = 16 << 20
"""64 MiB."""
KEEP_S = 300.0
LEAST_ROWS = 2048
"""A shorter history is read so quickly with its next turn that its user would notice no gain."""


@dataclass(frozen=True, eq=False, slots=True)
class History:
    """A conversation up to the end of an answer, as the load that gave the answer tokenized it."""

    conversation: Conversation
    load: Load
    tenant: str
    cache_salt: bytes
    tokens: TokenIds
    ended_at: float


class Histories:
    def __init__(self) -> None:
        self._kept: OrderedDict[int, History] = OrderedDict()
        """By conversation, oldest first."""
        self._rows = 0

    def __iter__(self) -> Iterator[History]:
        """Newest first. They may be dropped meanwhile."""
        return reversed(list(self._kept.values()))

    def keep(self, now: float, request: Request, draft: Draft) -> None:
        arrival, conversation = request.arrival, request.conversation
        if request.rows < LEAST_ROWS or not arrival.ask.chat:
            return
        if earlier := self._kept.get(conversation.key):
            self.drop(earlier)
        answer = draft.tokens[: 0 if draft.prompt.several else -1]  # Any choice may come back.
        tokens = np.concatenate([draft.prompt.tokens, answer])
        owner = arrival.tenant, arrival.ask.cache_salt
        history = History(conversation, draft.generation.load, *owner, tokens, now)
        self._kept[conversation.key] = history
        self._rows += len(tokens)
        self.trim(now)

    def drop(self, history: History) -> None:
        if self._kept.get(history.conversation.key) is history:
            del self._kept[history.conversation.key]
            self._rows -= len(history.tokens)

    def trim(self, now: float) -> None:
        while oldest := next(iter(self._kept.values()), None):
            is_full = len(self._kept) > MAX_HISTORIES or self._rows > MAX_ROWS
            if not is_full and now < oldest.ended_at + KEEP_S:
                return
            self.drop(oldest)
