"""Where new requests go while a rollout stands part way."""

from msgspec.structs import replace

from tests.gateway.rig import DRAINING, SERVING, Rig, load


def generations(rig, conversations=40):
    before = len(rig.opens)
    for topic in range(conversations):
        rig.ask(f"topic {topic}")
    return {opened.ring.generation for opened in rig.opens[before:]}


def test_the_one_ring_of_a_failed_rollout_shares_the_traffic_with_the_old_ones():
    failed = replace(load(2, a=SERVING), ring_names=("a", "b", "c"))
    rig = Rig(load(1, b=SERVING, c=SERVING), failed)
    assert generations(rig) == {1, 2}
    assert sum(opened.ring.generation == 1 for opened in rig.opens) > len(rig.opens) / 2


def test_a_rollback_on_a_drained_ring_closes_nothing():
    drained = load(3, b=SERVING, resting=("b",))
    rollback = replace(drained, load=replace(drained.load, rolls_back=1))
    assert generations(Rig(load(2, a=SERVING), rollback)) == {2}


def test_a_gateway_that_never_saw_the_rollback_gives_the_rejected_weights_nothing():
    rig = Rig(load(2, a=SERVING, b=SERVING))
    rig.assign(load(2, a=DRAINING, b=SERVING), retired=[3], rollback=3)
    assert generations(rig) == set()


def test_nor_does_one_that_saw_the_rollback_serve_and_then_go():
    rejected, serving = load(2, a=DRAINING, b=SERVING), load(3, a=SERVING)
    rig = Rig(rejected)
    assert generations(rig) == {2}
    rig.assign(rejected, replace(serving, load=replace(serving.load, rolls_back=1)), rollback=3)
    assert generations(rig) == {3}
    rig.assign(rejected, retired=[3], rollback=3)
    assert generations(rig) == set()
