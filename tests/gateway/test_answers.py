"""The core gives each request one answer from one generation, or one error."""

import numpy as np
import pytest

from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.core import REDIAL_SILENT_S, STOPPING_WAIT_S
from ringserve.gateway.instructions import Dial, LoadTokenizer, Tokenize
from ringserve.gateway.routing import HOLD_S
from ringserve.protocol.control import Assignment, Bind, Bound, Join, Leave
from ringserve.protocol.fence import Refused, Tombstones
from ringserve.protocol.sessions import Cancel, Confirm, Ended, RingReport
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import (
    DRAINING,
    END,
    LIMITS,
    PLACING,
    SERVING,
    WAITING,
    Rig,
    begun,
    load,
    ring_id,
)
from tests.safeguards.rig import retirement


def test_nothing_is_served_before_the_first_assignment():
    rig = Rig()
    early = rig.ask()
    rig.wait(LIMITS.queue_s + 1)
    late = rig.ask()
    assert early.code == "no_ring" and not rig.core.healthy and not rig.opens
    rig.assign(load(1, a=SERVING))
    assert len(rig.opens) == 1 and late.error is None and rig.core.healthy


def test_a_placing_ring_is_confirmed_but_takes_no_request():
    rig = Rig(load(1, a=PLACING, b=WAITING))
    rig.ask()
    assert not rig.opens and [each.ring for each in rig.sent[Confirm]] == [ring_id(1, "a")]
    rig.report(1, "b")
    assert rig.sent[Refused] == [Refused(ring_id(1, "b"))]


def test_only_the_next_token_of_the_bound_ring_counts():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.give(opened, 2, b" other", ring=ring_id(2, "a"))
    rig.give(opened, 1, b" again")
    rig.give(opened, 2, finish=END)
    assert (client.text, client.finish, client.counts) == (" t0 t1 t2", END, [1, 2, 3])
    assert client.heading.id.generation == 1


def test_a_skipped_token_is_replayed():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.give(opened, 3)
    rig.wait(0.5)
    assert client.text == " t0 t1" and rig.sent[Cancel] == [Cancel(opened.ring, opened.session)]
    assert rig.opens[-1].generated == 2


@pytest.mark.parametrize("fault", ["unhealthy", "link", "silence", "lost", "unknown", "retired"])
def test_a_broken_ring_s_stream_goes_on_elsewhere(fault):
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client = rig.ask(stop=["t1 never"], min_tokens=3, seed=5)
    first = rig.opens[-1]
    rig.give(first, 0, cached=2)
    rig.give(first, 1)
    name = first.ring.ring
    rig.silence(1, name)
    {
        "unhealthy": lambda: rig.report(1, name, healthy=False),
        "link": lambda: (rig.call("head_lost", name), rig.wait(HOLD_S)),
        "silence": lambda: rig.wait(LIMITS.lease_s + 0.5),
        "lost": lambda: rig.hear(Ended(first.ring, first.session, "lost")),
        "unknown": lambda: rig.hear(Refused(first.ring)),
        "retired": lambda: rig.hear(retirement(first.ring, alone=True)),
    }[fault]()
    _, again = rig.opens
    assert again.ring != first.ring and again.session != first.session
    assert again.tokens == first.tokens + np.array([500, 501], "<u4").tobytes()
    assert (again.request, again.options) == (first.request, first.options)
    assert (again.generated, again.text) == (2, b" t0 t1")
    rig.give(first, 2, b" late")
    rig.give(again, 2, finish=END, cached=5)
    assert client.text == " t0 t1 t2" and client.heading.cached_tokens == 2


def test_a_pause_with_nowhere_to_go_costs_no_replay():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.silence(1, "a")
    rig.wait(20)
    assert not rig.core.healthy and len(rig.sent[Dial]) == 1
    rig.report(1, "a")
    rig.give(opened, 2, finish=END)
    assert client.text == " t0 t1 t2" and rig.opens == [opened] and not rig.sent[Cancel]


def test_a_silent_link_with_no_sessions_is_dialled_again():
    rig = Rig(load(1, a=SERVING))
    rig.silence(1, "a")
    rig.wait(REDIAL_SILENT_S + 1)
    assert rig.sent[Dial] == [Dial("a", "a:1")] * 2


def test_the_gateway_s_own_pause_breaks_no_ring_and_fails_no_request():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client, opened = begun(rig)
    rig.now += 2 * LIMITS.stall_s
    rig.call("tick")
    assert rig.core.healthy and rig.opens == [opened] and client.error is None


def test_a_lost_session_waits_for_its_ring_and_then_for_no_longer_than_the_limit():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.report(1, "a", healthy=False)
    rig.hear(Ended(opened.ring, opened.session, "lost"))
    rig.wait(30)
    rig.report(1, "a")
    rig.give(rig.opens[1], 2)
    rig.report(1, "a", healthy=False)
    rig.wait(LIMITS.stall_s - 1)
    assert client.error is None
    rig.wait(2)
    assert (client.text, client.code) == (" t0 t1 t2", "stalled")


