"""A key's models, canaries and rate."""

from unittest.mock import Mock
from urllib.parse import urlsplit

import httpx
import pytest
from msgspec.structs import replace

from ringserve.gateway import resuming
from ringserve.gateway.api.streams import Position
from ringserve.gateway.grants import BURST_S, Grant
from ringserve.gateway.instructions import Placed
from ringserve.gateway.resuming import is_true_resume
from ringserve.proof.local import wait_for
from ringserve.protocol.control import Current, GatewayStatus
from ringserve.protocol.rates import Debts
from ringserve.protocol.sessions import Cancel
from tests.faults.scenario import EAST, listens
from tests.gateway.rig import END, SERVING, Client, Rig, begun, load
from tests.known.marks import known

PLAIN = Grant(canaries=False)
SLOW = Grant(tokens_per_minute=60)
"""A token a second."""


def test_a_key_gets_only_its_models_and_is_told_of_no_other():
    rig = Rig(load(1, a=SERVING), load(2, name="other", b=SERVING))
    only = Grant(models=("other",))
    refused = [rig.ask(grant=only), rig.ask(grant=Grant(models=("gone",)), model=None)]
    refused.append(rig.ask(grant=only, model=None, generation=1))
    assert [each.code for each in refused] == 3 * ["permission_denied"] and not rig.opens
    missing = [rig.ask(grant=only, model="x"), rig.ask(grant=only, model="other", generation=1)]
    assert not any("'m'" in str(each.error) for each in refused + missing)
    assert str(missing[0].error).endswith("ask for 'other'")
    rig.ask(grant=only, model="other")
    rig.ask(grant=only, model=None)
    assert [each.ring.generation for each in rig.opens] == [2, 2]


def test_a_forbidden_model_is_refused_at_once_while_it_is_down():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", healthy=False)
    assert rig.ask(grant=Grant(models=("other",))).code == "permission_denied"


def test_only_a_key_with_canaries_may_name_a_held_generation():
    rig = Rig(load(1, a=SERVING), load(2, share=0.0, b=SERVING))
    assert rig.ask(generation=2, grant=PLAIN).code == "permission_denied"
    rig.ask(generation=1, grant=PLAIN)
    rig.ask(generation=2, grant=Grant(canaries=True))
    assert [each.ring.generation for each in rig.opens] == [1, 2]


def test_any_key_may_resend_what_a_canary_answered():
    rig = Rig(load(1, a=SERVING), load(2, share=1.0, b=SERVING))
    rig.ask("hello", grant=PLAIN)
    rig.give(rig.opens[0], 0, finish=END)
    name = str(rig.clients[1].heading.id)
    assert not rig.ask("hello", key=name, generation=2, grant=PLAIN).error
    assert [each.ring.generation for each in rig.opens] == [2, 2]


def test_a_burst_is_refused_past_a_minute_s_tokens_until_the_rate_has_paid_for_it():
    rig = Rig(load(1, a=SERVING))
    clients = [rig.ask("one two three", grant=SLOW) for _ in range(40)]
    rows = len(rig.opens[0].tokens) // 4
    assert len(rig.opens) == BURST_S // rows + 1
    error = clients[-1].error
    assert (error.status, error.code) == (429, "rate_limit_exceeded")
    assert not rig.ask(tenant="another", grant=SLOW).error
    rig.wait(error.retry_after_s + 1)
    assert not rig.ask(grant=SLOW).error


def test_the_loader_hears_once_of_each_token_of_a_prompt_and_its_answer():
    rig = Rig(load(1, a=SERVING))
    _, opened = begun(rig, 9, grant=SLOW)
    rig.give(opened, 9, finish=END)
    rig.wait(5)
    reported = sum(each.new_debts.get("t", 0) for each in rig.sent[GatewayStatus])
    assert reported == len(opened.tokens) // 4 + 10


