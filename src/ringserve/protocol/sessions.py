"""Messages between a gateway and the head of a ring.

- A gateway keeps one link to each head's host. When that link closes, the streams that
  have begun go on for `HOLD_S`, and any gateway may `Resume` them. The other sessions end. Their
  rows stay in the prefix cache, so a replay on the same ring computes at most a block again.
- A session outlives a broken link within the ring, and a full cache. The gateway sees only a pause.
"""

import struct
from collections.abc import Iterator
from typing import Annotated, Literal

from msgspec import Meta, Struct

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices, Made
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.tier import TierUse

RETURN_S = 2.0
"""After a ring's recovery, its streams are back from their gateways within this long."""
HOLD_S = 30.0
"""A stream can be resumed for this long after it was cut, or after its last token."""
CUT_S = 5.0
"""A drain waits only this long for a cut stream whose client has shown no sign that it resumes.
Most such clients have left for good, and the load waits too."""
DRAIN_S = 270.0
"""A draining ring takes later turns and resends for at most this long. With the time to place a
ring, a reload then takes at most 5 minutes."""
MAX_TRANSCRIPT_BYTES = 1 << 20
"""A longer answer is not held. That is about 80,000 tokens, or 1,500 with 20 alternatives each."""
_TOKEN = struct.Struct("<II")


def transcribed(token: int, text: bytes) -> bytes:
    """One token of a transcript, which is all the tokens of an answer in this form."""
    return _TOKEN.pack(token, len(text)) + text


def tokens_of(transcript: bytes) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(transcript):
        token, size = _TOKEN.unpack_from(transcript, at)
        at += _TOKEN.size + size
        yield token, transcript[at - size : at]


class Holdings(Struct, frozen=True, array_like=True):
    """What counts against a tenant's limits."""

    sessions: Annotated[int, Meta(ge=0)] = 0
    tokens: Annotated[int, Meta(ge=0)] = 0

    def __add__(self, other: "Holdings") -> "Holdings":
        return Holdings(self.sessions + other.sessions, self.tokens + other.tokens)

    def __sub__(self, other: "Holdings") -> "Holdings":
        return Holdings(self.sessions - other.sessions, self.tokens - other.tokens)


class Share(Struct, frozen=True, array_like=True):
    """A tenant's claim on each ring. A limit of 0 is no limit."""

    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1.0
    """Tenants that compete get prefill, streams, sessions and cache in these proportions."""
    sessions: Annotated[int, Meta(ge=0)] = 0
    """The most sessions, running and waiting."""
    cache_rows: Annotated[int, Meta(ge=0)] = 0
    """No new prompt is accepted while the tenant's sessions have this many tokens in all."""

    @property
    def is_limited(self) -> bool:
        return bool(self.sessions or self.cache_rows)

    def is_reached_by(self, held: Holdings) -> bool:
        """Whether there is no room for one more session."""
        return 0 < self.sessions <= held.sessions or 0 < self.cache_rows <= held.tokens


