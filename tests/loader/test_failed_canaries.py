"""A canary fails, is undone and gets its time as any other load does."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import EAST, TWO, Answering, always, loaded, lose, serving
from tests.loader.world import PIN, plan, why


def test_a_canary_takes_no_request_until_all_its_rings_can():
    world = loaded("a", TWO)
    always(world, lambda: serving(world) == {("a", "h1"), ("a", "h2")})
    failure = world.load(plan("b", {"east": "h1", "west": "typo"}), share=0.5)
    assert "generation 2 failed" in why(failure) and "host typo" in why(failure)
    assert world.states() == {1: "serving", 2: "failed"}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("rings", [EAST | {"west": "typo"}, {"north": "h2", "west": "typo"}])
def test_a_canarys_failed_amendment_is_undone_and_it_can_be_promoted(rings, restart):
    world = loaded("a")
    world.load(plan("b", EAST), share=0.5)
    world.ask(op.Amend(plan("b", rings, place_s=5), PIN))
    if restart:
        world.restart()
    assert "host typo" in why(world.ask(op.Wait(2)))
    world.run(2)
    assert serving(world) == {("a", "h1"), ("b", "h1")} and not world.problems()
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_a_promotion_waits_for_the_outcome_of_an_amendment():
    world = loaded("a")
    world.load(plan("b", EAST), share=0.5)
    world.ask(op.Amend(plan("b", EAST | {"west": "typo"}, place_s=5), PIN))
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2) and serving(world) == {("b", "h1")}


def test_a_promotion_has_a_deadline_of_its_own():
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}, place_s=10), share=0.05)
    lose(world, "h2", 15)
    world.ask(op.Promote(2))
    world.run(8)
    world["h2"].up = True
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_a_repeated_command_does_not_put_a_failure_off():
    world = loaded("a")
    for _ in range(3):
        assert world.save(plan("b", {"east": "typo"}, place_s=10)).generation == 2
        world.run(4)
    assert world.states()[2] == "failed"


@pytest.mark.parametrize(
    ("command", "ends"), [(op.Drain(("h1",), force=True), False), (op.Abort(2), True)]
)
def test_a_canarys_drain_limit_is_for_its_own_rings(command, ends):
    world = Answering()
    world.load(plan("a", EAST))
    world.load(plan("b", {"west": "h2"}, drain_s=2), share=0.5)
    world["g1"].busy = True
    assert bool(world.ask(command, 10)) == ends


def test_the_load_that_withdraws_a_canary_bounds_its_drain():
    world = Answering()
    world.load(plan("a", EAST))
    world.load(plan("b", EAST), share=0.5)
    world["g1"].busy = True
    assert world.load(plan("c", EAST, strategy="swap", drain_s=2), force=True) == op.Settled(3)
