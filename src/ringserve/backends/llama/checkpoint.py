"""A Hugging Face model folder: its small files, and the tensors that each slice needs."""

from pathlib import Path
from typing import Any

import ml_dtypes  # noqa: F401  (teaches numpy bfloat16)
import numpy as np
import numpy.typing as npt
from msgspec import Struct

from ringserve.backends import folder as files
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.llama.config import Config, parse_config

INDEX = "model.safetensors.index.json"
TOKENIZER = "tokenizer.json"
TOKENIZER_CONFIG = "tokenizer_config.json"
SPECIAL_TOKENS = "special_tokens_map.json"
GENERATION_CONFIG = "generation_config.json"
CHAT_TEMPLATE = "chat_template.jinja"
OPTIONAL_FILES = (TOKENIZER_CONFIG, SPECIAL_TOKENS, GENERATION_CONFIG, CHAT_TEMPLATE)

EMBEDDING = "model.embed_tokens.weight"
FINAL_NORM = "model.norm.weight"

Tensor = npt.NDArray[Any]
Shapes = dict[str, tuple[int, ...]]


class _Index(Struct):
    weight_map: dict[str, str]


def layer_shapes(config: Config) -> Shapes:
    hidden, inner = config.hidden_size, config.intermediate_size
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
    return shapes


class Layer(Struct, frozen=True):
    """One layer's tensors as they are stored, with queries, keys and values as one product."""

    attention_norm: Tensor
    qkv: Tensor
    qkv_bias: Tensor | None
    output: Tensor
    mlp_norm: Tensor
    gate: Tensor
    up: Tensor
    down: Tensor


class Checkpoint:
    """Reads a folder. With a pin it checks each copy that it makes; without, it notes digests."""

    def __init__(self, folder: Path, pin: Pin | None) -> None:
        self.folder = folder
        self.digests: dict[str, str] = {}
        self._pin = pin
        self._shards: dict[str, str] | None = None
        self.config = parse_config(folder / files.CONFIG, self.object(files.CONFIG))

    def file(self, name: str) -> bytes | None:
        path = self.folder / name
        present = name in self._pin.digests if self._pin else path.exists()
        if name in OPTIONAL_FILES and not present:
            return None
        data = files.read_bytes(path)
        self._account(path, name, files.digest(data))
        return data

    def object(self, name: str) -> dict[str, Any]:
        data = self.file(name)
        return {} if data is None else files.parse_object(self.folder / name, data)

    @property
    def head_name(self) -> str:
        return EMBEDDING if self.config.tie_word_embeddings else "lm_head.weight"

    def shapes(self, layers: range) -> Shapes:
        """The tensors that a slice of these layers needs."""
        config = self.config
        shapes = {
            f"model.layers.{layer}.{name}": shape
            for layer in layers
            for name, shape in layer_shapes(config).items()
        }
        if layers.start == 0:
            shapes[EMBEDDING] = (config.vocab_size, config.hidden_size)
        if layers.stop == config.num_hidden_layers:
            shapes[FINAL_NORM] = (config.hidden_size,)
            shapes[self.head_name] = (config.vocab_size, config.hidden_size)
        return shapes

    def tensor(self, name: str, shape: tuple[int, ...]) -> Tensor:
        path = self._path_of(name)
        with files.open_tensors(path, "numpy") as file:
            described = file.get_slice(name)
            kind, found = described.get_dtype(), tuple(described.get_shape())
            if kind not in ("BF16", "F16", "F32") or found != shape:
                raise ModelError(
                    f"tensor {name} in {path} is {kind} of shape {found}, "
                    f"not BF16, F16 or F32 of shape {shape}"
                )
            tensor: Tensor = file.get_tensor(name)
        self._account(path, name, files.digest(kind.encode(), tensor.view(np.uint8).data))
        return tensor

    def layer(self, index: int) -> Layer:
        return join_layer(
            {
                name: self.tensor(f"model.layers.{index}.{name}", shape)
                for name, shape in layer_shapes(self.config).items()
            }
        )

    def _path_of(self, tensor: str) -> Path:
        if self._shards is None:
            self._shards = {}
            if (path := self.folder / INDEX).exists():
                index = files.parse_object(path, files.read_bytes(path))
                self._shards = files.convert(index, _Index, str(path)).weight_map
        return self.folder / self._shards.get(tensor, files.WEIGHTS)

    def _account(self, path: Path, name: str, digest: str) -> None:
        if self._pin:
            # Safeguard: the digest check (backends llama checkpoint)
            files.check_digest(self._pin, path, name, digest)
        self.digests[name] = digest


def join_layer(tensors: dict[str, Tensor]) -> Layer:
    def qkv(kind: str) -> Tensor:
        return np.concatenate([tensors[f"self_attn.{part}_proj.{kind}"] for part in "qkv"])

    return Layer(
        attention_norm=tensors["input_layernorm.weight"],
        qkv=qkv("weight"),
        qkv_bias=qkv("bias") if "self_attn.q_proj.bias" in tensors else None,
        output=tensors["self_attn.o_proj.weight"],
        mlp_norm=tensors["post_attention_layernorm.weight"],
        gate=tensors["mlp.gate_proj.weight"],
        up=tensors["mlp.up_proj.weight"],
        down=tensors["mlp.down_proj.weight"],
    )
