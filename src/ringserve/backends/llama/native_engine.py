"""The layers as a list of steps for the native kernel, which `_kernel.c` describes.

Each tensor has its checksums beside it. A product checks each panel as it reads it, and the
vectors, which are small, are checked at the end of their layer.
"""

import enum
import functools
import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy.typing as npt

from ringserve.backends.checked import Constants
from ringserve.backends.interface import DAMAGED_CACHE, DAMAGED_WEIGHTS, DamagedError, Floats
from ringserve.backends.llama.config import Config, Experts
from ringserve.backends.llama.engine import ALL_LAYERS, Cache, Head, Weights, sums_of, thread_s
from ringserve.backends.llama.kernel import kernel
from ringserve.backends.llama.tensors import Layer, Mlp, Tensor
from ringserve.backends.memory import aligned_copy, aligned_empty
from ringserve.rows import MAX_BATCH_ROWS, Table

PANEL = 32
"""The outputs that one task of a product computes."""
_SUMS = " sums"
"""Ends the name of a tensor's checksums."""

Steps = npt.NDArray[np.int64]
"""Rows of the kernel's `Step`."""


class Operation(enum.IntEnum):
    NORM = 0
    PRODUCT = 1
    ADD_PRODUCT = 2
    GATED_PRODUCT = 3
    STORE = 4
    ATTEND = 5
    ATTEND_LAST = 6
    CHECK = 7
    ROUTE = 8
    GATHER = 9
    COMBINE = 10
    NARROW = 11


