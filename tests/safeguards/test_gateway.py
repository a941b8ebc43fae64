"""The gateway's checks that no other test of its core depends on."""

from random import Random

import pytest
from msgspec.structs import replace

from ringserve.gateway.core import Gateway
from ringserve.gateway.instructions import LoadTokenizer
from ringserve.protocol.control import Assignment, Bind, Bound, Join
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.sessions import Ended
from tests.gateway.rig import DRAINING, LIMITS, SERVING, Rig, load, ring_id
from tests.safeguards.rig import retirement


def reused(generation, **states):
    """Another load under the same number."""
    assigned = load(generation, **states)
    return replace(assigned, load=replace(assigned.load, load_id=5))


def answering(rig, **options):
    client = rig.ask("hello", **options)
    rig.give(rig.opens[-1], 0)
    return client


@pytest.fixture
def rig():
    return Rig(load(1, a=SERVING))


def test_another_ring_cannot_end_a_session(rig):
    client = answering(rig)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.hear(Ended(ring_id(2, "a"), rig.opens[0].session, "too_large"))
    assert client.error is None


@pytest.mark.parametrize("other", [load(2, a=SERVING), reused(1, a=SERVING)], ids=["new", "reused"])
def test_a_stream_never_changes_generation_or_load(rig, other):
    client = answering(rig)
    rig.assign(other)
    rig.hear(replace(rig.reports[ring_id(1, "a")], ring=other.load.ring_id("a")))
    assert (client.code, len(rig.opens)) == ("generation_retired", 1)


def test_a_reused_number_gets_its_own_tokenizer(rig):
    old, new = load(1, a=SERVING), reused(1, a=SERVING)
    tokenizer, rig.tokenizer = rig.tokenizer, None
    rig.assign(new)
    rig.call("tokenizer_loaded", old.load, tokenizer)
    assert [each.load for each in rig.sent[LoadTokenizer]] == [old.load, new.load]
    assert rig.status.unready == {1: ""}


def test_a_keyed_request_shows_nothing_before_the_store_answers(rig):
    assert answering(rig, key="k").heading is None


@pytest.mark.parametrize("other", ["input", "generation"])
def test_a_key_that_is_bound_to_something_else_is_refused(rig, other):
    client = answering(rig, key="k", generation=1)
    [bind] = rig.sent[Bind]
    held = (bytes(16), 1) if other == "input" else (bind.input_hash, 2)
    rig.call("from_loader", Bound(bind.question, *held))
    assert client.code == "idempotency_key_reused"


def test_a_completion_id_serves_only_its_own_input(rig):
    key = str(answering(rig).heading.id)
    assert rig.ask("hullo", key=key).code == "idempotency_key_reused"


def test_tenants_keys_are_apart(rig):
    for tenant in "ann", "bob":
        answering(rig, key="k", tenant=tenant)
    assert len({bind.request for bind in rig.sent[Bind]}) == 2


def test_a_silent_ring_takes_no_request(rig):
    rig.silence(1, "a")
    rig.wait(LIMITS.lease_s + 0.5)
    rig.ask()
    assert not rig.opens


def test_a_deposed_loaders_assignment_is_ignored(rig):
    rig.call("from_loader", Assignment(0, 99, 0, (), Tombstones(), {}))
    assert rig.core.healthy


def test_a_late_assignment_does_not_end_a_drain(rig):
    earlier = rig.core.rings.assignment
    rig.assign(load(1, a=DRAINING))
    rig.call("from_loader", earlier)
    rig.ask()
    assert not rig.opens


def test_a_resend_does_not_go_to_a_ring_whose_head_has_closed(rig):
    client = answering(rig)
    rig.call("hung_up", client.number)
    rig.assign(load(1, a=DRAINING, b=SERVING))
    rig.report(1, "b", healthy=False)
    rig.report(1, "a", closed=True)
    rig.ask("hello", key=str(client.heading.id))
    assert len(rig.opens) == 1


def test_a_draft_of_another_generation_than_the_stores_never_leaves(rig):
    client = answering(rig, key="k")
    [bind] = rig.sent[Bind]
    rig.call("from_loader", Bound(bind.question, bind.input_hash, 2))
    assert client.heading is None


def test_no_assignment_revives_a_retired_ring(rig):
    rig.hear(retirement(ring_id(1, "a"), alone=True))
    rig.assign(load(1, a=SERVING))
    rig.report(1, "a")
    assert rig.ask().code == "no_ring" and not rig.opens


def test_a_restarted_gateway_obeys_and_passes_on_the_tombstones_on_its_disk():
    remembered = Assignment(1, 0, 1, (), Tombstones(((1, 1),)), {})
    rig = Rig()
    rig.core = Gateway(rig.now, Random(0), remembered)
    rig.call("loader_linked", "here")
    assert rig.sent[Join][-1].known == remembered
    rig.assign(load(1, a=SERVING))
    rig.ask()
    assert not rig.opens
