"""A silent ring's streams move before its lease ends, within a budget for false alarms."""

import pytest
from msgspec.structs import replace

from ringserve.gateway.silences import EARLY_SPAN_S
from ringserve.protocol.sessions import Cancel, RingReport
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import END, IDLE, SERVING, Rig, begun, load, ring_id

BUSY = {"running": 1, "held_rows": 1000}


def cell(rings=4, streams=1):
    names = [f"r{number}" for number in range(rings)]
    rig = Rig(load(1, **dict.fromkeys(names, SERVING)))
    for name in names:
        rig.report(1, name, **BUSY)
    return rig, [begun(rig) for _ in range(streams)]


def stall(rig, name, seconds, where="middle", **figures):
    """The head's own host says nothing. With any other, the head reports its missing heartbeats."""
    rig.silence(1, name)
    for tick in range(1, round(seconds * 4) + 1):
        rig.wait(0.25)
        if where == "middle" and tick > 1:
            rig.report(1, name, **BUSY | {"unanswered_s": tick / 4} | figures)
            rig.silence(1, name)


def is_left(rig, name):
    return not rig.core.rings.views[ring_id(1, name)].healthy


@pytest.mark.parametrize("where", ["head", "middle"])
def test_a_stream_moves_within_half_a_second_and_the_waking_ring_adds_no_token(where):
    rig, [(client, first)] = cell()
    stall(rig, first.ring.ring, 0.5, where)
    [_, replay] = rig.opens
    assert replay.ring != first.ring and (replay.generated, replay.resumed) == (2, True)
    assert rig.sent[Cancel] == [Cancel(first.ring, first.session)]
    for opened, index in (first, 2), (replay, 2), (first, 3), (first, 4):
        rig.give(opened, index)
    rig.report(1, first.ring.ring, **BUSY)
    rig.give(first, 5, finish=END)
    rig.give(replay, 3, finish=END)
    assert client.text == " t0 t1 t2 t3" and len(rig.opens) == 2
    assert [bill.completion_tokens for bill in rig.sent[Delivery]] == [4]


def test_a_stream_returns_to_its_cache_if_its_ring_wakes_first():
    rig, [(_, first)] = cell()
    stall(rig, first.ring.ring, 0.5)
    rig.report(1, first.ring.ring, **BUSY)
    assert len(rig.opens) == 3 and rig.opens[-1].ring == first.ring


def test_a_ring_that_was_left_stays_left_while_it_is_silent():
    rig, _ = cell()
    stall(rig, "r0", 0.5)
    rig.report(1, "r1", healthy=False)
    rig.report(1, "r0", unanswered_s=0.75, running=0)
    assert is_left(rig, "r0")


@pytest.mark.parametrize(("rings", "held_rows"), [(1, 0), (4, 130_000)])
def test_a_ring_is_not_left_early_if_the_others_cannot_soon_read_its_rows(rings, held_rows):
    rig, _ = cell(rings)
    stall(rig, "r0", 1.75, held_rows=held_rows)
    assert not is_left(rig, "r0") and rig.core.healthy