class NativeEngine:
    has_bf16 = True
    stored: list[Floats] | None = None
    experts_s = 0.0
    processor_s = staticmethod(thread_s)

    def __init__(
        self,
        config: Config,
        layers: Iterable[Weights],
        head: Weights | None,
        cache: Cache,
        rotary: Floats,
        threads: int,
    ) -> None:
        self._config = config
        self._pool = ThreadPoolExecutor(threads)
        # The kernel knows arrays by their addresses, so they must live as long as the engine.
        self._held: list[Tensor] = []
        self._x = _rows(config.hidden_size)
        self._normed = _rows(config.hidden_size)
        self._qkv = _rows(_padded(config.query_size + 2 * config.key_size))
        self._mixed = _rows(config.query_size)
        self._inner = _rows(config.intermediate_size)
        self._logits = _rows(_padded(config.vocab_size) if head else 0)
        experts = config.experts or Experts(0, 0, 0)
        self._scores = _rows(_padded(experts.count))
        self._gathered = _rows(config.hidden_size, experts.per_row)
        self._gathered_inner = _rows(experts.intermediate_size, experts.per_row)
        choices = MAX_BATCH_ROWS * experts.per_row
        places, shares, tiles = (np.zeros((choices, words), np.uint32) for words in (1, 1, 3))
        positions, slots, lasts, others = np.zeros((4, 2 * MAX_BATCH_ROWS), np.uint32)
        sources = self._normed, self._mixed, self._inner, self._gathered, self._gathered_inner
        self._narrowed = aligned_empty((max(each.size for each in sources),), np.float32)
        self._model = np.array(
            [
                *map(self._address, (positions, slots, lasts, others, cache.parents, rotary)),
                MAX_BATCH_ROWS,
                len(cache.parents),
                len(rotary),
                cache.entry_sums[0].strides[0] // 4,
                config.num_attention_heads,
                config.num_key_value_heads,
                config.head_dim,
                config.bf16,
                threads,
                np.float64(config.rms_norm_eps).view(np.int64),
                *map(self._address, (places, shares, tiles)),
                experts.count,
                experts.per_row,
                experts.normalised,
            ],
            np.int64,
        )
        size = kernel.scratch_size(self._model)
        self._scratch = [aligned_empty((size,), np.float32) for _ in range(threads)]
        parts = [
            self._layer(*each) for each in zip(layers, cache.entries, cache.entry_sums, strict=True)
        ]
        self._steps = np.concatenate([*parts, self._head(head)] if head else parts)
        self._starts = [0, *itertools.accumulate(map(len, parts))]
        """Of each layer's steps, and then of the head's."""
        self._constants = Constants(self._model, self._steps, self._starts)

    @staticmethod
    def describe() -> str:
        return f"native kernel {kernel.VERSION}"

    @staticmethod
    def arrange_layer(config: Config, layer: Layer) -> Weights:
        mlps, pack = layer.mlps, functools.partial(_pack, config)
        weights = {
            "attention_norm": _floats(layer.attention_norm),
            "qkv": pack(layer.qkv),
            "output": pack(layer.output),
            "mlp_norm": _floats(layer.mlp_norm),
            "gated": _end_to_end((pack(_interleaved(mlp)) for mlp in mlps), len(mlps)),
            "down": _end_to_end((pack(mlp.down) for mlp in mlps), len(mlps)),
        }
        if layer.router is not None:
            weights["router"] = pack(layer.router)
        if layer.qkv_bias is not None:
            weights["qkv_bias"] = _floats(_pad(layer.qkv_bias))
        if layer.head_norms is not None:
            weights["head_norms"] = _floats(layer.head_norms)
        return _with_sums(weights)

    @staticmethod
    def arrange_head(config: Config, head: Head) -> Weights:
        return _with_sums({"norm": _floats(head.norm), "output": _pack(config, head.output)})

    def forward(self, table: Table, x: Floats, layers: slice = ALL_LAYERS) -> Floats:
        self._constants.check()  # They hold addresses, so they are checked before use too.
        first, end, _ = layers.indices(len(self._starts) - 1)
        steps = self._steps[self._starts[first] : self._starts[end]]
        self._run(steps, x, kernel.take(self._model, table))
        return self._x[: len(x)]

    def logits(self, x: Floats) -> Floats:
        self._run(self._steps[self._starts[-1] :], x)
        return self._logits[: len(x), : self._config.vocab_size]

    def _run(self, steps: Steps, x: Floats, runs: tuple[int, int] = (0, 0)) -> None:
        self._x[: len(x)] = x
        # A helper that wakes after the work is done reads these counters, and nothing else changes.
        progress = np.zeros(32, np.int64)
        work = functools.partial(kernel.work, self._model, steps, len(x), runs, progress)
        for scratch in self._scratch[1:]:
            self._pool.submit(work, scratch)
        damage, self.experts_s = work(self._scratch[0])
        if damage:
            in_weights = damage == kernel.DAMAGED_WEIGHTS
            raise DamagedError(DAMAGED_WEIGHTS if in_weights else DAMAGED_CACHE)
        self._constants.check()

    def _head(self, head: Weights) -> Steps:
        return np.array(
            [
                self._step(Operation.NORM, self._x, self._normed, head["norm"]),
                *self._product(Operation.PRODUCT, self._normed, self._logits, head, "output"),
                *self._checks(head),
            ]
        )

    def _layer(self, layer: Weights, cache: Floats, sums: Tensor) -> Steps:
        x, normed, qkv, mixed = self._x, self._normed, self._qkv, self._mixed
        return np.array(
            [
                self._step(Operation.NORM, x, normed, layer["attention_norm"]),
                *self._product(Operation.PRODUCT, normed, qkv, layer, "qkv"),
                self._step(Operation.STORE, qkv, qkv, cache, sums, layer.get("head_norms")),
                self._step(Operation.ATTEND, qkv, mixed, cache),
                self._step(Operation.ATTEND_LAST, qkv, mixed, cache, sums),
                *self._product(Operation.ADD_PRODUCT, mixed, x, layer, "output"),
                self._step(Operation.NORM, x, normed, layer["mlp_norm"]),
                *(self._experts(layer) if "router" in layer else self._mlp(layer)),
                *self._checks(layer),
            ]
        )

    def _mlp(self, layer: Weights) -> list[Steps]:
        normed, inner = self._normed, self._inner
        return [
            *self._product(Operation.GATED_PRODUCT, normed, inner, layer, "gated"),
            *self._product(Operation.ADD_PRODUCT, inner, self._x, layer, "down"),
        ]

    def _experts(self, layer: Weights) -> list[Steps]:
        rows, inner, router = self._gathered, self._gathered_inner, layer["router"]
        return [
            *self._product(Operation.PRODUCT, self._normed, self._scores, layer, "router"),
            self._step(Operation.ROUTE, self._scores, self._scores, router),
            self._step(Operation.GATHER, self._normed, rows, router),
            *self._product(Operation.GATED_PRODUCT, rows, inner, layer, "gated", routed=True),
            *self._product(Operation.PRODUCT, inner, rows, layer, "down", routed=True),
            self._step(Operation.COMBINE, rows, self._x, router),
        ]

    def _product(
        self,
        operation: Operation,
        source: Floats,
        target: Floats,
        weights: Weights,
        name: str,
        routed: bool = False,
    ) -> Iterator[Steps]:
        matrix, sums = _summed(weights, name)
        if self._config.bf16 and matrix.itemsize == 2:
            narrowed = self._narrowed[: source.size].reshape(source.shape)
            yield self._step(Operation.NARROW, source, narrowed, matrix, routed=routed)
            source = narrowed
        yield self._step(
            operation, source, target, matrix, sums, weights.get(f"{name}_bias"), routed
        )

    def _checks(self, weights: Weights) -> list[Steps]:
        vectors = [name for name in weights if name + _SUMS in weights and weights[name].ndim == 1]
        pairs = (_summed(weights, name) for name in vectors)
        return [self._step(Operation.CHECK, each, each, each, sums) for each, sums in pairs]

    def _step(
        self,
        operation: Operation,
        source: Floats,
        target: Floats,
        weights: Tensor,
        sums: Tensor | None = None,
        bias: Floats | None = None,
        routed: bool = False,
    ) -> Steps:
        addresses = map(self._address, (source, target, weights, sums, bias))
        sizes = source.shape[-1], target.shape[-1], weights.itemsize, weights.strides[0]
        group = weights.shape[-1] // PANEL - 4 if weights.itemsize == 1 else 0
        return np.array([operation, *addresses, *sizes, group, routed], np.int64)

    def _address(self, array: Tensor | None) -> int:
        if array is None:
            return 0
        self._held.append(array)
        return array.ctypes.data


