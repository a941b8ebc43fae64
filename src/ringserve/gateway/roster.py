"""A gateway's open requests, with their states and sessions, and the ways in which those end."""

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.grants import Rates
from ringserve.gateway.instructions import Fail, Instruction, Passed, ToHead
from ringserve.gateway.questions import Questions
from ringserve.gateway.requests import Draft, Request
from ringserve.gateway.states import LIFE, WAITING, State
from ringserve.gateway.tally import Tally
from ringserve.protocol.sessions import Cancel
from ringserve.protocol.usage import Result


class Roster:
    def __init__(self, questions: Questions, tally: Tally, out: list[Instruction]) -> None:
        self.questions = questions
        self.rates = Rates()
        self._tally = tally
        self._out = out
        self.requests: dict[int, Request] = {}
        self.waiting: dict[int, Request] = {}
        """By client, those in a `WAITING` state."""
        self.sessions: dict[int, Request] = {}
        self.emptied = False
        """Set when a leaving ring may have seen its last session."""

    def move(self, request: Request, state: State) -> None:
        assert state in LIFE[request.state], f"a request went from {request.state!r} to {state!r}"
        request.state = state
        if state in WAITING:
            self.waiting[request.arrival.client] = request
        else:
            self.waiting.pop(request.arrival.client, None)

    def detach(self, request: Request) -> None:
        """Forget the request's session, if it has one."""
        if ring := request.ring:
            del self.sessions[request.session]
            del ring.sessions[request.session]
            self.emptied |= ring.leaving and not ring.sessions
            request.ring = None

    def interrupt(self, request: Request, *, cancel: bool) -> None:
        """End the request's session, if it has one. Its draft will go on in another."""
        if ring := request.ring:
            request.note_loss()
            if cancel:
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
            self.detach(request)

    def start_over(self, request: Request) -> None:
        """Drop the request's draft, of which the client has had nothing."""
        self._tally.restarts += bool(request.made)
        self.conclude(request, "unknown")
        request.draft = None

    def conclude(self, request: Request, result: Result) -> None:
        """End the draft's session and its question to the store, and report its usage."""
        draft = request.draft
        if draft and (request.attempts or draft.listed):
            self._out.append(usage_of(request, draft, result, is_last=True))
            if result != "completed":
                ring = draft.last_ring
                self._out.append(ToHead(ring.head, Cancel(ring.id, request.session)))
        self.detach(request)
        self.questions.end(request.question)

    def fail(self, request: Request, error: ApiError) -> None:
        draft = request.draft
        self._out.append(
            Fail(request.arrival.client, error, draft.generation.number if draft else 0)
        )
        if error.status == 429 and request.grant.has_limits and not request.is_flex:
            self._tally.recent.refusals[request.arrival.tenant] += 1
        self.close(request, "failed" if draft and draft.flowing else "refused")

    def close(self, request: Request, result: Result) -> None:
        request.note_end()
        arrival = request.arrival
        known = arrival.position.end if arrival.position else 0
        billed_from = max(known, request.draft.uncounted if request.draft else 0)
        self.rates.count(arrival.tenant, request.grant, max(0, request.made - billed_from))
        self.conclude(request, result)
        self.emptied |= request.state in WAITING and request.wanted is not None
        self.move(request, State.CLOSED)
        del self.requests[request.arrival.client]

    def check_invariants(self) -> None:
        for client, request in self.requests.items():
            ring, draft, state = request.ring, request.draft, request.state
            assert (client in self.waiting) == (state in WAITING)
            assert ring or state is not State.RUNNING
            assert (state is State.FINISHED) == bool(draft and draft.finish)
            assert request.question or state not in (State.LOOKING_UP, State.FINISHED)
            assert request.has_tokenizer_job or state is not State.TOKENIZING
            if ring:
                assert self.sessions[request.session] is ring.sessions[request.session] is request
                assert draft and draft.generation is ring.generation
            if draft and draft.flowing:
                assert request.fixed == draft.generation.number and not request.must_bind
                assert not request.origin or request.origin.matches(draft.generation.load)
        for request in (*self.waiting.values(), *self.sessions.values()):
            assert self.requests[request.arrival.client] is request
        self.questions.check_invariants()


def usage_of(request: Request, draft: Draft, result: Result, *, is_last: bool) -> Passed:
    delivery = request.delivery(draft, result)
    return Passed(request.arrival.client, delivery, is_last, draft.last_ring.head, draft.uncounted)
