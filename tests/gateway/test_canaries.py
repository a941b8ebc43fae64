"""Which side of a canary each request takes."""

from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.core import TICK_S
from ringserve.gateway.instructions import Text
from ringserve.gateway.reply import Reply
from ringserve.host.agent.written import RECENT_ANSWERS
from ringserve.protocol.sessions import RingReport, Wrote
from tests.gateway.rig import SERVING, Rig, load, ring_id
from tests.safeguards.rig import GATEWAY, RING, Leader

TINY = 1e-9


def beside(share):
    return load(1, a=SERVING), load(2, share=share, b=SERVING)


def end(rig, opened, turns, answer, tenant="t"):
    rig.give(opened, 0, finish=Finish.LENGTH)
    rig.hear(rig.reports[opened.ring])
    before = [("", text) for text in turns]
    rig.call("answered", opened.ring.generation, answer_key(tenant, before, answer, ""))


def turn(rig, *turns, answer="answer", tenant="t", **options):
    """Return the generation that answers."""
    before = len(rig.opens)
    rig.ask(*turns, tenant=tenant, **options)
    if len(rig.opens) == before:
        rig.wait(TICK_S)
    opened = rig.opens[-1]
    end(rig, opened, turns, answer, tenant)
    return opened.ring.generation


def test_a_held_load_gets_its_share_of_whole_conversations_and_what_asks_for_it():
    rig = Rig(*beside(0.25))
    firsts = [turn(rig, f"topic {number}") for number in range(800)]
    assert 160 < firsts.count(2) < 240
    assert firsts == [turn(rig, f"topic {number}", "answer", "more") for number in range(800)]
    rig.assign(*beside(0.0))
    assert {turn(rig, f"other {number}") for number in range(50)} == {1}
    assert turn(rig, "any", generation=2) == 2


def test_a_canary_takes_no_conversation_that_is_under_way():
    rig = Rig(load(1, a=SERVING))
    turn(rig, "an old topic")
    rig.assign(*beside(1.0))
    assert turn(rig, "an old topic", "answer", "more") == 1
    assert turn(rig, "a new topic") == turn(rig, "a new topic", "answer", "more") == 2


def test_a_canary_takes_no_conversation_of_a_retired_generation():
    rig = Rig(load(1, a=SERVING))
    turn(rig, "a topic")
    rig.assign(load(2, b=SERVING), load(3, share=1.0, c=SERVING), retired=[1])
    assert turn(rig, "a topic", "answer", "more") == 2


@pytest.mark.parametrize(("share", "generation"), [(TINY, 2), (0.0, 1)])
def test_a_smaller_share_leaves_a_canary_its_conversations_unless_it_is_none(share, generation):
    rig = Rig(*beside(1.0))
    assert turn(rig, "a topic") == 2
    rig.assign(*beside(share))
    assert turn(rig, "another topic") == 1
    assert turn(rig, "a topic", "answer", "more") == generation


def test_an_aborted_canary_s_conversations_go_back_and_not_to_the_next_canary():
    rig = Rig(*beside(1.0))
    assert turn(rig, "a topic") == 2
    rig.assign(load(1, a=SERVING), load(3, share=1.0, c=SERVING), retired=[2])
    assert turn(rig, "a topic", "answer", "more") == 1


@pytest.mark.parametrize("shares", [(0.0, 1.0), (1.0, TINY)])
def test_conversations_with_one_opening_stay_on_their_own_sides_of_a_canary(shares):
    rig, began = Rig(), {}
    for answer, share in zip(("one answer", "another"), shares, strict=True):
        rig.assign(*beside(share))
        began[answer] = turn(rig, "Hello", answer=answer)
    assert set(began.values()) == {1, 2}
    assert {each: turn(rig, "Hello", each, "more", answer="and") for each in began} == began
    assert {each: turn(rig, "Hello", each, "more", "and", "then") for each in began} == began


@pytest.mark.parametrize("opening", [("an example", "its answer"), ()])
def test_requests_with_one_opening_are_shared_with_a_canary(opening):
    rig = Rig(*beside(0.5))
    sides = Counter(turn(rig, *opening, "the same question") for _ in range(200))
    assert 70 < sides[2] < 130


def test_an_answer_that_both_sides_wrote_decides_nothing():
    rig = Rig(*beside(0.25))
    for generation in (1, 2):
        turn(rig, "Hello", generation=generation)
    sides = Counter(turn(rig, "Hello", "answer", f"more {n}") for n in range(400))
    assert 70 < sides[2] < 130


def test_a_session_id_fixes_the_draw_at_every_gateway():
    rigs = Rig(*beside(0.25), seed=1), Rig(*beside(0.25), seed=2)
    one, other = ([turn(rig, "Hello", session_id=f"s{n}") for n in range(400)] for rig in rigs)
    assert one == other and 70 < one.count(2) < 130
    assert {turn(rigs[0], "Hello", session_id="") for _ in range(40)} == {1, 2}


def test_a_known_answer_counts_for_more_than_a_session_id():
    rig = Rig(*beside(1.0))
    turn(rig, "a topic", generation=1)
    assert turn(rig, "a topic", "answer", "more", session_id="s") == 1


