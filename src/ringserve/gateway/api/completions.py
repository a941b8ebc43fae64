"""Writes the answers of `/v1/chat/completions` and `/v1/completions`.

A stream ends with a finish reason, then usage if it was asked for, then `[DONE]`.
"""

from abc import abstractmethod
from typing import Any, ClassVar

from msgspec.json import encode

from ringserve.gateway.api.events import Arguments, Call, Content, End, Event, Reasoning, joined
from ringserve.gateway.api.logprobs import ChatNotes, CompletionNotes
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Body, Encoder, Heading

MOST_PIECES = 256
"""The events that an encoder keeps are joined once there are so many."""


class ChoiceEncoder(Encoder):
    """The envelope of OpenAI's two completion APIs, which differ only within a choice."""

    CHUNK: ClassVar[str]
    WHOLE: ClassVar[str]
    HAS_PROMPT_IN_CHOICE: ClassVar[bool]
    """Where `prompt_token_ids` goes, as in vLLM."""

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        self._heading = heading
        self._created = created
        self._ask = ask
        self._begun = False
        self._ids_sent = 0
        # All that a stream's chunks have in common is encoded once.
        self._chunk_opening = b"data: " + self._opening(self.CHUNK)
        self._no_usage = b',"usage":null' if ask.include_usage else b""

    @abstractmethod
    def _delta(self, events: list[Event]) -> bytes:
        """The fields of a chunk's choice that say these events."""

    @abstractmethod
    def _message(self, events: list[Event]) -> Body:
        """The fields of a whole answer's choice that say its events."""

    def chunk(self, events: list[Event], tokens: int, notes: bytes) -> bytes:
        return self._chunk(events, tokens, notes, tokens)

    def _chunk(
        self, events: list[Event], tokens: int, notes: bytes, ids_end: int | None, more: bytes = b""
    ) -> bytes:
        """With None for `ids_end`, the chunk has no `token_ids`. `more` goes into its choice."""
        has_ids = self._ask.token_ids and self._heading.answer_ids[self._ids_sent : ids_end]
        if self._begun and not (events or notes or has_ids):
            return b""
        ask, end = self._ask, _end(events)
        usage = b"," + self._usage(tokens) if ask.continuous_usage else self._no_usage
        data = b'%b%b"choices":[{"index":%d,%b%b]%b}\n\n' % (
            self._chunk_opening,
            self._prompt_ids(is_in_choice=False),
            self._heading.choice,
            more + self._delta(events),
            self._closing(end, notes, ids_end),
            usage,
        )
        self._begun = True
        return data + self.ending(tokens) if end and not self._heading.several else data

    def ending(self, tokens: int) -> bytes:
        """What ends a stream, once all its choices have ended."""
        usage = b'%b"choices":[],%b}\n\n' % (self._chunk_opening, self._usage(tokens))
        return usage * self._ask.include_usage + b"data: [DONE]\n\n"

    def whole(self, events: list[Event], tokens: int, notes: bytes) -> Body:
        """With several choices, the answer is all their bodies joined."""
        message, choice, several = (
            self._message(events),
            self._heading.choice,
            self._heading.several,
        )
        opening = self._opening(self.WHOLE) + self._prompt_ids(is_in_choice=False)
        before = b"," if choice else opening + b'"choices":['
        is_last = not several or choice == several.choices.count - 1
        after = b"],%b}" % self._usage(tokens) if is_last else b""
        return Body(
            b'%b{"index":%d,%b' % (before, choice, message.before),
            message.said,
            message.after + self._closing(_end(events), notes, tokens) + after,
        )

    def _opening(self, kind: str) -> bytes:
        """The fields that every response and chunk begins with, ready for more."""
        heading = self._heading
        fields = {
            "id": str(heading.id),
            "object": kind,
            "created": self._created,
            "model": heading.model,
            "system_fingerprint": f"generation-{heading.id.generation}",
        }
        if self._ask.tier:
            fields["service_tier"] = self._ask.tier
        if heading.drawn_seed is not None:
            fields["seed"] = heading.drawn_seed
        return b"{%b," % _fields(fields)

    def _prompt_ids(self, *, is_in_choice: bool) -> bytes:
        """A stream has them only in each choice's first chunk."""
        ids = self._heading.prompt_ids if self._ask.token_ids and not self._begun else None
        if ids is None or is_in_choice != self.HAS_PROMPT_IN_CHOICE:
            return b""
        return b'"prompt_token_ids":%b,' % encode(ids.tolist())

    def _closing(self, end: End | None, notes: bytes, ids_end: int | None) -> bytes:
        logprobs = self.NOTES.splice(notes) if self._heading.style.logprobs else b"null"
        reason = encode(end.reason) if end else b"null"
        ids = b""
        if self._ask.token_ids and ids_end is not None:
            new = list(self._heading.answer_ids[self._ids_sent : ids_end])
            self._ids_sent += len(new)
            ids = b'%b"token_ids":%b,' % (self._prompt_ids(is_in_choice=True), encode(new))
        return b',%b"logprobs":%b,"finish_reason":%b}' % (ids, logprobs, reason)

    def _usage(self, tokens: int) -> bytes:
        prompt = self._heading.prompt_tokens
        cached = self._heading.cached_field(b',"prompt_tokens_details":{"cached_tokens":%d}')
        counts = prompt, tokens, prompt + tokens, cached
        return b'"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d%b}' % counts


