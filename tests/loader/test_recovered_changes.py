"""`recover` keeps the changes to a live load that only hosts have heard of."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.known.marks import given, known
from tests.loader.scenes import EAST, TWO, lose, serving
from tests.loader.world import PIN, World, plan

WEST = {"west": "h2"}


def recover_from_hosts(world, copy):
    world.run(2)
    gateway = world["g1"]
    gateway.known, gateway.mark = None, None
    world.restore(copy)
    world.run(10)
    assert world.recover() == op.Done()


def stays_placed(world, seconds=30):
    before = world.placed()
    for _ in range(seconds):
        world.run(1)
        assert world.placed() == before


@pytest.mark.parametrize("share", [0, 0.9])
def test_a_canary_keeps_its_last_share(share):
    world = World()
    world.load(plan("a", TWO))
    world.load(plan("b", TWO, rings_at_a_time=1), share=0.5)
    copy = world.backup()
    world.ask(op.Share(2, share))
    recover_from_hosts(world, copy)
    stays_placed(world)
    assert world.status().loads[-1].share == share
    world.ask(op.Promote(2))
    world.run(10)
    assert serving(world) == {("b", "h1"), ("b", "h2")}


@pytest.mark.parametrize("held", [False, True])
@pytest.mark.parametrize("h1_is_up", [False, True])
@pytest.mark.parametrize("moves", [False, True])
def test_a_ring_that_an_amendment_put_in_another_s_place_serves_on(held, h1_is_up, moves):
    world = World()
    if held:
        world.load(plan("z", {"north": "h4"}))
    number = world.load(plan("a", EAST), share=0.5 if held else None).generation
    copy = world.backup()
    world.ask(op.Amend(plan("a", WEST, standby="h3"), PIN))
    world.run(10)
    if moves:
        lose(world, "h2", 20)
    world["h1"].up = h1_is_up
    before = serving(world)
    assert ("a", "h3" if moves else "h2") in before
    recover_from_hosts(world, copy)
    stays_placed(world, 200)
    assert serving(world) == before
    assert isinstance(world.ask(op.Wait(number)), op.Settled)


@pytest.mark.parametrize(("first", "then"), [(EAST, TWO), (TWO, EAST)])
def test_a_ring_that_was_added_stays_and_one_that_was_removed_does_not_return(first, then):
    world = World()
    world.load(plan("a", first))
    copy = world.backup()
    world.ask(op.Amend(plan("a", then), PIN))
    world.run(10)
    recover_from_hosts(world, copy)
    stays_placed(world)
    assert serving(world) == {("a", host) for host in then.values()}


@pytest.mark.parametrize("host", ["h2", "h3"])
@pytest.mark.parametrize("others", [{}, EAST])
@pytest.mark.parametrize("returns", [1, 2])
def test_a_ring_that_returned_under_its_old_name_serves_on(host, others, returns):
    world = World()
    world.load(plan("a", EAST | WEST))
    copy = world.backup()
    for rings in (EAST, others | {"west": host}) * returns:
        world.ask(op.Amend(plan("a", rings), PIN))
        world.run(10)
    world["h2"].up = host == "h2"
    recover_from_hosts(world, copy)
    stays_placed(world, 200)
    assert serving(world) == {("a", each) for each in (host, *others.values())}
    assert isinstance(world.ask(op.Wait(1)), op.Settled)


def test_amended_limits_stay():
    world = World()
    world.load(first := plan("a", EAST))
    copy = world.backup()
    limits = replace(first.limits, queue_s=7)
    world.ask(op.Amend(replace(first, limits=limits), PIN))
    recover_from_hosts(world, copy)
    stays_placed(world)
    assert world["g1"].known.loads[0].load.plan.limits == limits


@known("no host in contact knows the whole of the amended plan")
def test_an_amendment_is_not_undone_while_one_of_its_new_rings_is_absent():
    world = World()
    world.load(plan("a", EAST))
    copy = world.backup()
    world.ask(op.Amend(plan("a", WEST | {"north": "h3"}), PIN))
    world.run(10)
    world["h3"].up = False
    recover_from_hosts(world, copy)
    world.run(30)
    assert serving(world) >= {("a", "h2")}


@known("of a ring that stays, and of the plan, only the limits are taken from the hosts")
@pytest.mark.parametrize(
    "amended",
    [plan("a", EAST, standby="h3"), plan("elsewhere", EAST), plan("a", EAST, drain_s=7)],
    ids=["standbys", "folder", "reload"],
)
def test_an_amendment_s_standbys_folder_and_reload_settings_stay(amended):
    def in_force():
        return world.core.state.live[1].load.plan

    world = World()
    world.load(plan("a", EAST))
    copy = world.backup()
    world.ask(op.Amend(amended, PIN))
    world.run(10)
    given(in_force() == amended)
    recover_from_hosts(world, copy)
    world.run(30)
    assert in_force() == amended
