"""The rule for the keys of a request that ringserve does not read, in every API and at any depth.

Such a key gets a 400 that names its path, because ignoring it could change the answer in silence.
It passes only if it is a label, or its value asks for nothing. The structs that a body is decoded
into say which keys are read. An object that is decoded as a `dict` is free-form.

In `LABELS` and `NEUTRAL`, `name` stands for that key in any object, and `holder.name` for that key
only in the object, or the list of objects, under the key `holder`.
"""

import difflib
from collections.abc import Collection, Mapping
from typing import Any, ClassVar

import msgspec
from msgspec import Raw, Struct

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import digest

Labels = frozenset[str]

_OF_REQUESTS = """
    user user_profile_id workspace_id safety_identifier metadata client_metadata litellm_metadata
    request_id rid session_id chat_id custom_labels access_programs anthropic_beta anthropic_version
    betas billing_policy diagnostics
"""
_HINTS = """
    store service_tier speed prediction storage_routing stream_interval cache_prompt id_slot
    keep_alive timings_per_token max_tool_calls fallbacks fallback_credit_token

    cache_control prompt_cache_breakpoint prompt_cache_key promptCacheKey prompt_cache_options
    prompt_cache_retention prompt_cache_options.mode prompt_cache_options.ttl
    prompt_cache_options.comparison_response_id

    stream_options.include_obfuscation stream_options.include_usage
    stream_options.reasoning_summary_delivery reasoning.summary reasoning.generate_summary
    reasoningSummary thinking.block_binding edits.keep tools.eager_input_streaming
    tools.output_schema
"""
_OF_SCHEMAS = """
    json_schema.name json_schema.description json_schema.strict format.name format.description
    format.strict response_format.name response_format.strict
"""
_OF_PAST_ANSWERS = """
    id index status timestamp phase annotations citations caller parsed parsed_arguments
    parsed_output provider_data provider_specific_fields extra_content signature encrypted_content
    reasoning_details thinking_blocks internal_chat_message_metadata_passthrough

    content.logprobs content.partial_json input.name input.namespace input.end_turn messages.name
    messages.type messages.model messages.seed messages.system_fingerprint messages.usage
    messages.stop_reason messages.stop_sequence
"""
_OF_IDLE_SAMPLERS = """
    dry_allowed_length dry_base dry_penalty_last_n dry_sequence_breakers dynatemp_exponent
    dynatemp_high dynatemp_low min_keep mirostat_eta mirostat_tau smoothing_curve xtc_threshold
"""
LABELS = frozenset(
    (_OF_REQUESTS + _HINTS + _OF_SCHEMAS + _OF_PAST_ANSWERS + _OF_IDLE_SAMPLERS).split()
)
"""Keys that are ignored whatever their value. An operator can add to them."""

_ONLY_FALSE = """
    echo logprobs background async defer_loading prefix safe_prompt

    continue_final_message include_stop_str_in_output return_prompt_text return_token_ids
    return_token_offsets return_tokens_as_token_ids use_beam_search watermarking

    disagg_local_prefill no_stop_trim return_cached_tokens_details
    return_flat_raw_output_top_logprobs return_hidden_states return_input_ids_in_sglext
    return_meta_info return_output_ids_in_sglext return_prompt_token_ids return_routed_experts
    return_sampling_mask return_spec_tokens_details use_audio_in_video

    ban_eos_token dynamic_temperature post_sampling_probs return_tokens token_healing
"""
_ONLY_EMPTY = """
    extra_body context_management mcp_servers images tool_calls

    media_io_kwargs mm_processor_kwargs structured_outputs vllm_xargs custom_params
    bad_words documents functions logits_processors
    allowed_token_ids guided_choice guided_grammar guided_regex logprob_token_ids stop_regex

    banned_strings banned_tokens custom_token_bans grammar grammar_string lora negative_prompt
    response_fields stop_sequence stop_sequences stopping_strings system
"""
_ONLY_ZERO = """
    top_logprobs priority routed_experts_prompt_start routed_experts_start_len

    dry_multiplier dynatemp_range epsilon_cutoff eta_cutoff min_length mirostat mirostat_mode
    n_indent n_probs no_repeat_ngram_size nsigma penalty_alpha rep_pen_range
    repetition_penalty_range smoothing_factor top_a xtc_probability
"""
_ONLY_ONE = """
    n best_of length_penalty

    encoder_repetition_penalty guidance_scale num_beams num_return_sequences rep_pen repeat_penalty
    n_cmpl tfs tfs_z typical typical_p
"""
_NO_LIMIT = """
    adaptive_target n_predict num_predict reasoning_budget reasoning_budget_tokens thinking_budget
    thinking_budget_tokens
"""
_EITHER_WAY = """
    return_flat_raw_top_logprobs_b64 return_mm_kwargs spaces_between_special_tokens
    stream_reasoning
"""
NEUTRAL: dict[str, tuple[Any, ...]] = {
    **dict.fromkeys(_ONLY_FALSE.split(), (False,)),
    **dict.fromkeys(_ONLY_EMPTY.split(), ({}, [], "")),
    **dict.fromkeys(_ONLY_ZERO.split(), (0,)),
    **dict.fromkeys(_ONLY_ONE.split(), (1,)),
    **dict.fromkeys(_NO_LIMIT.split(), (-1,)),
    **dict.fromkeys(_EITHER_WAY.split(), (False, True)),
    "function_call": ("none", "auto"),
    "messages.function_call": ([], False),
    "messages.audio": ([], False),
    "messages.tools": ([], False),
    "truncation": ("disabled",),
    "inference_geo": ("global",),
    "modalities": (["text"],),
    "verbosity": ("medium",),
    "suffix": ("",),
    "do_sample": (True,),
    "t_max_predict_ms": (-1, 0),
    "top_n_sigma": (-1, 0),
}
"""Other servers' keys that clients fill in by default, with the values that ask for nothing."""
STORED = "needs stored state, and ringserve keeps none; send the whole conversation in each request"

