"""One request, from its arrival to its last token."""

import math
from array import array
from dataclasses import dataclass, field
from enum import Enum, auto

import msgspec
from msgspec import Struct

from ringserve.gateway.api.choices import ChoicesText
from ringserve.gateway.api.fields import invalid
from ringserve.gateway.api.ids import NO_LOAD, CompletionId, request_id
from ringserve.gateway.api.prompt import Prompt
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.streams import Position
from ringserve.gateway.api.text import AnswerText
from ringserve.gateway.conversation import Conversation
from ringserve.gateway.copies import Copy
from ringserve.gateway.explain.account import Account
from ringserve.gateway.grants import Credential, Grant
from ringserve.gateway.rings import Generation, RingView
from ringserve.gateway.states import HAS_FOUND_RING, State
from ringserve.protocol.control import Load
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.sessions import MAX_TRANSCRIPT_BYTES, Holdings, Open, Share, Tokens
from ringserve.protocol.usage import CLOSE_S, NEVER, Delivery, Result, Sending

PROGRESS_GAP_S = 1.5
"""A working ring shows progress every second, so a longer gap was a pause or a recovery."""


class Arrival(Struct, frozen=True):
    """What a client has asked for."""

    client: int
    """The shell's number for this request, never used twice."""
    tenant: str
    ask: Ask
    unix_time: float
    key: str | None = None
    """The `Idempotency-Key` header."""
    generation: int | None = None
    """The `Ringserve-Generation` header."""
    credential: Credential = Grant
    waited_s: float = 0
    """How long its body waited to be parsed."""
    position: Position | None = None
    """From the `Last-Event-ID` header. `key` is then the id of its completion."""
    account: Account = msgspec.field(default_factory=Account)
    """For the access log. The core only writes to it."""
    keeps_copy: bool = False
    """The `Ringserve-Copy` header."""
    copy: bytes = b""
    """The transcript in the client's copy of the stream that it resumes, once that is checked."""


class KeyState(Enum):
    """What the store has said of a request's own idempotency key."""

    NONE = auto()
    UNKNOWN = auto()
    """No session may open until it has been looked up."""
    FREE = auto()
    """No token may leave until it has been bound."""
    BOUND = auto()


class Origin(Struct, frozen=True):
    """The load that a completion id or an idempotency key belongs to."""

    load_id: int
    bound_at: float = 0
    """A stored key may have a load id of 0. Its load was then saved before this Unix time."""

    def matches(self, load: Load) -> bool:
        return load.load_id == self.load_id if self.load_id else load.saved_at <= self.bound_at


@dataclass(eq=False, slots=True)
class Draft:
    """The answer that one generation has made so far, over any number of sessions."""

    generation: Generation
    prompt: Prompt
    text: AnswerText
    last_ring: RingView
    """Where its newest session is, or was."""
    transcript: bytearray | None = None
    """Lets the head of a replay hold the whole answer. Log probabilities are too large to keep."""
    copy: Copy | None = None
    known: str = ""
    """The text of the tokens that a resuming client has already."""
    tokens: "array[int]" = field(default_factory=lambda: array("I"))
    unsent: list[str] = field(default_factory=list)
    finish: int = 0
    cached_tokens: int = 0
    """What its client is told."""
    cached_by_choice: tuple[int, ...] = ()
    """What the ledger is told: the positions that other requests had put in the cache."""
    is_exact: bool = False
    """See `Delivery`."""
    completion_id: str = ""
    first_token_at: float = 0
    known_at: float = 0
    """When it got the last token that a resuming client has already."""
    flowing: bool = False
    """The client has had its first token, and gets each later one at once."""
    listed: bool = False
    """The usage log may have it as running, and so must hear of its end."""
    uncounted: int = 0
    """With `Choices`, `tokens` are entries, and so many of the first are no completion tokens."""
    scores: int = 0
    chosen_at: dict[int, float] = field(default_factory=dict)
    """With `Choices`, when each last had a token."""

    def __post_init__(self) -> None:
        if several := self.prompt.several:
            self.uncounted, self.scores = several.choices.uncounted, several.choices.scores

    @property
    def completion_tokens(self) -> int:
        return max(0, len(self.tokens) - self.uncounted)

    def mean_gap_s(self, now: float, known: int) -> float:
        """Between the tokens of one choice. The `known` first ones may have come all at once."""
        several = self.prompt.several
        new = (len(self.tokens) - known) // (several.choices.count if several else 1)
        since, gaps = (self.known_at, new) if known else (self.first_token_at, self.mean_length - 1)
        return (now - since) / gaps if gaps > 0 else 0

    @property
    def mean_length(self) -> int:
        """Of its choices."""
        several = self.prompt.several
        return self.completion_tokens // (several.choices.count if several else 1)


