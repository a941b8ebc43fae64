"""What becomes of each field of a request that ringserve does not act on.

A field of another server's API that would change the answer is refused by name unless its value
asks for nothing, and so is a misspelling of a field that is supported. Ignoring either would be a
silent wrong answer. Labels, and fields that no known server takes, are accepted.
"""

import difflib
import functools
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Raw

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import digest

MAX_UNKNOWN_FIELDS = 32

LABELS = frozenset(
    """
    user safety_identifier metadata store service_tier prediction prompt_cache_key
    prompt_cache_options prompt_cache_retention request_id rid session_id custom_labels
    stream_interval

    cache_prompt id_slot keep_alive timings_per_token

    dry_allowed_length dry_base dry_penalty_last_n dry_sequence_breakers dynatemp_exponent
    dynatemp_high dynatemp_low min_keep mirostat_eta mirostat_tau smoothing_curve xtc_threshold
    """.split()  # noqa: SIM905
)
"""Labels, hints, and settings of samplers that are refused unless they are off. With any of these
the answer is the same."""

_ONLY_NULL = """
    audio moderation web_search_options

    chat_template ec_transfer_params guided_decoding_backend guided_json guided_whitespace_pattern
    kv_transfer_params prompt_embeds prompt_logprobs repetition_detection structural_tag
    truncate_prompt_tokens truncation_side

    bootstrap_host bootstrap_port bootstrap_room custom_logit_processor data_parallel_rank
    disagg_prefill_dp_rank ebnf images_config input_ids json_schema lora_path max_dynamic_patch
    min_dynamic_patch reasoning regex routed_dp_rank sampling_logprobs_mode session_params
    task video_config watermark

    adapter_id enable_thinking max_new_tokens max_output_tokens think thinking
"""
_ONLY_FALSE = """
    echo

    continue_final_message include_stop_str_in_output return_prompt_text return_token_ids
    return_token_offsets return_tokens_as_token_ids use_beam_search watermarking

    disagg_local_prefill no_stop_trim return_cached_tokens_details
    return_flat_raw_output_top_logprobs return_hidden_states return_input_ids_in_sglext
    return_meta_info return_output_ids_in_sglext return_prompt_token_ids return_routed_experts
    return_sampling_mask return_spec_tokens_details use_audio_in_video

    ban_eos_token dynamic_temperature post_sampling_probs return_tokens token_healing
"""
_ONLY_EMPTY = """
    media_io_kwargs mm_processor_kwargs structured_outputs vllm_xargs custom_params
    bad_words documents functions logits_processors
    allowed_token_ids guided_choice guided_grammar guided_regex logprob_token_ids stop_regex

    banned_strings banned_tokens custom_token_bans grammar grammar_string lora negative_prompt
    response_fields stop_sequence stop_sequences stopping_strings system
"""
_ONLY_ZERO = """
    priority routed_experts_prompt_start routed_experts_start_len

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
    **dict.fromkeys(_ONLY_NULL.split(), ()),
    **dict.fromkeys(_ONLY_FALSE.split(), (False,)),
    **dict.fromkeys(_ONLY_EMPTY.split(), ({}, [], "")),
    **dict.fromkeys(_ONLY_ZERO.split(), (0,)),
    **dict.fromkeys(_ONLY_ONE.split(), (1,)),
    **dict.fromkeys(_NO_LIMIT.split(), (-1,)),
    **dict.fromkeys(_EITHER_WAY.split(), (False, True)),
    "function_call": ("none", "auto"),
    "modalities": (["text"],),
    "verbosity": ("medium",),
    "suffix": ("",),
    "do_sample": (True,),
    "t_max_predict_ms": (-1, 0),
    "top_n_sigma": (-1, 0),
}
"""The unsupported fields, each with the values besides null that ask for nothing."""


def check_other_fields(fields: Mapping[str, Raw], supported: frozenset[str]) -> None:
    """The values stay undecoded, so that a large one costs no memory."""
    unknown = 0
    for name, value in fields.items():
        if name in supported or name in LABELS:
            continue
        if name in NEUTRAL:
            check_neutral(name, value, NEUTRAL[name])
            continue
        unknown += 1
        if unknown > MAX_UNKNOWN_FIELDS:
            message = f"the body has over {MAX_UNKNOWN_FIELDS} unknown fields"
            raise ApiError("unsupported_parameter", message, param=name[:64])
        if bytes(value) != b"null" and (meant := _meant(name[:64], supported)):
            raise unsupported(name[:64], f"is not a field; did you mean `{meant}`?")


def labels_hash(fields: Mapping[str, Raw], supported: frozenset[str]) -> bytes:
    """Of the fields that change no answer. Like JSON, it ignores spacing and the order of keys."""
    names = fields.keys() - supported - NEUTRAL.keys() - {"stream_interval"}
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


def check_neutral(name: str, raw: Raw, neutral: tuple[Any, ...]) -> None:
    try:
        if len(raw) <= 128 and msgspec.json.decode(raw) in (None, *neutral):
            return
    except (msgspec.DecodeError, UnicodeDecodeError):
        pass
    allowed = " or ".join(msgspec.json.encode(value).decode() for value in (*neutral, None))
    raise unsupported(name, f"is not supported, except as {allowed}")


def unsupported(param: str, problem: str) -> ApiError:
    return ApiError("unsupported_parameter", f"`{param}` {problem}", param=param)


def invalid(param: str, problem: str) -> ApiError:
    return ApiError("invalid_value", f"`{param}` {problem}", param=param)


@functools.lru_cache(256)
def _meant(name: str, supported: frozenset[str]) -> str | None:
    return next(iter(difflib.get_close_matches(name.lower(), supported, 1, 0.84)), None)