def test_one_tenant_s_answers_steer_no_other_s():
    rig = Rig(*beside(TINY))
    turn(rig, "Hello", generation=2, tenant="one")
    assert turn(rig, "Hello", "answer", "more", tenant="other") == 1
    assert turn(rig, "Hello", "answer", "more", tenant="one") == 2


def test_a_request_that_waits_draws_only_once():
    rig = Rig(*beside(0.5))
    rig.report(1, "a", healthy=False)
    for _ in range(100):
        rig.ask()
    drawn = len(rig.opens)
    rig.wait(2)
    assert 30 < drawn == len(rig.opens) < 70


def test_a_request_that_names_a_canary_draws_no_other_there_and_nor_does_its_resend():
    rig = Rig(*beside(TINY))
    assert turn(rig, "an example", "its answer", "one", generation=2) == 2
    key = str(rig.clients[1].heading.id)
    assert turn(rig, "an example", "its answer", "one", key=key) == 2
    assert turn(rig, "an example", "its answer", "another") == 1


@pytest.mark.parametrize(("share", "side", "named"), [(1.0, 2, 1), (TINY, 1, 2)])
@pytest.mark.parametrize("copy_ends_last", [False, True])
def test_a_copy_that_names_the_other_side_moves_no_conversation(share, side, named, copy_ends_last):
    rig = Rig(*beside(share))
    rig.ask("a topic", generation=named)
    rig.ask("a topic")
    ends = list(zip(rig.opens, ("the copy's answer", "answer"), strict=True))
    for opened, answer in reversed(ends) if copy_ends_last else ends:
        end(rig, opened, ["a topic"], answer)
    assert turn(rig, "a topic", "answer", "more", generation=named, answer="its own") == named
    assert turn(rig, "a topic", "answer", "more") == side


def test_a_copy_on_a_canary_costs_a_conversation_no_cache():
    rig = Rig(load(1, a=SERVING, b=SERVING, c=SERVING), load(2, share=0.0, d=SERVING))
    rig.ask("a topic")
    first = rig.opens[0]
    moved = next(ring_id(1, name) for name in "abc" if name != first.ring.ring)
    end(rig, first, ["a topic"], "answer")
    rig.hear(replace(rig.reports[moved], conversations=((first.conversation, 20),)))
    turn(rig, "a topic", "answer", "a copy that is longer than twenty rows " * 9, generation=2)
    rig.ask("a topic", "answer", "more")
    assert rig.opens[-1].ring == moved


def test_a_conversation_keeps_its_side_at_another_gateway():
    one, other = Rig(*beside(TINY)), Rig(*beside(TINY))
    turn(one, "a topic", generation=2)
    [word] = one.sent[Wrote]
    assert word.at_once
    other.hear(word)
    assert turn(other, "a topic", "answer", "more") == 2


def test_a_turn_that_overtakes_the_news_of_its_last_answer_waits_for_it():
    one, other = Rig(*beside(TINY)), Rig(*beside(TINY))
    turn(one, "a topic", generation=2)
    other.ask("a topic", "answer", "more")
    assert not other.opens
    other.hear(one.sent[Wrote][0])
    assert [each.ring.generation for each in other.opens] == [2]


def test_a_far_gateway_waits_for_news_for_as_long_as_its_own_takes():
    one, far = Rig(*beside(TINY)), Rig(*beside(TINY))
    far.report(2, "b", gateways=2)
    far.wait(TICK_S)
    [probe] = far.sent[Wrote]
    far.wait(0.5)
    far.hear(probe)
    turn(one, "a topic", generation=2)
    far.ask("a topic", "answer", "more")
    far.wait(0.5)
    far.hear(one.sent[Wrote][0])
    assert [each.ring.generation for each in far.opens] == [2]


def test_an_unknown_answer_is_waited_for_once_and_only_where_it_could_decide():
    rig = Rig(*beside(0.5))
    for options in ({"session_id": "s"}, {"generation": 1}, {}):
        rig.ask("an example", "its answer", "one", **options)
    assert len(rig.opens) == 2
    rig.wait(TICK_S)
    rig.ask("an example", "its answer", "another")
    rig.assign(*beside(0.0))
    rig.ask("another example", "its answer", "one")
    assert len(rig.opens) == 5


def test_only_a_gateway_that_has_others_to_hear_from_waits_for_news():
    leader, rig = Leader(), Rig(*beside(0.5))
    for gateways in 1, 2:
        leader.take(RingReport)
        while not (reports := leader.take(RingReport)):
            leader.tick()
        rig.report(2, "b", gateways=reports[-1].gateways)
        rig.ask(f"example {gateways}", "its answer", "one")
        assert len(rig.opens) == 1
        leader.call("gateway_joined", GATEWAY + 1)


def test_a_request_that_waits_for_news_may_hang_up_and_is_told_of_a_stop():
    rig = Rig(*beside(0.5))
    gone, left = (rig.ask(topic, "answer", "more") for topic in "ab")
    rig.call("hung_up", gone.number)
    rig.core.leave()
    rig.wait(TICK_S)
    assert (gone.code, left.code, rig.opens) == (None, "gateway_stopping", [])


