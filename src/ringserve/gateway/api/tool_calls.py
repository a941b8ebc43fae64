"""Finds the tool calls in an answer's text, as the text arrives.

| Format         | Models              | A call                                               |
|----------------|---------------------|------------------------------------------------------|
| `hermes`       | Qwen2.5, Qwen3      | `<tool_call>{"name": N, "arguments": A}</tool_call>` |
| `mistral`      | Mistral 7B, Nemo    | `[TOOL_CALLS][{"name": N, "arguments": A}, ...]`     |
| `mistral_args` | Small 3.2, Devstral | `[TOOL_CALLS]N[ARGS]A`, perhaps with `[CALL_ID]`     |
| `llama3`       | Llama 3.1 on        | `{"name": N, "parameters": A}`, before other text    |

- The result depends on the text alone, and not on how it is divided. So a stream adds up to the
  whole answer, also across a failover.
- A call is a name and arguments. With no marker before it, JSON that has more or less is content.
- Under a `response_format`, only what begins as the grammar's calls do is a call. The rest is JSON.
- After a marker, arguments are passed on as the model writes them. If more follows within the call,
  it is added to them, so that they are no JSON. Only `all_whole` says that calls are fit to run.
- An answer's block of thinking never comes here. A later opening tag is text, but the model may
  have meant more thinking. So calls after it wait. They are made only if the tag stays open and the
  model ends its answer with them, and are content otherwise.
- What turns out to be no call is content. No text is lost but the calls' own framing.
"""

import json
import re
from collections.abc import Callable
from typing import Any

import msgspec

from ringserve.backends.answer import Finish
from ringserve.backends.features import SPACE, THINK, THOUGHT, CallFormat, ThinkTags
from ringserve.gateway.api.constraints import NAME
from ringserve.gateway.api.events import Arguments, Call, Content, Event, joined
from ringserve.gateway.api.ids import digest

_FRAMES: dict[CallFormat, tuple[str, str]] = {
    "hermes": ("<tool_call>", "</tool_call>"),
    "mistral": ("[TOOL_CALLS]", ""),
    "mistral_args": ("[TOOL_CALLS]", ""),
    "llama3": ("", ""),
}
_OPENING_LENGTH = 512
_OPENING = re.compile(r'\{\s*"name"\s*:\s*"([^"\\]+)"\s*,\s*"(arguments|parameters)"\s*:\s*')
_NAMED = re.compile(r"\s*([^[\s]+)\s*(?:\[CALL_ID\][^[]*)?\[ARGS\]\s*")
_NAME_MEMBER = re.compile(r'"name"\s*:\s*"([^"]+)"')
_CALL_ID = re.compile(r"(call|chatcmpl|toolu)[_-].*")


def read_arguments(text: str) -> dict[str, Any] | None:
    """Return None unless the text is a JSON object."""
    try:
        return msgspec.json.decode(text, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError):
        return None


def ends_in_call(text: str, call_format: CallFormat) -> bool:
    """Whether it has an opening marker that nothing closes, or ends within one."""
    opener, closer = _FRAMES[call_format]
    if not closer:
        return bool(opener) and opener in text
    starts = tuple(opener[:end] for end in range(1, len(opener)))
    return text.rfind(opener) > text.rfind(closer) or text.endswith(starts)


class Calling(msgspec.Struct, frozen=True):
    format: CallFormat
    names: frozenset[str]
    one_call: bool = False
    salt: bytes = b""
    """Calls get their ids from it, so that a resend and the reference give the same ones."""
    or_json: bool = False
    """A grammar holds the answer to be calls alone, or JSON alone."""
    tags: ThinkTags = (THINK, THOUGHT)
    lead: str = ""
    """Of a text that the answer continues, as much as decides whether a tag is still open."""
    begins_in_call: bool = False
    """That text opens a call, whose rest can only be content."""


class _Doubt(msgspec.Struct):
    """The answer from its first call after an opening tag, read both as calls and as a draft."""

    text: list[str]
    calls_before: int
    was_malformed: bool
    events: list[Event] = []


