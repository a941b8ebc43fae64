"""A Hugging Face model folder: its small files, and the tensors that each slice needs.

- Every file and tensor that is read goes into the pin, or is checked against it. An optional file
  that the pin lacks is not read. So no host can answer from other bytes.
- Pinning refuses a folder that could be read in two ways, and weights that cannot be a model's.
  Both would otherwise load without a fault, and then give wrong answers.
"""

import functools
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import ml_dtypes  # noqa: F401  (teaches numpy bfloat16)
import numpy as np
import numpy.typing as npt
from msgspec import Struct

from ringserve.backends import folder as files
from ringserve.backends.folder import INDEX, WEIGHTS, is_present
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.llama.config import (
    GENERATION_SETTINGS,
    Config,
    check_settings,
    parse_config,
)
from ringserve.backends.text.files import GENERATION_CONFIG, TOKENIZER

ADAPTER = "adapter_config.json"

EMBEDDING = "model.embed_tokens.weight"
FINAL_NORM = "model.norm.weight"
OUTPUT = "lm_head.weight"

Tensor = npt.NDArray[Any]
Shapes = dict[str, tuple[int, ...]]


def layer_shapes(config: Config) -> Shapes:
    hidden = config.hidden_size
    inner = config.intermediate_size
    shapes: Shapes = {
        "input_layernorm.weight": (hidden,),
        "self_attn.o_proj.weight": (hidden, config.query_size),
        "post_attention_layernorm.weight": (hidden,),
        "mlp.gate_proj.weight": (inner, hidden),
        "mlp.up_proj.weight": (inner, hidden),
        "mlp.down_proj.weight": (hidden, inner),
    }
    for part, size in {"q": config.query_size, "k": config.key_size, "v": config.key_size}.items():
        shapes[f"self_attn.{part}_proj.weight"] = (size, hidden)
        if config.model_type == "qwen2":
            shapes[f"self_attn.{part}_proj.bias"] = (size,)
        if config.model_type == "qwen3" and part != "v":
            shapes[f"self_attn.{part}_norm.weight"] = (config.head_dim,)
    return shapes


def slice_shapes(config: Config, layers: range, embedding: str, output: str) -> Shapes:
    """The tensors that a slice of these layers needs."""
    shapes = {
        f"model.layers.{layer}.{name}": shape
        for layer in layers
        for name, shape in layer_shapes(config).items()
    }
    if layers.start == 0:
        shapes[embedding] = (config.vocab_size, config.hidden_size)
    if layers.stop == config.num_hidden_layers:
        shapes[FINAL_NORM] = (config.hidden_size,)
        shapes[output] = (config.vocab_size, config.hidden_size)
    return shapes


class Layer(Struct, frozen=True):
    """One layer's tensors as they are stored, with queries, keys and values as one product."""

    attention_norm: Tensor
    qkv: Tensor
    qkv_bias: Tensor | None
    head_norms: Tensor | None
    """The weights that norm each query, and then those that norm each key."""
    output: Tensor
    mlp_norm: Tensor
    gate: Tensor
    up: Tensor
    down: Tensor


