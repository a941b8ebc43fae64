"""A resend with `Last-Event-ID` gets exactly the rest of its stream, held or computed again."""

import json
import re
from binascii import crc_hqx
from functools import partial
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.backends.answer import Ending, Finish
from ringserve.gateway import placing
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.request import parse
from ringserve.gateway.api.streams import EventIds, parse_event_id
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling
from ringserve.gateway.arrivals import resuming
from ringserve.gateway.grants import Grant
from ringserve.gateway.instructions import Begin, Placed, Text
from ringserve.gateway.reply import Reply
from ringserve.gateway.requests import Arrival
from ringserve.protocol.sessions import (
    Cancel,
    Confirm,
    Ended,
    Held,
    Resume,
    Share,
    tokens_of,
    transcribed,
)
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import DRAINING, SERVING, WAITING, Client, Rig, load
from tests.gateway.wire import said

BODY = {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 50}
BODY |= {"stream": True, "stream_options": {"include_usage": True}, "stop": ["STOP"]}
WORDS = [
    *(b"<think>", b"</thi", b"nk>", b"</think>", b"<tool", b"_call>", b"</tool_call>", b"word"),
    *(
        b'<tool_call>{"name": "f", "arguments": {"a',
        b'": 1}}',
        b"ST",
        b"OP",
        b"\xc3",
        b"\xa9",
        b"\n",
    ),
]


class Gateway(Rig):
    """It writes one client's response as well."""

    def __init__(self, *loads, seed=1):
        super().__init__(*loads or [load(1, a=SERVING, b=SERVING, c=SERVING)], seed=seed)
        self.data = b""

    def send(self, after=None, tenant="t", key=None, **changes):
        arrival = Arrival(
            1, tenant, parse(json.dumps(BODY | changes).encode(), chat=True), 5.0, key
        )
        arrival = resuming(arrival, after) if after else arrival
        connection = Mock(stream=self._write, end_stream=self._write, current=Mock(headers={}))
        self.reply = Reply(connection, arrival, Mock(), lambda _: True)
        self.client = self.clients[1] = Client(1)
        self.call("arrived", arrival)
        return self

    def run(self, tokens, start=0, end=True):
        opened = (self.opens or self.sent[Resume])[-1]
        opened = Mock(session=opened.session, ring=opened.ring, generated=0)
        ending = Ending(self.core.answers.requests[1].draft.prompt.options)
        for index, token in enumerate(tokens, start):
            finish = ending.judge(token, end and index == start + len(tokens) - 1)
            self.give(opened, index, token, finish, cached=2)
            if finish:
                break
        return self

    @property
    def events(self):
        """The id and the data of each."""
        found = re.findall(rb"id: (.*)\ndata: (.*)\n\n", self.data)
        assert len(found) == self.data.count(b"\n\n"), "an event has no id"
        return found

    def _write(self, data, tokens=0):
        self.data += data

    def _tell(self, client, instruction):
        super()._tell(client, instruction)
        if isinstance(instruction, Begin):
            self.reply.begin(instruction.heading, instruction.known)
        elif isinstance(instruction, Text):
            for placed in self.sent.pop(Placed, ()):
                self.reply.placed(placed.ring)
            self.reply.add(instruction)


@pytest.fixture
def broken():
    return Gateway(seed=0).send().run([b" a", b" b", b" c"], end=False)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.sampled_from(WORDS), min_size=1, max_size=10), st.booleans(), st.booleans())
def test_the_rest_is_exact_within_a_call_thinking_a_stop_string_or_a_character(
    tokens, opened, logprobs
):
    def styled(*work):
        prompt = prepare(*work)
        style = Style(Thinking(opened=opened), Calling("hermes", frozenset("f")), logprobs)
        return replace(prompt, style=style, options=replace(prompt.options, logprobs=logprobs))

    if logprobs:
        tokens = [msgpack.encode((t, [(t, -0.5 * at, "")])) for at, t in enumerate(tokens)]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(placing, "prepare", styled)
        ring = load(1, a=SERVING)
        whole = Gateway(ring, seed=0).send().run(tokens).events
        for count, (event_id, _) in enumerate(whole, 1):
            again = Gateway(ring).send(event_id)
            [asked] = again.sent[Resume]
            again.hear(Ended(asked.ring, asked.session, "not_held"))
            assert again.run(tokens).events == whole[count:]


