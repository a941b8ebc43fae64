"""Reads the body of a chat or completion request.

Null means "not given" for every option. A field that would change the answer but is not supported
is refused by name unless its value is neutral, because ignoring it would be a silent wrong answer.
Any other unknown field is ignored.
"""

import re
from codecs import BOM_UTF8
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Raw, Struct

from ringserve.api.errors import ApiError
from ringserve.api.ids import digest

MAX_BODY_BYTES = 4 << 20
MAX_MESSAGES = 8192
MAX_VALUES = 1 << 19
"""About how many values a body may hold. Each costs time and memory, however short it is."""
MAX_STOPS = 32
MAX_STOP_BYTES = 256
COMPLETION_TOKENS = 16
"""OpenAI's default length for a plain completion. A chat answer may fill the context."""

NEUTRAL: dict[str, tuple[Any, ...]] = {
    "n": (1,),
    "best_of": (1,),
    "tools": ([],),
    "tool_choice": ("none", "auto"),
    "functions": ([],),
    "function_call": ("none", "auto"),
    "response_format": ({"type": "text"},),
    "modalities": (["text"],),
    "audio": (),
    "moderation": (),
    "web_search_options": (),
    "reasoning_effort": ("none",),
    "verbosity": ("medium",),
    "logprobs": (False,),
    "top_logprobs": (0,),
    "logit_bias": ({},),
    "presence_penalty": (0,),
    "frequency_penalty": (0,),
    "echo": (False,),
    "suffix": ("",),
    # vLLM's additions.
    "repetition_penalty": (1,),
    "length_penalty": (1,),
    "top_k": (0, -1),
    "min_p": (0,),
    "use_beam_search": (False,),
    "stop_token_ids": ([],),
    "allowed_token_ids": (),
    "bad_words": ([],),
    "include_stop_str_in_output": (False,),
    "skip_special_tokens": (True,),
    "truncate_prompt_tokens": (),
    "prompt_logprobs": (),
    "prompt_embeds": (),
    "documents": ([],),
    "chat_template": (),
    "chat_template_kwargs": ({},),
    "add_generation_prompt": (True,),
    "continue_final_message": (False,),
    "structured_outputs": ({},),
    "guided_json": (),
    "guided_regex": (),
    "guided_choice": (),
    "guided_grammar": (),
}
"""The unsupported fields, each with the values besides null that ask for nothing."""

_ABSENT = Raw(b"null")
_Count = Annotated[float, Meta(ge=1, le=1 << 31, multiple_of=1)]
"""JSON has one kind of number, so a client may write the integer 4 as 4.0."""
_Whole = int | Annotated[float, Meta(ge=-(2**53), le=2**53, multiple_of=1)]


class Ask(Struct, frozen=True):
    """What a client asks for, before any generation's tokenizer has seen it."""

    messages: tuple[tuple[str, str], ...] = ()
    """A chat's (role, content) pairs. A plain completion has none."""
    prompt: str | tuple[int, ...] = ""
    model: str | None = None
    max_tokens: int | None = None
    min_tokens: int = 0
    ignore_eos: bool = False
    stop: tuple[bytes, ...] = ()
    seed: int | None = None
    temperature: float = 1.0
    top_p: float = 1.0
    stream: bool = False
    include_usage: bool = False
    continuous_usage: bool = False
    cache_salt: bytes = b""

    @property
    def has_grammar(self) -> bool:
        """Whether preparing it may compile a grammar, which must not hold up any stream."""
        return False

    @property
    def chat(self) -> bool:
        return bool(self.messages)

    @property
    def size(self) -> int:
        """The prompt's length in characters or ids, which bounds the cost of tokenizing it."""
        return len(self.prompt) + sum(len(content) + 1 for _, content in self.messages)

    def input_hash(self, tenant: str) -> bytes:
        """A hash of all that shapes the answer. Completion ids hold it, so it must not change."""
        prompt = tenant, self.messages, self.prompt
        ending = self.max_tokens, self.min_tokens, self.ignore_eos, self.stop
        sampling = self.seed, self.temperature, self.top_p
        return digest(msgspec.msgpack.encode((prompt, ending, sampling)))


class _Part(Struct):
    type: str
    text: str | None = None
    refusal: str | None = None


class _Message(Struct):
    role: Annotated[str, Meta(min_length=1, max_length=64)]
    content: str | list[_Part] | None = None
    refusal: str | None = None
    tool_calls: Raw = _ABSENT
    function_call: Raw = _ABSENT
    audio: Raw = _ABSENT