class Checkpoint:
    """Reads a folder. With a pin it checks each copy that it makes; without, it notes digests."""

    def __init__(self, folder: Path, pin: Pin | None, kept: Mapping[str, Tensor] = {}) -> None:
        """`kept` has the bytes of files that need not be read again."""
        self.folder = folder
        self.pin = pin
        if pin:
            files.check_rules(pin)
        self._kept = kept
        self.digests: dict[str, str] = {}
        written = self.object(files.CONFIG)
        if pin is None:
            check_settings(folder / files.CONFIG, written)
        self.config = parse_config(folder / files.CONFIG, written)
        stored = set(pin.digests) if pin else self._survey()
        tied = self.config.tie_word_embeddings
        self.embedding_name = (
            OUTPUT if tied and stored & {EMBEDDING, OUTPUT} == {OUTPUT} else EMBEDDING
        )
        # A stored output head wins over `tie_word_embeddings`, as it does in `transformers`.
        self.output_name = EMBEDDING if tied and OUTPUT not in stored else OUTPUT

    def file(self, name: str) -> bytes | None:
        """Return a file's bytes, or None for an optional file that the model lacks."""
        path = self.folder / name
        present = name in self.pin.digests if self.pin else is_present(path)
        if not present and name != files.CONFIG:
            return None
        data = self._kept[name].tobytes() if name in self._kept else files.read_bytes(path)
        self._account(path, name, files.digest(data))
        return data

    def object(self, name: str) -> dict[str, Any]:
        data = self.file(name)
        return {} if data is None else files.parse_object(self.folder / name, data)

    def shapes(self, layers: range) -> Shapes:
        return slice_shapes(self.config, layers, self.embedding_name, self.output_name)

    def tensor(self, name: str, shape: tuple[int, ...]) -> Tensor:
        path = self._path_of(name)
        with files.open_tensors(path, "numpy") as file:
            stored = _stored_name(file, name)
            described = file.get_slice(stored)
            kind = described.get_dtype()
            found = tuple(described.get_shape())
            if kind not in ("BF16", "F16", "F32") or found != shape:
                raise ModelError(
                    f"tensor {name} in {path} is {kind} of shape {found}, "
                    f"not BF16, F16 or F32 of shape {shape}"
                )
            tensor: Tensor = file.get_tensor(stored)
        if self.pin is None:
            _check_sound(path, name, tensor)
        self._account(path, name, files.digest(kind.encode(), tensor.view(np.uint8).data))
        return tensor

    def loaded_bytes(self, name: str) -> int:
        """The size of one of a tensor's numbers in the native engine, which widens all but BF16."""
        with files.open_tensors(self._path_of(name), "numpy") as file:
            return 2 if file.get_slice(_stored_name(file, name)).get_dtype() == "BF16" else 4

    def parts(self) -> dict[str, dict[str, list[int]]]:
        assert self.pin
        parts: dict[str, dict[str, list[int]]] = {}
        small = set(self.pin.digests)
        for layer in range(self.pin.layers):
            for name in self.shapes(range(layer, layer + 1)):
                small.discard(name)
                with files.open_tensors(self._path_of(name), "numpy") as file:
                    stored = _stored_name(file, name)
                shard = parts.setdefault(os.path.normpath(self._shards.get(name, WEIGHTS)), {})
                shard.setdefault(stored, []).append(layer)
        return parts | {name: {} for name in small | ({INDEX} if self._shards else set())}

    def layer(self, index: int) -> Layer:
        return join_layer(
            {
                name: self.tensor(f"model.layers.{index}.{name}", shape)
                for name, shape in layer_shapes(self.config).items()
            }
        )

    @functools.cached_property
    def _shards(self) -> dict[str, str]:
        """Each tensor's file. An index that has outlived all its shards counts for nothing."""
        shards = {_whole_name(name): file for name, file in files.read_index(self.folder).items()}
        present = any(is_present(self.folder / shard) for shard in set(shards.values()))
        return shards if present or not is_present(self.folder / WEIGHTS) else {}

    def _path_of(self, tensor: str) -> Path:
        return self.folder / self._shards.get(tensor, WEIGHTS)

    def _survey(self) -> set[str]:
        """Check what can be checked without reading a weight, and return the tensors' names."""
        folder = self.folder
        if (folder / ADAPTER).exists():
            raise ModelError(f"{folder / ADAPTER}: adapters are not supported; merge it first")
        generation = self.object(GENERATION_CONFIG)
        files.refuse_unknown(folder / GENERATION_CONFIG, generation, GENERATION_SETTINGS)
        if not (self._shards or is_present(folder / WEIGHTS)):
            raise ModelError(f"{folder}: {files.lack_of_weights(p.name for p in folder.glob('*'))}")
        if not is_present(folder / TOKENIZER):
            raise ModelError(
                f"{folder} has no {TOKENIZER}; `AutoTokenizer.save_pretrained` in transformers "
                "writes one from tokenizer.model, or from vocab.json and merges.txt"
            )
        shards = set(self._shards.values()) or {WEIGHTS}
        stored: set[str] = set()
        for shard in sorted(shards):
            with files.open_tensors(folder / shard, "numpy") as file:
                for name in map(_whole_name, file.keys()):
                    if self._path_of(name) != folder / shard:
                        raise ModelError(f"{folder / shard} holds {name}, against {INDEX}")
                    stored.add(name)
        if shards != {WEIGHTS} and is_present(folder / WEIGHTS) and not self._is_copy(stored):
            raise ModelError(
                f"{folder} has both {WEIGHTS} and the shards that {INDEX} lists, and they differ; "
                "remove the ones that are out of date"
            )
        used = slice_shapes(self.config, range(self.config.num_hidden_layers), EMBEDDING, OUTPUT)
        for name in sorted(stored - used.keys()):
            if name.startswith("model.layers.") and not name.endswith("inv_freq"):
                raise ModelError(f"{folder} holds {name}, for which {files.CONFIG} has no place")
        if self.config.tie_word_embeddings and {EMBEDDING, OUTPUT} <= stored:
            embedding = self.tensor(EMBEDDING, used[EMBEDDING])
            if np.array_equal(embedding, self.tensor(OUTPUT, used[OUTPUT])):
                stored.remove(OUTPUT)
                del self.digests[OUTPUT]
        return stored

    def _is_copy(self, names: set[str]) -> bool:
        """Whether the single file holds just what the shards do."""

        def read(path: Path, name: str) -> bytes:
            with files.open_tensors(path, "numpy") as file:
                return bytes(file.get_tensor(_stored_name(file, name)).tobytes())

        single = self.folder / WEIGHTS
        with files.open_tensors(single, "numpy") as file:
            held = set(map(_whole_name, file.keys()))
        return held == names and all(read(single, n) == read(self._path_of(n), n) for n in names)

    def _account(self, path: Path, name: str, digest: str) -> None:
        if self.pin:
            # Safeguard: the digest check (backends llama checkpoint)
            files.check_digest(self.pin, path, name, digest)
        self.digests[name] = digest