def test_only_a_request_that_has_sent_nothing_changes_generation():
    rig = Rig(load(1, a=SERVING))
    streamed, _ = begun(rig)
    whole, _ = begun(rig, stream=False)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    rig.report(1, "a", healthy=False)
    [again] = rig.opens[2:]
    assert (again.ring, again.generated) == (ring_id(2, "b"), 0)
    rig.give(again, 0, b" new", finish=END)
    assert (whole.text, whole.heading.id.generation) == (" new", 2)
    assert not rig.released
    rig.assign(load(2, b=SERVING), retired=[1])
    assert (streamed.text, streamed.code) == (" t0 t1", "generation_retired")


def test_news_of_retirement_is_kept_and_passed_on():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.hear(retirement(opened.ring))
    rig.assign(load(1, a=SERVING))
    rig.give(opened, 2)
    rig.call("loader_linked", "here")
    assert (client.text, client.code) == (" t0 t1", "generation_retired")
    assert rig.sent[Refused][-1] == retirement(opened.ring)
    assert rig.sent[Join][-1].known.tombstones.covers(opened.ring)


def test_a_heads_word_alone_retires_nothing():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.hear(Refused(opened.ring))
    rig.report(1, "a")
    rig.give(rig.opens[-1], 2, finish=END)
    assert (client.text, client.code) == (" t0 t1 t2", None)
    assert not rig.core.rings.known.tombstones.covers(opened.ring)


def test_an_older_assignment_is_ignored():
    rig = Rig(load(1, a=SERVING))
    rig.call("from_loader", Assignment(1, 0, 0, (), Tombstones(), {}))
    assert rig.core.healthy


def test_a_head_s_new_address_is_followed():
    rig = Rig(load(1, a=SERVING))
    client, _ = begun(rig)
    rig.assign(load(1, a=SERVING), addresses={"a": "elsewhere:2"})
    rig.wait(0.25)
    rig.give(rig.opens[1], 2, finish=END)
    assert rig.sent[Dial][-1] == Dial("a", "elsewhere:2") and client.text == " t0 t1 t2"


def test_a_report_from_a_host_that_is_not_the_head_is_refused():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.call("from_head", "b", RingReport(ring_id(1, "a"), 0, healthy=False))
    assert rig.core.rings.views[ring_id(1, "a")].healthy and rig.sent[Refused]


def test_overload_tries_a_ring_with_room_and_then_refuses_at_once():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client = rig.ask()
    for _ in range(2):
        rig.hear(Ended(rig.opens[-1].ring, rig.opens[-1].session, "overloaded", 6.5))
    assert {each.ring.ring for each in rig.opens} == {"a", "b"}
    assert client.error.status == 429 and 7 <= client.error.retry_after_s <= 15


def test_clients_that_are_refused_together_are_told_to_return_at_different_times():
    rig = Rig(load(1, a=SERVING))
    clients = [rig.ask() for _ in range(50)]
    for opened in rig.opens:
        rig.hear(Ended(opened.ring, opened.session, "overloaded", 1))
    assert {client.error.retry_after_s for client in clients} == {1, 2, 3}


def test_a_stream_that_has_begun_is_never_refused_as_overloaded():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    for reason in ("lost", "overloaded"):
        rig.hear(Ended(opened.ring, rig.opens[-1].session, reason, 5))
        rig.wait(0.5)
    rig.give(rig.opens[2], 2, finish=END)
    assert client.text == " t0 t1 t2"


def test_a_hang_up_cancels_and_is_accounted():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    rig.call("hung_up", client.number)
    [outcome] = rig.sent[Delivery]
    assert rig.sent[Cancel] == [Cancel(opened.ring, opened.session)]
    assert (outcome.request, outcome.result) == (opened.request, "cancelled")
    assert not rig.core.answers.requests


def test_a_resend_by_id_needs_no_store_and_keeps_its_generation():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    key = str(client.heading.id)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    resent = rig.ask("hello", key=key, stream=False)
    rig.give(rig.opens[1], 0, finish=END)
    assert rig.opens[1].request == rig.opens[0].request and resent.heading.id == client.heading.id
    assert not rig.sent[Bind]
    assert rig.ask("hullo", key=key).error.status == 422
    assert rig.ask("hello", key=key, tenant="another").error.status == 422
    rig.call("hung_up", client.number)
    rig.report(1, "a", closed=True)
    assert rig.released and rig.ask("hello", key=key).error.status == 410


def test_a_resend_waits_for_a_gateway_that_is_behind():
    ahead, behind = Rig(load(2, a=SERVING)), Rig(load(1, a=SERVING))
    client = ahead.ask("hello")
    ahead.give(ahead.opens[0], 0)
    behind.ask("hello", key=str(client.heading.id))
    assert not behind.opens
    behind.assign(load(2, a=SERVING), retired=[1])
    assert behind.opens[0].ring.generation == 2


