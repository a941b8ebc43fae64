"""Reads an answer's text into events. Every endpoint's encoder starts from these."""

from msgspec import Struct

from ringserve.backends.answer import Finish
from ringserve.gateway.api.events import Content, End, Event, Reasoning, joined
from ringserve.gateway.api.thinking import Thinking, ThoughtParser
from ringserve.gateway.api.tool_calls import Calling, CallParser


class Style(Struct, frozen=True):
    """What an answer may hold, beyond plain text."""

    thinking: Thinking | None = None
    calling: Calling | None = None
    logprobs: bool = False
    silent: frozenset[bytes] = frozenset()
    """Special tokens that are spelled only so that a stop string can match them."""
    token_ids: bool = False
    """Every token's id is sent, so each has its log probability, even if its text is not sent."""


class Reader:
    __slots__ = ("_calls", "_shown", "_thoughts", "hidden")

    def __init__(self, style: Style) -> None:
        self._thoughts = ThoughtParser(style.thinking) if style.thinking else None
        self._shown = style.thinking.shown if style.thinking else None
        self._calls = CallParser(style.calling) if style.calling else None
        self.hidden = 0
        """How many characters at the answer's start are thinking that no event shows."""

    def read(self, text: str, finish: int) -> list[Event]:
        """Take more text, and the `Finish` of its last token. Return the events that it settles."""
        events: list[Event] = []
        if self._thoughts:
            given = len(text)
            thought, text = self._thoughts.feed(text, finish)
            if self._shown == "hidden":
                self.hidden += given - len(text)
            elif thought:
                events.append((Reasoning if self._shown == "apart" else Content)(thought))
        events = joined(events + self._said(text, finish)) if events else self._said(text, finish)
        if finish:
            events.append(self._end(finish))
        return events

    def _said(self, text: str, finish: int) -> list[Event]:
        if self._calls:
            return self._calls.feed(text, finish)
        return [Content(text)] if text else []

    def _end(self, finish: int) -> End:
        if finish == Finish.LENGTH:
            return End("length")
        if self._calls and not self._calls.all_whole:
            # Clients run the calls after `stop` too. Only `length` tells them that one is unfit.
            return End("length")
        return End("tool_calls" if self._calls and self._calls.calls else "stop")
