"""The stand-in behind the back-end interface, with its compute delay."""

import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, Struct

from ringserve.backends import folder as files
from ringserve.backends.interface import (
    Array,
    Backend,
    ByLayer,
    Charges,
    Layout,
    Numbers,
    Parts,
    Pin,
    Plane,
    Token,
)
from ringserve.backends.memory import DeviceGb
from ringserve.backends.stand_in._kernel import sleep_until as _sleep_until
from ringserve.backends.stand_in.layers import run_layers
from ringserve.backends.stand_in.tokens import StandInTokenizer, next_tokens
from ringserve.backends.stand_in.weights import (
    MAX_LAYERS,
    MODEL_TYPE,
    ROW_BYTES,
    Lanes,
    padding_digests,
    read_tensors,
    tensor_names,
)
from ringserve.rows import BLOCK_ROWS, Rows, Table

ARITHMETIC = "stand-in 1"
LAYER_BYTES = 2_900_000_000
CACHE_BYTES = 4096
"""What a large model's layer would take on a GPU for its weights, and for each cached row."""
START_S = 5.0
ATTACH_S = 0.2
CHECK_BYTES_PER_S = 1000e9
COPY_BYTES_PER_S = 25e9
RESIZE_BYTES_PER_S = 1000e9
YIELD_FROM_S = 0.006
"""A GPU would leave the core to the stage or agent that has just been woken on it. So does a step
whose fixed delay is this long, since it has time to spare."""

_Result = tuple[tuple[bytes, bytes], list[Token]]
"""One batch's `row_sums` and tokens."""


class Config(Struct, frozen=True):
    num_hidden_layers: Annotated[int, Meta(ge=1, le=MAX_LAYERS)]


class Delay(Struct, frozen=True, forbid_unknown_fields=True):
    batch_ms: Annotated[float, Meta(ge=0, le=60_000)] = 0
    row_us: Annotated[float, Meta(ge=0, le=60_000_000)] = 0
    read_ns: Annotated[float, Meta(ge=0, le=1_000_000)] = 0
    attend_ns: Annotated[float, Meta(ge=0, le=1_000_000)] = 0
    load_s: Annotated[float, Meta(ge=0, le=3600)] = 0
    device_gb: DeviceGb | None = None


class StandInSlice:
    def __init__(
        self, tensors: Lanes, layers: range, last: bool, cache: Plane, delay: Delay
    ) -> None:
        count = len(layers)
        self._embed = tensors[0] if layers.start == 0 else None
        self._weights = tensors[-count:]
        self._memory = cache.view(np.uint32)
        self._last = last
        self._delay = delay
        self._yields = count * delay.batch_ms / 1e3 >= YIELD_FROM_S
        self.owed_layers = count
        """How many layers the next `wait` is for."""
        self._attention_s = 0.0
        """What attention costs in each of them."""
        self.row_sums: list[tuple[bytes, bytes]] = []

    def attach(self, data: bytes) -> None:
        """The stand-in's tokenizer makes no samplers."""

    def relink(self, blocks: Numbers, parents: Numbers) -> None:
        """The stand-in's blocks hold no block numbers."""

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        self.owed_layers, self._attention_s = len(self._weights), self._attention_cost(batches)
        return self._finish([self._compute(*batch) for batch in batches])

    def run_by_layer(self, batches: Sequence[tuple[Table, Rows]]) -> ByLayer:
        """The delay goes layer by layer. The arithmetic is spread over it batch by batch, since a
        row passes all layers fastest while it is in the processor's cache."""
        layers, attention_s = len(self._weights), self._attention_cost(batches)
        results: list[_Result] = []
        for layer in range(layers):
            if layer:
                yield results
            while len(results) * layers < len(batches) * (layer + 1):
                results.append(self._compute(*batches[len(results)]))
            self.owed_layers, self._attention_s = 1, attention_s
        return self._finish(results)

    def _compute(self, table: Table, rows: Rows) -> _Result:
        if self._yields:
            os.sched_yield()
        sums = run_layers(table, rows, self._embed, self._weights, self._memory)
        return sums, next_tokens(table, rows) if self._last else []

    def _finish(self, results: list[_Result]) -> list[list[Token]]:
        self.row_sums = [sums for sums, _ in results]
        return [tokens for _, tokens in results]

    def _attention_cost(self, batches: Sequence[tuple[Table, Rows]]) -> float:
        if not (self._delay.read_ns or self._delay.attend_ns):
            return 0
        newest, positions = attention([table for table, _ in batches])
        return (newest * self._delay.read_ns + positions * self._delay.attend_ns) / 1e9

    def wait(self, started: float, rows: int, slowdown: float) -> None:
        layer_s = self._delay.batch_ms / 1e3 + rows * self._delay.row_us / 1e6 + self._attention_s
        _sleep_until(started + self.owed_layers * layer_s * slowdown)


