"""A store that lacks a node's mark halts its loader, and any other store does not."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import control
from ringserve.protocol import operator as op
from ringserve.protocol.fence import RingId
from tests.loader.world import PIN, Node, World, placement, plan, why

PARTS = ["keys", "ledger"]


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
    for commits, model in enumerate("bcd"):
        world.restart()
        for part in PARTS:
            world.core.counted(part, 10 * commits)
            world.core.counted(part, 10 * commits + 5)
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


@pytest.mark.parametrize("terms_lost", [0, 3])
@pytest.mark.parametrize("evidence", ["mark", "assignment"])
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
        world.core.marks.awaited = list
    world.ask(op.Drain(("h1",)))
    world.run(1)
    world.set_up(True, *world.nodes)
    world["h4"].up = False
    world.put_back(copy)
    for model in "bc":
        world.load(plan(model, {"east": "h1 h2"}))
        world.restart()
    assert world.core.state.sequence > world["h4"].mark.journal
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
    assert world.core.state.sequence > other.journal and "halted" not in world.problems()
    replace_memory(world["h4"], None, other)
    world["h4"].up = True
    assert "halted" in world.problems()


@pytest.mark.parametrize("opens", ["before the nodes join", "after", "a term later"])
@pytest.mark.parametrize("part", PARTS)
def test_a_part_that_is_put_back_alone_halts_the_loader(world, part, opens):
    world.core.counted(part, 0)
    world.core.counted(part, 7)
    world.run(1)
    world.restart()
    if opens != "before the nodes join":
        world.run(1)
        assert world.core.sure, "a part that is down holds up no command"
    if opens == "a term later":
        world.restart()
        world.run(1)
    world.core.counted(part, 6)
    assert {"keys": "key store", "ledger": "ledger"}[part] in world.problems().get("halted", "")


@pytest.mark.parametrize("part", PARTS)
def test_a_part_that_goes_back_under_a_leader_halts_it_at_once(world, part):
    world.core.counted(part, 7)
    world.core.counted(part, 0)
    assert not world.core.sure


def test_a_halt_names_the_node_whose_mark_came_before_the_part_had_opened():
    world = World("", "g1")
    world.core.counted("keys", 0)
    world.core.counted("keys", 7)
    world.run(2)
    world.restart()
    world.run(2)
    world.core.counted("keys", 0)
    assert "the key store lacks commits that gateway g1 has seen" in world.problems()["halted"]


@pytest.mark.parametrize("part", PARTS)
def test_a_part_from_before_an_earlier_term_needs_no_node_to_show_it(part):
    world = World("", "")
    world.core.counted(part, 7)
    world.run(1)
    world.restart()
    world.core.counted(part, 6)
    assert "halted" in world.problems()


@pytest.mark.parametrize("part", PARTS)
def test_a_part_that_has_grown_past_a_mark_still_lacks_it(world, part):
    world.core.counted(part, 0)
    world.run(1)
    world.set_up(False, "h1", "h2", "h3", "g1")
    world.core.counted(part, 7)
    world.run(1)
    world.set_up(True, *world.nodes)
    world["h4"].up = False
    world.restart()
    world.core.counted(part, 0)
    world.core.counted(part, 100)
    assert "halted" not in world.problems()
    world["h4"].up = True
    assert "halted" in world.problems()


@pytest.mark.parametrize("field", ["term", "journal", "keys", "ledger"])
def test_a_host_cannot_halt_the_loader_with_a_mark_of_its_own(world, field):
    for part in PARTS:
        world.core.counted(part, 0)
    replace_memory(world["h1"], world["h1"].known, replace(world["h1"].mark, **{field: 2**52}))
    world.run(1)
    assert world.problems() == {}


def test_a_new_leader_starts_nothing_until_most_nodes_have_presented_marks(world):
    world.set_up(False, "h2", "h3", "h4")
    world.nodes["h9"] = Node("agent", "h9", incarnation=9)
    before = commanded(world)
    world.restart()
    saving = world.begin(op.Save(99, plan("b", {"east": "h1"}), PIN))
    assert world.answer(saving, 60) is None
    assert "agent h2, agent h3, agent h4" in world.problems().get("awaiting_marks", "")
    assert world.progress[-1] == world.problems().get("awaiting_marks", "")
    assert commanded(world) == before and not (world.core.sure or world.core.runs_known_at)
    world["h2"].up = True
    assert world.answer(saving).generation == 2
    assert world.core.sure and "awaiting_marks" not in world.problems()


@pytest.mark.parametrize("returns", ["with its mark", "empty", "never"])
def test_a_gateway_that_was_stopped_in_order_counts_once_it_shows_its_mark(world, returns):
    world.core.node_said(world.now, world["g1"].link, control.Leave())
    world.set_up(False, "g1", "h3", "h4")
    world.run(1)
    world.restart()
    world.run(30)
    assert "awaiting_marks" in world.problems()
    if returns == "empty":
        replace_memory(world["g1"], None, None)
    world["g1"].up = returns != "never"
    world.run(1)
    assert world.core.sure == (returns == "with its mark")


def test_nodes_with_empty_disks_count_only_once_all_have_joined(world):
    for name in "h1", "h2", "h3":
        replace_memory(world[name], None, None)
    world["h4"].up = False
    world.restart()
    assert "awaiting_marks" in world.problems() and world["h1"].known is None
    world["h4"].up = True
    world.run(1)
    assert world.placed() == placement(1, plan("a"))


def test_forgetting_dead_hosts_ends_the_wait_although_rings_use_them(world):
    world.set_up(False, "h2", "h3", "h4")
    world.restart()
    assert "is connected" in why(world.ask(op.Forget("agent", "h1")))
    for host in "h2", "h3":
        assert "awaiting_marks" in world.problems()
        assert world.ask(op.Forget("agent", host)) == op.Done()
    assert world.load(plan("b", {"east": "h1"})).generation == 2


def test_unload_is_confirmed_by_hosts_that_joined_before_the_halt(world):
    world.core.counted("ledger", 7)
    world.core.counted("ledger", 0)
    assert world.ask(op.Unload(1)) == op.Unloaded(1)
    assert world.routes() == world.placed() == set()


def test_unload_needs_no_marks(world):
    world.set_up(False, "h2", "h3", "h4")
    world.restart()
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h2", "h3", "h4"))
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


def test_a_store_that_is_put_back_goes_unnoticed_only_while_most_nodes_know_nothing_later(world):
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


def test_a_load_is_not_lost_to_a_snapshot_that_only_half_of_the_nodes_agree_with():
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    snapshot = world.backup()
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.ask(op.Forget("gateway", "g1"))
    world.load(plan("b", {"east": "h2"}))
    for node in world.nodes.values():
        node.up = not node.up
    before = commanded(world)
    world.put_back(snapshot)
    world.run(30)
    assert "awaiting_marks" in world.problems() and commanded(world) == before
    world.set_up(True, *world.nodes)
    assert world.recover() == op.Done()
    assert world.routes() == {(2, "east")}


def test_a_deposed_loader_marks_nothing_that_the_ledger_booked_after_its_last_commit(world):
    world.core.counted("ledger", 7)
    world.run(1)
    world.frozen = True
    while not world._commit:
        world["g1"].said = ()  # So that the commit has a mark to send.
        world.step()
    # Its commit has landed, but before it hears that, another loader leads and counts 7.
    world.core.counted("ledger", 8)
    world._store()
    world.frozen = False
    world.restart()
    world.core.counted("ledger", 7)
    world.core.counted("ledger", 8)
    assert world.problems() == {}


def test_a_ledger_from_before_an_announced_count_halts_a_loader_that_died_at_once(world):
    world.core.counted("ledger", 6)
    world.run(1)
    world.core.counted("ledger", 7)
    commits = world.core.announce()
    while world.core.announced < commits:
        world.step()
    assert {node.mark.ledger for node in world.nodes.values()} == {7}
    world.restart()
    world.core.counted("ledger", 6)
    assert "ledger" in world.problems()["halted"]
