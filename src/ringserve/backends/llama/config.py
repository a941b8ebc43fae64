"""A model's shape, from config.json, read as `transformers` reads it.

Every setting is honoured, known to have no bearing on an answer, or refused by name. A setting that
was passed over in silence would give wrong logits with no sign of it.
"""

import math
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import fields

from ringserve.backends.folder import convert, refuse_unknown
from ringserve.backends.interface import Array, Floats, ModelError
from ringserve.backends.llama.families import NAMES, Family, family_named
from ringserve.backends.llama.fp8 import Fp8, parse_scheme

MAX_CONTEXT_TOKENS = 131_072
MAX_EXPERTS = 1024

Count = Annotated[int, Meta(ge=1, le=1 << 24)]
Positive = Annotated[float, Meta(gt=0)]

GENERATION_SETTINGS = frozenset(
    """
    _from_model_config _commit_hash transformers_version bos_token_id eos_token_id pad_token_id
    sep_token_id decoder_start_token_id use_cache cache_implementation do_sample temperature top_k
    top_p min_p typical_p repetition_penalty presence_penalty length_penalty diversity_penalty
    max_length max_new_tokens min_length num_beams num_beam_groups num_return_sequences
    early_stopping no_repeat_ngram_size encoder_no_repeat_ngram_size remove_invalid_values
    output_attentions output_hidden_states output_scores return_dict_in_generate chat_format
    trust_remote_code attn_implementation
    """.split()  # noqa: SIM905
)
"""What generation_config.json may hold: end tokens, and defaults for what each request decides."""
_INERT = GENERATION_SETTINGS | frozenset(
    """
    _name_or_path _attn_implementation _attn_implementation_autoset _flash_attn_2_enabled
    attention_dropout chunk_size_feed_forward dtype torch_dtype gradient_checkpointing
    id2label label2id num_labels problem_type initializer_range is_decoder is_llama_config
    max_sequence_length model_max_length seq_length max_window_layers pretraining_tp pruned_heads
    return_dict tf_legacy_loss tie_encoder_decoder tokenizer_class torchscript use_bfloat16
    transformers.js_config unsloth_fixed unsloth_version use_flash_attn unk_token_id
    output_router_logits router_aux_loss_coef router_jitter_noise
    """.split()  # noqa: SIM905
)
_ONLY = {
    "attention_bias": False,
    "mlp_bias": False,
    "rope_interleaved": False,
    "use_mrope": False,
    "is_encoder_decoder": False,
    "add_cross_attention": False,
    "is_causal": True,
    "partial_rotary_factor": 1,
}
"""Settings of which one value is supported."""
_FOLDED = ("rope_theta", "rope_scaling", "original_max_position_embeddings", "use_sliding_window")
"""Settings that `parse_config` folds into others."""


class Rotary(Struct, frozen=True, forbid_unknown_fields=True):
    rope_theta: Annotated[float, Meta(gt=1)]
    rope_type: Literal["default", "linear", "llama3", "yarn"]
    original_max_position_embeddings: Count
    partial_rotary_factor: Annotated[float, Meta(ge=1, le=1)] = 1
    factor: Positive = 1
    low_freq_factor: Positive = 1
    high_freq_factor: Positive = 4
    attention_factor: Positive | None = None
    attn_factor: Positive = 1
    """Scales YaRN's gain. A folder that has it is served under its pin, but not pinned anew."""
    beta_fast: Positive = 32
    beta_slow: Positive = 1
    truncate: bool = True


_REQUIRED = {
    "linear": ("factor",),
    "llama3": ("factor", "low_freq_factor", "high_freq_factor"),
    "yarn": ("factor",),
}


class Experts(Struct, frozen=True):
    count: Annotated[int, Meta(ge=1, le=MAX_EXPERTS)]
    per_row: Count
    intermediate_size: Annotated[Count, Meta(multiple_of=16)]
    normalised: bool = True
    """The shares of a row's chosen experts add up to 1. Otherwise those of all experts do."""
    layer_step: Count = 1
    dense_layers: frozenset[int] = frozenset()

    def are_in(self, layer: int) -> bool:
        return layer not in self.dense_layers and (layer + 1) % self.layer_step == 0


class _Settings(Struct, frozen=True):
    """The settings that every family has, under their names in config.json."""

    model_type: str
    num_hidden_layers: Count
    hidden_size: Annotated[Count, Meta(multiple_of=32)]
    intermediate_size: Annotated[Count, Meta(multiple_of=16)]
    num_attention_heads: Count
    num_key_value_heads: Count
    head_dim: Annotated[Count, Meta(multiple_of=16)]
    vocab_size: Count
    max_position_embeddings: Count
    rope_parameters: Rotary
    rms_norm_eps: Positive = 1e-6
    tie_word_embeddings: bool = False
    hidden_act: Literal["silu", "swish"] = "silu"
    sliding_window: Count | None = None
    layer_types: tuple[Literal["full_attention", "sliding_attention"], ...] = ()


