"""Encodes an answer as a row of blocks: its thinking, each stretch of text, and each call.

The Responses and Messages APIs both have this form. A stream opens each block, fills it and closes
it. A block closes only when the next event comes, so how tokens are batched changes only deltas.
"""

from abc import abstractmethod

from msgspec import Struct, msgpack
from msgspec.json import encode
from msgspec.structs import replace

from ringserve.gateway.api.events import Arguments, Call, Content, End, Event, Reasoning
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.response import Body, Encoder
from ringserve.gateway.api.text import AnswerText
from ringserve.gateway.api.thinking import ThoughtParser

Opener = Reasoning | Content | Call
"""The event with which a block begins."""


class Summary(Struct, frozen=True, array_like=True):
    """What these APIs say of an answer that its events do not. It is the last token's note."""

    finish: int
    thinking_tokens: int
    stop: bytes


_read_summary = msgpack.Decoder(Summary).decode


class SummarizedText(AnswerText):
    """Counts the tokens of thinking here, since they reach an encoder in batches of any size."""

    __slots__ = ("_finish", "_thinking_tokens", "_thoughts", "_tokens")

    def __init__(self, stops: tuple[bytes, ...], style: Style) -> None:
        super().__init__(stops, None, style)
        thinking = style.thinking
        self._thoughts = ThoughtParser(replace(thinking, shown="inline")) if thinking else None
        self._finish = self._tokens = self._thinking_tokens = 0

    def add(self, token: bytes, finish: int) -> str:
        text = AnswerText.add(self, token, finish)
        self._finish = finish
        if self._thoughts:
            thought, _ = self._thoughts.feed(text, finish)
            self._tokens += 1
            if thought:
                self._thinking_tokens = self._tokens
            if self._thoughts.is_past:
                self._thoughts = None
        return text

    def take_notes(self) -> bytes:
        if not self._finish:
            return b""
        return msgpack.encode(Summary(self._finish, self._thinking_tokens, self.stopped_by))


class BlockEncoder(Encoder):
    """Texts reach the methods that spell them as JSON strings."""

    _index = -1
    """Of the newest block."""
    _filled_by: type[Event] | None = None

    @abstractmethod
    def _start(self) -> bytes: ...

    @abstractmethod
    def _open(self, opener: Opener) -> bytes: ...

    @abstractmethod
    def _delta(self, text: bytes) -> bytes: ...

    @abstractmethod
    def _close(self, is_cut: bool) -> bytes: ...

    @abstractmethod
    def _finish(self, end: End, tokens: int, summary: Summary) -> bytes: ...

    @abstractmethod
    def _block(self, opener: Opener, text: str, is_cut: bool) -> tuple[bytes, bytes]:
        """A whole block, divided where its text begins."""

    @abstractmethod
    def _around(self, end: End, tokens: int, summary: Summary) -> tuple[bytes, bytes]:
        """What comes before and after the blocks of a whole answer."""

    def chunk(self, events: list[Event], tokens: int, notes: bytes) -> bytes:
        data = self._start() if self._filled_by is None else b""
        self._filled_by = self._filled_by or End
        for event in events:
            if isinstance(event, End):
                if self._index < 0:  # Programs read the first block without looking for it.
                    data += self._next(Content(""))
                data += self._close(event.reason == "length")
                return data + self._finish(event, tokens, _read_summary(notes))
            if type(event) is not self._filled_by and not isinstance(event, Arguments):
                data += self._next(event)
            if not isinstance(event, Call):
                data += self._delta(encode(event.text))
        return data

    def whole(self, events: list[Event], tokens: int, notes: bytes) -> Body:
        *said, end = events
        assert isinstance(end, End)
        blocks: list[tuple[Opener, str]] = []
        for event in said or [Content("")]:
            if isinstance(event, Arguments):
                blocks[-1] = blocks[-1][0], event.text
            elif not isinstance(event, End):
                blocks.append((event, "" if isinstance(event, Call) else event.text))
        before, after = self._around(end, tokens, _read_summary(notes))
        body, places = bytearray(before), []
        for opener, text in blocks:
            self._index += 1
            is_cut = end.reason == "length" and self._index == len(blocks) - 1
            opening, rest = self._block(opener, text, is_cut)
            body += b"," + opening if self._index else opening
            places += [len(body) + 1] if text else []
            body += rest
        return Body(bytes(body), {}, after, places)

    def _next(self, opener: Opener) -> bytes:
        closing = self._close(False) if self._index >= 0 else b""
        self._index += 1
        self._filled_by = Arguments if isinstance(opener, Call) else type(opener)
        return closing + self._open(opener)


def event(kind: bytes, fields: bytes = b"") -> bytes:
    """A server-sent event. Each of the `fields` begins with a comma."""
    return b'event: %b\ndata: {"type":"%b"%b}\n\n' % (kind, kind, fields)