def test_other_gateways_tokens_count_but_cut_no_answer_that_is_under_way():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client, opened = begun(rig, grant=SLOW)
    rig.call("from_loader", Current(rig.now, debts={"t": 10 * BURST_S}))
    assert rig.ask(grant=SLOW).code == "rate_limit_exceeded"
    rig.call("head_lost", opened.ring.ring)
    rig.wait(2)
    assert not client.error and rig.opens[-1].generated == 2


def test_a_new_loader_is_told_the_debts_once():
    rig = Rig(load(1, a=SERVING))
    rig.call("from_loader", Current(rig.now, debts={"t": 50}))
    rig.call("loader_linked", "gw:1")
    assert rig.status.known_debts == {"t": 50}
    rig.wait(2)
    assert not rig.status.known_debts


def reported(rig):
    rig.wait(2)
    return sum(each.new_debts.get("t", 0) for each in rig.sent[GatewayStatus])


def test_an_edited_id_does_not_choose_a_canary_that_has_no_share():
    def answered(*turns, **options):
        client = rig.ask(*turns, grant=PLAIN, **options)
        rig.give(rig.opens[-1], 0, finish=END)
        return client.heading.id

    rig = Rig(load(1, a=SERVING), load(2, share=1.0, b=SERVING))
    drawn = answered("old")
    rig.assign(load(1, a=SERVING), load(2, share=0.0, b=SERVING))
    edited = replace(answered("new"), generation=2, load_id=drawn.load_id)
    for name in (edited, replace(edited, nonce=drawn.nonce)):
        assert rig.ask("new", key=str(name), grant=PLAIN).code == "permission_denied"
    assert answered("old", key=str(drawn)) == drawn and drawn.generation == 2
    earlier = load(2, share=0.0, b=SERVING)  # An earlier release's gateways gave out its ids.
    rig.assign(load(1, a=SERVING), replace(earlier, load=replace(earlier.load, is_sealed=False)))
    assert answered("new", key=str(edited)).generation == 2


def test_scores_count_only_as_the_prompt_that_they_score():
    rig = Rig(load(1, a=SERVING))
    rig.ask(grant=SLOW)
    [request] = rig.core.roster.requests.values()
    request.draft.uncounted = 5
    for index in range(8):
        rig.give(rig.opens[0], index, finish=END * (index == 7))
    assert reported(rig) == len(rig.opens[0].tokens) // 4 + 3


@pytest.mark.parametrize("is_forged", [False, True])
def test_a_resumed_stream_s_prompt_is_not_counted_again(is_forged):
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig, grant=SLOW)
    first = rig.core.roster.requests[1].arrival
    rig.call("hung_up", 1)
    before, name = reported(rig), client.heading.id
    position = Position(name, 0, rig.sent[Placed][0].ring + is_forged, 2, 2, 0)
    rig.clients[2] = Client(2)
    rig.call("arrived", replace(first, client=2, key=str(name), position=position))
    assert not rig.clients[2].error
    assert reported(rig) - before == is_forged * len(opened.tokens) // 4


@pytest.mark.parametrize(("rate", "debt_s"), [(6000, 20), (30, 4000)])
def test_a_changed_rate_keeps_the_tokens_owed_on_every_node(rate, debt_s):
    def exchange():
        rig.wait(1)
        for status in rig.sent.pop(GatewayStatus):
            loader.add(rig.now, status.new_debts, status.rates)
        rig.call("from_loader", Current(rig.now, debts=loader.unpaid(rig.now), rates=loader.rates))

    rig, loader = Rig(load(1, a=SERVING)), Debts()
    rig.core.roster.rates.count("t", SLOW, 2000)
    exchange()
    rig.core.roster.rates.rate_of = lambda _: rate
    assert bool(rig.ask(grant=Grant(tokens_per_minute=rate)).error) == (debt_s > BURST_S)
    exchange(), exchange()
    for debts in (loader, rig.core.roster.rates.debts):
        assert debts.of(rig.now, "t") == pytest.approx(debt_s, rel=0.1, abs=3)


