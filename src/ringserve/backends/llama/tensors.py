"""The tensors that a configuration calls for: their names and shapes, and how a layer has them."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from ringserve.backends.interface import Array, ModelError
from ringserve.backends.llama.config import Config
from ringserve.backends.llama.fp8 import SCALE, with_scales

EMBEDDING = "model.embed_tokens.weight"
FINAL_NORM = "model.norm.weight"
OUTPUT = "lm_head.weight"
_QKV = "self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"

Tensor = Array
Shapes = dict[str, tuple[int, ...]]


class Mlp(NamedTuple):
    gate: Tensor
    up: Tensor
    down: Tensor


class Layer(Struct, frozen=True):
    """One layer's tensors as they are stored, with queries, keys and values as one product."""

    attention_norm: Tensor
    qkv: Tensor
    qkv_bias: Tensor | None
    head_norms: Tensor | None
    """The weights that norm each query, and then those that norm each key."""
    output: Tensor
    mlp_norm: Tensor
    router: Tensor | None
    mlps: list[Mlp]
    """The experts, or the one MLP of a layer that has no router."""


def _mlp_modules(config: Config, layer: int) -> tuple[str | None, list[list[str]]]:
    """Name a layer's router, and each MLP's three projections."""
    mixture, experts = config.family.mixture, config.experts
    if not (mixture and experts and experts.are_in(layer)):
        return None, [["mlp.gate_proj", "mlp.up_proj", "mlp.down_proj"]]
    return f"{mixture.module}.gate", [
        [f"{mixture.module}.experts.{expert}.{matrix}" for matrix in mixture.matrices]
        for expert in range(experts.count)
    ]


def layer_shapes(config: Config, layer: int) -> Shapes:
    prefix, hidden, inner = f"model.layers.{layer}.", config.hidden_size, config.intermediate_size
    shapes: Shapes = {"input_layernorm.weight": (hidden,)}

    def add_joined(projections: Shapes) -> None:
        """Add projections that the engines keep in one array."""
        scaled: dict[bool, str] = {}
        for module, shape in projections.items():
            shapes[f"{module}.weight"] = shape
            if scales := config.fp8 and config.fp8.scale_shape(prefix + module, shape):
                shapes[f"{module}.weight{SCALE}"] = scales
            scaled[bool(scales)] = prefix + module
        if len(scaled) > 1:
            raise ModelError(f"{scaled[True]} is in FP8, so {scaled[False]} must be too")

    add_joined({"self_attn.o_proj": (hidden, config.query_size)})
    shapes["post_attention_layernorm.weight"] = (hidden,)
    router, mlps = _mlp_modules(config, layer)
    if router and config.experts:
        shapes[f"{router}.weight"] = config.experts.count, hidden
        inner = config.experts.intermediate_size
    add_joined({module: (inner, hidden) for gate, up, _ in mlps for module in (gate, up)})
    add_joined({down: (hidden, inner) for _, _, down in mlps})
    for part, size in {"q": config.query_size, "k": config.key_size, "v": config.key_size}.items():
        shapes[f"self_attn.{part}_proj.weight"] = (size, hidden)
        if config.family.qkv_bias:
            shapes[f"self_attn.{part}_proj.bias"] = (size,)
        if config.family.head_norms and part != "v":
            shapes[f"self_attn.{part}_norm.weight"] = (config.head_dim,)
    add_joined({module: shapes[f"{module}.weight"] for module in _QKV})
    return {prefix + name: shape for name, shape in shapes.items()}


def slice_shapes(config: Config, layers: range, embedding: str, output: str) -> Shapes:
    """The tensors that a slice of these layers needs."""
    shapes = {name: shape for at in layers for name, shape in layer_shapes(config, at).items()}
    if layers.start == 0:
        shapes[embedding] = (config.vocab_size, config.hidden_size)
    if layers.stop == config.num_hidden_layers:
        shapes[FINAL_NORM] = (config.hidden_size,)
        shapes[output] = (config.vocab_size, config.hidden_size)
    return shapes


def loaded_bytes(shapes: Shapes, is_bf16: Callable[[str], bool]) -> int:
    """What these tensors take in the native engine.

    It widens all but BF16 and FP8, and gives each output its own copy of its scales.
    """

    def size(name: str, shape: tuple[int, ...]) -> int:
        if scales := shapes.get(name + SCALE):
            return math.prod(shape) + 4 * shape[0] * scales[1]
        return math.prod(shape) * (2 if is_bf16(name) else 4)

    return sum(size(name, shape) for name, shape in shapes.items() if not name.endswith(SCALE))


def join_layer(config: Config, layer: int, stored: dict[str, Tensor]) -> Layer:
    """Take the tensors out of `stored`, so that a large layer is not in memory twice."""

    def take(module: str, part: str = "weight") -> Tensor:
        name = f"model.layers.{layer}.{module}.{part}"
        tensor, scales = stored.pop(name), stored.pop(name + SCALE, None)
        return tensor if scales is None else with_scales(tensor, scales)

    def joined(*modules: str, part: str = "weight") -> Tensor:
        return np.concatenate([take(module, part) for module in modules])

    family = config.family
    router, mlps = _mlp_modules(config, layer)
    return Layer(
        attention_norm=take("input_layernorm"),
        qkv=joined(*_QKV),
        qkv_bias=joined(*_QKV, part="bias") if family.qkv_bias else None,
        head_norms=joined("self_attn.q_norm", "self_attn.k_norm") if family.head_norms else None,
        output=take("self_attn.o_proj"),
        mlp_norm=take("post_attention_layernorm"),
        router=take(router) if router else None,
        mlps=[Mlp(*map(take, modules)) for modules in mlps],
    )
