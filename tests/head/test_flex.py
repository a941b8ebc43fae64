"""Flex work gets the time and the cache that other sessions leave, and is no load."""

from random import Random

import pytest

from ringserve.backends.reference import Reference
from ringserve.backends.stand_in.weights import write_model
from ringserve.head import flex as flex_work
from ringserve.protocol.sessions import Share
from tests.head.playing import play
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape, offer

SMALL = Shape(layers=(8,) * 4, row_us=20)


def loops(ring, count, **fields):
    requests = []

    def ask(_=None):
        requests.append(ring.ask(60, ring.rng.randint(10, 30), then=ask, **fields))

    for _ in range(count):
        ask()
    return requests


def made(requests):
    return sum(each.count for each in requests)


def test_chat_that_jumps_onto_a_ring_full_of_flex_work_is_on_time_and_flex_goes_on():
    ring = ModelRing(SMALL)
    flex = loops(ring, 1500, flex=True)
    ring.run(5)
    report, before = ring.report(1), made(flex)
    assert report.flex_sessions == 1500 and report.flex_waiting > 0
    assert (report.running, report.waiting, report.wait_s, report.cache_used) == (0, 0, 0, 0)
    assert report.capacity_used < 0.01 and report.strain < 0.5
    chat = offer(ring, 10, 4, 200, 15)
    ring.run(8)
    assert all(each.good for each in chat)
    assert made(flex) > before + 2000 and all(each.refused > ring.now for each in flex)


def test_flex_work_alone_gets_about_as_much_as_other_work_would():
    totals = []
    for flex in (False, True):
        ring = ModelRing(SMALL)
        requests = loops(ring, 250, flex=flex)
        ring.run(12)
        totals.append(made(requests))
    assert totals[1] > 0.9 * totals[0]


def test_chat_takes_the_cache_from_flex_answers_which_then_go_on():
    ring = Pipeline(4, cache_rows=4000, checks=True)
    flex = [ring.ask(300, 200, flex=True) for _ in range(20)]
    ring.run(1)
    chat = [ring.ask(900, 40) for _ in range(4)]
    ring.run_dry()
    assert all(each.good for each in chat) and all(each.finished for each in flex)
    assert max(each.longest_gap for each in flex) > 1
    assert ring.head.report(True, ring.now).preempted == 0


def test_flex_work_evicts_no_prefix_of_other_work_while_it_has_its_own():
    ring = Pipeline(4, cache_rows=4000, checks=True)
    history = list(range(1600))
    for prompt, flex in (history, False), (history[:800] + [7] * 500, True), *[(900, True)] * 9:
        ring.ask(prompt, 2, flex=flex)
        ring.run_dry()
    again = ring.ask([*history, 1], 2)
    ring.run_dry()
    assert again.cached == 1600


@pytest.mark.parametrize("share", [Share(sessions=2), Share(cache_rows=200)])
def test_a_tenant_s_limits_make_its_flex_work_wait_and_leave_its_chat_alone(share):
    ring = Pipeline(4)
    flex = [ring.ask(100, 20, flex=True, share=share) for _ in range(10)]
    ring.run(0.3)
    assert ring.head.report(True, ring.now).flex_running == 2
    chat = ring.ask(50, 2, share=share)
    ring.run_dry()
    assert chat.good and all(each.finished for each in flex)


@pytest.mark.parametrize("drains", [False, True])
def test_flex_work_waits_through_an_overload_unless_its_ring_drains(drains):
    ring = Pipeline(4, row_s=4e-4)
    flex = [ring.ask(50, 30, flex=True)]
    ring.run(0.5)
    chat = [ring.ask(30_000, 1, resumed=True) for _ in range(4)]
    flex.append(ring.ask(50, 30, flex=True))
    ring.head.closing.assigned(1, leaving=drains)
    ring.run(40)
    assert not chat[-1].finished and [each.finished for each in flex] == [drains] * 2
    assert all(each.longest_standstill(ring.now) < 5 for each in flex)
    ring.run_dry()
    assert all(each.finished for each in (*chat, *flex))


@pytest.mark.parametrize("share", [Share(sessions=2), Share(cache_rows=200)])
@pytest.mark.parametrize(("overload", "places"), [(None, 2), ({"tenant": "other"}, 2), ({}, 1)])
def test_a_tenant_s_limits_hold_in_a_drain_and_it_still_ends(share, overload, places, monkeypatch):
    """If the tenant's own chats take all its places, just one flex session goes on."""
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    ring = Pipeline(4, row_s=4e-4)
    chat = [ring.ask(30_000, 1, resumed=True, **overload) for _ in range(4) if overload is not None]
    flex = [ring.ask(100, 20, flex=True, share=share) for _ in range(8)]
    ring.head.closing.assigned(1, leaving=True)
    most = 0
    for _ in range(400):
        ring.run(0.1)
        most = max(most, sum(bool(each.tokens) and not each.finished for each in flex))
    assert most == places and all(each.finished for each in flex)
    assert not any(each.finished for each in chat[-1:])


@pytest.mark.parametrize("seed", range(6))
def test_every_answer_is_exact_though_flex_work_is_set_aside_and_promoted(
    seed, tmp_path, monkeypatch
):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 2 + 1000 * (seed % 2))
    monkeypatch.setattr(flex_work, "STARVED_S", 0.1)
    write_model(tmp_path, 3, seed=1)
    ring = Pipeline(3, row_s=4e-4, folder=tmp_path, checks=True, cache_rows=640, queue_s=500)
    random, ask = Random(seed), ring.ask
    ring.ask = lambda *asked, **fields: ask(*asked, flex=random.random() < 0.6, **fields)
    ring.after(1, lambda: ring.head.closing.assigned(1, leaving=True))
    requests = play(ring, random, lambda: {"seed": random.getrandbits(64)})
    reference = Reference(tmp_path)
    for request in requests:
        expected = [token for token, _, _ in reference.generate(request.prompt, request.options)]
        assert request.tokens == expected[: len(request.tokens) if request.ended else None]
        assert request.ended != "overloaded" or not request.fields["flex"]
    assert sum(each.finished and each.fields["flex"] for each in requests) > 10
    ring.run(1)
    assert ring.head.work.cache.held == 0


def test_flex_work_in_a_drain_runs_rows_before_the_loader_would_call_its_ring_stuck():
    ring = Pipeline(4, row_s=4e-4, stall_s=15)
    flex = ring.ask(50, 30, flex=True)
    ring.run(0.5)
    chat = [ring.ask(30_000, 1, resumed=True) for _ in range(2)]
    ring.head.closing.assigned(1, leaving=True)
    ring.run(25)
    assert not chat[-1].finished and flex.finished and flex.longest_gap < 10