def test_a_tenant_s_flex_queue_leaves_some_of_its_rate_to_its_other_requests():
    rig = Rig(load(1, a=SERVING))
    for _ in range(50):
        rig.ask(grant=SLOW, service_tier="flex")
    for _ in range(5):
        rig.wait(20)
        assert not rig.ask(grant=SLOW).error
    assert 0 < sum(each.flex for each in rig.opens) < 50


def test_flex_work_leaves_a_head_s_queue_while_its_tenant_is_far_ahead_and_counts_once():
    rig = Rig(load(1, a=SERVING))
    clients = [rig.ask(grant=SLOW, service_tier="flex") for _ in range(3)]
    first, *queued = rig.opens
    for index in range(50):
        rig.give(first, index, finish=END * (index == 49))
    rig.wait(20)
    assert {each.session for each in rig.sent[Cancel]} == {each.session for each in queued}
    assert len(rig.opens) == 3
    rig.wait(20)
    assert [each.request for each in rig.opens[3:]] == [each.request for each in queued]
    assert reported(rig) == 50 + sum(len(each.tokens) // 4 for each in (first, *queued))
    assert not any(each.error for each in clients)


def test_a_resume_is_known_to_be_true_after_its_ring_has_moved():
    before, after = Rig(load(1, a=SERVING)), Rig()
    client, _ = begun(before)
    request = before.core.roster.requests[1]
    position = Position(client.heading.id, 0, before.sent[Placed][0].ring, 2, 2, 0)
    request.arrival = replace(request.arrival, position=position)
    moved = load(1, a=SERVING)
    after.assign(replace(moved, load=replace(moved.load, placements={"a": 2})))
    assert is_true_resume(after.core.rings, request)


@pytest.mark.parametrize(
    ("was", "is_known"),
    [
        (3, True),
        (99_998, True),
        (100_001, False),
        pytest.param(50, True, marks=known("only the first and last placements are tried")),
    ],
)
def test_few_placements_are_tried_though_a_recovery_has_skipped_many(monkeypatch, was, is_known):
    before, after, moved = Rig(load(1, a=SERVING)), Rig(), load(1, a=SERVING)
    client, opened = begun(before)
    request = before.core.roster.requests[1]
    mark = resuming.mark_of(before.core.rings, replace(opened.ring, placement=was), request)
    position = Position(client.heading.id, 0, mark, 2, 2, 0)
    request.arrival = replace(request.arrival, position=position)
    after.assign(replace(moved, load=replace(moved.load, placements={"a": 100_000})))
    monkeypatch.setattr(resuming, "mark_of", marks := Mock(wraps=resuming.mark_of))
    assert is_true_resume(after.core.rings, request) == is_known and marks.call_count < 100


def test_gateways_share_a_rate_and_list_only_a_key_s_models(cluster):
    keys = cluster.root / "keys.toml"
    keys.write_text('a = { key = "a", tokens_per_minute = 20 }\nb = { key = "b", models = ["x"] }')
    cluster.up(cluster.plan(EAST), "--gateways", 2, "--api-keys", keys)

    def post(gateway, key, path="/v1/completions", words=1):
        url, body = cluster.gateways[gateway] + path, {"prompt": "w1 " * words}
        body |= {"max_tokens": 1} if path != "/tokenize" else {}
        wait_for(lambda: listens(urlsplit(url).port), "the gateway")
        return httpx.post(url, json=body, headers={"x-api-key": key}, timeout=60)

    assert post(0, "a", words=5000).status_code == 200
    wait_for(lambda: post(1, "a").headers.get("retry-after") == "60", "the other gateway to hear")
    cluster.kill("loader"), cluster.kill("gw2")
    cluster.restart("loader"), cluster.restart("gw2")
    wait_for(cluster.all_joined, "the nodes to join")
    wait_for(lambda: post(1, "a").headers.get("retry-after") == "60", "a new loader to pass it on")
    assert post(0, "b").status_code == post(0, "b", "/tokenize").status_code == 403
    listed = (httpx.get(cluster.gateways[0] + "/v1/models", headers={"x-api-key": k}) for k in "ab")
    assert [len(each.json()["data"]) for each in listed] == [1, 0]
