"""Reads a chat's messages into what a chat template takes.

A role or a part that a template would not know is refused by name, because a template would pass
over it in silence. Whatever a client makes of an answer is taken back, also if that answer was
empty, or was cut off in its thinking or in a call.
"""

from itertools import dropwhile
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from ringserve.gateway.api.fields import Unread, Variant, invalid, unsupported
from ringserve.gateway.api.tool_calls import read_arguments

ROLES = ("system", "developer", "user", "assistant", "tool", "function")

_THOUGHTS = ("reasoning", "thinking")
"""The types of the parts in which some clients keep an answer's thinking."""
_MAY_BE_EMPTY = ("assistant", "tool", "function")
Name = Annotated[str, Meta(max_length=256)]


class Part(Variant):
    KEYS = {  # noqa: RUF012
        "text": "text",
        "refusal": "refusal",
        **dict.fromkeys(_THOUGHTS, "text reasoning thinking"),
    }
    text: str | None = None
    refusal: str | None = None
    reasoning: str | None = None
    thinking: str | None = None


class Invocation(Struct):
    name: Name
    arguments: str | dict[str, Any] | None = None


class PastCall(Struct):
    id: Name
    function: Invocation
    type: Literal["function"] | None = None


class Message(Struct):
    role: Name
    content: str | list[Part] | None = None
    refusal: str | None = None
    name: Name | None = None
    tool_calls: list[PastCall] | None = None
    tool_call_id: Name | None = None
    reasoning_content: str | None = None
    thinking: str | bool | Unread | list[Unread] | None = None
    """Only text is reasoning. Some clients send their settings or signed blocks under this name."""
    reasoning: str | None = None


def read_message(message: Message, field: str) -> tuple[str, dict[str, Any]]:
    """Return the message's text with its parts run together, and the message for a template."""
    if message.role not in ROLES:
        raise invalid(f"{field}.role", f"is {message.role!r}, not one of {', '.join(ROLES)}")
    texts = _texts(message, f"{field}.content")
    read: dict[str, Any] = {"role": message.role, "content": "\n".join(texts)}
    if message.name:
        read["name"] = message.name
    if reasoning := message.reasoning_content or message.reasoning or _thoughts(message):
        read["reasoning_content"] = reasoning
    for name in ("thinking", "reasoning"):
        if (text := getattr(message, name)) and isinstance(text, str):
            read[name] = text
    if message.tool_call_id is not None:
        read["tool_call_id"] = message.tool_call_id
    if message.tool_calls:
        if message.role != "assistant":
            raise invalid(f"{field}.tool_calls", "belongs in a message of the assistant")
        read["tool_calls"] = list(map(_read_call, message.tool_calls))
    return "".join(texts), read


def ends_in_thinking(message: Message) -> bool:
    """Whether it has a part of thinking that no text follows."""
    parts = message.content if isinstance(message.content, list) else []
    last = list(dropwhile(lambda part: part.type not in _THOUGHTS, parts))
    return bool(last) and all(part.type in _THOUGHTS for part in last)


def _texts(message: Message, field: str) -> list[str]:
    content = message.content
    if content is None and message.refusal is None and message.role not in _MAY_BE_EMPTY:
        raise invalid(field, "is missing")
    texts = []
    if isinstance(content, list):
        texts = [
            _part_text(part, f"{field}[{index}]")
            for index, part in enumerate(content)
            if not (message.role == "assistant" and part.type in _THOUGHTS)
        ]
    elif content:
        texts = [content]
    if message.role == "assistant":  # Joining an empty part would add a line that it never wrote.
        texts = list(filter(None, texts))
    return [*texts, message.refusal] if message.refusal else texts


def _thoughts(message: Message) -> str:
    parts = message.content if isinstance(message.content, list) else []
    thoughts = (part for part in parts if part.type in _THOUGHTS)
    return "\n".join(part.reasoning or part.thinking or part.text or "" for part in thoughts)


def _part_text(part: Part, field: str) -> str:
    if part.type not in ("text", "refusal"):
        raise unsupported(field, f"has the type {part.kind[:64]!r}, but only text is supported")
    text = part.text if part.type == "text" else part.refusal
    if text is None:
        raise invalid(field, f"has no `{part.type}`")
    return text


def _read_call(call: PastCall) -> dict[str, Any]:
    """Templates take a call's arguments as an object, where OpenAI's API has JSON text.

    A model may have written any text there, and its chat must still be able to go on.
    """
    arguments = call.function.arguments or {}
    if isinstance(arguments, str):
        read = read_arguments(arguments.strip() or "{}")
        arguments = {"invalid_json": arguments} if read is None else read
    function = {"name": call.function.name, "arguments": arguments}
    return {"id": call.id, "type": "function", "function": function}
