"""Changes within a generation, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import (
    BOTH,
    EAST,
    TWO,
    begin,
    in_force,
    loaded,
    lose,
    serving,
    with_standbys,
)
from tests.loader.world import PIN, World, placement, plan, why


def test_an_amendment_makes_the_new_ring_before_it_breaks_the_old(world):
    new = replace(plan("a", {"east": "h1 h2", "north": "h5"}), limits=Limits(sessions=9))
    world["h5"].slow_models.add("a")
    assert world.ask(op.Amend(new, PIN)) == op.Saved(1)
    world.run(5)
    assert world.routes() == BOTH
    world["h5"].slow_models.clear()
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.placed() == placement(1, new)
    assert world["h1"].known.loads[0].load.plan.limits.sessions == 9
    assert world.save(new) == op.Saved(1, joined=True)


def test_an_amendment_to_another_folder_is_verified_by_the_hosts_that_it_names():
    world = loaded("a", {"east": "h1 h2"}, place_s=5)
    world["h2"].up = False
    moved = op.Amend(plan("elsewhere", {"east": "h1 h3"}), PIN)
    world["h3"].bad_models.add("elsewhere")
    assert "host h3: bad bytes; nothing was changed" in why(world.ask(moved))
    world["h3"].bad_models.clear()
    assert world.ask(moved) == op.Saved(1)
    world.run(1)
    assert serving(world) == {("elsewhere", "h1", "h3")}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("share", [None, 0.1])
def test_an_amendment_answers_for_its_own_generation_when_another_load_comes(share, restart):
    world = loaded("a")
    world["h2"].slow_starts.add("a")
    amending = world.begin(op.Amend(plan("a", {"east": "h2"}), PIN, change_id=7))
    world.run(1)
    if restart:
        world.restart()
    begin(world, plan("b", {"west": "h1"}), share=share)
    world["h2"].slow_starts.clear()
    if share:
        assert world.answer(amending) == op.Saved(1)
        assert ("a", "h2") in serving(world)
    else:
        assert "generation 1 was" in why(world.answer(amending))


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


def test_an_amendment_from_a_newer_release_keeps_the_generations_arithmetic(world):
    amended = replace(plan("a"), limits=Limits(queue_s=7))
    assert world.ask(op.Amend(amended, replace(PIN, arithmetic="newer"))) == op.Saved(1)
    load = world.ask(op.GetLoad("newest")).load
    assert (load.plan.limits.queue_s, load.pin) == (7, replace(PIN, digests={"weights": "a"}))


def test_a_ring_that_is_on_its_way_out_cannot_come_back_with_other_slices():
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a", {"east": "h1"}))
    world["h5"].slow_starts.add("a")
    for rings in {"west": "h2", "north": "h5"}, {"north": "h5"}:
        world.ask(op.Amend(plan("a", rings), PIN))
        world.run(1)
    assert (1, "west") in world.routes()
    again = op.Amend(plan("a", {"west": "h2 h3", "north": "h5"}), PIN)
    assert "cannot change the stages of ring west" in why(world.ask(again))


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("hosts", ["h2", "h2 h3"])
@pytest.mark.parametrize("still_drains", [False, True])
def test_the_name_of_a_removed_ring_can_be_used_again(strategy, hosts, still_drains):
    world = loaded("a", TWO, strategy=strategy)
    world["g1"].busy = still_drains
    world.ask(op.Amend(plan("a", EAST, strategy=strategy), PIN))
    world.run(2)
    [removed] = [ring.id for ring in world.core.state.live[1].rings.values() if ring.name == "west"]
    again = plan("a", EAST | {"west": hosts}, strategy=strategy)
    assert world.ask(op.Amend(again, PIN)) == op.Saved(1)
    world.run(2)
    world["g1"].busy = False
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.routes() == {(1, "east"), (1, "west~2")}
    assert world["h2"].known.tombstones.covers(removed)
    assert [row.ring for row in world.status().rings] == ["east", "west"]
    assert world.save(again) == op.Saved(1, joined=True)
    assert world.ask(op.Drain(rings=("west",))) == op.Done()
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("host", ["h1", "h3"])
def test_a_ring_that_returns_starts_only_once_its_former_stages_have_gone(host):
    world = World()
    world.load(plan("a", {"east": "h1", "west": "h2"}))
    world["g1"].busy = True
    for rings in {"west": "h2"}, {"east": host, "west": "h2"}:
        world.ask(op.Amend(plan("a", rings), PIN))
        world.run(2)
    assert world.placed() == {(1, "east", "h1"), (1, "west", "h2")}
    shown = [(row.ring, row.state) for row in world.status().rings]
    assert shown == [("east", "draining"), ("west", "serving")]
    world["g1"].busy = False
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.placed() == {(1, "east~2", host), (1, "west", "h2")}


def test_an_amendment_follows_the_move_that_it_began_when_a_lost_host_returns():
    world = with_standbys("h7", {"east": "h1 h2"})
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7")
    world["h3"].slow_models.add("a")
    amending = world.begin(op.Amend(plan("a", {"east": "h3 h2"}, "h7"), PIN, wait=True))
    world.run(1)
    world["h2"].up = True
    world.run(1)
    assert world.load(replace(plan("b", {"east": "h2"}), name="other"), beside=True) == op.Settled(
        2
    )
    world["h3"].slow_models.clear()
    saved = world.answer(amending)
    assert saved == op.Saved(1, notes=("host h2 is still silent, so standby h7 takes its stages",))
    assert in_force(world) == (2, "h3 h7")
