"""Stages, canaries and spares end where the operator said, and commands say if they do not."""

import pytest
from msgspec.structs import replace

from ringserve.plan.diff import on_running_hosts
from ringserve.plan.schema import Limits
from ringserve.protocol import operator as op
from tests.loader.test_succession import EAST, begin, loaded, serving
from tests.loader.world import PIN, World, plan, why

TWO = {"east": "h1", "west": "h2"}


def with_quick_spares(new):
    return replace(new, limits=Limits(spare_after_s=2))


def failed_over():
    """The standby h3 has taken over from h2, which is still away."""
    world = World()
    first = with_quick_spares(plan("a", {"east": "h1 h2"}, standby="h3"))
    world.load(first)
    world["h2"].up = False
    world.run(10)
    assert serving(world) == {("a", "h1", "h3")}
    return world, first


def standbys(world):
    return [ring.standby for ring in world.status().rings]


def test_a_hold_does_not_join_a_load_that_is_to_take_all_traffic():
    world = loaded("a")
    world["h1"].slow_models.add("b")
    begin(world, plan("b", EAST))
    assert "is not held" in why(world.save(plan("b", EAST), share=0.05))


def test_a_hold_that_is_repeated_after_its_promotion_joins():
    world = loaded("a")
    world.load(plan("b", EAST), share=0.05)
    world.ask(op.Promote(2))
    assert world.save(plan("b", EAST), share=0.05) == op.Saved(2, joined=True)


def test_a_load_that_changes_a_canarys_share_is_guarded_and_recorded():
    world = loaded("a")
    for _ in range(2):
        assert world.load(plan("b", EAST), share=0.01, if_generation=1).held
    assert "nothing was changed" in why(world.save(plan("b", EAST), share=1, if_generation=1))
    world.save(plan("b", EAST), share=0.8, reason="more")
    last = world.ask(op.GetHistory()).events[-1]
    assert (last.action, last.detail, last.reason) == ("share", "80%", "more")


def test_a_canary_is_placed_on_a_ring_that_is_not_drained():
    world = loaded("a", TWO)
    world.ask(op.Drain(rings=("east",)))
    assert world.load(plan("b", TWO, rings_at_a_time=1), share=0.5).held
    assert ("b", "h2") in serving(world)


def test_a_canary_waits_for_a_load_that_is_being_placed_on_its_hosts():
    world = loaded("a")
    world["h1"].slow_models.add("b")
    begin(world, plan("b", EAST))
    begin(world, plan("c", EAST), share=0.05)
    assert sorted(world["h1"].running().values()) == ["a", "b"]
    world["h1"].slow_models.clear()
    assert world.ask(op.Wait(3)).held
    assert sorted(world["h1"].running().values()) == ["b", "c"]


def test_an_amendment_is_refused_while_a_move_goes_elsewhere():
    world = loaded("a")
    world["h2"].slow_models.add("a")
    world.ask(op.Amend(plan("a", {"east": "h2"}), PIN, wait=False))
    assert "from h1 to h2 is under way" in why(world.ask(op.Amend(plan("a", EAST), PIN)))


def test_an_amendment_whose_ring_has_not_started_does_not_succeed_beside_another_load():
    world = loaded("a")
    world.ask(op.Amend(plan("a", {"east": "h1", "west": "h22"}), PIN))
    waiting = world.begin(op.Wait(1))
    world["h1"].bad_models.add("b")
    world.load(plan("b", EAST))
    assert isinstance(world.answer(waiting), op.Failure)


def test_a_ring_that_waits_does_not_move_to_a_host_without_its_weights():
    world = loaded("a", TWO)
    world.load(plan("b", TWO, rings_at_a_time=1), share=0.05)
    world["h3"].bad_models |= {"a", "b"}
    assert "bad bytes" in why(world.ask(op.Replace("h2", "h3")))
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert serving(world) == {("b", "h1"), ("b", "h2")}


