"""Several models in one cluster, each with an intent of its own, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.loader.journal import generations
from ringserve.protocol import operator as op
from tests.loader.scenes import (
    always,
    begin,
    in_force,
    lose,
    never_starts,
    previous,
    resting,
    roll_back,
    serving,
)
from tests.loader.world import PIN, World, plan, why


def named(name, weights, hosts, **options):
    return replace(plan(weights, {"east": hosts}, **options), name=name)


@pytest.fixture
def world():
    """Model m has weights a on h1, and model n has weights x on h2."""
    world = World()
    assert world.load(named("m", "a", "h1")) == op.Settled(1)
    assert world.load(named("n", "x", "h2")) == op.Settled(2)
    return world


def leaves_n_alone(world):
    always(world, lambda: (2, "east") in world.routes() and ("x", "h2") in serving(world))


def names(world):
    return world.ask(op.GetLoad("newest")).models


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_each_model_has_its_own_loads_and_rollbacks(world, strategy):
    leaves_n_alone(world)
    assert world.load(named("m", "b", "h1", strategy=strategy)) == op.Settled(3)
    assert world.states() == {1: "retired", 2: "serving", 3: "serving"}
    assert world.save(named("n", "x", "h2")) == op.Saved(2, joined=True)
    assert (previous(world, "m"), previous(world, "n")) == ("a", None)
    assert "name a generation" in why(roll_back(world, model="n"))
    assert roll_back(world, model="m") == op.Saved(4, rolls_back=1)
    assert world.ask(op.Wait(4)) == op.Settled(4)
    assert serving(world) == {("a", "h1"), ("x", "h2")} and names(world) == ("m", "n")


def test_a_failed_load_goes_back_within_its_model(world):
    leaves_n_alone(world)
    world["h1"].crashing_models.add("b")
    failure = world.load(named("m", "b", "h1", strategy="swap"))
    assert world.ask(op.Wait(failure.restores)) == op.Settled(4)
    assert serving(world) == {("a", "h1"), ("x", "h2")}


def test_a_load_waits_for_nothing_of_another_model(world):
    world["h2"].slow_models.add("y")
    begin(world, named("n", "y", "h2"))
    assert world.ask(op.Wait(world.save(named("m", "b", "h1")).generation), 2) == op.Settled(4)
    assert world.load(named("m", "c", "h1"), share=0.1) == op.Settled(5, held=True)
    world["h2"].slow_models.clear()
    assert world.ask(op.Wait(3)) == op.Settled(3)


def test_each_model_has_its_own_canary(world):
    assert world.load(named("m", "b", "h1"), share=0.1).held
    assert world.load(named("n", "y", "h2"), share=0.2).held
    assert [row.share for row in world.status().loads] == [None, None, 0.1, 0.2]
    world.ask(op.Promote(3))
    assert world.ask(op.Wait(3)) == op.Settled(3)
    assert serving(world) == {("b", "h1"), ("x", "h2"), ("y", "h2")}
    assert world.ask(op.Abort(4)) == op.Unloaded(4)
    assert serving(world) == {("b", "h1"), ("x", "h2")}


def test_a_drain_by_ring_is_of_one_model_and_a_drain_by_host_of_all(world):
    assert "no ring to answer for m" in why(world.ask(op.Drain(rings=("east",), model="m")))
    assert world.ask(op.Drain(rings=("east",), model="m", force=True)) == op.Done()
    assert resting(world) == {(1, "east")}
    world.ask(op.Undrain(rings=("east",), model="n"))
    assert resting(world) == {(1, "east")}
    world.ask(op.Undrain(rings=("east",), model="m"))
    world.load(named("o", "z", "h2"), beside=True)
    world.ask(op.Drain(hosts=("h2",), force=True))
    assert resting(world) == {(2, "east"), (3, "east")}


def test_if_generation_looks_only_at_the_model_that_is_changed(world):
    assert "is 1, not 2" in why(world.save(named("m", "b", "h1"), if_generation=2))
    assert world.load(named("m", "b", "h1"), if_generation=1) == op.Settled(3)
    assert "is 2, not 3" in why(world.ask(op.Unload(2, if_generation=3)))
    amendment = op.Amend(named("n", "x", "h2", place_s=9), PIN, if_generation=2)
    assert world.ask(amendment) == op.Saved(2)
    assert world.load(named("o", "z", "h3"), if_generation=0) == op.Settled(4)


@pytest.mark.parametrize(
    ("request_", "words"),
    [
        (op.Rollback(999), "name one of models m, n with --model"),
        (op.Drain(rings=("east",), force=True), "with --model"),
        (op.Undrain(rings=("east",)), "with --model"),
        (op.Slow("east", 0, 2), "with --model"),
        (op.Rollback(999, model="o"), "no model 'o'; it has 'm', 'n'"),
        (op.Rollback(999, 1, model="n"), "generation 1 is of model 'm'"),
        (op.Amend(named("o", "a", "h1"), PIN), "no model 'o' is live"),
        (op.Save(999, named("o", "z", "h1"), PIN), "--beside to serve both there, or --replace"),
        (op.Save(999, named("m", "b", "h2"), PIN), "model 'n' uses host h2"),
        (op.Amend(named("m", "a", "h2"), PIN), "model 'n' uses host h2"),
        (op.Save(999, named("o", "z", "h1 h2"), PIN, replaces=True), "could mean models m, n"),
        (op.Save(999, named("o", "z", "h3"), PIN, replaces=True), "could mean models m, n"),
    ],
)
def test_a_request_that_is_unclear_or_would_crowd_a_model_is_refused(world, request_, words):
    written = len(world.disk)
    assert words in why(world.ask(request_))
    assert len(world.disk) == written


def test_the_number_of_models_has_a_limit(world, monkeypatch):
    monkeypatch.setattr(generations, "MAX_MODELS", 2)
    assert "2 models are live already" in why(world.save(named("o", "z", "h3")))
    assert world.load(named("m", "b", "h1")) == op.Settled(3)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_models_that_were_put_beside_each_other_reload_with_no_more_said(world, strategy):
    leaves_n_alone(world)
    assert world.load(named("m", "b", "h2", strategy=strategy), beside=True) == op.Settled(3)
    assert world.load(named("m", "c", "h2", strategy=strategy)) == op.Settled(4)
    roll_back(world, model="m")
    assert serving(world) == {("b", "h2"), ("x", "h2")}


def test_a_model_that_shares_a_lost_host_moves_with_the_other():
    world = World()
    world.load(named("m", "a", "h1 h2", standby="h3"))
    world.load(named("n", "x", "h2", standby="h3"), beside=True)
    lose(world, "h2", 15)
    assert (in_force(world, 1), in_force(world, 2)) == ((1, "h1 h3"), (1, "h3"))


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_replace_ends_the_model_on_those_hosts_and_a_rollback_brings_its_name_back(world, strategy):
    leaves_n_alone(world)
    renamed = named("o", "z", "h1", strategy=strategy)
    assert world.load(renamed, replaces=True) == op.Settled(3)
    assert names(world) == ("o", "n") and serving(world) == {("z", "h1"), ("x", "h2")}
    assert world.save(renamed, replaces=True) == op.Saved(3, joined=True)
    roll_back(world, model="o")
    assert names(world) == ("m", "n") and serving(world) == {("a", "h1"), ("x", "h2")}


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_replace_that_fails_goes_back_to_the_old_name(world, strategy):
    leaves_n_alone(world)
    world["h1"].crashing_models.add("z")
    assert "no memory" in why(world.load(named("o", "z", "h1", strategy=strategy), replaces=True))
    world.run(2)
    assert names(world) == ("m", "n") and serving(world) == {("a", "h1"), ("x", "h2")}


def test_a_ring_that_is_drained_by_name_stays_so_under_its_new_name(world):
    world.ask(op.Drain(rings=("east",), model="m", force=True))
    assert world.load(named("o", "z", "h1"), replaces=True) == op.Settled(3, drained=True)
    world.ask(op.Undrain(rings=("east",), model="o"))
    assert ("z", "h1") in serving(world)
    roll_back(world, model="o")
    assert serving(world) == {("a", "h1"), ("x", "h2")}


def test_a_name_that_a_swap_may_go_back_to_stays_that_models(world):
    world["h1"].slow_starts.add("z")
    begin(world, named("o", "z", "h1", strategy="swap"), replaces=True)
    assert world.states()[1] == "retired" and world["g1"].known.models == ("o", "n")
    begin(world, named("m", "b", "h3"))
    world["h1"].crashing_models.add("z")
    world.run(5)
    assert serving(world) == {("b", "h3"), ("x", "h2")}


def test_a_model_that_was_unloaded_returns_only_when_it_is_named(world):
    leaves_n_alone(world)
    world.load(named("m", "b", "h1"))
    assert world.ask(op.Unload(3)) == op.Unloaded(3)
    never_starts(world, "b")
    world.restart()
    world.run(5)
    assert names(world) == ("n",) and not world.problems()
    assert "name one of models m, n with --model" in why(roll_back(world))
    assert roll_back(world, model="m") == op.Saved(4, rolls_back=1)
    assert serving(world) == {("a", "h1"), ("x", "h2")}


def test_a_rollback_takes_no_host_that_another_model_has_taken_since(world):
    world.ask(op.Unload(1))
    world.load(named("o", "z", "h1"))
    assert "model 'o' uses host h1" in why(roll_back(world, 1))
    world.ask(op.Unload(3))
    roll_back(world, 1)
    assert serving(world) == {("a", "h1"), ("x", "h2")}


def test_a_recovery_keeps_each_models_intent(world):
    world.load(named("m", "b", "h1"))
    world.load(named("n", "y", "h2"), share=0.1)
    world.restore_latest()
    world.recover()
    assert names(world) == ("m", "n")
    assert "name a generation" in why(roll_back(world, model="m"))
    world.ask(op.Promote(4))
    assert world.ask(op.Wait(4)) == op.Settled(4)
    assert serving(world) == {("b", "h1"), ("y", "h2")}


def test_one_model_s_failed_load_stays_noted_when_another_is_loaded(world):
    world["h1"].bad_models.add("b")
    assert "bad bytes" in why(world.load(named("m", "b", "h1")))
    world.load(named("n", "y", "h2"))
    assert [note.text[:19] for note in world.status().notes] == ["generation 3 failed"]


def serving_names(world):
    return sorted(row.name for row in world.status().loads if row.state == "serving")


def hosts_of(world, generation):
    return {host for number, _, host in world.placed() if number == generation}


def test_a_name_that_only_drains_does_not_take_its_successor_s_place():
    world = World()
    world.load(named("a", "a", "h1 h2"))
    world["g1"].busy = world["h1"].busy = True
    world.save(named("b", "b", "h1 h2"), replaces=True)
    world.run(2)
    assert world.states() == {1: "draining", 2: "serving"}
    world.save(named("a", "a", "h3 h4"))
    world["g1"].busy = world["h1"].busy = False
    world.run(5)
    assert "b" in serving_names(world)


def test_a_way_back_does_not_give_two_models_one_name():
    world = World()
    world.load(named("a", "a", "h1 h2"))
    world["h1"].slow_starts.add("b")
    world.save(named("b", "b", "h1 h2", strategy="swap", place_s=5), replaces=True)
    world.run(2)
    assert world.states() == {1: "retired", 2: "placing"}
    world.load(named("a", "other weights", "h3 h4"))
    world.run(10)
    assert serving_names(world) == ["a"]


def test_a_way_back_does_not_lead_onto_another_model():
    world = World()
    world.load(named("a", "a", "h1 h2"))
    world["h1"].slow_starts.add("new")
    world.save(named("a", "new", "h1 h3", strategy="swap", place_s=5))
    world.run(2)
    world.load(named("b", "b", "h2 h4"))
    world.run(10)
    assert len({number for number, _, host in world.placed() if host == "h2"}) == 1


def test_replace_does_not_move_stages_onto_another_model():
    world = World()
    world.load(named("a", "a", "h1 h2"))
    world.load(named("b", "b", "h3 h4"))
    assert "model 'b' uses host h3" in why(world.ask(op.Replace("h1", "h3")))


def test_a_takeover_does_not_move_stages_onto_another_model():
    world = World()
    world.load(named("a", "a", "h1 h2", standby="h3"))
    world.load(named("b", "b", "h3 h4"))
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
    world.load(named("a", "a", "h1 h2"))
    world.load(named("b", "b", "h3 h4"))
    world["h3"].busy = True
    world.ask(op.Replace("h4", "h6", wait=False))
    world.run(2)
    assert world.ask(op.Amend(named("a", "a", "h1 h5"), PIN), 10) == op.Saved(1)


def taken_by_one_of_two():
    world = World("h1 h2 h3 h4 h5")
    world.load(named("a", "a", "h1 h2", standby="h5"))
    world.load(named("b", "b", "h3 h4", standby="h5"))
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
    assert world.load(named("a", "new", "h2 h5")) == op.Settled(3)
    world.set_up(False, "h4")
    world.run(5)
    assert not hosts_of(world, 3) & hosts_of(world, 2)


def test_a_plan_is_not_placed_on_a_standby_that_another_model_has_taken():
    world = taken_by_one_of_two()
    world.set_up(True, "h2")
    world.run(1)
    assert isinstance(world.load(named("b", "new", "h3 h2", standby="h5")), op.Settled)
    assert hosts_of(world, 3) == {"h3", "h2"}


def test_a_plan_is_placed_on_a_standby_that_its_model_shares_already():
    world = World("h1 h2 h5")
    for name in "ab":
        world.load(named(name, name, "h1 h2", standby="h5"), beside=True)
    world.set_up(False, "h2")
    world.run(5)
    assert isinstance(world.load(named("b", "new", "h1 h2", standby="h5")), op.Settled)
    assert hosts_of(world, 3) == {"h1", "h5"}
