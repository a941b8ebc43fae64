"""Which weights a rollback and a restoration choose, on the core alone."""

from pathlib import Path

import msgspec
import pytest

from ringserve.protocol import operator as op
from tests.loader.world import PIN, World, plan, why

EAST = {"east": "h1"}


def loaded(models, rings=EAST, **reload):
    world = World()
    for model in models:
        assert isinstance(world.load(plan(model, rings, **reload)), op.Settled)
    return world


def begin(world, new, **options):
    """Save a load, and let it get as far as it can."""
    saved = world.save(new, **options)
    world.run(2)
    return saved


def previous(world):
    fetched = world.ask(op.GetLoad("previous"))
    return fetched.load and fetched.load.plan.model


def roll_back(world, which="previous", old_hosts=False):
    saved = world.roll_back(0 if which == "previous" else which, old_hosts=old_hosts)
    world.run(2)
    return saved


def serving(world):
    """The model and the hosts of each ring to which a gateway sends new requests."""
    return {
        (assigned.load.plan.model, *ring.hosts)
        for assigned, ring, at, _ in world["g1"].rings()
        if (at.generation, at.ring) in world.routes()
        and not assigned.rolled_back
        and ring.name not in assigned.resting
    }


def rolled_back_and_draining():
    world = loaded("ab")
    world["g1"].busy = True
    roll_back(world)
    assert serving(world) == {("a", "h1")}
    return world


@pytest.mark.parametrize("journal", ["kept", "replayed"])
def test_a_rollback_that_still_drains_is_what_the_next_load_rolls_back_to(journal):
    world = rolled_back_and_draining()
    begin(world, plan("c", {"east": "h2"}))
    {"kept": tuple, "replayed": world.restart}[journal]()
    assert previous(world) == "a"


def test_a_failed_swap_restores_the_rollback_and_not_what_it_rejected():
    world = rolled_back_and_draining()
    world["h1"].crashing_models.add("c")
    begin(world, plan("c", EAST, strategy="swap"))
    world["g1"].busy = False
    world.run(5)
    assert serving(world) == {("a", "h1")}


def test_a_rollback_that_a_failing_load_cut_short_is_what_is_restored():
    world = loaded("ab", strategy="swap")
    world["h1"].slow_starts.add("a")
    roll_back(world)
    world["h1"].crashing_models.add("c")
    world.load(plan("c", EAST))
    world["h1"].slow_starts.clear()
    world.run(5)
    assert serving(world) == {("a", "h1")}


def test_a_rollback_that_failed_keeps_its_target():
    world = loaded("ab", strategy="swap")
    world["h1"].crashing_models.add("a")
    roll_back(world)
    assert world.states()[3] == "failed" and not serving(world)
    assert previous(world) == "a"


def test_weights_that_a_failed_rollback_was_to_undo_are_restored_but_are_no_default():
    world = loaded("ab")
    world["h1"].bad_models.add("a")
    roll_back(world)
    world.load(plan("c", EAST))
    assert "generation 2 served before this one, but was rolled back" in why(
        world.ask(op.GetLoad("previous"))
    )
    world = loaded("ab")
    world["h1"].bad_models.add("a")
    roll_back(world)
    world["h1"].crashing_models.add("c")
    world.load(plan("c", EAST, strategy="swap"))
    world.run(2)
    assert serving(world) == {("b", "h1")}


@pytest.mark.parametrize("drains", [False, True])
def test_a_rollback_after_an_unload_loads_what_came_before(drains):
    world = loaded("za")
    world["g1"].busy = drains
    begin(world, plan("b", EAST))
    world.ask(op.Unload(3))
    assert previous(world) == "a"


def test_unloaded_weights_are_no_default_unless_only_their_drain_was_cut():
    world = loaded("ab")
    world.ask(op.Unload(2))
    world.load(plan("c", EAST))
    assert "was unloaded; name a generation" in why(world.ask(op.GetLoad("previous")))
    world["g1"].busy = True
    begin(world, plan("d", EAST))
    world.ask(op.Unload(3))
    assert previous(world) == "c"


def test_an_aborted_canary_that_drains_is_not_what_a_rollback_undoes():
    world = loaded("ab")
    world.load(plan("c", EAST), share=0.1)
    assert previous(world) == "b"
    world["g1"].busy = True
    world.ask(op.Abort(3), within_s=1)
    assert previous(world) == "a"


def test_a_load_that_took_over_outlives_a_later_one_that_fails():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST))
    world["h2"].bad_models.add("c")
    assert "bad bytes" in why(world.load(plan("c", {"east": "h2"})))
    world["g1"].busy = False
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.ask(op.Amend(plan("b", EAST, place_s=9), PIN)) == op.Saved(2)
    world.load(plan("d", EAST))
    assert previous(world) == "b"


def test_every_node_is_told_of_a_rollback_after_it_has_gone_and_through_a_lost_journal():
    world = rolled_back_and_draining()
    world.ask(op.Unload(3))
    world.lose_journal()
    world.recover()
    world.run(3)
    assert world["g1"].known.term > 1
    told = [each for node in world.nodes.values() for each in node.known.loads]
    assert told and all(each.rolled_back for each in told)


def test_a_rollback_onto_drained_hosts_rejects_nothing_until_they_are_undrained():
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}))
    world.ask(op.Drain(hosts=("h1",)))
    roll_back(world, old_hosts=True)
    assert serving(world) == {("b", "h2")} and not world["h2"].rolled_back()
    world.ask(op.Undrain(hosts=("h1",)))
    assert serving(world) == {("a", "h1")}


def test_a_rollback_of_a_stuck_rollout_uses_the_rings_that_serve():
    world = loaded("a", {"east": "h1", "west": "h2"})
    begin(world, plan("b", {"east": "h3", "west": "h22"}, rings_at_a_time=1))
    roll_back(world)
    assert serving(world) == {("a", "h3"), ("a", "h2")}


def test_a_rollback_keeps_an_amendment_whose_removed_ring_still_drains():
    world = loaded("ab")
    world["g1"].busy = True
    world.ask(op.Amend(plan("b", {"north": "h3"}), PIN))
    world.run(2)
    roll_back(world)
    assert serving(world) == {("a", "h3")}


def test_a_rollback_joins_only_one_onto_the_same_hosts():
    world = loaded("a")
    world.load(plan("b", {"east": "h2"}))
    assert [roll_back(world).joined for _ in range(2)] == [False, True]
    assert [roll_back(world, 1, old_hosts=True).joined for _ in range(2)] == [False, True]
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "325b3d3"])
def test_an_earlier_releases_journal_says_what_took_over(release):
    """Each loaded a and b, rolled back, and loaded c while b still drained. Each then chose b."""
    entries = Path(__file__).parent / "rolled-back" / f"{release}.msgpack"
    world = World()
    world.disk = msgspec.msgpack.decode(entries.read_bytes())
    world.restart()
    assert world.states() == {1: "retired", 2: "retired", 3: "retired", 4: "serving"}
    assert previous(world) == "a"