def test_an_event_of_several_tokens_is_resumed_after_all_of_them(broken):
    broken.reply.add(Text(1, " d e", 5, 0))
    broken.reply.add(Text(1, " f g", 7, Finish.END_TOKEN))
    whole = broken.events
    for count, (event_id, _) in enumerate(whole, 1):
        rest = Gateway().send(event_id).run([b" %c" % letter for letter in b"abcdefg"]).events
        assert said(data for _, data in whole[:count] + rest) == said(data for _, data in whole)


def test_the_ring_that_made_the_stream_hands_it_over_and_the_bill_is_the_whole_answer_s(broken):
    [opened] = broken.opens
    again = Gateway().send(broken.events[1][0])
    [asked] = again.sent[Resume]
    assert (asked.ring, asked.request) == (opened.ring, opened.request)
    transcript = b"".join(transcribed(7, b" %c" % letter) for letter in b"abcd")
    again.hear(Held(asked.ring, asked.session, transcript, 0, 2))
    again.run([b" e"], start=4)
    assert again.client.text == " c d e" and not again.opens
    [bill] = again.sent[Delivery]
    assert (bill.request, bill.cached_tokens, bill.completion_tokens) == (opened.request, 2, 5)


def test_after_a_failover_the_new_ring_holds_all_of_the_stream_and_the_ids_name_it(broken):
    first = broken.opens[0]
    broken.hear(Ended(first.ring, first.session, "lost"))
    replay = broken.opens[1]
    assert [text for _, text in tokens_of(replay.transcript)] == [b" a", b" b", b" c"]
    broken.run([b" d"], start=3, end=False)
    assert Gateway().send(broken.events[-1][0]).sent[Resume][0].ring == replay.ring != first.ring
    assert replay.cached == 2


def test_sessions_on_a_link_that_broke_are_cancelled_once_it_is_back(broken):
    [opened] = broken.opens
    broken.call("head_lost", opened.ring.ring)
    broken.sent.clear()
    broken.call("head_linked", opened.ring.ring)
    assert broken.sent[Cancel] == [Cancel(opened.ring, opened.session)]


@pytest.mark.parametrize("swap", [False, True])
def test_a_stream_can_be_resumed_on_a_draining_ring_though_its_head_has_closed(swap):
    event_id = Gateway(load(1, a=SERVING)).send().run([b" a"], end=False).events[0][0]
    other = Gateway(load(1, a=SERVING))
    other.report(1, "a", running=1, closed=True)
    other.assign(load(1, a=DRAINING), load(2, swap=swap, a=WAITING if swap else SERVING))
    other.wait(170)
    other.core.heard_horizon(0)
    assert other.send(event_id).run([b" a", b" b"]).client.text == " b" and other.sent[Resume]


def test_a_gateway_that_starts_in_a_swap_s_drain_waits_to_hear_what_the_ring_holds():
    event_id = Gateway(load(1, a=SERVING)).send().run([b" a"], end=False).events[0][0]
    fresh = Gateway(load(2, swap=True, a=WAITING))
    fresh.silence(1, "a")
    fresh.assign(load(1, a=DRAINING), load(2, swap=True, a=WAITING))
    fresh.send(event_id).report(1, "a", running=1)
    fresh.wait(1)
    assert fresh.sent[Resume] and not fresh.released


def test_a_stream_that_was_taken_over_ends_and_is_not_replayed(broken):
    [opened] = broken.opens
    broken.hear(Ended(opened.ring, opened.session, "taken_over"))
    assert (broken.client.code, len(broken.opens)) == ("stream_resumed", 1)


def test_a_gateway_that_stops_tells_the_heads_to_keep_no_drain_open_for_it(broken):
    broken.core.leave()
    broken.drain()
    assert {each.ring for each in broken.sent[Confirm] if each.is_last} == set(broken.reports)


def test_a_gateway_that_stops_leaves_its_streams_for_the_heads_to_hold(broken):
    broken.core.leave()
    broken.drain()
    assert (broken.client.code, broken.sent[Cancel]) == ("gateway_stopping", [])


