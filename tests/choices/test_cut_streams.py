"""A stream whose connection was cut keeps its place, and its tenant's limits still hold."""

import pytest
from msgspec.structs import replace

from ringserve.head.admission import Admission
from ringserve.protocol.sessions import HOLD_S
from tests.choices.joined import Joined

BODY = {"prompt": "Hi", "max_tokens": 400, "ignore_eos": True, "seed": 1, "stream": True}


@pytest.fixture
def ring(tiny, tmp_path):
    ring = Joined(tiny, tmp_path)
    ring.gateway.heard_horizon(0)
    return ring


def cut_stream(ring, body=BODY, **share):
    """Return the id of its last event."""
    cut = ring.post(body, **share)
    while len(cut.events) < 3:
        ring.run(0.01)
    assert not cut.has_ended
    ring.hang_up(cut)
    return cut.events[-1][0]


def test_a_cut_stream_is_resumed_though_its_tenant_has_sent_another_request(ring):
    event_id = cut_stream(ring, sessions=1)
    other = ring.post(BODY | {"seed": 2}, sessions=1)
    rest = ring.post(BODY, event_id, sessions=1)

    def step():
        ring.report()
        ring.gateway.tick(ring.now)
        ring.run(0.01)

    while not other.has_ended:
        assert not (other.error or rest.error or rest.events)
        step()
    assert ring.post(BODY | {"seed": 3}, sessions=1).error.code == "overloaded"
    while not (rest.has_ended or rest.error):
        step()
    assert rest.has_ended
    assert ring.whole(BODY | {"stream": False, "max_tokens": 1}, sessions=1)


@pytest.mark.parametrize("choices", [1, 2])
@pytest.mark.parametrize("after_s", [HOLD_S - 2, HOLD_S + 2])
def test_a_busy_ring_takes_a_cut_stream_back_for_a_stated_time(ring, monkeypatch, after_s, choices):
    event_id = cut_stream(ring, body := BODY | {"n": choices})
    monkeypatch.setattr(Admission, "_has_room", lambda *_: False)
    ring.run(after_s)
    rest = ring.post(body, event_id)
    assert ring.post(body | {"seed": 5}).error.code == "overloaded"
    ring.run_dry()
    assert rest.has_ended == (after_s < HOLD_S)


@pytest.mark.parametrize("after_s", [0, HOLD_S + 2])
def test_a_begun_stream_is_resumed_though_its_choices_now_exceed_its_tenant_s_limit(ring, after_s):
    event_id = cut_stream(ring, body := BODY | {"n": 3}, sessions=3)
    ring.run(after_s)
    assert ring.post(body, sessions=2).error.status == 400
    rest = ring.post(body, event_id, sessions=2)
    assert ring.post(BODY, sessions=2).error.code == "overloaded"
    ring.run_dry()
    assert rest.has_ended and not rest.error


def test_a_begun_stream_is_resumed_though_its_prompts_now_exceed_its_tenant_s_cache_rows(ring):
    body = BODY | {"prompt": [[number + 1] * 40 for number in range(4)]}
    rest = ring.post(body, cut_stream(ring, body, cache_rows=9000), cache_rows=50)
    ring.run(60)
    assert rest.has_ended and not rest.error


def test_a_begun_stream_is_resumed_though_its_choices_now_exceed_the_plan_s_sessions(ring):
    event_id = cut_stream(ring, body := BODY | {"n": 3})
    ring.head.limits = replace(ring.limits, sessions=2)
    [generation] = ring.gateway.rings.generations.values()
    plan = replace(generation.load.plan, limits=replace(generation.limits, sessions=2))
    generation.load = replace(generation.load, plan=plan)
    assert ring.post(body).error.status == 400
    rest = ring.post(body, event_id)
    ring.run(60)
    assert rest.has_ended and not rest.error