def _whole_name(stored: str) -> str:
    """A model that was saved without its output head has no `model.` before its tensors' names."""
    return f"model.{stored}" if stored.startswith(("embed_tokens.", "layers.", "norm.")) else stored


def _stored_name(file: Any, name: str) -> str:
    bare = name.removeprefix("model.")
    stored = file.keys()
    return bare if bare in stored and name not in stored else name


def _check_sound(path: Path, name: str, tensor: Tensor) -> None:
    if not np.isfinite(tensor).all():
        raise ModelError(f"tensor {name} in {path} holds NaN or infinity")
    # Trained models do have projections of zeros. A file with a hole in it zeroes these too.
    if "_proj." not in name and not tensor.any():
        raise ModelError(f"tensor {name} in {path} is all zeros")


def join_layer(tensors: dict[str, Tensor]) -> Layer:
    def joined(pattern: str, parts: str) -> Tensor:
        return np.concatenate([tensors[f"self_attn.{part}_{pattern}"] for part in parts])

    return Layer(
        attention_norm=tensors["input_layernorm.weight"],
        qkv=joined("proj.weight", "qkv"),
        qkv_bias=joined("proj.bias", "qkv") if "self_attn.q_proj.bias" in tensors else None,
        head_norms=joined("norm.weight", "qk") if "self_attn.q_norm.weight" in tensors else None,
        output=tensors["self_attn.o_proj.weight"],
        mlp_norm=tensors["post_attention_layernorm.weight"],
        gate=tensors["mlp.gate_proj.weight"],
        up=tensors["mlp.up_proj.weight"],
        down=tensors["mlp.down_proj.weight"],
    )
