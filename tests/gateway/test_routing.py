"""Which ring a request goes to."""

import gc
import re
import weakref
from collections import Counter

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway import metrics
from ringserve.gateway.balance import Homes
from ringserve.gateway.draining import LONG_ANSWER_S
from ringserve.gateway.rings import Rings
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.sessions import DRAIN_S, Ended, Tokens
from tests.gateway.fleet import Fleet, many_short_prompts, one_long_prompt
from tests.gateway.rig import DRAINING, LIMITS, PLACING, SERVING, WAITING, Rig, load, ring_id
from tests.safeguards.rig import RING, assignment

FOUR = dict.fromkeys("abcd", SERVING)
LONG = "word " * 2000


def route(rig, *turns, end=True, **options):
    before = len(rig.opens)
    rig.ask(*turns, **options)
    [opened] = rig.opens[before:]
    if end:
        rig.give(opened, 0, finish=Finish.LENGTH)
        rig.hear(rig.reports[opened.ring])
        rig.answered(opened.ring.generation, *turns)
    return opened.ring


def spread(rig, requests=400, **options):
    return Counter(route(rig, **options) for _ in range(requests))


def test_gateways_agree_on_a_conversation_s_ring_with_no_shared_state():
    one, other = Rig(load(1, **FOUR), seed=1), Rig(load(1, **FOUR), seed=2)
    firsts = [route(one, f"topic {number}") for number in range(400)]
    assert firsts == [route(other, f"topic {number}", "answer", "more") for number in range(400)]
    assert min(Counter(firsts).values()) > 70 and len(set(firsts)) == 4


def test_losing_a_ring_moves_only_its_own_conversations():
    whole, short = Rig(load(1, **FOUR)), Rig(load(1, **FOUR))
    short.report(1, "d", healthy=False)
    pairs = [(route(whole, f"topic {n}"), route(short, f"topic {n}")) for n in range(200)]
    assert all(before == after for before, after in pairs if before.ring != "d")
    assert {after.ring for before, after in pairs if before.ring == "d"} == set("abc")


def test_a_long_shared_prefix_has_one_home_for_each_tenant():
    rig = Rig(load(1, **FOUR))
    assert len({route(rig, f"{LONG} question {number}") for number in range(20)}) == 1
    assert len({route(rig, LONG, tenant=f"t{number}") for number in range(20)}) > 1


def test_a_burst_of_one_prompt_spills_over_every_ring():
    rig = Rig(load(1, **FOUR))
    counts = Counter(route(rig, "the same", end=False) for _ in range(400))
    assert len(counts) == 4 and max(counts.values()) < 130


def test_a_conversation_leaves_a_busy_home_and_then_stays_where_its_cache_is():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    home = route(rig, "topic")
    rig.report(1, home.ring, wait_s=0.3, strain=0.8)
    assert route(rig, "topic", "answer", "more") == home
    rig.report(1, home.ring, wait_s=3, strain=1.6)
    away = route(rig, "topic", "answer", "more")
    rig.report(1, home.ring)
    assert away != home and route(rig, "topic", "answer", "more", "answer", "again") == away


def test_a_later_turn_waits_for_its_cache_while_it_would_still_be_in_time():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    home = route(rig, "topic")
    rig.report(1, home.ring, wait_s=1, strain=1.02)
    assert route(rig, "topic", "answer", "more") == home
    assert home not in spread(rig, 20)


@pytest.mark.parametrize(("strain", "words"), [(1.1, 10), (1.02, 3000)])
def test_a_later_turn_that_would_miss_stays_unless_another_ring_has_room_for_it(strain, words):
    rig, history = Rig(load(1, a=SERVING, b=SERVING)), "word " * words
    home = route(rig, history)
    for name in "ab":
        rig.report(1, name, strain=3 if name == home.ring else strain)
    assert route(rig, history, "answer", "more") == home


def test_a_refused_turn_adds_no_prefill_to_an_overload_and_keeps_its_home():
    rig = Rig(load(1, **FOUR))
    home = route(rig, LONG)
    for strain, tries in (1.1, 1), (0, 3):
        for name in FOUR:
            rig.report(1, name, strain=strain)
        before, client = len(rig.opens), rig.ask(LONG, "answer", "more")
        while not client.error:
            rig.hear(Ended(rig.opens[-1].ring, rig.opens[-1].session, "overloaded", 1))
        assert len(rig.opens) - before == tries and rig.opens[before].ring == home
    assert route(rig, LONG, "answer", "more") == home and rig.opens[-1].later_turn


