"""A head holds a lost gateway's streams, and hands them to another with no row run twice."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.client.failover import PATIENCE_S
from ringserve.head import holding
from ringserve.protocol.sessions import (
    CUT_S,
    HOLD_S,
    Cancel,
    Ended,
    Held,
    Open,
    Resume,
    Share,
    tokens_of,
)
from tests.head.ring import RING, Pipeline

OTHER_GATEWAY, NEW_ID = 1, 10**6


class Ring(Pipeline):
    """What is sent for a `deaf` session reaches nobody."""

    def __init__(self):
        self.deaf, self.told, self.answer = set(), [], None
        super().__init__(checks=True)

    def stream(self, tokens):
        request = self.ask(40, tokens, transcript=b"")
        self.run(1)
        assert request.tokens
        self.deaf.add(request.session)
        return request

    def resume(self, request, new_id=NEW_ID):
        self.requests[new_id] = request
        self.head.resume(
            OTHER_GATEWAY, Resume(RING, new_id, request.session.to_bytes(16, "little"))
        )
        self._settle()
        return self.answer

    def _deliver(self, message):
        if isinstance(message, Held):
            self.answer = message
            self.requests[message.session].tokens.clear()
            super()._deliver(message.as_tokens())
        elif isinstance(message, Ended):
            self.answer = message.reason
            self.told.append(message)
        else:
            if tokens := getattr(message, "tokens", None):
                tokens[:] = [each for each in tokens if each[0] not in self.deaf]
            super()._deliver(message)

    @property
    def resumable(self):
        return self.head._service.holding.is_needed


@pytest.mark.parametrize("noticed", [True, False])
@pytest.mark.parametrize("tokens", [30, 500], ids=["ended meanwhile", "running"])
def test_a_resumed_stream_has_every_token_and_runs_no_row_twice(noticed, tokens):
    ring = Ring()
    request = ring.stream(tokens)
    if noticed:
        ring.head.gateway_left(0)
    ring.run(HOLD_S - 1)
    assert bool(ring.resume(request).finish) == (tokens == 30)
    ring.head.cancel(Cancel(RING, request.session))  # The old gateway was only paused.
    ring.run_dry()
    assert request.tokens == list(range(39, 39 + tokens))
    assert ring.head.report(True, ring.now).rows_done == 39 + tokens


def test_the_old_gateway_is_told():
    ring = Ring()
    ring.resume(request := ring.stream(500))
    assert ring.told == [Ended(RING, request.session, "taken_over")]


def test_of_two_sendings_the_one_that_lost_its_gateway_is_taken_over():
    ring = Ring()
    first = ring.stream(500)
    ring.deaf.add(second := first.session + 1000)
    opened = ring.head._service.work.sessions[first.session].request
    ring.head.open(2, replace(opened, session=second), ring.now)
    ring.run(1)
    ring.head.gateway_left(2)
    ring.resume(first)
    assert ring.told == [Ended(RING, second, "taken_over")]


@pytest.mark.parametrize("tokens", [15, 5000])
def test_a_stream_that_nobody_resumes_is_stopped_and_forgotten(tokens):
    ring = Ring()
    request = ring.stream(tokens)
    ring.head.gateway_left(0)
    ring.run(HOLD_S + 2)
    assert not ring.head.work.sessions and not ring.resumable
    assert ring.resume(request) == "not_held" and ring.head._service.holding.bytes == 0


def test_only_a_stream_that_has_begun_is_held():
    ring = Ring()
    ring.ask(40, 500)
    held = ring.stream(500)
    ring.ask(40, 500, transcript=b"")
    ring.head.gateway_left(0)
    assert list(ring.head.work.sessions) == [held.session]


def test_a_cancelled_stream_stops_at_once_and_is_not_held():
    ring = Ring()
    request = ring.stream(500)
    ring.head.cancel(Cancel(RING, request.session))
    assert not ring.head.work.sessions and ring.resume(request) == "not_held"


@pytest.mark.parametrize("lingers", [True, False])
@pytest.mark.parametrize("transcript", [b"", None], ids=["with event ids", "without"])
@pytest.mark.parametrize("lost", ["client", "gateway"])
def test_a_lingering_ring_stays_open_for_a_stream_that_may_return(lost, transcript, lingers):
    ring = Ring()
    request = ring.ask(40, 500, transcript=transcript)
    ring.head.closing.assigned(5, leaving=True, lingers=lingers)
    ring.run(3)
    if lost == "client":
        ring.head.cancel(Cancel(RING, request.session))
    else:
        ring.head.gateway_left(0)
    has_ids, was_held = transcript is not None, lost == "gateway" and transcript is not None
    waits = was_held or (lingers and (has_ids or lost == "gateway"))
    for seconds in 1, (HOLD_S if lost == "gateway" else CUT_S) - 2:
        ring.run(seconds)
        assert ring.head.drained == ring.head.closing.closed == (not waits)
    ring.run(HOLD_S if was_held else 2)
    assert ring.head.drained


def test_a_drain_waits_for_a_client_that_resumes_streams_for_as_long_as_it_tries():
    ring = Ring()
    request = ring.ask(40, 500, transcript=b"", client_resumes=True)
    ring.head.closing.assigned(5, leaving=True, lingers=True)
    ring.run(3)
    ring.head.cancel(Cancel(RING, request.session))
    ring.run(PATIENCE_S - 1)
    assert not ring.head.closing.closed
    ring.run(2)
    assert ring.head.drained


def test_a_ring_is_needed_until_the_gateway_has_confirmed_an_answer_s_end():
    ring = Ring()
    ring.stream(30)
    before = ring.now
    ring.run(10)
    ring.head.confirmed(0, before)
    ring.head.confirmed(OTHER_GATEWAY, ring.now)
    assert ring.resumable and not ring.head.work.sessions
    ring.head.confirmed(0, ring.now)
    assert not ring.resumable


@pytest.mark.parametrize("transcript", [b"", None], ids=["with event ids", "without"])
def test_a_ring_is_needed_for_as_long_as_a_silent_gateway_waits_for_an_answer_s_end(transcript):
    ring = Ring()
    ring.ask(40, 30, transcript=transcript)
    ring.head.confirmed(0, ring.now)
    ring.run(ring.head.limits.stall_s - 2)
    assert ring.resumable and not ring.head.work.sessions
    ring.run(4)
    assert not ring.resumable


@pytest.mark.parametrize("news", ["resumed", "read", "closed"])
def test_a_ring_is_not_kept_that_long_once_nobody_can_be_waiting(news):
    ring = Ring()
    request = ring.stream(30)
    ring.run(10)
    if news == "resumed":
        ring.resume(request)
    elif news == "read":
        ring.head.confirmed(0, ring.now)
    else:
        ring.head.gateway_left(0)
    ring.run(HOLD_S)
    assert not ring.resumable


def test_past_the_limit_finished_answers_go_first_and_then_the_one_that_grows(monkeypatch):
    monkeypatch.setattr(holding, "MAX_BYTES", 2 * holding.STREAM_BYTES + 8 * 50)
    ring = Ring()
    short, long = ring.stream(5), ring.stream(5000)
    assert len(list(tokens_of(ring.resume(short).transcript))) == 5
    ring.head.gateway_left(0)
    ring.run(8)
    assert ring.resume(short) == "not_held" and ring.head.work.sessions
    ring.run(18)
    assert not ring.head.work.sessions and ring.resume(long) == "not_held"


def test_only_so_much_is_handed_out_in_a_second(monkeypatch):
    monkeypatch.setattr(holding, "SENT_BYTES_PER_S", 100)
    ring = Ring()
    request = ring.stream(5)
    assert [ring.resume(request) == "not_held" for _ in range(3)] == [False, False, True]
    ring.run(1)
    assert ring.resume(request).finish


def test_one_stream_is_handed_out_only_so_often():
    ring = Ring()
    request, other = ring.stream(5), ring.stream(5)
    assert all(ring.resume(request).finish for _ in range(holding.MAX_RESUMES))
    assert ring.resume(request) == "not_held" and ring.resume(other).finish


def test_a_resume_that_waits_for_a_seat_keeps_its_drain_open_and_its_turn_on_the_new_generation():
    def message(session, request):
        tokens, share = bytes(160), Share(sessions=1)
        asked = RING, session, request.to_bytes(16, "little"), "t", tokens, Options(5000)
        return Open(*asked, share=share, transcript=b"")

    old, new = Ring(), Ring()
    cut = old.stream(500)
    old.head.closing.assigned(5, leaving=True, lingers=True)
    old.head.cancel(Cancel(RING, cut.session))
    other = new.ask(40, 5000, share=Share(sessions=1))
    for second in range(2 * int(CUT_S)):
        old.head.open(0, message(NEW_ID + second, cut.session), old.now, [new.head])
        assert old.head.out.pop()[1].keeps_place
        old.run(1)
    new.head.cancel(Cancel(RING, other.session))
    new.head.open(0, message(NEW_ID, 99), new.now, [old.head])
    assert new.head.out.pop()[1].reason == "overloaded"
    old.head.open(0, message(NEW_ID, cut.session), old.now, [new.head])
    assert list(old.head.work.sessions) == [NEW_ID]


def test_a_stream_that_has_outgrown_its_transcript_keeps_its_place_too(monkeypatch):
    monkeypatch.setattr(holding, "MAX_TRANSCRIPT_BYTES", 20)
    ring = Ring()
    request = ring.stream(500)
    ring.head.closing.assigned(5, leaving=True, lingers=True)
    ring.run(3)
    ring.head.cancel(Cancel(RING, request.session))
    ring.run(CUT_S - 1)
    assert ring.resume(request) == "not_held" and ring.told[-1].keeps_place
    assert not ring.head.closing.closed


def opening(session, request, sessions, **fields):
    asked = RING, session, request.to_bytes(16, "little"), "t", bytes(160), Options(5000)
    return Open(*asked, share=Share(sessions=sessions), transcript=b"", **fields)


def test_a_stream_that_lost_another_ring_gets_its_limited_tenant_s_next_place():
    ring = Ring()
    other = ring.ask(40, 5000, share=Share(sessions=1))
    ring.head.open(0, opening(NEW_ID, 77, 1, lost_ring=True), ring.now)
    assert ring.head.out.pop()[1].keeps_place
    ring.head.cancel(Cancel(RING, other.session))
    ring.head.open(0, opening(NEW_ID + 1, 99, 1), ring.now)
    assert ring.head.out.pop()[1].reason == "overloaded"
    ring.head.open(0, opening(NEW_ID + 2, 77, 1, lost_ring=True), ring.now)
    assert list(ring.head.work.sessions) == [NEW_ID + 2]


@pytest.mark.parametrize("is_a_resume", [False, True])
def test_another_sending_with_no_token_takes_a_cut_stream_s_place_only_if_it_resumes_it(
    is_a_resume,
):
    ring = Ring()
    cut = ring.stream(500)
    if is_a_resume:
        ring.head.cancel(Cancel(RING, cut.session))
    ring.head.open(0, opening(NEW_ID, cut.session, 2), ring.now)
    ring.head.cancel(Cancel(RING, cut.session))
    ring.head.open(0, opening(NEW_ID + 1, 99, 2), ring.now)
    ring.head.open(0, opening(NEW_ID + 2, cut.session, 2), ring.now)
    assert ring.head.out.pop()[1].keeps_place != is_a_resume


def test_a_stream_that_awaits_a_seat_keeps_its_turn_when_another_sending_begins():
    ring = Ring()
    cut = ring.stream(500)
    ring.deaf.add(NEW_ID)
    ring.head.open(0, opening(NEW_ID, cut.session, 2), ring.now)
    ring.head.cancel(Cancel(RING, cut.session))
    ring.ask(40, 5000, share=Share(sessions=2))
    for attempt in (1, 2):
        ring.head.open(0, opening(NEW_ID + attempt, cut.session, 2), ring.now)
        assert ring.head.out.pop()[1].keeps_place
        ring.run(1)
    assert ring.head.work.sessions[NEW_ID].made


def test_a_cut_stream_s_transcript_stays_for_a_while_and_is_sent_only_so_often():
    ring = Ring()
    cuts = ring.stream(500), ring.stream(500)
    for cut in cuts:
        ring.head.cancel(Cancel(RING, cut.session))
    ring.run(HOLD_S - 1)
    for _ in range(holding.MAX_RESUMES + 1):
        assert ring.resume(cuts[0]) == "not_held"
    *sent, last = (len(list(tokens_of(each.transcript))) for each in ring.told)
    assert min(sent) >= len(cuts[0].tokens) and not last
    ring.run(2)
    assert ring.resume(cuts[1]) == "not_held" and not ring.told[-1].transcript
    assert not ring.head._service.holding.bytes
