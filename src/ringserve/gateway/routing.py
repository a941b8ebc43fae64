"""Finds the ring for each session, or says that the request must wait.

- A request that is tied to a generation, by a header, a key or a token, gets only that one. Any
  other gets the newest generation that serves, or a canary by its share of new conversations.
- Once a rollback serves, no new request or resend gets an older generation.
- A broken ring is often back within seconds, with its cache. So its requests stay for up to
  `HOLD_S` while there is word that it is coming back. Otherwise they all leave at once.

`balance` chooses among equal rings, and `draining` says what an old generation still takes.
"""

from collections.abc import Callable, Iterator
from random import Random

from ringserve.api.errors import ApiError
from ringserve.backends.interface import Tokenizer
from ringserve.gateway.balance import Homes, Pool, soonest
from ringserve.gateway.draining import Drains, has_lingered
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState

HOLD_S = 1.5


class Router:
    """Keeps its pools of rings from one `reset` to the next."""

    def __init__(self, rings: Rings, random: Random, conversations: int) -> None:
        self._rings = rings
        self._random = random
        self._pools: dict[tuple[int | None, str | None], Pool] = {}
        self._names: list[str] | None = None
        self._drains = Drains(rings)
        self.homes = Homes(conversations)

    def reset(self) -> None:
        """Call whenever a ring's state or health has changed."""
        self._pools.clear()
        self._names = None

    @property
    def can_answer(self) -> bool:
        return bool(self._main_pool(None).rings)

    @property
    def is_shut_out(self) -> bool:
        """Whether every ring that would take new requests has closed, unknown to this gateway."""
        known = self._rings.assignment
        return all(
            ring.rejected or (known and ring.shut_at == known.sequence and ring.report.closed)
            for ring in self._main_pool(None).rings
        )

    def choose(self, now: float, request: Request) -> RingView | None:
        """Return a ring, or None if the request must wait. Raise if waiting cannot help."""
        home = request.cached_on
        if home and request.draft and self._rings.views.get(home.id) is home:
            if home.usable and not request.avoids(now, home):
                return home
            if home.expected and now < home.broken_at + HOLD_S:
                return None
        return self._any_ring(now, request)

    def may_use(self, now: float, ring: RingView) -> bool:
        """Whether a leaving ring, on which this gateway has no session, may yet be sent one."""
        return self._drains.is_wanted(now, ring, successor_up=self.can_answer)

    def may_await(self, now: float, ring: RingView) -> bool:
        """Whether a leaving ring is kept for resends that wait for it to come back."""
        return self._drains.is_awaited(now, ring, successor_up=self.can_answer)

    def tokenizer_for(self, model: str | None, number: int | None) -> tuple[Generation, Tokenizer]:
        """The generation that would answer a new chat, whether or not its rings are up."""
        generations = self._rings.generations
        if number is None:
            serving = [
                each
                for each in generations.values()
                if not each.is_canary and any(r.state == RingState.SERVING for r in each.rings)
            ]
        elif number in generations:
            serving = [generations[number]]
        elif self._rings.tombstones.covers_generation(number):
            raise _retired(number)
        else:
            raise ApiError("generation_not_found", f"there is no generation {number}")
        named = [each for each in serving if each.is_named(model)]
        if serving and not named:
            raise _no_such_model(model, [each.load.plan.name for each in serving])
        if not named or named[-1].tokenizer is None:
            raise ApiError("no_ring", "no model's tokenizer is loaded", retry_after_s=5)
        return named[-1], named[-1].tokenizer

    def _any_ring(self, now: float, request: Request) -> RingView | None:
        if request.fixed is not None:
            return self._fixed_ring(now, request, request.fixed)
        draft = request.draft
        if draft and draft.tokens and (ring := self._within(now, request, draft.generation)):
            return ring
        pool = self._pool_for(request)
        if not pool.rings:
            draining = self._draining_pool().rings
            fitting = (each for each in draining if self._drains.fits_in_drain(now, request, each))
            return soonest(now, request, fitting)
        if draft:
            return soonest(now, request, pool.rings)
        ring = pool.pick(request, self.homes)
        return self._draining_home(now, request, ring) or ring

    def _draining_home(self, now: float, request: Request, new: RingView) -> RingView | None:
        conversation = request.conversation
        known = self.homes.find(conversation.key) if conversation.earlier_rows else None
        if known and (old := self._rings.views.get(known[0])):
            return old if self._drains.keeps_turn(now, request, known[1], old, new) else None
        return None

    def _fixed_ring(self, now: float, request: Request, number: int) -> RingView | None:
        generation = self._fixed_generation(request, number)
        if generation and not request.draft and self._crosses_canary(request, generation):
            # It was not drawn, so it must take no other request with its opening along.
            request.conversation = request.conversation.apart(number)
        ring = self._within(now, request, generation) if generation else None
        if request.draft or not generation:
            return ring
        if ring and not self.can_answer and self._drains.delays_swap(now, request, ring):
            if generation.ending:
                raise _retired(number)
            return None  # Another ring of its generation is to come.
        if ring and not self._drains.takes_resend(now, request, ring):
            raise _retired(number)
        if not ring and has_lingered(now, generation):
            raise _retired(number)
        return ring

    def _crosses_canary(self, request: Request, generation: Generation) -> bool:
        """Whether a turn on that generation would move its conversation to or from a canary."""
        names_main = request.arrival.generation is not None and not generation.is_canary
        if names_main and any(self._canaries_for(request)):
            return True  # The same turn with no header may reach a canary while this one runs.
        if generation.is_canary and generation not in self._canaries_for(request):
            return True  # Its home may be there only from when the share was larger.
        known = self.homes.find(request.conversation.key)
        home = self._rings.generations.get(known[0].generation) if known else None
        return home is not generation and (generation.is_canary or bool(home and home.is_canary))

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
        is_new = not (request.begun or request.may_be_resend)
        if generation is None or generation.ended or (generation.closed and is_new):
            raise _retired(number)
        is_rejected = generation.rolled_back or any(
            ring.rejected and ring.id in request.avoid for ring in generation.rings
        )
        if is_rejected and not request.made:
            raise _retired(number)  # Only an answer that is under way here goes on.
        if not generation.is_named(request.arrival.ask.model):
            raise _no_such_model(request.arrival.ask.model, [generation.load.plan.name])
        return generation

    def _within(self, now: float, request: Request, generation: Generation) -> RingView | None:
        if not self._rings.holds(generation):
            return None
        pool = self._generation_pool(generation)
        if pool.rings and not request.draft:
            return pool.pick(request, self.homes)
        ring = soonest(now, request, pool.rings)
        if ring is None and request.begun:
            leaving = [each for each in generation.rings if each.usable and each.leaving]
            return soonest(now, request, leaving)
        return ring

    def _canaries_for(self, request: Request) -> Iterator[Generation]:
        """Those that would take the request if nothing tied it."""
        model = request.arrival.ask.model
        draw = (request.conversation.key >> 32) / (1 << 32)
        for generation in self._rings.generations.values():
            share = generation.load.share
            if not share or generation.rolled_back or not generation.is_named(model):
                continue
            home = self._home_generation(request)
            if draw < share if home is None else home == generation.number:
                yield generation

    def _pool_for(self, request: Request) -> Pool:
        model = request.arrival.ask.model
        for generation in self._canaries_for(request):
            pool = self._generation_pool(generation)
            if pool.rings:
                return pool
        if self._names is None:
            self._names = list(self._rings.models)
        if not self._names and self._rings.is_behind:
            return Pool([])  # The next assignment may name a successor.
        if not self._names:
            raise ApiError("no_ring", "no model is loaded", retry_after_s=5)
        if model is not None and model not in self._names:
            raise _no_such_model(model, self._names)
        return self._main_pool(model)

    def _home_generation(self, request: Request) -> int | None:
        """For a later turn, the generation of the last, whether or not it still serves."""
        conversation = request.conversation
        if not conversation.earlier_rows:
            return None
        if known := self.homes.find(conversation.key):
            return known[0].generation
        for number, generation in self._rings.generations.items():
            if not generation.is_canary and self.homes.find(conversation.apart(number).key):
                return number  # Its only turns so far have named this one.
        return None

    def _main_pool(self, model: str | None) -> Pool:
        def rings() -> list[RingView]:
            found: list[RingView] = []
            for generation in reversed(self._rings.generations.values()):
                if generation.is_default(model):
                    found += self._generation_pool(generation).rings
                    # Older generations share the load only while the rollout is part way.
                    if found and generation.whole:
                        break
            return found

        return self._pool((None, model), rings)

    def _generation_pool(self, generation: Generation) -> Pool:
        return self._pool(
            (generation.number, None),
            lambda: [ring for ring in generation.rings if ring.usable and not ring.leaving],
        )

    def _draining_pool(self) -> Pool:
        views = self._rings.views.values()
        return self._pool((0, None), lambda: [v for v in views if v.state == RingState.DRAINING])

    def _pool(
        self, key: tuple[int | None, str | None], rings: Callable[[], list[RingView]]
    ) -> Pool:
        if key not in self._pools:
            self._pools[key] = Pool(rings(), self._random.getrandbits(30))
        return self._pools[key]


def _retired(number: int) -> ApiError:
    return ApiError("generation_retired", f"generation {number} is no longer served")


def _no_such_model(model: str | None, names: list[str]) -> ApiError:
    message = f"the model {model!r} is not served here; ask for {' or '.join(map(repr, names))}"
    return ApiError("model_not_found", message, param="model")