def test_chats_that_begin_with_one_greeting_each_keep_a_home_of_their_own():
    rig, homes = Rig(load(1, **FOUR)), []
    chats = [("Hi", "Hello!", f"question {number}") for number in range(8)]
    for chat, name in zip(chats, 2 * [*FOUR], strict=True):
        homes.append(ring_id(1, name))
        route(rig, *chat)
        rig.hear(replace(rig.reports[homes[-1]], conversations=((rig.opens[-1].conversation, 9),)))
    assert [route(rig, *chat, LONG, "more") for chat in chats] == homes


@pytest.mark.parametrize(
    "figures", [{"strain": 0.98}, {"cache_used": 0.9}, {"running": 4000}, {"wait_s": 3}]
)
def test_first_turns_avoid_a_ring_that_is_nearer_a_limit_whatever_its_sessions(figures):
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.report(1, "a", **{"running": 100} | figures)
    rig.report(1, "b", running=200, strain=0.7)
    assert spread(rig, 50) == {ring_id(1, "b"): 50}


@pytest.mark.parametrize("figures", [{"capacity_used": 0.9}, {"spare_rows_per_s": 1000}])
def test_among_rings_on_target_first_turns_take_the_one_with_more_to_spare(figures):
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.report(1, "a", strain=0.95, **figures)
    rig.report(1, "b", strain=0.97, capacity_used=0.6, spare_rows_per_s=5000)
    assert spread(rig, 50) == {ring_id(1, "b"): 50}


def test_a_fifth_of_the_rings_that_is_sick_gets_next_to_no_first_turns():
    rig = Rig(load(1, **dict.fromkeys("abcdefghij", SERVING)))
    for name in "abcdefghij":
        rig.report(1, name, strain=1.4 if name in "ab" else 0.8)
    counts = spread(rig)
    assert counts[ring_id(1, "a")] + counts[ring_id(1, "b")] <= 6


@pytest.mark.parametrize(
    ("report", "cached", "fate"),
    [
        ({}, 2000, "kept"),
        ({}, 16, "evicted"),
        ({"wait_s": 5, "strain": 2.6}, 0, "queue"),
        ({"lap_s": 1, "strain": 2}, 0, "token_gap"),
        ({"slow_stages": (1,), "strain": 2}, 0, "slow_stage"),
        ({"healthy": False}, 0, "ring_gone"),
    ],
)
def test_later_turns_are_counted_by_what_became_of_their_cache(report, cached, fate):
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.report(1, route(rig, LONG).ring, **report)
    ring = route(rig, LONG, "answer", "more", end=False)
    session = rig.opens[-1].session
    rig.hear(Tokens(ring, [(session, 0, 1, b"a", Finish.LENGTH)], {session: cached}))
    page = metrics.render(rig.core, 0, 0, None).decode()
    assert re.findall(r'later_turns_total{cache="(\w+)".*} 1', page) == [fate]


def test_a_slow_ring_takes_only_what_the_others_cannot():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.report(1, "a", slow_stages=(3,))
    assert spread(rig, 50) == {ring_id(1, "b"): 50}
    rig.report(1, "b", wait_s=5)
    assert spread(rig, 50) == {ring_id(1, "a"): 50}


def test_a_broken_ring_s_sessions_spread_over_all_the_others():
    rig = Rig(load(1, **FOUR))
    for _ in range(400):
        route(rig, end=False)
        rig.give(rig.opens[-1], 0)
    rig.wait(0.25)
    rig.report(1, "a", healthy=False)
    replays = Counter(each.ring.ring for each in rig.opens[400:])
    assert set(replays) == set("bcd") and max(replays.values()) - min(replays.values()) <= 2


def test_a_resting_ring_is_reported_once_empty_and_comes_back():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    ring = route(rig, end=False)
    rig.assign(load(1, a=SERVING, b=SERVING, resting=[ring.ring]))
    assert ring not in spread(rig, 30) and not rig.released
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    assert rig.released == (ring,)
    rig.assign(load(1, a=SERVING, b=SERVING))
    assert not rig.released and ring in spread(rig, 30)


