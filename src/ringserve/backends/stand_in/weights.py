"""The stand-in's model folder."""

import hashlib
import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import numpy.typing as npt
import safetensors.numpy

from ringserve.backends.folder import CONFIG, WEIGHTS, open_tensors
from ringserve.backends.interface import ModelError
from ringserve.backends.memory import aligned_empty

MODEL_TYPE = "stand-in"
LANES = 4096
ROW_BYTES = 4 * LANES
MAX_LAYERS = 65_536

Lanes = npt.NDArray[np.uint32]


def tensor_names(layers: range) -> list[str]:
    """The tensors that a slice of these layers needs."""
    return ["embed"] * (layers.start == 0) + [f"layers.{layer}" for layer in layers]


def write_model(folder: Path, layers: int, seed: int) -> None:
    if not 1 <= layers <= MAX_LAYERS:
        raise ModelError(f"a stand-in model has 1 to {MAX_LAYERS} layers, not {layers}")
    tensors = {name: _tensor(seed, name) for name in tensor_names(range(layers))}
    config = {"model_type": MODEL_TYPE, "num_hidden_layers": layers}
    try:
        folder.mkdir(parents=True, exist_ok=True)
        _replace(folder / WEIGHTS, safetensors.numpy.save(tensors))
        _replace(folder / CONFIG, json.dumps(config).encode() + b"\n")
    except OSError as error:
        raise ModelError(f"cannot write a model in {folder}: {error.strerror}") from error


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


def _replace(path: Path, data: bytes) -> None:
    # A stage that is reading the old file must not see it shrink.
    partial = path.with_suffix(".partial")
    partial.write_bytes(data)
    partial.replace(path)
