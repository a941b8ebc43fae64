"""`recover` when the nodes are late, dead, or disagree about what came last."""

import pytest

from ringserve.protocol import operator as op
from tests.health.scenes import loaded as with_a_standby
from tests.loader.losses import ON_H1, ON_H2, loaded
from tests.loader.scenes import EAST, always, in_force, never_starts, pause, previous, serving
from tests.loader.world import PIN, World, plan, signed, why


def test_a_ring_that_answers_through_the_loss_is_never_held_back():
    world, _ = loaded(plan("b", {"east": "h1"}), "h1 h2")
    world.load(ON_H1)
    world["h2"].up = False
    always(world, lambda: serving(world) == {("a", "h1")})
    world.restore_latest()
    world.run(30)
    assert world.recover() == op.Done()
    world.run(30)


@pytest.mark.parametrize("field", ["term", "sequence", "highest_generation"])
def test_a_memory_that_is_out_of_range_raises_no_number(field):
    world, _ = loaded()
    world["h1"].known = signed(world["h1"].known, **{field: 2**62})
    world.restore_latest()
    assert world.recover() == op.Done()
    state = world.replayed()
    assert max(world.term, state.sequence, state.next_generation) < 2**62


def test_a_later_copy_that_is_put_back_after_a_recovery_halts_the_loader_again():
    world, first = loaded()
    world.load(plan("b"))
    second = world.backup()
    for copy in first, second:
        world.put_back(copy)
        assert "halted" in world.problems()
        world.recover_anyhow()
        world.run(1)
        assert world.core.sure and world.placed() == set(), "the first recovery retired 2"


def test_a_serving_load_whose_hosts_are_late_is_not_superseded():
    world = World()
    world["h2"].slow_models.add("a")
    world["h4"].slow_starts.add("b")
    world.save(plan("a", {"east": "h1 h2"}))
    world.run(1)
    world["h2"].slow_models.clear()
    assert world.ask(op.Wait(1)) == op.Settled(1)
    world.save(plan("b", {"east": "h3 h4"}))
    world.run(1)
    world.set_up(False, "h1", "h2")
    world.restore_latest()
    assert world.recover() == op.Done()
    for up in False, True:
        world.set_up(up, "h1", "h2")
        world.run(6)
    assert world.routes() == {(1, "east")}


def test_a_reload_that_was_under_way_leaves_the_old_weights_as_the_way_back():
    world, _ = loaded()
    world["g1"].busy = True
    world["h4"].slow_starts.add("b")
    world.save(plan("b"))
    world.run(1)
    world.restore_latest()
    world.recover()
    world["g1"].busy = False
    world["h4"].slow_starts.clear()
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert previous(world) == "a"


@pytest.mark.parametrize("forgetful", [[], ["h1", "h2", "h3", "h4"]])
def test_an_amendment_that_had_failed_is_no_part_of_the_way_back(forgetful):
    world, _ = loaded()
    world.ask(op.Amend(plan("a", {"east": "h1 h2", "south": "mistyped"}), PIN))
    assert "no agent has joined" in why(world.ask(op.Wait(1)))
    world.run(1)
    for name in forgetful:
        world[name].known = None
    world.restore_latest()
    world.recover()
    world.run(10)
    assert world.states() == {1: "serving"}
    world.load(plan("b"))
    assert world.ask(op.GetLoad("previous")).load.plan == plan("a")


def begin_a_move():
    world, copy = loaded(ON_H1, "h1 h2")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(ON_H2, PIN, wait=False))
    world.run(1)
    return world, copy


def ends_on(world):
    world["h2"].slow_starts.clear()
    world.set_up(True, *world.nodes)
    world.run(10)
    return {host for *_, host in world.placed()}


@pytest.mark.parametrize("away", [[], ["h1"]])
def test_a_host_that_missed_the_call_off_does_not_bring_the_move_back(away):
    world, copy = begin_a_move()
    world["h2"].up = False
    world.run(25)
    world["h2"].up = True
    world.set_up(False, *away)
    world.restore(copy)
    assert world.recover() == op.Done()
    world.run(10)
    assert ends_on(world) == {"h1"}


