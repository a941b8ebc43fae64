"""Llama-family models behind the back-end interface."""

import os
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
from msgspec import UNSET, Meta, Struct
from msgspec.structs import replace

from ringserve.backends import folder as files
from ringserve.backends.features import RULES
from ringserve.backends.interface import (
    OUTLINE,
    Array,
    Backend,
    Layout,
    ModelError,
    Parts,
    Pin,
    Plane,
)
from ringserve.backends.llama import IN_BF16
from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.llama.config import Config, check_settings, parse_config
from ringserve.backends.llama.engine import (
    CHOICE,
    Head,
    cache_planes,
    engine_class,
    sums_of,
)
from ringserve.backends.llama.fingerprint import arithmetic
from ringserve.backends.llama.slice import LlamaSlice, part_of
from ringserve.backends.llama.tensors import FINAL_NORM, loaded_bytes
from ringserve.backends.memory import DeviceGb
from ringserve.backends.text.tokenizer import LlamaTokenizer, shared_tokenizer
from ringserve.backends.text.vocabulary import VOCABULARY_FILES, Vocabulary

DEFAULT_MAX_THREADS = 8
DEFAULT_CACHE_BYTES = 4 << 30
LOADED_BYTES_PER_S = 100e6


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    threads: Annotated[int, Meta(ge=1, le=256)] | None = None
    device_gb: DeviceGb | None = None
    precision: Literal["auto", "bfloat16", "float32"] = "auto"

    def applied(self, config: Config) -> Config:
        has_bf16 = engine_class().has_bf16
        if self.precision == "bfloat16" and not has_bf16:
            raise ModelError(f"this engine computes only in float32; unset {CHOICE}")
        wanted = config.bf16 if self.precision == "auto" else self.precision == "bfloat16"
        return replace(config, bf16=wanted and has_bf16)


class Llama(Backend):
    settings_table = "llama"

    def pin(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        chosen = self._settings(settings)
        checkpoint = Checkpoint(folder, None)
        config = chosen.applied(checkpoint.config)
        tokenizer = LlamaTokenizer(checkpoint)
        tokenizer.prove(folder)
        size = checkpoint.check(range(config.num_hidden_layers))
        pin = replace(
            _outline(config, checkpoint.digests),
            arithmetic=arithmetic(config),
            load_s=round(size / LOADED_BYTES_PER_S, 1),
            date=tokenizer.template.date if tokenizer.template else UNSET,
        )
        return self.sized(folder, pin, chosen.device_gb)

    def outline(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        path = folder / files.CONFIG
        data = files.read_bytes(path)
        written = files.parse_object(path, data)
        check_settings(path, written)
        chosen = self._settings(settings)
        config = chosen.applied(parse_config(path, written))
        pin = _outline(config, {files.CONFIG: files.digest(data)})
        return self.sized(folder, pin, chosen.device_gb)

    def parts(self, folder: Path, pin: Pin) -> Parts:
        return Checkpoint(folder, pin).parts()

    def layout(self, folder: Path, pin: Pin, layers: range) -> Layout:
        checkpoint = Checkpoint(folder, pin)
        weight_bytes = loaded_bytes(checkpoint.shapes(layers), checkpoint.is_bf16)
        planes = cache_planes(checkpoint.config, len(layers))
        return Layout(planes, weight_bytes, sum(planes))

    def check_device_name(self, device: str) -> None:
        if device not in ("", "cpu"):
            raise ModelError(f"the llama back end runs on the CPU, not on the device {device!r}")

    def verify(self, folder: Path, pin: Pin, layers: range) -> None:
        checkpoint = _open(folder, pin)
        if layers.stop == pin.layers:
            Vocabulary(checkpoint)
        checkpoint.check(layers)

    def read_weights(self, folder: Path, pin: Pin, layers: range) -> Iterator[tuple[str, Array]]:
        checkpoint = _open(folder, pin)
        shapes = checkpoint.shapes(layers)
        engine = engine_class()

        def tensor(name: str) -> Array:
            return checkpoint.tensor(name, shapes[name])

        def embedding() -> dict[str, Array]:
            rows = tensor(checkpoint.embedding_name)
            return {"embedding/rows": rows, "embedding/sums": sums_of(rows)}

        def head() -> dict[str, Array]:
            stored = Head(tensor(FINAL_NORM), tensor(checkpoint.output_name))
            arranged = engine.arrange_head(checkpoint.config, stored)
            return {f"head/{name}": array for name, array in arranged.items()}

        # These are kept with the tensors, so that a takeover or a restart reads no disk.
        for name in VOCABULARY_FILES if layers.stop == pin.layers else [files.CONFIG]:
            if data := checkpoint.file(name):
                yield f"file/{name}", np.frombuffer(data, np.uint8)
        with ThreadPoolExecutor(1) as beside:
            # These two are the largest tensors, so they are read while the layers are.
            ends = [beside.submit(embedding)] if layers.start == 0 else []
            ends += [beside.submit(head)] if layers.stop == pin.layers else []
            for layer in layers:
                arranged = engine.arrange_layer(checkpoint.config, checkpoint.layer(layer))
                yield from ((f"{layer}/{name}", array) for name, array in arranged.items())
                del arranged
            while ends:
                yield from ends.pop(0).result().items()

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
    ) -> LlamaSlice:
        self.check_device(device)
        cores = len(os.sched_getaffinity(0))
        threads = self._settings(settings).threads or min(cores, DEFAULT_MAX_THREADS)
        checkpoint = _open(folder, pin, part_of(weights, "file"))
        return LlamaSlice(checkpoint, layers, weights, cache, threads)

    def tokenizer(self, folder: Path, pin: Pin) -> LlamaTokenizer:
        return shared_tokenizer(Checkpoint(folder, pin), pin)

    def _settings(self, settings: Mapping[str, Any]) -> Settings:
        return files.convert(settings, Settings, f"the plan's [{self.settings_table}]")


def _outline(config: Config, digests: dict[str, str]) -> Pin:
    return Pin(
        backend=config.model_type,
        arithmetic=OUTLINE + IN_BF16 if config.bf16 else OUTLINE,
        layers=config.num_hidden_layers,
        row_bytes=4 * config.hidden_size,
        digests=digests,
        context_tokens=config.context_tokens,
        cache_rows=DEFAULT_CACHE_BYTES // (config.num_hidden_layers * _cache_bytes(config)),
        rules=RULES,
    )


def _open(folder: Path, pin: Pin, kept: Mapping[str, Array] = {}) -> Checkpoint:
    checkpoint = Checkpoint(folder, pin, kept)
    files.check_arithmetic(pin, arithmetic(checkpoint.config))
    return checkpoint


def _cache_bytes(config: Config) -> int:
    """The size of one row's key and value in one layer, in float32."""
    return 2 * 4 * config.key_size