def test_nothing_leaves_until_the_key_is_bound():
    rig = Rig(load(1, a=SERVING))
    client, _ = begun(rig, key="k")
    [bind] = rig.sent[Bind]
    rig.call("loader_linked", "here")
    assert client.heading is None and rig.sent[Bind] == [bind, bind]
    rig.call("from_loader", Bound(bind.question, bind.input_hash, 1))
    assert (client.text, client.counts) == (" t0 t1", [2])


@pytest.mark.parametrize("old_is_live", [True, False])
def test_the_store_s_generation_wins_over_what_was_made(old_is_live):
    rig = Rig(load(1, a=SERVING))
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(1, "a", closed=not old_is_live)
    client, opened = begun(rig, key="k")
    [bind] = rig.sent[Bind]
    rig.call("from_loader", Bound(bind.question, bind.input_hash, 1))
    assert opened.ring.generation == 2 and rig.sent[Cancel][-1].session == opened.session
    if old_is_live:
        rig.give(rig.opens[-1], 0, b" old", finish=END)
        assert (client.text, client.heading.id.generation) == (" old", 1)
    else:
        assert client.error.status == 410 and client.heading is None


def test_a_binding_that_was_made_but_not_heard_of_still_holds():
    rig = Rig(load(1, a=SERVING))
    client, _ = begun(rig, key="k")
    rig.assign(load(2, a=SERVING), retired=[1])
    first = rig.sent[Bind][0]
    rig.call("from_loader", Bound(first.question, first.input_hash, 1))
    rig.give(rig.opens[-1], 0)
    assert client.heading is None
    rig.call("from_loader", Bound(rig.sent[Bind][-1].question, first.input_hash, 1))
    assert client.error.status == 410


def test_a_key_with_another_body_is_refused_and_its_rows_are_kept_apart():
    rig = Rig(load(1, a=SERVING))
    begun(rig, key="k")
    client, _ = begun(rig, key="k")
    first, second = rig.sent[Bind]
    rig.call("from_loader", Bound(second.question, first.input_hash, 1))
    assert first.request == second.request and rig.opens[0].request != rig.opens[1].request
    assert client.error.status == 422


def test_with_no_store_only_requests_with_a_key_are_refused():
    rig = Rig(load(1, a=SERVING))
    keyed, _ = begun(rig, key="k")
    plain, _ = begun(rig)
    rig.wait(LIMITS.queue_s + 1)
    assert (keyed.code, keyed.heading, plain.error) == ("store_unavailable", None, None)


def test_a_drawn_seed_follows_the_request():
    rig = Rig(load(1, a=SERVING))
    rig.tokenizer.random_seed = True
    for options in ({"key": "k"}, {"key": "k"}, {}, {"seed": 0}):
        rig.ask("hello", **options)
    first, resent, other, given = (each.options.seed for each in rig.opens)
    assert first == resent != other and first and given == 0


def test_a_huge_prompt_is_tokenized_away_from_the_streams():
    rig = Rig(load(1, a=SERVING))
    rig.ask("word " * 20_000)
    [job] = rig.sent[Tokenize]
    assert not rig.opens
    prompt = prepare(job.ask, job.tokenizer, job.context_tokens, job.request)
    rig.call("tokenized", job.client, job.load_id, prompt)
    assert rig.opens[0].tokens == prompt.tokens.tobytes()


def test_a_missing_tokenizer_is_reported_and_tried_again():
    rig = Rig()
    tokenizer, rig.tokenizer = rig.tokenizer, None
    rig.assign(load(1, a=SERVING))
    assert rig.status.unready == {1: ""} and rig.status.sequence == 1
    rig.call("tokenizer_loaded", rig.sent[LoadTokenizer][0].load, "no such folder")
    assert rig.status.unready == {1: "no such folder"} and not rig.core.healthy
    rig.tokenizer = tokenizer
    rig.wait(6)
    assert rig.status.unready == {} and rig.core.healthy


def test_a_stopping_gateway_finishes_what_it_can_and_refuses_the_rest():
    rig = Rig(load(1, a=SERVING))
    finished, opened = begun(rig)
    stranded, _ = begun(rig)
    rig.core.stop()
    rig.give(opened, 2, finish=END)
    rig.report(1, "a", healthy=False)
    rig.wait(STOPPING_WAIT_S + 1)
    rig.core.leave()
    rig.drain()
    assert (finished.finish, stranded.code) == (END, "gateway_stopping") and rig.sent[Leave]


def test_a_chat_of_many_short_messages_is_tokenized_away_from_the_streams():
    rig = Rig(load(1, a=SERVING))
    rig.ask(*"a" * 2001)
    assert rig.sent[Tokenize] and not rig.opens
