"""What a loader does where its evidence about the store is short of proof."""

import re

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.loader.retirement import MEMO_S
from ringserve.protocol import operator as op
from ringserve.protocol.signing import Signer
from tests.loader.world import World, plan, why


@pytest.fixture
def world():
    world = World()
    world.load(plan("a"))
    world.run(1)
    return world


def rotate_twice(world):
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.restart()


@pytest.mark.parametrize("part", ["keys", "ledger"])
def test_marks_of_a_dropped_key_still_show_an_old_store(world, part):
    world.core.counted(part, 1)
    world.core.counted(part, 5)
    world.run(3)
    rotate_twice(world)
    world.run(1)
    world.core.counted(part, 4)
    assert not world.core.sure and "halted" in world.problems()


def test_marks_of_a_dropped_key_still_show_a_sound_store(world):
    world["h4"].up = False
    rotate_twice(world)
    world.run(6)
    assert world.core.sure


def unload_that_only_h4_hears(world, origin):
    copy = world.backup()
    world.set_up(False, "h1", "h2", "h3", "g1")
    world.ask(op.Unload(1))
    world.set_up(True, *world.nodes)
    world["h4"].up = False
    world.put_back(copy)
    world.core.marks.origin = origin
    world.run(10)


def test_a_copied_store_waits_for_every_node(world):
    unload_that_only_h4_hears(world, "copied")
    assert not world.core.sure and "agent h4" in world.problems()["awaiting_marks"]
    world["h4"].up = True
    world.run(1)
    assert "halted" in world.problems()


@pytest.mark.xfail(strict=True, reason="a snapshot of a whole disk looks like a restart")
def test_a_snapshot_is_noticed_though_no_node_in_contact_knows_better(world):
    unload_that_only_h4_hears(world, "restarted")
    assert not world.core.sure


@pytest.mark.parametrize(
    ("origin", "nodes_restart", "jumps"),
    [
        ("copied", False, True),
        ("restarted", True, True),
        ("restarted", False, False),
        ("same", True, False),
    ],
)
def test_numbers_skip_ahead_if_every_disk_may_have_gone_back(world, origin, nodes_restart, jumps):
    for node in world.nodes.values():
        node.incarnation += 100 * nodes_restart
    world.restart()
    world.core.marks.origin = origin
    assert (world.load(plan("b")).generation > 2) == jumps


@pytest.mark.parametrize("nodes_restart", [False, True])
def test_a_second_restart_of_a_loader_in_doubt_changes_no_number(world, nodes_restart):
    for node in world.nodes.values():
        node.incarnation += 100 * nodes_restart
    for are_up in False, True:
        world.set_up(are_up, "h1", "h2", "h3", "h4")
        world.restart()
        world.core.marks.origin = "restarted"
        world.run(6)
        assert world.core.sure == are_up
    assert (world.load(plan("b")).generation > 2) == nodes_restart


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_recovery_from_a_stale_gateway_makes_no_spare_of_a_replaced_host(is_replaced):
    world = World()
    first = plan("a", {"east": "h1 h2"}, standby="h3")
    world.load(replace(first, limits=replace(first.limits, spare_after_s=2)))
    world["h2"].up = False
    world.run(10)
    if is_replaced:
        world["g1"].up = False
        assert world.ask(op.Replace("h2", "h3", wait=False)) == op.Done()
    world.run(3)
    world.lose_journal()
    world.set_up(True, "g1", "h2")
    world.run(3)
    assert world.recover() == op.Done()
    world.run(20)
    assert world.status().rings[0].standby == (() if is_replaced else ("h2",))


def test_a_condition_during_a_halt_is_judged_by_what_is_live(world):
    copy = world.backup()
    world.load(plan("b"))
    world.restore(copy)
    world.run(3)
    assert [row.generation for row in world.status().loads if row.state == "serving"] == [2]
    assert "is 2, not 1" in why(world.recover(if_generation=1, start_empty=True))
    assert "is 2, not 0" in why(world.ask(op.Forget("agent", "h9", if_generation=0)))
    assert "is 2, not 0" in why(world.ask(op.Unload(2, if_generation=0)))
    assert world.recover(if_generation=2) == op.Done()


@pytest.mark.parametrize("cause", ["drained", "gateway", "replica"])
def test_a_recovery_stops_nothing_for_a_plan_that_could_not_serve(cause):
    world = World()
    world.load(plan("a", {"east": "h1 h2", "west": "h3 h4"}))
    if cause == "drained":
        world.ask(op.Drain(hosts=("h1",)))
    placed = world.placed()
    world["g1"].up = cause != "gateway"
    world.lose_journal()
    world.core.fleet.replica_lags = cause == "replica"
    only_east = plan("b", {"east": "h1 h2"})
    assert cause in why(world.recover(gateways=("g1",), start_empty=True, plan=only_east))
    assert "halted" in world.problems() and world.placed() == placed


@pytest.mark.parametrize("absent", ["h1", "h2"])
def test_a_recovery_keeps_the_address_of_a_host_that_only_the_loader_cannot_reach(world, absent):
    def addresses():
        return {name: node.known.addresses for name, node in world.nodes.items()}

    before = addresses()
    world[absent].up = False
    world.lose_journal()
    assert world.recover() == op.Done()
    world.run(1)
    assert addresses() == before


@pytest.mark.parametrize("cure", [op.Unload(1), op.Forget("gateway", "g1"), None])
def test_one_unproven_witness_counts_only_against_a_store_that_missed_the_rotations(world, cure):
    copy = world.backup()
    world.set_up(False, "h1", "h2", "h3", "h4")
    world.ask(op.Unload(1))
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.put_back(copy)
    world.core.marks.missed_rotations = bool(cure)
    world.set_up(True, *world.nodes)
    world.run(6)
    if cure:
        world["g1"].up = False
        world.run(6)
        assert "g1 says that generation 1 was retired" in why(world.recover())
        world.ask(cure)
        assert world.recover() == op.Done()
    assert world.core.sure and bool(world.placed()) != isinstance(cure, op.Unload)


def test_two_rotations_before_a_recovery_stop_no_load_unasked(world):
    placed = world.placed()
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.lose_journal()
    assert "--plan" in why(world.recover())
    assert world.placed() == placed
    assert world.recover(start_empty=True) == op.Done()
    world.run(6)
    assert world.load(plan("b")).generation > 1


def test_a_halted_loader_says_when_no_ring_answers(world):
    world.lose_journal()
    world.run(3)
    assert list(world.problems()) == ["halted"]
    world.set_up(False, "h1", "h2", "h3", "h4")
    world.run(6)
    assert "no_ring" in world.problems()


def test_a_gateway_that_is_turned_away_does_not_hold_up_a_recovery_with_a_plan(world):
    world.load(plan("b"))
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.lose_journal()
    assert world.recover(start_empty=True, plan=plan("b"), gateways=("g1",)) == op.Done()
    world.run(6)
    assert "g1" in world.core.fleet.gateways


def test_a_halted_loader_says_when_no_gateway_is_connected(world):
    world["g1"].up = False
    world.lose_journal()
    world.run(3)
    assert list(world.problems()) == ["halted", "no_gateway"]


def test_the_advice_on_unsigned_news_outlasts_the_memos(world):
    world.load(plan("b"))
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.lose_journal()
    for advice in why(world.recover()), world.problems()["unsigned_news"]:
        [seconds] = re.findall(r"start it (\d+) s later", advice)
        assert int(seconds) > max(MEMO_S, ORPHAN_S)
