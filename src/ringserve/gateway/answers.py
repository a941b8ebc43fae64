"""Carries each request from a ring's sessions to exactly one answer or one error.

- A token counts only if it comes from the ring that its session was opened on, and is the next one.
  So none is repeated, skipped or taken from another generation, however sessions overlap.
- The first token that leaves fixes the generation. Until then a request may start over on another.
- With an idempotency key nothing leaves until the store has bound the key, and the store's word
  wins over what has been made. The key is first looked up, so that a resend runs no row elsewhere.
- A session on a broken ring is given up only once another ring takes the request, so that a pause
  costs no replay where there is nowhere else to go. If the broken ring is back before the other
  has given a token, the request returns to its cache there.
- A request is stalled only if neither its head nor a recovery shows progress. A recovery has a
  limit of its own, so a stage that crashes at every start cannot hold a stream for ever.
- No request stands still for longer than the longest silence. Only a token counts against that, or
  work of which there is only so much: its own rows, and those of sessions that are due before it.
- A request that may still start over does not stall with its ring while another load is on its way.
"""

import math
from functools import cache
from random import Random

from ringserve.answer import Finish
from ringserve.api.errors import ApiError
from ringserve.api.ids import ID_BYTES, NO_LOAD, key_nonce, parse_completion_id
from ringserve.api.prompt import Prompt, check_size, prepare
from ringserve.api.response import Heading
from ringserve.gateway.backlog import Backlog
from ringserve.gateway.conversation import recognise
from ringserve.gateway.instructions import (
    Announce,
    Begin,
    Fail,
    Instruction,
    Passed,
    Text,
    ToHead,
    Tokenize,
    ToLoader,
)
from ringserve.gateway.pacing import Pacing
from ringserve.gateway.requests import Arrival, Draft, Origin, Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.gateway.tally import Tally
from ringserve.head import closing
from ringserve.plan.schema import Limits
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.fence import admits
from ringserve.protocol.sessions import Cancel, Ended, Open, Progress, Tokens
from ringserve.protocol.usage import NEVER, Delivery, Result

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
BIND_AGAIN_S = 1.0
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
        self.loader_clock = -NEVER, NEVER
        """The least and the most by which the loader's Unix time is ahead of `now`."""
        self._sessions: dict[int, Request] = {}
        self._questions: dict[int, Request] = {}
        self._backlog = Backlog(rings)
        self._inline_left = math.inf
        self.pacing = Pacing(out)

    def arrive(self, now: float, arrival: Arrival) -> None:
        bare = arrival.ask.input_hash(arrival.tenant)
        input_hash = arrival.ask.body_hash(bare)
        hashes = input_hash, bare
        key = arrival.key
        earlier = parse_completion_id(key) if key else None
        if earlier:
            # Safeguard: the usage key is the same for a resend
            nonce = earlier.nonce
            input_hash = earlier.input_hash if earlier.input_hash in hashes else input_hash
        else:
            nonce = key_nonce(arrival.tenant, key) if key else self._random.randbytes(ID_BYTES)
        request = self.requests[arrival.client] = Request(
            arrival,
            now - arrival.waited_s,
            recognise(arrival.tenant, arrival.ask),
            nonce,
            input_hash,
            hashes,
            must_bind=bool(key and not earlier),
            # Safeguard: a completion id fixes the generation
            fixed=earlier.generation if earlier else arrival.generation,
            origin=Origin(earlier.load_id) if earlier else None,
            token_at=now,
        )
        # Safeguard: a completion id's input
        if earlier and earlier.input_hash != input_hash:
            self.fail(request, _key_reused())
        elif earlier and arrival.generation not in (None, earlier.generation):
            text = f"this Idempotency-Key is the id of an answer by generation {earlier.generation}"
            self.fail(request, ApiError("idempotency_key_reused", text))
        elif earlier and earlier.load_id == NO_LOAD:
            text = "this completion id names no load, so the same answer cannot be promised"
            self.fail(request, ApiError("generation_retired", text))
        else:
            self._place(now, request)

    def hang_up(self, now: float, client: int) -> None:
        if request := self.requests.get(client):
            generation = request.draft.generation.number if request.draft else 0
            self._tally.hung_up(now, self._router.model_of(request), generation)
            self._close(request, "cancelled")

    def tokenized(self, now: float, client: int, load_id: int, result: Prompt | ApiError) -> None:
        if request := self.requests.get(client):
            request.tokenizing = False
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
                self.fail(request, ApiError("model_error", text.decode(errors="replace")))
                continue
            # Safeguard: no token is repeated
            # Safeguard: no token is skipped
            if index != len(draft.tokens):
                if index > len(draft.tokens):
                    self._replay(now, request, ring)
                continue
            if index:
                tally.token_gap_s.observe(now - request.token_at)
            else:
                self._count_first(now, request, draft, message.cached.get(session, 0))
            tally.generation_tokens += 1
            draft.tokens.append(token)
            request.token_at = now
            released = draft.text.add(text, finish)
            if draft.flowing and not finish:
                if released:
                    notes = draft.text.take_notes()
                    self._out.append(Text(request.arrival.client, released, index + 1, 0, notes))
                continue
            draft.unsent.append(released)
            if finish:
                draft.finish = finish
                self.waiting.pop(request.arrival.client, None)
                rows = len(draft.prompt.tokens) + index
                self._router.homes.note(request.conversation.key, ring_id, rows)
                self._detach(request)
            if finish or request.arrival.ask.stream:
                self._release(now, request, draft)

    def progress(self, now: float, message: Progress) -> None:
        advancing = set(message.advancing)
        for session in message.sessions:
            request = self._sessions.get(session)
            if request and request.ring and admits(request.ring.id, message.ring):
                request.progress_at = now
                made, losses = request.losses
                if session in advancing and (losses <= MAX_REREADS or made != request.made):
                    request.advanced_at = now

    def ended(self, now: float, message: Ended) -> None:
        request = self._sessions.get(message.session)
        # Safeguard: equality, for a session's end
        if not (request and request.ring and admits(request.ring.id, message.ring)):
            return
        ring = request.ring
        if message.reason == "lost":
            self._interrupt(request, cancel=False)
        else:
            request.attempts -= 1
            self._detach(request)
        if message.reason == "too_large":
            text = "the prompt and its answer can never fit in the ring's cache"
            self.fail(request, ApiError("context_length_exceeded", text))
        elif message.reason == "lost" or request.made:
            self._replay(now, request, ring)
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
        request = self._questions.pop(message.question, None)
        if request is None:
            return
        request.question = 0
        request.looking = None
        request.looked_up = True
        if not message.generation:
            request.progress_at = now
            self._place(now, request)
            return
        request.must_bind = False
        asked_for = request.arrival.generation
        if message.input_hash != request.input_hash and message.input_hash in request.hashes:
            # Its seed and its rows' usage go by its id, so only one that has not begun can change.
            if request.draft or request.prompts or request.tokenizing:
                text = "another gateway has just bound this key; send the request again"
                self.fail(request, ApiError("store_unavailable", text))
                return
            request.rename(message.input_hash)
        # Safeguard: a key's input
        # Safeguard: a key's generation, if one is asked for
        if message.input_hash != request.input_hash or asked_for not in (None, message.generation):
            self.fail(request, _key_reused())
            return
        request.fixed = message.generation
        request.origin = Origin(message.load_id, message.at, message.new)
        request.token_at = now
        if request.draft is None:
            self._place(now, request)
            return
        load = request.draft.generation.load
        # Safeguard: the store's generation wins
        # Safeguard: the store's load wins
        if message.generation == load.generation and request.origin.matches(load):
            self._release(now, request, request.draft)
        else:
            self._conclude(request, "unknown")
            request.draft = None
            self._place(now, request)

    def strand(self, ring: RingView, *, lost: bool) -> None:
        """Have a broken ring's requests look for another. `lost`: its sessions are gone."""
        for request in list(ring.sessions.values()):
            self.waiting[request.arrival.client] = request
            request.resumed = True
            request.cached_on = ring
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
        patience = cache(self._patience)
        for request in list(self.requests.values()):
            draft = request.draft
            limits, swapping, longest_s = patience(self._router.model_of(request))
            if swapping and draft is None and request.fixed is None and not request.tokenizing:
                request.progress_at = now  # The drain brings its ring nearer.
            if now - request.arrived_at > ANNOUNCE_S and not (draft and draft.flowing):
                self._announce(request)
            idle_s = now - max(request.token_at, request.progress_at)
            still_s = now - max(request.token_at, request.advanced_at)
            if still_s > longest_s and not (draft and draft.finish):
                error = ApiError("stalled", f"no ring gave a token for {longest_s:.0f} s")
                self.fail(request, error if draft else self._no_ring(request))
            elif draft is None and request.tokenizing:
                if idle_s > limits.stall_s:
                    text = "the gateway is too busy to tokenize this prompt; try again later"
                    self.fail(request, ApiError("overloaded", text))
            elif draft is None and not request.question:
                if idle_s > limits.queue_s and not self._ring_is_coming(now, request, idle_s):
                    # Safeguard: the time limit with no ring
                    self.fail(request, self._no_ring(request))
            elif request.question and now - request.asked_at > limits.queue_s:
                text = "the store cannot bind the Idempotency-Key now; try again, or send none"
                # Safeguard: the time limit with no store
                self.fail(request, ApiError("store_unavailable", text))
            # Safeguard: the time limit with no token
            elif draft and not draft.finish and idle_s > _patience_s(now, draft.generation):
                may_leave = request.fixed is None and request.arrival.client in self.waiting
                if may_leave and self._ring_is_coming(now, request, idle_s):
                    # Its session or its tokens would keep the old ring's drain open.
                    self._start_over(request)
                    request.held = True  # It was accepted, so the backlog may not refuse it.
                    self._place(now, request)
                else:
                    text = f"no ring of generation {draft.generation.number} gave a token"
                    self.fail(request, ApiError("stalled", f"{text} for {idle_s:.0f} s"))

    def _patience(self, model: str) -> tuple[Limits, bool, float]:
        """A model's limits, whether it waits for a drain, and its longest silence."""
        rings = self._rings
        generations = rings.of(model) or rings.generations.values()
        longest_s = max(map(_longest_silence_s, generations), default=math.inf)
        return rings.limits(model), rings.drain_left_s(model) > 0, longest_s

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
        assert all(question == each.question for question, each in self._questions.items())

    def ask_again(self, now: float, older_than_s: float = BIND_AGAIN_S) -> None:
        for request in self._questions.values():
            if now - request.asked_at >= older_than_s:
                self._ask(request)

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
            # Safeguard: a header that names a generation fixes it
            request.fixed, name = load.generation, request.completion_id(load)
        self._out.append(Announce(request.arrival.client, name))

    def _ring_is_coming(self, now: float, request: Request, waited_s: float) -> bool:
        model = self._router.model_of(request)
        for generation in self._rings.generations.values():
            if request.fixed is None:
                suits = generation.is_default and generation.model == model
            else:
                suits = request.fixed == generation.number
            if suits and generation.is_coming(now) and waited_s < generation.recovery_s:
                return True
        return False

    def _no_ring(self, request: Request) -> ApiError:
        known = self._rings.assignment
        if known and request.arrival.generation not in (None, *self._rings.generations):
            return ApiError("generation_not_found", f"there is no generation {request.fixed}")
        why = "no ring can answer now" if known else "the gateway has not reached a loader yet"
        return ApiError("no_ring", f"{why}; try again later", retry_after_s=2)

    def _place(self, now: float, request: Request, refusal: ApiError | None = None) -> None:
        """Open a session if some ring will do, and otherwise wait, or give the refusal."""
        self.waiting[request.arrival.client] = request
        request.paced = False
        if request.tokenizing or request.looking:
            return
        try:
            ring = self._router.choose(now, request)
            if refusal and not ring:
                self.fail(request, refusal)
            elif ring and request.must_bind and not request.looked_up:
                request.looking = ring.generation.load
                self._begin_question(now, request)
            elif ring and (prompt := self._prompt(now, request, ring.generation)):
                request.paced = self.pacing.must_wait(ring.head, request.arrival.client)
                if not request.paced:
                    self._open(now, request, ring, prompt)
            elif not (ring or request.draft or request.held):
                self._hold(now, request)
            elif not ring and self._is_orphaned(request):
                self._start_over(request)
                request.held = True  # It was accepted, so the backlog may not refuse it.
        except ApiError as error:
            # The traceback would keep the request alive in a cycle.
            self.fail(request, error.with_traceback(None))

    def _is_orphaned(self, request: Request) -> bool:
        """Whether heads have told that its draft's rings are all retired, and it may do without."""
        draft = request.draft if request.fixed is None else None
        return bool(self._rings.is_behind and draft and not draft.generation.rings)

    def _hold(self, now: float, request: Request) -> None:
        """Have a request wait for a ring. A key may show that it needs none, or a draining one."""
        generations = self._rings.of(self._router.model_of(request))
        newest = next(reversed(generations or self._rings.generations.values()), None)
        if newest and request.must_bind and not request.looked_up:
            request.looking = newest.load
            self._begin_question(now, request)
            return
        self._backlog.join(request)
        request.held = True
        request.looked_up = False  # Another gateway may bind its key while it waits.
        # Only a head can apply a tenant's own limits, and it applies none to a resumed request.
        share = request.arrival.share
        request.resumed |= not (share.sessions or share.cache_rows)

    def _prompt(self, now: float, request: Request, generation: Generation) -> Prompt | None:
        arrival = request.arrival
        load_id = generation.load.load_id
        tokenizer = generation.tokenizer
        if load_id not in request.prompts and tokenizer:
            # The wait for this load is no stall of its ring, which has yet to see the request.
            request.progress_at = now
            work = arrival.ask, tokenizer, generation.context_tokens, request.id
            check_size(arrival.ask, generation.context_tokens)
            size = arrival.ask.size + MESSAGE_SIZE * len(arrival.ask.messages)
            if size <= min(INLINE_SIZE, self._inline_left) and not arrival.ask.has_grammar:
                self._inline_left -= size
                request.prompts[load_id] = prepare(*work)
            else:
                request.tokenizing = True
                self._out.append(Tokenize(arrival.client, load_id, *work))
        return request.prompts.get(load_id)

    def _open(self, now: float, request: Request, ring: RingView, prompt: Prompt) -> None:
        del self.waiting[request.arrival.client]
        draft = request.draft
        # Safeguard: another generation starts from nothing
        if draft and draft.generation is ring.generation:
            self._interrupt(request, cancel=True)
            self._tally.replays += bool(draft.tokens)
            draft.last_ring = ring
        else:
            self._start_over(request)
            draft = request.draft = Draft(ring.generation, prompt, prompt.answer_text(), ring)
        if request.cached_on and not request.cached_on.healthy:
            request.cached_on.fled[request.arrival.client] = request.made
        request.ring = ring
        request.cached_on = None
        if not request.offered_at:
            request.offered_at = now
        if not request.began:
            # This machine's clock counts only as far as it agrees with the loader's.
            least, most = (request.arrived_at + ahead for ahead in self.loader_clock)
            request.began = min(max(request.arrival.unix_time, least), most)
        request.attempts += 1
        if request.origin and not draft.flowing:
            self._note_resend(request, draft)
        request.session = self._random.randrange(1, 1 << 63)
        self._sessions[request.session] = request
        ring.sessions[request.session] = request
        ring.unreported_rows += request.rows
        ring.unreported_sessions += 1
        self._router.homes.note(request.conversation.key, ring.id, request.rows)
        known = self._rings.assignment
        message = Open(
            ring.id,
            request.session,
            # Safeguard: the usage key is the same for a replay
            request.id,
            request.arrival.tenant,
            # Safeguard: a replay has the tokens so far
            prompt.tokens.tobytes() + draft.tokens.tobytes(),
            prompt.options,
            len(draft.tokens),
            # Safeguard: a replay has the text so far
            draft.text.tail,
            share=request.arrival.share,
            conversation=request.conversation.key,
            resumed=request.resumed,
            waited_s=max(0, now - request.token_at),
            began=request.began + (now - request.arrived_at),
            in_service_at=known.sequence if known and not ring.leaving else 0,
        )
        self._out.append(ToHead(ring.head, message))
        self.pacing.count(ring.head, message)

    def _note_resend(self, request: Request, draft: Draft) -> None:
        """Before any row runs, since nobody else could tell the ledger if this gateway died."""
        if (delivery := request.delivery(draft, "unknown")).first_sent:
            draft.listed = True
            self._out.append(Passed(request.arrival.client, delivery, False, draft.last_ring.head))

    def _start_over(self, request: Request) -> None:
        """Drop the request's draft, of which nothing has left."""
        self._conclude(request, "unknown")
        self._tally.restarts += bool(request.made)
        # An answer to the old question would say nothing about the new draft.
        self._questions.pop(request.question, None)
        request.question = 0
        request.draft = None

    def _replay(self, now: float, request: Request, ring: RingView) -> None:
        self._interrupt(request, cancel=True)
        request.resumed = True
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
            delivery = request.delivery(draft, result)
            self._out.append(Passed(request.arrival.client, delivery, True, draft.last_ring.head))
            if result != "completed":
                ring = draft.last_ring
                # Safeguard: a client that hangs up is cancelled
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
        self._detach(request)

    def _detach(self, request: Request) -> None:
        if ring := request.ring:
            del self._sessions[request.session]
            del ring.sessions[request.session]
            if not ring.sessions and ring.leaving:
                self.emptied = True
            request.ring = None

    def _count_first(self, now: float, request: Request, draft: Draft, cached: int) -> None:
        tally = self._tally.of_model(draft.generation.model)
        length = len(draft.prompt.tokens)
        draft.first_token_at = now
        draft.cached_tokens = min(cached, length)
        tally.first_token_s.observe(now - request.arrived_at)
        tally.prompt_tokens += length
        tally.cached_tokens += draft.cached_tokens

    def _begin_question(self, now: float, request: Request) -> None:
        request.question = self._random.randrange(1, 1 << 63)
        request.asked_at = now
        self._questions[request.question] = request
        self._ask(request)

    def _ask(self, request: Request) -> None:
        load = request.draft.generation.load if request.draft else request.looking
        assert load
        key = request.question, request.nonce, request.input_hash
        bind = Bind(*key, load.generation, load.load_id, only_looks=bool(request.looking))
        self._out.append(ToLoader(bind))

    def _release(self, now: float, request: Request, draft: Draft) -> None:
        # Safeguard: nothing leaves until the key is bound
        if request.must_bind:
            if not request.question:
                self._begin_question(now, request)
            return
        client = request.arrival.client
        load = draft.generation.load
        prompt = draft.prompt
        if not draft.flowing:
            draft.flowing = True
            draft.completion_id = str(request.completion_id(load))
            # Safeguard: the first token fixes the generation
            request.fixed = load.generation
            heading = Heading(
                request.completion_id(load),
                load.plan.name,
                len(prompt.tokens),
                draft.cached_tokens,
                prompt.drawn_seed,
                prompt.style,
            )
            if not draft.finish:
                delivery = request.delivery(draft, "unknown")
                self._out.append(Passed(client, delivery, False, draft.last_ring.head))
            self._out.append(Begin(client, heading))
        made = len(draft.tokens)
        notes = draft.text.take_notes()
        if draft.finish:
            self._tally.completed(now, request, draft)
            self._close(request, "completed")
        self._out.append(Text(client, "".join(draft.unsent), made, draft.finish, notes))
        draft.unsent.clear()

    def _close(self, request: Request, result: Result) -> None:
        client = request.arrival.client
        self._conclude(request, result)
        del self.requests[client]
        if self.waiting.pop(client, None) and request.wanted is not None:
            self.emptied = True
        self._questions.pop(request.question, None)


def _longest_silence_s(generation: Generation) -> float:
    """The time that a ring has to come up, and then that within which it gives a token."""
    load = generation.load
    return load.plan.reload.place_s + 2 * load.pin.load_s + generation.limits.silence_s


def _patience_s(now: float, generation: Generation) -> float:
    """How long a request of this generation may see no progress."""
    return generation.recovery_s if generation.is_coming(now) else generation.limits.stall_s


def _key_reused() -> ApiError:
    return ApiError(
        "idempotency_key_reused", "this Idempotency-Key was first used for a different request"
    )