class CompletionEncoder(ChoiceEncoder):
    NOTES = CompletionNotes
    CHUNK = WHOLE = "text_completion"
    HAS_PROMPT_IN_CHOICE = True

    def _delta(self, events: list[Event]) -> bytes:
        return b'"text":' + encode(_text(events, Content))

    def _message(self, events: list[Event]) -> Body:
        return Body(b'"text":', {Content: encode(_text(events, Content))}, b"")


class ChatEncoder(ChoiceEncoder):
    """Thinking goes out twice: vLLM's clients read `reasoning`, and others `reasoning_content`."""

    NOTES = ChatNotes
    CHUNK = "chat.completion.chunk"
    WHOLE = "chat.completion"
    HAS_PROMPT_IN_CHOICE = _has_calls = False

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        super().__init__(heading, created, ask)
        self._said: list[Event] = []
        """The answer so far, if it must be restated."""

    def chunk(self, events: list[Event], tokens: int, notes: bytes) -> bytes:
        helper, role = self._heading.helper, b""
        if not self._begun and helper == b"python" and self._ask.token_ids:
            # It keeps the first chunk's ids. With none, nobody can take them for the answer's.
            role = self._chunk([], tokens, b"", None)
        elif not self._begun and notes:
            # OpenAI's stream helpers count the log probabilities of a choice's first chunk twice.
            role = self._chunk([], tokens, b"", 0)
        if helper == b"js":
            return role + self._for_node_s_helper(events, tokens, notes)
        return role + super().chunk(events, tokens, notes)

    def _for_node_s_helper(self, events: list[Event], tokens: int, notes: bytes) -> bytes:
        """It keeps only the last value of a field that it does not know.

        So the last chunk has all the ids. If there was thinking, it also has the whole `message`,
        and no text in its delta, which the helper would add to that.
        """
        if self._said or any(type(each) is Reasoning for each in events):
            self._said += events
            if len(self._said) > MOST_PIECES:
                self._said = joined(self._said)
        if not (end := _end(events)):
            return self._chunk(events, tokens, notes, 0)
        if not self._said:
            return self._chunk(events, tokens, notes, tokens)
        data = self._chunk(events[:-1], tokens, notes, 0)
        message = bytes(self._message(self._said)) + b","
        return data + self._chunk([end], tokens, b"", tokens, message)

    def _delta(self, events: list[Event]) -> bytes:
        if self._begun and len(events) == 1 and type(only := events[0]) is Content:
            return b'"delta":{"content":%b}' % encode(only.text)  # Nearly every chunk is such.
        delta: dict[str, Any] = {} if self._begun else {"role": "assistant"}
        if reasoning := _text(events, Reasoning):
            delta["reasoning"] = delta["reasoning_content"] = reasoning
        delta["content"] = self._content(events)
        if calls := _calls(events):
            delta["tool_calls"] = [{"index": index} | call for index, call in calls.items()]
        return b'"delta":' + encode(delta)

    def _message(self, events: list[Event]) -> Body:
        said: dict[type[Event], bytes] = {}
        after: dict[str, Any] = {"refusal": None}
        if reasoning := _text(events, Reasoning):
            said[Reasoning] = b'"reasoning":%b,' % encode(reasoning)
            after["reasoning_content"] = reasoning
        said[Content] = b'"content":' + encode(self._content(events))
        if calls := _calls(events):
            said[Arguments] = b',"tool_calls":' + encode(list(calls.values()))
        return Body(b'"message":{"role":"assistant",', said, b",%b}" % _fields(after))

    def _content(self, events: list[Event]) -> str | None:
        """As at OpenAI, an answer that is only calls has null for its content."""
        self._has_calls |= any(isinstance(event, Call) for event in events)
        may_be_calls = self._has_calls or (self._heading.style.calling and not _end(events))
        return _text(events, Content) or (None if may_be_calls else "")


def _end(events: list[Event]) -> End | None:
    return events[-1] if events and isinstance(events[-1], End) else None


def _text(events: list[Event], kind: type[Content] | type[Reasoning]) -> str:
    return "".join([event.text for event in events if isinstance(event, kind)])


def _calls(events: list[Event]) -> dict[int, dict[str, Any]]:
    """By index. A call that began in an earlier chunk has only its arguments."""
    calls: dict[int, dict[str, Any]] = {}
    for event in joined(events):
        if isinstance(event, Call):
            function = {"name": event.name, "arguments": ""}
            calls[event.index] = {"id": event.id, "type": "function", "function": function}
        elif isinstance(event, Arguments):
            calls.setdefault(event.index, {"function": {}})["function"]["arguments"] = event.text
    return calls


def _fields(fields: dict[str, Any]) -> bytes:
    return encode(fields)[1:-1]
