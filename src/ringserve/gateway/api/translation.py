"""Reads a request of another API as the chat that says the same.

One conversation then has one prompt, one cache and one answer, whichever API it comes by.
A nested option that a chat cannot honour has a type that admits only its neutral values.
"""

from collections.abc import Iterable, Mapping
from typing import Any

from msgspec import Raw
from msgspec.json import Decoder
from msgspec.structs import astuple, replace

from ringserve.gateway.api.constraints import MAX_TOOLS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import (
    NEUTRAL,
    check_neutral,
    check_other_fields,
    invalid,
    label_hash,
    labels_hash,
    unsupported,
)
from ringserve.gateway.api.messages import Invocation, Message, Part, PastCall
from ringserve.gateway.api.request import (
    MAX_MESSAGES,
    SUPPORTED,
    Ask,
    ChatBody,
    Settings,
    Translation,
    ask_of,
)

STORED = "needs stored state, and ringserve keeps none; send the whole conversation in each request"

_SETTINGS = len(Settings.__struct_fields__)
_CHAT_ONLY = dict.fromkeys(SUPPORTED - NEUTRAL.keys(), ()) | {
    "logprobs": (False,),
    "top_logprobs": (0,),
}
_decode_fields = Decoder(dict[str, Raw]).decode


class Fields:
    """What becomes of each field of one API's body. `fields` has the rule for all others."""

    def __init__(
        self, read: Iterable[str], stored: Iterable[str], neutral: Mapping[str, tuple[Any, ...]]
    ) -> None:
        """`stored` name stored state. `neutral` are refused, except with these values or null."""
        self._read = frozenset(read)
        self._stored = frozenset(stored)
        self._neutral = {**_CHAT_ONLY, **neutral}

    def check(self, text: bytes | bytearray) -> dict[str, Raw]:
        """Return the fields that are not read, all of which change no answer."""
        others = {name: raw for name, raw in _decode_fields(text).items() if name not in self._read}
        for name, raw in others.items():
            if name in self._stored and bytes(raw) not in (b"null", b"false"):
                raise unsupported(name, STORED)
            if name in self._neutral:
                check_neutral(name, raw, self._neutral[name])
        check_other_fields(others, self._read)
        return others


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


def check_direct(param: str, defer_loading: bool | None, callers: list[str] | None) -> None:
    """The model sees every tool from the start, and may call it itself."""
    if defer_loading:
        raise unsupported(f"{param}.defer_loading", "is not supported")
    if callers is not None and "direct" not in callers:
        raise unsupported(f"{param}.allowed_callers", 'is not supported, except with "direct"')


def chat_of(body: Settings, turns: Turns, tools: list[dict[str, Any]]) -> ChatBody:
    chat = ChatBody(*astuple(body)[:_SETTINGS])
    chat.messages, chat.tools = turns.messages, tools
    return chat


def translated(chat: ChatBody, labels: dict[str, Raw], translation: Translation) -> Ask:
    try:
        if len(chat.tools or ()) > MAX_TOOLS:
            raise invalid("tools", f"has over {MAX_TOOLS} functions")
        if len(chat.messages or ()) > MAX_MESSAGES:
            raise invalid("messages", f"has over {MAX_MESSAGES} messages and results")
        ask = ask_of(chat, True, labels_hash(labels, frozenset()))
    except ApiError as error:
        raise translation.renamed(error) from None
    return replace(
        ask,
        session=label_hash(labels, "session_id"),
        translation=translation,
        extras_hash=ask.extras_hash + translation.endpoint.encode(),
    )


def only_text(param: str, kind: str) -> ApiError:
    return unsupported(param, f"has the type {kind[:64]!r}, but only text and calls are supported")


def only_functions(param: str, kind: str) -> ApiError:
    problem = "but only functions that the client runs are supported"
    return unsupported(param, f"has the type {kind[:64]!r}, {problem}")


def _content(texts: list[str]) -> str | list[Part]:
    return texts[0] if len(texts) == 1 else [Part("text", text) for text in texts]