_decode_object = msgspec.json.Decoder(dict[str, Raw]).decode
_decode_list = msgspec.json.Decoder(list[Raw]).decode


class Unread(Struct):
    """An object of which nothing is read or checked."""


class Variant(Struct):
    """An object whose type decides which keys it may have. Its reader refuses any other type."""

    KEYS: ClassVar[Mapping[str, str]]
    """By type, the keys besides `type`, with spaces between them."""

    type: str | None = None

    @property
    def kind(self) -> str:
        return self.type or ""


def check_keys(
    body: Struct, text: bytes | bytearray, labels: Labels, stored: Collection[str] = ()
) -> dict[str, Raw]:
    """Apply the rule to `text`, which `body` was decoded from, and return its top-level keys.

    The keys in `stored` refer to stored state. Values that are not read stay undecoded, so a large
    one costs no memory.
    """
    given = _decode_object(text)
    for name in stored:
        if name in given and bytes(given[name]) not in (b"null", b"false"):
            raise unsupported(name, STORED)
    _check_object(body, given, "", "", labels.union(stored))
    return given


def _check_object(
    value: Struct, given: dict[str, Raw], path: str, holder: str, labels: Labels
) -> None:
    fields = read = value.__struct_encode_fields__
    if isinstance(value, Variant):
        if value.kind not in value.KEYS:
            return
        read = ("type", *value.KEYS[value.kind].split())
    for name, raw in given.items():
        inner = getattr(value, name, None) if name in fields else None
        if name in read:
            if isinstance(inner, Struct | list):
                _check_within(inner, raw, path + name, name, labels)
        elif name in fields and not inner:
            continue  # Some clients fill in the keys of every type, with empty values.
        elif name not in labels and f"{holder}.{name}" not in labels:
            neutral = NEUTRAL.get(f"{holder}.{name}", NEUTRAL.get(name, ()))
            if not _is_one_of(raw, (None, *neutral)):
                raise _refusal(path, name[:64], neutral, read)


def _check_within(value: object, raw: Raw, path: str, holder: str, labels: Labels) -> None:
    if isinstance(value, list):
        if value and isinstance(value[0], Struct):
            for index, (item, own) in enumerate(zip(value, _decode_list(raw), strict=True)):
                _check_within(item, own, f"{path}[{index}]", holder, labels)
    elif isinstance(value, Struct) and not isinstance(value, Unread):
        _check_object(value, _decode_object(raw), f"{path}.", holder, labels)


def _is_one_of(raw: Raw, values: tuple[Any, ...]) -> bool:
    try:
        return len(raw) <= 128 and msgspec.json.decode(raw) in values
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False


def _refusal(path: str, name: str, neutral: tuple[Any, ...], read: tuple[str, ...]) -> ApiError:
    if neutral:
        allowed = " or ".join(msgspec.json.encode(value).decode() for value in (*neutral, None))
        return unsupported(path + name, f"is not supported, except as {allowed}")
    meant = difflib.get_close_matches(name.lower(), read, 1, 0.84)
    advice = "remove it, or ask the gateway's operator to add it to --ignore-keys"
    return unsupported(
        path + name, "is not supported; " + (f"did you mean `{meant[0]}`?" if meant else advice)
    )


def labels_hash(fields: Mapping[str, Raw]) -> bytes:
    """Of a body's top-level labels. Like JSON, it ignores spacing and the order of keys."""
    names = (fields.keys() & LABELS) - {"stream_interval"}
    given = {name: _plainly(fields[name]) for name in names if bytes(fields[name]) != b"null"}
    return digest(msgspec.msgpack.encode(given, order="sorted"))


def label_hash(fields: Mapping[str, Raw], name: str) -> bytes:
    """Empty if the label is. Some clients send an empty one with every request."""
    is_given = name in fields and bytes(fields[name]) not in (b"null", b'""')
    return _plainly(fields[name]) if is_given else b""


def _plainly(raw: Raw) -> bytes:
    try:
        return digest(msgspec.json.encode(msgspec.json.decode(raw), order="sorted"))
    except (msgspec.DecodeError, UnicodeError, RecursionError):  # A label need not be readable.
        return digest(bytes(raw))


def unsupported(param: str, problem: str) -> ApiError:
    return ApiError("unsupported_parameter", f"`{param}` {problem}", param=param)


def invalid(param: str, problem: str) -> ApiError:
    return ApiError("invalid_value", f"`{param}` {problem}", param=param)
