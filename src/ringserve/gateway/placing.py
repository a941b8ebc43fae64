"""Takes each waiting request to a session, or to the state that names its obstacle.

- No request gets a session or a first token that its API key does not allow at that moment.
- An idempotency key is looked up before any session opens, so that a resend runs no row elsewhere.
- A session on a broken ring is given up only once another ring takes the request, so that a pause
  costs no replay where there is nowhere else to go. If the broken ring is back before the other
  has given a token, the request returns to its cache there.
"""

import math
from collections.abc import Hashable
from functools import partial
from random import Random

from ringserve.gateway.allowances import held_elsewhere
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import Prompt, check_size, prepare
from ringserve.gateway.backlog import Backlog
from ringserve.gateway.balance import is_in_vain
from ringserve.gateway.births import Births
from ringserve.gateway.copies import Copy, Scope
from ringserve.gateway.grants import BURST_S, FLEX_BURST_S, forbidden_model, revoked_key
from ringserve.gateway.instructions import Instruction, Placed, ToHead, Tokenize
from ringserve.gateway.pacing import Pacing
from ringserve.gateway.questions import Questions
from ringserve.gateway.releases import Releases
from ringserve.gateway.requests import Draft, KeyState, Request, opening
from ringserve.gateway.resuming import awaits_holder, holder, is_true_resume, mark_of
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.gateway.roster import Roster, usage_of
from ringserve.gateway.routing import Router
from ringserve.gateway.seals import sealed_nonce
from ringserve.gateway.states import AWAITS_REPLY, State
from ringserve.gateway.tally import Tally
from ringserve.protocol.sessions import Resume

INLINE_SIZE = 16_384
"""A prompt of more characters is tokenized away from the streams."""
INLINE_BURST = 8 * INLINE_SIZE
"""So is all beyond this many characters, when a ring comes up for many requests at once."""
FLEX_BURST = 512
"""So many waiting flex requests start in one turn, and the others at the next ticks."""
TAKE_BACK_S = FLEX_BURST_S / 2
"""Flex work leaves a head's queue once it would wait this long for its rate. With no margin, a
queue would go to and fro with every answer."""
MESSAGE_SIZE = 64
"""A chat template makes each message cost about as much as this many characters more."""


def _order(request: Request) -> tuple[float, ...]:
    """Streams that have begun go first, and of those the ones that are cheapest to replay."""
    return not request.made, request.rows, request.arrived_at if request.is_flex else 0


