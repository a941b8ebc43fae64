"""Finds the ring for each session, or says that the request must wait.

- A request that is tied to a generation, by a header, a key or a token, gets only that one. Any
  other gets the newest generation of its model that serves, or that model's canary.
- Once a rollback serves, no new request or resend gets an older generation of that model.
- A broken ring is often back within seconds, with its cache. So its requests stay for up to
  `HOLD_S` while there is word that it is coming back. Otherwise they all leave at once.

`balance` chooses among equal rings, `canaries` says what a canary takes, and `draining` says what
an old generation still takes.
"""

from collections.abc import Callable, Iterable
from random import Random

from ringserve.backends.interface import Tokenizer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.balance import Home, Homes, Pool, best
from ringserve.gateway.canaries import Canaries
from ringserve.gateway.draining import Drains, has_lingered
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Draft, Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

HOLD_S = 1.5


class Router:
    """Keeps its pools of rings from one `reset` to the next."""

    def __init__(self, rings: Rings, random: Random, conversations: int) -> None:
        self._rings = rings
        self._random = random
        self._pools: dict[int | str | None, Pool] = {}
        """By generation, by model, and under None those that drain."""
        self._drains = Drains(rings)
        self.homes = Homes(conversations)
        self.canaries = Canaries(rings, random, conversations)

    def reset(self) -> None:
        """Call whenever a ring's state or health has changed."""
        self._pools.clear()

    def model_of(self, request: Request) -> str:
        return self._rings.model_for(request.arrival.ask.model, request.grant.allows, request.fixed)

    def can_answer(self, model: str) -> bool:
        return model in self._rings.names and bool(self._main_pool(model).rings)

    def is_open(self, model: str) -> bool:
        """Whether some ring takes the model's new requests, if only those that fit in its drain."""
        known = self._rings.assignment
        newest = (ring for ring in self._draining(model) if not ring.generation.superseded)
        draining = filter(self._drains.is_open, newest)
        # A head may have closed before this gateway was told.
        return model in self._rings.names and not all(
            ring.rejected or (known and ring.shut_at == known.sequence and ring.report.closed)
            for ring in self._main_pool(model).rings or draining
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

    def turn_ended(self, now: float, request: Request, draft: Draft) -> None:
        if request.is_flex:
            return
        # An answer's last token has not been run, so the cache lacks its row.
        self.homes.note(request.conversation.key, draft.last_ring.id, request.rows - 1)
        own = draft.generation
        if request.conversation.earlier_rows:
            own.answer_lengths.note(draft.mean_length, request.arrival.ask.max_tokens)

    def needed(self, waiting: Iterable[Request]) -> tuple[RingId, ...]:
        """The leaving rings that some request runs on or waits for."""
        # A placement that a head has called retired stands for the next, until that is assigned.
        views = [view for each in self._rings.generations.values() for view in each.rings]
        leaving = [view for view in views if view.leaving]
        tied = [request for request in waiting if request.wanted] if leaving else []
        # An outgoing placement's answers need the next one if it breaks.
        in_use = {view.id.unplaced for view in views if view.sessions}

        def is_needed(ring: RingView) -> bool:
            if ring.outgoing:
                return bool(ring.sessions)
            own = [request for request in tied if request.wanted == ring.id.generation]
            if ring.closed:
                own = [request for request in own if request.made]
            elif not self._has_successor(ring):  # A resend must not prolong an outage.
                own = [request for request in own if request.is_placed]
            return bool(own) or ring.id.unplaced in in_use

        return tuple(view.id for view in leaving if is_needed(view))

    def tokenizer_for(
        self, model: str | None, number: int | None, grant: Grant
    ) -> tuple[Generation, Tokenizer]:
        """The generation that would answer a new chat, whether or not its rings are up."""
        generations = self._rings.generations
        if number is None:
            model = self._rings.model_for(model, grant.allows)
            if self._rings.names and model not in self._rings.names:
                raise _no_such_model(model, self._rings.names, grant)
            serving = [
                each
                for each in self._rings.of(model)
                if not each.is_canary and any(r.state == RingState.SERVING for r in each.rings)
            ]
            # In a swap no ring serves, and chats wait for the newest generation.
            serving = serving or [g for g in self._rings.of(model) if g.is_default and g.tokenizer]
        elif number in generations:
            serving = [generations[number]]
            if not generations[number].is_named(model):
                raise _no_such_model(model, [generations[number].model], grant)
        elif self._rings.tombstones.covers_generation(number):
            raise _retired(number)
        else:
            raise ApiError("generation_not_found", f"there is no generation {number}")
        if not serving or serving[-1].tokenizer is None:
            raise ApiError("no_ring", "no model's tokenizer is loaded", retry_after_s=5)
        return serving[-1], serving[-1].tokenizer

    def _has_successor(self, ring: RingView) -> bool:
        return any(self.can_answer(each.model) for each in self._rings.peers(ring.generation))

    def _any_ring(self, now: float, request: Request) -> RingView | None:
        if request.fixed is not None:
            return self._fixed_ring(now, request, request.fixed)
        draft = request.draft
        if draft and draft.tokens and (ring := self._within(now, request, draft.generation)):
            return ring
        pool = self._pool_for(request)
        if not (pool.rings or request.is_flex):
            draining = self._draining(self.model_of(request))
            home = self._home_of_turn(request)
            own = home and home.ring
            draining = [v for v in draining if v.id == own or not v.generation.superseded]
            fitting = (each for each in draining if self._drains.fits_in_drain(now, request, each))
            return best(now, request, fitting)
        if draft or request.is_flex:
            return best(now, request, pool.rings)
        ring, request.away_from_cache = pool.pick(request.conversation, self.homes)
        if old := self._draining_home(now, request, ring):
            request.away_from_cache = ""
        return old or ring

    def _home_of_turn(self, request: Request) -> Home | None:
        conversation = request.conversation
        is_turn = conversation.earlier_rows and self.canaries.was_written(conversation.last_answer)
        return self.homes.of(conversation) if is_turn else None

    def _draining_home(self, now: float, request: Request, new: RingView) -> RingView | None:
        known = self._home_of_turn(request)
        old = self._rings.views.get(known.ring) if known else None
        if known and old and old.generation.model == new.generation.model:
            return old if self._drains.keeps_turn(now, request, known, old, new) else None
        return None

    def _fixed_ring(self, now: float, request: Request, number: int) -> RingView | None:
        generation = self._fixed_generation(request, number)
        ring = self._within(now, request, generation) if generation else None
        if request.draft or not generation:
            return ring
        if ring and not self._has_successor(ring) and self._drains.delays_swap(now, request, ring):
            if generation.ending:
                raise _retired(number)
            return None  # Another ring of its generation is to come.
        if ring and not self._drains.takes_resend(now, request, ring):
            raise _retired(number)
        if not ring and has_lingered(now, generation):
            raise _retired(number)
        return ring

    def _fixed_generation(self, request: Request, number: int) -> Generation | None:
        generation = self._rings.generations.get(number)
        if request.draft and request.draft.generation.number == number:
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
        if generation is None or (generation.closed and is_new):
            raise _retired(number)
        is_rejected = generation.rejected or any(
            ring.rejected and ring.id in request.avoid for ring in generation.rings
        )
        if (is_rejected or generation.ended) and not request.made:
            raise _retired(number)  # Only an answer that is under way here goes on.
        if not generation.is_named(request.arrival.ask.model):
            raise _no_such_model(request.arrival.ask.model, [generation.model], request.grant)
        return generation

    def _within(self, now: float, request: Request, generation: Generation) -> RingView | None:
        if not self._rings.holds(generation):
            return None
        pool = self._generation_pool(generation)
        kept = request.kept_on
        if kept and kept in pool.rings and not (request.made or request.avoids(now, kept)):
            return kept
        if pool.rings and not (request.draft or request.is_flex):
            picked, request.away_from_cache = pool.pick(request.conversation, self.homes)
            return picked
        ring = best(now, request, pool.rings)
        if ring is None and request.begun:
            leaving = [each for each in generation.rings if each.usable and each.leaving]
            return best(now, request, (r for r in leaving if request.made or not r.closed))
        return ring

    def _pool_for(self, request: Request) -> Pool:
        model = self.model_of(request)
        names = self._rings.names
        canary = self.canaries.of(model)
        if canary and self.canaries.takes(canary, request):
            pool = self._generation_pool(canary)
            if pool.rings:
                return pool
        if model in names:
            return self._main_pool(model)
        if self._rings.is_behind and (self._rings.of(model) or not names):
            return Pool([], self._random)  # The next assignment may name a successor.
        if not names:
            raise ApiError("no_ring", "no model is loaded", retry_after_s=5)
        raise _no_such_model(model, names, request.grant)

    def _main_pool(self, model: str) -> Pool:
        def rings() -> list[RingView]:
            found: list[RingView] = []
            for generation in reversed(self._rings.of(model)):
                if generation.is_default:
                    found += self._generation_pool(generation).rings
                    # Older generations share the load only while the rollout is part way.
                    if found and generation.whole:
                        break
            return found

        return self._pool(model, rings)

    def _generation_pool(self, generation: Generation) -> Pool:
        return self._pool(
            generation.number,
            lambda: [ring for ring in generation.rings if ring.usable and not ring.leaving],
        )

    def _draining(self, model: str) -> list[RingView]:
        views = self._rings.views.values()
        pool = self._pool(None, lambda: [v for v in views if v.state == RingState.DRAINING])
        return [ring for ring in pool.rings if ring.generation.model == model]

    def _pool(self, key: int | str | None, rings: Callable[[], list[RingView]]) -> Pool:
        if key not in self._pools:
            self._pools[key] = Pool(rings(), self._random)
        return self._pools[key]


def _retired(number: int) -> ApiError:
    return ApiError("generation_retired", f"generation {number} is no longer served")


def _no_such_model(model: str | None, names: list[str], grant: Grant) -> ApiError:
    allowed = " or ".join(repr(name) for name in names if grant.allows(name))
    if not (allowed or model):
        return ApiError("permission_denied", "this key may use no model that is served here")
    message = f"the model {model!r} is not served here" + bool(allowed) * f"; ask for {allowed}"
    return ApiError("model_not_found", message, param="model")
