"""Remembers the ids of a prompt's parts, so that a conversation's next turn tokenizes only its own.

A part is found by its whole text, so no collision can change a prompt. Each owner has its own
entries, or the time that a request takes would tell one tenant what another has sent.
"""

import sys
import threading
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable
from contextvars import ContextVar
from typing import TypeVar

import numpy as np

from ringserve.rows import TokenIds

MAX_BYTES = 256 << 20
"""About 25 million tokens with their text. The part that was used longest ago makes room."""
ENTRY_BYTES = 300

T = TypeVar("T")
_Key = tuple[Hashable, Hashable, str]
_in_use: ContextVar["tuple[Memo, Hashable] | None"] = ContextVar("memo", default=None)


class Memo:
    """The parts of a gateway's recent long prompts."""

    def __init__(self, max_bytes: int = MAX_BYTES) -> None:
        self.free_bytes = max_bytes
        self._ids: OrderedDict[_Key, TokenIds] = OrderedDict()
        self._lock = threading.Lock()

    def run(self, owner: Hashable, work: Callable[[], T]) -> T:
        """Do `work`, whose tokenizers may use and add to this owner's parts."""
        before = _in_use.set((self, owner))
        try:
            return work()
        finally:
            _in_use.reset(before)

    def ids(self, key: _Key, encode: Callable[[str], TokenIds]) -> TokenIds:
        with self._lock:
            if key in self._ids:
                self._ids.move_to_end(key)
                return self._ids[key]
            ids = self._ids[key] = encode(key[-1])
            self.free_bytes -= _size(key, ids)
            while self.free_bytes < 0:
                self.free_bytes += _size(*self._ids.popitem(last=False))
            return ids


def is_in_use() -> bool:
    return _in_use.get() is not None


def joined(way: Hashable, parts: Iterable[str], encode: Callable[[str], TokenIds]) -> TokenIds:
    """The ids of all the parts. `way` stands for `encode`, whose tokenizer must not be kept."""
    if (in_use := _in_use.get()) is None:
        return np.concatenate([encode(part) for part in parts])
    memo, owner = in_use
    return np.concatenate([memo.ids((owner, way, part), encode) for part in parts])


def _size(key: _Key, ids: TokenIds) -> int:
    return ENTRY_BYTES + sys.getsizeof(key[-1]) + ids.nbytes