def test_a_rollout_that_is_part_way_uses_old_and_new_rings():
    rig = Rig(load(1, a=DRAINING, b=SERVING, c=SERVING), load(2, a=SERVING, b=PLACING, c=PLACING))
    assert set(spread(rig)) == {ring_id(2, "a"), ring_id(1, "b"), ring_id(1, "c")}
    assert rig.released == (ring_id(1, "a"),)


def reloading():
    rig = Rig(load(1, a=SERVING))
    route(rig, "a long stream", end=False)
    for topic in "wxyz":
        route(rig, topic + LONG)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    return rig


def test_a_conversation_stays_on_a_draining_ring_only_while_the_new_one_is_busy():
    rig = reloading()
    assert route(rig, "w" + LONG, "answer", "more").generation == 2
    rig.report(2, "a", wait_s=1.5)
    assert route(rig, "x" + LONG, "answer", "more").generation == 1
    assert route(rig, "w" + LONG, "answer", "more", "answer", "again").generation == 2
    assert route(rig, "a new conversation").generation == 2


def test_a_conversation_stays_on_a_draining_ring_while_the_new_one_has_no_wait_and_no_spare_time():
    rig = reloading()
    assert route(rig, "w" + LONG, "answer", "more").generation == 2
    rig.report(2, "a", spare_rows_per_s=0)
    assert route(rig, "x" + LONG, "answer", "more").generation == 1
    rig.report(1, "a", wait_s=8)
    assert route(rig, "y" + LONG, "answer", "more").generation == 2


def test_new_chats_with_the_same_worked_examples_do_not_stay_on_a_draining_ring():
    rig, examples = Rig(load(1, a=SERVING)), ("w" + LONG, "an example's answer")
    route(rig, "a long stream", end=False)
    route(rig, *examples, "one question")
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(2, "a", spare_rows_per_s=0)
    assert route(rig, *examples, "one question", "answer", "more").generation == 1
    assert route(rig, *examples, "another question").generation == 2


def test_a_conversation_from_another_gateway_stays_if_the_draining_ring_holds_it():
    rig, other = reloading(), Rig(load(1, a=SERVING))
    route(other, "u" + LONG)
    rig.answered(1, "u" + LONG)
    rig.report(1, "a", conversations=((other.opens[0].conversation, 2000),))
    rig.report(2, "a", wait_s=1.5)
    assert route(rig, "u" + LONG, "answer", "more").generation == 1
    assert route(rig, "v" + LONG, "answer", "more").generation == 2


def test_a_draining_ring_takes_later_turns_until_its_head_closes_or_time_is_up():
    for end in (lambda rig: rig.report(1, "a", closed=True), lambda rig: rig.wait(172)):
        rig = Rig(load(1, a=SERVING))
        route(rig, "w" + LONG)
        rig.report(1, "a", lap_s=0.18, running=50)
        rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
        rig.report(2, "a", spare_rows_per_s=0)
        assert route(rig, "w" + LONG, "answer", "more").generation == 1
        end(rig)
        rig.wait(1)
        assert route(rig, "w" + LONG, "answer", "more").generation == 2


def test_only_the_last_of_several_draining_generations_keeps_its_conversations():
    rig = reloading()
    rig.report(1, "a", lap_s=0.18, running=50)
    rig.assign(load(1, a=DRAINING), load(2, a=DRAINING), load(3, a=SERVING))
    rig.report(3, "a", spare_rows_per_s=0)
    assert route(rig, "w" + LONG, "answer", "more").generation == 3


def test_no_conversation_stays_on_a_draining_ring_that_is_broken():
    rig = reloading()
    rig.report(2, "a", wait_s=1.5)
    rig.report(1, "a", healthy=False)
    assert route(rig, "w" + LONG, "answer", "more").generation == 2


def test_a_conversation_leaves_a_draining_ring_in_time_to_finish():
    rig = reloading()
    rig.report(2, "a", wait_s=1.5)
    assert route(rig, "w" + LONG, "answer", "more", max_tokens=1000).generation == 2
    assert route(rig, "x" + LONG, "answer", "more", max_tokens=None).generation == 2
    for index in range(160):
        rig.give(rig.opens[0], index)
        rig.wait(1)
    assert route(rig, "y" + LONG, "answer", "more").generation == 2