@dataclass(eq=False, slots=True)
class Request:
    """An arrival, and how far it has got."""

    arrival: Arrival
    arrived_at: float
    conversation: Conversation
    nonce: bytes
    input_hash: bytes
    born: int | None
    """See `births`. None until its key has been looked up or, with no key, it has found a ring."""
    key_state: KeyState
    fixed: int | None
    """The only generation that may answer, once a header, an id, a key or a token has said so."""
    origin: Origin | None
    """Set once the client may have an answer from elsewhere, which this one must equal."""
    token_at: float
    """When it last got a token, or else began to wait for one."""
    grant: Grant
    """What its key allowed when that was last read: see `Placer.check_rights`."""
    state: State = State.NEEDS_RING
    began: float = 0
    """When it arrived, on the loader's clock. It is set with the first session."""
    holds_horizon_at: float = NEVER
    """Its birth, while that can no longer change. See `births`."""
    sending: Sending = Sending.FIRST
    cached: int | None = None
    """The count of cached tokens that its id states."""
    is_named: bool = False
    """Its client has had its id, ahead of any token."""
    progress_at: float = 0
    """When its head last said that the ring is working towards its next token."""
    advanced_at: float = 0
    """When its head last said that its own rows were read, or that its turn had come nearer."""
    losses: tuple[int, int] = (0, 0)
    """How many tokens it had when it last lost a session, and how many it has lost with those."""
    id: bytes = field(init=False)
    who: tuple[str, str] = field(init=False)
    """Its tenant, and the tier that it asked for."""
    prompts: dict[int, Prompt] = field(default_factory=dict)
    """By load id. See `keep_prompt`."""
    has_tokenizer_job: bool = False
    """A `Tokenize` is unanswered. The request may have gone back to its session meanwhile."""
    draft: Draft | None = None
    """None until a ring has been tried."""
    ring: RingView | None = None
    session: int = 0
    """Its newest, or 0 if it has never been sent to a head."""
    attempts: int = 0
    """The sessions that it has had, less those that a head refused."""
    refusals: int = 0
    queued_s: float = 0
    """See `Open`."""
    has_started: bool = False
    elsewhere: Holdings = field(default_factory=Holdings)
    """What its last head was told that its tenant holds under other heads."""
    counted_tokens: int = 0
    """What its prompt has counted against its tenant's rate."""
    told_share: Share | None = None
    """The limits that its last head was told."""
    offered_at: float = 0
    """When a head was first asked to take it, since it last lost a session."""
    kept_on: RingView | None = None
    """The ring that has kept the place of the stream which this resumes."""
    heads_copy: bytes = b""
    """That stream's transcript, as its head had it when it was cut."""
    resumed: bool = False
    """It has lost a session or waited for a ring, so the next ring may not refuse it for load."""
    lost_ring: bool = False
    """See `Open`."""
    held: bool = False
    """It found no ring when it arrived."""
    room_due_at: float = math.inf
    """When it will stop waiting for a ring that has room."""
    announced: bool = False
    """Its client has had the status line, ahead of any token."""
    cached_on: RingView | None = None
    """The broken ring that it was on, which may come back with its KV cache."""
    away_from_cache: str = ""
    """Why its first ring was not one that is known to hold its earlier turns, if it was not."""
    avoid: dict[RingId, float] = field(default_factory=dict)
    """Rings that turned it away, and until when that counts."""
    draw: float | None = None
    """Once it has drawn for a canary: a canary with a larger share than this takes it."""
    question: int = 0
    """The unanswered `Bind`, if there is one."""
    asked_at: float = 0
    is_decoding: bool = False
    """Its session has given a token, and its ring has not broken since."""
    broken_at: float = -math.inf
    has_restarted: bool = False
    """It is flex work, and has given up rows or tokens for newer weights. It does so only once."""

    def __post_init__(self) -> None:
        self.id = request_id(self.nonce, self.input_hash, self.born or 0)
        self.who = self.arrival.tenant, "flex" if self.is_flex else "default"

    def is_body_of(self, input_hash: bytes, born: int) -> bool:
        """Whether a key or an id with this hash and birth was first sent with this body."""
        if input_hash == self.input_hash:
            return True
        # One with no birth may be from before `model` and the labels were hashed.
        return not born and input_hash == self.arrival.ask.input_hash(self.arrival.tenant)

    def rename(self, input_hash: bytes, born: int) -> None:
        """Its seed and its rows' usage go by its id, so it must have no draft."""
        self.input_hash = input_hash
        self.born, self.holds_horizon_at = born, NEVER
        self.id = request_id(self.nonce, input_hash, born)
        self.prompts.clear()

    def keep_prompt(self, load_id: int, prompt: Prompt) -> None:
        """It may wait through any number of loads, but only two share new requests at a time."""
        self.prompts = dict([*self.prompts.items(), (load_id, prompt)][-2:])

    def born_at(self, load: Load) -> float:
        """Its birth as a Unix time."""
        return self.born / 1000 if self.born else load.saved_at

    def spare_refusal(self) -> None:
        """Keep rings from refusing it for load, unless its tenant has limits of its own.

        Only a head can apply those, and it applies none to a resumed request.
        """
        self.resumed |= not self.grant.share.is_limited

    def take_copy(self, draft: Draft) -> bytes:
        """The longer of its client's and its head's transcripts that extend the draft, once."""
        heads, self.heads_copy, made = self.heads_copy, b"", draft.transcript
        is_ahead = made and len(heads) > len(made) and heads.startswith(made)
        clients = draft.copy.take_if_ahead() if draft.copy else b""
        return max(clients, heads if is_ahead else b"", key=len)

    def await_room(self, now: float) -> State:
        """That is no stall, and flex work may do it for any time."""
        self.progress_at = now
        self.advanced_at = now if self.is_flex else self.advanced_at
        return State.NEEDS_ROOM

    def avoids(self, now: float, ring: RingView) -> bool:
        return self.avoid.get(ring.id, now) > now

    def completion_id(self, load: Load) -> CompletionId:
        endpoint = self.arrival.ask.endpoint
        # A key that was stored with no load id was first answered under an id with none.
        load_id = NO_LOAD if self.origin and not self.origin.load_id else load.load_id
        rest = self.nonce, self.input_hash, load_id, self.born or 0, self.cached
        return CompletionId(endpoint, load.generation, *rest)

    def check_choices(self, generation: Generation, *, has_begun: bool) -> None:
        """Each choice is a session, and no ring would ever admit more than its limit at once.

        A stream that has begun outlasts a change of those limits.
        """
        extras, most = self.arrival.ask.extras, generation.limits.sessions
        most = min(most, self.grant.share.sessions or most)
        if extras.choices > most and not has_begun:
            problem = f"asks for {extras.choices} choices, and a ring runs {most} of yours at once"
            raise invalid("n" if extras.n > 1 else "prompt", problem)

    def note_first_token(self, now: float, draft: Draft, message: Tokens) -> None:
        draft.first_token_at = now
        draft.cached_by_choice = message.cached_by_choice or (message.cached.get(self.session, 0),)
        draft.cached_tokens, draft.is_exact = sum(draft.cached_by_choice), True

    def settle_cached(self, draft: Draft) -> int | None:
        """As the first token leaves: return the count to state, which a resend takes over.

        A resend whose id and key have no count cannot know what was billed, and states none.
        """
        position, found = self.arrival.position, draft.cached_by_choice
        if not (self.origin or self.is_named):
            self.cached = sum(found)
        stated = position.cached_tokens if position else self.cached
        if stated is None or stated == sum(found):
            return stated if self.origin else sum(found)
        left = draft.cached_tokens = min(stated, len(draft.prompt.tokens))
        counts, limits = [0] * len(found), [found]
        # The ledger hears of no more than was found, so an edited id gains nothing. But a key's
        # count is the store's, and the sending that bound it may have sent no token.
        if is_bound := self.key_state is KeyState.BOUND:
            several, n = draft.prompt.several, self.arrival.ask.extras.n
            lengths = several.choices.lengths if several else (len(draft.prompt.tokens),)
            limits.append(tuple(0 if c % n else lengths[c // n] - 1 for c in range(len(found))))
        for limit in limits:
            for choice, most in enumerate(limit):
                counts[choice] += (more := min(max(0, most - counts[choice]), left))
                left -= more
        draft.cached_by_choice = tuple(counts)
        draft.is_exact &= is_bound and self.sending is Sending.RESENT
        return draft.cached_tokens

    def note_session(self, now: float, ring: RingView, session: int) -> None:
        self.ring, self.session, self.told_share = ring, session, self.grant.share
        self.cached_on, self.room_due_at = None, math.inf
        self.offered_at = self.offered_at or now
        self.attempts += 1
        self.holds_horizon_at = min(self.holds_horizon_at, self.born_at(ring.generation.load))

    def note_refusal(self) -> None:
        """A head has not taken its session, which thus ran no row."""
        self.attempts -= 1
        if not (self.attempts or self.origin or self.is_named):
            self.holds_horizon_at = NEVER

    def note_loss(self) -> None:
        made, losses = self.losses
        self.losses = self.made, losses + 1 if made == self.made else 1
        self.offered_at = 0

    def note_progress(self, now: float) -> None:
        self.queued_s += min(now - self.progress_at, PROGRESS_GAP_S)
        self.progress_at = now

    def note_prefill(self, began_at: float) -> None:
        """A prefill that was broken, or that repeats what the client has, counts as recovery."""
        self.has_started = True
        if not (self.made or self.arrival.position) and began_at >= self.broken_at:
            self.arrival.account.enter(began_at, "prefill")

    def note_decode(self, now: float, prefill_s: float) -> None:
        """Take the first token that is new to its client, or the first since a break."""
        self.is_decoding = True
        self.note_prefill(now - prefill_s)
        self.arrival.account.enter(now, "decode")

    def note_break(self, now: float) -> None:
        """A break is noticed only after a silence, which is part of what it cost."""
        self.arrival.account.enter(self.token_at if self.is_decoding else now, "recovery")
        self.is_decoding, self.broken_at, self.resumed = False, now, True

    def note_end(self) -> None:
        account, draft = self.arrival.account, self.draft
        account.attempts = self.attempts
        if draft:
            account.id = draft.completion_id or str(self.completion_id(draft.generation.load))
            account.model, account.generation = draft.generation.model, draft.generation.number
            account.ring = written_name(draft.last_ring.id.ring)
            account.prompt_tokens = len(draft.prompt.tokens)
            account.cached_tokens = draft.cached_tokens
            account.completion_tokens = draft.completion_tokens

    def delivery(self, draft: Draft, result: Result) -> Delivery:
        """Only tokens that the client has been sent are billed."""
        known = self.id, draft.generation.number, self.arrival.tenant, self.began, result
        load = draft.generation.load
        born = self.born_at(load)
        if not draft.flowing:
            return Delivery(
                *known, 0, 0, 0, str(self.completion_id(load)), born=born, flex=self.is_flex
            )
        tokens = len(draft.prompt.tokens), sum(draft.cached_by_choice), draft.completion_tokens
        found = draft.cached_by_choice, self.sending, draft.is_exact, self.arrival.ask.extras.n
        fields = *known, *tokens, draft.completion_id, born, *found
        return Delivery(*fields, flex=self.is_flex)

    @property
    def is_flex(self) -> bool:
        return self.arrival.ask.flex

    @property
    def is_unread_flex(self) -> bool:
        """Whether it is flex work of which no row is known to have run."""
        return self.is_flex and not (self.has_started or self.made)

    @property
    def must_bind(self) -> bool:
        return self.key_state in (KeyState.UNKNOWN, KeyState.FREE)

    @property
    def made(self) -> int:
        return len(self.draft.tokens) if self.draft else 0

    @property
    def rows(self) -> int:
        """What a replay would have to compute."""
        return len(self.draft.prompt.tokens) + self.draft.completion_tokens if self.draft else 0

    @property
    def begun(self) -> bool:
        """Whether it has an answer under way, here or at another gateway."""
        return bool(
            self.made or self.origin or (self.announced and self.draft and not self.is_flex)
        )

    @property
    def may_be_resend(self) -> bool:
        """Whether it has a key that has yet to be looked up for the first time."""
        return self.key_state is KeyState.UNKNOWN and not (self.held or self.draft)

    @property
    def is_placed(self) -> bool:
        """Whether it has been on a ring, or has found one and is about to be sent there."""
        return bool(self.draft) or self.state in HAS_FOUND_RING

    @property
    def wanted(self) -> int | None:
        """The generation that it must have, or would lose tokens by leaving."""
        if not (self.draft or self.begun):
            return None  # No leaving ring would take it, so it must keep none from its successor.
        if self.fixed is None and self.draft and self.draft.tokens:
            return self.draft.generation.number
        return self.fixed


def opening(now: float, request: Request, draft: Draft, in_service_at: int) -> Open:
    """The message that starts the request's newest session."""
    ring, prompt = draft.last_ring, draft.prompt
    transcript = bytes(draft.transcript or b"")
    is_whole = not draft.tokens or 0 < len(transcript) <= MAX_TRANSCRIPT_BYTES
    began = request.began + (now - request.arrived_at)
    return Open(
        ring.id,
        request.session,
        request.id,
        request.arrival.tenant,
        prompt.tokens.tobytes() + draft.tokens.tobytes(),
        prompt.options,
        len(draft.tokens),
        draft.text.tail,
        share=request.grant.share,
        conversation=request.conversation.key,
        later_turn=request.conversation.earlier_rows > 0,
        resumed=request.resumed,
        client_resumes=request.arrival.keeps_copy or request.arrival.position is not None,
        lost_ring=request.lost_ring,
        flex=request.is_flex,
        waited_s=max(0, now - request.token_at),
        queued_s=0 if request.has_started else request.queued_s,
        began=began,
        elsewhere=request.elsewhere,
        age_s=max(0, began - request.born_at(draft.generation.load)) + CLOSE_S,
        in_service_at=in_service_at,
        transcript=transcript if request.arrival.ask.event_ids and is_whole else None,
        cached=draft.cached_tokens,
        cached_by_choice=draft.cached_by_choice if prompt.several else (),
        choices=prompt.several.choices if prompt.several else None,
        made=tuple(draft.text.made) if isinstance(draft.text, ChoicesText) else (),
    )
