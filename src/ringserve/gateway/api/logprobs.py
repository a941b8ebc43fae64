"""Writes log probabilities as JSON, each token's as it arrives.

A long answer's take seconds to write, which must not all fall due at its end. So a token becomes a
note of finished JSON, notes that are joined are notes too, and a response only splices them.
A note spells its token, so it waits for that token's text, and says no more than is sent of it.
With `return_token_ids` nothing is held back, since the ids spell the tokens anyway.
"""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Container
from functools import cached_property
from typing import Any

from msgspec import msgpack
from msgspec.json import encode

from ringserve.backends.features import Logprob

_COLUMNS = (b"tokens", b"token_logprobs", b"top_logprobs", b"text_offset")
"""A plain completion's note has a line for each of these. JSON holds no line break of its own."""
_unpack = msgpack.Decoder(tuple[bytes, list[Logprob]]).decode
_unpack_score = msgpack.Decoder(list[Logprob]).decode


class Notes(ABC):
    """The notes of one answer that have not been sent yet."""

    def __init__(self, offset: int = 0) -> None:
        self._offset = offset
        """How many characters of text come before the next token."""
        self._written: list[bytes] = []
        self._waiting: deque[tuple[int, bytes, list[Logprob]]] = deque()
        """Where each token's text begins, that text, and its log probabilities."""
        self._size = 0
        self._hidden = 0

    def add(self, packed: bytes, silent: Container[bytes] = ()) -> bytes:
        """Take a token as the last stage packed it, and return its text. See `Style.silent`."""
        spelled, logprobs = _unpack(packed)
        text = b"" if spelled in silent else spelled
        if spelled or not logprobs[0][0]:  # Otherwise it is one of the `stop_token_ids`.
            self._waiting.append((self._size, text, logprobs))
        self._size += len(text)
        return spelled

    def add_whole(self, packed: bytes) -> bytes:
        """As `add`, for a token whose note is sent whatever becomes of its text."""
        spelled, logprobs = _unpack(packed)
        self._written.append(self._note(logprobs[0], logprobs[1:]))
        return spelled

    def hide(self, size: int) -> None:
        """This many bytes at the answer's start are not sent."""
        if size:
            self._hidden = size
            self.release(size)

    def release(self, size: int, is_cut: bool = False) -> None:
        """This many bytes of the answer are settled. `is_cut`: no more will be sent."""
        while self._waiting:
            at, text, logprobs = self._waiting[0]
            if at >= size if is_cut else at + len(text) > size:
                return
            self._waiting.popleft()
            sent = text[max(0, self._hidden - at) : size - at]
            if sent != text:
                part = sent, *logprobs[0][1:]
                logprobs = [part if each == logprobs[0] else each for each in logprobs]
            if sent or at >= self._hidden:
                self._written.append(self._note(logprobs[0], logprobs[1:]))

    def take(self) -> bytes:
        notes = b"".join(self._written)
        self._written.clear()
        return notes

    @abstractmethod
    def _note(self, chosen: Logprob, likeliest: list[Logprob]) -> bytes: ...

    @staticmethod
    @abstractmethod
    def splice(notes: bytes) -> bytes:
        """Return the `logprobs` of a choice."""


class ChatNotes(Notes):
    def _note(self, chosen: Logprob, likeliest: list[Logprob]) -> bytes:
        return encode(_entry(chosen) | {"top_logprobs": list(map(_entry, likeliest))}) + b","

    @staticmethod
    def splice(notes: bytes) -> bytes:
        return b'{"content":[%b],"refusal":null}' % notes[:-1]


class CompletionNotes(Notes):
    def _note(self, chosen: Logprob, likeliest: list[Logprob]) -> bytes:
        top: dict[str, float] = {}
        for each in likeliest:  # Two tokens may be spelled alike.
            top.setdefault(_spelling(each), each[1])
        top[_spelling(chosen)] = chosen[1]
        # Clients take the first key for the likeliest token.
        return self._cells(chosen, chosen[1], dict(sorted(top.items(), key=lambda each: -each[1])))

    def _cells(self, token: Logprob, logprob: float | None, top: dict[str, float] | None) -> bytes:
        cells = _spelling(token), logprob, top, self._offset
        self._offset += self._width(token)
        return b"".join(encode(cell) + b"\n" for cell in cells)

    def _width(self, token: Logprob) -> int:
        return sum(byte & 0xC0 != 0x80 for byte in token[0])

    @staticmethod
    def splice(notes: bytes) -> bytes:
        cells = notes.split(b"\n")[:-1]
        return b"{%b}" % b",".join(
            b'"%b":[%b]' % (name, b",".join(cells[index :: len(_COLUMNS)]))
            for index, name in enumerate(_COLUMNS)
        )


class EchoNotes(CompletionNotes):
    """The notes of a prompt, whose first token has no log probability."""

    def __init__(self, text: str, first_token: tuple[bytes, str]) -> None:
        super().__init__()
        self._text = text
        self._written.append(self._cells((first_token[0], 0, first_token[1]), None, None))

    def add(self, packed: bytes, silent: Container[bytes] = ()) -> bytes:
        chosen, *likeliest = _unpack_score(packed)
        self._written.append(self._note(chosen, likeliest))
        return b""

    @cached_property
    def whole(self) -> bytes:
        return self.take()

    def _width(self, token: Logprob) -> int:
        """A tokenizer adds special tokens and leading spaces, which the prompt's text lacks."""
        if name := token[2]:
            return len(name) * self._text.startswith(name, self._offset)
        is_added = token[0].startswith(b" ") and not self._text.startswith(" ", self._offset)
        return super()._width(token) - is_added


def _spelling(logprob: Logprob) -> str:
    """A part of a character is spelled as OpenAI spells it, so that no two look alike."""
    text, _, name = logprob
    return name or text.decode(errors="backslashreplace")


def _entry(logprob: Logprob) -> dict[str, Any]:
    return {"token": _spelling(logprob), "logprob": logprob[1], "bytes": list(logprob[0])}