def test_a_long_answer_stays_on_a_draining_ring_if_it_could_also_wait_out_the_queue():
    rig = reloading()
    rig.report(2, "a", wait_s=1.5)
    assert route(rig, "w" + LONG, "answer", "more", max_tokens=600).generation == 1
    assert route(rig, "x" + LONG, "answer", "more", max_tokens=660).generation == 2


def test_during_a_swap_a_draining_ring_takes_what_will_not_prolong_the_drain():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", tokens_left=300)
    rig.assign(load(1, a=DRAINING), load(2, a=WAITING))
    assert route(rig, max_tokens=200).generation == 1
    rig.report(1, "a", tokens_left=200)
    assert route(rig, max_tokens=100).generation == 1
    for max_tokens in (200, None):
        rig.ask(max_tokens=max_tokens)
    assert len(rig.opens) == 2 and rig.core.healthy
    rig.assign(load(1, a=DRAINING))
    assert not rig.core.healthy
    assert rig.ask(max_tokens=5).code == "no_ring"


@pytest.mark.parametrize(("ignore_eos", "code"), [(True, "generation_retired"), (False, None)])
def test_a_resend_that_is_sure_to_outlast_the_drain_is_refused_before_it_begins(ignore_eos, code):
    rig, body = Rig(load(1, a=SERVING)), {"max_tokens": 500, "ignore_eos": ignore_eos}
    first = rig.ask("hello", **body)
    rig.give(rig.opens[0], 0)
    rig.report(1, "a", lap_s=0.1)
    rig.assign(load(1, a=DRAINING, drain_s=60), load(2, a=SERVING))
    assert rig.ask("hello", key=str(first.heading.id), **body).code is None
    rig.wait(15)
    assert rig.ask("hello", key=str(first.heading.id), **body).code == code


def test_a_resend_that_fits_a_drain_only_if_it_starts_at_once_is_refused():
    rig, body = Rig(load(1, a=SERVING)), {"max_tokens": 550, "ignore_eos": True}
    first = rig.ask("hello", **body)
    rig.give(rig.opens[0], 0)
    rig.report(1, "a", lap_s=0.1)
    rig.assign(load(1, a=DRAINING, drain_s=60), load(2, a=SERVING))
    assert rig.ask("hello", key=str(first.heading.id), **body).code == "generation_retired"


@pytest.mark.parametrize(
    ("max_tokens", "wait_s", "taken"),
    [(20, 0, True), (20, 6, False), (99, 0, False), (None, 0, False)],
)
def test_a_drain_as_short_as_the_queue_takes_the_resends_that_end_in_it(max_tokens, wait_s, taken):
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("hello", max_tokens=max_tokens)
    rig.give(rig.opens[0], 0)
    rig.report(1, "a", lap_s=0.1, wait_s=wait_s)
    rig.assign(load(1, a=DRAINING, drain_s=LIMITS.queue_s), load(2, a=SERVING))
    rig.wait(1)
    resend = rig.ask("hello", key=str(first.heading.id), max_tokens=max_tokens)
    assert (resend.code, len(rig.opens)) == ((None, 2) if taken else ("generation_retired", 1))


def test_with_no_limit_on_a_drain_any_turn_may_stay_but_only_for_a_while():
    rig = Rig(load(1, a=SERVING, drain_s=None))
    first = rig.ask("a long stream")
    for topic in "wx":
        route(rig, topic + LONG)
    rig.report(1, "a", lap_s=0.18, running=50)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=SERVING, drain_s=None))
    rig.report(2, "a", spare_rows_per_s=0)
    for index in range(int(DRAIN_S) + 1):
        if index == DRAIN_S - LONG_ANSWER_S - 2:
            assert route(rig, "w" + LONG, "answer", "more", max_tokens=None).generation == 1
        if index == DRAIN_S - 12:
            assert route(rig, "w" + LONG, "answer", "more", max_tokens=50).generation == 1
            assert route(rig, "w" + LONG, "answer", "more", max_tokens=70).generation == 2
        if index == DRAIN_S - 2:
            assert rig.ask("a long stream", key=str(first.heading.id)).code is None
        rig.give(rig.opens[0], index)
        rig.wait(1)
    assert route(rig, "x" + LONG, "answer", "more").generation == 2
    assert rig.ask("a long stream", key=str(first.heading.id)).code == "generation_retired"
    assert first.code is None and not rig.released


