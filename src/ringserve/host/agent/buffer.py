"""A batch on this host: its header, and the buffer of shared memory that holds its rows.

- A buffer has one owner at a time: a link's receiver, a queue, a stage's step or a link's sender.
  The owner hands it on or gives it to `release`, so nothing counts references.
- A buffer may be handed on before its rows are whole, with the ready flag that its writer will set.
  It is freed only once that writer has finished, so late rows cannot land in another batch.

Only the event loop touches these objects. Threads and stages get the header and two numbers.
"""

from collections.abc import Callable
from dataclasses import dataclass

from ringserve.protocol.ring import Batch


@dataclass(slots=True, eq=False)
class Buffer:
    batch: Batch
    index: int
    """Its place in the ring's shared memory on this host."""
    flag: int = 0
    """The ready flag of a stage or link that is still writing the rows, or else 0."""
    queued_at: float = 0
    """When it joined its present queue."""
    void: bool = False
    """The writer has ended, perhaps without setting the flag."""
    released: bool = False
    """Its owner has finished with it. If it has a flag, it is freed when the writer ends."""


class Buffers:
    """The buffers of one ring's shared memory that are not free."""

    def __init__(self, free: Callable[[Buffer], None]) -> None:
        self.held: set[Buffer] = set()
        self._free = free

    def release(self, *buffers: Buffer) -> None:
        for buffer in buffers:
            buffer.released = True
            if buffer in self.held and (not buffer.flag or buffer.void):
                self.held.remove(buffer)
                self._free(buffer)

    def written(self, buffer: Buffer, flag: int) -> None:
        """The writer with this ready flag has set it."""
        if buffer.flag == flag:  # Otherwise the next stage has been through it already.
            buffer.flag = 0
            if buffer.released:
                self.release(buffer)

    def abandoned(self, buffer: Buffer, flag: int) -> None:
        """The writer with this ready flag has ended. The flag stays, to keep readers out."""
        if buffer.flag == flag:
            buffer.void = True
            if buffer.released:
                self.release(buffer)
