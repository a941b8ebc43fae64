"""Carries each request from a ring's sessions to exactly one answer or one error.

- A token counts only if it comes from the ring that its session was opened on, and is the next one.
  So none is repeated, skipped or taken from another generation, however sessions overlap.
- The first token that leaves fixes the generation. Until then a request may start over on another.
- With an idempotency key nothing leaves until the store has bound the key, and the store's word
  wins over what has been made.
- A request that may still start over does not stall with its ring while another load is on its way.
  If it is flex work, it also starts over as soon as its ring drains.
- A resumed stream is a resend of which nothing leaves until it has reached its client's position.
"""

import math
from functools import cache, partial
from random import Random

from ringserve.backends.answer import Finish
from ringserve.gateway.allowances import Recounts, was_overcounted
from ringserve.gateway.api.errors import ApiError, failed_answer
from ringserve.gateway.api.streams import bad_id
from ringserve.gateway.arrivals import key_reused, make_request
from ringserve.gateway.deadlines import Deadlines
from ringserve.gateway.instructions import Announce, Begin, Instruction, Text
from ringserve.gateway.placing import Placer
from ringserve.gateway.requests import Arrival, Draft, KeyState, Origin, Request
from ringserve.gateway.resuming import catches_up, follows_loss
from ringserve.gateway.rings import Rings, RingView
from ringserve.gateway.roster import usage_of
from ringserve.gateway.routing import Router
from ringserve.gateway.states import WAITING, State
from ringserve.gateway.tally import Tally
from ringserve.protocol.control import Bound
from ringserve.protocol.fence import admits
from ringserve.protocol.sessions import (
    RETURN_S,
    Ended,
    Held,
    Progress,
    Recount,
    Tokens,
    transcribed,
)
from ringserve.protocol.usage import NEVER, Delivery

MAX_REFUSALS = 3
"""The client hears of this many refusals by heads, or of one that comes after `limits.queue_s`."""
ANNOUNCE_S = 40.0
"""A stream with no token yet gets its status line after this long. Proxies give up at 50 or 60 s.
Until then a refusal can be a real HTTP error."""
MAX_REREADS = 3
"""After more losses with no token between them, reading the same rows again is no advance."""
SOUND_S = 60.0
"""Flex work may wait through many losses, so they are forgiven it after this long with none."""
KEYED_STAY_S = 60.0
"""Keyed flex work with no token stays this long in a drain, where another gateway may answer it."""
REFUSALS = {
    "overloaded": "every ring that could take this request is too busy; try again later",
    "draining": "the ring is being drained, and this gateway has not heard of it; "
    "try another gateway",
    "rolled_back": "these weights were rolled back, and this gateway has not heard; "
    "try another gateway",
}
"""What a client is told for each of a head's reasons."""


