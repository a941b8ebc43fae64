"""Reads the body of `/v1/messages` as a chat."""

import re
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct
from msgspec.json import Decoder, encode

from ringserve.backends.features import UNASKED
from ringserve.gateway.api.constraints import Definition, ResponseFormat, ToolChoice
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import (
    LABELS,
    Labels,
    Unread,
    Variant,
    check_keys,
    invalid,
    unsupported,
)
from ringserve.gateway.api.messages import Name
from ringserve.gateway.api.request import (
    MAX_STOPS,
    Ask,
    ChatBody,
    Limit,
    Settings,
    Translation,
    reading,
)
from ringserve.gateway.api.translation import (
    Turns,
    chat_of,
    check_direct,
    function_tool,
    only_functions,
    only_text,
    translated,
)

_ATTRIBUTION = re.compile(r"x-anthropic-billing-header:.*")
"""Claude Code begins `system` with this label. It may differ in each request, and as part of the
prompt it would keep all that follows out of the cache."""


class _Text(Variant):
    KEYS = {"text": "text"}  # noqa: RUF012
    text: str | None = None


class _Block(_Text):
    KEYS = {  # noqa: RUF012
        "text": "text",
        "thinking": "thinking",
        "redacted_thinking": "data",
        "tool_use": "id name input",
        "tool_result": "tool_use_id content is_error status",
    }
    thinking: str | None = None
    id: Name | None = None
    name: Name | None = None
    input: str | dict[str, Any] | None = None
    tool_use_id: Name | None = None
    content: str | list[_Text] | Unread | None = None
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None


class _Message(Struct):
    role: Literal["user", "assistant", "system"]
    content: str | list[_Block]
    clear_at: Literal["never", "next_user_message"] | None = None
    output_config: Annotated[dict[str, Any], Meta(max_length=0)] | None = None


class _Tool(Variant):
    KEYS = dict.fromkeys(
        ("", "custom"), "name description input_schema input_examples strict allowed_callers"
    )
    name: Name | None = None
    description: str | None = None
    input_schema: dict[str, Any] | None = None
    input_examples: list[dict[str, Any]] | None = None
    strict: bool | None = None
    allowed_callers: list[str] | None = None


class _Choice(Struct):
    type: Literal["auto", "any", "tool", "none"]
    name: Name | None = None
    disable_parallel_tool_use: bool | None = None


class _Thinking(Struct):
    type: Literal["enabled", "adaptive", "disabled"]
    display: Name | None = None
    budget_tokens: Limit | None = None


class _Output(Struct):
    effort: Literal["low", "medium", "high", "xhigh", "max"] | None = None
    format: ResponseFormat | None = None


class _Edit(Variant):
    KEYS = {"clear_thinking": ""}  # noqa: RUF012

    @property
    def kind(self) -> str:
        return re.sub(r"_[0-9]{8}$", "", self.type or "")


class _Edits(Struct):
    edits: list[_Edit] | None = None


class _Body(Settings):
    messages: list[_Message] | None = None
    system: str | list[_Text] | None = None
    max_tokens: Limit | None = None
    stop_sequences: Annotated[list[str], Meta(max_length=MAX_STOPS)] | None = None
    tools: list[_Tool] | None = None
    tool_choice: _Choice | None = None
    thinking: _Thinking | None = None
    output_config: _Output | None = None
    output_format: ResponseFormat | None = None
    context_management: _Edits | None = None


_NAMES = {
    r"messages.*": "messages",
    r"continue_final_message": "messages[-1].role",
    r"stop": "stop_sequences",
    r"reasoning_effort": "output_config.effort",
    r"thinking_token_budget": "thinking.budget_tokens",
    r"response_format.*": "output_config.format",
    r"(tools\[\d+\])\.function(\.name)?.*": r"\1\2",
}
_STORED = ("container", "thread", "resumption")
_TRANSLATION = Translation("messages", _NAMES)
_decode = Decoder(_Body).decode


def parse(data: bytes | bytearray, labels: Labels = LABELS, *, to_count: bool = False) -> Ask:
    with reading(data) as text:
        body = _decode(text)
        fields = check_keys(body, text, labels, _STORED)
        if body.max_tokens is None and not to_count:
            raise invalid("max_tokens", "is missing")
        _check_edits(body.context_management or _Edits())
        tools = [_function(tool, index) for index, tool in enumerate(body.tools or ())]
        turns = _turns(body)
        chat = chat_of(body, turns, tools)
        chat.max_tokens = body.max_tokens
        chat.stop = body.stop_sequences
        chat.response_format = body.output_format
        if body.output_config and body.output_config.format:
            if body.output_format not in (None, body.output_config.format):
                raise invalid("output_format", "differs from `output_config.format`")
            chat.response_format = body.output_config.format
        if body.tool_choice:
            _choose(chat, body.tool_choice)
        _set_thinking(chat, body)
        chat.continue_final_message = any(
            last.role == "assistant" and not last.tool_calls for last in turns.messages[-1:]
        )
        return translated(chat, fields, _TRANSLATION)


