"""Finds the tool calls in an answer's text, as the text arrives.

| Format    | Models          | A call                                                  |
|-----------|-----------------|---------------------------------------------------------|
| `hermes`  | Qwen2.5, Qwen3  | `<tool_call>{"name": N, "arguments": A}</tool_call>`    |
| `mistral` | Mistral         | `[TOOL_CALLS][{"name": N, "arguments": A}, ...]`        |
| `llama3`  | Llama 3.1 on    | `{"name": N, "parameters": A}`, first in the answer     |

- The result depends on the text alone, and not on how it is divided. So a stream adds up to the
  whole answer, also across a failover.
- Arguments are passed on as the model wrote them.
- What turns out to be no call is content. No text is lost but the calls' own framing.
"""

import re
from collections.abc import Callable, Container
from dataclasses import dataclass, field

import msgspec

from ringserve.backends.features import CallFormat

_FRAMES: dict[CallFormat, tuple[str, str]] = {
    "hermes": ("<tool_call>", "</tool_call>"),
    "mistral": ("[TOOL_CALLS]", ""),
    "llama3": ("", ""),
}
_SPACE = " \t\r\n"
_OPENING_LENGTH = 512
_OPENING = re.compile(r'\{\s*"name"\s*:\s*"([^"\\]+)"\s*,\s*"(?:arguments|parameters)"\s*:\s*')


@dataclass(slots=True)
class CallPiece:
    index: int
    name: str | None
    """Only a call's first piece has it."""
    arguments: list[str] = field(default_factory=list)


class CallParser:
    def __init__(self, call_format: CallFormat, names: Container[str], one_call: bool) -> None:
        self._opener, self._closer = _FRAMES[call_format]
        self._names = names
        self._one_call = one_call
        self.calls = 0
        self._read: Callable[[str], None] = self._in_text if self._opener else self._before_call
        """The state, as the method that takes the next character."""
        self._held = ""
        """Text that is content unless it turns out to frame a call."""
        self._object: list[str] = []
        """The text of a JSON object, until it is known to be a call."""
        self._depth = 0
        self._in_string = False
        self._escaped = False
        self._content: list[str] = []
        self._pieces: list[CallPiece] = []

    def feed(self, text: str, last: bool) -> tuple[str, list[CallPiece]]:
        """Take more text, and return the content and the pieces of calls that it releases."""
        if self._read == self._in_text and not self._held:
            # Most text is far from any call, and need not be read a character at a time.
            plain = text.partition(self._opener[0])[0].rstrip(_SPACE) if self._opener else text
            self._content.append(plain)
            text = text[len(plain) :]
        for character in text:
            self._read(character)
        if last:
            self._content.append(self._held + "".join(self._object))
        content = "".join(self._content)
        pieces = [piece for piece in self._pieces if not (self._one_call and piece.index)]
        self._content = []
        self._pieces = []
        return content, pieces

    def _in_text(self, character: str) -> None:
        if not self._opener:
            self._content.append(character)
            return
        self._held += character
        if character in _SPACE and not self._held[-2:].strip(_SPACE):
            return
        if self._held.endswith(self._opener):
            self._read = self._before_call
            return
        # The opener's first character occurs only once in it.
        start = self._held.rfind(self._opener[0])
        if start < 0 or not self._opener.startswith(self._held[start:]):
            start = len(self._held)
        kept = len(self._held[:start].rstrip(_SPACE))
        self._content.append(self._held[:kept])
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
        if not self._pieces:
            self._pieces.append(CallPiece(self.calls - 1, None))
        self._pieces[-1].arguments.append(character)
        self._nest(character)
        if self._depth == 1:
            self._read = self._after_arguments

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
            pending = self._held + character
            self._held = ""
            self._read = self._in_text
            for each in pending:
                self._read(each)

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
            self._pieces[-1].arguments.append(arguments)
            self._read = self._after_call
        else:
            self._give_up()

    def _may_call(self, name: str) -> bool:
        """With no marker, only a tool's name tells a call from an answer in JSON."""
        return bool(self._opener) or name in self._names

    def _begin(self, name: str) -> None:
        self._pieces.append(CallPiece(self.calls, name))
        self.calls += 1
        self._held = ""
        self._object = []

    def _give_up(self) -> None:
        self._content.append(self._held + "".join(self._object))
        self._held = ""
        self._object = []
        self._read = self._in_text