@pytest.mark.parametrize(("rings", "most"), [(32, 1), (96, 3)])
def test_few_rings_are_left_early_at_a_time(rings, most):
    rig, _ = cell(rings, streams=0)
    names = [f"r{number}" for number in range(rings // 2)]
    for name in names:
        rig.report(1, name, **BUSY, unanswered_s=0.5)
    assert sum(is_left(rig, name) for name in names) == most
    rig.wait(EARLY_SPAN_S + 0.25)
    assert sum(is_left(rig, name) for name in names) == 2 * most


@pytest.mark.parametrize("where", ["head", "middle"])
def test_a_ring_that_keeps_pausing_is_left_once_and_then_only_for_a_longer_silence(where):
    rig, [(_, first)] = cell()
    name = first.ring.ring
    for _ in range(5):
        stall(rig, name, 0.5, where)
        rig.report(1, name, **BUSY)
        rig.wait(10)
    assert rig.core.tally.rings_left_early == 1
    stall(rig, name, 1, where)
    assert is_left(rig, name) and rig.core.tally.rings_left_early == 2


def test_neither_an_idle_head_nor_a_late_tick_is_a_silence():
    rig, [(_, first)] = cell()
    rig.now += 0.6
    rig.call("tick")
    rig.report(1, first.ring.ring, running=0)
    stall(rig, first.ring.ring, 0.5, "head")
    assert not rig.core.tally.rings_left_early


def test_replays_go_to_the_rings_with_the_fewest_and_not_to_a_sick_one():
    rig, streams = cell(streams=40)
    rig.report(1, "r1", **BUSY, replay_rows=5000)
    rig.report(1, "r2", **BUSY, strain=1.5)
    rig.report(1, "r3", **BUSY, wait_s=0.5, strain=1)
    stall(rig, "r0", 0.5)
    assert {opened.ring.ring for opened in rig.opens[len(streams) :]} == {"r3"}


def test_replays_do_not_all_go_to_the_one_easy_ring_that_every_other_gateway_sees_too():
    rig, streams = cell(rings=24, streams=720)
    for number in range(2, 24):
        rig.report(1, f"r{number}", **BUSY, strain=2)
    stall(rig, "r0", 0.5)
    rings = [opened.ring.ring for opened in rig.opens[len(streams) :]]
    assert 0 < rings.count("r1") < len(rings) / 3


def test_replays_spread_over_all_rings_whose_strain_is_usual():
    rig, streams = cell(rings=13, streams=780)
    for number in range(1, 13):
        rig.report(1, f"r{number}", **BUSY, strain=1 + number / 10, rows_per_s=1e9)
    stall(rig, "r0", 0.5)
    rings = [opened.ring.ring for opened in rig.opens[len(streams) :]]
    assert max(map(rings.count, rings)) < 2 * len(rings) / 12 and "r12" not in rings


def test_a_replay_avoids_a_ring_whose_cache_is_full():
    rig, streams = cell(rings=3, streams=30)
    rig.report(1, "r1", **BUSY, free_cache_rows=0)
    stall(rig, "r0", 0.5)
    assert {opened.ring.ring for opened in rig.opens[len(streams) :]} == {"r2"}


def test_a_lost_ring_s_prompts_do_not_all_go_to_the_one_easy_ring():
    rig, _ = cell(rings=24, streams=0)
    asked = [rig.ask() for _ in range(720)]
    for number in range(2, 24):
        rig.report(1, f"r{number}", **BUSY, strain=5)
    stall(rig, "r0", 0.5)
    rings = [opened.ring.ring for opened in rig.opens[len(asked) :]]
    assert 0 < rings.count("r1") < len(rings) / 3


def test_a_head_that_falls_silent_before_it_has_reported_its_first_streams_is_left():
    rig, [(_, first)] = cell()
    rig.report(1, first.ring.ring, running=0)
    stall(rig, first.ring.ring, 0.75, "head")
    assert is_left(rig, first.ring.ring)


@pytest.mark.parametrize("to_tick_s", [0.01, 0.05, 0.1, 0.14, 0.16, 0.2, 0.24])
@pytest.mark.parametrize(("running", "most_s"), [(1, 0.65), (0, 0.9)])
def test_a_silent_head_is_left_in_time_wherever_the_ticks_fall(running, most_s, to_tick_s):
    rig, [(_, first)] = cell()
    rig.report(1, first.ring.ring, running=running)
    rig.now += 0.25 - to_tick_s
    rig.give(first, 2)
    heard_at = rig.now
    rig.silence(1, first.ring.ring)
    rig.now += to_tick_s
    while rig.now <= heard_at + most_s:
        rig.call("tick")
        rig.now += 0.25
    assert rig.core.tally.rings_left_early == 1


@pytest.mark.parametrize("stays", [True, False], ids=["a host that stays", "the outgoing host"])
def test_a_draining_stream_moves_to_the_next_placement_only_if_that_goes_on(stays):
    def report(ring, **figures):
        rig.reports[ring] = replace(RingReport(ring, rig.now, True, **IDLE | BUSY), **figures)

    rig, [(_, first)] = cell(rings=1)
    before = load(1, r0=SERVING)
    moved = replace(before.load, placements={"r0": 1})
    old, new = first.ring, moved.ring_id("r0")
    rig.assign(replace(before, load=moved, outgoing={"r0": before.load.plan.rings[0]}))
    report(new)
    report(old, handed_over=True)
    rig.wait(2)
    for tick in range(2, 16):
        report(old, handed_over=True, unanswered_s=tick / 4, healthy=tick < 8)
        if stays and tick > 3:  # An idle head notices later.
            report(new, unanswered_s=tick / 4, healthy=tick < 8)
        rig.wait(0.25)
        assert stays or tick < 6 or rig.opens[-1].ring == new
    report(new)
    rig.wait(0.25)
    report(old, handed_over=True)
    rig.wait(2)
    assert [each.ring for each in rig.opens] == ([old] if stays else [old, new])


def test_a_late_report_that_left_its_head_in_time_delays_no_later_replay():
    rig, [(_, first)] = cell()
    name, sent_at = first.ring.ring, rig.now
    rig.silence(1, name)
    rig.now += 0.7
    rig.hear(RingReport(first.ring, sent_at + 0.25, True, **IDLE | BUSY))
    rig.call("tick")
    stall(rig, name, 0.5)
    assert is_left(rig, name)


def test_a_pause_that_was_no_false_alarm_delays_no_later_replay():
    rig, [(_, first)] = cell()
    rig.now += 0.39
    rig.report(1, first.ring.ring, **BUSY)
    stall(rig, first.ring.ring, 0.5)
    assert is_left(rig, first.ring.ring)


def test_a_ring_is_left_after_a_second_whatever_pauses_it_has_had():
    rig, [(_, first)] = cell()
    stall(rig, first.ring.ring, 1.75)
    rig.report(1, first.ring.ring, **BUSY)
    rig.wait(10)
    stall(rig, first.ring.ring, 1)
    assert rig.core.tally.rings_left_early == 2


@pytest.mark.parametrize(("own_pause_s", "opens"), [(0, 2), (0.4, 1)])
def test_a_silent_head_is_left_between_ticks_while_others_report(own_pause_s, opens):
    rig, [(_, first)] = cell()
    other = next(name for name in ("r0", "r1") if name != first.ring.ring)
    until = rig.now + 0.65
    rig.now += own_pause_s
    while rig.now < until - 0.06:
        rig.now += 0.06
        rig.report(1, other, **BUSY)
    assert len(rig.opens) == opens