def test_a_move_to_a_host_that_has_died_does_not_hold_up_the_standby():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}, standby="h3"))
    world["h4"].slow_models.add("a")
    world.ask(op.Replace("h2", "h4", wait=False))
    world["h2"].up = world["h4"].up = False
    world.run(15)
    assert serving(world) == {("a", "h1", "h3")}


def test_a_drain_waits_for_the_answers_that_a_move_has_left_on_the_host():
    world = loaded("a")
    world["h1"].busy = True
    world.ask(op.Replace("h1", "h2", wait=False))
    world.run(1)
    draining = world.begin(op.Drain(hosts=("h1",)))
    assert world.answer(draining, 5) is None
    world["h1"].busy = False
    assert world.answer(draining, 5) == op.Done()


def test_the_hosts_of_a_ring_that_is_drained_by_name_can_stop():
    world = loaded("a", TWO)
    world.ask(op.Drain(rings=("east",)))
    world["h1"].up = False
    world.run(5)
    assert world.status().problems == ()


@pytest.mark.parametrize("host", ["h3", "h4"])
def test_a_host_that_is_off_can_be_drained_after_a_lost_journal(host):
    world = World()
    world.load(plan("a", EAST, standby="h3"))
    world[host].up = False
    world.lose_journal()
    world.recover()
    assert world.ask(op.Drain(hosts=(host,))) == op.Done()
    assert world.ask(op.Undrain(hosts=(host,))) == op.Done()


def test_a_host_that_a_later_plan_leaves_out_becomes_no_standby():
    world, _ = failed_over()
    world.load(with_quick_spares(plan("b", {"west": "h1 h3"})))
    world["h2"].up = True
    world.run(10)
    assert standbys(world) == [()]


def test_a_load_on_todays_hosts_keeps_the_spare_and_can_be_repeated():
    world, first = failed_over()
    world["h2"].up = True
    world.run(10)
    kept = on_running_hosts(first, world.ask(op.GetLoad("today")).load.plan)
    assert world.save(kept) == op.Saved(1, joined=True)
    world.load(replace(kept, model="b"))
    assert standbys(world) == [("h2",)]


def test_an_amendment_to_another_folder_is_saved_only_if_every_host_has_it():
    world = World()
    world.load(plan("a", EAST, standby="h2"))
    moved = op.Amend(plan("elsewhere", EAST, standby="h2"), PIN)
    for host in "h1", "h2":
        world[host].bad_models.add("elsewhere")
        assert f"host {host}: bad bytes; nothing was changed" in why(world.ask(moved))
        assert serving(world) == {("a", "h1")}
        world[host].bad_models.clear()
    assert world.ask(moved) == op.Saved(1)
    assert serving(world) == {("elsewhere", "h1")}


def test_an_amendment_that_waits_through_a_restart_does_not_undo_a_later_one():
    world = loaded("a")
    world["h1"].busy = True
    waiting = world.begin(op.Amend(plan("a", {"east": "h2"}), PIN, change_id=7))
    world.run(1)
    world.ask(op.Amend(plan("a", {"east": "h2", "west": "h3"}), PIN, change_id=8))
    world.run(1)
    world.restart()
    world.run(3)
    world["h1"].busy = False
    assert world.answer(waiting) == op.Saved(1)
    assert serving(world) == {("a", "h2"), ("a", "h3")}


def test_no_request_is_told_to_wait_for_a_drained_ring_whose_host_is_off():
    world = loaded("a", TWO)
    world.ask(op.Drain(hosts=("h1",)))
    world["h1"].up = False
    world.run(10)
    assert world["g1"].recovering == ()


def test_a_host_that_an_operator_replaced_is_no_spare_of_a_plan_that_leaves_it_out():
    world = World()
    first = plan("a", {"east": "h1", "west": "h2"})
    east, west = first.rings
    world.load(replace(first, rings=(replace(east, standby=("h2",)), west)))
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    world.load(plan("b", {"east": "h1 h3"}, standby="h3"))
    assert "h2" not in standbys(world)[0]
