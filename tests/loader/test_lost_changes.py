"""`recover` takes back no change that the nodes remember until the operator has agreed to it."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.known.marks import given, known
from tests.loader.losses import loaded
from tests.loader.world import PIN, plan, why

RINGS = {"east": "h1", "west": "h2"}
ONE = plan("a", RINGS)
CHANGES = {
    "generation 2 was promoted": op.Promote(2, force=True),
    "generation 2 was held at 50%": op.Share(2, 0.5),
    "generation 1 lost ring west": op.Amend(plan("a", {"east": "h1"}), PIN),
    "generation 1 had its settings amended": op.Amend(plan("a", RINGS, drain_s=7), PIN),
    "generation 1 had the standbys of ring west amended": op.Amend(
        replace(ONE, rings=(ONE.rings[0], replace(ONE.rings[1], standby=("h4",)))), PIN
    ),
    "ring west was drained": op.Drain(rings=("west",)),
}


def changed_since_a_backup(shown):
    world, _ = loaded(plan("a", RINGS))
    if shown.startswith("generation 2"):
        world.load(plan("b", {"east": "h3"}), share=0.0)
    backup = world.backup()
    assert not isinstance(world.ask(CHANGES[shown]), op.Failure)
    world.run(10)
    return world, backup


@pytest.mark.parametrize("shown", CHANGES)
def test_a_lost_change_is_shown_and_stops_the_recovery_until_it_is_agreed_to(shown):
    world, backup = changed_since_a_backup(shown)
    world.restore(backup)
    for _ in range(2):  # The halted loader's own entries must not hide the change from the next.
        assert shown in why(world.recover())
        assert world.ask(op.GetOffer()).lost_changes == (shown,)
        world.restart()
    assert shown in why(world.recover(taken_back=("another change",)))
    assert world.recover(taken_back=(shown,)) == op.Done()


@pytest.mark.parametrize("shown", CHANGES)
def test_a_change_that_the_log_has_and_every_node_missed_is_not_lost(shown):
    world, _ = loaded(plan("a", RINGS))
    if shown.startswith("generation 2"):
        world.load(plan("b", {"east": "h3"}), share=0.0)
    memories = {name: node.known for name, node in world.nodes.items()}
    world.ask(CHANGES[shown])
    world.run(10)
    for name, memory in memories.items():
        world[name].known = memory
    world.restore_latest()
    assert world.ask(op.GetOffer()).lost_changes == ()


@pytest.mark.parametrize("shown", ["generation 2 was promoted", "generation 2 was held at 50%"])
def test_the_offer_foretells_the_outage_of_a_canary_whose_base_is_retired(shown):
    world, backup = changed_since_a_backup(shown)
    world.restore(backup)
    world.run(3)
    foretold = world.ask(op.GetOffer()).held_alone
    assert world.recover(taken_back=(shown,)) == op.Done()
    world.run(10)
    assert foretold == (2,) * ("no_ring" in world.problems()) == (2,) * ("promoted" in shown)
    assert not isinstance(world.ask(op.Promote(2, force=True)), op.Failure)
    world.run(10)
    assert "no_ring" not in world.problems()


@known("a recovery takes the promotion back, and a retired generation stays retired")
def test_a_model_serves_after_a_recovery_has_taken_its_promotion_back():
    world, backup = changed_since_a_backup(shown := "generation 2 was promoted")
    world.restore(backup)
    world.run(3)
    given(world.recover(taken_back=(shown,)) == op.Done())
    world.run(10)
    assert "no_ring" not in world.problems()
