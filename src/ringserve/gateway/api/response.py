"""What every API's encoder is given, and what it gives: a whole body, or server-sent events.

A stream that fails ends with an error event in place of its closing events, because stock clients
take a stream that merely ends for a complete answer.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import ClassVar

from msgspec import Struct
from msgspec.json import encode

from ringserve.backends.answer import Finish
from ringserve.gateway.api.choices import Several
from ringserve.gateway.api.events import Event
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.logprobs import Notes
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.request import Ask
from ringserve.rows import TokenIds


class Heading(Struct, frozen=True):
    """What is known about a completion once its first token is."""

    id: CompletionId
    model: str
    prompt_tokens: int
    cached_tokens: int | None
    """None for a resend that cannot know what its first sending was billed."""
    drawn_seed: int | None
    style: Style = Style()
    several: Several | None = None
    choice: int = 0
    """Which of those this encoder writes."""
    prompt_ids: TokenIds | None = None
    answer_ids: Sequence[int] = ()
    """It grows as the answer does."""
    helper: bytes = b""
    """The language of the official stream helper that will gather the chunks, if one will."""

    def names(self) -> bytes:
        """The fields by which an answer names itself, its model and its generation."""
        names = str(self.id).encode(), encode(self.model), self.id.generation
        seed = b"" if self.drawn_seed is None else b',"seed":%d' % self.drawn_seed
        return b'"id":"%b","model":%b,"system_fingerprint":"generation-%d"' % names + seed

    def cached_field(self, template: bytes) -> bytes:
        """The optional part of a usage object that has the cached count."""
        return b"" if self.cached_tokens is None else template % self.cached_tokens


class Body(Struct, frozen=True):
    """A whole answer, in parts, so that a body that is cut can be billed for what it held."""

    before: bytes
    said: dict[type[Event], bytes]
    """In order, the part that holds the texts of each kind of event."""
    after: bytes
    places: list[int] | None = None
    """Where each event's text begins in the body, from an encoder that needs no `said`."""

    def __bytes__(self) -> bytes:
        return b"".join((self.before, *self.said.values(), self.after))


def finish_reason(finish: int) -> str:
    """How the model stopped, whatever its text holds."""
    return "length" if finish == Finish.LENGTH else "stop"


class Encoder(ABC):
    """Writes one answer. `tokens` is always its length so far, and `notes` come from `NOTES`."""

    NOTES: ClassVar[type[Notes]]

    @abstractmethod
    def __init__(self, heading: Heading, created: int, ask: Ask) -> None: ...

    @abstractmethod
    def chunk(self, events: list[Event], tokens: int, notes: bytes) -> bytes:
        """Return the next part of a stream, which is empty if there is nothing to say."""

    @abstractmethod
    def whole(self, events: list[Event], tokens: int, notes: bytes) -> Body: ...
