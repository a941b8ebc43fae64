"""Writes a completion: whole, or as server-sent events.

A stream ends with a finish reason, then usage if it was asked for, then `[DONE]`. A stream that
fails ends with an error event and none of those, because the stock client takes a stream that
merely ends for a complete answer.
"""

from typing import Any

from msgspec import Raw, Struct
from msgspec.json import encode

from ringserve.answer import Finish
from ringserve.api.errors import ApiError
from ringserve.api.ids import CompletionId, digest
from ringserve.api.logprobs import splice
from ringserve.api.request import Ask
from ringserve.api.tool_calls import CallParser, CallPiece
from ringserve.backends.features import NEWEST, CallFormat


class Calling(Struct, frozen=True):
    format: CallFormat
    names: frozenset[str]
    one_call: bool
    salt: bytes
    """Calls get their ids from it, so that a resend and the reference give the same ones."""
    thinking: bool = False
    """The prompt has opened a thinking block."""
    or_json: bool = False
    """A grammar holds the answer to be calls alone, or JSON alone."""
    knows_thinking: bool = True
    masked: bool = False
    """Some grammar is in force."""

    def parser(self, version: int = NEWEST) -> CallParser:
        how = self.one_call, self.thinking, self.or_json, self.knows_thinking, self.masked
        return CallParser(self.format, self.names, *how, version=version)


class Style(Struct, frozen=True):
    """How an answer is written out, beyond plain text."""

    calling: Calling | None = None
    logprobs: bool = False
    pinned: "Pinned | None" = None

    @property
    def reading(self) -> int:
        """The version of the rules by which the answer is divided into content and calls.

        Version 1 took a `<think>` after some text for a mention. With a model that knows no
        thinking, that is as good a guess as today's, until the tag is closed.
        """
        calling, is_first = self.calling, self.pinned and self.pinned.version == 1
        keeps = is_first and calling and not (calling.knows_thinking or calling.or_json)
        return 1 if keeps else NEWEST


class Pinned(Struct, frozen=True):
    """An answer that is made by a generation's old rules, and must also pass today's."""

    version: int
    old_grammar: str
    grammar: str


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
    choice = _Choices(heading).write(text, finish, notes)
    if message := choice.pop("delta", None):
        for call in message.get("tool_calls", ()):
            del call["index"]
        choice = {"index": 0, "message": message | {"refusal": None}} | choice
    kind = "chat.completion" if heading.id.chat else "text_completion"
    opening = _opening(heading, kind, created)
    return b'%b"choices":[%b],%b}' % (opening, encode(choice), _usage(heading, tokens))


def error_event(error: ApiError) -> bytes:
    return b"event: error\ndata: %b\n\n" % error.body()


class Events:
    """The events of one stream. All that they have in common is encoded once."""

    __slots__ = ("_after", "_ask", "_before", "_choices", "_heading", "_opening", "_quick")

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        self._heading = heading
        self._ask = ask
        self._choices = _Choices(heading)
        kind = "chat.completion.chunk" if ask.chat else "text_completion"
        self._opening = b"data: " + _opening(heading, kind, created)
        self._quick = False
        """The stream has begun, and its events differ only in their text."""
        field = b'"delta":{"content":' if ask.chat else b'"text":'
        self._before = self._opening + b'"choices":[{"index":0,' + field
        self._after = b'%b,"logprobs":null,"finish_reason":null}]%b}\n\n' % (
            b"}" if ask.chat else b"",
            b',"usage":null' if ask.include_usage else b"",
        )

    def text(self, text: str, tokens: int, finish: int, notes: bytes = b"") -> bytes:
        """The events for more text, with which the answer has `tokens` tokens, if any."""
        if self._quick and not finish:
            return self._before + encode(text) + self._after
        ask = self._ask
        self._quick = self._heading.style == Style() and not ask.continuous_usage
        choice = self._choices.write(text, finish, notes)
        if choice.get("delta") == {} and not (finish or notes):
            return b""
        usage = b',"usage":null' if ask.include_usage else b""
        if ask.continuous_usage:
            usage = b"," + _usage(self._heading, tokens)
        event = b'%b"choices":[%b]%b}\n\n' % (self._opening, encode(choice), usage)
        if not finish:
            return event
        if ask.include_usage:
            event += b'%b"choices":[],%b}\n\n' % (self._opening, _usage(self._heading, tokens))
        return event + b"data: [DONE]\n\n"


class _Choices:
    """Writes the `choices[0]` of each chunk in turn. A whole answer is one such chunk."""

    __slots__ = ("_begun", "_chat", "_parser", "_style")

    def __init__(self, heading: Heading) -> None:
        self._chat = heading.id.chat
        self._style = heading.style
        self._begun = False
        calling = heading.style.calling
        self._parser = calling.parser(heading.style.reading) if calling else None

    def write(self, text: str, finish: int, notes: bytes) -> dict[str, Any]:
        choice: dict[str, Any] = {"index": 0}
        if self._chat:
            choice["delta"] = self._delta(text, finish)
        else:
            choice["text"] = text
        choice["logprobs"] = Raw(splice(notes, self._chat)) if self._style.logprobs else None
        reason = finish_reason(finish) if finish else None
        if reason == "stop" and self._parser and self._parser.calls:
            # Clients run the calls after `stop` too. Only `length` tells them that one is unfit.
            reason = "tool_calls" if self._parser.all_whole else "length"
        choice["finish_reason"] = reason
        return choice

    def _delta(self, text: str, finish: int) -> dict[str, Any]:
        delta: dict[str, Any] = {} if self._begun else {"role": "assistant"}
        self._begun = True
        if not (self._parser and self._style.calling):
            return delta | {"content": text}
        content, pieces = self._parser.feed(text, last=finish != 0)
        if content or (finish and not self._parser.calls):
            delta["content"] = content
        elif delta:
            delta["content"] = None
        if pieces:
            delta["tool_calls"] = [_call(piece, self._style.calling.salt) for piece in pieces]
        return delta


def _call(piece: CallPiece, salt: bytes) -> dict[str, Any]:
    arguments = "".join(piece.arguments)
    if piece.name is None:
        return {"index": piece.index, "function": {"arguments": arguments}}
    return {
        "index": piece.index,
        "id": "call_" + digest(salt + str(piece.index).encode()).hex()[:24],
        "type": "function",
        "function": {"name": piece.name, "arguments": arguments},
    }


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
