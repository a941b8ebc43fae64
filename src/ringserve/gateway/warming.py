"""Fills a new generation's KV cache with what later requests will need, in the ring's spare time.

- Popular system prompts go before traffic moves. Otherwise every chat that arrives during the
  first trip round the ring would prefill the same one again. That holds a load back by at most
  `WARM_S`, and only while an older ring of its model answers.
- Long `histories` go once traffic has moved, while their users are thinking. The head then reports
  that it holds the conversation, so its next turn moves from any gateway.
- Rows are warmed for their own model, tenant and salt, so warming shares nothing between them.
- Heads give this work only what no client wants. Usage has its rows as `warming_rows`.

`journal/decisions/reload-warming.md` and `journal/decisions/moving-conversations.md` have the
figures.
"""

from collections import deque
from dataclasses import dataclass, field
from random import Random

from msgspec.json import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.backends.answer import Options
from ringserve.backends.interface import Pin, PromptError
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import ID_BYTES
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import PLAIN, Ask, Extras
from ringserve.gateway.births import Births
from ringserve.gateway.draining import can_keep, room_rows
from ringserve.gateway.histories import History
from ringserve.gateway.instructions import Instruction, ToHead
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens
from ringserve.rows import TokenIds

WARM_S = 10.0
PLACE_SHARE = 0.15
"""Warming also takes no more than this share of the time in which the load must be placed."""
WINDOW_ROWS = 2048
"""A gateway sends a ring no more while this many of the rows that it has sent are still to do."""
PAUSE_S = 30.0
"""A history is sent only to a ring that has room to read it within this time."""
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
    sent: dict[int, tuple[Prefix | History, int]] = field(default_factory=dict)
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
        return bool(job.unsent) or any(isinstance(each, Prefix) for each, _ in job.sent.values())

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
            wanted &= now < job.until
            for session, (each, _) in list(job.sent.items()):
                goes_on = wanted if isinstance(each, Prefix) else self._is_needed(each, view)
                if not goes_on:
                    self._out.append(ToHead(view.head, Cancel(ring, session)))
                    del job.sent[session]
            if wanted:
                self._send_prefixes(now, view, job)
            else:
                job.unsent.clear()
        self._router.histories.trim(now)
        self._send_histories(now)

    def tokens(self, now: float, view: RingView, message: Tokens) -> bool:
        """Return whether this has ended the hold on the ring."""
        job = self._jobs.get(view.id)
        if not job or job.sent.keys().isdisjoint(message.cached):
            return False
        was_held = self.holds(view.id)
        for session in job.sent.keys() & message.cached:
            done, rows = job.sent.pop(session)
            self.rows += rows - message.cached[session]
            if isinstance(done, History):
                self._router.histories.drop(done)
        self._send_prefixes(now, view, job)
        return was_held and not self.holds(view.id)

    def ended(self, message: Ended) -> None:
        job = self._jobs.get(message.ring, _Job())
        refused, _ = job.sent.pop(message.session, (None, 0))
        if isinstance(refused, Prefix) and message.reason != "too_large":
            job.unsent.appendleft(refused)
        elif isinstance(refused, History):
            self._router.histories.drop(refused)

    def _plan(self, now: float, view: RingView, job: _Job) -> None:
        plan = view.generation.load.plan
        least = USES_A_RING * len(plan.rings)
        own = (each for each in self._prefixes.values() if each.model == plan.name)
        popular = [each for each in own if each.uses >= least]
        popular.sort(key=lambda prefix: prefix.uses, reverse=True)
        job.until = now + min(WARM_S, PLACE_SHARE * plan.reload.place_s)
        job.unsent += popular

    def _send_prefixes(self, now: float, view: RingView, job: _Job) -> None:
        generation = view.generation
        while job.unsent and generation.tokenizer and not job.is_full:
            prefix = job.unsent.popleft()
            try:
                prompt = prepare(
                    prefix.ask, generation.tokenizer, generation.context_tokens, bytes(ID_BYTES)
                )
            except ApiError:
                continue  # Its clients will be told.
            self._open(now, view, prefix, prompt.tokens, prompt.options)

    def _send_histories(self, now: float) -> None:
        router = self._router
        for history in router.histories:
            key, rows = history.conversation.key, len(history.tokens)
            home = router.homes.find(key)
            if not home or home.ring.generation != history.load.generation or home.rows > rows:
                router.histories.drop(history)  # Its next turn has come, here or elsewhere.
                continue
            view = router.next_home(history)
            job = self._jobs.get(view.id) if view else None
            if not (view and job) or job.is_full or self._is_sent(history):
                continue
            if not _can_read(view.generation, history):
                router.histories.drop(history)
            elif rows - home.rows_on(view.id) <= room_rows(view, PAUSE_S) and can_keep(view, rows):
                options = Options(max_tokens=1, cache_salt=history.cache_salt)
                self._open(now, view, history, history.tokens, options)

    def _is_sent(self, history: History) -> bool:
        return any(each is history for job in self._jobs.values() for each, _ in job.sent.values())

    def _is_needed(self, history: History, view: RingView) -> bool:
        """False once a turn has moved, since that reads the rest itself."""
        home = self._router.homes.find(history.conversation.key)
        has_moved = not home or home.ring.generation != history.load.generation
        return view.usable and not (view.leaving or has_moved)

    def _open(
        self, now: float, view: RingView, what: Prefix | History, tokens: TokenIds, options: Options
    ) -> None:
        session = self._random.randrange(1, 1 << 63)
        self._jobs[view.id].sent[session] = what, len(tokens)
        work = self._random.randbytes(ID_BYTES), what.tenant, tokens.tobytes(), options
        began = max(0, now + self._births.loader_clock[0])
        message = Open(view.id, session, *work, purpose="warm", began=began)
        if isinstance(what, History):
            message = replace(message, conversation=what.conversation.key)
        self._out.append(ToHead(view.head, message))


def _can_read(generation: Generation, history: History) -> bool:
    """Whether the generation would make the same tokens of the same text, and can take them."""
    if not generation.tokenizer or len(history.tokens) >= generation.context_tokens:
        return False
    try:
        generation.tokenizer.ids([int(history.tokens.max())])
    except PromptError:
        return False
    return _tokenizer_files(generation.load.pin) == _tokenizer_files(history.load.pin)


def _tokenizer_files(pin: Pin) -> dict[str, str]:
    return {
        name: digest
        for name, digest in pin.digests.items()
        if name.endswith(".jinja") or (name.endswith(".json") and "token" in name)
    }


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
