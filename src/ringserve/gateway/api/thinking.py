"""Divides an answer's text into the model's thinking and the rest, as the text arrives.

Thinking is decided by position alone. It is one block, which the prompt opens or the answer begins
with, and the first closing tag ends it. Any other tag is text, though `tool_calls` makes no call
between two of them. A continued message counts from its own beginning.
"""

from typing import Literal
from unicodedata import normalize

from msgspec import Struct

from ringserve.backends.features import SPACE, THINK, THOUGHT, Features, ThinkTags, opens_thinking
from ringserve.rows import TokenIds

Shown = Literal["apart", "inline", "hidden"]
"""Where thinking goes: in a field of its own, in the content with its tags, or nowhere."""

_Place = Literal["start", "inside", "past"]
_BREAKS = "\r\n"
"""Line breaks next to a tag belong to the tag. Other white space may be a line's indentation."""


class Thinking(Struct, frozen=True):
    tags: ThinkTags = (THINK, THOUGHT)
    opened: bool = False
    """The prompt ends within thinking."""
    shown: Shown = "apart"
    padded: bool = False
    """The tokenizer puts a space before a text's first word, which is no part of the text."""
    is_past: bool = False
    """The answer continues a text after which no thinking can begin."""
    midway: bool = False
    """The thinking that it continues has text, so line breaks that come next belong to no tag."""
    lead: str = ""
    """What it continues ends in this tag, or part of one, which only the answer can settle."""


def thinking_after(
    prompt: TokenIds,
    features: Features | None,
    shown: Shown = "apart",
    begun: str = "",
    begun_thought: str = "",
) -> Thinking:
    """How to read the answer to this chat, given the text and the thinking that it continues."""
    # A plug-in need not have these.
    opener, closer = tags = getattr(features, "think_tags", (THINK, THOUGHT))
    padded = getattr(features, "pads_text", False) and not (begun or begun_thought)
    most = 16 + len((begun + begun_thought).encode())
    ending = _folded(features.decode(prompt[-most:].tolist())) if features else ""
    if begun_thought and ending.endswith(opener + _folded(begun_thought)):
        begun = begun_thought
    opened = ending.removesuffix(_folded(begun)).endswith(opener)
    if (opened or opens_thinking(begun, opener)) and closer not in _folded(begun):
        midway = bool(begun.strip()) and not _folded(begun).endswith(opener)
        return Thinking(tags, True, shown, padded, midway=midway, lead=_start_of(closer, begun))
    if _is_undecided(begun, opener):
        return Thinking(tags, False, shown, padded, lead=begun.lstrip(SPACE))
    return Thinking(tags, False, shown, padded, is_past=True)


def _folded(text: str) -> str:
    """The tokenizer may have normalized a text, and the template may have trimmed it."""
    return "".join(normalize("NFKC", text).split())


def _start_of(tag: str, text: str) -> str:
    """The end of the text, if the tag begins so. Its first character occurs only once in it."""
    _, first, rest = text.rpartition(tag[0])
    return first + rest if first and tag.startswith(first + rest) else ""


def _is_undecided(text: str, opener: str) -> bool:
    """Whether only more text can show if the answer begins with the opening tag."""
    return opener[:-1].startswith(text.lstrip(SPACE))


class ThoughtParser:
    __slots__ = (
        "_after_tag", "_breaks", "_held", "_keeps_tags", "_lead", "_padded", "_place", "_tags",
    )  # fmt: skip

    def __init__(self, thinking: Thinking) -> None:
        self._tags = thinking.tags
        self._padded = thinking.padded
        self._keeps_tags = thinking.shown == "inline"
        self._breaks = "" if self._keeps_tags else _BREAKS
        self._place: _Place = "past" if thinking.is_past else "start"
        if thinking.opened:
            self._place = "inside"
        self._after_tag = thinking.opened and not thinking.midway
        """Only line breaks have come since a tag."""
        self._held = thinking.lead
        """Text that may yet turn out to belong to a tag."""
        self._lead = thinking.lead
        """The client has this start of the text that is released next."""

    @property
    def is_past(self) -> bool:
        """Whether no later text can be thinking."""
        return self._place == "past"

    def feed(self, text: str, finish: int) -> tuple[str, str]:
        """Take more text and its `Finish`. Return the thinking and the text that it releases."""
        if self._padded and text:
            self._padded, text = False, text.removeprefix(" ")
        thought = ""
        if self._place == "start":
            thought, text = self._at_start(self._held + text, finish != 0)
        if self._place == "inside":
            more, text = self._inside(self._held + text, finish != 0)
            thought += more
        if self._lead and (thought or text):
            lead, self._lead = self._lead, ""
            if thought:
                thought = thought.removeprefix(lead)
            else:
                text = text.removeprefix(lead)
        return thought, self._trimmed(text) if self._after_tag else text

    def _at_start(self, text: str, last: bool) -> tuple[str, str]:
        opener, self._held = self._tags[0], ""
        if _is_undecided(text, opener) and not last:
            self._held = text
            return "", ""
        if not opens_thinking(text, opener):
            self._place = "past"
            return "", text
        self._place, self._after_tag = "inside", True
        space, _, rest = text.partition(opener)
        if not self._keeps_tags:
            self._lead = ""
        return space + opener if self._keeps_tags else "", rest

    def _inside(self, text: str, last: bool) -> tuple[str, str]:
        closer = self._tags[1]
        thought, closed, rest = self._trimmed(text).partition(closer)
        if closed:
            self._lead *= bool(thought) or self._keeps_tags
            self._place, self._after_tag = "past", True
            return thought + closer if self._keeps_tags else thought.rstrip(_BREAKS), rest
        if last:
            return thought, ""
        sure = thought.removesuffix(_start_of(closer, thought)).rstrip(self._breaks)
        self._held = thought[len(sure) :]
        return sure, ""

    def _trimmed(self, text: str) -> str:
        if self._after_tag:
            text = text.lstrip(self._breaks)
            self._after_tag = not text
        return text
