"""A model ends, or gets a neighbour on a host, only when the operator says so."""

from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.loader.world import PIN, World, plan, why


def named(name, hosts, model=None, **options):
    return replace(plan(model or name, {"east": hosts}, **options), name=name)


def serving(world):
    return sorted(row.name for row in world.status().loads if row.state == "serving")


def hosts_of(world, generation):
    return {host for number, _, host in world.placed() if number == generation}


def test_a_name_that_only_drains_does_not_take_its_successor_s_place():
    world = World()
    world.load(named("a", "h1 h2"))
    world["g1"].busy = world["h1"].busy = True
    world.save(named("b", "h1 h2"), replaces=True)
    world.run(2)
    assert world.states() == {1: "draining", 2: "serving"}
    world.save(named("a", "h3 h4"))
    world["g1"].busy = world["h1"].busy = False
    world.run(5)
    assert "b" in serving(world)


def test_a_way_back_does_not_give_two_models_one_name():
    world = World()
    world.load(named("a", "h1 h2"))
    world["h1"].slow_starts.add("b")
    world.save(named("b", "h1 h2", strategy="swap", place_s=5), replaces=True)
    world.run(2)
    assert world.states() == {1: "retired", 2: "placing"}
    world.load(named("a", "h3 h4", "other weights"))
    world.run(10)
    assert serving(world) == ["a"]


def test_a_way_back_does_not_lead_onto_another_model():
    world = World()
    world.load(named("a", "h1 h2"))
    world["h1"].slow_starts.add("new")
    world.save(named("a", "h1 h3", "new", strategy="swap", place_s=5))
    world.run(2)
    world.load(named("b", "h2 h4"))
    world.run(10)
    assert len({number for number, _, host in world.placed() if host == "h2"}) == 1


def test_replace_does_not_move_stages_onto_another_model():
    world = World()
    world.load(named("a", "h1 h2"))
    world.load(named("b", "h3 h4"))
    assert "model 'b' uses host h3" in why(world.ask(op.Replace("h1", "h3")))


def test_a_takeover_does_not_move_stages_onto_another_model():
    world = World()
    world.load(named("a", "h1 h2", standby="h3"))
    world.load(named("b", "h3 h4"))
    world.set_up(False, "h2")
    world.run(10)
    assert not hosts_of(world, 1) & hosts_of(world, 2)


def test_a_ring_that_was_undrained_stays_so_when_a_rollback_brings_its_old_name_back():
    world = World()
    world.load(replace(plan("a"), name="a"))
    world.ask(op.Drain(rings=("east",)))
    world.load(replace(plan("b"), name="b"), replaces=True)
    assert world.ask(op.Undrain(rings=("east",))) == op.Done()
    world.ask(op.Wait(world.roll_back().generation))
    assert not any(ring.drained for ring in world.status().rings)


def test_an_amendment_does_not_wait_for_another_model_s_move():
    world = World("h1 h2 h3 h4 h5 h6")
    world.load(named("a", "h1 h2"))
    world.load(named("b", "h3 h4"))
    world["h3"].busy = True
    world.ask(op.Replace("h4", "h6", wait=False))
    world.run(2)
    assert world.ask(op.Amend(named("a", "h1 h5"), PIN), 10) == op.Saved(1)
