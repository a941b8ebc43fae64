"""Reads a request of another API as the chat that says the same.

One conversation then has one prompt, one cache and one answer, whichever API it comes by.
A nested option that a chat cannot honour has a type that admits only its neutral values.
"""

from typing import Any

from msgspec import Raw
from msgspec.structs import astuple, replace

from ringserve.gateway.api.constraints import MAX_TOOLS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import invalid, unsupported
from ringserve.gateway.api.messages import Invocation, Message, Part, PastCall
from ringserve.gateway.api.request import (
    MAX_MESSAGES,
    Ask,
    ChatBody,
    Settings,
    Translation,
    ask_of,
)

_SETTINGS = len(Settings.__struct_fields__)


class Turns:
    """Gathers a chat's messages. The pieces of an answer, which come one by one, become one."""

    def __init__(self) -> None:
        self.messages: list[Message] = []

    def say(self, role: str, texts: list[str]) -> None:
        if role == "assistant" and self._is_answering():
            self._add_parts([Part("text", text) for text in texts])
        else:
            self.messages.append(Message(role, _content(texts)))

    def think(self, text: str) -> None:
        if text:
            self._add_parts([Part("thinking", text)])

    def call(self, call_id: str, name: str, arguments: str | dict[str, Any] | None) -> None:
        answer = self._answer()
        answer.tool_calls = answer.tool_calls or []
        answer.tool_calls.append(PastCall(call_id, Invocation(name, arguments)))

    def result(self, call_id: str, texts: list[str]) -> None:
        self.messages.append(Message("tool", _content(texts), tool_call_id=call_id))

    def drop_empty_answer(self) -> None:
        if self._is_answering() and not (last := self.messages[-1]).tool_calls:
            parts = last.content if isinstance(last.content, list) else [Part("text", last.content)]
            if not any(part.text for part in parts):
                self.messages.pop()

    def _add_parts(self, parts: list[Part]) -> None:
        answer = self._answer()
        if not isinstance(answer.content, list):
            answer.content = [Part("text", answer.content)] if answer.content else []
        answer.content += parts

    def _is_answering(self) -> bool:
        return bool(self.messages) and self.messages[-1].role == "assistant"

    def _answer(self) -> Message:
        if not self._is_answering():
            self.messages.append(Message("assistant"))
        return self.messages[-1]


def function_tool(
    name: str, description: str | None, parameters: dict[str, Any] | None, strict: bool | None
) -> dict[str, Any]:
    given = {"name": name, "description": description, "parameters": parameters, "strict": strict}
    function = {key: value for key, value in given.items() if value is not None}
    return {"type": "function", "function": function}


def check_direct(param: str, callers: list[str] | None) -> None:
    """The model may call every tool itself."""
    if callers is not None and "direct" not in callers:
        raise unsupported(f"{param}.allowed_callers", 'is not supported, except with "direct"')


def chat_of(body: Settings, turns: Turns, tools: list[dict[str, Any]]) -> ChatBody:
    chat = ChatBody(*astuple(body)[:_SETTINGS])
    chat.messages, chat.tools = turns.messages, tools
    return chat


def translated(chat: ChatBody, fields: dict[str, Raw], translation: Translation) -> Ask:
    try:
        if len(chat.tools or ()) > MAX_TOOLS:
            raise invalid("tools", f"has over {MAX_TOOLS} functions")
        if len(chat.messages or ()) > MAX_MESSAGES:
            raise invalid("messages", f"has over {MAX_MESSAGES} messages and results")
        ask = ask_of(chat, True, fields)
    except ApiError as error:
        raise translation.renamed(error) from None
    # The hash keeps a resend to the API that it first came by.
    extras_hash = ask.extras_hash + translation.endpoint.encode()
    return replace(ask, translation=translation, extras_hash=extras_hash)


def only_text(param: str, kind: str) -> ApiError:
    return unsupported(param, f"has the type {kind[:64]!r}, but only text and calls are supported")


def only_functions(param: str, kind: str) -> ApiError:
    problem = "but only functions that the client runs are supported"
    return unsupported(param, f"has the type {kind[:64]!r}, {problem}")


def _content(texts: list[str]) -> str | list[Part]:
    return texts[0] if len(texts) == 1 else [Part("text", text) for text in texts]
