"""A draining ring takes resends, but none keeps its drain open or makes a swap's outage longer."""

import pytest

from ringserve.backends.answer import Finish
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.sessions import DRAIN_S
from tests.gateway.rig import DRAINING, SERVING, SIGNER, WAITING, Rig, load, look_up, ring_id

OLD = ring_id(1, "a")


def answered(**options):
    """Return a rig, and the id of an answer that generation 1 has given."""
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("Hi", **options)
    rig.give(rig.opens.pop(), 0, finish=Finish.LENGTH)
    return rig, str(first.heading.id)


def restarted(*loads):
    """A gateway that has its first assignment, and no word yet from generation 1."""
    rig = Rig()
    rig.silence(1, "a")
    rig.assign(*loads)
    return rig


def test_a_resend_keeps_no_dead_ring_from_its_swap():
    rig, key = answered()
    rig.report(1, "a", healthy=False)
    again = rig.ask("Hi", key=key)
    rig.assign(load(1, a=DRAINING), load(2, a=WAITING, swap=True))
    rig.wait(1)
    assert rig.released == (OLD,)
    rig.assign(load(2, a=WAITING, swap=True), retired=[1])
    assert again.code == "generation_retired"


def test_beside_a_successor_a_resend_waits_for_its_broken_ring():
    rig, key = answered()
    rig.report(1, "a", healthy=False, recovering=True)
    again = rig.ask("Hi", key=key)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    rig.wait(20)
    rig.report(1, "a")
    assert again.error is None and [each.ring for each in rig.opens] == [OLD]


def test_resends_keep_a_dead_ring_draining_only_for_a_while():
    rig, key = answered()
    rig.report(1, "a", healthy=False)
    rig.ask("Hi", key=key)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    for _ in range(int(DRAIN_S) + 1):
        rig.ask("Hi", key=key)
        rig.wait(1)
    assert rig.released == (OLD,)


def test_a_late_resend_gets_410_though_a_stream_still_waits_for_the_broken_ring():
    rig, key = answered()
    stream = rig.ask()
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    for index in range(int(DRAIN_S) + 1):
        rig.give(rig.opens[0], index)
        rig.wait(1)
    rig.report(1, "a", healthy=False, recovering=True)
    assert rig.ask("Hi", key=key).code == "generation_retired" and stream.error is None


@pytest.mark.parametrize("by_id", [True, False])
@pytest.mark.parametrize(("max_tokens", "code"), [(50, None), (900, "generation_retired")])
def test_a_swap_s_drain_takes_only_the_resends_that_end_in_it(by_id, max_tokens, code):
    rig, key = answered(max_tokens=max_tokens)
    rig.ask()
    rig.assign(load(1, a=DRAINING), load(2, a=WAITING, swap=True))
    rig.report(1, "a", running=1, tokens_left=200)
    rig.keys_are_free = False
    again = rig.ask("Hi", key=key if by_id else "k", max_tokens=max_tokens)
    look_up(rig, 1)
    assert again.code == code and len(rig.opens) == (1 if code else 2)


def test_a_long_resend_waits_for_the_ring_that_an_amendment_swaps_in():
    rig, key = answered(max_tokens=900)
    rig.ask()
    running = rig.opens.pop()
    rig.assign(load(1, a=DRAINING, b=WAITING, swap=True))
    again = rig.ask("Hi", key=key, max_tokens=900)
    rig.give(running, 0, finish=Finish.LENGTH)
    assert rig.released == (OLD,)
    rig.assign(load(1, b=SERVING))
    assert again.error is None and [each.ring for each in rig.opens] == [ring_id(1, "b")]


@pytest.mark.parametrize(
    ("bound_to", "code"), [(1, None), (0, "generation_retired"), (2, "idempotency_key_reused")]
)
def test_a_key_is_looked_up_though_its_header_names_a_draining_generation(bound_to, code):
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", running=1)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    rig.keys_are_free = False
    client = rig.ask(key="k", generation=1)
    look_up(rig, bound_to)
    assert client.code == code
    assert [each.ring for each in rig.opens] == ([] if code else [OLD])


def test_a_gateway_that_starts_in_a_drain_takes_its_resends():
    _, key = answered()
    rig = restarted(load(1, a=DRAINING), load(2, b=SERVING))
    rig.wait(1)
    rig.report(1, "a", running=1)
    assert rig.ask("Hi", key=key).error is None
    assert [each.ring for each in rig.opens] == [OLD]


def test_a_long_resend_is_taken_in_an_overlap_while_a_third_load_waits_and_the_second_is_down():
    rig, key = answered(max_tokens=900)
    rig.ask()
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING), load(3, c=WAITING))
    rig.report(1, "a", running=1, tokens_left=200)
    rig.report(2, "b", healthy=False)
    assert rig.ask("Hi", key=key, max_tokens=900).error is None
    assert [each.ring for each in rig.opens] == [OLD, OLD]


def test_a_gateway_whose_first_assignment_is_late_takes_the_resends_of_a_drain():
    _, key = answered()
    rig = Rig()
    rig.silence(1, "a")
    rig.wait(11)
    hosts = {"a": "a:1", "b": "b:1"}
    loads = load(1, a=DRAINING), load(2, b=SERVING)
    # Not `assign`, which says first that an earlier assignment was in force until now.
    rig.call("from_loader", SIGNER.sign(Assignment(1, 1, 2, loads, Tombstones(), hosts)))
    rig.report(2, "b")
    rig.wait(1)
    rig.report(1, "a", running=1)
    assert rig.ask("Hi", key=key).error is None
