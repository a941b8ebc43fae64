"""Fills a new generation's KV cache with popular system prompts, before traffic moves to it.

Without this, every chat that arrives during the first trip round the ring prefills the same long
system prompt again. `journal/reload-warming.md` has the figures.

- A prefix is warmed for its own model, tenant and salt, so warming shares nothing between them.
- Heads take this work only when idle, and count its rows in no tenant's usage.
- It holds a load back by at most `WARM_S`, and only while an older ring of its model answers.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from msgspec.json import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import ID_BYTES
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import PLAIN, Ask, Extras
from ringserve.gateway.instructions import Instruction, ToHead
from ringserve.gateway.rings import Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens

WARM_S = 10.0
PLACE_SHARE = 0.15
"""Warming also takes no more than this share of the time in which the load must be placed."""
WINDOW_ROWS = 2048
"""No more prefixes are sent to a ring while it has this many rows of them to do."""
LEAST_BYTES = 256
MOST_BYTES = 128 << 10
"""A prefix is tokenized among the streams, so a longer one would stall them."""
MAX_PREFIXES = 256
HALF_LIFE = 4096
"""Counts are halved after this many conversations."""
USES_A_RING = 2
"""A prefix is popular once it has lately been used this many times for each ring."""


@dataclass(eq=False, slots=True)
class Prefix:
    model: str
    tenant: str
    ask: Ask
    uses: float = 0


@dataclass(eq=False, slots=True)
class _Job:
    until: float
    unsent: deque[Prefix]
    sent: dict[int, tuple[Prefix, int]] = field(default_factory=dict)
    """By session, with its rows."""


class Warming:
    def __init__(self, rings: Rings, random: Random, out: list[Instruction]) -> None:
        self._rings = rings
        self._random = random
        self._out = out
        self._prefixes: dict[int, Prefix] = {}
        self._seen_once: set[int] = set()
        self._counted = 0
        self._jobs: dict[RingId, _Job] = {}
        self.rows = 0
        """How many rows heads have computed for it."""

    def count(self, model: str, tenant: str, ask: Ask) -> None:
        """Note the opening of a new conversation."""
        opening = _opening(ask)
        try:
            data = encode((model, tenant, opening.cache_salt, opening.messages, opening.extras))
        except RecursionError:
            return  # Its tools were nested just shallowly enough to be parsed.
        if not LEAST_BYTES <= len(data) <= MOST_BYTES:
            return
        key = xxh3_64_intdigest(data)
        if key in self._prefixes:
            self._prefixes[key].uses += 1
        elif key in self._seen_once and len(self._prefixes) < MAX_PREFIXES:
            self._prefixes[key] = Prefix(model, tenant, opening, uses=2)
        else:
            self._seen_once.add(key)
        self._counted += 1
        if self._counted % HALF_LIFE == 0:
            self._seen_once.clear()
            for prefix in self._prefixes.values():
                prefix.uses /= 2
            self._prefixes = {key: each for key, each in self._prefixes.items() if each.uses > 1}

    def holds(self, ring: RingId) -> bool:
        job = self._jobs.get(ring)
        return bool(job and (job.unsent or job.sent))

    def review(self, now: float, can_answer: Callable[[str], bool]) -> None:
        """Begin, go on with or end the warming of each ring that is healthy but not serving yet."""
        views = self._rings.views
        self._jobs = {ring: job for ring, job in self._jobs.items() if ring in views}
        for view in views.values():
            placed = view.on_trial and view.healthy and view.state == RingState.PLACING
            wanted = placed and can_answer(view.generation.model)
            job = self._jobs.get(view.id)
            if wanted and job is None and view.generation.tokenizer:
                job = self._jobs[view.id] = self._plan(now, view)
            if job and wanted and now < job.until:
                self._send(view, job)
            elif job:
                self._out += (ToHead(view.head, Cancel(view.id, session)) for session in job.sent)
                job.sent.clear()
                job.unsent.clear()

    def tokens(self, view: RingView, message: Tokens) -> bool:
        """Return whether this has ended the ring's warming."""
        job = self._jobs.get(view.id)
        if not (job and job.sent):
            return False
        for session, *_ in message.tokens:
            if sent := job.sent.pop(session, None):
                self.rows += sent[1] - message.cached.get(session, 0)
                self._send(view, job)
        return not self.holds(view.id)

    def ended(self, message: Ended) -> None:
        job = self._jobs.get(message.ring)
        sent = job.sent.pop(message.session, None) if job else None
        if job and sent and message.reason != "too_large":
            job.unsent.appendleft(sent[0])

    def _plan(self, now: float, view: RingView) -> _Job:
        plan = view.generation.load.plan
        least = USES_A_RING * len(plan.rings)
        own = (each for each in self._prefixes.values() if each.model == plan.name)
        popular = [each for each in own if each.uses >= least]
        popular.sort(key=lambda prefix: prefix.uses, reverse=True)
        return _Job(now + min(WARM_S, PLACE_SHARE * plan.reload.place_s), deque(popular))

    def _send(self, view: RingView, job: _Job) -> None:
        generation = view.generation
        assert generation.tokenizer
        while job.unsent and sum(rows for _, rows in job.sent.values()) < WINDOW_ROWS:
            prefix = job.unsent.popleft()
            request = self._random.randbytes(ID_BYTES)
            try:
                prompt = prepare(
                    prefix.ask, generation.tokenizer, generation.context_tokens, request
                )
            except ApiError:
                continue  # Its clients will be told.
            session = self._random.randrange(1, 1 << 63)
            job.sent[session] = prefix, len(prompt.tokens)
            tokens = prompt.tokens.tobytes()
            message = Open(
                view.id, session, request, prefix.tenant, tokens, prompt.options, purpose="warm"
            )
            self._out.append(ToHead(view.head, message))


def _opening(ask: Ask) -> Ask:
    """A chat with the same system prompt and tools, and none of the user's own words."""
    roles = [role for role, _ in ask.messages]
    count = roles.index("user") if "user" in roles else 0
    extras = PLAIN
    if chat := ask.extras.chat:
        messages = [*chat.messages[:count], {"role": "user", "content": "?"}]
        extras = Extras(replace(chat, messages=messages))
    pairs = (*ask.messages[:count], ("user", "?"))
    return Ask(pairs, max_tokens=1, cache_salt=ask.cache_salt, extras=extras)
