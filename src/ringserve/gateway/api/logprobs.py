"""Writes log probabilities as JSON, each token's as it arrives.

A long answer's take seconds to write, which must not all fall due at its end. So a token becomes a
note of finished JSON, notes that are joined are notes too, and a response only splices them.
"""

from abc import ABC, abstractmethod
from typing import Any

from msgspec import msgpack
from msgspec.json import encode

from ringserve.backends.features import Logprob

_COLUMNS = (b"tokens", b"token_logprobs", b"top_logprobs", b"text_offset")
"""A plain completion's note has a line for each of these. JSON holds no line break of its own."""
_unpack = msgpack.Decoder(tuple[bytes, list[Logprob]]).decode


class Notes(ABC):
    """The notes of one answer that have not been sent yet."""

    def __init__(self) -> None:
        self._written: list[bytes] = []

    def add(self, packed: bytes) -> bytes:
        """Take a token as the last stage packed it, and return its text."""
        text, (chosen, *likeliest) = _unpack(packed)
        self._written.append(self._note(chosen, likeliest))
        return text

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
    _offset = 0
    """How many characters the tokens so far add up to."""

    def _note(self, chosen: Logprob, likeliest: list[Logprob]) -> bytes:
        top = {_spelling(each): each[1] for each in (*reversed(likeliest), chosen)}
        cells = _spelling(chosen), chosen[1], top, self._offset
        self._offset += sum(byte & 0xC0 != 0x80 for byte in chosen[0])
        return b"".join(encode(cell) + b"\n" for cell in cells)

    @staticmethod
    def splice(notes: bytes) -> bytes:
        cells = notes.split(b"\n")[:-1]
        return b"{%b}" % b",".join(
            b'"%b":[%b]' % (name, b",".join(cells[index :: len(_COLUMNS)]))
            for index, name in enumerate(_COLUMNS)
        )


def _spelling(logprob: Logprob) -> str:
    """A part of a character is spelled as OpenAI spells it, so that no two look alike."""
    text, _, name = logprob
    return name or text.decode(errors="backslashreplace")


def _entry(logprob: Logprob) -> dict[str, Any]:
    return {"token": _spelling(logprob), "logprob": logprob[1], "bytes": list(logprob[0])}
