"""Two models that name one standby."""

from ringserve.protocol import operator as op
from tests.loader.test_models_apart import hosts_of, named
from tests.loader.world import World


def taken_by_one_of_two():
    world = World("h1 h2 h3 h4 h5")
    world.load(named("a", "h1 h2", standby="h5"))
    world.load(named("b", "h3 h4", standby="h5"))
    world.set_up(False, "h2")
    world.run(5)
    assert hosts_of(world, 1) == {"h1", "h5"}
    return world


def test_a_standby_that_another_model_has_taken_is_not_shown_as_ready():
    status = taken_by_one_of_two().status()
    assert [ring.standby for ring in status.rings] == [(), ()]
    assert any("generation 2 ring east has no standby" in each.text for each in status.problems)


def test_a_standby_stays_taken_when_the_host_that_it_replaced_gets_other_work():
    world = taken_by_one_of_two()
    world.set_up(True, "h2")
    world.run(1)
    assert world.ask(op.Replace("h1", "h2")) == op.Done()
    world.set_up(False, "h4")
    world.run(5)
    assert not hosts_of(world, 1) & hosts_of(world, 2)


def test_a_standby_stays_taken_when_a_plan_makes_it_a_host():
    world = taken_by_one_of_two()
    world.set_up(True, "h2")
    assert world.load(named("a", "h2 h5", "new")) == op.Settled(3)
    world.set_up(False, "h4")
    world.run(5)
    assert not hosts_of(world, 3) & hosts_of(world, 2)
