"""Finds the tool calls in an answer's text, as the text arrives.

| Format         | Models              | A call                                               |
|----------------|---------------------|------------------------------------------------------|
| `hermes`       | Qwen2.5, Qwen3      | `<tool_call>{"name": N, "arguments": A}</tool_call>` |
| `mistral`      | Mistral 7B, Nemo    | `[TOOL_CALLS][{"name": N, "arguments": A}, ...]`     |
| `mistral_args` | Small 3.2, Devstral | `[TOOL_CALLS]N[ARGS]A`, perhaps with `[CALL_ID]`     |
| `llama3`       | Llama 3.1 on        | `{"name": N, "parameters": A}`, before other text    |

- The result depends on the text alone, and not on how it is divided. So a stream adds up to the
  whole answer, also across a failover.
- Thinking is content, wherever it begins and whatever it holds: a call in it is only a draft.
  A tag that is only mentioned begins none. Unless it is quoted, that is a guess. So calls after it
  wait for the answer's end, and are drafts after all if a closing tag comes first. That a quoted
  closing tag ends a block is such a guess too.
- A grammar cannot wait. Under one, blocks open and close just where it has them.
- Under a `response_format`, only what begins as the grammar's calls do is a call. The rest is JSON.
- Arguments are passed on as the model writes them, so only `all_whole` says that they are JSON.
- What turns out to be no call is content. No text is lost but the calls' own framing.
"""

import re
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from typing import Any

import msgspec

from ringserve.api.constraints import NAME
from ringserve.backends.features import NEWEST, THINK, THOUGHT, CallFormat

_FRAMES: dict[CallFormat, tuple[str, str]] = {
    "hermes": ("<tool_call>", "</tool_call>"),
    "mistral": ("[TOOL_CALLS]", ""),
    "mistral_args": ("[TOOL_CALLS]", ""),
    "llama3": ("", ""),
}
_SPACE = " \t\r\n"
_OPENING_LENGTH = 512
_OPENING = re.compile(r'\{\s*"name"\s*:\s*"([^"\\]+)"\s*,\s*"(arguments|parameters)"\s*:\s*')
_QUOTED = "[`\"']", "[`\"']"
_IN_SENTENCE = "[^ \\t\\r\\n.!?>`\"'\u3002\uff01\uff1f] ?", "[^0-9A-Za-z<]"
_IN_LINE = _IN_SENTENCE[0], r"[^0-9A-Za-z<\[\r\n]"
_IN_CODE = r"[ (\n]`", r"[^<\[\r\n]"
_AFTER_ARTICLE = "(The| the|An?| an?) ", "[ ,.]"
_OPEN_QUOTE = f"[ (\\n]([`\"']|`{THINK} ?(\\.\\.\\.|\u2026) ?)"
_LONGEST_LEAD = len(f" `{THINK} ... ")
_TAG = re.compile(f"{THINK}|{THOUGHT}")
_NAMED = re.compile(r"\s*([^[\s]+)\s*(?:\[CALL_ID\][^[]*)?\[ARGS\]\s*")


def mentions(version: int, knows_thinking: bool, *, masked: bool) -> tuple[tuple[str, str], ...]:
    """What comes before and after a `<think>` that is only spoken of.

    The first pair whose first pattern fits decides. `masked`: a grammar must tell them too. Then
    no text ends in two of those, and there are two at most, or the lexer would near its limits.
    """
    if version < 3:
        return ()
    if version == 3:
        return (_QUOTED,) if knows_thinking else (_QUOTED, _IN_SENTENCE)
    if masked:
        return (_QUOTED,) if knows_thinking else (_QUOTED, _IN_LINE)
    return _IN_CODE, _QUOTED, _AFTER_ARTICLE if knows_thinking else _IN_SENTENCE


def before_quoted_end(version: int, knows_thinking: bool) -> str:
    """What comes before a `</think>` that is only quoted. A model that knows the tag means it."""
    return _OPEN_QUOTE if version > 3 and not knows_thinking else ""


