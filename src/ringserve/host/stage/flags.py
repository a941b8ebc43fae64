"""Ready flags let a batch be handed on before its rows are whole, so that a wake-up costs no time.

- A flag is a number that one stage or link sets once, when the rows are whole and may leave.
  Whoever was handed the batch waits for the flag, and touches no row before.
- If the writer ends first, the agent voids the flag, so that nobody waits for it for ever.
- An agent and its stages share one array of words, and a flag is set while its word holds its
  number. A much later flag takes the word again, so a set flag can come to look void, which only
  costs time. An unset flag never looks set.
"""

import ctypes
import itertools
import mmap
import os
from enum import Enum

from ringserve.system import clock
from ringserve.system.linux import futex_wait, futex_wake

WORDS = 1 << 16
AWAKE_S = 0.00025
"""This close to when a flag is due, a waiter takes only naps, from which it wakes sooner."""
NAP_S = 0.00002
PATIENCE_S = 0.02
"""How long one `wait` lasts at most."""
_PENDING = 1 << 31
"""A word holds its flag's number with this bit until the flag is set."""
_ORDERED_LOADS = os.uname().machine == "x86_64"


class Outcome(Enum):
    SET = "set"
    PENDING = "pending"
    VOID = "void"


class ReadyFlags:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        os.ftruncate(descriptor, 12 * WORDS)
        memory = mmap.mmap(descriptor, 12 * WORDS)
        self._words = (ctypes.c_uint32 * WORDS).from_buffer(memory)
        self._due = memoryview(memory)[4 * WORDS :].cast("d")
        self._address = ctypes.addressof(self._words)
        self._count = itertools.count()

    def new(self) -> int:
        """Any thread of the agent's own process may ask. The result is never 0."""
        flag = next(self._count) % (_PENDING - 1) + 1
        self._words[flag % WORDS] = flag | _PENDING
        return flag

    def expect(self, flag: int, at: float) -> None:
        """Say when the flag will probably be set, so that whoever waits can be awake then."""
        self._due[flag % WORDS] = at

    def set(self, flag: int) -> None:
        self._finish(flag, flag)

    def void(self, flag: int) -> None:
        """Say that the writer has ended. A flag that it had set stays set."""
        self._finish(flag, 0)

    def _finish(self, flag: int, value: int) -> None:
        word = flag % WORDS
        if self._words[word] == flag | _PENDING:
            address = self._address + word * 4
            futex_wake(address)  # It is a barrier too: the rows are visible before the word is.
            self._words[word] = value
            futex_wake(address)

    def peek(self, flag: int) -> Outcome:
        word = flag % WORDS
        seen = self._words[word]
        if seen != flag:
            return Outcome.PENDING if seen == flag | _PENDING else Outcome.VOID
        if not _ORDERED_LOADS:
            futex_wake(self._address + word * 4)  # A barrier: no row is read before the word was.
        return Outcome.SET

    def wait(self, flag: int) -> Outcome:
        word = flag % WORDS
        deadline = clock.now() + PATIENCE_S
        while (seen := self._words[word]) == flag | _PENDING:
            now = clock.now()
            if now >= deadline:
                return Outcome.PENDING
            due_s = self._due[word] - now
            sleep_s = max(due_s - AWAKE_S, NAP_S) if due_s > -AWAKE_S else PATIENCE_S
            futex_wait(self._address + word * 4, seen, min(sleep_s, deadline - now))
        return self.peek(flag)