def test_a_head_passes_answers_on_at_once_under_a_canary_and_otherwise_with_its_tick():
    leader = Leader()
    leader.call("from_gateway", GATEWAY, Wrote(RING, (1,)))
    leader.call("from_gateway", GATEWAY, Wrote(RING, (2,)))
    assert not leader.take(Wrote)
    leader.call("tick")
    leader.call("from_gateway", GATEWAY, Wrote(RING, (3,), at_once=True))
    assert [each.answers for each in leader.take(Wrote)] == [(1, 2), (3,)]


def test_a_gateway_that_connects_is_told_the_newest_answers():
    leader = Leader()
    leader.call("from_gateway", GATEWAY, Wrote(RING, tuple(range(RECENT_ANSWERS + 5))))
    leader.call("gateway_joined", GATEWAY + 1)
    assert leader.take(Wrote) == [Wrote(RING, tuple(range(5, RECENT_ANSWERS + 5)))]


LONG = " ".join(f"word{number}" for number in range(300))


@pytest.mark.parametrize(
    ("given", "sent_back", "is_known"),
    [
        (("Hello", "\n\nHi there. "), ("Hello", "Hi there."), True),
        (("Hello", "<think>hm</think>Hi"), ("Hello", "Hi"), True),
        (("Hello", "Hi"), ("Hello", "<think>hm</think>\n\nHi"), True),
        (("Some pages, and a question", LONG), ("a question", LONG), True),
        (("Is it red?", "Yes"), ("Is it blue?", "Yes"), False),
        (("Hello", "Hi"), ("Hello", "Hi there"), False),
    ],
)
def test_an_answer_is_known_as_clients_send_it_back(given, sent_back, is_known):
    rig = Rig(*beside(TINY))
    turn(rig, given[0], answer=given[1], generation=2)
    assert turn(rig, *sent_back, "more") == (2 if is_known else 1)


def chat(*texts):
    """Messages, each from the first letter of its role and its text."""
    roles = {role[0]: role for role in ("system", "developer", "user", "assistant")}
    return [{"role": roles[text[0]], "content": text[2:]} for text in texts]


@pytest.mark.parametrize(
    ("asked", "answer", "sent_back"),
    [
        (["u Hello"], LONG, [f"a {LONG}"]),
        (["s Be kind", "u Hello"], LONG, ["s Be kind", f"a {LONG}"]),
        (["s It is 9:00", "u Hello"], "Hi", ["s It is 9:01", "u Hello", "a Hi"]),
        (["u Hello", "d It is 9:00"], "Hi", ["u Hello", "a Hi"]),
        (["u Think hard"], "", ["u Think hard", "a "]),
    ],
    ids=["window", "window with rules", "new rules", "dropped rules", "only thinking"],
)
def test_a_conversation_keeps_its_side_when_its_client_edits_the_history(asked, answer, sent_back):
    rig = Rig(*beside(TINY))
    client = rig.ask(messages=chat(*asked), generation=2)
    arrival = rig.core.answers.requests[client.number].arrival
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    reply = Reply(Mock(current=Mock(headers={})), arrival, Mock(), lambda _: True)
    reply.begin(client.heading)
    reply.add(Text(client.number, answer, 1, Finish.LENGTH))
    rig.call("answered", 2, *reply.answers)
    rig.ask(messages=chat(*sent_back, "u more"))
    assert [each.ring.generation for each in rig.opens] == [2, 2]


def test_a_resend_by_completion_id_waits_for_no_news():
    one, other = Rig(*beside(0.5)), Rig(*beside(0.5))
    turn(one, "an example", "its answer", "one")
    other.ask("an example", "its answer", "one", key=str(one.clients[1].heading.id))
    assert [each.ring for each in other.opens] == [one.opens[0].ring]


def test_an_answer_with_calls_is_known_by_the_first_one_s_id():
    rig = Rig(*beside(TINY))
    rig.call("answered", 2, answer_key("t", [], "Let me look.", "call_1"))
    for name, generation in (("call_1", 2), ("call_2", 1)):
        call = {"id": name, "function": {"name": "f", "arguments": "{ }"}}
        messages = [
            {"role": "user", "content": "Hello"},
            {"role": "assistant", "content": None, "tool_calls": [call]},
            {"role": "tool", "content": "42", "tool_call_id": name},
        ]
        rig.report(1, "a", healthy=False)
        rig.report(2, "b", healthy=False)
        client = rig.ask(messages=messages)
        rig.wait(TICK_S)
        request = rig.core.answers.requests[client.number]
        canaries = rig.core.router.canaries
        assert canaries.takes(canaries.of("m"), request) == (generation == 2)


def test_only_the_newest_answers_are_remembered():
    rig = Rig(*beside(TINY), conversations=10)
    for number in range(35):
        turn(rig, f"topic {number}", generation=2)
    for number, generation in ((19, 1), (34, 2)):
        assert turn(rig, f"topic {number}", "answer", "more") == generation