class Config(_Settings, frozen=True):
    experts: Experts | None = None
    fp8: Fp8 | None = None
    bf16: bool = False
    """The arithmetic and the cache are BF16. A plan or a pin may overrule the file in this."""

    @property
    def family(self) -> Family:
        return family_named(self.model_type)

    @property
    def context_tokens(self) -> int:
        rotary = self.rope_parameters
        longest = self.max_position_embeddings
        if rotary.rope_type == "yarn":
            longest = max(longest, int(rotary.original_max_position_embeddings * rotary.factor))
        # Up to its length, a sliding window hides nothing.
        return min(longest, self.sliding_window or MAX_CONTEXT_TOKENS, MAX_CONTEXT_TOKENS)

    @property
    def query_size(self) -> int:
        return self.num_attention_heads * self.head_dim

    @property
    def key_size(self) -> int:
        return self.num_key_value_heads * self.head_dim


def check_settings(path: Path, written: dict[str, Any]) -> None:
    family = _family(path, written)
    own = *family.only, *(family.mixture.settings if family.mixture else ())
    known = *_Settings.__struct_fields__, *_INERT, *_ONLY, *_FOLDED, "quantization_config"
    refuse_unknown(path, written, {*known, *own, "architectures"})
    _check_architectures(path, written)
    rotary = parse_config(path, written).rope_parameters
    if rotary.attn_factor != 1:
        raise ModelError(
            f"{path}: transformers ignores attn_factor, and other programs apply it; remove it, "
            f"or to apply it, write attention_factor = {_gain(rotary)!r} in its place"
        )


def _check_architectures(path: Path, written: dict[str, Any]) -> None:
    """A reward or an embedding model has the same layers, and would load and answer chats."""
    kind = written["model_type"]
    causal = f"{kind.replace('_', '')}forcausallm"
    stated = written.get("architectures") or []
    for name in stated if isinstance(stated, list) else [stated]:
        if str(name).removeprefix("FSDP").lower() != causal:  # A trainer may save its wrapper's.
            raise ModelError(
                f"{path}: architectures has {name}, but the model_type {kind} is run only as "
                f"{kind.title().replace('_', '')}ForCausalLM"
            )


def _family(path: Path, written: dict[str, Any]) -> Family:
    if written.get("model_type") not in NAMES:
        raise ModelError(f"{path}: model_type is not one of {', '.join(NAMES)}")
    return family_named(written["model_type"])