def test_weights_that_were_rolled_back_resume_nothing():
    event_id = Gateway(load(1, a=SERVING)).send().run([b" a"], end=False).events[0][0]
    other = Gateway(load(1, a=SERVING))
    other.assign(load(1, a=DRAINING), load(2, a=SERVING), rollback=2)
    assert other.send(event_id).client.code == "generation_retired"


def test_the_weights_that_a_rollback_returns_to_still_resume_their_streams():
    event_id = Gateway(load(1, a=SERVING)).send().run([b" a"], end=False).events[0][0]
    other = Gateway(load(1, a=SERVING))
    restored = replace(load(1, a=DRAINING), restored=True)
    other.assign(restored, load(2, a=DRAINING), load(3, a=SERVING), rollback=3)
    assert [resume.ring.generation for resume in other.send(event_id).sent[Resume]] == [1]


@pytest.mark.parametrize("change", [{"tenant": "other"}, {"max_tokens": 51}])
def test_an_id_serves_only_its_own_tenant_and_body(broken, change):
    other = Gateway().send(broken.events[0][0], **change)
    assert (other.client.error.status, other.client.error.param) == (422, "Last-Event-ID")
    assert not (other.sent[Resume] or other.opens)


def test_an_id_that_is_cut_or_changed_anywhere_is_refused(broken):
    good = broken.events[-1][0]
    for at in range(1, len(good)):
        for bad in (good[:at], good[:at] + good[at + 1 :], good[:at] + b"1" + good[at:]):
            with pytest.raises(ApiError, match="Last-Event-ID is not the id of an event"):
                parse_event_id(bad)


@pytest.mark.parametrize(
    ("change", "why"),
    [
        ({"stream": False, "stream_options": None}, "needs a stream"),
        ({"key": "another"}, "not from the answer to this Idempotency-Key"),
    ],
)
def test_an_id_is_refused_beside_what_contradicts_it(broken, change, why):
    with pytest.raises(ApiError, match=why):
        Gateway().send(broken.events[0][0], **change)


def made_up(broken, cached, tokens):
    ids = EventIds(None)
    ids.name(broken.client.heading.id, cached, 0)
    ids.label(b"data: x\n\n", tokens, False)
    return ids.last[4:-1]


@pytest.mark.parametrize("tokens", [2, 9])
def test_an_id_beyond_the_answer_s_end_is_refused_before_the_status_line(broken, tokens):
    client = Gateway().send(made_up(broken, 0, tokens)).run([b" a", b" b"]).client
    assert (client.error.status, client.heading) == (400, None)


def test_an_edited_id_cannot_have_more_tokens_billed_as_cached(broken):
    again = Gateway().send(made_up(broken, 1000, 1)).run([b" a", b" b"])
    assert again.sent[Delivery][-1].cached_tokens == 2


def test_a_stream_can_do_without_ids_and_is_then_not_held():
    plain = Gateway().send(stream_options={"include_event_ids": False}).run([b" a", b" b"])
    assert all(event.startswith(b"data: ") for event in plain.data.split(b"\n\n")[:-1])
    assert plain.opens[0].transcript is None


@pytest.mark.parametrize(("lost_s", "is_owed"), [(None, False), (10, True), (70, False)])
def test_a_stream_that_lost_its_ring_with_its_gateway_is_not_refused_for_load(
    broken, lost_s, is_owed
):
    ring, other = broken.opens[0].ring, Gateway()
    if lost_s:
        other.silence(1, ring.ring)
        other.wait(lost_s)
    other.core.heard_horizon(0)
    for asked in other.send(broken.events[1][0]).sent[Resume]:
        other.hear(Ended(ring, asked.session, "not_held"))
    assert [opened.resumed for opened in other.opens] == [is_owed]


@pytest.mark.parametrize("copies_a_mark", [False, True])
def test_a_made_up_event_id_does_not_get_past_admission(copies_a_mark):
    real, gateway = Gateway(seed=0).send().run([b" a", b" b"], end=False), Gateway()
    ring = real.opens[0].ring
    another = Gateway(seed=1).send().run([b" a"], end=False)
    mark = another.events[-1][0].split(b".")[2] if copies_a_mark else b"0"
    made_up = real.events[-1][0].split(b".")[0] + b".0.%b.40" % mark
    gateway.silence(1, ring.ring)
    gateway.wait(10)
    gateway.core.heard_horizon(0)
    for asked in gateway.send(b"%b.%04x" % (made_up, crc_hqx(made_up, 0))).sent[Resume]:
        gateway.hear(Ended(ring, asked.session, "not_held"))
    assert not any(opened.resumed for opened in gateway.opens)


