"""Reads the input of `ringserve batch`, which is in the format of OpenAI's Batch API."""

import io
import json
import re
from collections.abc import Iterator
from typing import BinaryIO, Literal, NamedTuple

import msgspec
from msgspec import Raw, Struct

from ringserve.system.errors import RingserveError

MAX_LINE = 4 << 20
"""In characters. A gateway takes no larger body."""
END_CHARACTERS = 8192
_ID = r'"custom_id"\s*:\s*("(?:[^"\\]|\\.)*+"|-?\d+)'
_ID_BEFORE_BODY = re.compile(r"[^{]*+\{[^{]*?" + _ID)
_ID_AFTER_BODY = re.compile(_ID + r"[^{}]*+\}[^{}]*$")


class Text(NamedTuple):
    number: int
    start: str
    """All of the line, unless it is too long."""
    end: str


class Line(NamedTuple):
    number: int
    custom_id: str | int | None = None
    url: str = ""
    fields: dict[str, Raw] = {}  # noqa: RUF012
    model: str | None = None
    """None if it names none, and empty if its `model` is no name."""
    problem: str = ""

    def body(self, default_model: str | None) -> bytes:
        named = {"model": default_model} if self.model is None and default_model else {}
        return msgspec.json.encode(self.fields | named | {"service_tier": "flex"})


class _Named(Struct):
    custom_id: str


class _Request(Struct):
    url: Literal["/v1/chat/completions", "/v1/completions", "/v1/responses"]
    body: dict[str, Raw]
    method: Literal["POST"] = "POST"


def texts(source: BinaryIO) -> Iterator[Text]:
    """The lines that are not blank, from the file's start."""
    with open(source.fileno(), "rb", closefd=False) as data:
        data.seek(0)
        encoding = json.detect_encoding(data.peek(4)[:4])
        file = io.TextIOWrapper(data, encoding, "surrogateescape")
        try:
            for number, text in enumerate(iter(lambda: file.readline(MAX_LINE + 1), ""), 1):
                rest, end = text, text[-END_CHARACTERS:]
                while len(rest) > MAX_LINE and not rest.endswith("\n"):
                    rest = file.readline(MAX_LINE + 1)
                    end = (end + rest)[-END_CHARACTERS:]
                if text.strip():
                    yield Text(number, text.removeprefix("\ufeff").rstrip("\n"), end)
        except UnicodeDecodeError as error:
            raise RingserveError(f"{source.name} is damaged: {error}") from None


def parse(text: Text) -> Line:
    try:
        if len(text.start) > MAX_LINE:
            raise ValueError(f"it has over {MAX_LINE:,} characters")
        name = msgspec.json.decode(text.start, type=_Named).custom_id
        request = msgspec.json.decode(text.start, type=_Request)
    except UnicodeError:
        return Line(text.number, _id_within(text), problem="it is not UTF-8")
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        return Line(text.number, _id_within(text), problem=str(error))
    fields = {k: v for k, v in request.body.items() if k not in ("stream", "stream_options")}
    try:
        model = msgspec.json.decode(fields.get("model", b"null"), type=str | None) or None
    except msgspec.DecodeError:
        model = ""  # The gateway says what is wrong with it.
    return Line(text.number, name, request.url, fields, model)


def _id_within(text: Text) -> str | int | None:
    """The `custom_id` of a line that cannot be decoded, so that its error can be joined to it."""
    found = _ID_BEFORE_BODY.match(text.start) or _ID_AFTER_BODY.search(text.end)
    try:
        return msgspec.json.decode(found[1], type=str | int) if found else None
    except (UnicodeError, msgspec.DecodeError):
        return None
