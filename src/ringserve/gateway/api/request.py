"""Reads the body of a chat or completion request.

Null means "not given" for every option. Every other value takes effect or is refused by name, here
or in `prompt`, which knows the model. `fields` has the rule for the keys that are not read here.
"""

import re
from codecs import BOM_UTF8
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Raw, Struct
from msgspec.structs import replace

from ringserve.backends.features import RESULT_TAGS, THINK, THOUGHT, UNASKED, Chat, Sampling
from ringserve.gateway.api.constraints import (
    MAX_TOOLS,
    Constraint,
    ResponseFormat,
    ToolChoice,
    read_constraint,
    read_tools,
    without_labels,
)
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import (
    LABELS,
    Labels,
    check_keys,
    invalid,
    label_hash,
    labels_hash,
    unsupported,
)
from ringserve.gateway.api.ids import Endpoint, digest
from ringserve.gateway.api.messages import Message, ends_in_thinking, read_message
from ringserve.gateway.api.results import in_order_of_calls
from ringserve.gateway.api.thinking import Shown
from ringserve.rows import MAX_CHOICES

MAX_BODY_BYTES = 4 << 20
MAX_MESSAGES = 8192
MAX_VALUES = 1 << 19
"""About how many values a body may hold. Each costs time and memory, however short it is."""
MAX_STOPS = 32
MAX_STOP_BYTES = 256
MAX_BIASES = 1024
MAX_STOP_TOKENS = 256
MAX_LOGPROBS = 20
COMPLETION_TOKENS = 16
"""OpenAI's default length for a plain completion. A chat answer may fill the context."""
EFFORTS = ("none", "default", "minimal", "low", "medium", "high", "xhigh", "max")
UNSET = -1
"""What many front ends send for no `seed`, no `top_k` and no limit on an answer's length."""

