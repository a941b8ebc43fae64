"""A gateway that has booted again may be an exact clone, whose original still holds a lease."""

import shutil

import pytest

from ringserve.protocol import operator as op
from ringserve.system import linux
from tests.known.marks import given, known
from tests.loader.scenes import cut_off, pass_hours
from tests.loader.world import PIN, Node, World, plan, why

ON_H1, ON_H2 = plan("a", {"east": "h1"}), plan("b", {"east": "h2"})
AWAITED = "g1 (as it was before it booted again"


def boot_again(world):
    world.set_up(False, "g1")
    world.run(4)
    earlier = world["g1"]
    world.nodes["g1"] = Node("gateway", "g1", earlier.known, incarnation=earlier.incarnation + 1)
    world.run(1)


def test_an_exact_clone_behind_the_same_address_does_not_confirm_for_its_original():
    world = World("h1 h2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=2)
    assert isinstance(world.load(ON_H2), op.Failure)


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_the_load_completes_by_itself_once_the_original_s_lease_has_ended(is_forgotten):
    world = World("h1 h2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g1")
    original = world["g1"]
    world.run(4)
    if is_forgotten:
        assert world.ask(op.Forget("gateway", "g1")) == op.Done()
    boot_again(world)
    assert AWAITED in why(world.load(ON_H2))
    pass_hours(world, 23)
    world.restart()
    assert AWAITED in why(world.ask(op.Wait(2)))
    pass_hours(world, 2)
    assert world.now > original.lease_until and isinstance(world.ask(op.Wait(2)), op.Settled)


@pytest.mark.parametrize("since", ["its host is in reach", "a day", "a load"])
def test_a_reboot_holds_up_no_load_unless_a_ring_of_that_day_is_lost_whole(since):
    world = World("h1 h2")
    world.load(ON_H1)
    boot_again(world)
    if since == "a day":
        pass_hours(world, 25)
    elif since == "a load":
        assert world.load(plan("c", {"east": "h1"})) == op.Settled(2)
    world["h1"].up = since == "its host is in reach"
    assert isinstance(world.load(ON_H2), op.Settled)


@pytest.mark.parametrize("when", ["in the halt", "after it"])
@pytest.mark.parametrize("host", ["returns", "is cut off", "is forgotten", "is replaced"])
def test_after_a_recovery_an_earlier_boot_is_fenced_only_by_all_the_hosts(when, host):
    world = World("h1 h2")
    world.run(1)
    copy = world.backup()
    world.load(ON_H1)
    cut_off(world, "g1 h1")
    world.restore(copy)
    world.run(5)
    if when == "in the halt":
        boot_again(world)
    if host == "is forgotten":
        assert world.ask(op.Forget("agent", "h1")) == op.Done()
    assert world.recover(start_empty=True) == op.Done()
    if when == "after it":
        boot_again(world)
    if host == "returns":
        cut_off(world, "h1", is_cut=False)
    elif host == "is replaced":
        world.nodes["h1"] = Node("agent", "h1", incarnation=2, port=2)
    result = world.load(ON_H2)
    assert isinstance(result, op.Settled) if host == "returns" else AWAITED in why(result)


@known("after a recovery, only the boots in the surviving log are awaited")
def test_a_clone_whose_start_was_lost_with_the_log_is_awaited():
    world = World("h1 h2")
    world.load(ON_H1)
    copy, original = world.backup(), world["g1"]
    boot_again(world)
    clone = world["g1"]
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.restore(copy)
    world.nodes["g1"] = Node("gateway", "g1", original.known, incarnation=clone.incarnation + 1)
    world["g1"].boot = original.boot
    world.run(5)
    given(world.recover() == op.Done())
    result = world.load(ON_H2)
    given(clone.boot != original.boot and clone.lease_until > world.now)
    assert isinstance(result, op.Failure)


def test_a_copied_state_folder_or_a_reboot_makes_another_boot(tmp_path, monkeypatch):
    (state := tmp_path / "state").mkdir()
    said = linux.boot_of(state)
    assert said == linux.boot_of(state) != linux.boot_of(shutil.copytree(state, tmp_path / "copy"))
    (later := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr(linux, "BOOT_ID", later)
    assert linux.boot_of(state) != said


@pytest.mark.parametrize("old_host", ["confirms", "is lost", "is another machine"])
def test_a_host_that_a_ring_has_left_answers_for_an_earlier_boot(old_host):
    world = World("h1 h2")
    world.load(ON_H1)
    boot_again(world)
    world["h1"].up = old_host == "confirms"
    assert isinstance(world.ask(op.Replace("h1", "h2")), op.Done)
    if old_host == "is another machine":
        world.nodes["h1"] = Node("agent", "h1", incarnation=2, port=2, source="10.0.0.9")
    world.run(5)
    assert isinstance(world.load(ON_H2), op.Settled) == (old_host == "confirms")


def test_a_removed_ring_s_hosts_may_be_switched_off_once_they_have_the_fence():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1", "west": "h2"}))
    boot_again(world)
    world.ask(op.Amend(ON_H1, PIN))
    while not world.core.state.unsilenced or not world.core.fleet.agents["h2"].has(
        world.core.state.sequence
    ):
        world.run(0.1)
    world.run(0.3)
    assert world.core.state.unsilenced
    world["h2"].up = False
    assert isinstance(world.load(plan("b", {"east": "h1"})), op.Settled)


def test_serving_waits_for_an_old_ring_in_reach_though_none_of_its_hosts_is_a_witness():
    world = World("h1 h2", "g1 g2")
    world.load(ON_H1)
    boot_again(world)
    world.nodes["h1"] = Node("agent", "h1", world["h1"].known, incarnation=2, port=2)
    world.run(5)
    world["h1"].busy = world["g1"].busy = True
    cut_off(world, "g2")
    world.run(5)
    waiting = world.begin(op.Wait(world.save(ON_H2).generation, until="serving"))
    assert world.answer(waiting, 30) is None and world.core.state.live[2].has_served
    world["h1"].busy = world["g1"].busy = False
    assert isinstance(world.answer(waiting), op.Settled)
