"""One request, from its arrival to its last token."""

from array import array
from dataclasses import dataclass, field

from msgspec import Struct

from ringserve.api.ids import CompletionId, request_id
from ringserve.api.prompt import Prompt
from ringserve.api.request import Ask
from ringserve.api.text import AnswerText
from ringserve.gateway.conversation import Conversation
from ringserve.gateway.rings import Generation, RingView
from ringserve.protocol.fence import RingId


class Arrival(Struct, frozen=True):
    client: int
    """The shell's number for this request, never used twice."""
    tenant: str
    ask: Ask
    unix_time: float
    key: str | None = None
    """The `Idempotency-Key` header."""
    generation: int | None = None
    """The `Ringserve-Generation` header."""


@dataclass(eq=False, slots=True)
class Draft:
    """The answer that one generation has made so far, over any number of sessions."""

    generation: Generation
    prompt: Prompt
    text: AnswerText
    tokens: "array[int]" = field(default_factory=lambda: array("I"))
    unsent: list[str] = field(default_factory=list)
    finish: int = 0
    cached_tokens: int = 0
    """That of the session which gave the first token."""
    first_token_at: float = 0
    flowing: bool = False
    """The client has had its first token, and gets each later one at once."""


@dataclass(eq=False, slots=True)
class Request:
    arrival: Arrival
    arrived_at: float
    conversation: Conversation
    nonce: bytes
    input_hash: bytes
    must_bind: bool
    """Nothing may leave until the store has said which generation the key is bound to."""
    fixed: int | None
    """The only generation that may answer, once a header, an id, a key or a token has said so."""
    resent: bool
    progress_at: float
    id: bytes = field(init=False)
    prompts: dict[int, Prompt] = field(default_factory=dict)
    """By load id."""
    tokenizing: bool = False
    draft: Draft | None = None
    """None until a ring has been tried."""
    ring: RingView | None = None
    session: int = 0
    avoid: dict[RingId, float] = field(default_factory=dict)
    """Rings that turned it away, and until when that counts."""
    question: int = 0
    """The unanswered `Bind`, if there is one."""
    asked_at: float = 0

    def __post_init__(self) -> None:
        self.id = request_id(self.nonce, self.input_hash)

    def completion_id(self, generation: int) -> CompletionId:
        return CompletionId(self.arrival.ask.chat, generation, self.nonce, self.input_hash)

    @property
    def made(self) -> int:
        return len(self.draft.tokens) if self.draft else 0

    @property
    def wanted(self) -> int | None:
        """The generation that it must have, or would lose tokens by leaving."""
        if self.fixed is None and self.draft and self.draft.tokens:
            return self.draft.generation.number
        return self.fixed
