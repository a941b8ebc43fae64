"""After an upgrade, the loader loads the same weights under the new rules by itself."""

import pytest

from ringserve.backends import registry
from ringserve.protocol import operator as op
from ringserve.protocol.control import BY_LOADER
from tests.loader.scenes import (
    EAST,
    TWO,
    always,
    begin,
    loaded,
    never_starts,
    previous,
    roll_back,
    serving,
)
from tests.loader.world import PIN, plan, why


@pytest.fixture
def upgrade(monkeypatch):
    def upgraded(world):
        """No node may be told to run the earlier rules again."""
        monkeypatch.setattr(registry, "RULES", PIN.rules + 1)
        world.restart()

        def rules():
            told = (node.known for node in world.nodes.values() if node.known.term == world.term)
            return {each.load.pin.rules for known in told for each in known.loads}

        always(world, lambda: rules() <= {PIN.rules + 1})
        world.run(3)

    return upgraded


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_the_weights_that_serve_get_one_new_generation(upgrade, strategy):
    world = loaded("ab", TWO, strategy=strategy)
    upgrade(world)
    assert world.ask(op.Wait(3)) == op.Settled(3)
    assert serving(world) == {("b", "h1"), ("b", "h2")}
    world.restart()
    world.run(3)
    assert world.states() == {1: "retired", 2: "retired", 3: "serving"}
    assert world.ask(op.GetHistory()).loads[-1].by == BY_LOADER


def test_a_rollback_still_goes_to_the_load_before(upgrade):
    world = loaded("ab")
    upgrade(world)
    roll_back(world)
    assert serving(world) == {("a", "h1")}


def test_a_rollback_from_before_the_upgrade_is_still_joined(upgrade):
    world = loaded("ab")
    world["g1"].busy = True
    roll_back(world)
    never_starts(world, "b")
    upgrade(world)
    assert roll_back(world).joined and serving(world) == {("a", "h1")}


@pytest.mark.parametrize("then", ["promote", "abort"])
def test_a_canary_stays_one_with_its_share(upgrade, then):
    world = loaded("a")
    world.load(plan("b", EAST), share=0.1)
    upgrade(world)
    assert [(row.generation, row.share) for row in world.status().loads][-2:] == [
        (3, None),
        (4, 0.1),
    ]
    assert serving(world) == {("a", "h1"), ("b", "h1")}
    assert world.ask(op.GetHistory()).loads[1].outcome == "replaced by generation 4"
    world.ask(op.Promote(4) if then == "promote" else op.Abort(4))
    world.run(2)
    assert serving(world) == {("b" if then == "promote" else "a", "h1")}


@pytest.mark.parametrize("fails", [False, True])
def test_a_load_that_is_under_way_goes_on_and_keeps_its_way_back(upgrade, fails):
    world = loaded("a")
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", EAST))
    upgrade(world)
    world["h1"].slow_starts.clear()
    if fails:
        world["h1"].crashing_models.add("b")
        assert "no memory" in why(world.ask(op.Wait(3)))
    world.run(2)
    assert serving(world) == {("a" if fails else "b", "h1")} and previous(world) == "a"


def test_an_amendment_that_is_under_way_keeps_its_way_back(upgrade):
    world = loaded("a")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h2"}), PIN))
    upgrade(world)
    world["h2"].crashing_models.add("a")
    world.run(3)
    assert serving(world) == {("a", "h1")}


def test_a_canary_that_had_served_waits_for_a_host_that_is_upgraded_late(upgrade):
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}), share=0.5)
    world["h2"].up = False
    upgrade(world)
    world.run(80)
    world["h2"].up = True
    world.run(3)
    assert serving(world) == {("a", "h1"), ("b", "h2")}
