"""Flex requests wait where others are refused, and leave a draining ring if they may."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.gateway import metrics
from ringserve.gateway.grants import Grant
from ringserve.protocol.control import RingState
from ringserve.protocol.sessions import Cancel, Ended, Progress
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import END, LIMITS, SERVING, Rig, load

FLEX = {"service_tier": "flex"}


def test_flex_work_that_a_head_refuses_or_that_finds_the_rings_full_waits_for_any_time():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask(**FLEX)
    rig.report(1, "a", flex_waiting=LIMITS.sessions)
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "overloaded", 1))
    rig.wait(400)
    assert len(rig.opens) == 1 and not client.error and not rig.status.held
    rig.report(1, "a")
    rig.wait(0.25)
    rig.give(rig.opens[1], 0, finish=END)
    assert client.finish and [each.flex for each in rig.sent[Delivery]] == [True]


def test_flex_work_waits_for_a_ring_and_for_its_tenant_s_rate_and_then_for_a_stated_time():
    rig = Rig(load(1, a=SERVING))
    slow = [rig.ask("word " * 100, grant=Grant(tokens_per_minute=60), **FLEX) for _ in range(2)]
    assert len(rig.opens) == 1 and not slow[1].error
    rig.report(1, "a", healthy=False)
    chat, flex = rig.ask(), rig.ask(**FLEX)
    rig.wait(170)
    assert chat.code == "no_ring" and not any(each.error for each in (flex, *slow))
    rig.wait(20)
    assert flex.code == "no_ring"


def test_flex_work_takes_the_ring_that_has_the_least_of_it():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.report(1, "a", flex_running=4, flex_waiting=6)
    for _ in range(30):
        rig.ask("the same prompt", **FLEX)
    assert sum(each.ring.ring == "a" for each in rig.opens) == 10


@pytest.mark.parametrize(
    ("options", "tokens", "moves"),
    [
        ({}, 0, True),
        ({"stream": False}, 0, True),
        ({"stream": False}, 2, True),
        ({}, 2, False),
        ({"key": "k"}, 0, False),
        ({"generation": 1}, 0, False),
    ],
)
def test_only_flex_work_that_nothing_ties_starts_again_on_new_weights(options, tokens, moves):
    rig = Rig(load(1, a=SERVING))
    client = rig.ask(**FLEX, **options)
    [first] = rig.opens
    for _ in range(45):
        rig.hear(Progress(first.ring, [first.session], [first.session]))
        rig.wait(1)
    assert client.announced and client.announced.name is None
    for index in range(tokens):
        rig.give(first, index)
    rig.assign(load(1, a=RingState.DRAINING), load(2, b=SERVING))
    rig.wait(1)
    assert [(each.ring.generation, each.generated) for each in rig.opens[1:]] == [(2, 0)] * moves
    assert bool(rig.sent[Cancel]) == bool(rig.released) == moves and not client.error


@pytest.mark.parametrize("has_a_token", [True, False])
def test_flex_work_gives_up_what_has_run_for_new_weights_only_once(has_a_token):
    rig = Rig(load(1, a=SERVING))
    rig.ask(stream=False, **FLEX)
    for old, new in (1, 2), (2, 3):
        opened = rig.opens[-1]
        rig.hear(Progress(opened.ring, [opened.session], [opened.session], {opened.session: 1}))
        if has_a_token:
            rig.give(opened, 0)
        rig.assign(load(old, a=RingState.DRAINING), load(new, a=SERVING))
        rig.wait(1)
    assert [each.ring.generation for each in rig.opens] == [1, 2]


def test_flex_work_shows_only_in_its_own_series():
    rig = Rig(load(1, a=SERVING))
    for _ in range(3):
        rig.ask(**FLEX)
    rig.wait(5)
    rig.give(rig.opens[0], 0, finish=END)
    lines = metrics.render(rig.core, 0, 0, None).decode().splitlines()
    assert 'ringserve_gateway_flex_requests{model_name="m"} 2.0' in lines
    assert 'ringserve_gateway_tenant_generation_tokens_total{tenant="t",tier="flex"} 1.0' in lines
    counted = ("vllm:num_requests", "vllm:time_to", "vllm:request_success", "vllm:generation")
    assert all(line.endswith(" 0.0") for line in lines if line.startswith(counted))
    assert not rig.core.tally.recent.report(rig.now)
    assert b"tier=" not in metrics.render(rig.core, 0, 0, "another")


def test_keyed_flex_work_with_no_token_prolongs_no_swap():
    rig = Rig(load(1, a=SERVING))
    clients = [rig.ask(key=key, stream=False, **FLEX) for key in "ab"]
    rig.give(rig.opens[0], 0)
    rig.assign(load(1, a=RingState.DRAINING), load(2, swap=True, a=RingState.WAITING))
    rig.wait(1)
    assert [each.session for each in rig.sent[Cancel]] == [rig.opens[1].session]
    rig.assign(load(1, a=RingState.DRAINING), load(2, swap=True, a=SERVING))
    assert [each.ring.generation for each in rig.opens] == [1, 1, 2]
    assert not any(each.error for each in clients)


def test_a_gateway_that_stops_waits_only_for_flex_work_that_has_begun():
    rig = Rig(load(1, a=SERVING))
    begun, queued = rig.ask(**FLEX), rig.ask(**FLEX)
    rig.give(rig.opens[0], 0)
    rig.core.stop()
    rig.wait(6)
    assert (begun.code, queued.code) == (None, "gateway_stopping")


@pytest.mark.parametrize("withdrawn", ["rollback", "abort", "no share"])
def test_keyed_flex_work_with_no_token_leaves_weights_that_it_would_not_get_now(withdrawn):
    sound = load(1, a=SERVING)
    beside = sound, load(2, share=1.0, b=SERVING)
    rig = Rig(load(2, b=SERVING)) if withdrawn == "rollback" else Rig(*beside)
    clients = [rig.ask(key=key, stream=False, **FLEX) for key in "ab"]
    rig.give(rig.opens[0], 0)
    if withdrawn == "rollback":
        rig.assign(replace(load(2, b=RingState.DRAINING), rolled_back=True), load(3, a=SERVING))
    elif withdrawn == "abort":
        rig.assign(sound, load(2, share=1.0, b=RingState.DRAINING))
    else:
        rig.assign(sound, load(2, share=0.0, b=SERVING))
    rig.wait(3)
    assert [each.ring.ring for each in rig.opens] == ["b", "b", "a"]
    assert not any(each.error for each in clients)


def test_a_begun_flex_stream_waits_for_a_ring_as_long_as_any_flex_work():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask(**FLEX)
    rig.give(rig.opens[0], 0)
    rig.report(1, "a", healthy=False)
    rig.wait(170)
    assert not client.error
    rig.wait(20)
    assert client.code == "stalled"


def test_a_queue_of_keyed_flex_work_keeps_no_drain_open_for_long():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask(key="k", **FLEX)
    [first] = rig.opens
    rig.assign(load(1, a=RingState.DRAINING), load(2, b=SERVING))
    for _ in range(65):
        rig.hear(Progress(first.ring, [first.session], [first.session]))
        rig.wait(1)
    assert [each.ring.generation for each in rig.opens] == [1, 2] and not client.error


@pytest.mark.parametrize("rate", [None, 1])
def test_a_queue_compares_the_rings_once_a_tick_and_holds_up_no_other_line(monkeypatch, rate):
    rig, grant = Rig(), Grant(tokens_per_minute=rate)
    rig.assign(load(1, a=SERVING), load(2, name="n", b=SERVING), models=("m", "n"))
    rig.core.roster.rates.count("t", grant, 1000)
    rig.report(1, "a", flex_waiting=LIMITS.sessions)
    rig.report(2, "b", flex_waiting=LIMITS.sessions)
    queue = [rig.ask(grant=grant, **FLEX) for _ in range(50)]
    rig.ask(tenant="another", model="m" if rate else "n", **FLEX)
    monkeypatch.setattr(rig.core.router, "choose", choose := Mock(wraps=rig.core.router.choose))
    rig.wait(200)
    assert choose.call_count <= 2 * 4 * 200 and not any(each.error for each in queue)
    rig.report(*((1, "a") if rate else (2, "b")))
    rig.wait(0.25)
    assert [each.tenant for each in rig.opens] == ["another"]


def test_a_long_queue_starts_over_several_ticks_and_in_order(monkeypatch):
    monkeypatch.setattr("ringserve.gateway.placing.FLEX_BURST", 4)
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", flex_waiting=LIMITS.sessions)
    for number in range(10):
        rig.ask(tenant=str(number), **FLEX)
    rig.report(1, "a")
    for count in (4, 8, 10):
        rig.wait(0.25)
        assert [each.tenant for each in rig.opens] == [*map(str, range(count))]
