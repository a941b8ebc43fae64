"""Llama-family models behind the back-end interface."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, Struct

from ringserve.backends import folder as files
from ringserve.backends.interface import ModelError, Pin, Token
from ringserve.backends.llama.checkpoint import EMBEDDING, FINAL_NORM, Checkpoint
from ringserve.backends.llama.config import Floats, rotary_table
from ringserve.backends.llama.engine import Cache, Head, engine_class
from ringserve.backends.llama.fingerprint import arithmetic
from ringserve.backends.llama.sampling import pick
from ringserve.backends.llama.tokenizer import LlamaTokenizer
from ringserve.rows import MAX_BATCH_ROWS, MAY_END, SAMPLE, Rows, Table

DEFAULT_MAX_THREADS = 8
DEFAULT_CACHE_BYTES = 4 << 30
LOADED_BYTES_PER_S = 100e6


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    threads: Annotated[int, Meta(ge=1, le=256)] | None = None


class LlamaSlice:
    def __init__(self, checkpoint: Checkpoint, layers: range, blocks: int, threads: int) -> None:
        config, shapes = checkpoint.config, checkpoint.shapes(layers)
        self._embedding = None
        if layers.start == 0:
            self._embedding = checkpoint.tensor(EMBEDDING, shapes[EMBEDDING])
        head = None
        if layers.stop == config.num_hidden_layers:
            head = Head(
                *(checkpoint.tensor(n, shapes[n]) for n in (FINAL_NORM, checkpoint.head_name))
            )
            tokenizer = LlamaTokenizer(checkpoint)
            self._texts, self._end_tokens = tokenizer.texts(), tokenizer.end_tokens()
        self._last = head is not None
        self._cache = Cache(config, len(layers), blocks)
        self._engine = engine_class()(
            config, map(checkpoint.layer, layers), head, self._cache, rotary_table(config), threads
        )

    def attach(self, data: bytes) -> None:
        pass

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        # Joined batches share one pass over the weights, which is most of a small batch's cost.
        table = np.concatenate([table for table, _ in batches])
        if self._embedding is None:
            x = np.concatenate([rows.view(np.float32) for _, rows in batches])
        else:
            x = self._embedding[table["token"]].astype(np.float32)
        tokens: list[Token] = []
        for start in range(0, len(table), MAX_BATCH_ROWS):
            part = slice(start, start + MAX_BATCH_ROWS)
            self._cache.link(table[part])
            x[part] = self._engine.forward(table[part], x[part])
            if self._last:
                tokens += self._sample(table[part], x[part])
        results = []
        for entries, rows in batches:
            rows.view(np.float32)[:], x = x[: len(rows)], x[len(rows) :]
            count = np.count_nonzero(entries["flags"] & SAMPLE)
            results.append(tokens[:count])
            del tokens[:count]
        return results

    def wait(self, started: float, rows: int, slowdown: float) -> None:
        pass

    def logits(self, x: Floats) -> Floats:
        return self._engine.logits(x)

    def _sample(self, table: Table, x: Floats) -> list[Token]:
        chosen = np.flatnonzero(table["flags"] & SAMPLE)
        if not len(chosen):
            return []
        tokens = []
        entries = table[["flags", "temperature", "top_p", "seed", "position"]][chosen].tolist()
        for logits, (flags, *options) in zip(self.logits(x[chosen]), entries, strict=True):
            if not flags & MAY_END:
                logits[self._end_tokens] = -np.inf
            token = pick(logits, *options)
            ends = bool(flags & MAY_END) and token in self._end_tokens
            tokens.append((token, self._texts[token], ends))
        return tokens


class Llama:
    settings_table = "llama"

    def pin(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        self._settings(settings)
        checkpoint = Checkpoint(folder, None)
        config = checkpoint.config
        size = _read_all(checkpoint, range(config.num_hidden_layers))
        return Pin(
            backend=config.model_type,
            arithmetic=arithmetic(config),
            layers=config.num_hidden_layers,
            row_bytes=4 * config.hidden_size,
            digests=checkpoint.digests,
            context_tokens=config.context_tokens,
            load_s=round(size / LOADED_BYTES_PER_S, 1),
            cache_rows=DEFAULT_CACHE_BYTES // (config.num_hidden_layers * 2 * 4 * config.key_size),
        )

    def check_device(self, device: str) -> None:
        if device not in ("", "cpu"):
            raise ModelError(f"the llama back end runs on the CPU, not on the device {device!r}")

    def verify(self, folder: Path, pin: Pin, layers: range) -> None:
        _read_all(_open(folder, pin), layers)

    def load(
        self,
        folder: Path,
        pin: Pin,
        layers: range,
        *,
        blocks: int,
        device: str,
        settings: Mapping[str, Any],
    ) -> LlamaSlice:
        self.check_device(device)
        cores = len(os.sched_getaffinity(0))
        threads = self._settings(settings).threads or min(cores, DEFAULT_MAX_THREADS)
        return LlamaSlice(_open(folder, pin), layers, blocks, threads)

    def tokenizer(self, folder: Path, pin: Pin) -> LlamaTokenizer:
        return LlamaTokenizer(Checkpoint(folder, pin))

    def _settings(self, settings: Mapping[str, Any]) -> Settings:
        return files.convert(settings, Settings, f"the plan's [{self.settings_table}]")


def _open(folder: Path, pin: Pin) -> Checkpoint:
    checkpoint = Checkpoint(folder, pin)
    # Safeguard: the arithmetic check (backends llama backend)
    files.check_arithmetic(pin, arithmetic(checkpoint.config))
    return checkpoint


def _read_all(checkpoint: Checkpoint, layers: range) -> int:
    """Read all that a slice would, keep none of it, and return the size of its tensors."""
    if layers.stop == checkpoint.config.num_hidden_layers:
        tokenizer = LlamaTokenizer(checkpoint)
        tokenizer.texts()
        tokenizer.end_tokens()
    return sum(checkpoint.tensor(*item).nbytes for item in checkpoint.shapes(layers).items())
