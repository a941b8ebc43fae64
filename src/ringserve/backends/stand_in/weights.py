"""The stand-in's model folder."""

import hashlib
import json
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
import numpy.typing as npt

from ringserve.backends.folder import CONFIG, WEIGHTS, digest, open_tensors
from ringserve.backends.interface import ModelError
from ringserve.backends.memory import aligned_empty
from ringserve.system.files import sync_folder

MODEL_TYPE = "stand-in"
LANES = 4096
ROW_BYTES = 4 * LANES
MAX_LAYERS = 65_536
MAX_LAYER_MB = 100_000
_WRITE_BYTES = 16 << 20

Lanes = npt.NDArray[np.uint32]


def tensor_names(layers: range) -> list[str]:
    """The tensors that a slice of these layers needs."""
    return ["embed"] * (layers.start == 0) + [f"layers.{layer}" for layer in layers]


def write_model(folder: Path, layers: int, seed: int, layer_mb: float = 0) -> None:
    """With `layer_mb`, each layer also gets that much padding, which changes no answer."""
    if not 1 <= layers <= MAX_LAYERS:
        raise ModelError(f"a stand-in model has 1 to {MAX_LAYERS} layers, not {layers}")
    if not 0 <= layer_mb <= MAX_LAYER_MB:
        raise ModelError(f"a layer's padding is 0 to {MAX_LAYER_MB:,} MB, not {layer_mb:g}")
    config = {"model_type": MODEL_TYPE, "num_hidden_layers": layers}
    try:
        above_new = [each.parent for each in (folder, *folder.parents) if not each.exists()]
        folder.mkdir(parents=True, exist_ok=True)
        _replace(folder / WEIGHTS, _safetensors(layers, seed, round(layer_mb * 1e6)))
        _replace(folder / CONFIG, [json.dumps(config).encode(), b"\n"])
        for each in folder, *above_new:
            sync_folder(each)
    except OSError as error:
        raise ModelError(f"cannot write a model in {folder}: {error.strerror}") from error


def _safetensors(layers: int, seed: int, padding: int) -> Iterator[bytes]:
    """The file in parts, since the library writes only what it has wholly in memory."""
    rows = tensor_names(range(layers))
    pads = [f"padding.{layer}" for layer in range(layers) if padding]
    header, end = {}, 0
    for names, kind, count, size in (rows, "U32", LANES, ROW_BYTES), (pads, "U8", padding, padding):
        for name in names:
            header[name] = {"dtype": kind, "shape": [count], "data_offsets": [end, end + size]}
            end += size
    text = json.dumps(header, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    yield len(text).to_bytes(8, "little") + text
    yield from (_tensor(seed, name).tobytes() for name in rows)
    for name in pads:
        bits = np.random.PCG64(_tensor(seed, name)[:8])
        for start in range(0, padding, _WRITE_BYTES):
            size = min(_WRITE_BYTES, padding - start)
            yield bits.random_raw(-(-size // 8)).tobytes()[:size]


def padding_digests(folder: Path, layers: Iterable[int]) -> dict[str, str]:
    """Of those layers that have padding in this folder."""
    with open_tensors(folder / WEIGHTS, "numpy") as file:
        stored = set(file.keys())
        names = [name for layer in layers if (name := f"padding.{layer}") in stored]
        return {name: digest(file.get_tensor(name).data) for name in names}


def read_tensors(folder: Path, names: Sequence[str]) -> Lanes:
    """Return a private copy of the named tensors, one a row."""
    path = folder / WEIGHTS
    tensors = aligned_empty((len(names), LANES), np.uint32)
    with open_tensors(path, "numpy") as file:
        for row, name in zip(tensors, names, strict=True):
            kind = file.get_slice(name).get_dtype()
            if kind != "U32" or (tensor := file.get_tensor(name)).size != LANES:
                raise ModelError(f"tensor {name} in {path} is not {LANES} unsigned 32-bit lanes")
            row[:] = tensor.ravel()
    return tensors


def _tensor(seed: int, name: str) -> Lanes:
    data = hashlib.shake_256(f"stand-in/{seed}/{name}".encode()).digest(ROW_BYTES)
    return np.frombuffer(data, np.uint32) | np.uint32(1)


def _replace(path: Path, parts: Iterable[bytes]) -> None:
    # A stage that is reading the old file must not see it shrink.
    partial = path.with_suffix(".partial")
    with partial.open("wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(path)
