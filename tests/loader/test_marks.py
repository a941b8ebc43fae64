"""A log that lacks a node's mark halts its loader, and any other log does not."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.fence import RingId
from tests.loader.world import PIN, World, plan, why


@pytest.fixture
def world():
    world = World()
    world.load(plan("a"))
    world.run(1)
    return world


def commanded(world):
    return {name: node.known for name, node in world.nodes.items()}


def test_a_sound_store_is_never_halted_whatever_its_nodes_have_missed(world):
    stale = replace_memory(world["h1"], None, None)
    world["h2"].up = False
    for model in "bcd":
        world.restart()
        world.load(plan(model, {"west": "h3 h4"}))
    world["h2"].up = True
    replace_memory(world["h1"], *stale)
    world.run(1)
    assert world.core.sure and world.problems() == {}
    assert world.load(plan("e")) == op.Settled(5)


def replace_memory(node, known, mark):
    """Start the node again with this on its disk, and return what it had."""
    before = node.known, node.mark
    node.known, node.mark, node.link = known, mark, None
    return before


@pytest.mark.parametrize(("evidence", "terms_lost"), [("mark", 0), ("mark", 3), ("assignment", 3)])
def test_an_old_journal_is_halted_and_commands_nothing(world, evidence, terms_lost):
    copy = world.backup()
    for _ in range(terms_lost):
        world.restart()
    world.load(plan("b"))
    world.run(1)
    for node in world.nodes.values():
        replace_memory(node, *((None, node.mark) if evidence == "mark" else (node.known, None)))
    before = commanded(world)
    world.put_back(copy)
    for _ in range(2):
        world.run(30)
        assert list(world.problems()) == ["halted"] and not world.core.sure
        assert "ringserve recover" in world.problems().get("halted", "")
        assert commanded(world) == before
        world.restart()
    assert [event.action for event in world.ask(op.GetHistory()).events] == ["load", "halt"]


@pytest.mark.parametrize("same_term", [False, True])
def test_a_store_that_has_grown_past_a_mark_still_lacks_it(world, same_term):
    copy = world.backup()
    world.set_up(False, "h1", "h2", "h3", "g1")
    if not same_term:
        world.restart()
    world.ask(op.Drain(("h1",)))
    world.run(1)
    world.set_up(True, *world.nodes)
    world["h4"].up = False
    world.put_back(copy)
    for model in "bc":
        world.load(plan(model, {"east": "h1 h2"}))
        world.restart()
    assert len(world.disk) > world["h4"].mark.index
    assert "halted" not in world.problems()
    world["h4"].up = True
    assert "host h4 has seen" in world.problems().get("halted", "")


def test_two_stores_that_went_on_from_one_copy_share_no_later_mark(world):
    copy = world.backup()
    world.restart()
    world.run(1)
    other = world["h4"].mark
    world.set_up(False, "h4")
    for node in world.nodes.values():
        replace_memory(node, None, None)
    world.put_back(copy)
    world.ask(op.Forget("agent", "h4"))
    world.load(plan("b", {"east": "h1 h2"}))
    assert len(world.disk) > other.index and "halted" not in world.problems()
    replace_memory(world["h4"], None, other)
    world["h4"].up = True
    assert "halted" in world.problems()


@pytest.mark.parametrize("field", ["term", "index"])
def test_a_host_cannot_halt_the_loader_with_a_mark_of_its_own(world, field):
    replace_memory(world["h1"], world["h1"].known, replace(world["h1"].mark, **{field: 2**52}))
    world.run(1)
    assert world.problems() == {}


def test_unload_is_confirmed_by_hosts_that_joined_before_the_halt(world):
    world.core.halt("a node has seen more")
    assert world.ask(op.Unload(1)) == op.Unloaded(1)
    assert world.routes() == world.placed() == set()


@pytest.mark.parametrize("journal", ["old", "lost"])
def test_a_halted_loader_unloads_what_it_never_knew_and_refuses_other_changes(world, journal):
    copy = world.backup()
    world.load(plan("b"))
    world["h4"].up = False
    world.put_back(copy) if journal == "old" else world.lose_journal()
    for change in op.Save(99, plan("c"), PIN), op.Drain(("h1",)), op.Replace("h1", "h3"):
        assert "ringserve recover" in why(world.ask(change))
    assert world.ask(op.Unload(2)) == op.Unloaded(2, ("h4",))
    assert world.routes() == world.placed() == set()
    world["h4"].up = True
    assert world.ask(op.Unload(2)) == op.Unloaded(2)
    assert world["h4"].known.tombstones.covers(RingId(2, 0, "west"))
    assert world.recover() == op.Done()
    assert world.routes() == world.placed() == set()


def test_copies_that_all_go_back_are_unnoticed_only_until_a_node_that_knows_better_joins(world):
    copy = world.backup()
    world.set_up(False, "h1", "h2", "h3", "g1")
    world.ask(op.Unload(1))
    world.set_up(True, *world.nodes)
    world["h4"].up = False
    world.put_back(copy)
    assert world.states() == {1: "serving"} and world.core.sure
    world["h4"].up = True
    world.run(1)
    assert "halted" in world.problems() and world.routes() == world.placed() == set()


@pytest.mark.parametrize("nodes_restart", [False, True])
@pytest.mark.parametrize("memo", ["kept", "gone", "later"])
def test_numbers_skip_ahead_if_every_disk_may_have_gone_back(world, memo, nodes_restart):
    for node in world.nodes.values():
        node.incarnation += 100 * nodes_restart
    later = replace(world.memo, index=world.memo.index + 1)
    world.memo = {"kept": world.memo, "gone": None, "later": later}[memo]
    world.restart()
    assert (world.load(plan("b")).generation > 2) == (
        memo == "later" or (nodes_restart and memo == "gone")
    )


def test_no_number_is_reused_though_another_loader_led_before_every_disk_went_back(world):
    world.is_shared = True
    copy, first_memo = world.backup(), world.memo
    disks = [(node, node.known, node.mark) for node in world.nodes.values()]
    world.memo = None
    world.restart()
    assert world.load(plan("b")) == op.Settled(2)
    for node, *disk in disks:
        replace_memory(node, *disk)
        node.incarnation += 100
    world.memo = first_memo
    world.put_back(copy)
    assert world.load(plan("c")).generation > 2


def test_no_number_is_reused_though_the_only_node_that_ran_on_was_cut_off(world):
    world.is_shared = True
    copy = world.backup()
    disks = [(node, node.known, node.mark) for name, node in world.nodes.items() if name != "h4"]
    world["h4"].up = False
    assert world.load(plan("b", {"east": "h1 h2"})).generation == 2
    for node, assignment, mark in disks:
        node.known, node.mark, node.incarnation = assignment, mark, node.incarnation + 100
    world["h4"].up, world.memo = True, None
    world.cold_at = int(world.core.unix_time(world.now))
    world.put_back(copy)
    assert (jumped := world.load(plan("c")).generation) > 2
    world.run(10)
    world.restart()
    assert world.load(plan("d")).generation == jumped + 1


@pytest.mark.parametrize(("doubted", "skips"), [("h1", False), ("h1 h2", True)])
def test_a_holder_whose_disk_went_back_under_it_vouches_for_no_number(world, doubted, skips):
    world.memo = None
    world.restart()
    world.core.fleet.holders = ("agent h1", "agent h2", "gateway g1")
    world.core.fleet.doubted_holders = {f"agent {name}" for name in doubted.split()}
    assert (world.load(plan("b")).generation > 2) == skips


@pytest.mark.parametrize(
    ("restarted", "skips"), [("h1", False), ("h1 h2", True), ("h1 h2 h3 g1", True)]
)
def test_only_most_copy_holders_can_vouch_that_no_number_was_lost(world, restarted, skips):
    for name in restarted.split():
        world[name].incarnation += 100
    world.memo = None
    world.restart()
    world.core.fleet.holders = ("agent h1", "agent h2", "gateway g1")
    assert (world.load(plan("b")).generation > 2) == skips


@pytest.mark.parametrize("nodes_restart", [False, True])
def test_a_second_restart_of_a_loader_in_doubt_changes_no_number(world, nodes_restart):
    for node in world.nodes.values():
        node.incarnation += 100 * nodes_restart
    world.memo, world["h4"].up = None, False
    world.restart()
    world.run(1)
    assert not world.core.sure and world.memo is None
    world["h4"].up = True
    world.restart()
    assert (world.load(plan("b")).generation > 2) == nodes_restart
