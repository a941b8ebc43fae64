"""Divides an answer's text into the model's thinking and the rest, as the text arrives.

Thinking is known by its position alone. A block exists only if the prompt opened it or the answer
begins with the opening tag, and the first closing tag ends it. Any other tag is text, though
`tool_calls` makes no call between two of them. A continued message counts from its own beginning.
"""

from typing import Literal
from unicodedata import normalize

from msgspec import Struct

from ringserve.backends.features import THINK, THOUGHT, Features, ThinkTags
from ringserve.rows import TokenIds

Shown = Literal["apart", "inline", "hidden"]
"""Where thinking goes: in a field of its own, in the content with its tags, or nowhere."""

_SPACE = " \t\r\n"
_BREAKS = "\r\n"
"""Line breaks next to a tag belong to the tag. Other white space may be a line's indentation."""


class Thinking(Struct, frozen=True):
    tags: ThinkTags = (THINK, THOUGHT)
    opened: bool = False
    """The prompt ends within thinking."""
    shown: Shown = "apart"
    padded: bool = False
    """The tokenizer puts a space before a text's first word, which is no part of the text."""


def thinking_after(
    prompt: TokenIds, features: Features | None, shown: Shown = "apart", begun: str = ""
) -> Thinking:
    """How to read the answer to this chat. `begun` is the text that it continues."""
    # A plug-in need not have these.
    opener, closer = tags = getattr(features, "think_tags", (THINK, THOUGHT))
    padded = getattr(features, "pads_text", False) and not begun
    ending = features.decode(prompt[-16 - len(begun.encode()) :].tolist()) if features else ""
    # The tokenizer may have normalized the text, and the template may have trimmed it.
    ending, begun = ("".join(normalize("NFKC", text).split()) for text in (ending, begun))
    # Safeguard: a prompt can open thinking
    opened = ending.removesuffix(begun).endswith(opener) or begun.startswith(opener)
    return Thinking(tags, opened and closer not in begun, shown, padded)


class ThoughtParser:
    __slots__ = ("_after_tag", "_breaks", "_held", "_keeps_tags", "_padded", "_place", "_tags")

    def __init__(self, thinking: Thinking) -> None:
        self._tags = thinking.tags
        self._padded = thinking.padded
        self._keeps_tags = thinking.shown == "inline"
        self._breaks = "" if self._keeps_tags else _BREAKS
        self._place: Literal["start", "inside", "past"] = "inside" if thinking.opened else "start"
        self._after_tag = thinking.opened
        """Only line breaks have come since a tag."""
        self._held = ""
        """Text that may yet turn out to belong to a tag."""

    @property
    def is_past(self) -> bool:
        """Whether no later text can be thinking."""
        return self._place == "past"

    def feed(self, text: str, last: bool) -> tuple[str, str]:
        """Take more text, and return the thinking and then the other text that it releases."""
        thought = ""
        if self._padded and text:
            self._padded, text = False, text.removeprefix(" ")
        if self._place == "start":
            thought, text = self._at_start(self._held + text, last)
        if self._place == "inside":
            more, text = self._inside(self._held + text, last)
            thought += more
        return thought, self._trimmed(text) if self._after_tag else text

    def _at_start(self, text: str, last: bool) -> tuple[str, str]:
        opener, begun = self._tags[0], text.lstrip(_SPACE)
        self._held = ""
        # Safeguard: only a tag that comes first opens thinking
        if begun.startswith(opener):
            self._place, self._after_tag = "inside", True
            space, _, rest = text.partition(opener)
            return space + opener if self._keeps_tags else "", rest
        if opener.startswith(begun) and not last:
            self._held = text
            return "", ""
        self._place = "past"
        return "", text

    def _inside(self, text: str, last: bool) -> tuple[str, str]:
        closer = self._tags[1]
        thought, closed, rest = self._trimmed(text).partition(closer)
        if closed:
            self._place, self._after_tag = "past", True
            return thought + closer if self._keeps_tags else thought.rstrip(_BREAKS), rest
        if last:
            return thought, ""
        # The tag's first character occurs only once in it.
        start = thought.rfind(closer[0])
        if start < 0 or not closer.startswith(thought[start:]):
            start = len(thought)
        sure = thought[:start].rstrip(self._breaks)
        self._held = thought[len(sure) :]
        return sure, ""

    def _trimmed(self, text: str) -> str:
        if self._after_tag:
            text = text.lstrip(self._breaks)
            self._after_tag = not text
        return text
