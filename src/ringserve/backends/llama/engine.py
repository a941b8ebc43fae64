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

from ringserve.backends.interface import Floats, ModelError, Plane
from ringserve.backends.llama.checkpoint import Layer, Tensor
from ringserve.backends.llama.config import Config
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

    def word_rows(self, *, keys_by_row: bool) -> list[npt.NDArray[np.uint8]]:
        """See `Slice`."""
        rows = np.arange(BLOCK_ROWS, dtype=np.uint8)
        layer = np.empty(self.entries[0].shape[1:], np.uint8)
        size = layer[0, 0].size // BLOCK_ROWS
        layer[0] = np.repeat(rows, size) if keys_by_row else np.tile(rows, size)
        layer[1] = np.repeat(rows, size)
        return [rows[:1], rows, *[layer.ravel()] * len(self.entries)]

    def holds(self, table: Table, stored: Iterable[Floats], *, keys_by_row: bool) -> bool:
        """Whether all that these rows wrote is still there, bit for bit."""
        # Probes write over each other in the same few blocks, which no answer reads.
        ordered = table["slot"][np.argsort(table["slot"] // BLOCK_ROWS, kind="stable")]
        rewritten = ordered[1:][ordered[1:] <= ordered[:-1]] // BLOCK_ROWS
        kept = ~np.isin(table["slot"] // BLOCK_ROWS, rewritten)
        table = table[kept]
        blocks, offsets = np.divmod(table["slot"], BLOCK_ROWS)
        opens = table["position"] % BLOCK_ROWS == 0
        parents = table["previous"] * (table["position"] > 0) // BLOCK_ROWS
        pairs = [(self._tokens[table["slot"]], table["token"])]
        pairs.append((self.parents[blocks[opens]], parents[opens]))
        for layer, made in zip(self.entries, stored, strict=True):
            words = layer.view(np.uint32)
            by_row = words.reshape(*words.shape[:3], BLOCK_ROWS, -1)
            interleaved = words.reshape(*words.shape[:3], -1, BLOCK_ROWS).swapaxes(3, 4)
            keys = by_row if keys_by_row else interleaved
            found = keys[blocks, 0, :, offsets], by_row[blocks, 1, :, offsets]
            pairs.append((np.hstack(found).ravel(), made[kept].view(np.uint32).ravel()))
        return all(np.array_equal(*pair) for pair in pairs)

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
    keys_by_row: bool
    """Whether a head's keys lie row after row in a block, as its values do, or interleaved."""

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

    def stored(self) -> list[Floats]:
        """For each layer, a copy of the keys and then the values that the last `forward` stored."""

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
