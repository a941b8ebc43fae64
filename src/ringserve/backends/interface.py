"""What a model back end provides.

A slice's weights and KV cache lie in memory that the caller gives, so that they can outlive the
process that runs the slice. All that a later row needs of an earlier one is in the earlier one's
block, and nothing but that block's own rows writes there.
"""

import math
from collections.abc import Generator, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from ringserve.backends.features import Features
from ringserve.backends.inventory import Inventory
from ringserve.rows import Rows, Table, TokenIds
from ringserve.system.errors import RingserveError

Token = tuple[int, bytes, bool | int]
"""An id, its text in UTF-8 (perhaps part of a character), and whether it ends the answer.

In place of that truth value, `Finish.FAILED` or `Finish.RETRY` tells the head that there is no
token.
"""
Array = npt.NDArray[Any]
Floats = npt.NDArray[np.float32]
Plane = npt.NDArray[np.uint8]
"""One part of every block of a KV cache, such as one layer's, of shape (blocks, bytes)."""
Numbers = npt.NDArray[np.integer]
"""Of blocks."""
ByLayer = Generator[object, None, list[list[Token]]]
"""A run that can pause between layers. See `Slice`."""
Parts = Mapping[str, Mapping[str, Sequence[int]]]
"""Each file that nodes read. For a safetensors file, each tensor in use and the layers that need
it. Any other file has no tensors, and every node gets it whole."""


def completed(run: ByLayer) -> list[list[Token]]:
    """Run all the layers that are left."""
    try:
        while True:
            next(run)
    except StopIteration as end:
        tokens: list[list[Token]] = end.value
        return tokens


class ModelError(RingserveError):
    """A model folder is missing, unreadable or not the pinned one. Trying again will not help."""


class DamagedError(RingserveError):
    """Memory has changed, so it and all that was computed with it must go."""


DAMAGED_WEIGHTS = "the weights were damaged in memory, and will be read again"
DAMAGED_CACHE = "the cache was damaged in memory, and will be computed again"


class PromptError(RingserveError):
    """The model cannot take this prompt."""

    def __init__(self, message: str, param: str | None = None, unsupported: bool = False) -> None:
        """`param` is the request's field that is at fault, if that is not the prompt as a whole."""
        super().__init__(message)
        self.param = param
        self.unsupported = unsupported


class Sizes(Struct, frozen=True):
    """What a plan's devices hold, and what its model takes of that."""

    device_bytes: int
    weight_bytes: tuple[int, ...]
    block_bytes: tuple[int, ...]
    """These two are by layer. The first and the last layer count the tensors beyond them too."""

    def of(self, layers: range) -> tuple[int, int]:
        """The most that a slice's weights, and one block of its cache, can take."""
        part = slice(layers.start, layers.stop)
        return sum(self.weight_bytes[part]), sum(self.block_bytes[part])


OUTLINE = "none, since only config.json was read"
"""Begins the arithmetic of a pin from `Backend.outline`. No host has it, or would serve the pin."""


class Pin(Struct, frozen=True):
    """Everything that decides a generation's answers, by content."""

    backend: str
    arithmetic: str
    """The back end's version, and whatever else must match for results to be bit-identical."""
    layers: int
    row_bytes: int
    digests: dict[str, str]
    """A digest of each tensor, and of each file that matters, such as the tokenizer's."""
    context_tokens: int | None = None
    """The model's own limit, if it has one."""
    load_s: float = 0
    """About how long a stage takes to start."""
    can_slow: bool = False
    """Whether slices honour `slowdown`."""
    cache_rows: int | None = None
    """The default for a plan's `cache_rows`, if the usual one would take too much memory."""
    date: str | UnsetType = UNSET
    """The day that a chat template takes for today, as YYYY-MM-DD, if the template asks."""
    rules: int | UnsetType = UNSET
    """`features.RULES` when it was made. The stand-in follows none of those rules."""
    inventory: Inventory | UnsetType = UNSET
    """Where those bytes lay in the model's files. It decides no answer, and ringserve adds it."""

    @property
    def bare(self) -> "Pin":
        """Without the inventory, and so equal for the same weights in any files."""
        return replace(self, inventory=UNSET)

    @property
    def is_outline(self) -> bool:
        return self.arithmetic.startswith(OUTLINE)

    sizes: Sizes | UnsetType = UNSET
    """If the plan says how large a device is. See `Backend.sized`."""


class Layout(Struct, frozen=True):
    """The size and shape of one slice's memory."""

    planes: tuple[int, ...]
    """The bytes that a block has in each plane. With none, the cache ends with its process."""
    weight_bytes: int
    block_bytes: int
    """What the weights and one block take on a device or a wire. A simulated model stores less."""


