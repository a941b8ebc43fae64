"""Carries each request from a ring's sessions to exactly one answer or one error.

- A token counts only if it comes from the ring that its session was opened on, and is the next one.
  So none is repeated, skipped or taken from another generation, however sessions overlap.
- The first token that leaves fixes the generation. Until then a request may start over on another.
- With an idempotency key nothing leaves until the store has bound the key, and the store's word
  wins over what has been made.
- A session on a broken ring is given up only once another ring takes the request, so that a pause
  costs no replay where there is nowhere else to go.
"""

from random import Random

from ringserve.api.errors import ApiError
from ringserve.api.ids import ID_BYTES, key_nonce, parse_completion_id
from ringserve.api.prompt import Prompt, check_size, prepare
from ringserve.api.response import Heading, finish_reason
from ringserve.api.text import AnswerText
from ringserve.gateway.conversation import recognise
from ringserve.gateway.instructions import (
    Begin,
    Fail,
    Instruction,
    Text,
    ToHead,
    Tokenize,
    ToLoader,
)
from ringserve.gateway.requests import Arrival, Draft, Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.gateway.tally import Tally
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.fence import admits
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens
from ringserve.protocol.usage import Outcome, Result

INLINE_SIZE = 16_384
"""A prompt of more characters is tokenized away from the streams."""
MAX_REFUSALS = 3
"""Rings that may refuse a new request as overloaded before the client hears of it."""
AVOID_S = 0.25
"""How long a ring that dropped a session is left alone: until its next report."""
BIND_AGAIN_S = 1.0