class StandIn(Backend):
    settings_table = "stand_in"
    simulated = True

    def pin(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        delay = self._delay(settings)
        config = files.convert(files.read_config(folder), Config, str(folder / files.CONFIG))
        names = tensor_names(range(config.num_hidden_layers))
        tensors = read_tensors(folder, names)
        pin = Pin(
            backend=MODEL_TYPE,
            arithmetic=ARITHMETIC,
            layers=config.num_hidden_layers,
            row_bytes=ROW_BYTES,
            digests={n: files.digest(row.data) for n, row in zip(names, tensors, strict=True)}
            | padding_digests(folder, range(config.num_hidden_layers)),
            load_s=delay.load_s,
            can_slow=True,
        )
        return self.sized(folder, pin, delay.device_gb)

    def parts(self, folder: Path, pin: Pin) -> Parts:
        layers = {name: [int(name.partition(".")[2] or 0)] for name in pin.digests}
        return {files.WEIGHTS: layers}

    def check_device(self, device: str) -> None:
        """The stand-in plays any device."""

    def charges(self, settings: Mapping[str, Any]) -> Charges:
        load_s = self._delay(settings).load_s
        fixed = min(START_S, load_s), min(ATTACH_S, load_s)
        return Charges(load_s, *fixed, CHECK_BYTES_PER_S, COPY_BYTES_PER_S, RESIZE_BYTES_PER_S)

    def layer_cost(self, settings: Mapping[str, Any]) -> tuple[float, ...] | None:
        delay = self._delay(settings)
        if not (delay.batch_ms or delay.row_us):
            return None
        return (
            delay.batch_ms / 1e3,
            delay.row_us / 1e6,
            0,
            delay.read_ns / 1e9,
            delay.attend_ns / 1e9,
        )

    def verify(self, folder: Path, pin: Pin, layers: range) -> None:
        _read_pinned(folder, pin, layers)

    def layout(self, folder: Path, pin: Pin, layers: range) -> Layout:
        count = len(layers)
        return Layout((4 * count,), count * LAYER_BYTES, count * BLOCK_ROWS * CACHE_BYTES)

    def read_weights(self, folder: Path, pin: Pin, layers: range) -> Iterable[tuple[str, Array]]:
        return [("tensors", _read_pinned(folder, pin, layers))]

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
    ) -> StandInSlice:
        last = layers.stop == pin.layers
        return StandInSlice(weights["tensors"], layers, last, cache[0], self._delay(settings))

    def tokenizer(self, folder: Path, pin: Pin) -> StandInTokenizer:
        return StandInTokenizer()

    def _delay(self, settings: Mapping[str, Any]) -> Delay:
        return files.convert(settings, Delay, f"the plan's [{self.settings_table}]")


def _read_pinned(folder: Path, pin: Pin, layers: range) -> Lanes:
    files.check_arithmetic(pin, ARITHMETIC)
    names = tensor_names(layers)
    tensors = read_tensors(folder, names)
    for name, row in zip(names, tensors, strict=True):
        files.check_digest(pin, folder / files.WEIGHTS, name, files.digest(row.data))
    padded = [layer for layer in layers if f"padding.{layer}" in pin.digests]
    found = padding_digests(folder, padded) if padded else {}
    for name in (f"padding.{layer}" for layer in padded):
        files.check_digest(pin, folder / files.WEIGHTS, name, found.get(name, "none"))
    return tensors


def attention(tables: Sequence[Table]) -> tuple[int, int]:
    """The sum of each sequence's newest position in a step, and that of all rows' positions."""
    newest: dict[int, int] = {}
    total = 0
    for table in tables:
        positions = table["position"].tolist()
        newest.update(zip(table["session"].tolist(), positions, strict=True))
        total += sum(positions)
    return sum(newest.values()), total
