"""Chooses a ring for each session.

A conversation's home is the ring that this gateway last sent it to, or else the winner of a
rendezvous hash, on which gateways agree with no shared state. The home is compared with one rival,
taken in turn, and loses only if it is clearly worse. So a choice costs the same with any number of
rings, and a prefix too popular for one ring spills evenly over the rest.

A replay has no cache to find and goes where it will start soonest, which spreads a broken ring's
sessions over all the others.
"""

from collections import OrderedDict
from collections.abc import Callable

from ringserve.api.errors import ApiError
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

MAX_CONVERSATIONS = 32_768
SLOTS = 4096
"""Conversations hash to slots, and a pool works out each slot's home only once."""
FIRST_TURN_SLACK, LATER_TURN_SLACK = 1.1, 1.5
SPARE_SESSIONS = 8
"""A home is crowded once it has the slack times its rival's sessions, and this many more."""
WAIT_SHARE = 0.25
"""The share of the first token's aim that may be spent on waiting, for a cache or for a move."""
GUESS_S = 20.0
"""For this long into a drain, an unknown later turn most likely began on the draining ring."""
BUSY_SHARE = 0.7
"""A ring whose gap between tokens is this near its aim has no time to spare for moves."""
GAP_SLACK = 1.3
"""A turn stays on a draining ring only if it would end in time even with gaps this much longer,
after the longest wait that a prompt can have."""


class Pool:
    def __init__(self, rings: list[RingView]) -> None:
        self.rings = rings
        self.members = {ring.id: ring for ring in rings}
        self._homes: dict[int, RingView] = {}
        self._turn = 0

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
    def __init__(self, rings: Rings) -> None:
        self._rings = rings
        self._pools: dict[tuple[int | None, str | None], Pool] = {}
        self._names: list[str] | None = None
        self._memory: OrderedDict[int, tuple[RingId, int]] = OrderedDict()
        self._known: set[RingId] = set()

    def reset(self) -> None:
        """Call whenever a ring's state or health has changed."""
        self._pools.clear()
        self._names = None
        views = self._rings.views
        if not self._known.issubset(views):  # A ring that is gone has taken its cache with it.
            self._memory = OrderedDict(each for each in self._memory.items() if each[1][0] in views)
        self._known = set(views)

    @property
    def can_answer(self) -> bool:
        return bool(self._main_pool(None).rings)

    def remember(self, request: Request, ring: RingView, rows: int) -> None:
        key = request.conversation.key
        self._memory[key] = ring.id, rows
        self._memory.move_to_end(key)
        if len(self._memory) > MAX_CONVERSATIONS:
            self._memory.popitem(last=False)

    def choose(self, now: float, request: Request) -> RingView | None:
        """Return a ring, or None if the request must wait. Raise if waiting cannot help."""
        if request.fixed is not None:
            generation = self._fixed_generation(request, request.fixed)
            return self._within(now, request, generation) if generation else None
        draft = request.draft
        if draft and draft.tokens and (ring := self._within(now, request, draft.generation)):
            return ring
        pool = self._pool_for(request)
        if draft:
            return _soonest(now, request, pool.rings)
        if not pool.rings:
            return None
        ring = self._pick(request, pool)
        return self._draining_home(now, request, ring) or ring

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
        begun = request.resent or request.made
        if generation is None or generation.ended or (generation.ending and not begun):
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
        if ring is None and (request.made or request.resent):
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
            self._pools[key] = Pool(rings())
        return self._pools[key]

    def _pick(self, request: Request, pool: Pool) -> RingView:
        conversation = request.conversation
        last, _ = self._memory.get(conversation.key, (None, 0))
        home = (last and pool.members.get(last)) or pool.home(conversation.prefix)
        rival = pool.rival(home)
        return rival if _is_worse(home, rival, conversation.earlier_rows) else home

    def _draining_home(self, now: float, request: Request, new: RingView) -> RingView | None:
        """The draining ring that holds this conversation, if it should stay there for now."""
        conversation, ask = request.conversation, request.arrival.ask
        if not conversation.earlier_rows or not ask.max_tokens:
            return None
        if last := self._memory.get(conversation.key):
            old, rows = self._rings.views.get(last[0]), last[1]
        else:
            old, rows = self._predecessor(now, new), conversation.earlier_rows
        if not (old and old.state == RingState.DRAINING and old.usable and not old.resting):
            return None
        load, limits = old.generation.load, new.generation.limits
        if load.share is not None or ask.model not in (None, load.plan.name):
            return None
        aim_s = limits.first_token_s + limits.first_token_row_ms * rows / 1000
        # A busy ring shows no wait until it tips over, and a move nearly doubles a turn's rows.
        busy = max(old.report.lap_s, new.report.lap_s) > BUSY_SHARE * limits.token_gap_ms / 1000
        move_s = new.wait_s + new.seconds_for(rows)
        if not busy and move_s <= WAIT_SHARE * aim_s:
            return None
        gap_s = GAP_SLACK * max(old.report.lap_s, limits.token_gap_ms / 1000)
        ends_at = now + old.generation.limits.queue_s + aim_s + ask.max_tokens * gap_s
        drain_s = min(load.plan.reload.drain_s, new.generation.load.plan.reload.drain_s)
        in_time = ends_at < old.draining_since + drain_s
        return old if in_time and old.wait_s < move_s + busy * aim_s else None

    def _predecessor(self, now: float, new: RingView) -> RingView | None:
        for generation in self._rings.generations.values():
            old = self._rings.views.get(generation.load.ring_id(new.id.ring))
            if old and old.state == RingState.DRAINING and now < old.draining_since + GUESS_S:
                return old
        return None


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