class Charges(Struct, frozen=True):
    """What it takes a simulated device to get memory into place. A real one takes its own time."""

    read_s: float = 0
    """To read a slice's weights from disk. No other charge is higher."""
    start_s: float = 0
    """To start a process."""
    attach_s: float = 0
    check_bytes_per_s: float = math.inf
    copy_bytes_per_s: float = math.inf
    """From the host's memory to the device's."""
    resize_bytes_per_s: float = math.inf
    """To take memory, or to give it up."""

    def resize_s(self, before: int, after: int) -> float:
        """A cache that shrinks may have to move a block out of each place that it gives up."""
        moved = min(max(0, before - after), after)
        return min(self.read_s, abs(after - before) / self.resize_bytes_per_s + self.check_s(moved))

    def check_s(self, size: int) -> float:
        return min(self.read_s, size / self.check_bytes_per_s)

    def copy_s(self, size: int) -> float:
        return min(self.read_s, size / self.copy_bytes_per_s)


class Tokenizer(Protocol):
    random_seed: bool = False
    """Whether a request with no seed gets one of its own, instead of 0."""
    has_chat: bool = True
    """False for a model that takes only plain completions."""
    limits_thinking: bool = False
    """Whether the last slice honours `Sampling.thinking`, or the model never thinks."""
    features: Features | None = None

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        """Return the prompt for (role, content) pairs, or raise `PromptError`."""

    def text(self, text: str) -> TokenIds: ...

    def ids(self, ids: Sequence[int]) -> TokenIds:
        """Return the ids as given, or raise `PromptError` for one that the model lacks."""


class CacheMemory(Protocol):
    """The bytes of a slice's KV cache. The stage reaches them only through these calls.

    A block's number is only its name. The memory may keep the block anywhere, and may move it
    during `resize`, as long as the slice still finds it by that number.
    """

    planes: Sequence[Plane]
    """For `open_slice`."""

    def sums(self, blocks: Numbers) -> npt.NDArray[np.uint64]:
        """Return a checksum of each block, which depends on its bytes alone."""

    def read(self, blocks: Numbers) -> Plane:
        """Copy blocks to host memory, each with its planes joined."""

    def write(self, blocks: Numbers, data: Plane) -> None:
        """Put back what `read` gave."""

    def resize(self, released: npt.NDArray[np.bool_]) -> None:
        """Give up the memory of these blocks, and have memory for all others."""


class Slice(Protocol):
    """Contiguous layers with their cache.

    It may have `sampling_s`: the time that its last `run`, with the `attach` calls before it, spent
    on work that varies with what the rows hold: logits, sampling and experts. That time is no
    evidence of a slow host. So it may have `stopped_s` too: for how long its layers, with their
    experts, had work and no processor.

    If a row reads more of the cache than its own block and that of its `previous` slot, the slice
    should have `earlier_blocks(table)`, which returns the blocks that those rows have just read.
    The stage checks them before any output leaves.

    If a block keeps each of its rows apart, the slice should have `word_rows`: for each plane, an
    array that says which row of a block writes each of its 4-byte words. The stage then also checks
    that a step has left the earlier rows of its own blocks as they were. If later work of a `run`
    reads what it has stored, `holds_last_run()` should say whether that is still in the cache.

    A slice has a tier in host memory only if it has `relink(blocks, parents)`. That is called when
    whole blocks have come back under other numbers, with the block before each, or 0 for a
    sequence's first. It must mend any block numbers that the slice keeps in their bytes.

    Prefill can pause for decode only if the slice has `run_by_layer(batches)`. That is `run` as a
    generator, which yields between two layers and returns the tokens. The stage calls `wait` after
    each layer. At any yield it may run other batches, on other blocks, or drop the generator. The
    value yielded is all that the run keeps in host memory meanwhile, such as its rows: bytes,
    arrays and plain values, in any lists and tuples. The stage checks it before the next layer.

    The stage's checks read the memory a second time. A slice that sets `checks_memory` needs
    none: its `run` raises `DamagedError` unless all the weights and cache that it read were sound.
    Likewise `row_sums` saves two passes over the rows. For each batch of the last `run`, it has the
    checksums (see checksum.h) of the rows that were read, if any, and of those that were written.
    """

    def attach(self, data: bytes) -> None:
        """Take the attachment of a batch that is about to run. See `attachments`."""

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        """Run the batches together, in order, as one pass through the layers.

        Rows are transformed in place, and the first slice fills them from the tables' tokens. A
        row's result must not depend on the other rows. The result has a list for each batch: empty
        but in the last slice, where it has a token for each row that is flagged `SAMPLE`.
        """

    def wait(self, started: float, rows: int, slowdown: float) -> None:
        """Return once the last run, or layer, has had its time. Only a simulated device waits.

        The stage began that work at `started`, by `clock.now`.
        """