Limit = Annotated[float, Meta(ge=UNSET, le=1 << 31, multiple_of=1)]
"""JSON has one kind of number, so a client may write the integer 4 as 4.0."""
_Index = Annotated[float, Meta(ge=0, le=1 << 31, multiple_of=1)]
_Whole = int | Annotated[float, Meta(ge=-(2**53), le=2**53, multiple_of=1)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_Share = Annotated[float, Meta(ge=0, le=1)]
_Logprobs = Annotated[float, Meta(ge=0, le=MAX_LOGPROBS, multiple_of=1)]
_Biases = dict[Annotated[int, Meta(ge=0, le=1 << 31)], Annotated[float, Meta(ge=-100, le=100)]]
_Nothing = Annotated[list[None], Meta(max_length=0)]
_Salt = Annotated[str, Meta(max_length=1024)]
_REASONING_FORMATS: dict[str, Shown] = {
    **dict.fromkeys(("auto", "deepseek", "parsed"), "apart"),
    **dict.fromkeys(("none", "raw"), "inline"),
    "hidden": "hidden",
}
"""The values of llama.cpp and of Groq."""


class Extras(Struct, frozen=True, omit_defaults=True):
    """What a request asks for beyond plain messages and options."""

    chat: Chat | None = None
    """The whole chat, where (role, content) pairs do not say it all."""
    add_special_tokens: bool = True
    """For a plain completion."""
    sampling: Sampling = Sampling()
    constraint: Constraint = Constraint()
    thinking: Shown = "apart"
    skip_special_tokens: bool = True
    n: int = 1
    echo: bool = False
    more_prompts: tuple[str | tuple[int, ...], ...] = ()
    """Those after the first, of a list."""
    thinking_budget: int | None = None

    @property
    def choices(self) -> int:
        return self.n * (1 + len(self.more_prompts))

    @property
    def begun(self) -> str:
        return self.chat.begun if self.chat else ""


PLAIN = Extras()
RULES = b"3"
"""The version of the rules for schemas, tools and templates. Raise it when their answers change, so
that a resend across the upgrade is refused, and never answered differently."""
_PINNED = b".1"
"""Under `RULES` alone, a generation of version 1 had the grammars and calls of version 2."""
_TAGS = re.compile("|".join((THINK, THOUGHT, *RESULT_TAGS)))


class Translation(Struct, frozen=True):
    """What is left of another API's request once it has been read as a chat."""

    endpoint: Endpoint
    names: dict[str, str]
    """That API's name for each field of a chat, by a pattern."""
    repeated: bytes = b""
    """The fields that its answer repeats, as JSON with no braces."""
    namespaces: dict[str, str] = {}
    """By the name that a function has in the chat."""

    def renamed(self, error: ApiError) -> ApiError:
        for pattern, name in self.names.items():
            if match := re.fullmatch(pattern, error.param or ""):
                param = match.expand(name)
                message = str(error).replace(f"`{error.param}`", f"`{param}`")
                return ApiError(error.code, message, param=param)
        return error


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
    token_ids: bool = False
    holds_notes: bool = False
    """As in 0.14.0, log probabilities wait for their text even with `token_ids`."""
    event_ids: bool = False
    """It is a stream that can be resumed."""
    cache_salt: bytes = b""
    extras: Extras = PLAIN
    extras_hash: bytes = b""
    chat_size: int = 0
    """The length of `extras.chat` as JSON."""
    labels_hash: bytes = b""
    session: bytes = b""
    """A hash of the `session_id`, if there is one."""
    translation: Translation | None = None
    copy: str = ""
    """The client's copy of the stream that it resumes: see `gateway.copies`."""
    flex: bool = False
    """It waits instead of being refused, and yields to all other work."""
    names_tier: bool = False

    @property
    def tier(self) -> str:
        """The tier that its answer states, if any."""
        return "flex" if self.flex else "default" * self.names_tier

    @property
    def chat(self) -> bool:
        return bool(self.messages)

    @property
    def endpoint(self) -> Endpoint:
        if self.translation:
            return self.translation.endpoint
        return "chat" if self.messages else "completions"

    @property
    def has_grammar(self) -> bool:
        """Whether preparing it may compile a grammar, which must not hold up any stream."""
        return self.extras.constraint.has_grammar

    @property
    def size(self) -> int:
        """The prompt's length in characters or ids, which bounds the cost of tokenizing it."""
        plain = len(self.prompt) + sum(len(content) + 1 for _, content in self.messages)
        return max(plain, self.chat_size) + sum(map(len, self.extras.more_prompts))

    def input_hash(self, tenant: str) -> bytes:
        """A hash of all that shapes the answer. Stored keys hold it, so it must not change."""
        prompt = tenant, self.messages, self.prompt
        ending = self.max_tokens, self.min_tokens, self.ignore_eos, self.stop
        sampling = self.seed, self.temperature, self.top_p
        rest = self.extras_hash + self.cache_salt
        return digest(msgspec.msgpack.encode((prompt, ending, sampling)) + rest)

    def body_hash(self, input_hash: bytes) -> bytes:
        """With `model` and the labels too. Keys and ids of earlier releases hold `input_hash`."""
        return digest(msgspec.msgpack.encode((input_hash, self.model, self.labels_hash)))


class _StreamOptions(Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_event_ids: bool | None = None


class Settings(Struct):
    """The fields that every API has under the same names."""

    model: Annotated[str, Meta(max_length=256)] | None = None
    min_tokens: _Index | None = None
    ignore_eos: bool | None = None
    seed: _Whole | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: _Share | None = None
    stream: bool | None = None
    cache_salt: _Salt | None = None
    extra_key: _Salt | None = None
    chat_template_kwargs: dict[str, Any] | None = None
    skip_special_tokens: bool | None = None
    top_k: Limit | None = None
    min_p: _Share | None = None
    presence_penalty: _Penalty | None = None
    frequency_penalty: _Penalty | None = None
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] | None = None
    logit_bias: Annotated[_Biases, Meta(max_length=MAX_BIASES)] | _Nothing | None = None
    stop_token_ids: Annotated[list[_Index], Meta(max_length=MAX_STOP_TOKENS)] | None = None
    ringserve_copy: str | None = None


class ChatBody(Settings):
    messages: Annotated[list[Message], Meta(max_length=MAX_MESSAGES)] | None = None
    prompt: str | list[str | _Whole | list[_Whole]] | None = None
    max_tokens: Limit | None = None
    max_completion_tokens: Limit | None = None
    stop: str | Annotated[list[str], Meta(max_length=MAX_STOPS)] | None = None
    stream_options: _StreamOptions | None = None
    tools: Annotated[list[dict[str, Any]], Meta(max_length=MAX_TOOLS)] | None = None
    tool_choice: Literal["none", "auto", "required"] | ToolChoice | None = None
    parallel_tool_calls: bool | None = None
    response_format: ResponseFormat | None = None
    n: Annotated[float, Meta(ge=1, le=MAX_CHOICES, multiple_of=1)] | None = None
    echo: bool | None = None
    continue_final_message: bool | None = None
    add_generation_prompt: bool | None = None
    add_special_tokens: bool | None = None
    reasoning_effort: str | None = None
    thinking_token_budget: Limit | None = None
    reasoning_format: str | None = None
    separate_reasoning: bool | None = None
    include_reasoning: bool | None = None
    logprobs: bool | _Logprobs | None = None
    top_logprobs: _Logprobs | None = None
    return_token_ids: bool | None = None


_decode = msgspec.json.Decoder(ChatBody).decode


def parse(data: bytes | bytearray, labels: Labels = LABELS, *, chat: bool | None) -> Ask:
    """Return what the body asks for, or raise `ApiError`. With `chat=None` the body decides."""
    with reading(data) as text:
        body = _decode(text)
        fields = check_chat_keys(body, text, labels)
        return ask_of(body, body.prompt is None if chat is None else chat, fields)


def check_chat_keys(body: ChatBody, text: bytes | bytearray, labels: Labels) -> dict[str, Raw]:
    """`tools` is decoded as plain dictionaries for the template, but is not free-form."""
    return check_keys(replace(body, tools=read_tools(body.tools or [])), text, labels)


@contextmanager
def reading(data: bytes | bytearray) -> Iterator[bytes | bytearray]:
    """Yield a body's JSON text, and turn what goes wrong in decoding it into `ApiError`."""
    if len(data) > MAX_VALUES and sum(map(data.count, (b",", b"[", b"{"))) > MAX_VALUES:
        raise ApiError("body_too_large", f"the body has over {MAX_VALUES} commas and brackets")
    try:
        yield data.removeprefix(BOM_UTF8)
    except msgspec.ValidationError as error:
        path = re.search(r"`\$\.(.*)`$", str(error))
        path = path or re.search(r"missing required field `(.*)`$", str(error))
        raise ApiError("invalid_value", str(error), param=path and path[1]) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ApiError("invalid_json", f"the body is not JSON in UTF-8: {error}") from None
    except RecursionError:
        raise ApiError("invalid_json", "the body is nested too deeply") from None


def ask_of(body: ChatBody, is_chat: bool, fields: dict[str, Raw]) -> Ask:
    """`fields` has the top-level keys of the request as it was sent."""
    messages, chat = _chat(body) if is_chat else ((), None)
    prompts = ("",) if is_chat else _prompts(body)
    constraint = read_constraint(
        read_tools(body.tools or []),
        body.tool_choice,
        body.parallel_tool_calls is not False,
        body.response_format,
    )
    if body.reasoning_effort not in (None, UNASKED, *EFFORTS):
        raise invalid("reasoning_effort", f"must be one of {', '.join(EFFORTS)}")
    for name in ("min_tokens", "ignore_eos"):
        if getattr(body, name) and constraint.has_grammar:
            raise unsupported(name, "cannot be used where a schema decides the answer's end")
    if chat and chat.begun.strip() and constraint.from_first_token:
        problem = "asks to continue a message, but a schema or a required call must begin one"
        raise unsupported("continue_final_message", problem)
    add_special_tokens = is_chat or body.add_special_tokens is not False
    shown = _shown(body) if is_chat else PLAIN.thinking
    skip = body.skip_special_tokens is not False
    sampling, choices = _sampling(body, is_chat), (int(body.n or 1), bool(body.echo), prompts[1:])
    budget = _limit(body.thinking_token_budget)
    extras = Extras(chat, add_special_tokens, sampling, constraint, shown, skip, *choices, budget)
    plain = extras == PLAIN
    salts = [body.cache_salt or "", body.extra_key or ""]
    usage = body.stream_options or _StreamOptions()
    min_tokens = int(body.min_tokens or 0)
    stops = _stops(body.stop)
    spells_tokens = _may_spell_tokens(messages, stops)
    return Ask(
        messages=messages,
        prompt=prompts[0],
        model=body.model or None,
        max_tokens=_max_tokens(body, is_chat),
        min_tokens=min_tokens,
        ignore_eos=bool(body.ignore_eos),
        stop=stops,
        seed=None if body.seed is None or body.seed == UNSET else int(body.seed) % (1 << 64),
        temperature=1.0 if body.temperature is None else body.temperature,
        top_p=1.0 if body.top_p is None else body.top_p,
        stream=bool(body.stream),
        include_usage=bool(usage.include_usage),
        continuous_usage=bool(usage.continuous_usage_stats),
        token_ids=bool(body.return_token_ids),
        event_ids=bool(body.stream) and usage.include_event_ids is not False,
        cache_salt=digest(msgspec.json.encode(salts)) if any(salts) else b"",
        extras=PLAIN if plain else extras,
        extras_hash=_hash_of(extras, spells_tokens),
        chat_size=len(msgspec.json.encode(chat)) if chat else 0,
        labels_hash=labels_hash(fields),
        copy=body.ringserve_copy or "",
        session=label_hash(fields, "session_id"),
        flex=bytes(fields.get("service_tier", b"")) == b'"flex"',
        names_tier=bytes(fields.get("service_tier", b"null")) != b"null",
    )


def _max_tokens(body: ChatBody, is_chat: bool) -> int | None:
    """None stands for the rest of the context."""
    for name in ("max_completion_tokens", "max_tokens"):
        if getattr(body, name) == 0 and not body.echo:
            advice = "to fill the cache, ask for 1" if is_chat else "0 needs `echo`"
            raise invalid(name, f"must be at least 1, or {UNSET} for no limit; {advice}")
    default = None if is_chat else max(COMPLETION_TOKENS, body.min_tokens or 0)
    limits = body.max_completion_tokens, body.max_tokens
    return _limit(next((each for each in limits if each is not None), default))


def _limit(limit: float | None) -> int | None:
    return None if limit is None or limit == UNSET else int(limit)


def _shown(body: ChatBody) -> Shown:
    shown = _REASONING_FORMATS.get(body.reasoning_format or "auto")
    if shown is None:
        raise unsupported("reasoning_format", f"must be one of {', '.join(_REASONING_FORMATS)}")
    if body.include_reasoning is False:
        return "hidden"
    return "inline" if body.separate_reasoning is False and shown == "apart" else shown


def _may_spell_tokens(messages: tuple[tuple[str, str], ...], stops: tuple[bytes, ...]) -> bool:
    """Whether `RULES` decide if some of a plain request's text is a special token."""
    marked = any(sign in stop for stop in stops for sign in (b"<", b"["))
    return marked or any(_TAGS.search(text) for _, text in messages)


def _hash_of(extras: Extras, spells_tokens: bool) -> bytes:
    if extras == PLAIN and not spells_tokens:
        return b""
    ruled = spells_tokens or extras.chat or extras.constraint != Constraint()
    rules = RULES + _PINNED if extras.constraint != Constraint() else RULES
    return digest(msgspec.json.encode(extras) + (rules if ruled else b""))


def _chat(body: ChatBody) -> tuple[tuple[tuple[str, str], ...], Chat | None]:
    """Return the (role, content) pairs, and the whole chat if they do not say it all."""
    if not body.messages:
        raise invalid("messages", "needs at least one message")
    for name in ("prompt", "echo"):
        if getattr(body, name):
            raise unsupported(name, "is for /v1/completions")
    if body.continue_final_message and body.add_generation_prompt:
        raise invalid("continue_final_message", "cannot be true with `add_generation_prompt`")
    pairs = []
    messages = []
    plain = True
    for index, message in enumerate(body.messages):
        text, read = read_message(message, f"messages[{index}]")
        pairs.append((message.role, text))
        messages.append(read)
        plain = plain and len(read) == 2 and len(text) == len(read["content"])
    if not plain and (ordered := in_order_of_calls(messages)) != messages:
        messages, pairs = ordered, [(each["role"], each["content"]) for each in ordered]
    continues = bool(body.continue_final_message)
    chat = Chat(
        messages,
        tools=list(map(without_labels, body.tools or ())) or None,
        variables=body.chat_template_kwargs or {},
        add_generation_prompt=body.add_generation_prompt is not False and not continues,
        continue_final_message=continues,
        continues_thinking=continues and ends_in_thinking(body.messages[-1]),
        add_special_tokens=bool(body.add_special_tokens),
        may_think=body.reasoning_effort != "none",
        effort="" if body.reasoning_effort == "none" else body.reasoning_effort or "",
    )
    return tuple(pairs), None if plain and chat == Chat(messages) else chat


def _prompts(body: ChatBody) -> tuple[str | tuple[int, ...], ...]:
    given: Any = body.prompt
    is_list = isinstance(given, list) and given and isinstance(given[0], str | list)
    if is_list and len(given) * (body.n or 1) > MAX_CHOICES:
        raise invalid("prompt", f"and `n` ask for over {MAX_CHOICES} choices")
    prompts = tuple(map(_prompt, given if is_list else [given]))
    of_chats = {
        "messages": body.messages,
        "tools": body.tools,
        "chat_template_kwargs": body.chat_template_kwargs,
        "reasoning_effort": body.reasoning_effort,
        "thinking_token_budget": _limit(body.thinking_token_budget) is not None,
        "include_reasoning": body.include_reasoning is False,
        "reasoning_format": body.reasoning_format == "hidden",
    }
    for name in filter(of_chats.get, of_chats):
        raise unsupported(name, "is for /v1/chat/completions")
    return prompts


def _prompt(prompt: Any) -> str | tuple[int, ...]:
    if not prompt:
        raise invalid("prompt", "is missing or empty")
    if isinstance(prompt, str):
        return prompt
    if not (isinstance(prompt, list) and set(map(type, prompt)) <= {int, float}):
        raise invalid("prompt", "mixes token ids with whole prompts")
    if min(prompt) < 0 or max(prompt) >= 1 << 32:
        raise invalid("prompt", "holds an id outside 32 bits")
    return tuple(map(int, prompt))


def _sampling(body: ChatBody, is_chat: bool) -> Sampling:
    logprobs = None
    if body.logprobs is True:
        logprobs = int(body.top_logprobs or 0)
    elif body.top_logprobs:
        raise invalid("top_logprobs", "needs `logprobs` to be true")
    elif isinstance(body.logprobs, float):
        if is_chat:
            raise invalid("logprobs", "is true or false in a chat; see `top_logprobs`")
        logprobs = int(body.logprobs)
    biases = body.logit_bias if isinstance(body.logit_bias, dict) else {}
    return Sampling(
        top_k=max(0, int(body.top_k or 0)),
        min_p=body.min_p or 0.0,
        presence_penalty=body.presence_penalty or 0.0,
        frequency_penalty=body.frequency_penalty or 0.0,
        repetition_penalty=body.repetition_penalty or 1.0,
        logit_bias=dict(sorted(biases.items())),
        stop_token_ids=tuple(sorted(set(map(int, body.stop_token_ids or ())))),
        logprobs=logprobs,
    )


def _stops(stop: str | list[str] | None) -> tuple[bytes, ...]:
    if not stop:
        return ()
    stops = {text.encode() for text in ([stop] if isinstance(stop, str) else stop) if text}
    if any(len(text) > MAX_STOP_BYTES for text in stops):
        raise invalid("stop", f"has a string of over {MAX_STOP_BYTES} bytes")
    return tuple(sorted(stops))
