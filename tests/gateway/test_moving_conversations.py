"""Conversations move to a new generation as it has room."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.protocol.sessions import DRAIN_S
from tests.gateway.rig import DRAINING, PLACING, SERVING, Rig, load

BUSY = {"spare_rows_per_s": 0}


def turn(rig, words, *later, end=True, **options):
    """Send a turn of the conversation that began with so many words. Return its session."""
    rig.ask("w " * words, *later, **options)
    opened = rig.opens[-1]
    if end:
        rig.give(opened, 0)
        rig.give(opened, 1, finish=Finish.LENGTH)
        rig.hear(rig.reports[opened.ring])
        rig.answered(opened.ring.generation, "w " * words, *later)
    return opened


def goes_to(rig, words, **options):
    return turn(rig, words, "answer", "more", **options).ring.generation


def placing(new=None):
    rig = Rig(load(1, a=SERVING), new or load(2, a=PLACING))
    rig.report(1, "a", running=1)
    return rig


def switch(rig, **figures):
    rig.report(2, "a", **figures)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))


def test_the_less_room_there_is_the_shorter_a_history_must_be_to_move():
    sizes = 100, 1000, 5000
    for spare, generations in (0, [1, 1, 1]), (5500, [2, 1, 1]), (7000, [2, 2, 1]):
        rig = Rig(load(1, a=SERVING))
        for words in sizes:
            turn(rig, words)
        rig.report(1, "a", running=1)
        rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
        rig.report(2, "a", spare_rows_per_s=spare)
        assert [goes_to(rig, words) for words in sizes] == generations


def test_a_burst_of_turns_uses_the_room_up_before_the_next_report():
    rig = placing()
    for words in range(1000, 1030):
        turn(rig, words)
    switch(rig)
    generations = [goes_to(rig, words, end=False) for words in range(1000, 1030)]
    assert generations == [2] * 10 + [1] * 20


@pytest.mark.parametrize(("tokens", "generations"), [(290, [1, 1]), (320, [2, 1]), (400, [2, 2])])
def test_a_turn_prolongs_a_drain_only_by_what_its_history_would_cost(tokens, generations):
    rig, sizes = placing(load(2, a=PLACING, drain_s=None)), (1000, 7000)
    for words in sizes:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=300)
    rig.report(2, "a", **BUSY)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    assert [goes_to(rig, words, max_tokens=tokens) for words in sizes] == generations


@pytest.mark.parametrize(("rings", "generation"), [("a", 1), ("ab", 2)])
def test_a_lone_busy_ring_gives_its_conversations_all_the_time_there_is(rings, generation):
    rig = Rig(load(1, a=SERVING))
    turn(rig, 1000)
    rig.report(1, "a", running=1, tokens_left=300)
    rig.assign(load(1, a=DRAINING), load(2, **dict.fromkeys(rings, SERVING)))
    for name in rings:
        rig.report(2, name, capacity_used=0.9, **BUSY)
    assert goes_to(rig, 1000, max_tokens=400) == generation


def test_a_history_is_not_long_just_because_the_ring_that_would_read_it_is_slow():
    rig = Rig(load(1, a=SERVING))
    turn(rig, 3000)
    rig.report(1, "a", running=1, tokens_left=300)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING, b=SERVING))
    rig.report(2, "a", rows_per_s=1000, **BUSY)
    rig.report(2, "b", strain=3, **BUSY)
    assert goes_to(rig, 3000, max_tokens=400) == 2


def test_turns_that_wait_in_the_old_ring_s_queue_give_later_ones_no_more_time():
    rig = placing(load(2, a=PLACING, drain_s=None))
    for words in 1000, 1001:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=800)
    rig.report(2, "a", **BUSY)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    assert goes_to(rig, 1000, max_tokens=700) == 1
    rig.wait(70)
    assert goes_to(rig, 1001, max_tokens=700) == 2


def test_no_long_turn_goes_to_a_ring_that_has_just_emptied():
    rig = placing()
    turn(rig, 1000)
    switch(rig, **BUSY)
    rig.report(1, "a", running=1, tokens_left=5)
    rig.report(1, "a")
    assert goes_to(rig, 1000, max_tokens=200) == 2


def test_nor_does_one_from_a_gateway_that_never_saw_that_ring_at_work_in_its_drain():
    rig = placing()
    turn(rig, 1000)
    switch(rig, **BUSY)
    rig.report(1, "a", drained_s=1)
    assert goes_to(rig, 1000, max_tokens=200) == 2


def test_while_memory_is_short_no_turn_prolongs_the_drain_and_none_waits_for_it():
    rig = placing()
    for words in 3000, 3001, 3002:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=300, free_cache_rows=10_000)
    rig.report(2, "a", free_cache_rows=10_000)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    assert goes_to(rig, 3000, max_tokens=200) == 1
    assert goes_to(rig, 3001, max_tokens=400) == goes_to(rig, 3002, max_tokens=None) == 2


def test_while_memory_is_short_a_long_history_still_moves_only_when_there_is_time_to_read_it():
    rig = placing()
    for words in 3000, 3001:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=30, free_cache_rows=40_000)
    rig.report(2, "a", free_cache_rows=40_000, rows_per_s=1000, spare_rows_per_s=1000)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    rig.report(2, "a", free_cache_rows=40_000, rows_per_s=1000, **BUSY)
    assert goes_to(rig, 3000, max_tokens=400) == 1


@pytest.mark.parametrize(("wait_s", "drain_s", "generation"), [(0, 50, 1), (7, 50, 2), (7, 90, 1)])
def test_a_turn_that_would_be_late_stays_only_if_drain_s_allows_it(wait_s, drain_s, generation):
    rig = placing()
    turn(rig, 3000)
    rig.report(1, "a", running=1, wait_s=wait_s)
    rig.report(2, "a", wait_s=wait_s, **BUSY)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING, drain_s=drain_s))
    assert goes_to(rig, 3000, max_tokens=50) == generation


def test_a_gateway_that_starts_late_in_a_drain_gives_it_no_more_time():
    first = turn(Rig(load(1, a=SERVING)), 3000)
    rig = Rig()
    rig.silence(1, "a")
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(2, "a", **BUSY)
    rig.answered(1, "w " * 3000)
    held = ((first.conversation, 3000),)
    rig.report(1, "a", running=1, conversations=held, drained_s=DRAIN_S - 15)
    assert [goes_to(rig, 3000, max_tokens=tokens) for tokens in (50, 100)] == [1, 2]


def late_in_a_drain(left_s, sizes, lengths, *, are_cut=False):
    """A busy ring with histories of those sizes, which has given answers of those lengths."""
    rig = Rig(load(1, a=SERVING, drain_s=None))
    for length in lengths:
        opened = turn(rig, 9, "answer", "more", end=False, max_tokens=length if are_cut else None)
        for index in range(length):
            rig.give(opened, index, finish=Finish.LENGTH * (index == length - 1))
    for words in sizes:
        turn(rig, words)
    rig.report(1, "a", running=1, lap_s=1, drained_s=DRAIN_S - left_s)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    rig.report(2, "a", **BUSY)
    return rig


LENGTHS = [2] * 85 + list(range(10, 80, 5))
"""One answer in 100 may pass 75 tokens, one in 20 may pass 55, and one in 10 may pass 30."""


@pytest.mark.parametrize("max_tokens", [None, 2000])
@pytest.mark.parametrize(
    ("left_s", "generations"), [(90, [1, 1, 1]), (60, [2, 1, 1]), (40, [2, 2, 1]), (20, [2, 2, 2])]
)
def test_turns_with_no_telling_limit_leave_by_degrees_and_all_before_the_deadline(
    max_tokens, left_s, generations
):
    sizes = 600, 2600, 6000
    rig = late_in_a_drain(left_s, sizes, LENGTHS)
    assert [goes_to(rig, words, max_tokens=max_tokens) for words in sizes] == generations


@pytest.mark.parametrize(
    ("lengths", "are_cut", "options"),
    [([2] * 5, False, {}), (LENGTHS, True, {}), (LENGTHS, False, {"ignore_eos": True})],
    ids=["few", "cut", "forced"],
)
def test_short_answers_keep_no_turn_of_whose_length_they_say_nothing(lengths, are_cut, options):
    rig = late_in_a_drain(90, [6000], lengths, are_cut=are_cut)
    assert goes_to(rig, 6000, max_tokens=2000, **options) == 2


def test_after_a_rollback_in_mid_drain_no_turn_stays_with_the_rejected_weights():
    rig = placing()
    turn(rig, 3000)
    switch(rig)
    rejected = replace(load(2, a=DRAINING), rolled_back=True)
    rig.assign(replace(load(1, a=DRAINING), rolled_back=True), rejected, load(3, a=SERVING))
    rig.report(3, "a", **BUSY)
    assert goes_to(rig, 3000) == 3


def test_a_conversation_that_the_new_ring_has_cached_moves_though_there_is_no_room():
    rig = Rig(load(1, a=SERVING))
    first = turn(rig, 3000)
    turn(rig, 3001)
    rig.report(1, "a", running=1)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(2, "a", **BUSY)
    held = ((first.conversation, len(first.tokens) // 4 + 1),)
    rig.report(2, "a", conversations=held, **BUSY)
    rig.report(1, "a", conversations=held, running=1)
    assert (goes_to(rig, 3000), goes_to(rig, 3001)) == (2, 1)
