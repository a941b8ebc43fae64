"""Says when a request has waited too long, and with which error it then ends.

- A request is stalled only if neither its head nor a recovery shows progress. A recovery has a
  limit of its own, so a stage that crashes at every start cannot hold a stream for ever.
- No request stands still for longer than the longest silence. Only a token counts against that, or
  work of which there is only so much: its own rows, and those of sessions that are due before it.
"""

import math

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings
from ringserve.gateway.states import State


class Deadlines:
    """The limits that hold for one model at one moment."""

    def __init__(self, now: float, rings: Rings, model: str) -> None:
        self._now = now
        self._rings = rings
        self._model = model
        self._limits = rings.limits(model)
        generations = rings.of(model) or rings.generations.values()
        self._longest_s = max(map(_longest_silence_s, generations), default=math.inf)
        self.is_swapping = rings.drain_left_s(model) > 0

    def passed(self, request: Request) -> ApiError | None:
        """The error of a request whose time is up, other than by a stall of its ring."""
        draft = request.draft
        idle_s = self._idle_s(request)
        still_s = self._now - max(request.token_at, request.advanced_at)
        if still_s > self._longest_s and request.state is not State.FINISHED:
            error = ApiError("stalled", f"no ring gave a token for {self._longest_s:.0f} s")
            return error if draft else self._no_ring(request)
        if draft is None and request.state is State.TOKENIZING:
            if idle_s > self._limits.stall_s:
                text = "the gateway is too busy to tokenize this prompt; try again later"
                return ApiError("overloaded", text)
        elif draft is None and request.state is not State.LOOKING_UP:
            is_patient = request.is_flex and request.fixed in (None, *self._rings.generations)
            # A stream that its head no longer holds waits as long as one that was never cut.
            is_under_way = bool(request.arrival.position and request.session)
            most_s = max(self._limits.queue_s, self._limits.stall_s * is_under_way)
            if idle_s > most_s and not (is_patient or self.ring_is_coming(request)):
                return self._no_ring(request)
        elif request.question and self._now - request.asked_at > self._limits.queue_s:
            text = "the store cannot bind the Idempotency-Key now; try again, or send none"
            return ApiError("store_unavailable", text)
        return None

    def stall(self, request: Request) -> ApiError | None:
        """The error of a request whose generation has shown no progress for too long."""
        draft = request.draft
        idle_s = self._idle_s(request)
        if draft and not draft.finish and idle_s > _patience_s(self._now, draft.generation):
            text = f"no ring of generation {draft.generation.number} gave a token"
            return ApiError("stalled", f"{text} for {idle_s:.0f} s")
        return None

    def ring_is_coming(self, request: Request) -> bool:
        waited_s = self._idle_s(request)
        for generation in self._rings.generations.values():
            if request.fixed is None:
                suits = generation.is_default and generation.model == self._model
            else:
                suits = request.fixed == generation.number
            is_coming = generation.extends(self._now, self._limits.queue_s)
            if suits and is_coming and waited_s < generation.recovery_s:
                return True
        return False

    def _idle_s(self, request: Request) -> float:
        return self._now - max(request.token_at, request.progress_at)

    def _no_ring(self, request: Request) -> ApiError:
        if request.state is State.NEEDS_HORIZON:
            text = "the ledger cannot say now whether this resend is still known; try again later"
            return ApiError("store_unavailable", text)
        known = self._rings.assignment
        if known and request.arrived_at >= self._rings.lease_until:
            text = "no loader has renewed this gateway's lease, so its weights may be out of date"
            return ApiError("no_ring", f"{text}; try another gateway", retry_after_s=2)
        if known and request.arrival.generation not in (None, *self._rings.generations):
            return ApiError("generation_not_found", f"there is no generation {request.fixed}")
        why = "no ring can answer now" if known else "the gateway has not reached a loader yet"
        return ApiError("no_ring", f"{why}; try again later", retry_after_s=2)


def _longest_silence_s(generation: Generation) -> float:
    """The time that a ring has to come up, and then that within which it gives a token."""
    load = generation.load
    return load.plan.reload.place_s + 2 * load.pin.load_s + generation.limits.silence_s


def _patience_s(now: float, generation: Generation) -> float:
    """How long a request of this generation may see no progress."""
    stall_s = generation.limits.stall_s
    return generation.recovery_s if generation.extends(now, stall_s) else stall_s
