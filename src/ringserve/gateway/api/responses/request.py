"""Reads the body of `/v1/responses` as a chat."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct
from msgspec.json import Decoder, encode

from ringserve.gateway.api.constraints import (
    AllowedTools,
    Definition,
    ResponseFormat,
    Tool,
    ToolChoice,
)
from ringserve.gateway.api.fields import (
    LABELS,
    STORED,
    Labels,
    Unread,
    Variant,
    check_keys,
    invalid,
    unsupported,
)
from ringserve.gateway.api.messages import Name
from ringserve.gateway.api.request import MAX_STOPS, Ask, Limit, Settings, Translation, reading
from ringserve.gateway.api.translation import (
    Turns,
    chat_of,
    check_direct,
    function_tool,
    only_functions,
    only_text,
    translated,
)


class _Part(Variant):
    KEYS = {  # noqa: RUF012
        **dict.fromkeys(("text", "input_text", "output_text"), "text"),
        **dict.fromkeys(("reasoning_text", "summary_text"), "text"),
        "refusal": "refusal",
    }
    text: str | None = None
    refusal: str | None = None


class _Item(Variant):
    KEYS = {  # noqa: RUF012
        "message": "role content",
        "reasoning": "content summary",
        "function_call": "call_id name namespace arguments",
        "function_call_output": "call_id output",
    }
    role: Literal["user", "assistant", "system", "developer"] | None = None
    content: str | list[_Part] | None = None
    summary: list[_Part] | None = None
    call_id: Name | None = None
    name: Name | None = None
    namespace: Name | None = None
    arguments: str | dict[str, Any] | None = None
    output: str | list[_Part] | Unread | None = None

    @property
    def kind(self) -> str:
        return self.type or ("message" if self.role or self.content else "item_reference")


class _Function(Variant, omit_defaults=True):
    KEYS = {"function": "name description parameters strict allowed_callers"}  # noqa: RUF012
    name: Name | None = None
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None
    allowed_callers: list[str] | None = None


class _Tool(_Function):
    KEYS = _Function.KEYS | {"namespace": "name description tools"}
    tools: list[_Function] | None = None


class _Named(Variant, omit_defaults=True):
    KEYS = {"function": "name namespace"}  # noqa: RUF012
    name: Name | None = None
    namespace: Name | None = None


class _Choice(_Named):
    KEYS = _Named.KEYS | {"allowed_tools": "mode tools"}
    mode: Literal["auto", "required"] | None = None
    tools: list[_Named] | None = None


class _Format(Struct, omit_defaults=True):
    type: str
    name: Name | None = None
    schema: dict[str, Any] | None = None
    strict: bool | None = None


class _Text(Struct, omit_defaults=True):
    format: _Format | None = None
    verbosity: Name | None = None


class _Reasoning(Struct, omit_defaults=True):
    effort: Name | None = None
    mode: Literal["standard"] | None = None
    context: Literal["auto"] | None = None


class _StreamOptions(Struct):
    include_event_ids: bool | None = None


class _CacheOptions(Struct):
    prewarm: bool | None = None


class _Body(Settings):
    input: str | list[_Item] | None = None
    instructions: str | None = None
    max_output_tokens: Limit | None = None
    stop: str | Annotated[list[str], Meta(max_length=MAX_STOPS)] | None = None
    tools: list[_Tool] | None = None
    tool_choice: Literal["none", "auto", "required"] | _Choice | None = None
    parallel_tool_calls: bool | None = None
    text: _Text | None = None
    reasoning: _Reasoning | None = None
    include: list[str] | None = None
    stream_options: _StreamOptions | None = None
    metadata: dict[str, Any] | None = None
    prompt_cache_options: _CacheOptions | None = None


_NAMES = {
    r"messages.*": "input",
    r"max_tokens": "max_output_tokens",
    r"reasoning_effort": "reasoning.effort",
    r"response_format.*": "text.format",
    r"tools\[\d+\]\.function.*": "tools",
}
_STORED = ("previous_response_id", "conversation", "prompt", "background")
_decode = Decoder(_Body).decode


def parse(data: bytes | bytearray, labels: Labels = LABELS) -> Ask:
    with reading(data) as text:
        body = _decode(text)
        fields = check_keys(body, text, labels, _STORED)
        _check_options(body)
        namespaces: dict[str, str] = {}
        chat = chat_of(body, _turns(body), _functions(body.tools or [], namespaces))
        chat.max_tokens = body.max_output_tokens
        chat.stop = body.stop
        chat.parallel_tool_calls = body.parallel_tool_calls
        choice = body.tool_choice
        chat.tool_choice = _tool_choice(choice) if isinstance(choice, _Choice) else choice
        if body.reasoning:
            chat.reasoning_effort = body.reasoning.effort
        if body.text and (form := body.text.format):
            chat.response_format = ResponseFormat(form.type, schema=form.schema)
        return translated(
            chat, fields, Translation("responses", _NAMES, _repeated(body), namespaces)
        )


def _check_options(body: _Body) -> None:
    if body.text and body.text.verbosity not in (None, "medium"):
        raise unsupported("text.verbosity", 'is not supported, except as "medium"')
    if body.prompt_cache_options and body.prompt_cache_options.prewarm:
        raise unsupported("prompt_cache_options.prewarm", "is not supported")
    if body.include and "message.output_text.logprobs" in body.include:
        raise unsupported("include", "asks for log probabilities; use /v1/chat/completions")
    if body.stream_options and body.stream_options.include_event_ids is False:
        raise unsupported("stream_options.include_event_ids", "is for /v1/chat/completions")


def _turns(body: _Body) -> Turns:
    turns = Turns()
    if body.instructions:
        turns.say("system", [body.instructions])
    if isinstance(body.input, str):
        turns.say("user", [body.input])
        return turns
    if body.input is None:
        raise invalid("input", "is missing")
    for index, item in enumerate(body.input):
        match item.kind:
            case "message":
                if not item.role:
                    raise invalid(f"input[{index}]", "needs a `role`")
                turns.say(item.role, _texts(item.content, index, "content"))
            case "reasoning":
                turns.think("\n".join(_texts(item.content or item.summary or "", index, "content")))
            case "function_call":
                if not (item.call_id and item.name):
                    raise invalid(f"input[{index}]", "needs a `call_id` and a `name`")
                turns.call(item.call_id, _full_name(item.namespace, item.name), item.arguments)
            case "function_call_output":
                if not item.call_id:
                    raise invalid(f"input[{index}]", "needs a `call_id`")
                turns.result(item.call_id, _texts(item.output, index, "output"))
            case "item_reference":
                problem = f"is an item_reference, which {STORED}, as SDKs do if `store` is false"
                raise unsupported(f"input[{index}]", problem)
            case other:
                raise only_text(f"input[{index}]", other)
    return turns


def _texts(content: str | list[_Part] | Unread | None, index: int, name: str) -> list[str]:
    if isinstance(content, str):
        return [content]
    if not isinstance(content, list):
        raise invalid(f"input[{index}].{name}", "must be a string or a list of parts")
    texts: list[str] = []
    for part in content:
        text = part.refusal if part.type == "refusal" else part.text
        if text is None or part.kind not in part.KEYS:
            param = f"input[{index}].{name}[{len(texts)}]"
            is_text = part.kind in part.KEYS
            raise invalid(param, "has no text") if is_text else only_text(param, part.kind)
        texts.append(text)
    return texts


def _functions(tools: list[_Tool], namespaces: dict[str, str]) -> list[dict[str, Any]]:
    """A chat has no namespaces. One becomes part of each name, and of the first description."""
    functions = []
    for index, tool in enumerate(tools):
        if tool.type != "namespace":
            functions.append(_function(tool, f"tools[{index}]"))
            continue
        for at, inner in enumerate(tool.tools or ()):
            preface = None if at else tool.description
            functions.append(_function(inner, f"tools[{index}].tools[{at}]", tool.name, preface))
            namespaces[functions[-1]["function"]["name"]] = tool.name or ""
    return functions


def _function(
    tool: _Function, param: str, namespace: str | None = None, preface: str | None = None
) -> dict[str, Any]:
    if tool.type != "function":
        raise only_functions(param, tool.kind)
    if not tool.name:
        raise invalid(param, "needs a `name`")
    check_direct(param, tool.allowed_callers)
    description = f"{preface}\n\n{tool.description or ''}" if preface else tool.description
    return function_tool(
        _full_name(namespace, tool.name), description, tool.parameters, tool.strict
    )


def _full_name(namespace: str | None, name: str) -> str:
    return f"{namespace}.{name}" if namespace else name


def _tool_choice(choice: _Choice) -> ToolChoice:
    if choice.type != "allowed_tools":
        return ToolChoice(function=_chosen(choice))
    tools = [Tool(_chosen(each)) for each in choice.tools or ()]
    return ToolChoice("allowed_tools", allowed_tools=AllowedTools(choice.mode or "auto", tools))


def _chosen(choice: _Named) -> Definition:
    if choice.type != "function":
        raise only_functions("tool_choice", choice.kind)
    return Definition(_full_name(choice.namespace, choice.name or ""))


def _repeated(body: _Body) -> bytes:
    fields = {
        "instructions": body.instructions,
        "tools": body.tools or (),
        "tool_choice": body.tool_choice or "auto",
        "parallel_tool_calls": body.parallel_tool_calls is not False,
        "text": body.text or {"format": {"type": "text"}},
        "reasoning": body.reasoning,
        "max_output_tokens": body.max_output_tokens and int(body.max_output_tokens),
        "temperature": 1.0 if body.temperature is None else body.temperature,
        "top_p": 1.0 if body.top_p is None else body.top_p,
        "metadata": body.metadata or {},
    }
    return encode(fields)[1:-1]
