"""Leaves out the blocks of thinking that come after an answer's start, if thinking is hidden.

Such a block has the same tokens as an answer that shows the tags. So the tags stay text wherever
anything suggests that: the chat itself spells one, any of Markdown's code has come, the opening tag
stands as a word or a quotation would, or the model ends its answer without closing it.
"""

from ringserve.backends.answer import Finish
from ringserve.gateway.api.thinking import BREAKS, Thinking, start_of

Stretch = tuple[str, bool]
"""Some text, and whether it is sent."""
_BEFORE_A_WORD = " \t\"'(*>"


class LaterThinking:
    __slots__ = ("_has_code", "_is_open", "_last", "_tags", "_trims", "held")

    def __init__(self, thinking: Thinking) -> None:
        self._tags = thinking.tags
        self._has_code = self._is_open = self._trims = False
        self._last = "\n"
        """The last two characters that were sent."""
        self.held = ""
        """A block that has not closed, or what may be its opening tag."""

    @staticmethod
    def of(thinking: Thinking | None) -> "LaterThinking | None":
        is_wanted = thinking and thinking.shown == "hidden" and not thinking.keeps_later
        return LaterThinking(thinking) if thinking and is_wanted else None

    def feed(self, text: str, finish: int) -> list[Stretch]:
        """Take more text and its `Finish`. Return what that settles, in order."""
        opener, closer = self._tags
        searched = max(0, len(self.held) - len(closer))
        text, self.held = self.held + text, ""
        settled: list[Stretch] = []
        while text:
            if self._is_open:
                end = text.find(closer, searched)
                if end < 0:
                    break
                end += len(closer)
                settled.append((text[:end], False))
                text, self._is_open, self._trims = text[end:], False, self._last[-1] in BREAKS
            elif self._trims:  # A block on lines of its own takes them with it.
                rest = text.lstrip(BREAKS)
                settled.append((text.removesuffix(rest), False))
                text, self._trims = rest, not rest
            else:
                before, tag, after = text.partition(opener)
                if not after:
                    tag = "" if finish else tag or start_of(opener, text)
                    settled.append(self._said(text.removesuffix(tag)))
                    text = tag
                    break
                settled.append(self._said(before))
                is_shown = self._has_code or self._last[-1] in _BEFORE_A_WORD
                self._is_open = not is_shown and (after[0].isalnum() or after[0] in BREAKS)
                if not self._is_open:
                    settled.append(self._said(tag))
                text = tag * self._is_open + after
            searched = 0
        if finish:
            self._is_open = False
            settled.append(self._said(text) if finish == Finish.END_TOKEN else (text, False))
        else:
            self.held = text
        return [each for each in settled if each[0]]

    def _said(self, text: str) -> Stretch:
        if text:
            recent = self._last + text
            self._has_code |= "`" in text or "~~~" in recent
            self._last = recent[-2:]
        return text, True
