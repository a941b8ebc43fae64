"""After a load serves, a new conversation must wait rather than get the weights before it."""

from tests.gateway.rig import DRAINING, PLACING, SERVING, Rig, load
from tests.known.marks import known


def draining_beside_its_successor():
    rig = Rig()
    rig.assign(load(1, a=SERVING))
    rig.assign(load(1, a=DRAINING), load(2, a=SERVING))
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    rig.ask(max_tokens=5)
    assert [each.ring.generation for each in rig.opens] == [2]
    return rig


def is_given_the_older_weights(rig):
    before = len(rig.opens)
    rig.ask("another conversation", max_tokens=5)
    return any(each.ring.generation == 1 for each in rig.opens[before:])


def test_no_new_conversation_gets_older_weights_while_the_new_ring_is_broken():
    rig = draining_beside_its_successor()
    rig.report(2, "a", healthy=False)
    assert not is_given_the_older_weights(rig)


def test_no_new_conversation_gets_older_weights_while_a_rollback_is_swapped_in():
    rig = draining_beside_its_successor()
    rig.assign(load(1, a=DRAINING), load(3, a=PLACING))
    assert not is_given_the_older_weights(rig)


@known("it has not seen the generation that served in between")
def test_nor_does_one_at_a_gateway_that_started_during_that_swap():
    rig = Rig()
    rig.assign(load(1, a=DRAINING), load(3, a=PLACING))
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    assert not is_given_the_older_weights(rig)