class Answers:
    def __init__(
        self, rings: Rings, router: Router, tally: Tally, random: Random, out: list[Instruction]
    ) -> None:
        self._rings = rings
        self._router = router
        self._tally = tally
        self._random = random
        self._out = out
        self.placer = Placer(rings, router, tally, random, out)
        self._roster = self.placer.roster
        self.requests, self.waiting = self._roster.requests, self._roster.waiting
        self._recounts = Recounts(rings, out)

    def arrive(self, now: float, arrival: Arrival) -> None:
        request, refusal = make_request(now, arrival, self._random)
        self.requests[arrival.client] = request
        arrival.account.enter(request.arrived_at, "recovery" if arrival.position else "waiting")
        if follows_loss(now, self._rings, request):
            request.spare_refusal()
            request.lost_ring = True
        if refusal:
            self._roster.fail(request, refusal)
        else:
            self.placer.place(now, request)

    def hang_up(self, now: float, client: int) -> None:
        if request := self.requests.get(client):
            generation = request.draft.generation.number if request.draft else 0
            if not request.is_flex:
                self._tally.hung_up(now, self._router.model_of(request), generation)
            self._roster.close(request, "cancelled")

    def tokens(self, now: float, message: Tokens) -> None:
        sessions = self._roster.sessions
        ring_id = message.ring
        tally = self._tally.of_model(self._rings.generations[ring_id.generation].model)
        made = self._tally.recent.made
        behind: dict[Request, None] = {}
        for session, index, token, text, finish in message.tokens:
            request = sessions.get(session)
            if request is None:
                continue
            ring = request.ring
            draft = request.draft
            # Safeguard: equality, for a token
            if ring is None or draft is None or not admits(ring.id, ring_id):
                self._tally.stale_messages += 1
                continue
            if finish == Finish.FAILED:
                self._roster.fail(request, failed_answer(text.decode(errors="replace")))
                continue
            # Safeguard: no token is repeated
            # Safeguard: no token is skipped
            if index != len(draft.tokens):
                if index > len(draft.tokens):
                    self.placer.replay(now, request, ring)
                continue
            if not index and (refusal := self.placer.check_rights(request)):
                self._roster.fail(request, refusal)
                continue
            position = request.arrival.position
            is_known = position is not None and index < position.end
            if is_known:
                behind[request], draft.known_at = None, now
            elif not request.is_decoding:
                request.note_decode(now, message.prefill_s.get(session, 0))
            is_counted = not (is_known or request.arrival.ask.flex)
            if not index:
                request.note_first_token(now, draft, message)
                self._tally.first_token(now, request, draft)
            elif is_counted and not draft.prompt.several:
                tally.token_gap_s.observe(now - request.token_at)
            if index >= draft.uncounted and not is_known:
                made[request.who] += 1
                tally.generation_tokens += is_counted
                if is_counted and draft.prompt.several:
                    tally.time_choice(now, draft, text[0])
            draft.tokens.append(token)
            if draft.transcript is not None:
                draft.transcript += transcribed(token, text)
            if draft.copy:
                draft.copy.add(transcribed(token, text))
            request.token_at = now
            released = draft.text.add(text, finish)
            if draft.flowing and not finish:
                if released:
                    client, notes = request.arrival.client, draft.text.take_notes()
                    copy = draft.copy.comment() if draft.copy else b""
                    self._out.append(Text(client, released, index + 1, 0, notes, (), copy))
                continue
            if index < draft.scores:
                continue  # An echo leaves with its choice's first token.
            draft.unsent.append(released)
            if finish:
                draft.finish = finish
                request.arrival.account.enter(now, "sending")
                self._roster.move(request, State.FINISHED)
                self._router.turn_ended(now, request, draft)
                self._roster.detach(request)
            if catches_up(request, draft) if is_known else finish or request.arrival.ask.stream:
                self._release(now, request, draft)
            elif finish:
                self._roster.fail(request, bad_id("lies beyond the end of the answer"))
        for request in behind:
            self._skip_ahead(now, request)

    def _skip_ahead(self, now: float, request: Request) -> None:
        """Take a resumed stream's next tokens from a copy, and replay from their end.

        This waits for a ring's first token, so a copy gets no request past admission.
        """
        ring, draft = request.ring, request.draft
        if ring and draft and (transcript := request.take_copy(draft)):
            self.tokens(now, Held(ring.id, request.session, transcript, 0, 0).as_tokens())
            # If the replay had to wait, the request would go back to this session and its pace.
            self._roster.interrupt(request, cancel=True)
            request.note_break(now)
            request.cached_on = ring
            self.placer.place(now, request)

    def progress(self, now: float, message: Progress) -> None:
        advancing = set(message.advancing)
        for session in message.sessions:
            request = self._roster.sessions.get(session)
            if request and request.ring and admits(request.ring.id, message.ring):
                request.note_progress(now)
                if session in message.prefill_s:
                    request.note_prefill(now - message.prefill_s[session])
                made, losses = request.losses
                is_sound = request.is_flex and now > request.broken_at + SOUND_S
                is_rereading = losses > MAX_REREADS and made == request.made and not is_sound
                if session in advancing and not is_rereading:
                    request.advanced_at = now

    def ended(self, now: float, message: Ended) -> None:
        request = self._roster.sessions.get(message.session)
        if not (request and self._recounts.holds_back(now, request, message)):
            self._take_end(now, message)

    def recounted(self, now: float, reply: Recount | None = None) -> None:
        for refusal in self._recounts.release(now, reply):
            self._take_end(now, refusal)

    def _take_end(self, now: float, message: Ended) -> None:
        request = self._roster.sessions.get(message.session)
        if not (request and request.ring and admits(request.ring.id, message.ring)):
            return
        ring = request.ring
        if message.keeps_place or ring is request.kept_on:
            request.kept_on = ring if message.keeps_place else None
        if message.reason == "taken_over":  # No head may refuse a replay, so it gets none.
            self._roster.fail(
                request, ApiError("stream_resumed", "a resend has taken this stream over")
            )
            return
        if message.reason == "lost":
            self._roster.interrupt(request, cancel=False)
        else:
            request.note_refusal()
            self._roster.detach(request)
        if message.reason == "not_held":
            request.heads_copy = message.transcript
            self._roster.start_over(request)
            self.placer.place(now, request)
        elif message.reason == "too_large":
            text = "the prompt and its answer can never fit in the ring's cache"
            self._roster.fail(request, ApiError("context_length_exceeded", message.why or text))
        elif message.reason == "lost" or request.made:
            self.placer.replay(now, request, ring)
        else:
            self._refused(now, request, ring, message)

    def _refused(self, now: float, request: Request, ring: RingView, message: Ended) -> None:
        """Try another ring, or pass the head's refusal on to the client."""
        if message.reason == "rolled_back":
            ring.rejected = True
        elif message.reason == "draining" and (known := self._rings.assignment):
            ring.shut_at = known.sequence  # That says nothing of how busy the others are.
        elif was_overcounted(now, self._rings, ring, request):
            self.placer.place(now, request)
            return
        else:
            request.refusals += 1
        request.avoid[ring.id] = now + max(1, message.retry_after_s)
        if (request.is_flex or request.kept_on) and message.reason == "overloaded":
            request.await_room(now)
            self.placer.place(now, request)
            return
        text = message.why or REFUSALS[message.reason]
        # Clients that were refused together must not all come back together.
        least_s = max(1, math.ceil(message.retry_after_s))
        retry_after_s = self._random.randint(least_s, 2 * least_s + 1)
        refusal = ApiError("overloaded", text, retry_after_s=retry_after_s)
        is_late = now - request.offered_at >= ring.generation.limits.queue_s
        # A tenant that is at its own limit on some rings may still have room on any other.
        rings = len(ring.generation.rings) if request.grant.share.is_limited else 0
        if request.is_flex and request.fixed is None:
            self.placer.place(now, request)
        elif is_late or request.refusals >= max(MAX_REFUSALS, rings):
            self._roster.fail(request, refusal)
        elif message.reason == "draining" and now < request.offered_at + RETURN_S:
            self.placer.place(now, request)  # The news of the drain, and of a new ring, is due.
        else:
            self.placer.place(now, request, refusal)

    def bound(self, now: float, message: Bound) -> None:
        request = self._roster.questions.answered(message.question)
        if request is None:
            return
        if message.refusal:
            text = f"{message.refusal}; try again later, or send no Idempotency-Key"
            self._roster.fail(request, ApiError("store_unavailable", text))
            return
        request.key_state = KeyState.FREE
        if not message.generation:
            if self._take_name(request, request.input_hash, message.born):
                request.progress_at = now
                self.placer.place(now, request)
            return
        is_same = request.is_body_of(message.input_hash, message.born)
        if not is_same or request.arrival.generation not in (None, message.generation):
            self._roster.fail(request, key_reused())
            return
        if not self._take_name(request, message.input_hash, message.born):
            return
        request.key_state = KeyState.BOUND
        request.fixed = message.generation
        request.origin = Origin(message.load_id, message.at)
        request.cached = message.cached
        request.token_at = now
        if request.draft is None:
            self.placer.place(now, request)
            return
        load = request.draft.generation.load
        if message.generation == load.generation and request.origin.matches(load):
            self._release(now, request, request.draft)
        else:
            self._roster.conclude(request, "unknown")
            request.draft = None
            self.placer.place(now, request)

    def _take_name(self, request: Request, input_hash: bytes, born: int) -> bool:
        """Give the request the id that its key has in the store. False if it has been refused."""
        if (input_hash, born) == (request.input_hash, request.born):
            return True
        if request.has_tokenizer_job:  # That prompt has the seed of the old id.
            text = "another gateway has just bound this key; send the request again"
            self._roster.fail(request, ApiError("store_unavailable", text))
            return False
        self._roster.start_over(request)
        request.rename(input_hash, born)
        return True

    def expire(self, now: float) -> None:
        """End the requests that have waited too long."""
        deadlines_of = cache(partial(Deadlines, now, self._rings))
        for request in list(self.requests.values()):
            draft = request.draft
            deadlines = deadlines_of(self._router.model_of(request))
            has_no_ring = not draft and request.state is not State.TOKENIZING
            if deadlines.is_swapping and has_no_ring and request.fixed is None:
                request.progress_at = now  # The drain brings its ring nearer.
            if now - request.arrived_at > ANNOUNCE_S and not (draft and draft.flowing):
                self._announce(request)
            if error := self.placer.check_rights(request) or deadlines.passed(request):
                self._roster.fail(request, error)
            elif error := deadlines.stall(request):
                may_leave = request.fixed is None and request.state in WAITING
                if may_leave and (request.is_flex or deadlines.ring_is_coming(request)):
                    self._start_over(now, request)
                elif not request.is_flex:  # That has until the longest silence, begun or not.
                    self._roster.fail(request, error)
            elif request.is_flex and _leaves_drain(now, request, self._router):
                request.has_restarted |= request.has_started
                if request.must_bind:  # Another gateway may have bound its key meanwhile.
                    request.key_state = KeyState.UNKNOWN
                self._start_over(now, request)
            elif self.placer.must_take_back(now, request):
                self._roster.start_over(request)
                request.held = True
                self._roster.move(request, State.NEEDS_RING)  # A tick sends it again.

    def _start_over(self, now: float, request: Request) -> None:
        """Its session or its tokens would keep the old ring's drain open."""
        self._roster.start_over(request)
        request.held = True  # It was accepted, so the backlog may not refuse it.
        self.placer.place(now, request)

    def running(self) -> dict[int, Delivery]:
        """What has been passed on so far, for each client whose request a ring has been given."""
        running = {}
        for client, request in self.requests.items():
            if (draft := request.draft) and (request.attempts or draft.listed):
                draft.listed = True
                running[client] = request.delivery(draft, "unknown")
        return running

    def horizon_limit(self) -> float:
        """The latest horizon that this gateway may confirm."""
        return min((each.holds_horizon_at for each in self.requests.values()), default=NEVER)

    def deliveries(self) -> list[Delivery]:
        return list(self.running().values())

    def _announce(self, request: Request) -> None:
        if request.announced or not (request.arrival.ask.stream or request.is_flex):
            return
        request.announced = True
        name, label = None, ""
        if request.ring and request.ring.healthy and not (request.must_bind or request.is_flex):
            load = request.ring.generation.load
            request.fixed, name = load.generation, request.completion_id(load)
            request.is_named, label = True, load.label
        self._out.append(Announce(request.arrival.client, name, label))

    def _release(self, now: float, request: Request, draft: Draft) -> None:
        # Safeguard: nothing leaves until the key is bound
        if request.must_bind:
            if not request.question:
                self._roster.questions.ask(now, request, draft.generation.load)
            return
        client = request.arrival.client
        load = draft.generation.load
        if not draft.flowing:
            draft.flowing = True
            cached = request.settle_cached(draft)
            draft.completion_id = str(name := request.completion_id(load))
            # Safeguard: the first token fixes the generation
            request.fixed = load.generation
            heading = draft.prompt.heading(name, load.plan.name, cached, draft.tokens)
            if not draft.finish:
                self._out.append(usage_of(request, draft, "unknown", is_last=False))
            self._out.append(Begin(client, heading, draft.known, load.label))
        made = len(draft.tokens)
        notes = draft.text.take_notes()
        if draft.finish:
            self._tally.completed(now, request, draft)
            self._roster.close(request, "completed")
        by_token = () if request.arrival.ask.stream else tuple(draft.unsent)
        self._out.append(Text(client, "".join(draft.unsent), made, draft.finish, notes, by_token))
        draft.unsent.clear()


def _leaves_drain(now: float, request: Request, router: Router) -> bool:
    """Whether flex work starts again elsewhere. With a key, another gateway may be answering it."""
    ring = request.ring
    if not ring or request.fixed is not None:
        return False
    generation = ring.generation
    if generation.is_canary:
        is_taken = router.canaries.of(generation.model) is generation
        is_rejected = not (is_taken and router.canaries.takes(generation, request))
    else:
        is_rejected = generation.rolled_back and ring.leaving
    if is_rejected and not request.made:
        return True
    if not ring.leaving:
        return False
    # But a queue of them must keep no model down, and no drain open long.
    if request.arrival.key or request.has_restarted:
        # A long prompt that started again at every load might never be read to its end.
        is_early = request.has_restarted or now < ring.draining_since + KEYED_STAY_S
        may_stay = is_early and generation.ending and router.can_answer(generation.model)
        return not (request.made or may_stay)
    return not request.made or generation.ending
