"""A request and its tenant, as the head holds them.

A session keeps its id for the gateway. Stages know it by its `attempt`, which changes whenever
positions are run again: usage records count each attempt's positions once, in rising order.
"""

import math
import struct
from array import array
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from hashlib import blake2b

import numpy as np
import numpy.typing as npt
from msgspec import msgpack
from xxhash import xxh3_64_intdigest

from ringserve.backends.answer import Ending
from ringserve.backends.attachments import attachment
from ringserve.head import digests
from ringserve.head.states import AWAITS_PREFILL, State
from ringserve.protocol.ring import Lane
from ringserve.protocol.sessions import Open, Share
from ringserve.rows import BLOCK_ROWS, CHOICE_SHIFT, HAS_SAMPLER, PROBE, SAMPLE, TokenIds, tenant_id

_CONSTANT = struct.Struct("<16sQQdQQffI")
"""The leading fields of `rows.ENTRY`, which are the same for all of an attempt's rows."""
_STAMP = struct.Struct("<16s8sII")
"""The fields of `rows.STAMP`."""
NO_SEAT = -1
_LENDING = {State.NEW, *AWAITS_PREFILL, State.PREFILLED, State.PREEMPTED}


class Priority(IntEnum):
    """Why a session needs prefill. Within a tenant, a lower one goes first."""

    REPLAY = 0
    """A failure has interrupted its answer."""
    PREEMPTED = 1
    """It gave up its blocks to a full cache, or is a later choice of an answer that has begun."""
    PROMPT = 2
    """It can have its first token in time."""
    LATE = 3
    """It cannot, so it lets others pass."""
    FLEX = 4
    """Its client has asked for what all others leave. No loss or preemption changes that."""


_FLEX = Priority.FLEX


@dataclass(eq=False, slots=True)
class Tenant:
    """What one tenant holds of a ring. It exists while it has a session there."""

    name: str
    share: Share
    is_used_up: Callable[[str, Share], bool]
    """See `Allowance`."""
    sessions: int = 0
    tokens: int = 0
    """Of all its sessions, prompts and answers together."""
    started: dict["Session", None] = field(default_factory=dict)
    """Its sessions that hold blocks, oldest first."""
    blocks: int = 0
    """What those hold. A shared block counts for each."""
    streams: int = 0
    decode_rows: float = 0
    flying_rows: float = 0
    """At the last tick: its streams, their plain rows, and those of its prefill in the ring."""
    speed: float = 1
    """The share of their usual pace that its streams get."""
    served_at: float = -math.inf
    """When some of its prefill last left."""
    stuck_s: float = 0
    """For how long none of its new prompts could start."""

    @property
    def is_slowed(self) -> bool:
        return self.speed < 1

    @property
    def is_at_its_limit(self) -> bool:
        """Flex sessions are held to the tenant's limits as they start, so that none is refused."""
        return self.is_used_up(self.name, self.share)


@dataclass(eq=False, slots=True)
class Choice:
    """A session's part in its `Group`."""

    number: int
    first: int
    """The first choice of the same prompt, whose rows the prompt's are."""
    prompt: TokenIds
    unscored: int
    """The first position that has yet to give the log probability of the prompt's next token."""
    alternatives: int
    follows: bool
    """Another choice has read the prompt."""
    is_reading: bool
    """It reads the prompt for all of that prompt's choices, and has no token yet."""

    def to_score(self, start: int, end: int) -> range:
        return range(max(start, self.unscored), min(end, len(self.prompt) - 1))


class Whole:
    """What a gateway knows as one session: a `Session`, or a `Group` of them."""

    __slots__ = ("gateway", "id", "request", "state")

    def __init__(self, gateway: int, request: Open) -> None:
        self.gateway = gateway
        self.id = request.session
        self.request = request
        self.state = State.NEW