def _check_edits(edits: _Edits) -> None:
    """Past thinking is the template's to keep or drop, and nothing else is ever dropped."""
    for edit in edits.edits or ():
        if edit.kind not in edit.KEYS:
            raise unsupported("context_management", f"cannot have the edit {edit.kind[:64]!r}")


def _turns(body: _Body) -> Turns:
    if not body.messages:
        raise invalid("messages", "needs at least one message")
    turns = Turns()
    if body.system:
        texts = _texts(body.system, "system")
        if texts := [text for text in texts if not _ATTRIBUTION.fullmatch(text)]:
            turns.say("system", texts)
    last_user = max((at for at, m in enumerate(body.messages) if m.role == "user"), default=0)
    for index, message in enumerate(body.messages):
        if message.clear_at == "next_user_message" and index < last_user:
            continue
        if isinstance(message.content, str):
            turns.say(message.role, [message.content])
        else:
            _add_blocks(turns, message.role, message.content, index)
    turns.drop_empty_answer()  # To continue it is to begin an answer.
    return turns


def _add_blocks(turns: Turns, role: str, blocks: list[_Block], index: int) -> None:
    texts: list[str] = []
    for at, block in enumerate(blocks):
        if block.type == "text" and block.text is not None:
            texts.append(block.text)
            continue
        param = f"messages[{index}].content[{at}]"
        match role, block.type:
            case "assistant", "thinking" | "redacted_thinking":
                if texts and block.thinking:  # A continued message goes on from its last block.
                    turns.say(role, texts)
                    texts = []
                turns.think(block.thinking or "")
            case "assistant", "tool_use":
                if not (block.id and block.name):
                    raise invalid(param, "needs an `id` and a `name`")
                turns.call(block.id, block.name, block.input)
            case "user", "tool_result":
                if not block.tool_use_id:
                    raise invalid(param, "needs a `tool_use_id`")
                result = _texts(block.content or "", f"{param}.content")
                has_failed = block.is_error or block.status == "failed"
                turns.result(block.tool_use_id, ["Error:", *result] if has_failed else result)
            case _, "thinking" | "redacted_thinking" | "tool_use" | "tool_result":
                raise invalid(param, f"is a {block.type} block in a message of the {role}")
            case _:
                raise _no_text(block, param)
    if texts or not blocks:  # A result must follow its call, so the user's own words come last.
        turns.say(role, texts)


def _texts(content: str | list[_Text] | Unread, param: str) -> list[str]:
    if isinstance(content, str):
        return [content]
    if not isinstance(content, list):
        raise invalid(param, "must be a string or a list of blocks")
    texts: list[str] = []
    for block in content:
        if block.type != "text" or block.text is None:
            raise _no_text(block, f"{param}[{len(texts)}]")
        texts.append(block.text)
    return texts


def _no_text(block: _Text, param: str) -> ApiError:
    return invalid(param, "has no `text`") if block.type == "text" else only_text(param, block.kind)


def _function(tool: _Tool, index: int) -> dict[str, Any]:
    if tool.type and tool.type != "custom":
        raise only_functions(f"tools[{index}]", tool.type)
    if not tool.name:
        raise invalid(f"tools[{index}]", "needs a `name`")
    check_direct(f"tools[{index}]", tool.allowed_callers)
    description = tool.description
    if tool.input_examples:
        description = f"{description or ''}\n\nExamples: {encode(tool.input_examples).decode()}"
    return function_tool(tool.name, description, tool.input_schema, tool.strict)


def _choose(chat: ChatBody, choice: _Choice) -> None:
    chat.parallel_tool_calls = not choice.disable_parallel_tool_use
    if choice.type == "tool":
        chat.tool_choice = ToolChoice(function=Definition(choice.name or ""))
    elif choice.name:
        raise invalid("tool_choice.name", 'needs the type "tool"')
    else:
        chat.tool_choice = "required" if choice.type == "any" else choice.type


def _set_thinking(chat: ChatBody, body: _Body) -> None:
    """A program that asks for no thinking takes the first block of an answer for its text."""
    if body.thinking and body.thinking.type != "disabled":
        effort = body.output_config.effort if body.output_config else None
        chat.reasoning_effort = effort or "default"
        chat.thinking_token_budget = body.thinking.budget_tokens
        chat.include_reasoning = body.thinking.display != "omitted"
    else:
        chat.reasoning_effort = "none" if body.thinking else UNASKED
        chat.include_reasoning = False
