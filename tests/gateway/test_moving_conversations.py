"""Conversations move to a new generation as it has room, and long ones are read in their pauses."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.backends.prompts import checked_ids
from ringserve.gateway import histories
from ringserve.protocol.sessions import DRAIN_S, Cancel, Ended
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


def warmed(rig):
    rig.wait(0.5)
    return [opened for opened in rig.opens if opened.purpose == "warm"]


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


def test_while_memory_is_short_no_turn_prolongs_the_drain_and_none_waits_for_it():
    rig = placing()
    for words in 3000, 3001, 3002:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=300, free_cache_rows=10_000)
    rig.report(2, "a", free_cache_rows=10_000)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    assert not warmed(rig)
    assert goes_to(rig, 3000, max_tokens=200) == 1
    assert goes_to(rig, 3001, max_tokens=400) == goes_to(rig, 3002, max_tokens=None) == 2


def test_while_memory_is_short_a_long_history_still_moves_only_when_there_is_time_to_read_it():
    rig = placing()
    for words in 3000, 3001:
        turn(rig, words)
    rig.report(1, "a", running=1, tokens_left=30, free_cache_rows=40_000)
    rig.report(2, "a", free_cache_rows=40_000, rows_per_s=1000, spare_rows_per_s=1000)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    assert len(warmed(rig)) == 1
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


def test_a_rollback_in_mid_drain_ends_the_warming_of_the_rejected_weights():
    rig = placing()
    turn(rig, 3000)
    switch(rig)
    [sent] = warmed(rig)
    rejected = replace(load(2, a=DRAINING), rolled_back=True)
    rig.assign(replace(load(1, a=DRAINING), rolled_back=True), rejected, load(3, a=SERVING))
    assert [each.ring.generation for each in warmed(rig)] == [2, 3]
    assert rig.sent[Cancel] == [Cancel(sent.ring, sent.session)]
    rig.report(3, "a", **BUSY)
    assert goes_to(rig, 3000) == 3


def test_long_histories_are_warmed_newest_first_for_their_own_tenant_once_there_is_room():
    rig = placing()
    turns = [turn(rig, 3000, tenant="ann"), turn(rig, 4000, tenant="bob", cache_salt="s")]
    turn(rig, 100)
    assert not warmed(rig)
    switch(rig, **BUSY)
    assert not warmed(rig)
    rig.report(2, "a")
    for count, original in enumerate(reversed(turns), 1):
        sent = warmed(rig)
        assert len(sent) == count
        assert sent[-1].tokens == original.tokens + (500).to_bytes(4, "little")
        assert (sent[-1].ring.generation, sent[-1].tenant) == (2, original.tenant)
        assert sent[-1].conversation == original.conversation
        assert sent[-1].options.cache_salt == original.options.cache_salt
        rig.give(sent[-1], 0, finish=Finish.LENGTH)
    assert len(warmed(rig)) == 2


def test_a_conversation_that_another_gateway_has_warmed_moves_though_there_is_no_room():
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


@pytest.mark.parametrize(("figures", "cancels"), [(BUSY, 0), ({}, 1)])
def test_warming_outlasts_a_turn_that_stays_but_not_one_that_moves(figures, cancels):
    rig = placing()
    turn(rig, 3000)
    switch(rig)
    [sent] = warmed(rig)
    rig.report(2, "a", **figures)
    generation = goes_to(rig, 3000, end=False)
    rig.report(generation, "a", conversations=((sent.conversation, 3100),), running=1)
    assert warmed(rig) == [sent]
    assert rig.sent[Cancel] == [Cancel(sent.ring, sent.session)] * cancels


def test_a_history_is_dropped_if_its_ring_refuses_it_or_its_next_turn_reaches_another_gateway():
    rig = placing()
    elsewhere, _ = turn(rig, 3000), turn(rig, 4000)
    switch(rig)
    [sent] = warmed(rig)
    rig.report(1, "a", conversations=((elsewhere.conversation, 3100),), running=1)
    rig.hear(Ended(sent.ring, sent.session, "overloaded"))
    assert warmed(rig) == [sent]


def test_a_history_is_sent_again_after_the_link_to_its_head_was_lost():
    rig = placing()
    turn(rig, 3000)
    switch(rig)
    rig.call("head_lost", "a")
    first, again = warmed(rig)
    assert first.tokens == again.tokens


@pytest.mark.parametrize(
    "change", ["tokenizer.json", "chat_template.jinja", "vocabulary", "canary"]
)
def test_a_canary_or_a_generation_with_other_tokens_gets_no_history(change):
    new = load(2, a=SERVING, share=0.0 if change == "canary" else None)
    new = replace(new, load=replace(new.load, pin=replace(new.load.pin, digests={change: "1"})))
    rig = placing(replace(new, states={"a": PLACING}))
    if change == "vocabulary":
        rig.tokenizer.ids = lambda ids: checked_ids(ids, 1000)
    turn(rig, 3000)
    rig.assign(load(1, a=SERVING if change == "canary" else DRAINING), new)
    assert not warmed(rig)


@pytest.mark.parametrize(
    ("limit", "value"), [("MAX_HISTORIES", 2), ("MAX_ROWS", 7000), ("KEEP_S", 25)]
)
def test_the_oldest_histories_are_forgotten_at_each_limit(monkeypatch, limit, value):
    monkeypatch.setattr(histories, limit, value)
    rig, turns = placing(), []
    for words in range(3000, 3004):
        turns.append(turn(rig, words))
        rig.wait(10)
    switch(rig)
    for _ in turns:
        rig.give(warmed(rig)[-1], 0, finish=Finish.LENGTH)
    assert [each.conversation for each in warmed(rig)] == [e.conversation for e in turns[:1:-1]]