def read_arguments(text: str) -> dict[str, Any] | None:
    """Return None unless the text is a JSON object."""
    try:
        return msgspec.json.decode(text, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError):
        return None


@dataclass(slots=True)
class CallPiece:
    index: int
    name: str | None
    """Only a call's first piece has it."""
    arguments: list[str] = field(default_factory=list)


@dataclass(slots=True)
class _Doubt:
    """All the text since a call began that may be a draft, and how much there was before it."""

    text: list[str]
    content: int
    pieces: int
    calls: int


class CallParser:
    """Divides one answer into content and calls."""

    def __init__(
        self,
        call_format: CallFormat,
        names: Container[str],
        one_call: bool,
        thinking: bool = False,
        or_json: bool = False,
        knows_thinking: bool = True,
        masked: bool = False,
        *,
        version: int = NEWEST,
    ) -> None:
        """`thinking`: the prompt has opened a thinking block. `or_json`: there is a schema.

        `version` 1 knew nothing of a schema or of thinking after text, and 2 nothing of mentions.
        3 never took a mention back.
        """
        self._version = version
        self._mentions = mentions(version, knows_thinking, masked=masked)
        self._guessed = False
        """This may be inside a block after all."""
        self._doubt: _Doubt | None = None
        self._if_mention = ""
        """Right after a tag that opened a block: the next characters that would take that back."""
        self._opener, self._closer = _FRAMES[call_format]
        # With no opener, a grammar holds only a call that follows the very first closing tag.
        is_free = self._opener or not masked
        self._quoted_end = before_quoted_end(version, knows_thinking) if is_free else ""
        self._can_wait = bool(self._opener) and not masked
        self._name_first = call_format == "mistral_args"
        self._names = names
        self._one_call = one_call
        self._arguments: list[list[str]] = []
        """Of each call so far."""
        self._read: Callable[[str], None] = self._in_thought if thinking else self._at_start
        """The state, as the method that takes the next character."""
        if or_json and version > 1:
            self._read = self._call_or_json
        self._thinking = thinking
        self._tail = ""
        """The end of the content, where a tag may have begun."""
        self._block_at = 0
        """Where the last block's text began, counted from the start of the tail."""
        self._held = ""
        """Text that is content unless it turns out to frame a call."""
        self._object: list[str] = []
        """The text of a JSON object, until it is known to be a call."""
        self._depth = 0
        self._in_string = False
        self._escaped = False
        self._content: list[str] = []
        self._pieces: list[CallPiece] = []

    @property
    def calls(self) -> int:
        return len(self._arguments)

    @property
    def all_whole(self) -> bool:
        """Whether the arguments of every call that was released are a JSON object."""
        released = self._arguments[:1] if self._one_call else self._arguments
        return all(read_arguments("".join(each)) is not None for each in released)

    def feed(self, text: str, last: bool) -> tuple[str, list[CallPiece]]:
        """Take more text, and return the content and the pieces of calls that it releases."""
        if self._read == self._in_text and not (self._held or self._doubt):
            # Most text is far from any call, and need not be read a character at a time.
            plain = text.partition(self._opener[0])[0].rstrip(_SPACE) if self._opener else text
            self._say(plain)
            text = text[len(plain) :]
        for character in text:
            if self._doubt:
                self._doubt.text.append(character)
            self._read(character)
            if self._doubt and not self._guessed:
                self._take_back(self._doubt)
        if last:
            # A draft that is no JSON may have hidden the closing tag in a string.
            is_broken = self._doubt and (self._depth or not self.all_whole)
            if is_broken and self._doubt and THOUGHT in "".join(self._doubt.text):
                self._take_back(self._doubt)
            self._doubt = None
            self._content.append(self._held + "".join(self._object))
        doubt = self._doubt
        said = doubt.content if doubt else len(self._content)
        begun = doubt.pieces if doubt else len(self._pieces)
        content = "".join(self._content[:said])
        pieces = [each for each in self._pieces[:begun] if not (self._one_call and each.index)]
        del self._content[:said], self._pieces[:begun]
        if doubt:
            doubt.content = doubt.pieces = 0
        return content, pieces

    def _take_back(self, doubt: _Doubt) -> None:
        self._content[doubt.content :] = doubt.text
        del self._pieces[doubt.pieces :], self._arguments[doubt.calls :]
        self._doubt, self._held, self._object, self._depth = None, "", [], 0
        self._in_string = self._escaped = False
        self._read = self._in_text

    def _say(self, text: str) -> None:
        self._content.append(text)
        seen, at = self._tail + text, len(self._tail)
        self._settle(text)
        for tag in _TAG.finditer(seen):
            if tag.end() <= at:
                continue
            first = max(0, tag.start() - _LONGEST_LEAD, self._block_at if self._thinking else 0)
            lead = seen[first : tag.start()]
            if tag[0] == THOUGHT and self._quoted_end and re.search(rf"{self._quoted_end}\Z", lead):
                if self._thinking and self._can_wait:
                    self._thinking, self._guessed = False, True
                continue
            if tag[0] == THINK and not self._thinking:
                self._block_at = tag.end()
                afters = (a for before, a in self._mentions if re.search(rf"{before}\Z", lead))
                self._if_mention = next(afters, "")
            self._thinking = tag[0] == THINK
            self._guessed &= self._thinking
            self._settle(seen[tag.end() : tag.end() + 1])
        self._tail = seen[-len(THOUGHT) - _LONGEST_LEAD :]
        self._block_at -= len(seen) - len(self._tail)

    def _settle(self, following: str) -> None:
        if following and self._if_mention:
            self._thinking = not re.match(self._if_mention, following)
            in_quotes = self._if_mention in (_QUOTED[1], _IN_CODE[1]) and following[0] in "`\"'"
            if not (self._thinking or in_quotes) and self._version > 3:
                self._guessed = True
            self._if_mention = ""

    def _call_or_json(self, character: str) -> None:
        self._held += character
        if self._opener:
            is_call = self._held == self._opener
            may_be = self._opener.startswith(self._held)
        else:
            match = _OPENING.fullmatch(self._held)
            is_call = bool(match and match[1] in self._names and match[2] == "parameters")
            may_be = self._held[0] == "{" and self._held.count('"') <= 6
            may_be &= len(self._held) < _OPENING_LENGTH and not match
        if is_call:
            self._read_again(self._after_thought)
        elif not may_be:
            self._opener = ""
            self._give_up()

    def _at_start(self, character: str) -> None:
        self._held += character
        if character in _SPACE and not self._held[-2:].strip(_SPACE):
            return
        begun = self._held.lstrip(_SPACE)
        if begun == THINK or not THINK.startswith(begun):
            self._read_again(self._in_thought if begun == THINK else self._after_thought)

    def _in_thought(self, character: str) -> None:
        self._say(character)
        if character == THOUGHT[-1] and not self._thinking:
            self._read = self._after_thought

    def _after_thought(self, character: str) -> None:
        self._read = self._in_text if self._opener else self._before_call
        self._read(character)

    def _read_again(self, state: Callable[[str], None]) -> None:
        pending, self._held, self._read = self._held, "", state
        for character in pending:
            self._read(character)

    def _in_text(self, character: str) -> None:
        if (self._thinking and self._version > 1) or not self._opener:
            self._say(character)
            return
        self._held += character
        if character in _SPACE and not self._held[-2:].strip(_SPACE):
            return
        if self._held.endswith(self._opener):
            if self._guessed and not self._doubt:
                self._doubt = _Doubt(
                    [self._held], len(self._content), len(self._pieces), self.calls
                )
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
        if not self._pieces:
            self._pieces.append(CallPiece(self.calls - 1, None))
        self._pieces[-1].arguments.append(text)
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
        return name in self._names or bool(self._opener and NAME.fullmatch(name))

    def _begin(self, name: str) -> None:
        self._pieces.append(CallPiece(self.calls, name))
        self._arguments.append([])
        self._held = ""
        self._object = []

    def _give_up(self) -> None:
        self._say(self._held + "".join(self._object))
        self._held = ""
        self._object = []
        self._read = self._in_text
