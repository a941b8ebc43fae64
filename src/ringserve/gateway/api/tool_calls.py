"""Finds the tool calls in an answer's text, as the text arrives.

| Format         | Models              | A call                                               |
|----------------|---------------------|------------------------------------------------------|
| `hermes`       | Qwen2.5, Qwen3      | `<tool_call>{"name": N, "arguments": A}</tool_call>` |
| `mistral`      | Mistral 7B, Nemo    | `[TOOL_CALLS][{"name": N, "arguments": A}, ...]`     |
| `mistral_args` | Small 3.2, Devstral | `[TOOL_CALLS]N[ARGS]A`, perhaps with `[CALL_ID]`     |
| `llama3`       | Llama 3.1 on        | `{"name": N, "parameters": A}`, before other text    |

- The result depends on the text alone, and not on how it is divided. So a stream adds up to the
  whole answer, also across a failover.
- The model's thinking never comes here, so a call in it is only a draft.
- Under a `response_format`, only what begins as the grammar's calls do is a call. The rest is JSON.
- Arguments are passed on as the model writes them, so only `all_whole` says that they are JSON.
- What turns out to be no call is content. No text is lost but the calls' own framing.
"""

import re
from collections.abc import Callable
from typing import Any

import msgspec

from ringserve.backends.features import CallFormat
from ringserve.gateway.api.constraints import NAME
from ringserve.gateway.api.events import Arguments, Call, Content, Event, joined
from ringserve.gateway.api.ids import digest

_FRAMES: dict[CallFormat, tuple[str, str]] = {
    "hermes": ("<tool_call>", "</tool_call>"),
    "mistral": ("[TOOL_CALLS]", ""),
    "mistral_args": ("[TOOL_CALLS]", ""),
    "llama3": ("", ""),
}
_SPACE = " \t\r\n"
_OPENING_LENGTH = 512
_OPENING = re.compile(r'\{\s*"name"\s*:\s*"([^"\\]+)"\s*,\s*"(arguments|parameters)"\s*:\s*')
_NAMED = re.compile(r"\s*([^[\s]+)\s*(?:\[CALL_ID\][^[]*)?\[ARGS\]\s*")


def read_arguments(text: str) -> dict[str, Any] | None:
    """Return None unless the text is a JSON object."""
    try:
        return msgspec.json.decode(text, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError):
        return None


class Calling(msgspec.Struct, frozen=True):
    format: CallFormat
    names: frozenset[str]
    one_call: bool = False
    salt: bytes = b""
    """Calls get their ids from it, so that a resend and the reference give the same ones."""
    or_json: bool = False
    """A grammar holds the answer to be calls alone, or JSON alone."""