class Open(Struct, frozen=True, tag=True):
    """Start one attempt at a request. A replay continues after `generated` tokens."""

    ring: RingId
    session: Annotated[int, Meta(ge=1, le=2**63 - 1)]
    """Random, and new for every attempt."""
    request: Annotated[bytes, Meta(min_length=16, max_length=16)]
    """The same for every attempt and every resend."""
    tenant: str
    tokens: bytes
    """The prompt and then the tokens generated so far, as little-endian 32-bit ids."""
    options: Options
    generated: int = 0
    text: bytes = b""
    """The end of the generated text: at least as much as the longest stop string."""
    share: Share = Share()
    conversation: Annotated[int, Meta(ge=0)] = 0
    """The conversation's key, below 2**64, for `RingReport.conversations`. 0 is none."""
    purpose: Literal["client", "trial"] = "client"
    """A `trial` proves a load. Its rows count in no tenant's usage."""
    resumed: bool = False
    """The request was accepted before, and lost its session. It is not refused for load."""
    waited_s: Annotated[float, Meta(ge=0)] = 0
    """How much of the time to the first token has gone already."""
    began: float = 0
    """Now, on the loader's clock."""
    in_service_at: int = 0
    """The sequence of the gateway's assignment, or 0 if by that the ring drains or rests."""
    transcript: bytes | None = None
    """Of the `generated` tokens. None if the head need not hold the session for another gateway."""
    cached: int = 0
    """The cached tokens that the client has been told of, if any tokens are `generated`."""
    choices: Choices | None = None
    """With these, `tokens` begins with all the prompts, and what is `generated` are entries."""
    made: tuple[Made, ...] = ()
    """By choice."""
    age_s: float = 0
    """No sending of the request has run a row longer ago than this."""
    later_turn: bool = False
    """Its conversation has an earlier answer. An overloaded head refuses first turns first."""
    flex: bool = False
    """It waits, and gets only the time and the cache that other sessions leave."""
    cached_by_choice: tuple[int, ...] = ()
    """With `choices`, the parts of `cached`."""
    client_resumes: bool = False
    """Its client keeps a copy, or has resumed it before, so a drain waits `HOLD_S` for it."""
    queued_s: Annotated[float, Meta(ge=0)] = 0
    """For how long it has waited to start in earlier sessions, on rings that were working."""
    elsewhere: Holdings = Holdings()
    """The tenant's ordinary sessions under this ring's heads on other hosts."""
    lost_ring: bool = False
    """It resumes a stream that lost its ring with its gateway, and so is as urgent as a replay.
    If its tenant is at a limit, it gets the next free place."""

    def __post_init__(self) -> None:
        if not self.tokens or len(self.tokens) % 4:
            raise ValueError("a session needs one or more whole token ids")

    @property
    def longest(self) -> int:
        """The most tokens that any of its sequences has so far."""
        if not (choices := self.choices):
            return len(self.tokens) // 4
        made = self.made or (Made(),) * choices.count
        return max(choices.lengths[at // choices.n] + each.tokens for at, each in enumerate(made))


class Resume(Struct, frozen=True, tag=True):
    """Take a request's session over, under a new id. The answer is `Held`, or else `Ended`."""

    ring: RingId
    session: Annotated[int, Meta(ge=1, le=2**63 - 1)]
    request: bytes
    """It is derived from the tenant and the whole body, so nobody else can name it."""


class Cancel(Struct, frozen=True, tag=True):
    ring: RingId
    session: int


class Confirm(Struct, frozen=True, tag=True):
    """The reply to a `RingReport` about a ring that the gateway holds. Any other is `Refused`."""

    ring: RingId
    asked_at: float
    is_last: bool = False
    """The gateway is stopping, and has passed on all that its clients are to get."""
    elsewhere: dict[str, Holdings] | None = None
    """By tenant, what flex work must leave to this ring's heads on other hosts. None if there is no
    such head. Otherwise it also asks for `RingReport.tenants` and `Freed`."""


class Wrote(Struct, frozen=True, tag=True):
    """The ring's generation wrote these answers, which their conversations are to follow.

    A gateway tells a head, and the head's agent tells every gateway.
    """

    ring: RingId
    answers: tuple[int, ...]
    """Each is a `gateway.conversation.answer_key`."""
    at_once: bool = False
    """A canary is held, and the next turn may reach another gateway before the next tick."""


class Tokens(Struct, frozen=True, tag=True):
    ring: RingId
    tokens: list[tuple[int, int, int, bytes, int]]
    """Session, index in the answer from 0, token id, text and `Finish`."""
    cached: dict[int, int]
    """For each session whose first token is here: the rows of its prompt that other requests ran.
    It is 0 for a replay."""
    prefill_s: dict[int, float] = {}
    """And how long ago its first rows left the head."""
    cached_by_choice: tuple[int, ...] = ()
    """For a session of several choices, which has messages of its own: the parts of `cached`."""


class Held(Struct, frozen=True, tag=True):
    """All of a resumed session's answer so far. Unless that has finished, `Tokens` follow."""

    ring: RingId
    session: int
    transcript: bytes
    finish: int
    cached: int
    cached_by_choice: tuple[int, ...] = ()
    """As in `Tokens`."""

    def as_tokens(self) -> Tokens:
        made = list(tokens_of(self.transcript))
        tokens = [
            (self.session, index, token, text, self.finish if index == len(made) - 1 else 0)
            for index, (token, text) in enumerate(made)
        ]
        return Tokens(self.ring, tokens, {self.session: self.cached}, {}, self.cached_by_choice)


Reason = Literal[
    "overloaded", "draining", "rolled_back", "lost", "too_large", "not_held", "taken_over"
]


class Ended(Struct, frozen=True, tag=True):
    """The head has dropped a session before its last token."""

    ring: RingId
    session: int
    reason: Reason
    """`lost`: the ring lost its state or is not up, so replay. `too_large`: it can never fit.
    `not_held`: there is nothing to resume. `taken_over`: a `Resume` has the session now.
    `draining`, `rolled_back`: the ring takes no new request."""
    retry_after_s: float = 0
    why: str = ""
    """For the client, in place of the reason's usual text. Nothing is decided by it."""
    keeps_place: bool = False
    """The request's stream was cut on this ring, which will take it as soon as it has a seat."""
    transcript: bytes = b""
    """With `not_held`: what that stream had made when it was cut, which need not be decoded."""


class Progress(Struct, frozen=True, tag=True):
    """These sessions have no token to show, but the ring is working its way towards them.

    They are reading a long prompt, or waiting behind others or for room in the cache. It is sent
    about once a second, and only while the ring completes rows.
    """

    ring: RingId
    sessions: list[int]
    advancing: list[int]
    """Those whose own rows were read, or whose turn has come nearer. Their longest silence starts
    again."""
    prefill_s: dict[int, float] = {}
    """As in `Tokens`, for those whose first rows have come back."""


class RingReport(Struct, frozen=True, tag=True):
    """A ring as its head sees it. Gateways get one every tick or two, and at once with news."""

    ring: RingId
    asked_at: float
    """The head's clock, for `Confirm` to echo."""
    healthy: bool
    """The head holds a lease, and a probe has gone round since the last stage started."""
    intact: bool = False
    """No stage is known to be down. An intact ring that is not healthy may only be paused."""
    running: int = 0
    waiting: int = 0
    """Sessions of which no row has been sent yet. All others are `running`."""
    wait_s: float = 0
    """How long a new prompt would wait before it starts."""
    lap_s: float = 0
    """The recent gap between a session's tokens."""
    rows_per_s: float = 0
    """How many prompt rows a second the ring could run, by its stages' measured costs."""
    spare_rows_per_s: float = 0
    """The part of that which no client wants, of any generation on the ring's devices."""
    cache_used: float = 0
    """The share of the cache that running sessions hold."""
    free_cache_rows: int = 0
    """What this generation could hold now, beyond what its sessions hold."""
    slow_stages: tuple[int, ...] = ()
    conversations: tuple[tuple[int, int], ...] = ()
    """The key and cached rows of each conversation whose turn has begun or ended since the last
    report. A gateway's first report on a link has all the recent ones."""
    refused: int = 0
    """Sessions refused as overloaded, since this head started. The next two count likewise."""
    finished: int = 0
    preempted: int = 0
    """Times that a full cache made a running answer pause."""
    gateways: int = 0
    """How many are linked to the head. Only its periodic reports to them say so."""
    rows_done: int = 0
    """All sessions' rows that have returned."""
    recovering: bool = False
    """The ring is not healthy, but all its hosts answer, so it is on its way back."""
    tokens_per_s: float = 0
    """Over the last few seconds."""
    capacity_used: float = 0
    """The share of the `bottleneck` that is in use. At 1, the targets begin to be missed."""
    bottleneck: tuple[Literal["stage", "link", "cache", "sessions"], int] | None = None
    """With a stage's index, or for a link that of the stage which it leaves."""
    link_bytes_per_s: tuple[tuple[int, float], ...] = ()
    """Each link's measured speed, by the stage that it leaves."""
    tokens_left: int = 0
    """The most tokens that any one session may still make."""
    replaying: int = 0
    """Interrupted answers that wait for prefill."""
    replay_rows: int = 0
    """The rows that those still lack."""
    mirrored: float = 0
    """The share of the running sessions' cache that the standby holds a copy of."""
    host_cache: TierUse = TierUse()
    closed: bool = False
    """The ring drains or rests, and its head starts no further answer."""
    drained: bool = False
    """It is closed or handed over, and owes no token to any gateway or client."""
    drained_s: float = 0
    """How long it has served in its present drain or rest, for a gateway that starts meanwhile."""
    handed_over: bool = False
    """The ring has moved, and this head only finishes the sessions that it has."""
    strain: float = 0
    """How near the ring is to missing a target for latency, which it does at 1. Gateways route by
    this. It rises with each missed deadline and falls slowly, so a sick ring stays avoided."""
    unanswered_s: float = 0
    """The time since a heartbeat last came back, if one is overdue."""
    held_rows: int = 0
    """The cache of the running sessions, which other rings would have to read to replay them."""
    flex_running: int = 0
    flex_waiting: int = 0
    """Flex sessions with and without blocks. No figure of the ring's load counts them."""
    tenants: dict[str, Holdings] = {}
    """For one gateway: each limited tenant's ordinary sessions through the other gateways."""
    flex_tenants: dict[str, Holdings] = {}
    """Their flex sessions that hold blocks, through all gateways."""
    repeated_crashes: int = 0
    """How often a stage has crashed again on a request's same rows, which is no host's fault."""

    @property
    def flex_sessions(self) -> int:
        return self.flex_running + self.flex_waiting


class Freed(Struct, frozen=True, tag=True):
    """Sessions of the last report have ended. It leaves before their last tokens do."""

    ring: RingId
    tenants: dict[str, Holdings]
    """The entries of `RingReport.tenants` that change."""


class Recount(Struct, frozen=True, tag=True):
    """A head sends it back, so the gateway knows that every earlier `Freed` has come."""

    ring: RingId
    session: int
    """One that another head has refused."""


GatewayToHead = Open | Resume | Cancel | Confirm | Recount | Wrote | Refused
HeadToGateway = Tokens | Held | Ended | Progress | RingReport | Freed | Recount | Wrote | Refused