class _StreamOptions(Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


# Unsupported fields stay undecoded, so that a large one costs no memory.
_Unsupported: Any = msgspec.defstruct("_Unsupported", [(name, Raw, _ABSENT) for name in NEUTRAL])


class _Body(_Unsupported):  # type: ignore[misc]
    messages: Annotated[list[_Message], Meta(max_length=MAX_MESSAGES)] | None = None
    prompt: str | list[str | _Whole | list[_Whole]] | None = None
    model: Annotated[str, Meta(max_length=256)] | None = None
    max_tokens: _Count | None = None
    max_completion_tokens: _Count | None = None
    min_tokens: Annotated[float, Meta(ge=0, le=1 << 31, multiple_of=1)] | None = None
    ignore_eos: bool | None = None
    stop: str | Annotated[list[str], Meta(max_length=MAX_STOPS)] | None = None
    seed: _Whole | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None


_decode = msgspec.json.Decoder(_Body).decode


def parse(data: bytes | bytearray, *, chat: bool | None) -> Ask:
    """Return what the body asks for, or raise `ApiError`. With `chat=None` the body decides."""
    if len(data) > MAX_VALUES and sum(map(data.count, (b",", b"[", b"{"))) > MAX_VALUES:
        raise ApiError("body_too_large", f"the body has over {MAX_VALUES} commas and brackets")
    try:
        body = _decode(data.removeprefix(BOM_UTF8))
    except msgspec.ValidationError as error:
        path = re.search(r"at `\$\.(.*)`$", str(error))
        raise ApiError("invalid_value", str(error), param=path and path[1]) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ApiError("invalid_json", f"the body is not JSON in UTF-8: {error}") from None
    except RecursionError:
        raise ApiError("invalid_json", "the body is nested too deeply") from None
    for name, neutral in NEUTRAL.items():
        if (value := getattr(body, name)) is not _ABSENT:
            _check_neutral(name, value, neutral)
    if chat is None:
        chat = body.prompt is None
    usage = body.stream_options or _StreamOptions()
    min_tokens = int(body.min_tokens or 0)
    max_tokens = int(body.max_completion_tokens or body.max_tokens or 0)
    return Ask(
        messages=_messages(body.messages) if chat else (),
        prompt="" if chat else _prompt(body.prompt),
        model=body.model or None,
        max_tokens=max_tokens or (None if chat else max(COMPLETION_TOKENS, min_tokens)),
        min_tokens=min_tokens,
        ignore_eos=bool(body.ignore_eos),
        stop=_stops(body.stop),
        seed=None if body.seed is None else int(body.seed) % (1 << 64),
        temperature=1.0 if body.temperature is None else body.temperature,
        top_p=1.0 if body.top_p is None else body.top_p,
        stream=bool(body.stream),
        include_usage=bool(usage.include_usage),
        continuous_usage=bool(usage.continuous_usage_stats),
    )


def _check_neutral(name: str, raw: Raw, neutral: tuple[Any, ...]) -> None:
    try:
        # Python takes 0 for False, but `"logprobs": 0` asks for the chosen token's.
        asks = name == "logprobs" and bytes(raw) not in (b"false", b"null")
        if len(raw) <= 128 and msgspec.json.decode(raw) in (None, *neutral) and not asks:
            return
    except (msgspec.DecodeError, UnicodeDecodeError):
        pass
    allowed = " or ".join(msgspec.json.encode(value).decode() for value in (*neutral, None))
    raise ApiError(
        "unsupported_parameter", f"`{name}` is not supported, except as {allowed}", param=name
    )


def _messages(messages: list[_Message] | None) -> tuple[tuple[str, str], ...]:
    if not messages:
        raise ApiError("invalid_value", "`messages` needs at least one message", param="messages")
    pairs = []
    for index, message in enumerate(messages):
        for name in ("tool_calls", "function_call", "audio"):
            if (value := getattr(message, name)) is not _ABSENT:
                _check_neutral(f"messages[{index}].{name}", value, ([],))
        content = message.content or message.refusal or ""
        if not isinstance(content, str):
            content = _join(content, f"messages[{index}].content")
        pairs.append((message.role, content))
    return tuple(pairs)


def _join(parts: list[_Part], field: str) -> str:
    texts = []
    for index, part in enumerate(parts):
        where = f"{field}[{index}]"
        if part.type not in ("text", "refusal"):
            message = f"`{where}` has the type {part.type[:64]!r}, but only text is supported"
            raise ApiError("unsupported_parameter", message, param=where)
        if (text := getattr(part, part.type)) is None:
            raise ApiError("invalid_value", f"`{where}` has no `{part.type}`", param=where)
        texts.append(text)
    return "".join(texts)


def _prompt(prompt: Any) -> str | tuple[int, ...]:
    if isinstance(prompt, list) and len(prompt) == 1 and isinstance(prompt[0], str | list):
        prompt = prompt[0]
    if not prompt:
        raise ApiError("invalid_value", "`prompt` is missing or empty", param="prompt")
    if isinstance(prompt, str):
        return prompt
    if not set(map(type, prompt)) <= {int, float}:
        message = "`prompt` holds several prompts; send one in each request"
        raise ApiError("unsupported_parameter", message, param="prompt")
    if min(prompt) < 0 or max(prompt) >= 1 << 32:
        raise ApiError("invalid_value", "`prompt` holds an id outside 32 bits", param="prompt")
    return tuple(map(int, prompt))


def _stops(stop: str | list[str] | None) -> tuple[bytes, ...]:
    if not stop:
        return ()
    stops = {text.encode() for text in ([stop] if isinstance(stop, str) else stop) if text}
    if any(len(text) > MAX_STOP_BYTES for text in stops):
        message = f"a `stop` string is longer than {MAX_STOP_BYTES} bytes"
        raise ApiError("invalid_value", message, param="stop")
    return tuple(sorted(stops))