class CallParser:
    """Divides one answer into content and calls."""

    def __init__(self, calling: Calling) -> None:
        self._calling = calling
        self._opener, self._closer = _FRAMES[calling.format]
        self._name_first = calling.format == "mistral_args"
        self._arguments: list[list[str]] = []
        """Of each call so far."""
        self._read: Callable[[str], None] = self._at_start
        """The state, as the method that takes the next character."""
        if calling.or_json:
            self._read = self._call_or_json
        self._held = ""
        """Text that is content unless it turns out to frame a call."""
        self._object: list[str] = []
        """The text of a JSON object, until it is known to be a call."""
        self._depth = 0
        self._in_string = False
        self._escaped = False
        self._events: list[Event] = []

    @property
    def calls(self) -> int:
        return len(self._arguments)

    @property
    def all_whole(self) -> bool:
        """Whether the arguments of every call that was released are a JSON object."""
        released = self._arguments[:1] if self._calling.one_call else self._arguments
        return all(read_arguments("".join(each)) is not None for each in released)

    def feed(self, text: str, last: bool) -> list[Event]:
        """Take more text, and return the events that it settles."""
        if self._read == self._in_text and not self._held:
            # Most text is far from any call, and need not be read a character at a time.
            plain = text.partition(self._opener[0])[0].rstrip(_SPACE) if self._opener else text
            self._say(plain)
            text = text[len(plain) :]
        for character in text:
            self._read(character)
        if last:
            self._give_up()
        events, self._events = self._events, []
        return joined(events)

    def _say(self, text: str) -> None:
        if text:
            self._events.append(Content(text))

    def _release(self, event: Call | Arguments) -> None:
        if not (self._calling.one_call and event.index):
            self._events.append(event)

    def _call_or_json(self, character: str) -> None:
        self._held += character
        if self._opener:
            is_call = self._held == self._opener
            may_be = self._opener.startswith(self._held)
        else:
            match = _OPENING.fullmatch(self._held)
            is_call = bool(match and match[1] in self._calling.names and match[2] == "parameters")
            may_be = self._held[0] == "{" and self._held.count('"') <= 6
            may_be &= len(self._held) < _OPENING_LENGTH and not match
        if is_call:
            self._read_again(self._at_start)
        elif not may_be:
            self._opener = ""
            self._give_up()

    def _at_start(self, character: str) -> None:
        self._read = self._in_text if self._opener else self._before_call
        self._read(character)

    def _read_again(self, state: Callable[[str], None]) -> None:
        pending, self._held, self._read = self._held, "", state
        for character in pending:
            self._read(character)

    def _in_text(self, character: str) -> None:
        if not self._opener:
            self._say(character)
            return
        self._held += character
        if character in _SPACE and not self._held[-2:].strip(_SPACE):
            return
        if self._held.endswith(self._opener):
            self._read = self._in_name if self._name_first else self._before_call
            return
        # The opener's first character occurs only once in it.
        start = self._held.rfind(self._opener[0])
        if start < 0 or not self._opener.startswith(self._held[start:]):
            start = len(self._held)
        kept = len(self._held[:start].rstrip(_SPACE))
        self._say(self._held[:kept])
        self._held = self._held[kept:]

    def _before_call(self, character: str) -> None:
        if character == "{":
            self._read = self._in_object
            self._read(character)
        elif character in _SPACE or (character == "[" and self._opener):
            self._held += character
        else:
            self._give_up()
            self._read(character)

    def _in_name(self, character: str) -> None:
        match = _NAMED.fullmatch("".join(self._object)) if character == "{" else None
        if match and self._may_call(match[1]):
            self._begin(match[1])
            self._depth = 1  # As if inside the braces that the other formats have.
            self._read = self._in_arguments
        elif character == "{" or len(self._object) >= _OPENING_LENGTH:
            self._give_up()
        else:
            self._object.append(character)
            return
        self._read(character)

    def _in_object(self, character: str) -> None:
        opens = character == "{" and len(self._object) < _OPENING_LENGTH
        match = _OPENING.fullmatch("".join(self._object)) if opens else None
        if match and self._may_call(match[1]):
            self._begin(match[1])
            self._read = self._in_arguments
            self._read(character)
            return
        self._object.append(character)
        self._nest(character)
        if not self._depth:
            self._take_whole()

    def _in_arguments(self, character: str) -> None:
        self._add_arguments(character)
        self._nest(character)
        if self._depth == 1 and self._name_first:
            self._depth = 0
            self._read = self._after_call
        elif self._depth == 1:
            self._read = self._after_arguments

    def _add_arguments(self, text: str) -> None:
        self._release(Arguments(self.calls - 1, text))
        self._arguments[-1].append(text)

    def _after_arguments(self, character: str) -> None:
        if not self._in_string and character == self._closer[:1]:
            self._depth = 0  # The model has left out the last brace.
            self._held = character
        else:
            self._nest(character)
        if not self._depth:
            self._read = self._after_call

    def _after_call(self, character: str) -> None:
        """Pass over the closer, and whatever separates one call from the next."""
        if not self._held and character in _SPACE + ",;]":
            return
        if not self._held and character == "{":
            self._read = self._in_object
            self._read(character)
        elif self._closer.startswith(self._held + character):
            self._held = "" if self._held + character == self._closer else self._held + character
        else:
            self._held += character
            self._read_again(self._in_text)

    def _nest(self, character: str) -> None:
        if self._escaped:
            self._escaped = False
        elif self._in_string:
            self._escaped = character == "\\"
            self._in_string = character != '"'
        else:
            self._in_string = character == '"'
            self._depth += (character == "{") - (character == "}")

    def _take_whole(self) -> None:
        """Take an object whose name does not come first, or whose arguments are no object."""
        try:
            call = msgspec.json.decode("".join(self._object), type=dict[str, msgspec.Raw])
            name = msgspec.json.decode(call["name"], type=str)
            arguments = bytes(call.get("arguments") or call.get("parameters") or b"null").decode()
            if not arguments.startswith("{"):
                arguments = msgspec.json.decode(arguments, type=str | None) or "{}"
        except (msgspec.DecodeError, KeyError, RecursionError):
            name = ""
        if name and self._may_call(name):
            self._begin(name)
            self._add_arguments(arguments)
            self._read = self._after_call
        else:
            self._give_up()

    def _may_call(self, name: str) -> bool:
        """With no marker, only a tool's name tells a call from an answer in JSON."""
        return name in self._calling.names or bool(self._opener and NAME.fullmatch(name))

    def _begin(self, name: str) -> None:
        token = digest(self._calling.salt + str(self.calls).encode()).hex()[:24]
        self._release(Call(self.calls, f"call_{token}", name))
        self._arguments.append([])
        self._held = ""
        self._object = []

    def _give_up(self) -> None:
        self._say(self._held + "".join(self._object))
        self._held = ""
        self._object = []
        self._read = self._in_text
