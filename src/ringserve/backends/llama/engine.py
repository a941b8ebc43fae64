"""What runs a slice's layers: the native kernel, or PyTorch where that was not compiled.

Each is batch-invariant, but they differ from each other in the last bits, so a pin names one.
"""

import importlib
import importlib.util
import os
from collections.abc import Iterable, Sequence
from typing import Protocol

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from ringserve.backends.interface import ModelError, Plane
from ringserve.backends.llama.checkpoint import Layer, Tensor
from ringserve.backends.llama.config import Config, Floats
from ringserve.rows import BLOCK_ROWS, Table, TokenIds

CHOICE = "RINGSERVE_LLAMA_ENGINE"

Weights = dict[str, Tensor]
"""A layer's or the head's tensors, as one engine has arranged them."""


class Head(Struct, frozen=True):
    norm: Tensor
    output: Tensor


def cache_planes(config: Config, layers: int) -> tuple[int, ...]:
    """A block's bytes: its predecessor, its tokens, and each layer's keys and values."""
    return 4, 4 * BLOCK_ROWS, *[2 * 4 * BLOCK_ROWS * config.key_size] * layers


class Cache:
    """A view of `cache_planes`. A layer's entries lie by (block, key or value, head)."""

    def __init__(self, config: Config, planes: Sequence[Plane]) -> None:
        parents, tokens, *layers = planes
        shape = (-1, 2, config.num_key_value_heads, BLOCK_ROWS * config.head_dim)
        self.entries: list[Floats] = [layer.view(np.float32).reshape(shape) for layer in layers]
        self.parents: npt.NDArray[np.uint32] = parents.view(np.uint32).ravel()
        self._tokens = tokens.view(np.uint32).ravel()
        self._context = config.context_tokens

    def link(self, table: Table) -> None:
        """Note the blocks that these rows open. The kernel trusts what is checked here."""
        positions = table["position"]
        slots = table["slot"]
        previous = table["previous"] * (positions > 0)
        if max(slots.max(), previous.max()) >= len(self.parents) * BLOCK_ROWS:
            raise IndexError("a slot lies outside the cache")
        if positions.max() >= self._context:
            raise IndexError("a position lies beyond the model's context")
        opens = positions % BLOCK_ROWS == 0
        self.parents[slots[opens] // BLOCK_ROWS] = previous[opens] // BLOCK_ROWS
        self._tokens[slots] = table["token"]

    def chains(self, table: Table) -> set[int]:
        """Return the blocks of these rows, and all the blocks before them."""
        found: set[int] = set()
        depths = (table["position"] // BLOCK_ROWS).tolist()
        for block, depth in zip((table["slot"] // BLOCK_ROWS).tolist(), depths, strict=True):
            while depth >= 0 and block not in found:
                found.add(block)
                block, depth = self.parents.item(block), depth - 1
        return found

    def history(self, slot: int, position: int) -> TokenIds:
        """Return a sequence's tokens, from its first up to the one in this slot."""
        chain = [slot // BLOCK_ROWS]
        for _ in range(position // BLOCK_ROWS):
            chain.append(self.parents.item(chain[-1]))
        return self._tokens.reshape(-1, BLOCK_ROWS)[chain[::-1]].ravel()[: position + 1]


class Engine(Protocol):
    def __init__(
        self,
        config: Config,
        layers: Iterable[Weights],
        head: Weights | None,
        cache: Cache,
        rotary: Floats,
        threads: int,
    ) -> None: ...

    @staticmethod
    def describe() -> str:
        """Name all that this engine's bits depend on."""

    @staticmethod
    def arrange_layer(layer: Layer) -> Weights: ...

    @staticmethod
    def arrange_head(head: Head) -> Weights: ...

    def forward(self, table: Table, x: Floats) -> Floats:
        """Run at most `MAX_BATCH_ROWS` rows through the layers. The next call reuses the result."""

    def logits(self, x: Floats) -> Floats: ...


def engine_class() -> type[Engine]:
    compiled = importlib.util.find_spec(f"{__package__}._kernel")
    choice = os.environ.get(CHOICE) or ("native" if compiled else "torch")
    if choice not in ("native", "torch"):
        raise ModelError(f"{CHOICE} must be native or torch, not {choice!r}")
    try:
        module = importlib.import_module(f"{__package__}.{choice}_engine")
    except ImportError as error:
        raise ModelError(
            f"the {choice} engine is missing ({error}); install ringserve with a C compiler "
            "at hand for the native one, or with its torch extra for the other"
        ) from error
    found: type[Engine] = getattr(module, f"{choice.title()}Engine")
    return found