def resumed_after_a_loss(broken, **options):
    """The stream's ring has lost a host, but not its head."""
    ring, other = broken.opens[0].ring, Gateway()
    other.report(1, ring.ring, healthy=False)
    other.core.heard_horizon(0)
    return other.send(broken.events[1][0], **options)


def test_the_head_of_a_broken_ring_hands_over_a_stream_that_has_no_copy(broken):
    other = resumed_after_a_loss(broken)
    [asked] = other.sent[Resume]
    other.wait(0.25)
    transcript = b"".join(transcribed(7, b" %c" % letter) for letter in b"abc")
    other.hear(Held(asked.ring, asked.session, transcript, 0, 2))
    other.wait(0.25)
    [replay] = other.opens
    assert replay.ring != asked.ring and replay.generated == 3
    assert other.run([b" d"], start=3).client.text == " c d"
    [bill] = other.sent[Delivery]
    assert (bill.cached_tokens, bill.completion_tokens) == (2, 4)


def test_a_stream_whose_broken_ring_s_head_does_not_reply_is_read_as_urgently_as_a_replay(broken):
    other = resumed_after_a_loss(broken)
    other.wait(0.75)
    [opened] = other.opens
    assert opened.ring != broken.opens[0].ring and (opened.generated, opened.lost_ring) == (0, True)


def test_a_head_whose_link_has_closed_is_not_asked_for_a_stream(broken):
    ring, other = broken.opens[0].ring, Gateway()
    other.core.heard_horizon(0)
    other.call("head_lost", ring.ring)
    assert other.send(broken.events[1][0]).opens and not other.sent[Resume]


def test_a_limited_tenant_s_stream_that_lost_its_ring_with_its_gateway_waits_for_a_place(
    monkeypatch,
):
    limited = partial(Arrival, credential=lambda: Grant(share=Share(sessions=1)))
    monkeypatch.setitem(globals(), "Arrival", limited)
    other = resumed_after_a_loss(Gateway(seed=0).send().run([b" a", b" b"], end=False))
    other.wait(0.75)
    for _ in range(8):
        opened = other.opens[-1]
        assert opened.lost_ring and opened.share.sessions == 1
        other.hear(Ended(opened.ring, opened.session, "overloaded", 1, keeps_place=True))
        other.wait(1.5)
    assert other.run([b" a", b" b", b" c"]).client.text == " c"


def test_a_full_backlog_does_not_refuse_a_resumed_stream():
    ring = load(1, a=SERVING)
    cut, other = Gateway(ring, seed=0).send().run([b" a", b" b"], end=False), Gateway(ring)
    other.core.heard_horizon(0)
    other.silence(1, "a")
    other.wait(4)
    other.ask("x"), other.call("hung_up", 1)  # The stream has that client's number.
    assert any(other.ask("x" * 9000).error for _ in range(500))
    assert not other.send(cut.events[1][0]).client.error


def test_a_stream_that_its_paused_head_does_not_hold_waits_as_one_that_was_never_cut():
    ring = load(1, a=SERVING)
    cut, other = Gateway(ring, seed=0).send().run([b" a", b" b"], end=False), Gateway(ring)
    other.core.heard_horizon(0)
    [asked] = other.send(cut.events[1][0]).sent[Resume]
    other.silence(1, "a")
    other.wait(20)
    other.hear(Ended(asked.ring, asked.session, "not_held"))
    other.wait(1)
    assert not other.client.error
    other.report(1, "a")
    other.wait(1)
    assert other.run([b" a", b" b", b" c"]).client.text == " c"


def test_a_resumed_stream_s_token_gap_leaves_out_the_tokens_that_its_client_had(broken):
    again = Gateway().send(broken.events[-1][0])
    [asked] = again.sent[Resume]
    known = b"".join(transcribed(7, b" %c" % letter) for letter in b"abc")
    again.hear(Held(asked.ring, asked.session, known, 0, 2))
    again.wait(0.5)
    again.run([b" d"], start=3)
    again.wait(2)
    assert [row.token_gap_s for row in again.status.tenants] == [0.5]
