"""What the core asks its shell to do, in order.

A client gets `Begin` and then `Text` until one has a finish, or `Fail` at any point before that.
`Announce` may come first.
"""

from msgspec import Struct

from ringserve.backends.interface import Tokenizer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Heading
from ringserve.gateway.births import RECENT_S
from ringserve.protocol.control import GatewayToLoader, Load
from ringserve.protocol.sessions import GatewayToHead
from ringserve.protocol.usage import Delivery


class Announce(Struct, frozen=True):
    """Send a stream's status line now, or a proxy would give up on it."""

    client: int
    name: CompletionId | None
    """None while it is open which generation will answer."""
    label: str = ""


class Placed(Struct, frozen=True):
    """The ids of the stream's events are to name this ring from now on."""

    client: int
    ring: int


class Begin(Struct, frozen=True):
    client: int
    heading: Heading
    known: str = ""
    """Of a resumed stream: the text of the tokens before `Position.start`."""
    label: str = ""


class Text(Struct, frozen=True, gc=False):
    client: int
    text: str
    tokens: int
    """The answer's length so far."""
    finish: int
    notes: bytes = b""
    """What `api` adds to the text, such as log probabilities."""
    by_token: tuple[str, ...] = ()
    """Of an answer that is not streamed: what each token added to the text."""
    copy: bytes = b""
    """A comment for the stream, which extends its client's copy of the tokens."""


class Fail(Struct, frozen=True):
    client: int
    error: ApiError
    generation: int = 0
    """The one that was to answer, if that was known."""


class ToHead(Struct, frozen=True):
    host: str
    message: GatewayToHead


class Drain(Struct, frozen=True):
    """Answer with `head_drained` once the link to the host has little left to send."""

    host: str


class ToLoader(Struct, frozen=True):
    """With no link to the loader, drop it."""

    message: GatewayToLoader


class Dial(Struct, frozen=True):
    """Drop any link to the host, and keep one to this address, if there is an address."""

    host: str
    address: str | None


class LoadTokenizer(Struct, frozen=True):
    """Answer with `tokenizer_loaded`."""

    load: Load


class Tokenize(Struct, frozen=True):
    """Run `prepare` away from the streams, and answer with `tokenized`."""

    client: int
    load_id: int
    ask: Ask
    tokenizer: Tokenizer
    context_tokens: int
    request: bytes


class Passed(Struct, frozen=True):
    """What to bill, before a request's first `Text` and before its last."""

    client: int
    delivery: Delivery
    is_last: bool
    head: str
    """The host that gets a copy of the last bill, and of an early one."""
    uncounted: int = 0
    """So many of a `Text`'s tokens are entries that are no completion tokens: see `Choices`."""

    @property
    def is_early(self) -> bool:
        """Whether this bill tells the ledger of an old resend, before any of its rows has run."""
        bill = self.delivery
        return bill.born < bill.began - RECENT_S and not (self.is_last or bill.completion_tokens)


Instruction = (
    Announce
    | Placed
    | Begin
    | Text
    | Fail
    | ToHead
    | Drain
    | ToLoader
    | Dial
    | LoadTokenizer
    | Tokenize
    | Passed
)