def parse_config(path: Path, written: dict[str, Any]) -> Config:
    family = _family(path, written)
    # A null window means that there is none. Any other null means the default.
    given = {key: v for key, v in written.items() if v is not None or key == "sliding_window"}
    values = family.defaults | given
    if family.qkv_bias:
        values.pop("attention_bias", None)  # It has its biases whatever this says.
    for key, supported in (_ONLY | family.only).items():
        if values.get(key, supported) != supported:
            raise ModelError(f"{path}: {key} = {values[key]} is not supported")
    if family.window_is_optional and not values.get("use_sliding_window"):
        values["sliding_window"] = None
    values["experts"] = _experts(path, family, given)
    scheme = values.get("quantization_config")
    values["fp8"] = None if scheme is None else parse_scheme(path, scheme)
    values["bf16"] = values.get("dtype", values.get("torch_dtype")) == "bfloat16"
    try:
        heads = values["num_attention_heads"]
        values.setdefault("num_key_value_heads", heads)
        values.setdefault("head_dim", values["hidden_size"] // heads)
        values["rope_parameters"] = _rotary_settings(path, values)
    except (AttributeError, KeyError, TypeError, ZeroDivisionError) as error:
        raise ModelError(f"{path} lacks a setting or has a malformed one: {error}") from error
    config = convert(values, Config, f"{path} is not supported")
    if config.num_attention_heads % config.num_key_value_heads:
        raise ModelError(f"{path}: num_key_value_heads does not divide num_attention_heads")
    if "sliding_attention" in config.layer_types and not config.sliding_window:
        raise ModelError(f"{path}: layer_types has sliding_attention, but there is no window")
    if config.rope_parameters.low_freq_factor >= config.rope_parameters.high_freq_factor:
        raise ModelError(f"{path}: low_freq_factor is not below high_freq_factor")
    return config


def _experts(path: Path, family: Family, given: dict[str, Any]) -> Experts | None:
    if not family.mixture:
        return None
    names, kinds = family.mixture.settings, {each.name: each.type for each in fields(Experts)}
    found: dict[str, Any] = {}
    for key in sorted(names.keys() & given.keys()):
        value = convert(given[key], kinds[names[key]], f"{path}: {key} is not supported")
        if found.setdefault(names[key], value) != value:
            raise ModelError(f"{path}: {key} is {value}, but also given as {found[names[key]]}")
    defaults = {names[key]: family.defaults[key] for key in names.keys() & family.defaults.keys()}
    experts = convert(defaults | found, Experts, f"{path} is not supported")
    if experts.per_row > experts.count:
        raise ModelError(f"{path}: num_experts_per_tok is more than the {experts.count} experts")
    return experts


def _rotary_settings(path: Path, values: dict[str, Any]) -> dict[str, Any]:
    saved = values.get("rope_parameters", {})
    table = values.get("rope_scaling") or saved
    rotary = {key: value for key, value in table.items() if value is not None}
    theta = rotary.setdefault("rope_theta", values.get("rope_theta", 10_000))
    if saved.get("rope_theta", theta) != theta:
        raise ModelError(
            f"{path}: rope_scaling replaces rope_parameters, and would change rope_theta from "
            f"{saved['rope_theta']} to {theta}; move its settings into rope_parameters"
        )
    kind = rotary.pop("type", rotary.get("rope_type", "default"))
    if rotary.setdefault("rope_type", kind) != kind:
        raise ModelError(f"{path}: the rotary type is {kind}, but rope_type says otherwise")
    for key in _REQUIRED.get(kind, ()):
        if key not in rotary:
            raise ModelError(f"{path}: the rotary type {kind} needs {key}")
    if "attn_factor" in rotary and (kind != "yarn" or "attention_factor" in rotary):
        raise ModelError(f"{path}: attn_factor needs the type yarn, and no attention_factor")
    trained = "original_max_position_embeddings"
    rotary[trained] = values.get(trained, rotary.get(trained, values["max_position_embeddings"]))
    return rotary


def rotary_table(config: Config) -> Floats:
    """Return each position's cosines, then its sines."""
    rotary = config.rope_parameters
    rates = _rates(rotary, config.head_dim)
    # Models are trained with angles rounded to float32.
    angles = np.arange(config.context_tokens, dtype=np.float32)[:, None] * rates
    halves = [_gain(rotary) * function(angles, dtype=np.float64) for function in (np.cos, np.sin)]
    return np.concatenate(halves, axis=1, dtype=np.float32)


def _gain(rotary: Rotary) -> float:
    if rotary.rope_type != "yarn":
        return 1.0
    gain = rotary.attention_factor or 1 + math.log(max(rotary.factor, 1)) / 10
    return gain * rotary.attn_factor


def _rates(rotary: Rotary, head_dim: int) -> Floats:
    """Round at each step as `transformers` does: the position multiplies a rate's last bit."""
    single = np.float32
    one, factor = single(1), single(rotary.factor)
    powers = np.arange(0, head_dim, 2, dtype=single) / single(head_dim)
    # The libraries' power in float32 differs between processors. This one is rounded correctly.
    periods = (float(single(rotary.rope_theta)) ** powers.astype(np.float64)).astype(single)
    rates: Floats = one / periods
    if rotary.rope_type == "linear":
        rates = rates / factor
    elif rotary.rope_type == "llama3":
        trained = rotary.original_max_position_embeddings
        low, high = rotary.low_freq_factor, rotary.high_freq_factor
        wavelengths = one / rates * single(2 * math.pi)
        kept = (one / wavelengths * single(trained) - single(low)) / single(high - low)
        rates = np.select(
            [wavelengths > single(trained / low), wavelengths < single(trained / high)],
            [rates / factor, rates],
            (one - kept) * rates / factor + kept * rates,
        )
    elif rotary.rope_type == "yarn":
        kept = _kept_by_yarn(rotary, head_dim)
        rates = (one / (factor * periods) * (one - kept) + rates * kept).astype(single)
    return rates


def _kept_by_yarn(rotary: Rotary, head_dim: int) -> Array:
    """How much of its own rate each pair of dimensions keeps: fast ones all, and slow ones none."""

    def pair_that_makes(cycles: float) -> float:
        wavelength = rotary.original_max_position_embeddings / cycles
        return head_dim / 2 * math.log(wavelength / (2 * math.pi), rotary.rope_theta)

    first = max(pair_that_makes(rotary.beta_fast), 0)
    last = min(pair_that_makes(rotary.beta_slow), head_dim - 1)
    if rotary.truncate:
        first = math.floor(first)
        last = math.ceil(last)
    pairs = np.arange(head_dim // 2, dtype=np.float32)
    kept: Array = 1 - ((pairs - np.float32(first)) / np.float32(last - first or 0.001)).clip(0, 1)
    return kept