class CallParser:
    """Divides one answer into content and calls."""

    def __init__(self, calling: Calling) -> None:
        self._calling = calling
        self._opener, self._closer = _FRAMES[calling.format]
        self._name_first = calling.format == "mistral_args"
        self._arguments: list[list[str]] = []
        """Of each call so far."""
        self._malformed = self._was_first_malformed = False
        self._read: Callable[[str], None] = self._at_start
        """The state, as the method that takes the next character."""
        if calling.or_json:
            self._read = self._call_or_json
        self._held = ""
        """Text that is content unless it turns out to frame a call."""
        self._gap = ""
        """White space before a call, which is content only if it parts two texts."""
        self._has_said = False
        self._unclosed: list[str] = []
        """What is due to close the frames around this call, the innermost last."""
        self._is_marked = False
        """A marker says that the object being read is meant as a call."""
        self._object: list[str] = []
        """The text of a call's JSON object, but for arguments that have been passed on."""
        self._arguments_at = 0
        self._depth = 0
        self._in_string = False
        self._escaped = False
        self._recent = ""
        """The end of the text, if it may be a thinking tag."""
        self._after_tag = False
        """An opening tag has come, and no closing tag since."""
        self._doubt: _Doubt | None = None
        self._unbraced: list[str] | None = None
        """What has followed a marker that stood where a call would, but had no object."""
        self._unmarked: list[str] = []
        """The text since the last marker of either kind."""
        self._in_continued_call = calling.begins_in_call
        self._has_passed_a_call = calling.begins_in_call and not self._closer
        """The rest of a continued call was content, so later calls are not all that were meant."""
        self._events: list[Event] = []
        for character in calling.lead:
            self._watch_tags(character)

    @property
    def calls(self) -> int:
        return len(self._arguments)

    @property
    def all_whole(self) -> bool:
        """Whether all that was meant as a call is one, with a JSON object for its arguments."""
        arguments = map(read_arguments, map("".join, self._arguments))
        if self._calling.one_call and self.calls > 1:
            return not self._was_first_malformed and next(arguments) is not None
        return not self._malformed and None not in arguments

    def feed(self, text: str, finish: int) -> list[Event]:
        """Take more text, and the `Finish` of its last token. Return the events that it settles."""
        is_watched = self._held or self._recent or self._doubt or self._unbraced is not None
        may_close = "<" in self._unmarked[-len(self._closer) :]
        if self._read == self._in_text and not (is_watched or may_close):
            # Most text is far from any call or tag, and need not be read a character at a time.
            plain = text.partition("<")[0].partition("[")[0].rstrip(SPACE)
            self._say(plain)
            self._watch_closer(plain)
            text = text[len(plain) :]
        for character in text:
            self._read(character)
            self._watch_tags(character)
            if self._unbraced is not None:
                self._unbraced.append(character)
                if self._closer and "".join(self._unbraced[-len(self._closer) :]) == self._closer:
                    self._close_unbraced()
        if finish:
            self._end(finish)
        events, self._events = self._events, []
        return joined(events)

    def _close_unbraced(self) -> None:
        """A frame around a tool's name was meant as a call."""
        words = NAME.findall("".join(self._unbraced or ()))
        self._malformed |= not self._calling.names.isdisjoint(words)
        self._unbraced = None

    def _watch_closer(self, text: str) -> None:
        """An object that names a tool was meant as a call if a closing marker follows it."""
        if not (self._closer and text):
            return
        self._unmarked.append(text)
        if text == ">" and "".join(self._unmarked[-len(self._closer) :]).endswith(self._closer):
            said = "".join(self._unmarked).removesuffix(self._closer).partition("{")[2]
            self._unmarked = []
            was_opened, self._in_continued_call = self._in_continued_call, False
            self._has_passed_a_call |= was_opened
            if said.rstrip().endswith("}") and not (self._after_tag or was_opened):
                self._malformed |= not self._calling.names.isdisjoint(_NAME_MEMBER.findall(said))

    def _end(self, finish: int) -> None:
        if finish == Finish.STOP_STRING or not self._closer:
            self._close_unbraced()
        if finish == Finish.STOP_STRING and self._read in (self._before_call, self._in_name):
            self._malformed |= self._is_marked
        if self._read == self._after_arguments:
            self._spoil()
        elif self._read == self._in_object:
            self._reject_object()
        elif self._read == self._in_name:
            self._reject_name()
        elif self._read == self._after_call:
            begun = self._held.lstrip(SPACE)
            if not any(closer.startswith(begun) for closer in ("", *self._unclosed)):
                self._resume_text()
        if self._read not in (self._in_arguments, self._after_call):
            self._give_up()
        if doubt := self._doubt:
            ends_in_calls = self.all_whole and not any(type(e) is Content for e in doubt.events)
            if ends_in_calls and finish == Finish.END_TOKEN:
                self._events += doubt.events
            else:
                self._take_for_draft(doubt)
                self._malformed = True  # The calls may have been meant, so the client must know.

    def _watch_tags(self, character: str) -> None:
        if self._doubt:
            self._doubt.text.append(character)
        if self._in_string or not self._opener:
            return
        opening, closing = self._calling.tags
        # A tag's first character occurs only once in it.
        recent = character if character == opening[0] else self._recent + character
        self._recent = recent if opening.startswith(recent) or closing.startswith(recent) else ""
        if recent == opening:
            self._after_tag = True
        elif recent == closing:
            self._after_tag = False
            if self._doubt:
                self._take_for_draft(self._doubt)

    def _take_for_draft(self, doubt: _Doubt) -> None:
        del self._arguments[doubt.calls_before :]
        self._doubt, self._malformed = None, doubt.was_malformed
        self._held, self._object, self._unbraced = "".join(doubt.text), [], None
        self._give_up()

    def _say(self, text: str) -> None:
        if text:
            self._release(Content(text))
            self._has_said, self._gap = True, ""

    def _release(self, event: Event) -> None:
        if not (self._calling.one_call and isinstance(event, Call | Arguments) and event.index):
            (self._doubt.events if self._doubt else self._events).append(event)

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
        self._watch_closer(character)
        if character in SPACE and not self._held[-2:].strip(SPACE):
            return
        if self._held.endswith(self._opener):
            if self._closer:  # The last marker's frame was never closed, so it was a mention.
                self._unbraced, self._unmarked, self._in_continued_call = None, [], False
            self._close_unbraced()
            if self._after_tag and not self._doubt:
                self._doubt = _Doubt([self._held[:-1]], self.calls, self._malformed)
            self._is_marked, self._unclosed = True, [self._closer] if self._closer else []
            self._read = self._in_name if self._name_first else self._before_call
            return
        # The opener's first character occurs only once in it.
        start = self._held.rfind(self._opener[0])
        if start < 0 or not self._opener.startswith(self._held[start:]):
            start = len(self._held)
        kept = len(self._held[:start].rstrip(SPACE))
        self._say(self._held[:kept])
        self._held = self._held[kept:]

    def _before_call(self, character: str) -> None:
        if character == "{":
            self._read = self._in_object
            self._read(character)
        elif character in SPACE:
            self._held += character
        elif character == "[" and self._opener and "]" not in self._unclosed:
            self._held += character
            self._unclosed.append("]")
        else:
            begins_line = "\n" in self._held.partition(self._opener or "{")[0]
            if self._opener and (begins_line or self.calls or not self._has_said):
                self._unbraced = self._unbraced or []
            self._held += character
            self._pass_marker()

    def _pass_marker(self) -> None:
        """It was only mentioned, and what follows it may hold another."""
        end = self._held.index(self._opener) + len(self._opener)
        self._say(self._held[:end])
        self._held, self._object = self._held[end:] + "".join(self._object), []
        self._read_again(self._in_text)

    def _in_name(self, character: str) -> None:
        match = _NAMED.fullmatch("".join(self._object)) if character == "{" else None
        if match and self._may_call(match[1]):
            self._begin(match[1])
            self._depth = 1  # As if inside the braces that the other formats have.
            self._read = self._in_arguments
            self._read(character)
            return
        self._object.append(character)
        is_next = character == "]" and "".join(self._object).endswith(self._opener)
        if is_next or character == "{" or len(self._object) >= _OPENING_LENGTH:
            self._reject_name()

    def _reject_name(self) -> None:
        text = "".join(self._object).lstrip()
        name = NAME.match(text)
        self._malformed |= "[ARGS]" in text or bool(name and name[0] in self._calling.names)
        self._pass_marker()

    def _in_object(self, character: str) -> None:
        opens = character == "{" and self._is_marked and len(self._object) < _OPENING_LENGTH
        match = _OPENING.fullmatch("".join(self._object)) if opens else None
        if match and self._may_call(match[1]):
            self._begin(match[1])
            self._arguments_at = len(self._object)
            self._read = self._in_arguments
            self._read(character)
            return
        self._object.append(character)
        self._nest(character)
        if self._depth:
            return
        if call := self._call_in("".join(self._object)):
            self._begin(call[0])
            self._add_arguments(call[1])
            self._close_call()
        else:
            self._reject_object()

    def _reject_object(self) -> None:
        text = "".join(self._object)
        if self._opener not in self._held and not self._depth and '"name"' not in text:
            self._add_arguments(text)  # Within a call's frame, it is more of that call.
            self._held = ""
            self._close_call()
            return
        match = _OPENING.match(text)
        is_broken = match and self._may_call(match[1]) and read_arguments(text) is None
        self._malformed |= self._is_marked or bool(is_broken)
        self._give_up()

    def _in_arguments(self, character: str) -> None:
        self._add_arguments(character)
        self._nest(character)
        if self._depth == 1 and self._name_first:
            self._close_call()
        elif self._depth == 1:
            self._read = self._after_arguments

    def _add_arguments(self, text: str) -> None:
        self._release(Arguments(self.calls - 1, text))
        self._arguments[-1].append(text)

    def _after_arguments(self, character: str) -> None:
        lacks_brace = not self._in_string and character == self._opener[0]
        if not lacks_brace:
            self._object.append(character)
            self._nest(character)
            if self._depth:
                return
        text, at = "".join(self._object), self._arguments_at
        if self._call_in(text[:at] + "{}" + text[at:] + "}" * lacks_brace):
            self._close_call()
        else:
            self._spoil()
        if lacks_brace:
            self._read(character)

    def _spoil(self) -> None:
        """Many clients run any call that they can parse, whatever the finish reason."""
        self._malformed = True
        if rest := "".join(self._object[self._arguments_at :]):
            self._add_arguments(rest)
        self._close_call()

    def _close_call(self) -> None:
        self._object, self._depth, self._read = [], 0, self._after_call

    def _after_call(self, character: str) -> None:
        """Pass over what closes the frames, and what separates calls within one."""
        self._held += character
        begun = self._held.lstrip(SPACE + ",;}")
        is_within = self._unclosed or not self._opener
        if begun in self._unclosed:
            del self._unclosed[self._unclosed.index(begun) :]
            self._held = ""
        elif begun == '"' and "," in self._held and (is_within or self._name_first):
            self._add_arguments(self._held)  # A brace too many has cut them short.
            self._held, self._read = "", self._in_text
        elif begun == "{" and is_within:
            self._held, self._read = self._parted(self._held)[:-1], self._in_object
            self._read(character)
        elif len(self._held) >= _OPENING_LENGTH or not any(
            mark.startswith(begun) for mark in ("", *self._unclosed)
        ):
            self._resume_text()

    def _resume_text(self) -> None:
        self._held = self._parted(self._held)
        self._read_again(self._in_text)

    def _parted(self, after_call: str) -> str:
        """Keep the white space around calls where it parts two texts, or indents a line."""
        text = after_call.lstrip(SPACE)
        gap = after_call.removesuffix(text)
        if self._has_said:
            return (gap or self._gap) + text
        return gap.rpartition("\n")[2] + text if "\n" in gap else text

    def _nest(self, character: str) -> None:
        if self._escaped:
            self._escaped = False
        elif self._in_string:
            self._escaped = character == "\\"
            self._in_string = character != '"'
        else:
            self._in_string = character == '"'
            self._depth += (character == "{") - (character == "}")

    def _call_in(self, text: str) -> tuple[str, str] | None:
        """Return a name and arguments, if this object is a call and says nothing else."""
        try:
            members = json.loads(text, object_pairs_hook=list, parse_int=float)
            raw = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        except (ValueError, RecursionError):
            return None
        call = {key: value for key, value in members if not self._is_label(key, value, raw)}
        name = call.pop("name", None)
        if len(members) > len(raw) or not (isinstance(name, str) and self._may_call(name)):
            return None
        if not call and self._is_marked:
            return name, "{}"
        if list(call) not in (["arguments"], ["parameters"]):
            return None
        key, value = call.popitem()
        written = value if isinstance(value, str | None) else bytes(raw[key]).decode()
        if self._is_marked or read_arguments(written or "") is not None:
            return name, written or "{}"
        return None

    def _is_label(self, key: str, value: object, call: dict[str, msgspec.Raw]) -> bool:
        """Models copy these from the calls that they have seen. An argument may have their keys."""
        if key == "id" and isinstance(value, str):
            is_due = self._calling.format == "mistral" and "arguments" in call
            return is_due or bool(_CALL_ID.fullmatch(value))
        return (key, value) == ("type", "function")

    def _may_call(self, name: str) -> bool:
        """With no marker, only a tool's name tells a call from an answer in JSON."""
        return name in self._calling.names or bool(self._opener and NAME.fullmatch(name))

    def _begin(self, name: str) -> None:
        self._malformed |= self._has_passed_a_call
        if self.calls == 1:
            self._was_first_malformed = self._malformed
        token = digest(self._calling.salt + str(self.calls).encode()).hex()[:24]
        self._release(Call(self.calls, f"call_{token}", name))
        self._arguments.append([])
        self._gap = self._gap or self._held.removesuffix(self._held.lstrip(SPACE))
        self._held = ""

    def _give_up(self) -> None:
        self._say(self._held + "".join(self._object))
        self._held = ""
        self._object = []
        self._depth, self._in_string, self._escaped = 0, False, False
        self._read = self._in_text
