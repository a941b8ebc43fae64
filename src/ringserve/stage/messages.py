"""What a stage and its agent say to each other. Rows never pass here, only their buffers' numbers.

A stage reports `Ready`, and then answers each `Turn` with `Done`. Without a lease it answers
`NotStarted`, or, if the lease lapsed while it ran, `Held` and later `Done`.
`Failed` is its last word.
"""

from typing import Any

from msgspec import Struct

from ringserve.backends.interface import Pin, Token
from ringserve.protocol.fence import RingId


class Launch(Struct, frozen=True, tag=True):
    cluster_id: str
    ring: RingId
    index: int
    folder: str
    pin: Pin
    layers: tuple[int, int]
    device: str
    blocks: int
    settings: dict[str, Any]
    record: str
    """The file in which the stage records its usage."""


class Inspect(Struct, frozen=True, tag=True):
    """Verify weights and exit, in a process of its own so that the agent imports no back end."""

    folder: str
    pin: Pin
    slices: list[tuple[int, int]]


class Turn(Struct, frozen=True, array_like=True):
    ring: RingId
    epoch: int
    batches: list[tuple[int, int]]
    """Each batch's buffer and number of rows."""
    slowdown: float


class Ready(Struct, frozen=True, tag=True, array_like=True):
    pass


class NotStarted(Struct, frozen=True, tag=True, array_like=True):
    pass


class Held(Struct, frozen=True, tag=True, array_like=True):
    pass


class Done(Struct, frozen=True, tag=True, array_like=True):
    seconds: float
    tokens: list[list[Token]]


class Failed(Struct, frozen=True, tag=True, array_like=True):
    error: str
    bad_model: bool = False


StageMessage = Ready | NotStarted | Held | Done | Failed
