"""Chooses a ring for each session.

- A conversation's home is the ring that holds its KV cache. Heads tell every gateway which
  conversations they hold, so a later turn finds its cache from any gateway.
- A new conversation's home is the winner of a rendezvous hash of its opening, so that a shared
  system prompt stays cached. Between two reports a gateway sends it few more than other rings, or
  many gateways together would pile one popular prompt on it.
- The home is compared with one rival, taken in turn, and loses only if it is clearly worse. So a
  choice costs the same with any number of rings.
- A replay returns to its ring if only the link to the head broke. Otherwise it has no cache to
  find, and goes where it will start soonest, which spreads a broken ring's sessions over the rest.
"""

from collections.abc import Callable
from random import Random

from ringserve.api.errors import ApiError
from ringserve.backends.interface import Tokenizer
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

MAX_CONVERSATIONS = 131_072
"""At least this many of the newest are remembered, and at most twice as many."""
SLOTS = 4096
"""Conversations hash to slots, and a pool works out each slot's home only once."""
FIRST_TURN_SLACK = 1.1
LATER_TURN_SLACK = 1.5
SPARE_SESSIONS = 8
"""A home is crowded once it has the slack times its rival's sessions, and this many more."""
WAIT_SHARE = 0.25
"""The share of the first token's target that may be spent on waiting, for a cache or for a move."""
UNREPORTED_LEAD = 1
"""Between two reports, a home may be sent this many more sessions than its rival."""
BUSY_SHARE = 0.7
"""A ring whose gap between tokens is this near its target has no time to spare for moves."""
RECOUNT_S = 0.2
"""How long a count of a ring's longest answer holds, so that no choice looks at every session."""
GAP_SLACK = 1.3
"""A turn stays on a draining ring only if it would end in time even with gaps this much longer,
after the longest wait that a prompt can have."""


class Homes:
    """The ring and the cached rows of each recent conversation, by its key."""

    def __init__(self) -> None:
        self._newer: dict[int, tuple[RingId, int]] = {}
        self._older: dict[int, tuple[RingId, int]] = {}

    def note(self, key: int, ring: RingId, rows: int) -> None:
        known = self.find(key)
        # A draining ring's late report must not call back a conversation that has moved on.
        if known and known[0].generation > ring.generation and known[1] >= rows:
            return
        self._newer[key] = ring, rows
        if len(self._newer) >= MAX_CONVERSATIONS:
            self._older = self._newer
            self._newer = {}

    def find(self, key: int) -> tuple[RingId, int] | None:
        return self._newer.get(key) or self._older.get(key)


class Pool:
    def __init__(self, rings: list[RingView], turn: int = 0) -> None:
        """Gateways begin at different `turn`s, so that they do not all pick the same rival."""
        self.rings = rings
        self.members = {ring.id: ring for ring in rings}
        self._homes: dict[int, RingView] = {}
        self._turn = turn

    def home(self, prefix: int) -> RingView:
        slot = prefix % SLOTS
        if slot not in self._homes:
            self._homes[slot] = max(self.rings, key=lambda ring: _weight(slot, ring))
        return self._homes[slot]

    def rival(self, home: RingView) -> RingView:
        for _ in range(2):
            self._turn += 1
            rival = self.rings[self._turn % len(self.rings)]
            if rival is not home:
                break
        return rival


