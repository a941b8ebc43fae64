"""Carries each request from a ring's sessions to exactly one answer or one error.

- A token counts only if it comes from the ring that its session was opened on, and is the next one.
  So none is repeated, skipped or taken from another generation, however sessions overlap.
- The first token that leaves fixes the generation. Until then a request may start over on another.
- With an idempotency key nothing leaves until the store has bound the key, and the store's word
  wins over what has been made. The key is first looked up, so that a resend runs no row elsewhere.
- A session on a broken ring is given up only once another ring takes the request, so that a pause
  costs no replay where there is nowhere else to go. If the broken ring is back before the other
  has given a token, the request returns to its cache there.
- A request that may still start over does not stall with its ring while another load is on its way.
- A resumed stream is a resend of which nothing leaves until it has reached its client's position.
"""

import math
from functools import cache, partial
from random import Random

from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.allowances import Recounts, held_elsewhere, was_overcounted
from ringserve.gateway.api.errors import ApiError, failed_answer
from ringserve.gateway.api.prompt import Prompt, check_size, prepare
from ringserve.gateway.api.streams import bad_id
from ringserve.gateway.arrivals import key_reused, make_request
from ringserve.gateway.backlog import Backlog
from ringserve.gateway.births import Births
from ringserve.gateway.deadlines import Deadlines
from ringserve.gateway.instructions import (
    Announce,
    Begin,
    Fail,
    Instruction,
    Passed,
    Placed,
    Text,
    ToHead,
    Tokenize,
)
from ringserve.gateway.pacing import Pacing
from ringserve.gateway.questions import Questions
from ringserve.gateway.releases import Releases
from ringserve.gateway.requests import Arrival, Awaits, Draft, KeyState, Origin, Request, opening
from ringserve.gateway.resuming import catches_up, follows_loss, holder, mark_of
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.gateway.tally import Tally
from ringserve.head import closing
from ringserve.protocol.control import Bound
from ringserve.protocol.fence import admits
from ringserve.protocol.sessions import (
    Cancel,
    Ended,
    Progress,
    Reading,
    Recount,
    Resume,
    Tokens,
    transcribed,
)
from ringserve.protocol.usage import Delivery, Result

INLINE_SIZE = 16_384
"""A prompt of more characters is tokenized away from the streams."""
MESSAGE_SIZE = 64
"""A chat template makes each message cost about as much as this many characters more."""
MAX_REFUSALS = 3
"""The client hears of this many refusals by heads, or of one that comes after `limits.queue_s`."""
INLINE_BURST = 8 * INLINE_SIZE
"""So is all beyond this many characters, when a ring comes up for many requests at once."""
ANNOUNCE_S = 40.0
"""A stream with no token yet gets its status line after this long. Proxies give up at 50 or 60 s.
Until then a refusal can be a real HTTP error."""
MAX_REREADS = 3
"""After more losses with no token between them, reading the same rows again is no advance."""