def rollback(**states):
    assigned = load(3, **states)
    return replace(assigned, load=replace(assigned.load, rolls_back=1))


@pytest.mark.parametrize("other_ring", [DRAINING, SERVING])
def test_once_a_rollback_serves_no_new_request_gets_the_weights_that_it_undid(other_ring):
    rig = Rig(load(2, a=SERVING, b=SERVING))
    running = rig.ask("a long stream", max_tokens=5000)
    rig.give(rig.opens[0], 0)
    for topic in range(20):
        route(rig, f"{topic} {LONG}")
    for name in "ab":
        rig.report(2, name, lap_s=0.18, running=50)
    rig.assign(load(2, a=SERVING, b=SERVING), rollback(a=PLACING, b=PLACING))
    assert route(rig).generation == 2
    rig.assign(load(2, a=DRAINING, b=other_ring), rollback(a=SERVING, b=PLACING), rollback=3)
    before = len(rig.opens)
    for topic in range(20):
        rig.ask(f"{topic} {LONG}", "answer", "more")
        rig.ask()
    assert rig.ask(generation=2).code == "generation_retired"
    rig.report(3, "a", healthy=False)
    rig.ask()
    rig.wait(5)
    assert {opened.ring.generation for opened in rig.opens[before:]} == {3}
    rig.give(rig.opens[0], 1, finish=Finish.LENGTH)
    assert running.text == " t0 t1"


def test_few_requests_wait_for_the_end_of_a_long_drain_and_more_once_it_is_near():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", tokens_left=1000, lap_s=0.1)
    rig.assign(load(1, a=DRAINING), load(2, a=WAITING))
    for tokens_left, waiting in (1000, 20), (50, 100):
        rig.report(1, "a", tokens_left=tokens_left, lap_s=0.1)
        codes = {rig.ask("word " * 1000, max_tokens=None).code for _ in range(120)}
        assert codes == {None, "overloaded"} and len(rig.core.answers.waiting) == waiting


def test_a_request_that_was_let_wait_for_a_swap_outlasts_a_drain_up_to_the_longest_silence():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", tokens_left=9000, lap_s=0.1)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=WAITING, drain_s=None))
    early = rig.ask(max_tokens=None)
    rig.wait(179)
    assert early.code is None
    rig.wait(2)
    assert early.code == "no_ring"
    client = rig.ask(max_tokens=None)
    rig.wait(155)
    rig.assign(load(2, a=PLACING), retired=[1])
    rig.wait(20)
    rig.assign(load(2, a=SERVING), retired=[1])
    assert client.code is None and rig.opens[0].ring.generation == 2


def test_a_swap_s_drain_ends_although_the_answers_that_it_takes_start_late():
    rig = Rig(load(1, a=SERVING, drain_s=None))
    rig.report(1, "a", tokens_left=100)
    rig.assign(load(1, a=DRAINING, drain_s=None), load(2, a=WAITING, drain_s=None))
    for _ in range(40):
        rig.ask(max_tokens=50)
        rig.wait(1)
    assert 5 < len(rig.opens) < 20


def test_a_ring_whose_head_has_closed_gets_no_later_turn():
    rig = reloading()
    rig.report(2, "a", wait_s=1.5)
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    assert rig.released == (ring_id(1, "a"),)
    rig.report(1, "a", closed=True)
    assert route(rig, "x" + LONG, "answer", "more").generation == 2


def test_a_broken_canary_s_share_goes_back():
    rig = Rig(load(1, a=SERVING), load(2, share=1.0, b=SERVING))
    rig.report(2, "b", healthy=False)
    assert spread(rig, 20) == {ring_id(1, "a"): 20}


def test_a_generation_that_is_not_served_is_refused_by_name():
    rig = Rig()
    rig.assign(load(2, a=SERVING), retired=[1])
    gone, unknown = rig.ask(generation=1), rig.ask(generation=9)
    rig.wait(11)
    assert (gone.code, unknown.code) == ("generation_retired", "generation_not_found")