class Answers:
    def __init__(
        self, rings: Rings, router: Router, tally: Tally, random: Random, out: list[Instruction]
    ) -> None:
        self._rings, self._router, self._tally = rings, router, tally
        self._random, self._out = random, out
        self.requests: dict[int, Request] = {}
        self.waiting: dict[int, Request] = {}
        """Those with no session, or with one on a broken ring."""
        self.emptied = False
        """Set when a leaving ring may have seen its last session."""
        self._sessions: dict[int, Request] = {}
        self._questions: dict[int, Request] = {}

    def arrive(self, now: float, arrival: Arrival) -> None:
        input_hash, key = arrival.ask.input_hash(arrival.tenant), arrival.key
        earlier = parse_completion_id(key) if key else None
        if earlier:
            # Safeguard: the usage key is the same for a resend
            nonce = earlier.nonce
        else:
            nonce = key_nonce(arrival.tenant, key) if key else self._random.randbytes(ID_BYTES)
        request = self.requests[arrival.client] = Request(
            arrival,
            now,
            recognise(arrival.tenant, arrival.ask),
            nonce,
            input_hash,
            must_bind=bool(key and not earlier),
            # Safeguard: a completion id fixes the generation
            fixed=earlier.generation if earlier else arrival.generation,
            resent=bool(earlier),
            progress_at=now,
        )
        # Safeguard: a completion id's input
        if earlier and earlier.input_hash != input_hash:
            self.fail(request, _key_reused())
        else:
            self._place(now, request)

    def hang_up(self, client: int) -> None:
        if request := self.requests.get(client):
            self._tally.cancelled += 1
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
        sessions, tally, ring_id = self._sessions, self._tally, message.ring
        for session, index, token, text, finish in message.tokens:
            request = sessions.get(session)
            if request is None:
                continue
            ring, draft = request.ring, request.draft
            # Safeguard: equality, for a token
            if ring is None or draft is None or not admits(ring.id, ring_id):
                tally.stale_messages += 1
                continue
            # Safeguard: no token is repeated
            # Safeguard: no token is skipped
            if index != len(draft.tokens):
                if index > len(draft.tokens):
                    self._replay(now, request, ring)
                continue
            if index:
                tally.token_gap_s.observe(now - request.progress_at)
            else:
                self._count_first(now, request, draft, message.cached.get(session, 0))
            tally.generation_tokens += 1
            draft.tokens.append(token)
            request.progress_at = now
            released = draft.text.add(text, finish)
            if draft.flowing and not finish:
                if released:
                    self._out.append(Text(request.arrival.client, released, index + 1, 0))
                continue
            draft.unsent.append(released)
            if finish:
                draft.finish = finish
                self.waiting.pop(request.arrival.client, None)
                self._router.remember(request, ring, len(draft.prompt.tokens) + index)
                self._detach(request, cancel=False)
            if finish or request.arrival.ask.stream:
                self._release(now, request, draft)

    def ended(self, now: float, message: Ended) -> None:
        request = self._sessions.get(message.session)
        # Safeguard: equality, for a session's end
        if not (request and request.ring and admits(request.ring.id, message.ring)):
            return
        self._detach(request, cancel=False)
        if message.reason == "too_large":
            text = "the prompt and its answer can never fit in the ring's cache"
            self.fail(request, ApiError("context_length_exceeded", text))
        elif message.reason == "lost" or request.made:
            request.avoid[message.ring] = now + AVOID_S
            self._place(now, request)
        else:
            request.avoid[message.ring] = now + max(1, message.retry_after_s)
            text = "every ring that could take this request is too busy; try again later"
            self._place(
                now, request, ApiError("overloaded", text, retry_after_s=message.retry_after_s)
            )

    def bound(self, now: float, message: Bound) -> None:
        request = self._questions.pop(message.question, None)
        if request is None or request.draft is None:
            return
        request.question, request.must_bind = 0, False
        asked_for = request.arrival.generation
        # Safeguard: a key's input
        # Safeguard: a key's generation, if one is asked for
        if message.input_hash != request.input_hash or asked_for not in (None, message.generation):
            self.fail(request, _key_reused())
            return
        request.fixed, request.resent, request.progress_at = message.generation, True, now
        # Safeguard: the store's generation wins
        if message.generation == request.draft.generation.number:
            self._release(now, request, request.draft)
        else:
            self._detach(request, cancel=True)
            request.draft = None
            self._place(now, request)

    def strand(self, ring: RingView, *, lost: bool) -> None:
        """Have a broken ring's requests look for another. `lost`: its sessions are gone."""
        for session in list(ring.sessions):
            request = self._sessions[session]
            self.waiting[request.arrival.client] = request
            if lost:
                self._detach(request, cancel=True)

    def place_waiting(self, now: float) -> None:
        # Streams that have begun go first, ahead of new prompts.
        for request in sorted(self.waiting.values(), key=lambda request: not request.made):
            if request.ring and request.ring.healthy:
                del self.waiting[request.arrival.client]
            else:
                self._place(now, request)

    def expire(self, now: float) -> None:
        """End the requests that have waited too long."""
        limits = self._rings.limits
        for request in list(self.requests.values()):
            draft, idle_s = request.draft, now - request.progress_at
            if draft is None:
                if idle_s > (limits.stall_s if request.tokenizing else limits.queue_s):
                    # Safeguard: the time limit with no ring
                    self.fail(request, self._no_ring(request))
            elif request.question and now - request.asked_at > limits.queue_s:
                text = "the store cannot bind the Idempotency-Key now; try again, or send none"
                # Safeguard: the time limit with no store
                self.fail(request, ApiError("store_unavailable", text))
            # Safeguard: the time limit with no token
            elif not draft.finish and idle_s > (stall_s := draft.generation.limits.stall_s):
                text = f"no ring of generation {draft.generation.number} gave a token"
                self.fail(request, ApiError("stalled", f"{text} for {stall_s:g} s"))

    def ask_again(self, now: float, older_than_s: float = BIND_AGAIN_S) -> None:
        for request in self._questions.values():
            if request.draft and now - request.asked_at >= older_than_s:
                self._ask(request, request.draft)

    def fail(self, request: Request, error: ApiError) -> None:
        self._out.append(Fail(request.arrival.client, error))
        self._close(request, "failed" if request.made else "refused")

    def _no_ring(self, request: Request) -> ApiError:
        known = self._rings.assignment
        if known and request.arrival.generation not in (None, *self._rings.generations):
            return ApiError("generation_not_found", f"there is no generation {request.fixed}")
        why = "no ring can answer now" if known else "the gateway has not reached a loader yet"
        return ApiError("no_ring", f"{why}; try again later", retry_after_s=2)

    def _place(self, now: float, request: Request, refusal: ApiError | None = None) -> None:
        """Open a session if some ring will do, and otherwise wait, or give the refusal."""
        self.waiting[request.arrival.client] = request
        if request.tokenizing:
            return
        try:
            ring = self._router.choose(now, request)
            if refusal and not (ring and ring.has_room and len(request.avoid) < MAX_REFUSALS):
                self.fail(request, refusal)
            elif ring and (prompt := self._prompt(request, ring.generation)):
                self._open(request, ring, prompt)
        except ApiError as error:
            # The traceback would keep the request alive in a cycle.
            self.fail(request, error.with_traceback(None))

    def _prompt(self, request: Request, generation: Generation) -> Prompt | None:
        arrival, load_id, tokenizer = request.arrival, generation.load.load_id, generation.tokenizer
        if load_id not in request.prompts and tokenizer:
            work = arrival.ask, tokenizer, generation.context_tokens, request.id
            check_size(arrival.ask, generation.context_tokens)
            if arrival.ask.size <= INLINE_SIZE:
                request.prompts[load_id] = prepare(*work)
            else:
                request.tokenizing = True
                self._out.append(Tokenize(arrival.client, load_id, *work))
        return request.prompts.get(load_id)

    def _open(self, request: Request, ring: RingView, prompt: Prompt) -> None:
        self._detach(request, cancel=True)
        del self.waiting[request.arrival.client]
        draft = request.draft
        # Safeguard: another generation starts from nothing
        if draft and draft.generation is ring.generation:
            self._tally.replays += bool(draft.tokens)
        else:
            self._tally.restarts += bool(request.made)
            # An answer to the old question would say nothing about the new draft.
            self._questions.pop(request.question, None)
            request.question = 0
            draft = request.draft = Draft(ring.generation, prompt, AnswerText(prompt.options.stop))
        request.ring, request.session = ring, self._random.randrange(1, 1 << 63)
        self._sessions[request.session] = request
        ring.sessions[request.session] = None
        rows = len(prompt.tokens) + len(draft.tokens)
        ring.unreported_rows += rows
        ring.unreported_sessions += 1
        self._router.remember(request, ring, rows)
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
        )
        self._out.append(ToHead(ring.head, message))

    def _replay(self, now: float, request: Request, ring: RingView) -> None:
        self._detach(request, cancel=True)
        request.avoid[ring.id] = now + AVOID_S
        self._place(now, request)

    def _detach(self, request: Request, *, cancel: bool) -> None:
        if ring := request.ring:
            del self._sessions[request.session], ring.sessions[request.session]
            if cancel:
                # Safeguard: a client that hangs up is cancelled
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
            if not ring.sessions and ring.leaving:
                self.emptied = True
            request.ring = None

    def _count_first(self, now: float, request: Request, draft: Draft, cached: int) -> None:
        tally, length = self._tally, len(draft.prompt.tokens)
        draft.first_token_at, draft.cached_tokens = now, min(cached, length)
        tally.first_token_s.observe(now - request.arrived_at)
        tally.prompt_tokens += length
        tally.cached_tokens += draft.cached_tokens

    def _ask(self, request: Request, draft: Draft) -> None:
        bind = Bind(request.question, request.nonce, request.input_hash, draft.generation.number)
        self._out.append(ToLoader(bind))

    def _release(self, now: float, request: Request, draft: Draft) -> None:
        # Safeguard: nothing leaves until the key is bound
        if request.must_bind:
            if not request.question:
                request.question, request.asked_at = self._random.randrange(1, 1 << 63), now
                self._questions[request.question] = request
                self._ask(request, draft)
            return
        arrival, load, prompt = request.arrival, draft.generation.load, draft.prompt
        if not draft.flowing:
            # Safeguard: the first token fixes the generation
            draft.flowing, request.fixed = True, load.generation
            name = request.completion_id(load.generation)
            heading = Heading(
                name, load.plan.name, len(prompt.tokens), draft.cached_tokens, prompt.drawn_seed
            )
            self._out.append(Begin(arrival.client, heading))
        made = len(draft.tokens)
        self._out.append(Text(arrival.client, "".join(draft.unsent), made, draft.finish))
        draft.unsent.clear()
        if draft.finish:
            tally = self._tally
            tally.finished[finish_reason(draft.finish)] += 1
            tally.request_s.observe(now - request.arrived_at)
            tally.decode_s.observe(now - draft.first_token_at)
            tally.mean_gap_s.observe((now - draft.first_token_at) / max(1, made - 1))
            tally.prompt_length.observe(len(prompt.tokens))
            tally.answer_length.observe(made)
            self._close(request, "completed")

    def _close(self, request: Request, result: Result) -> None:
        arrival, draft = request.arrival, request.draft
        self._detach(request, cancel=True)
        del self.requests[arrival.client]
        if self.waiting.pop(arrival.client, None) and request.wanted is not None:
            self.emptied = True
        self._questions.pop(request.question, None)
        if draft:
            counts = len(draft.prompt.tokens), draft.cached_tokens, len(draft.tokens)
            who = request.id, draft.generation.number, arrival.tenant, arrival.unix_time
            name = str(request.completion_id(draft.generation.number)) if draft.flowing else ""
            self._out.append(Outcome(*who, result, *counts, name, bool(arrival.key)))


def _key_reused() -> ApiError:
    return ApiError(
        "idempotency_key_reused", "this Idempotency-Key was first used for a different request"
    )