@pytest.mark.parametrize("end", ["amendment", "deadline"])
def test_a_move_that_had_begun_does_not_wait_for_its_host_for_ever(end):
    world, _ = begin_a_move()
    world["h2"].up = False
    world.restore_latest()
    world.recover()
    world.ask(op.Amend(ON_H1, PIN)) if end == "amendment" else world.run(25)
    assert ends_on(world) == {"h1"}


def test_a_move_that_had_begun_needs_no_word_from_the_dead_host_that_it_leaves():
    world, _ = begin_a_move()
    world["h1"].up = False
    world.restore_latest()
    world.recover()
    world["h2"].slow_starts.clear()
    world.run(10)
    world.ask(op.Amend(ON_H2, PIN))
    world.run(10)
    assert world.placed() == {(1, "east", "h2")}


def test_a_ring_serves_after_a_recovery_from_a_backup_that_had_missed_two_moves():
    world = with_a_standby()
    pause(world, "h3", 20)
    world.run(30)
    stale, copy = world["g1"].known, world.backup()
    for old, new in ("h7", "h3"), ("h3", "h7"):
        assert isinstance(world.ask(op.Replace(old, new)), op.Done)
    world["g1"].known = stale
    world.restore(copy)
    assert world.recover() == op.Done()
    world.run(70)
    assert in_force(world)[1] == "h1 h2 h7 h4"
    assert list(world.problems()) == ["no_standby"], "the backup had given h3 up"


@pytest.mark.parametrize("next_fails", [False, True])
def test_weights_whose_unload_the_journal_missed_are_no_default_later(lose, next_fails):
    world, _ = loaded(ON_H1)
    world.load(plan("b", EAST))
    copy = world.backup()
    world.ask(op.Unload(2))
    lose(world, copy)
    world.recover()
    never_starts(world, "b")
    if next_fails:
        world["h1"].bad_models.add("c")
    world.load(plan("c", EAST))
    world.run(3)
    assert getattr(world.ask(op.GetLoad("previous")), "load", None) is None


def test_weights_that_were_unloaded_beside_a_canary_are_no_default_later():
    world, _ = loaded(ON_H1)
    world.load(plan("b", EAST))
    world.load(plan("x", EAST), share=0.1)
    during = world.backup()
    world.ask(op.Unload(2))
    world.restore(during)
    world.recover()
    world.ask(op.Promote(3))
    assert world.ask(op.Wait(3)) == op.Settled(3)
    assert getattr(world.ask(op.GetLoad("previous")), "load", None) is None


@pytest.mark.parametrize("returning", [["h7"], ["h7", "g2"]])
def test_one_of_two_moves_that_an_unnoticed_copy_gave_one_number_is_left(returning):
    world, copy = loaded(ON_H1, "h1 h2 h3 h7 h8", "g1 g2")
    world.set_up(False, "g1", "h1", "h2", "h3", "h8")
    world.run(4)
    assert isinstance(world.ask(op.Replace("h1", "h7")), op.Done)
    world.set_up(False, "g2", "h7")
    world.set_up(True, "g1", "h2", "h3", "h8")
    world.put_back(copy)
    world.run(6)
    world.ask(op.Replace("h1", "h8"))
    assert world["h7"].running() == world["h8"].running() != {}
    world.set_up(True, *returning)
    assert world.recover() == op.Done()
    world.run(2)
    assert in_force(world)[1] == "h8" and world.placed() == {(1, "east", "h8")}


def test_recovery_keeps_a_drain_that_one_gateway_missed():
    world, _ = loaded(gateways="g1 g2")
    world["g1"].up = False
    world.ask(op.Drain(rings=("east",)))
    world.run(1)
    world["g1"].up = True
    world.restore_latest()
    world.recover()
    assert [ring.drained for ring in world.status().rings] == [True, False]