def test_the_model_s_name_is_honoured_while_two_are_served():
    rig = Rig(load(1, a=SERVING), load(2, name="next", a=PLACING, b=SERVING))
    assert spread(rig, 20, model="m") == {ring_id(1, "a"): 20}
    assert spread(rig, 20, model="next") == {ring_id(2, "b"): 20}
    assert rig.ask(model="nothing").code == "model_not_found"


def test_with_nothing_loaded_a_request_is_refused_at_once():
    rig = Rig()
    rig.assign(retired=[1])
    assert rig.ask().code == "no_ring"


def test_a_generation_that_is_gone_frees_its_tokenizer_with_no_collection():
    rings, tokenizer = Rings(), StandInTokenizer()
    rings.assign(assignment("h1", RING), 0)
    rings.generations[RING.generation].tokenizer, left = tokenizer, weakref.ref(tokenizer)
    del tokenizer
    gc.disable()
    try:
        rings.assign(assignment("h1", sequence=2), 0)
        assert left() is None
    finally:
        gc.enable()


def test_only_the_newest_conversations_are_remembered():
    homes = Homes(10)
    for key in range(35):
        homes.note(key, RING, 1)
    assert [key for key in range(35) if homes.find(key)] == list(range(20, 35))


@pytest.mark.parametrize("system", [many_short_prompts, one_long_prompt])
def test_later_turns_find_their_cache_from_any_gateway_also_through_a_reload(system):
    fleet = Fleet(gateways=12, rings=3, system=system)
    fleet.run(70)
    assert fleet.lost < 0.02 * fleet.later_turns and fleet.longest_wait_s < 2
    fleet.lost = fleet.later_turns = 0
    fleet.reload()
    fleet.run(60)
    assert fleet.lost < 0.05 * fleet.later_turns and fleet.longest_wait_s < 2


@pytest.mark.parametrize("by_id", [True, False])
def test_a_resend_to_weights_that_were_rolled_back_is_told_so(by_id):
    rig = Rig(load(2, a=SERVING))
    first = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    rig.assign(load(2, a=DRAINING), rollback(a=SERVING), rollback=3)
    resent = rig.ask("hello", key=str(first.heading.id) if by_id else "k")
    if not by_id:
        rig.give(rig.opens[-1], 0)
        bind = rig.sent[Bind][-1]
        rig.call("from_loader", Bound(bind.question, bind.input_hash, 2))
    assert resent.code == "generation_retired"
    assert [opened.ring.generation for opened in rig.opens].count(2) == 1


def test_a_resend_that_waited_for_its_ring_through_a_rollback_is_not_answered():
    rig = Rig(load(2, a=SERVING))
    first = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    rig.report(2, "a", healthy=False)
    resent = rig.ask("hello", key=str(first.heading.id))
    rig.assign(load(2, a=DRAINING), rollback(a=SERVING), rollback=3)
    rig.report(2, "a")
    assert resent.code == "generation_retired" and first.code is None


@pytest.mark.parametrize("generation", [2, 99])
def test_a_resend_by_id_is_refused_if_its_header_names_another_generation(generation):
    rig = Rig(load(1, a=SERVING), load(2, share=0.0, b=SERVING))
    first = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    key = str(first.heading.id)
    assert rig.ask("hello", key=key, generation=generation).code == "idempotency_key_reused"
    assert route(rig, "hello", key=key, generation=1) == ring_id(1, "a")


def test_no_later_turn_prolongs_a_drain_while_a_further_load_waits():
    for third in (), (load(3, a=WAITING),):
        rig = Rig(load(1, a=SERVING))
        route(rig, "w" + LONG)
        rig.assign(load(1, a=DRAINING), load(2, a=SERVING), *third)
        rig.report(1, "a", lap_s=0.18, running=50, tokens_left=100)
        rig.report(2, "a", spare_rows_per_s=0)
        assert route(rig, "w" + LONG, "answer", "more", max_tokens=20).generation == 1
        stays = route(rig, "w" + LONG, "answer", "more", max_tokens=100).generation == 1
        assert stays == (not third)


def test_a_later_turn_may_stay_with_its_older_weights_while_the_new_ring_is_broken():
    rig = reloading()
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    rig.report(2, "a", healthy=False)
    assert route(rig, "w" + LONG, "answer", "more", max_tokens=5).generation == 1