def _with_sums(weights: Weights) -> Weights:
    return weights | {name + _SUMS: sums_of(tensor) for name, tensor in weights.items()}


def _summed(weights: Weights, name: str) -> tuple[Tensor, Tensor]:
    return weights[name], weights[name + _SUMS]


def _interleaved(mlp: Mlp) -> Tensor:
    """Give each panel half its outputs from the gate, and half from the up projection."""
    inputs = mlp.gate.shape[1]
    halves = [half.reshape(-1, PANEL // 2, inputs) for half in (mlp.gate, mlp.up)]
    return np.concatenate(halves, axis=1).reshape(-1, inputs)


def _end_to_end(parts: Iterator[Tensor], count: int) -> Tensor:
    """Join like arrays as they are made. `np.concatenate` would hold them all twice."""
    first = next(parts)
    if count == 1:
        return first
    whole = aligned_empty((count, *first.shape), first.dtype)
    for place, part in zip(whole, itertools.chain([first], parts), strict=True):
        np.copyto(place, part, casting="no")
    return whole.reshape(-1, *first.shape[1:])


def _pack(config: Config, matrix: Tensor) -> Tensor:
    """Lay a matrix out by (panel, input, output), in the order that the kernel reads it."""
    panels = _pad(matrix).reshape(-1, PANEL, matrix.shape[1])
    if matrix.dtype.names:
        return _pack_scaled(panels)
    if matrix.dtype.name != "bfloat16":
        return aligned_copy(panels.transpose(0, 2, 1), np.float32)
    if config.bf16:
        pairs = aligned_copy(panels.view(np.uint32).transpose(0, 2, 1), np.uint32).view(np.uint16)
        kernel.narrow_all(pairs)
        return pairs
    packed = aligned_empty((len(panels), matrix.shape[1], PANEL // 2, 2), np.uint16)
    _fill_lanes(packed, panels.view(np.uint16).transpose(0, 2, 1))
    return packed


def _fill_lanes(lanes: Tensor, by_output: Tensor) -> None:
    """Outputs j and j + 16 share a 32-bit lane, so that shifts and masks widen them exactly."""
    lanes[..., 0], lanes[..., 1] = np.split(by_output, 2, axis=-1)


def _pack_scaled(panels: Tensor) -> Tensor:
    """Lay out FP8 for `scaled_lanes`: by panel and group of inputs, scales and then weights."""
    count, _, groups = panels.shape
    packed = aligned_empty((count, groups, PANEL * panels.itemsize), np.uint8)
    packed[..., : 4 * PANEL].view(np.float32)[:] = np.ldexp(panels["scale"], 120).transpose(0, 2, 1)
    pairs = panels["values"].view(np.uint16).transpose(0, 2, 3, 1)
    lanes = packed[..., 4 * PANEL :].view(np.uint16).reshape(count, groups, -1, PANEL // 2, 2)
    _fill_lanes(lanes, pairs)
    return packed


def _padded(count: int) -> int:
    return count + -count % PANEL


def _pad(tensor: Tensor) -> Tensor:
    padding = np.zeros((-len(tensor) % PANEL, *tensor.shape[1:]), tensor.dtype)
    return np.concatenate([tensor, padding]) if len(padding) else tensor


def _floats(tensor: Tensor) -> Floats:
    return tensor.astype(np.float32)


def _rows(size: int, copies: int = 1) -> Floats:
    return aligned_empty((copies * MAX_BATCH_ROWS, size), np.float32)