class Session(Whole):
    """One sequence on this ring, from its `Open` until its last rows are back."""

    # Python gives an object with over 30 attributes a hash table of its own. Every token's way
    # through the head would then wait for several more reads of memory.
    __slots__ = (
        "_digests", "_shared_digests", "attachment", "attempt", "began", "blocks", "borrowed_rows",
        "choice", "deadline", "ending", "entry_prefix", "expected_rows", "first_sent_at", "flags",
        "gives_way", "group", "has_spilled", "is_under_way", "lacks_room", "lane", "lender",
        "lent_rows", "max_tokens", "most_rows", "opened_at", "priority", "progress_mark", "reached",
        "read_at", "rests", "resumed", "returned", "sample_flags", "saved", "seat", "seats", "sent",
        "serial", "shared_blocks", "silent_since", "spilled_blocks", "tenant", "token_due",
        "tokens",
    )  # fmt: skip

    def __init__(self, gateway: int, request: Open, tenant: Tenant, served_s: float) -> None:
        super().__init__(gateway, request)
        self.tenant = tenant
        root = msgpack.encode((request.tenant, request.options.cache_salt))
        self._digests = [blake2b(root, digest_size=16, person=b"root").digest()]
        """Of the tenant and salt, and then of each whole block with all that is before it."""
        self._shared_digests: list[bytes] = []
        """The start of that list, if the choices of a prompt have it in common."""
        self.opened_at = served_s
        """By the head's clock of time served."""
        self.resumed = request.resumed or request.generated > 0
        """It had been accepted before it came here, so it is not refused. It passes nobody."""
        self.ending = Ending(request.options, request.generated, request.text)
        self.tokens = array("I", request.tokens)
        """The prompt, and each token as it is generated."""
        self.max_tokens = request.options.max_tokens
        self.most_rows = len(self.tokens) + self.tokens_left + BLOCK_ROWS
        """What it would hold of the cache if it reached its `max_tokens`."""

        # Its request's other sessions, if there are any.
        self.group: Whole | None = None
        self.choice: Choice | None = None
        self.seats = 1
        """What it counts as in the limits on sessions: itself, and the choices that await it."""
        self.gives_way = False
        """A drain has promoted it, and it will be flex work again once its rows are back."""
        self.is_under_way = False
        """Another session of its request has begun, so no wait gets it refused."""
        self.lender: Session | None = None
        self.lent_rows = 0
        """Another prompt runs so many of its rows, until it starts. See `lending`."""
        self.rests = False
        """It is `RESTING`, or will be once its rows are back."""

        # Its rows in the KV cache.
        self.saved = 0
        """Its cached tokens: the rows of its prompt that other requests ran. See `OwnRows`."""
        self.reached = 0
        """How far it had been sent when it was preempted."""
        self.sent = 0
        """Positions below this are cached or in a batch. Until it starts, an estimate."""
        self.returned = 0
        """Positions below this are in the cache of every stage."""
        self.blocks = array("I")
        """No list, since the garbage collector would walk a shared prefix once for each user."""
        self.shared_blocks = 0
        """How many of `blocks`, from the first, are in the prefix cache."""
        self.spilled_blocks = 0
        """How many of them have been offered to the host tier, or came from it."""
        self.has_spilled = False
        """Some have been offered since it last started."""
        self.serial = 0
        """Counts the times that the ring has given a session blocks."""
        self.borrowed_rows = 0
        """Rows of its prefix that another session was using already."""
        self.expected_rows: npt.NDArray[np.float64] | None = None
        """Its part of the forecast of the cache's use."""

        # Its attempt.
        self.attempt = 0
        """0 until it first starts."""
        self.began = 0.0
        self.seat = NO_SEAT
        self.entry_prefix = b""
        self.flags = PROBE if request.purpose == "trial" else 0
        """Those of every row."""
        self.sample_flags = SAMPLE | HAS_SAMPLER if request.options.sampler else SAMPLE
        self.attachment = _attachment(self)
        """What must still go to the last stage, with this attempt's first `SAMPLE` row."""
        self.lane: Lane | None = Lane.DECODE
        """Where its rows in flight are. Lanes overtake each other, so they are never in both.
        None stands for a fetch from the host tier."""

        # Its place among the sessions that wait for prefill.
        self.priority = Priority.REPLAY if request.generated else Priority.PROMPT
        if request.flex:
            self.priority = Priority.FLEX
        self.silent_since = served_s - request.waited_s
        """When it last had a token, or else reached its gateway, by the clock of `opened_at`."""
        self.read_at = -math.inf
        """When some of its prefill last returned, by the same clock."""
        self.first_sent_at: float | None = None
        """When its first rows left, which is noted once they are back."""
        self.lacks_room = False
        """At its last try, the cache had no room for it."""
        self.deadline = 0.0
        """Orders the sessions of one tenant and priority."""

        # Its tokens' deadlines.
        self.token_due = 0.0
        """When the next token must be back, for the answer to meet the plan's targets so far."""
        self.progress_mark = 0
        """`made`, when the head last looked for sessions that show no progress."""

    @property
    def whole(self) -> Whole:
        return self.group or self

    @property
    def is_flex(self) -> bool:
        return self.priority is _FLEX

    def hasten(self, priority: Priority) -> None:
        self.priority = self.priority if self.is_flex else priority

    @property
    def reusable_rows(self) -> int:
        """How many rows may come from the prefix cache. One that gives a token or a score runs."""
        last = len(self.tokens) - 1
        to_score = self.choice.to_score(0, last) if self.choice else None
        return to_score.start if to_score else last

    @property
    def author(self) -> int:
        """See `rows.AUTHORED_STAMP`."""
        return int.from_bytes(self.request.request[:8], "little") ^ self.flags >> CHOICE_SHIFT

    @property
    def runs_first(self) -> "Session":
        """Itself, or the prompt whose rows must be back before it starts."""
        session = self
        while (lender := session.lender) and lender.state in _LENDING:
            if lender.returned >= session.lent_rows or self._passes(lender):
                break
            session = lender
        return session

    def _passes(self, lender: "Session") -> bool:
        """A less urgent prompt may need far more room than this one, which must not await that."""
        is_stuck = lender.lacks_room and not (lender.started or self.group)
        return is_stuck and lender.priority > self.priority

    @property
    def awaits_lender(self) -> bool:
        """Whether it can neither start nor give its turn away, until some rows are back."""
        first = self.runs_first
        return first is not self and (first.state not in AWAITS_PREFILL or first.is_fetching)

    @property
    def started(self) -> bool:
        """Whether it holds a seat and blocks."""
        return self.seat != NO_SEAT

    @property
    def is_fetching(self) -> bool:
        return self.lane is None

    @property
    def has_begun(self) -> bool:
        """Whether it has had blocks here, or a token anywhere."""
        return bool(self.attempt or self.ending.count or self.is_under_way)

    @property
    def refusable(self) -> bool:
        """Whether it is a new prompt, of which no row has run here or elsewhere."""
        return not (self.attempt or self.resumed or self.request.purpose == "trial")

    @property
    def is_barred(self) -> bool:
        """Whether its tenant has too much under way for it to start, whatever the room."""
        if self.is_flex:
            return self.tenant.is_at_its_limit
        return self.gives_way or (self.tenant.is_slowed and self.refusable)

    @property
    def unsent_rows(self) -> int:
        return len(self.tokens) - self.sent

    @property
    def made(self) -> int:
        """Tokens of the answer that this session has given."""
        return self.ending.count - self.request.generated

    @property
    def tokens_left(self) -> int:
        """The most that it may still make."""
        return self.max_tokens - self.ending.count

    def digest(self, index: int) -> bytes:
        """Block -1 stands for the tenant and its salt."""
        shared = len(self._shared_digests)
        if index + 1 < shared:
            return self._shared_digests[index + 1]
        if index + 1 >= shared + len(self._digests):
            digests.extend(self._digests, self.tokens, index + 1, shared)
        return self._digests[index + 1 - shared]

    def digests(self, start: int, end: int) -> list[bytes]:
        self.digest(max(0, end) - 1)
        first, last = (max(0, at + 1 - len(self._shared_digests)) for at in (start, end))
        return self._shared_digests[start + 1 : end + 1] + self._digests[first:last]

    def share_digests(self, shared: list[bytes], following: bytes) -> None:
        """Take what a session with the same tenant, salt and prompt has computed, from block -1."""
        self._shared_digests, self._digests = shared, [following]

    def stamp(self, index: int) -> bytes:
        parent = self.blocks[index - 1] if index else 0
        return _STAMP.pack(self.digest(index), self.digest(index - 1), parent, self.serial)

    def begin_attempt(self, seat: int) -> None:
        request = self.request
        options = request.options
        self.seat, self.lender, self.lent_rows = seat, None, 0
        # Usage tells which attempt was the first by this time.
        self.began = self.began + 1e-5 if self.attempt else request.began
        self.attempt = _following(self.attempt) if self.attempt else self.id
        self.entry_prefix = _CONSTANT.pack(
            request.request,
            self.attempt,
            tenant_id(request.tenant),
            self.began,
            request.ring.placement,
            options.seed,
            options.temperature,
            options.top_p,
            seat,
        )
        self.attachment = _attachment(self)

    def end_attempt(self) -> None:
        self.seat = NO_SEAT
        self.attachment = _attachment(self)


def _attachment(session: Session) -> bytes:
    sampler = session.request.options.sampler
    return attachment(session.attempt, max(session.seat, 0), sampler) if sampler else b""


def _following(attempt: int) -> int:
    """An id that is as random as the gateway's, and like it from 1 to 2**63 - 1."""
    return xxh3_64_intdigest(attempt.to_bytes(8)) % (2**63 - 1) + 1
