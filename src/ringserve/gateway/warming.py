"""Prefills popular system prompts on a new generation's rings, before traffic moves to them.

Otherwise every chat that arrives during the first trip round the ring would prefill the same one.

- Warming holds a load back by at most `WARM_S`, and only while an older ring of its model answers.
- A prompt is warmed for its own model, tenant and salt, so warming shares nothing between them.
- Heads give this work only the time that no client wants. Usage has its rows as `warming_rows`.

`journal/decisions/reload-warming.md` has the figures.
"""

from collections import deque
from dataclasses import dataclass, field
from random import Random

from msgspec.json import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import ID_BYTES
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import PLAIN, Ask, Extras
from ringserve.gateway.births import Births
from ringserve.gateway.instructions import Instruction, ToHead
from ringserve.gateway.rings import Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens

WARM_S = 10.0
PLACE_SHARE = 0.15
"""Warming also takes no more than this share of the time in which the load must be placed."""
WINDOW_ROWS = 2048
"""A gateway sends a ring no more while this many of the rows that it has sent are still to do."""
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
    """The warming of one ring."""

    until: float = 0
    """When it gives up its prefixes. It is 0 until they have been chosen."""
    unsent: deque[Prefix] = field(default_factory=deque)
    sent: dict[int, tuple[Prefix, int]] = field(default_factory=dict)
    """By session, with its rows."""

    @property
    def is_full(self) -> bool:
        return sum(rows for _, rows in self.sent.values()) >= WINDOW_ROWS


class Warming:
    def __init__(
        self, rings: Rings, router: Router, births: Births, random: Random, out: list[Instruction]
    ) -> None:
        self._rings = rings
        self._router = router
        self._births = births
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
        """Whether the ring is to take no traffic yet."""
        job = self._jobs.get(ring, _Job())
        return bool(job.unsent or job.sent)

    def review(self, now: float) -> None:
        """Begin, go on with or end the warming of each ring."""
        views = self._rings.views
        self._jobs = {ring: self._jobs.get(ring) or _Job() for ring in views}
        for ring, job in self._jobs.items():
            view = views[ring]
            placed = view.on_trial and view.healthy and view.state == RingState.PLACING
            wanted = placed and self._router.can_answer(view.generation.model)
            if wanted and not job.until and view.generation.tokenizer:
                self._plan(now, view, job)
            if wanted and now < job.until:
                self._send(now, view, job)
            else:
                self._out += (ToHead(view.head, Cancel(ring, session)) for session in job.sent)
                job.sent.clear()
                job.unsent.clear()

    def tokens(self, now: float, view: RingView, message: Tokens) -> bool:
        """Return whether this has ended the hold on the ring."""
        job = self._jobs.get(view.id)
        if not job or job.sent.keys().isdisjoint(message.cached):
            return False
        for session in job.sent.keys() & message.cached:
            self.rows += job.sent.pop(session)[1] - message.cached[session]
        self._send(now, view, job)
        return not self.holds(view.id)

    def ended(self, message: Ended) -> None:
        job = self._jobs.get(message.ring, _Job())
        refused, _ = job.sent.pop(message.session, (None, 0))
        if refused and message.reason != "too_large":
            job.unsent.appendleft(refused)

    def _plan(self, now: float, view: RingView, job: _Job) -> None:
        plan = view.generation.load.plan
        least = USES_A_RING * len(plan.rings)
        own = (each for each in self._prefixes.values() if each.model == plan.name)
        popular = [each for each in own if each.uses >= least]
        popular.sort(key=lambda prefix: prefix.uses, reverse=True)
        job.until = now + min(WARM_S, PLACE_SHARE * plan.reload.place_s)
        job.unsent += popular

    def _send(self, now: float, view: RingView, job: _Job) -> None:
        generation = view.generation
        while job.unsent and generation.tokenizer and not job.is_full:
            prefix = job.unsent.popleft()
            try:
                prompt = prepare(
                    prefix.ask, generation.tokenizer, generation.context_tokens, bytes(ID_BYTES)
                )
            except ApiError:
                continue  # Its clients will be told.
            session = self._random.randrange(1, 1 << 63)
            job.sent[session] = prefix, len(prompt.tokens)
            message = Open(
                view.id,
                session,
                self._random.randbytes(ID_BYTES),
                prefix.tenant,
                prompt.tokens.tobytes(),
                prompt.options,
                purpose="warm",
                began=max(0, now + self._births.loader_clock[0]),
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