def _weight(slot: int, ring: RingView) -> tuple[int, int]:
    mixed = (ring.salt + slot) * 0x9E3779B97F4A7C15 % (1 << 64)
    return (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 % (1 << 64), ring.id.generation


class Router:
    def __init__(self, rings: Rings, random: Random) -> None:
        self._rings = rings
        self._random = random
        self._pools: dict[tuple[int | None, str | None], Pool] = {}
        self._names: list[str] | None = None
        self._draining: list[RingView] | None = None
        self.homes = Homes()

    def reset(self) -> None:
        """Call whenever a ring's state or health has changed."""
        self._pools.clear()
        self._names = None
        self._draining = None

    @property
    def can_answer(self) -> bool:
        return bool(self._main_pool(None).rings)

    def choose(self, now: float, request: Request) -> RingView | None:
        """Return a ring, or None if the request must wait. Raise if waiting cannot help."""
        ring = request.cached_on
        if ring and request.draft and self._rings.views.get(ring.id) is ring:
            if ring.usable:
                return ring
            if now < ring.redial_until:
                return None
        if request.fixed is not None:
            generation = self._fixed_generation(request, request.fixed)
            ring = self._within(now, request, generation) if generation else None
            if ring and not request.made and self._would_be_cut(now, request, ring):
                text = f"generation {request.fixed} will be retired before this answer could end"
                raise ApiError("generation_retired", text)
            return ring
        draft = request.draft
        if draft and draft.tokens and (ring := self._within(now, request, draft.generation)):
            return ring
        pool = self._pool_for(request)
        if draft:
            return _soonest(now, request, pool.rings)
        if not pool.rings:
            return self._before_swap(now, request)
        ring = self._pick(request, pool)
        return self._draining_home(now, request, ring) or ring

    def tokenizer_for(self, model: str | None, number: int | None) -> tuple[Generation, Tokenizer]:
        """The generation that would answer a new chat, whether or not its rings are up."""
        generations = self._rings.generations
        if number is None:
            serving = [
                each
                for each in generations.values()
                if each.load.share is None and any(r.state == RingState.SERVING for r in each.rings)
            ]
        elif number in generations:
            serving = [generations[number]]
        elif self._rings.tombstones.covers_generation(number):
            raise ApiError("generation_retired", f"generation {number} is no longer served")
        else:
            raise ApiError("generation_not_found", f"there is no generation {number}")
        named = [each for each in serving if model in (None, each.load.plan.name)]
        if serving and not named:
            raise _no_such_model(model, [each.load.plan.name for each in serving])
        if not named or named[-1].tokenizer is None:
            raise ApiError("no_ring", "no model's tokenizer is loaded", retry_after_s=5)
        return named[-1], named[-1].tokenizer

    def _fixed_generation(self, request: Request, number: int) -> Generation | None:
        generation = self._rings.generations.get(number)
        if request.draft and request.draft.generation.number == number:
            # Safeguard: a stream stays with its load id
            generation = generation if generation is request.draft.generation else None
        elif generation is None:
            known = self._rings.assignment
            if not known or (
                number > known.highest_generation
                and not self._rings.tombstones.covers_generation(number)
            ):
                return None  # This gateway may be behind the one that gave out the number.
        if generation and request.origin and not request.origin.matches(generation.load):
            message = f"the load that first answered this request as generation {number} is gone"
            raise ApiError("generation_retired", message)
        if generation is None or generation.ended or (generation.ending and not request.begun):
            raise ApiError("generation_retired", f"generation {number} is no longer served")
        model = request.arrival.ask.model
        if model not in (None, generation.load.plan.name):
            raise _no_such_model(model, [generation.load.plan.name])
        return generation

    def _within(self, now: float, request: Request, generation: Generation) -> RingView | None:
        if not self._rings.holds(generation):
            return None
        pool = self._generation_pool(generation)
        if pool.rings and not request.draft:
            return self._pick(request, pool)
        ring = _soonest(now, request, pool.rings)
        if ring is None and request.begun:
            leaving = [each for each in generation.rings if each.usable and each.leaving]
            return _soonest(now, request, leaving)
        return ring

    def _pool_for(self, request: Request) -> Pool:
        model = request.arrival.ask.model
        draw = (request.conversation.key >> 32) / (1 << 32)
        for generation in self._rings.generations.values():
            load = generation.load
            if load.share and draw < load.share and model in (None, load.plan.name):
                pool = self._generation_pool(generation)
                if pool.rings:
                    return pool
        if self._rings.assignment is None:
            return Pool([])
        if self._names is None:
            self._names = list(self._rings.models)
        if not self._names:
            raise ApiError("no_ring", "no model is loaded", retry_after_s=5)
        if model is not None and model not in self._names:
            raise _no_such_model(model, self._names)
        return self._main_pool(model)

    def _main_pool(self, model: str | None) -> Pool:
        def rings() -> list[RingView]:
            found: list[RingView] = []
            for generation in reversed(self._rings.generations.values()):
                load = generation.load
                if load.share is None and model in (None, load.plan.name):
                    found += self._generation_pool(generation).rings
                    # Older generations share the load only while the rollout is part way.
                    if found and all(ring.state >= RingState.SERVING for ring in generation.rings):
                        break
            return found

        return self._pool((None, model), rings)

    def _generation_pool(self, generation: Generation) -> Pool:
        return self._pool(
            (generation.number, None),
            lambda: [ring for ring in generation.rings if ring.usable and not ring.leaving],
        )

    def _pool(
        self, key: tuple[int | None, str | None], rings: Callable[[], list[RingView]]
    ) -> Pool:
        if key not in self._pools:
            self._pools[key] = Pool(rings(), self._random.getrandbits(30))
        return self._pools[key]

    def _pick(self, request: Request, pool: Pool) -> RingView:
        conversation = request.conversation
        known = self.homes.find(conversation.key)
        cached_on = pool.members.get(known[0]) if known else None
        home = cached_on or pool.home(conversation.prefix)
        rival = pool.rival(home)
        return (
            rival if _is_worse(home, rival, conversation.earlier_rows if cached_on else 0) else home
        )

    def _draining_home(self, now: float, request: Request, new: RingView) -> RingView | None:
        """The draining ring that holds this conversation, if it should stay there for now."""
        ask = request.arrival.ask
        known = self.homes.find(request.conversation.key)
        if not (known and request.conversation.earlier_rows and ask.max_tokens):
            return None
        old = self._rings.views.get(known[0])
        if not (old and self._keeps_conversations(old)):
            return None
        if ask.model not in (None, old.generation.load.plan.name):
            return None
        rows = known[1]
        limits = new.generation.limits
        target_s = limits.first_token_s + limits.first_token_row_ms * rows / 1000
        # A busy ring shows no wait until it tips over, and a move nearly doubles a turn's rows.
        busy = _is_busy(old) or _is_busy(new)
        move_s = new.wait_s + new.seconds_for(rows)
        if not busy and move_s <= WAIT_SHARE * target_s:
            return None
        in_time = now + target_s + ask.max_tokens * _slow_gap_s(old) < self._last_start(old)
        return old if in_time and old.wait_s < move_s + busy * target_s else None

    def _would_be_cut(self, now: float, request: Request, ring: RingView) -> bool:
        """Whether the answer is sure to outlast the ring's drain, at the ring's present speed."""
        ask = request.arrival.ask
        least_tokens = (ask.max_tokens if ask.ignore_eos and not ask.stop else 0) or ask.min_tokens
        ends_at = now + least_tokens * ring.report.lap_s
        is_draining = ring.state == RingState.DRAINING
        return is_draining and least_tokens > 0 and ends_at > self._drain_ends_at(ring)

    def _before_swap(self, now: float, request: Request) -> RingView | None:
        """With no other ring up, a draining one takes a request that will not prolong the drain."""
        ask = request.arrival.ask
        if not ask.max_tokens:
            return None
        if self._draining is None:
            self._draining = list(filter(self._keeps_conversations, self._rings.views.values()))
        candidates = []
        for ring in self._draining:
            if ring.usable and ask.model in (None, ring.generation.load.plan.name):
                limits = ring.generation.limits
                tokens = ask.max_tokens + limits.first_token_s / (limits.token_gap_ms / 1000)
                in_time = now + tokens * _slow_gap_s(ring) < self._last_start(ring)
                if in_time and tokens <= self._most_tokens_left(now, ring):
                    candidates.append(ring)
        return _soonest(now, request, candidates)

    def _most_tokens_left(self, now: float, ring: RingView) -> int:
        counted_at, tokens = ring.most_tokens_left
        if now - counted_at > RECOUNT_S:
            drafts = (request.draft for request in ring.sessions.values() if request.draft)
            tokens = max((d.prompt.options.max_tokens - len(d.tokens) for d in drafts), default=0)
            ring.most_tokens_left = now, tokens
        return tokens

    def expects_turns(self, now: float, ring: RingView) -> bool:
        """Whether a draining ring is kept for later turns, though this gateway has none there.

        With many gateways, each often has none. It ends when the ring is empty or no longer busy.
        """
        return (
            self._keeps_conversations(ring)
            and _is_busy(ring)
            and ring.report.running + ring.report.waiting > 0
            and now < self._last_start(ring)
        )

    def _keeps_conversations(self, ring: RingView) -> bool:
        generation = ring.generation
        if not (ring.state == RingState.DRAINING and ring.usable and not ring.resting):
            return False
        # Every generation costs each device a step of its own, so only the last one lingers.
        newer = [
            each for each in self._rings.generations.values() if each.number > generation.number
        ]
        return generation.load.share is None and not any(each.ending for each in newer)

    def _last_start(self, ring: RingView) -> float:
        """When a prompt that has the longest wait would start just as the ring is retired."""
        return self._drain_ends_at(ring) - ring.generation.limits.queue_s

    def _drain_ends_at(self, ring: RingView) -> float:
        plans = (each.load.plan for each in self._rings.generations.values())
        return ring.draining_since + min(plan.reload.drain_s for plan in plans)


def _slow_gap_s(ring: RingView) -> float:
    return GAP_SLACK * max(ring.report.lap_s, ring.generation.limits.token_gap_ms / 1000)


def _is_busy(ring: RingView) -> bool:
    return ring.report.lap_s > BUSY_SHARE * ring.generation.limits.token_gap_ms / 1000


def _is_worse(home: RingView, rival: RingView, cached_rows: int) -> bool:
    limits = home.generation.limits
    patience_s = WAIT_SHARE * limits.first_token_s + rival.seconds_for(cached_rows)
    if bool(home.report.slow_stages) != bool(rival.report.slow_stages):
        # A slow ring takes only what the others cannot start in time.
        if home.report.slow_stages:
            return rival.wait_s < home.wait_s + limits.first_token_s
        return home.wait_s > rival.wait_s + limits.first_token_s + patience_s
    if abs(home.wait_s - rival.wait_s) > patience_s:
        return home.wait_s > rival.wait_s
    if home.report.lap_s > max(limits.token_gap_ms / 1000, 1.25 * rival.report.lap_s):
        return not cached_rows or home.report.lap_s > 2 * rival.report.lap_s
    slack = LATER_TURN_SLACK if cached_rows else FIRST_TURN_SLACK
    crowded = home.population > slack * rival.population + SPARE_SESSIONS
    if not cached_rows and home.unreported_sessions > rival.unreported_sessions + UNREPORTED_LEAD:
        crowded = True
    return crowded and rival.report.lap_s <= max(limits.token_gap_ms / 1000, home.report.lap_s)


def _soonest(now: float, request: Request, rings: list[RingView]) -> RingView | None:
    return min(
        (ring for ring in rings if request.avoid.get(ring.id, now) <= now),
        key=lambda ring: (not ring.has_room, bool(ring.report.slow_stages), ring.wait_s),
        default=None,
    )


def _no_such_model(model: str | None, names: list[str]) -> ApiError:
    message = f"the model {model!r} is not served here; ask for {' or '.join(map(repr, names))}"
    return ApiError("model_not_found", message, param="model")
