"""What runs a slice's layers: the native kernel, or PyTorch if the host asks for it.

Each is batch-invariant, but they differ from each other in the last bits, so a pin names one.
"""

import importlib
import os
import time
from collections.abc import Iterable, Sequence
from typing import ClassVar, Protocol

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from ringserve.backends.interface import (
    DAMAGED_CACHE,
    DamagedError,
    Floats,
    ModelError,
    Numbers,
    Plane,
)
from ringserve.backends.llama.config import Config
from ringserve.backends.llama.kernel import kernel
from ringserve.backends.llama.tensors import Layer, Tensor
from ringserve.rows import BLOCK_ROWS, ENTRY, Table, TokenIds

CHOICE = "RINGSERVE_LLAMA_ENGINE"
ALL_LAYERS = slice(None)

Weights = dict[str, Tensor]
"""A layer's or the head's tensors, as one engine has arranged them."""


class Head(Struct, frozen=True):
    norm: Tensor
    output: Tensor


def sums_of(tensor: Tensor) -> npt.NDArray[np.uint32]:
    """The kernel's checksum of a vector, or of each of a larger tensor's outermost parts."""
    sums = np.empty(len(tensor) if tensor.ndim > 1 else 1, np.uint32)
    kernel.sum_parts(tensor.ravel().view(np.uint8), sums)
    return sums


def cache_planes(config: Config, layers: int) -> tuple[int, ...]:
    """A block's bytes: its predecessor, its tokens, each layer's keys and values, and checksums.

    Each row has a checksum for its token, and one for each key head of each layer.
    """
    entries = [2 * (2 if config.bf16 else 4) * BLOCK_ROWS * config.key_size] * layers
    return 4, 4 * BLOCK_ROWS, *entries, 4 * BLOCK_ROWS * (1 + layers * config.num_key_value_heads)


class Cache:
    """A view of `cache_planes`. A layer's entries lie by (block, key or value, head)."""

    def __init__(self, config: Config, planes: Sequence[Plane]) -> None:
        parents, tokens, *layers, sums = planes
        shape = (len(parents), 2, config.num_key_value_heads, -1)
        self.entries: list[Floats] = [layer.view(np.float32).reshape(shape) for layer in layers]
        """In BF16, each of these words holds two numbers."""
        self.entry_sums = np.hsplit(sums.view(np.uint32)[:, BLOCK_ROWS:], len(layers))
        """For each layer. Only the native engine keeps them."""
        self.parents: npt.NDArray[np.uint32] = parents.view(np.uint32).ravel()
        self._tokens = tokens.view(np.uint32).ravel()
        self._links = parents, tokens, sums, config.context_tokens

    def link(self, table: Table) -> None:
        """Note these rows' tokens and the blocks that they open, or raise `IndexError`."""
        kernel.link_rows(table, *self._links)

    def relink(self, blocks: Numbers, parents: Numbers) -> None:
        """See `Slice`. A block's first row holds its link."""
        firsts = np.zeros(len(blocks), ENTRY)
        firsts["slot"], firsts["previous"] = blocks * BLOCK_ROWS, parents * BLOCK_ROWS
        firsts["position"] = np.where(parents, BLOCK_ROWS, 0)
        firsts["token"] = self._tokens[firsts["slot"]]
        self.link(firsts)

    def check_links(self, table: Table) -> None:
        """Raise `DamagedError` unless these rows' sequences are as `link` noted them."""
        if not kernel.links_are_sound(table, *self._links):
            raise DamagedError(DAMAGED_CACHE)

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
    has_bf16: ClassVar[bool]
    """Whether it can compute in BF16 as well as in float32."""
    stored: list[Floats] | None
    """For each layer of the last `forward`, the keys and then the values that it put in the cache.

    None if the engine checks all that it reads by itself, and raises `DamagedError`.
    """
    experts_s: float
    """The time that the last `forward` spent in experts. It varies with how many the rows chose."""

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
    def arrange_layer(config: Config, layer: Layer) -> Weights: ...

    @staticmethod
    def arrange_head(config: Config, head: Head) -> Weights: ...

    def forward(self, table: Table, x: Floats, layers: slice = ALL_LAYERS) -> Floats:
        """Run at most `MAX_BATCH_ROWS` rows through the layers. The next call reuses the result."""

    def logits(self, x: Floats) -> Floats: ...

    def processor_s(self) -> float:
        """A clock that runs for as long as `forward` gets on, and stands while that is stopped."""


def thread_s() -> float:
    return time.clock_gettime(time.CLOCK_THREAD_CPUTIME_ID)


def engine_class() -> type[Engine]:
    choice = os.environ.get(CHOICE) or "native"
    if choice not in ("native", "torch"):
        raise ModelError(f"{CHOICE} must be native or torch, not {choice!r}")
    try:
        module = importlib.import_module(f"{__package__}.{choice}_engine")
    except ImportError as error:
        extra = "torch" if choice == "torch" else "llama"
        raise ModelError(
            f"the {choice} engine is missing ({error}); install ringserve with its {extra} extra"
        ) from error
    found: type[Engine] = getattr(module, f"{choice.title()}Engine")
    return found