class Answers:
    """All of a gateway's requests."""

    def __init__(
        self, rings: Rings, router: Router, tally: Tally, random: Random, out: list[Instruction]
    ) -> None:
        self._rings = rings
        self._router = router
        self._tally = tally
        self._random = random
        self._out = out
        self.requests: dict[int, Request] = {}
        self.waiting: dict[int, Request] = {}
        """Those with no session, or with one on a broken ring."""
        self.emptied = False
        """Set when a leaving ring may have seen its last session."""
        self.births = Births()
        self._sessions: dict[int, Request] = {}
        self.questions = Questions(self.births, random, out)
        self._backlog = Backlog(rings)
        self._releases = Releases()
        self._recounts = Recounts(rings, out)
        self._inline_left = math.inf
        self.pacing = Pacing(out)

    def arrive(self, now: float, arrival: Arrival) -> None:
        request, refusal = make_request(now, arrival, self._random)
        self.requests[arrival.client] = request
        arrival.account.enter(request.arrived_at, "recovery" if arrival.position else "waiting")
        if follows_loss(now, self._rings, request):
            request.spare_refusal()
        if refusal:
            self.fail(request, refusal)
        else:
            self._place(now, request)

    def hang_up(self, now: float, client: int) -> None:
        if request := self.requests.get(client):
            generation = request.draft.generation.number if request.draft else 0
            self._tally.hung_up(now, self._router.model_of(request), generation)
            self._close(request, "cancelled")

    def tokenized(self, now: float, client: int, load_id: int, result: Prompt | ApiError) -> None:
        if request := self.requests.get(client):
            request.awaits = Awaits.RING
            if isinstance(result, Prompt):
                request.prompts[load_id] = result
            if client not in self.waiting or (request.ring and request.ring.healthy):
                return  # Its own ring has come back meanwhile.
            if isinstance(result, Prompt):
                self._place(now, request)
            else:
                self.fail(request, result)

    def tokens(self, now: float, message: Tokens) -> None:
        sessions = self._sessions
        ring_id = message.ring
        tally = self._tally.of_model(self._rings.generations[ring_id.generation].model)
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
                self.fail(request, failed_answer(text.decode(errors="replace")))
                continue
            # Safeguard: no token is repeated
            # Safeguard: no token is skipped
            if index != len(draft.tokens):
                if index > len(draft.tokens):
                    self._replay(now, request, ring)
                continue
            position = request.arrival.position
            is_known = position is not None and index < position.end
            if not (request.is_decoding or is_known):
                request.note_decode(now, message.prefill_s.get(session, 0))
            if not index:
                request.note_first_token(now, draft, message)
                self._tally.first_token(now, request, draft)
            elif not is_known and not draft.prompt.several:
                tally.token_gap_s.observe(now - request.token_at)
            tally.generation_tokens += not is_known and index >= draft.uncounted
            draft.tokens.append(token)
            if draft.transcript is not None:
                draft.transcript += transcribed(token, text)
            request.token_at = now
            released = draft.text.add(text, finish)
            if draft.flowing and not finish:
                if released:
                    notes = draft.text.take_notes()
                    self._out.append(Text(request.arrival.client, released, index + 1, 0, notes))
                continue
            if index < draft.scores:
                continue  # An echo leaves with its choice's first token.
            draft.unsent.append(released)
            if finish:
                draft.finish = finish
                request.arrival.account.enter(now, "sending")
                self.waiting.pop(request.arrival.client, None)
                self._router.turn_ended(now, request, draft)
                self._detach(request)
            if catches_up(request, draft) if is_known else finish or request.arrival.ask.stream:
                self._release(now, request, draft)
            elif finish:
                self.fail(request, bad_id("lies beyond the end of the answer"))

    def reading(self, message: Reading) -> None:
        for session, *span in message.spans:
            if (request := self._sessions.get(session)) and request.draft:
                request.draft.note_read(message.ring, *span)

    def progress(self, now: float, message: Progress) -> None:
        advancing = set(message.advancing)
        for session in message.sessions:
            request = self._sessions.get(session)
            if request and request.ring and admits(request.ring.id, message.ring):
                request.progress_at = now
                if session in message.prefill_s:
                    request.note_prefill(now - message.prefill_s[session])
                made, losses = request.losses
                if session in advancing and (losses <= MAX_REREADS or made != request.made):
                    request.advanced_at = now

    def ended(self, now: float, message: Ended) -> None:
        request = self._sessions.get(message.session)
        if not (request and self._recounts.holds_back(now, request, message)):
            self._take_end(now, message)

    def recounted(self, now: float, reply: Recount | None = None) -> None:
        for refusal in self._recounts.release(now, reply):
            self._take_end(now, refusal)

    def _take_end(self, now: float, message: Ended) -> None:
        request = self._sessions.get(message.session)
        if not (request and request.ring and admits(request.ring.id, message.ring)):
            return
        ring = request.ring
        if message.reason == "taken_over":  # No head may refuse a replay, so it gets none.
            self.fail(request, ApiError("stream_resumed", "a resend has taken this stream over"))
            return
        if message.reason == "lost":
            self._interrupt(request, cancel=False)
        else:
            request.attempts -= 1
            self._detach(request)
        if message.reason == "not_held":
            self._start_over(request)
            self._place(now, request)
        elif message.reason == "too_large":
            text = "the prompt and its answer can never fit in the ring's cache"
            self.fail(request, ApiError("context_length_exceeded", message.why or text))
        elif message.reason == "lost" or request.made:
            self._replay(now, request, ring)
        elif not message.why and was_overcounted(now, self._rings, ring, request):
            self._place(now, request)
        else:
            request.avoid[message.ring] = now + max(1, message.retry_after_s)
            text = "every ring that could take this request is too busy; try again later"
            refusal = ApiError(
                "overloaded", message.why or text, retry_after_s=message.retry_after_s
            )
            if message.why == closing.WHY and (known := self._rings.assignment):
                ring.shut_at = known.sequence  # That says nothing of how busy the others are.
            elif message.why == closing.ROLLED_BACK:
                ring.rejected = True
            else:
                request.refusals += 1
            is_late = now - request.offered_at >= ring.generation.limits.queue_s
            # A tenant that is at its own limit on some rings may still have room on any other.
            share = request.arrival.share
            rings = len(ring.generation.rings) if share.sessions or share.cache_rows else 0
            if is_late or request.refusals >= max(MAX_REFUSALS, rings):
                self.fail(request, refusal)
            else:
                self._place(now, request, refusal)

    def bound(self, now: float, message: Bound) -> None:
        request = self.questions.answered(message.question)
        if request is None:
            return
        request.looking = None
        request.key_state = KeyState.FREE
        if not message.generation:
            if self._take_name(request, request.input_hash, message.born):
                request.progress_at = now
                self._place(now, request)
            return
        is_same = request.is_body_of(message.input_hash, message.born)
        if not is_same or request.arrival.generation not in (None, message.generation):
            self.fail(request, key_reused())
            return
        if not self._take_name(request, message.input_hash, message.born):
            return
        request.key_state = KeyState.BOUND
        request.fixed = message.generation
        request.origin = Origin(message.load_id, message.at)
        request.cached = message.cached
        request.token_at = now
        if request.draft is None:
            self._place(now, request)
            return
        load = request.draft.generation.load
        if message.generation == load.generation and request.origin.matches(load):
            self._release(now, request, request.draft)
        else:
            self._conclude(request, "unknown")
            request.draft = None
            self._place(now, request)

    def _take_name(self, request: Request, input_hash: bytes, born: int) -> bool:
        """Give the request the id that its key has in the store. False if it has been refused."""
        if (input_hash, born) == (request.input_hash, request.born):
            return True
        if request.tokenizing:  # The prompt that is on its way has the seed of the old id.
            text = "another gateway has just bound this key; send the request again"
            self.fail(request, ApiError("store_unavailable", text))
            return False
        self._start_over(request)
        request.rename(input_hash, born)
        return True

    def strand(self, ring: RingView, *, lost: bool) -> None:
        """Have a broken ring's requests look for another. `lost`: its sessions are gone."""
        for request in list(ring.sessions.values()):
            self.waiting[request.arrival.client] = request
            request.resumed = True
            request.cached_on = ring
            request.note_break(ring.broken_at)
            if lost:
                self._interrupt(request, cancel=True)

    def recall(self, now: float, ring: RingView) -> None:
        """A ring is back. Those that left it and are still waiting for a token return to it."""
        fled, ring.fled = ring.fled, {}
        for client, made in fled.items():
            request = self.requests.get(client)
            away = request and request.ring
            if request and away and away.generation is ring.generation and request.made == made:
                request.cached_on = ring
                self._place(now, request)

    def place_waiting(self, now: float) -> None:
        self._inline_left = INLINE_BURST
        self._releases.recount()
        # Streams that have begun go first, and of those the ones that are cheapest to replay.
        for request in sorted(self.waiting.values(), key=lambda r: (not r.made, r.rows)):
            self._place_again(now, request)
        self._inline_left = math.inf
        self._backlog.recount(self.waiting.values())

    def head_drained(self, now: float, host: str) -> None:
        for client in self.pacing.drained(host):
            if request := self.waiting.get(client):
                self._place_again(now, request)

    def _place_again(self, now: float, request: Request) -> None:
        if request.ring and request.ring.healthy:
            request.cached_on = None
            del self.waiting[request.arrival.client]
        else:
            self._place(now, request)

    def expire(self, now: float) -> None:
        """End the requests that have waited too long."""
        deadlines_of = cache(partial(Deadlines, now, self._rings))
        for request in list(self.requests.values()):
            draft = request.draft
            deadlines = deadlines_of(self._router.model_of(request))
            if (
                deadlines.is_swapping
                and not (draft or request.tokenizing)
                and request.fixed is None
            ):
                request.progress_at = now  # The drain brings its ring nearer.
            if now - request.arrived_at > ANNOUNCE_S and not (draft and draft.flowing):
                self._announce(request)
            if error := deadlines.passed(request):
                self.fail(request, error)
            elif error := deadlines.stall(request):
                may_leave = request.fixed is None and request.arrival.client in self.waiting
                if may_leave and deadlines.ring_is_coming(request):
                    # Its session or its tokens would keep the old ring's drain open.
                    self._start_over(request)
                    request.held = True  # It was accepted, so the backlog may not refuse it.
                    self._place(now, request)
                else:
                    self.fail(request, error)

    def running(self) -> dict[int, Delivery]:
        """What has been passed on so far, for each client whose request a ring has been given."""
        running = {}
        for client, request in self.requests.items():
            if (draft := request.draft) and (request.attempts or draft.listed):
                draft.listed = True
                running[client] = request.delivery(draft, "unknown")
        return running

    def deliveries(self) -> list[Delivery]:
        return list(self.running().values())

    def check_invariants(self) -> None:
        for client, request in self.requests.items():
            ring = request.ring
            draft = request.draft
            if ring:
                assert self._sessions[request.session] is request
                assert request.session in ring.sessions
                assert draft and draft.generation is ring.generation
            elif not (draft and draft.finish):
                assert client in self.waiting, "nothing would ever give this request a session"
            if draft and draft.flowing:
                assert request.fixed == draft.generation.number and not request.must_bind
                assert not request.origin or request.origin.matches(draft.generation.load)
            if draft and draft.finish:
                assert request.question, "a finished answer waits only for its key"
        held = sum(len(view.sessions) for view in self._rings.views.values())
        assert held == len(self._sessions), "a session is on a ring that is gone"
        for request in (*self.waiting.values(), *self._sessions.values()):
            assert self.requests[request.arrival.client] is request
        self.questions.check_invariants()

    def fail(self, request: Request, error: ApiError) -> None:
        draft = request.draft
        generation = draft.generation.number if draft else 0
        self._out.append(Fail(request.arrival.client, error, generation))
        self._close(request, "failed" if draft and draft.flowing else "refused")

    def _announce(self, request: Request) -> None:
        if request.announced or not request.arrival.ask.stream:
            return
        request.announced = True
        name = None
        if request.ring and request.ring.healthy and not request.must_bind:
            load = request.ring.generation.load
            request.fixed, name = load.generation, request.completion_id(load)
            request.is_named = True
        self._out.append(Announce(request.arrival.client, name))

    def _place(self, now: float, request: Request, refusal: ApiError | None = None) -> None:
        """Open a session if some ring will do, and otherwise wait, or give the refusal."""
        self.waiting[request.arrival.client] = request
        if request.tokenizing or request.looking:
            return
        request.awaits = Awaits.RING
        try:
            ring = holder(self._rings, request) or self._router.choose(now, request)
            if refusal and not ring:
                self.fail(request, refusal)
            elif ring and request.key_state is KeyState.UNKNOWN:
                request.looking = ring.generation.load
                self.questions.begin(now, request)
            elif ring and not self.births.admit(request, ring.generation.load):
                return
            elif ring and (prompt := self._prompt(now, request, ring.generation)):
                self._open_if_room(now, request, ring, prompt)
            elif not (ring or request.draft or request.held):
                self._hold(now, request)
            elif not ring and self._is_orphaned(request):
                self._start_over(request)
                request.held = True  # It was accepted, so the backlog may not refuse it.
        except ApiError as error:
            # The traceback would keep the request alive in a cycle.
            self.fail(request, error.with_traceback(None))

    def _open_if_room(self, now: float, request: Request, chosen: RingView, prompt: Prompt) -> None:
        ring = holder(self._rings, request) or self._releases.ring_for(now, request, chosen)
        if ring is None:
            request.awaits, request.progress_at = Awaits.ROOM, now
        elif self.pacing.must_wait(ring.head, request.arrival.client):
            request.awaits = Awaits.LINK
        else:
            request.room_due_at = math.inf
            self._open(now, request, ring, prompt)
            self._releases.count(ring, request)

    def _is_orphaned(self, request: Request) -> bool:
        """Whether heads have told that its draft's rings are all retired, and it may do without."""
        draft = request.draft if request.fixed is None else None
        return bool(self._rings.is_behind and draft and not draft.generation.rings)

    def _hold(self, now: float, request: Request) -> None:
        """Have a request wait for a ring. A key may show that it needs none, or a draining one."""
        generations = self._rings.of(self._router.model_of(request))
        newest = next(reversed(generations or self._rings.generations.values()), None)
        if newest and request.key_state is KeyState.UNKNOWN:
            request.looking = newest.load
            self.questions.begin(now, request)
            return
        self._backlog.join(request)
        request.held = True
        if request.must_bind:  # Another gateway may bind its key while it waits.
            request.key_state = KeyState.UNKNOWN
        request.spare_refusal()

    def _prompt(self, now: float, request: Request, generation: Generation) -> Prompt | None:
        arrival = request.arrival
        load_id = generation.load.load_id
        tokenizer = generation.tokenizer
        if load_id not in request.prompts and tokenizer:
            # The wait for this load is no stall of its ring, which has yet to see the request.
            request.progress_at = now
            work = arrival.ask, tokenizer, generation.context_tokens, request.id
            check_size(arrival.ask, generation.context_tokens)
            request.check_choices(generation)
            parts = len(arrival.ask.messages or arrival.ask.extras.more_prompts)
            size = arrival.ask.size + MESSAGE_SIZE * parts
            if size <= min(INLINE_SIZE, self._inline_left) and not arrival.ask.has_grammar:
                self._inline_left -= size
                request.prompts[load_id] = prepare(*work)
            else:
                request.awaits = Awaits.TOKENIZER
                self._out.append(Tokenize(arrival.client, load_id, *work))
        return request.prompts.get(load_id)

    def _open(self, now: float, request: Request, ring: RingView, prompt: Prompt) -> None:
        del self.waiting[request.arrival.client]
        draft = request.draft
        if draft and draft.generation is ring.generation:
            self._interrupt(request, cancel=True)
            self._tally.replays += bool(draft.tokens)
            draft.last_ring = ring
        else:
            self._start_over(request)
            draft = request.draft = Draft(ring.generation, prompt, prompt.answer_text(), ring)
            if request.arrival.ask.event_ids and not prompt.options.logprobs:
                draft.transcript = bytearray()
        if request.cached_on and not request.cached_on.healthy:
            request.cached_on.fled[request.arrival.client] = request.made
        request.ring, request.awaits = ring, Awaits.TOKENS
        request.cached_on = None
        if not request.offered_at:
            request.offered_at = now
        if not request.began:
            request.began = self.births.arrived_at(request)
        request.attempts += 1
        if request.origin and not draft.flowing:
            self._note_resend(request, draft)
        request.session = self._random.randrange(1, 1 << 63)
        self._sessions[request.session] = request
        ring.sessions[request.session] = request
        if request.arrival.ask.event_ids:
            self._out.append(Placed(request.arrival.client, mark_of(self._rings, ring.id, request)))
        is_holder = ring is holder(self._rings, request)
        request.has_asked_holder = True
        if is_holder:
            self._out.append(ToHead(ring.head, Resume(ring.id, request.session, request.id)))
            return
        ring.unreported_rows += request.rows
        ring.unreported_sessions += 1
        self._router.homes.note(request.conversation.key, ring.id, request.rows)
        known = self._rings.assignment
        message = opening(now, request, draft, known.sequence if known and not ring.leaving else 0)
        request.elsewhere = held_elsewhere(self._rings, ring, request.arrival)
        message = replace(message, elsewhere=request.elsewhere)
        self._out.append(ToHead(ring.head, message))
        self.pacing.count(ring.head, message)

    def _note_resend(self, request: Request, draft: Draft) -> None:
        """Before any row runs, since nobody else could tell the ledger if this gateway died."""
        if (word := _word(request, draft, "unknown", is_last=False)).is_early:
            draft.listed = True
            self._out.append(word)

    def _start_over(self, request: Request) -> None:
        """Drop the request's draft, of which nothing has left."""
        self._conclude(request, "unknown")
        self._tally.restarts += bool(request.made)
        # An answer to the old question would say nothing about the new draft.
        self.questions.end(request.question)
        request.draft = None

    def _replay(self, now: float, request: Request, ring: RingView) -> None:
        self._interrupt(request, cancel=True)
        request.resumed = True
        request.note_break(now)
        request.avoid[ring.id] = math.inf
        ring.dropped.append(request)
        self._place(now, request)

    def _interrupt(self, request: Request, *, cancel: bool) -> None:
        """End the request's session, if it has one. Its draft will go on in another."""
        if request.ring and request.draft:
            request.offered_at = 0
            made, losses = request.losses
            request.losses = request.made, losses + 1 if made == request.made else 1
            if cancel:
                ring = request.ring
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
            self._detach(request)

    def _conclude(self, request: Request, result: Result) -> None:
        """End the request's draft and its session. The head's host keeps a copy of its usage."""
        draft = request.draft
        if draft and (request.attempts or draft.listed):
            self._out.append(_word(request, draft, result, is_last=True))
            if result != "completed":
                ring = draft.last_ring
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
        self._detach(request)

    def _detach(self, request: Request) -> None:
        if ring := request.ring:
            del self._sessions[request.session]
            del ring.sessions[request.session]
            if not ring.sessions and ring.leaving:
                self.emptied = True
            request.ring = None

    def _release(self, now: float, request: Request, draft: Draft) -> None:
        # Safeguard: nothing leaves until the key is bound
        if request.must_bind:
            if not request.question:
                self.questions.begin(now, request)
            return
        client = request.arrival.client
        load = draft.generation.load
        if not draft.flowing:
            draft.flowing = True
            request.settle_cached(draft)
            draft.completion_id = str(name := request.completion_id(load))
            # Safeguard: the first token fixes the generation
            request.fixed = load.generation
            heading = draft.prompt.heading(name, load.plan.name, draft.cached_tokens)
            if not draft.finish:
                self._out.append(_word(request, draft, "unknown", is_last=False))
            self._out.append(Begin(client, heading, draft.known))
        made = len(draft.tokens)
        notes = draft.text.take_notes()
        if draft.finish:
            self._tally.completed(now, request, draft)
            self._close(request, "completed")
        by_token = () if request.arrival.ask.stream else tuple(draft.unsent)
        self._out.append(Text(client, "".join(draft.unsent), made, draft.finish, notes, by_token))
        draft.unsent.clear()

    def _close(self, request: Request, result: Result) -> None:
        client = request.arrival.client
        request.note_end()
        self._conclude(request, result)
        del self.requests[client]
        if self.waiting.pop(client, None) and request.wanted is not None:
            self.emptied = True
        self.questions.end(request.question)


def _word(request: Request, draft: Draft, result: Result, *, is_last: bool) -> Passed:
    delivery = request.delivery(draft, result)
    return Passed(request.arrival.client, delivery, is_last, draft.last_ring.head, draft.uncounted)
