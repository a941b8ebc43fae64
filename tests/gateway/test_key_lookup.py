"""A key is looked up before any row runs, so that a resend runs only where it first did."""

import pytest
from msgspec.structs import replace

from ringserve.idempotency.rules import after_question, answer_to
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.fence import Tombstones
from tests.gateway.rig import DRAINING, END, LIMITS, SERVING, WAITING, Rig, begun, load, look_up


@pytest.mark.parametrize("old_is_live", [True, False])
def test_a_resend_after_a_reload_runs_no_row_on_the_newer_generation(old_is_live):
    rig = Rig(load(1, a=SERVING))
    if old_is_live:
        begun(rig)
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(1, "a", closed=not old_is_live)
    rig.keys_are_free = False
    rig.opens.clear()
    client = rig.ask(key="k")
    rig.wait(0.5)
    assert not rig.opens
    [look] = rig.sent[Bind]
    rig.call("from_loader", Bound(look.question, look.input_hash, 1))
    if old_is_live:
        [opened] = rig.opens
        rig.give(opened, 0, finish=END)
        assert (client.finish, client.heading.id.generation) == (END, 1)
    else:
        assert client.code == "generation_retired" and not rig.opens


def swapping():
    """Generation 1 has gone, and 2 has a long answer left. 3 waits for its room."""
    rig = Rig(load(2, a=SERVING))
    begun(rig)
    rig.assign(load(2, a=DRAINING), load(3, a=WAITING, swap=True), retired=[1])
    rig.opens.clear()
    return rig


@pytest.mark.parametrize(
    ("bound_to", "code"), [(0, "overloaded"), (1, "generation_retired"), (2, "generation_retired")]
)
def test_a_full_backlog_refuses_only_a_key_that_is_free(bound_to, code):
    rig = swapping()
    while not rig.ask("x" * 9000).error:
        pass
    rig.keys_are_free = False
    client = rig.ask(key="k")
    look_up(rig, bound_to)
    assert client.code == code and not rig.opens


@pytest.mark.parametrize("max_tokens", [50, None])
def test_the_draining_ring_takes_a_resend_past_a_full_backlog_unless_it_may_prolong_a_swap(
    max_tokens,
):
    rig = swapping()
    while not rig.ask("x" * 9000).error:
        pass
    rig.report(2, "a", running=1, tokens_left=200)
    rig.keys_are_free = False
    client = rig.ask(key="k", max_tokens=max_tokens)
    look_up(rig, 2)
    assert client.code == (None if max_tokens else "generation_retired")
    assert [each.ring.generation for each in rig.opens] == ([2] if max_tokens else [])


def test_a_key_that_was_free_is_looked_up_again_after_its_wait_for_a_ring():
    rig = swapping()
    rig.keys_are_free = False
    client = rig.ask(key="k")
    look_up(rig, 0)
    rig.wait(2)
    assert not rig.sent[Bind]
    rig.assign(load(3, a=SERVING), retired=[1, 2])
    look_up(rig, 2)
    assert client.code == "generation_retired" and not rig.opens


def test_with_no_store_a_key_is_never_bound_and_its_request_is_refused_in_time():
    rig = Rig(load(1, a=SERVING))
    rig.keys_are_free = False
    client = rig.ask(key="k")
    rig.wait(LIMITS.queue_s + 1)
    assert client.code == "store_unavailable" and not rig.opens
    assert len(rig.sent[Bind]) > 1 and all(bind.only_looks for bind in rig.sent[Bind])


@pytest.mark.parametrize("but", [None, "another asked", "its load lives"])
def test_a_key_that_was_bound_only_after_its_refusal_is_free_after_a_reload(but):
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("Hi", key="k")
    rig.keys_are_free = False
    rig.give(rig.opens[0], 0, finish=END)
    rig.wait(LIMITS.queue_s + 2)
    assert first.code == "store_unavailable"
    held = None
    for bind in rig.sent[Bind]:
        held = after_question(held, bind, 0)
    if but == "another asked":
        held = after_question(held, replace(rig.sent[Bind][0], question=5), 0)
    rig.assign(load(2, a=SERVING), retired=[1])
    again = rig.ask("Hi", key="k")
    lookup, retired = rig.sent[Bind][-1], Tombstones(() if but == "its load lives" else ((1, 1),))
    rig.call("from_loader", answer_to(lookup, after_question(held, lookup, 0, retired)))
    assert (again.code, len(rig.opens)) == (("generation_retired", 1) if but else (None, 2))
