"""The layers in PyTorch, made batch-invariant by fixed shapes.

PyTorch picks its order of addition by a tensor's shape and the number of threads. So every
operation here runs on one thread, on a tile of 16 rows that is padded with zeros. Attention takes
the rows of one cache block at their own offsets, so its shape depends on the position alone.
Threads work on different tiles.
"""

import functools
import itertools
import platform
import re
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import asdict
from torch.nn import functional

from ringserve.backends.interface import Floats, ModelError
from ringserve.backends.llama.config import Config
from ringserve.backends.llama.engine import ALL_LAYERS, CHOICE, Cache, Head, Weights, thread_s
from ringserve.backends.llama.fp8 import widened
from ringserve.backends.llama.tensors import Layer, Mlp, Tensor
from ringserve.backends.memory import aligned_copy
from ringserve.rows import BLOCK_ROWS, Table
from ringserve.system import clock

TILE_ROWS = 16

Tensors = dict[str, torch.Tensor]


class TorchEngine:
    has_bf16 = False
    experts_s = 0.0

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
        self._layers = list(map(_share, layers))
        self._head = _share(head or {})
        self._parents = cache.parents
        self.stored: list[Floats] | None = []
        self._cache = [
            torch.from_numpy(layer).view(*layer.shape[:-1], BLOCK_ROWS, -1)
            for layer in cache.entries
        ]
        self._rotary = torch.from_numpy(rotary)
        self._pool = ThreadPoolExecutor(threads, initializer=torch.set_num_threads, initargs=(1,))
        self._pool_s = 0.0
        torch.set_num_threads(1)
        weights = [each for part in (*self._layers, self._head) for each in part.values()]
        for shape, weight in {each.shape[-2:]: each for each in weights if each.dim() > 1}.items():
            _check_place_in_tile(weight.view(-1, *shape)[0])

    @staticmethod
    def describe() -> str:
        # The BLAS picks its kernels by the processor's make and model, beyond its instruction set.
        model = re.findall(
            r"^(?:vendor_id|cpu family|model|CPU part)\s*: (.*)",
            Path("/proc/cpuinfo").read_text().partition("\n\n")[0],
            re.MULTILINE,
        )
        capability = torch.backends.cpu.get_cpu_capability()
        return f"torch {torch.__version__} on {platform.machine()} {capability} {' '.join(model)}"

    @staticmethod
    def arrange_layer(config: Config, layer: Layer) -> Weights:
        tensors = asdict(layer)
        for name, *matrices in zip(Mlp._fields, *tensors.pop("mlps"), strict=True):
            tensors[name] = matrices[0] if layer.router is None else np.stack(matrices)
        return _widen(tensors)

    @staticmethod
    def arrange_head(config: Config, head: Head) -> Weights:
        return _widen(asdict(head))

    def forward(self, table: Table, x: Floats, layers: slice = ALL_LAYERS) -> Floats:
        count = len(table)
        slots = torch.from_numpy(table["slot"].astype(np.int64))
        blocks = slots // BLOCK_ROWS
        offsets = slots % BLOCK_ROWS
        rotations = _tiles(self._rotary[table["position"].astype(np.int64)])
        groups = self._groups(table)
        heads = [self._config.num_attention_heads, *[self._config.num_key_value_heads] * 2]
        tiles = _tiles(torch.tensor(x))
        self.stored = []
        self.experts_s = 0
        for layer, cache in zip(self._layers[layers], self._cache[layers], strict=True):
            projected = self._map(functools.partial(self._project, layer), tiles, rotations)
            queries, keys, values = torch.split(torch.cat(projected)[:count], heads, dim=1)
            # Masking multiplies by zero, which would let an earlier owner's NaN through.
            cache[blocks[offsets == 0]] = 0
            cache[blocks, 0, :, offsets] = keys
            cache[blocks, 1, :, offsets] = values
            self.stored.append(torch.cat([keys, values], dim=1).flatten(1).numpy())
            attended = self._map(functools.partial(_attend, cache, queries), groups)
            mixed = _tiles(torch.cat(attended))
            tiles = self._map(functools.partial(_add_attention, layer), tiles, mixed)
            started = clock.now()
            tiles = self._map(functools.partial(self._add_mlp, layer), tiles)
            if "router" in layer:
                self.experts_s += clock.now() - started
        return torch.cat(tiles)[:count].numpy()

    def logits(self, x: Floats) -> Floats:
        def of_tile(tile: torch.Tensor) -> torch.Tensor:
            return functional.linear(self._norm(tile, self._head["norm"]), self._head["output"])

        return torch.cat(self._map(of_tile, _tiles(torch.tensor(x))))[: len(x)].numpy()

    def processor_s(self) -> float:
        return thread_s() + self._pool_s

    def _map(
        self, work: Callable[..., torch.Tensor], *parts: Iterable[object]
    ) -> list[torch.Tensor]:
        """Only the busiest thread's time counts. The sum of all would hide a stop."""
        ran_s: defaultdict[int, float] = defaultdict(float)

        def timed(*arguments: object) -> torch.Tensor:
            started = thread_s()
            result = work(*arguments)
            ran_s[threading.get_ident()] += thread_s() - started
            return result

        results = list(self._pool.map(timed, *parts))
        self._pool_s += max(ran_s.values(), default=0)
        return results

    def _groups(self, table: Table) -> list[tuple[slice, slice, torch.Tensor]]:
        """For each block's rows: their place in the batch and in the block, and their blocks."""
        groups = []
        start = 0
        for block, members in itertools.groupby((table["slot"] // BLOCK_ROWS).tolist()):
            count = len(list(members))
            depth, offset = divmod(int(table["position"][start]), BLOCK_ROWS)
            chain = [block]
            for _ in range(depth):
                chain.append(int(self._parents[chain[-1]]))
            rows = slice(start, start + count)
            within = slice(offset, offset + count)
            groups.append((rows, within, torch.tensor(chain[::-1])))
            start += count
        return groups

    def _project(self, layer: Tensors, x: torch.Tensor, rotations: torch.Tensor) -> torch.Tensor:
        config = self._config
        normed = self._norm(x, layer["attention_norm"])
        heads = functional.linear(normed, layer["qkv"], layer.get("qkv_bias"))
        heads = heads.view(TILE_ROWS, -1, config.head_dim)
        turned = heads[:, : -config.num_key_value_heads]
        if "head_norms" in layer:
            parts = torch.split(turned, [config.num_attention_heads, config.num_key_value_heads], 1)
            for part, weight in zip(parts, layer["head_norms"].chunk(2), strict=True):
                part[:] = self._norm(part, weight)
        low, high = turned.chunk(2, -1)
        cos, sin = rotations[:, None].chunk(2, -1)
        turned[:] = torch.cat([low * cos - high * sin, high * cos + low * sin], -1)
        return heads

    def _add_mlp(self, layer: Tensors, x: torch.Tensor) -> torch.Tensor:
        normed = self._norm(x, layer["mlp_norm"])
        matrices, experts = [layer[name] for name in Mlp._fields], self._config.experts
        if not (experts and "router" in layer):
            return x + _mlp(normed, *matrices)
        # The sort is stable so that a tie goes to the lower expert. `topk` promises no order.
        scores, ranked = functional.linear(normed, layer["router"]).sort(
            stable=True, descending=True
        )
        shares = (scores[:, : experts.per_row] if experts.normalised else scores).softmax(1)
        chosen, total = ranked[:, : experts.per_row], torch.zeros_like(x)
        for expert in np.unique(chosen.numpy()).tolist():
            rows, ranks = torch.where(chosen == expert)
            output = _mlp(normed, *(each[expert] for each in matrices))
            total[rows] += output[rows] * shares[rows, ranks, None]
        return x + total

    def _norm(self, x: torch.Tensor, weight: torch.Tensor) -> torch.Tensor:
        return functional.rms_norm(x, weight.shape, weight, self._config.rms_norm_eps)


def _add_attention(layer: Tensors, x: torch.Tensor, mixed: torch.Tensor) -> torch.Tensor:
    return x + functional.linear(mixed, layer["output"])


def _mlp(x: torch.Tensor, gate: torch.Tensor, up: torch.Tensor, down: torch.Tensor) -> torch.Tensor:
    inner = functional.silu(functional.linear(x, gate)) * functional.linear(x, up)
    return functional.linear(inner, down)


def _attend(
    cache: torch.Tensor, queries: torch.Tensor, group: tuple[slice, slice, torch.Tensor]
) -> torch.Tensor:
    rows, within, chain = group
    tile = queries.new_zeros(BLOCK_ROWS, *queries.shape[1:])
    tile[within] = queries[rows]
    keys, values = cache[chain].permute(1, 2, 0, 3, 4).flatten(2, 3)
    length = keys.shape[1]
    visible = torch.ones(BLOCK_ROWS, length, dtype=torch.bool).tril(length - BLOCK_ROWS)
    mixed = functional.scaled_dot_product_attention(
        tile.transpose(0, 1)[None], keys[None], values[None], visible, enable_gqa=True
    )
    return mixed[0].transpose(0, 1)[within].flatten(1)


def _tiles(x: torch.Tensor) -> list[torch.Tensor]:
    return [functional.pad(t, (0, 0, 0, TILE_ROWS - len(t))) for t in torch.split(x, TILE_ROWS)]


def _widen(tensors: dict[str, Tensor | None]) -> Weights:
    return {
        name: aligned_copy(widened(tensor), np.float32)
        for name, tensor in tensors.items()
        if tensor is not None
    }


def _share(weights: Weights) -> Tensors:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that they are read-only.
        return {name: torch.from_numpy(tensor) for name, tensor in weights.items()}


def _check_place_in_tile(weight: torch.Tensor) -> None:
    """Some BLAS kernels add a tile's last rows in another order, and nothing documents which."""
    product = functional.linear(weight[:1].repeat(TILE_ROWS, 1), weight).view(torch.int32)
    if not (product == product[0]).all():
        raise ModelError(
            f"PyTorch's matrix product is not batch-invariant on this host; unset {CHOICE}"
        )