class Backend(Protocol):
    settings_table: str
    """The name of this back end's table in a plan."""
    simulated: bool = False
    """Its memory is counted and not taken, so it fits on any host."""

    def pin(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        """Digest a whole model folder. Raise `ModelError` if it or a setting is wrong."""

    def outline(self, folder: Path, settings: Mapping[str, Any]) -> Pin | None:
        """Make a pin from config.json alone, if that is enough for `layout`. See `OUTLINE`."""
        return None

    def sized(self, folder: Path, pin: Pin, device_gb: float | None) -> Pin:
        """For `pin` to call: add the sizes by which generations share a device of this size."""
        if device_gb is None:
            return pin
        layouts = [self.layout(folder, pin, range(at, at + 1)) for at in range(pin.layers)]
        weights = tuple(each.weight_bytes for each in layouts)
        blocks = tuple(each.block_bytes for each in layouts)
        return replace(pin, sizes=Sizes(math.ceil(device_gb * 1e9), weights, blocks))

    def parts(self, folder: Path, pin: Pin) -> Parts | None:
        """Say who needs which bytes of the folder that was just pinned.

        With None, every host gets the whole folder, and a gateway all but its safetensors files.
        """
        return None

    def check_device_name(self, device: str) -> None:
        """Raise `ModelError` if no host could use this device. It runs where a plan is read."""

    def check_device(self, device: str) -> None:
        """Raise `ModelError` if `open_slice` would refuse this device on this host."""
        self.check_device_name(device)

    def device_memory(self, device: str) -> tuple[int, int] | None:
        """The free and the total bytes of a device that has memory of its own."""
        return None

    def charges(self, settings: Mapping[str, Any]) -> Charges:
        return Charges()

    def layer_cost(self, settings: Mapping[str, Any]) -> tuple[float, ...] | None:
        """One layer's seconds for a step and for a row, and any more of `Cost.terms`, if stated.

        Only `check` uses this, to predict. The scheduler times the stages.
        """
        return None

    def verify(self, folder: Path, pin: Pin, layers: range) -> None:
        """Raise `ModelError` unless this host has the pinned bytes and arithmetic."""

    def layout(self, folder: Path, pin: Pin, layers: range) -> Layout:
        """This reads no weights."""

    def read_weights(self, folder: Path, pin: Pin, layers: range) -> Iterable[tuple[str, Array]]:
        """Give named copies of the slice's tensors, checked against the pin and ready to run."""

    def cache_memory(
        self, shared: memoryview, layout: Layout, blocks: int, device: str
    ) -> CacheMemory:
        """Make a slice's cache, or find it again. `shared` is host memory that the keeper holds."""
        from ringserve.backends.memory import HostCache  # It imports this module.

        return HostCache(shared, layout, blocks)

    def open_slice(
        self,
        folder: Path,
        pin: Pin,
        layers: range,
        *,
        weights: Mapping[str, Array],
        cache: Sequence[Plane],
        blocks: int,
        device: str,
        settings: Mapping[str, Any],
    ) -> Slice:
        """Make a slice that runs on this memory, without copying or changing any of it.

        `weights` are read-only, and each starts at a multiple of 64 bytes. `cache` has the layout's
        planes, and may hold the blocks of an earlier slice. The folder may be gone by now, so
        `read_weights` should give all that this needs of it.
        """

    def load(
        self,
        folder: Path,
        pin: Pin,
        layers: range,
        *,
        blocks: int,
        device: str,
        settings: Mapping[str, Any],
    ) -> Slice:
        """Make a slice in this process's own memory, as the reference does."""
        from ringserve.backends.memory import aligned_copy, empty_cache  # It imports this module.

        what = folder, pin, layers
        weights = {name: aligned_copy(each, each.dtype) for name, each in self.read_weights(*what)}
        cache = empty_cache(self.layout(*what).planes, blocks)
        return self.open_slice(
            *what, weights=weights, cache=cache, blocks=blocks, device=device, settings=settings
        )

    def tokenizer(self, folder: Path, pin: Pin) -> Tokenizer:
        """Load the pinned tokenizer and chat template. This reads no weights."""