class Placer:
    def __init__(
        self, rings: Rings, router: Router, tally: Tally, random: Random, out: list[Instruction]
    ) -> None:
        self._rings = rings
        self._router = router
        self._tally = tally
        self._random = random
        self._out = out
        self.births = Births(partial(is_true_resume, rings))
        self.roster = Roster(Questions(self.births, random, out), tally, out)
        self.pacing = Pacing(out)
        self._backlog = Backlog(rings)
        self._releases = Releases()
        self._inline_left = math.inf

    def place(self, now: float, request: Request, refusal: ApiError | None = None) -> None:
        """Take the request as far as it can get. If no ring will do, give it any `refusal`."""
        roster = self.roster
        roster.move(request, State.NEEDS_RING)
        try:
            if denial := self.check_rights(request):
                roster.fail(request, denial)
            elif (ring := self._choose(now, request)) and not (
                refusal and is_in_vain(request, ring)
            ):
                roster.move(request, self._try_ring(now, request, ring))
            elif refusal:
                roster.fail(request, refusal)
            else:
                roster.move(request, self._wait_for_ring(now, request))
        except ApiError as error:
            # The traceback would keep the request alive in a cycle.
            roster.fail(request, error.with_traceback(None))

    def check_rights(self, request: Request) -> ApiError | None:
        """Read what its key allows now. Return its refusal, unless it has a token already."""
        grant = request.arrival.credential()
        request.grant = grant or request.grant
        if request.made:
            return None
        if grant is None:
            return revoked_key()
        if draft := request.draft:
            is_named = bool(request.arrival.generation) and not request.origin
            return grant.refusal(draft.generation, is_named=is_named)
        model = self._router.model_of(request)
        is_known = model in self._rings.names or self._rings.of(model)
        return forbidden_model() if is_known and not grant.allows(model) else None

    def place_waiting(self, now: float) -> None:
        """Once a flex request has found no room, those behind it in its line compare no rings."""
        full: set[Hashable] = set()
        starts = 0
        self._inline_left = INLINE_BURST
        self._releases.recount()
        for request in sorted(self.roster.waiting.values(), key=_order):
            line = self._line_of(now, request)
            if line and (line in full or starts >= FLEX_BURST):
                if request.await_room(now) is not request.state:
                    self.roster.move(request, State.NEEDS_ROOM)
                continue
            self._retry(now, request)
            starts += bool(line) and request.state in (State.RUNNING, State.NEEDS_LINK)
            is_shunning = any(until > now for until in request.avoid.values())
            if request.state is State.NEEDS_ROOM and not is_shunning:
                full.add(line)
        self._inline_left = math.inf
        self._backlog.recount(self.roster.waiting.values())

    def head_drained(self, now: float, host: str) -> None:
        for client in self.pacing.drained(now, host):
            if request := self.roster.waiting.get(client):
                self._retry(now, request)

    def tokenized(self, now: float, client: int, load_id: int, result: Prompt | ApiError) -> None:
        if request := self.roster.requests.get(client):
            request.has_tokenizer_job = False
            if isinstance(result, Prompt):
                request.keep_prompt(load_id, result)
            if request.state is not State.TOKENIZING or self._stays(request):
                return
            if isinstance(result, Prompt):
                self.place(now, request)
            else:
                self.roster.fail(request, result)

    def strand(self, ring: RingView, *, lost: bool) -> None:
        """Have a broken ring's requests look for another. `lost`: its sessions are gone."""
        for request in list(ring.sessions.values()):
            if request.state is State.RUNNING:
                self.roster.move(request, State.NEEDS_RING)
            request.cached_on = ring
            request.note_break(ring.broken_at)
            if lost:
                self.roster.interrupt(request, cancel=True)

    def recall(self, now: float, ring: RingView) -> None:
        """A ring is back. The requests that left it and have had no token since return to it."""
        fled, ring.fled = ring.fled, {}
        for client, made in fled.items():
            request = self.roster.requests.get(client)
            away = request and request.ring
            if request and away and away.generation is ring.generation and request.made == made:
                request.cached_on = ring
                self.place(now, request)

    def replay(self, now: float, request: Request, ring: RingView) -> None:
        """Go on with an answer whose session on this ring has failed."""
        self.roster.interrupt(request, cancel=True)
        request.note_break(now)
        request.avoid[ring.id] = math.inf
        ring.dropped.append(request)
        self.place(now, request)

    def _choose(self, now: float, request: Request) -> RingView | None:
        # Safeguard: a gateway's lease ends
        if request.arrived_at >= self._rings.lease_until:
            return None
        if awaits_holder(now, request):
            return None
        ring = holder(now, self._rings, request) or self._router.choose(now, request)
        return None if ring and request.ring and ring.may_share_the_pause_of(request.ring) else ring

    def _line_of(self, now: float, request: Request) -> Hashable:
        """Flex requests in one line await the same thing. None for any other request."""
        is_plain = request.is_flex and not (request.ring or request.begun or request.kept_on)
        may_wait = request.state in (State.NEEDS_RING, State.NEEDS_ROOM)
        if not (is_plain and may_wait) or request.key_state is KeyState.UNKNOWN:
            return None
        if self.check_rights(request) or request.arrived_at >= self._rings.lease_until:
            return None
        model, canaries = self._router.model_of(request), self._router.canaries
        canary = request.fixed is None and canaries.of(model)
        side = bool(canary and canaries.takes(canary, request))
        return model, request.fixed, side, self._rate_wait_s(now, request) > 0

    def _retry(self, now: float, request: Request) -> None:
        if not self._stays(request) and request.state not in AWAITS_REPLY:
            self.place(now, request)

    def _stays(self, request: Request) -> bool:
        """End a request's wait if the ring that has its session is healthy again."""
        if request.ring and request.ring.healthy:
            request.cached_on = None
            self.roster.move(request, State.RUNNING)
        return request.state is State.RUNNING

    def _try_ring(self, now: float, request: Request, chosen: RingView) -> State:
        """Open a session, unless something is in the way. Return the request's next state."""
        if request.key_state is KeyState.UNKNOWN:
            self.roster.questions.ask(now, request, chosen.generation.load)
            return State.LOOKING_UP
        is_granted = self._is_granted(now, request, chosen.generation)
        if not self.births.admit(now, request, chosen.generation.load):
            return State.NEEDS_HORIZON
        if not is_granted:
            return request.await_room(now)
        is_sealed = self._seal(request, chosen.generation)
        prompt = self._prompt(now, request, chosen.generation) if is_sealed else None
        if prompt is None:
            return State.TOKENIZING
        ring = holder(now, self._rings, request) or self._releases.ring_for(now, request, chosen)
        if ring is None:
            return request.await_room(now)
        if self.pacing.must_wait(ring.head, request.arrival.client):
            request.progress_at = max(request.progress_at, self.pacing.drained_at.get(ring.head, 0))
            return State.NEEDS_LINK
        if self.births.is_stale(now, request):
            if request.has_tokenizer_job:  # That prompt will have the seed of the present id.
                return State.TOKENIZING
            self.roster.start_over(request)
            request.held = True
            self.births.renew(request)
            return self._try_ring(now, request, chosen)
        self._open(now, request, ring, self._draft_on(ring, request, prompt))
        self._releases.count(ring, request)
        return State.RUNNING if ring.healthy else State.NEEDS_RING

    def _is_granted(self, now: float, request: Request, generation: Generation) -> bool:
        """False if flex work must wait for its tenant's rate. Any other obstacle is raised."""
        if request.made:
            return True
        if refusal := request.grant.refusal(generation, is_named=self._names(request, generation)):
            raise refusal
        wait_s = self._rate_wait_s(now, request)
        if wait_s and not request.is_flex:
            text = f"this key may use {request.grant.tokens_per_minute:,} tokens a minute"
            raise ApiError("rate_limit_exceeded", text, retry_after_s=wait_s)
        return not wait_s

    def _names(self, request: Request, generation: Generation) -> bool:
        """Whether its client has chosen the generation, by a header or by editing an id.

        Ids are doubted only while a canary has no share. With one, any client can draw it.
        """
        if not request.origin:
            return bool(request.arrival.generation)
        load = generation.load
        if request.key_state is KeyState.BOUND or load.share != 0 or not load.is_sealed:
            return False
        sealed = sealed_nonce(self._rings.cluster_id, request, load)
        return request.nonce != sealed and not is_true_resume(self._rings, request)

    def must_take_back(self, now: float, request: Request) -> bool:
        """Whether flex work that waits at a head must be sent again, now or later.

        A head learns a tenant's limits only from new sessions, and knows nothing of its rate.
        """
        if request.state is not State.RUNNING or not request.is_unread_flex:
            return False
        is_far_ahead = self._rate_wait_s(now, request) > TAKE_BACK_S
        return is_far_ahead or request.told_share != request.grant.share

    def _rate_wait_s(self, now: float, request: Request) -> float:
        if request.session and (request.origin or not request.is_unread_flex):
            return 0
        leaves_room = request.is_flex and not request.grant.flex
        burst_s = 2 * BURST_S if request.origin else FLEX_BURST_S if leaves_room else BURST_S
        if rate := request.grant.tokens_per_minute:  # It does not wait for its own prompt.
            burst_s += 60 * request.counted_tokens / rate
        return self.roster.rates.wait_s(now, request.arrival.tenant, request.grant, burst_s=burst_s)

    def _seal(self, request: Request, generation: Generation) -> bool:
        """Seal a request that a canary has drawn. False while its old id's prompt is being made."""
        is_free = not (request.arrival.key or request.made or request.is_named)
        if is_free and generation.is_canary and not request.grant.canaries:
            nonce = sealed_nonce(self._rings.cluster_id, request, generation.load)
            if nonce != request.nonce:
                if request.has_tokenizer_job:
                    return False
                self.roster.start_over(request)
                request.nonce = nonce
                request.rename(request.input_hash, request.born or 0)
        return True

    def _wait_for_ring(self, now: float, request: Request) -> State:
        """Return the request's next state, or raise if too many wait."""
        if draft := request.draft:
            # Heads may tell that all its rings are retired before the loader does.
            if self._rings.is_behind and request.fixed is None and not draft.generation.rings:
                self.roster.start_over(request)
                request.held = True  # It was accepted, so the backlog may not refuse it.
        elif not request.held:
            generations = self._rings.of(self._router.model_of(request))
            newest = next(reversed(generations or self._rings.generations.values()), None)
            # The key may show that the request needs no ring, or a draining one.
            if newest and request.key_state is KeyState.UNKNOWN:
                self.roster.questions.ask(now, request, newest.load)
                return State.LOOKING_UP
            if not (request.is_flex or is_true_resume(self._rings, request)):
                self._backlog.join(request)
            request.held = True
            if request.must_bind:  # Another gateway may bind its key while it waits.
                request.key_state = KeyState.UNKNOWN
            request.spare_refusal()
        return State.NEEDS_RING

    def _prompt(self, now: float, request: Request, generation: Generation) -> Prompt | None:
        """Return None if the prompt must wait for a `Tokenize`."""
        if request.draft and request.draft.generation is generation:
            return request.draft.prompt
        ask, load_id = request.arrival.ask, generation.load.load_id
        if load_id not in request.prompts and not request.has_tokenizer_job:
            assert generation.tokenizer, "a ring is chosen only once its tokenizer is loaded"
            # The wait for this load is no stall of its ring, which has yet to see the request.
            request.progress_at = now
            work = ask, generation.tokenizer, generation.context_tokens, request.id
            check_size(ask, generation.context_tokens)
            request.check_choices(generation, has_begun=is_true_resume(self._rings, request))
            size = ask.size + MESSAGE_SIZE * len(ask.messages or ask.extras.more_prompts)
            if size <= min(INLINE_SIZE, self._inline_left) and not ask.has_grammar:
                self._inline_left -= size
                request.keep_prompt(load_id, prepare(*work))
            else:
                request.has_tokenizer_job = True
                self._out.append(Tokenize(request.arrival.client, load_id, *work))
        return request.prompts.get(load_id)

    def _draft_on(self, ring: RingView, request: Request, prompt: Prompt) -> Draft:
        """End any earlier session. A draft goes on only within its own generation."""
        draft = request.draft
        if draft and draft.generation is ring.generation:
            self.roster.interrupt(request, cancel=True)
            self._tally.replays += bool(draft.tokens)
            draft.last_ring = ring
        else:
            self.roster.start_over(request)
            draft = request.draft = Draft(ring.generation, prompt, prompt.answer_text(), ring)
            arrival = request.arrival
            if arrival.ask.event_ids and not prompt.options.logprobs:
                draft.transcript = bytearray()
            if arrival.ask.event_ids and arrival.keeps_copy:
                scope = self._rings.cluster_id, arrival.tenant, request.id, ring.id.load_id
                draft.copy = Copy(Scope(*scope), arrival.copy)
        return draft

    def _open(self, now: float, request: Request, ring: RingView, draft: Draft) -> None:
        client = request.arrival.client
        if request.cached_on and not request.cached_on.healthy:
            request.cached_on.fled[client] = request.made
        is_holder = ring is holder(now, self._rings, request)
        if not (request.session or is_true_resume(self._rings, request)):
            request.counted_tokens = request.rows
            self.roster.rates.count(request.arrival.tenant, request.grant, request.rows)
        request.note_session(now, ring, self._random.randrange(1, 1 << 63))
        request.began = request.began or self.births.arrived_at(request)
        self.roster.sessions[request.session] = ring.sessions[request.session] = request
        is_resend = request.origin and not draft.flowing
        # Report it before any row runs, since nobody else could if this gateway died.
        if is_resend and (usage := usage_of(request, draft, "unknown", is_last=False)).is_early:
            draft.listed = True
            self._out.append(usage)
        if request.arrival.ask.event_ids:
            self._out.append(Placed(client, mark_of(self._rings, ring.id, request)))
        if is_holder:
            self._out.append(ToHead(ring.head, Resume(ring.id, request.session, request.id)))
            return
        if request.is_flex:
            ring.unreported_flex += 1
        else:
            ring.unreported_rows += request.rows
            ring.unreported_sessions += 1
        known = self._rings.assignment
        request.elsewhere = held_elsewhere(self._rings, ring, request)
        message = opening(now, request, draft, known.sequence if known and not ring.leaving else 0)
        self._out.append(ToHead(ring.head, message))
        self.pacing.count(ring.head, message)
