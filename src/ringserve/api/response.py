"""Writes a completion: whole, or as server-sent events.

A stream ends with a finish reason, then usage if it was asked for, then `[DONE]`. A stream that
fails ends with an error event and none of those, because the stock client takes a stream that
merely ends for a complete answer.
"""

from msgspec import Struct
from msgspec.json import encode

from ringserve.answer import Finish
from ringserve.api.errors import ApiError
from ringserve.api.ids import CompletionId
from ringserve.api.request import Ask


class Style(Struct, frozen=True):
    """How an answer is written out, beyond plain text."""


class Heading(Struct, frozen=True):
    """What is known about a completion once its first token is."""

    id: CompletionId
    model: str
    prompt_tokens: int
    cached_tokens: int
    drawn_seed: int | None
    style: Style = Style()


def finish_reason(finish: int) -> str:
    return "length" if finish == Finish.LENGTH else "stop"


def whole(
    heading: Heading, created: int, text: str, tokens: int, finish: int, notes: bytes = b""
) -> bytes:
    if heading.id.chat:
        kind = "chat.completion"
        content = b'"message":{"role":"assistant","content":%b,"refusal":null}'
    else:
        kind, content = "text_completion", b'"text":%b'
    return b'%b"choices":[{"index":0,%b,%b}],%b}' % (
        _opening(heading, kind, created),
        content % encode(text),
        _ending(finish),
        _usage(heading, tokens),
    )


def error_event(error: ApiError) -> bytes:
    return b"event: error\ndata: %b\n\n" % error.body()


class Events:
    """The events of one stream. All that they have in common is encoded once."""

    __slots__ = ("_after", "_ask", "_before", "_heading", "_later", "_opening")

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        self._heading, self._ask = heading, ask
        kind = "chat.completion.chunk" if ask.chat else "text_completion"
        self._opening = b"data: " + _opening(heading, kind, created)
        choice = self._opening + b'"choices":[{"index":0,'
        if ask.chat:
            self._before = choice + b'"delta":{"role":"assistant","content":'
            self._later, self._after = choice + b'"delta":{"content":', b"},"
        else:
            self._before = self._later = choice + b'"text":'
            self._after = b","

    def text(self, text: str, tokens: int, finish: int, notes: bytes = b"") -> bytes:
        """The events for more text, with which the answer has `tokens` tokens."""
        before, self._before = self._before, self._later
        if self._ask.continuous_usage:
            usage = b"," + _usage(self._heading, tokens)
        else:
            usage = b',"usage":null' if self._ask.include_usage else b""
        ending = _ending(finish) if finish else _NOT_YET
        event = b"".join((before, encode(text), self._after, ending, b"}]", usage, b"}\n\n"))
        if not finish:
            return event
        if self._ask.include_usage:
            event += b'%b"choices":[],%b}\n\n' % (self._opening, _usage(self._heading, tokens))
        return event + b"data: [DONE]\n\n"


_NOT_YET = b'"logprobs":null,"finish_reason":null'


def _ending(finish: int) -> bytes:
    return b'"logprobs":null,"finish_reason":%b' % encode(finish_reason(finish))


def _opening(heading: Heading, kind: str, created: int) -> bytes:
    """The fields that every response and chunk begins with, ready for more."""
    fields = {
        "id": str(heading.id),
        "object": kind,
        "created": created,
        "model": heading.model,
        "system_fingerprint": f"generation-{heading.id.generation}",
    }
    if heading.drawn_seed is not None:
        fields["seed"] = heading.drawn_seed
    return encode(fields)[:-1] + b","


def _usage(heading: Heading, tokens: int) -> bytes:
    return (
        b'"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d,'
        b'"prompt_tokens_details":{"cached_tokens":%d}}'
    ) % (heading.prompt_tokens, tokens, heading.prompt_tokens + tokens, heading.cached_tokens)
