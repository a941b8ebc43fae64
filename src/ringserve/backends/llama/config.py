"""A model's shape, from config.json. What would be computed wrongly is refused by name."""

from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
import numpy.typing as npt
from msgspec import Meta, Struct

from ringserve.backends.folder import convert
from ringserve.backends.interface import ModelError

MAX_CONTEXT_TOKENS = 131_072

Floats = npt.NDArray[np.float32]
Count = Annotated[int, Meta(ge=1, le=1 << 24)]
Positive = Annotated[float, Meta(gt=0)]


class Rotary(Struct, frozen=True):
    rope_theta: Positive = 10_000
    rope_type: Literal["default", "linear", "llama3"] = "default"
    partial_rotary_factor: Annotated[float, Meta(ge=1, le=1)] = 1
    factor: Positive = 1
    low_freq_factor: Positive = 1
    high_freq_factor: Positive = 4
    original_max_position_embeddings: Count = 8192


class Config(Struct, frozen=True):
    model_type: str
    num_hidden_layers: Count
    hidden_size: Annotated[Count, Meta(multiple_of=32)]
    intermediate_size: Annotated[Count, Meta(multiple_of=16)]
    num_attention_heads: Count
    num_key_value_heads: Count
    head_dim: Annotated[Count, Meta(multiple_of=16)]
    vocab_size: Count
    max_position_embeddings: Count
    rope_parameters: Rotary = Rotary()
    rms_norm_eps: Positive = 1e-6
    tie_word_embeddings: bool = False
    hidden_act: Literal["silu"] = "silu"
    sliding_window: Count | None = None

    @property
    def context_tokens(self) -> int:
        # Up to its length, a sliding window hides nothing.
        window = self.sliding_window or MAX_CONTEXT_TOKENS
        return min(self.max_position_embeddings, window, MAX_CONTEXT_TOKENS)

    @property
    def query_size(self) -> int:
        return self.num_attention_heads * self.head_dim

    @property
    def key_size(self) -> int:
        return self.num_key_value_heads * self.head_dim


def parse_config(path: Path, written: dict[str, Any]) -> Config:
    values = {key: value for key, value in written.items() if value is not None}
    for key in ("quantization_config", "attention_bias", "mlp_bias", "rope_interleaved"):
        if values.get(key):
            raise ModelError(f"{path}: {key} is not supported")
    if values.get("model_type") == "qwen2" and not values.get("use_sliding_window"):
        values.pop("sliding_window", None)
    elif "sliding_window" not in written and values.get("model_type") != "llama":
        values["sliding_window"] = 4096
    try:
        heads = values["num_attention_heads"]
        values.setdefault("num_key_value_heads", heads)
        values.setdefault("head_dim", values["hidden_size"] // heads)
        # Older versions of transformers wrote these at the top, or under other names.
        rotary = values | values.get("rope_parameters", {}) | values.get("rope_scaling", {})
    except (KeyError, TypeError, ZeroDivisionError) as error:
        raise ModelError(f"{path} lacks a setting or has a malformed one: {error}") from error
    values["rope_parameters"] = {"rope_type": rotary.get("type", "default")} | rotary
    config = convert(values, Config, f"{path} is not supported")
    if config.num_attention_heads % config.num_key_value_heads:
        raise ModelError(f"{path}: num_key_value_heads does not divide num_attention_heads")
    return config


def rotary_table(config: Config) -> Floats:
    """Return each position's cosines, then its sines."""
    rotary = config.rope_parameters
    rates = rotary.rope_theta ** -(np.arange(0, config.head_dim, 2) / config.head_dim)
    if rotary.rope_type == "linear":
        rates /= rotary.factor
    elif rotary.rope_type == "llama3":
        turns = rates * rotary.original_max_position_embeddings / (2 * np.pi)
        kept = np.interp(turns, [rotary.low_freq_factor, rotary.high_freq_factor], [0, 1])
        rates *= kept + (1 - kept) / rotary.factor
    # Models are trained with angles rounded to float32.
    angles = np.arange(config.context_tokens, dtype=np.float32)[:, None] * rates.astype(np.float32)
    halves = [turn(angles, dtype=np.float64) for turn in (np.cos, np.sin)]
    return np.concatenate(halves, axis=1, dtype=np.float32)
