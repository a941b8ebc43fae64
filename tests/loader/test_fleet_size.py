"""The loader's work follows what has changed, and its own stall costs no node its link."""

from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.loader.assignments import Assignments
from ringserve.loader.core import Loader
from ringserve.loader.rollout import rollout
from ringserve.loader.rollout.shares import HOLDERS
from ringserve.protocol.control import SILENT_S, Fetching
from ringserve.protocol.operator import GetStatus, Save, Settled, Wait
from tests.loader.world import PIN, Node, World, plan


@pytest.fixture
def unaudited(monkeypatch):
    monkeypatch.setattr(World, "loader_class", Loader)


def stall(world, seconds):
    """As after a pause, the loader's timer runs before it has read any link."""
    world.now += seconds
    for node in world.nodes.values():
        node.ran_at = world.now
    world.core.tick(world.now)


def test_a_loader_that_stalled_drops_nobody_and_its_load_goes_on():
    world = World()
    world.load(plan("a"))
    saved = world.save(plan("b", place_s=2))
    links = [node.link for node in world.nodes.values()]
    stall(world, 60)
    assert world.core.objection(world.now, world.hello(Node("agent", "h1", incarnation=2)))
    assert isinstance(world.ask(Wait(saved.generation)), Settled)
    assert [node.link for node in world.nodes.values()] == links


def test_a_host_that_died_during_the_stall_is_dropped_soon_after():
    world = World()
    world.load(plan("a"))
    world.set_up(False, "h1")
    stall(world, 60)
    world.run(SILENT_S)
    assert "h1" not in world.core.fleet.agents


def test_status_after_a_stall_waits_for_a_head_that_has_joined_but_not_reported():
    world = World()
    world.load(plan("a"))
    world.core.disconnected(world.now, world["h1"].link)
    head = world["h1"]
    head.cut_from_loader = True
    stall(world, 60)
    asked = world.begin(GetStatus())
    world.core.node_connected(world.now, head.link, world.hello(head), head.source)
    world._join(head)
    world.run(0.5)
    head.cut_from_loader = False
    assert world.answer(asked).problems == ()


def test_a_fleet_at_rest_is_not_reconciled_until_a_host_is_lost(monkeypatch, unaudited):
    world = World("h1 h2 h3 h4 s1")
    world.load(plan("a", standby="s1"))
    world["g1"].answering = tuple(ring.id for ring in world.core.state.rings())
    world.run(2)
    monkeypatch.setattr(rollout, "advance", advance := Mock(wraps=rollout.advance))
    world.run(10)
    assert not advance.called
    world.set_up(False, "h2")
    world.run(10)
    assert (1, "east", "s1") in world.placed()


def test_a_deadline_passes_with_no_news_and_no_command(unaudited):
    world = World()
    world.load(plan("a"))
    world["h1"].slow_models = {"b"}
    world["g1"].answering = tuple(ring.id for ring in world.core.state.rings())
    world.save(plan("b", place_s=5))
    world.run(10)
    assert world.core.state.load(2).failed


def test_a_step_of_a_rollout_works_out_only_its_own_hosts_assignments(monkeypatch, unaudited):
    def for_each_host(count):
        rings = {f"r{number}": f"h{number}" for number in range(count)}
        world = World(" ".join(rings.values()))
        world.load(plan("a", rings))
        worked_out.clear()
        assert isinstance(world.load(plan("b", rings, rings_at_a_time=1)), Settled)
        return len(worked_out) / count

    worked_out, work_out = [], Assignments._agent
    monkeypatch.setattr(Assignments, "_agent", lambda *a: worked_out.append(a) or work_out(*a))
    assert for_each_host(16) < 1.2 * for_each_host(4)


def test_the_hosts_of_a_ring_hear_that_it_drains():
    world = World()
    world.load(plan("a"))
    world["g1"].busy = True
    world.save(plan("b", rings_at_a_time=1))
    world.run(1)
    assert [state.name for *_, state in world["h1"].rings()] == ["DRAINING", "SERVING"]


def sharing(count, done_bytes):
    """Every host has a folder by the model's name, and so much of its one byte."""
    rings = {f"r{number}": f"h{number:02}" for number in range(count)}
    world = World(" ".join(rings.values()))
    inventory = Inventory((("f", 1),), ((0,),), (Piece(0, 0, 1, "d", 0),))
    world.ask(Save(1, plan("a", rings), replace(PIN, inventory=inventory)))
    for node in world.core.fleet.joined():
        node.fetching = {1: Fetching(1, done_bytes, 1, has_folder=True)}
    return world.core.fleet, partial(world.core.sharing.due, world.core._review)


def test_a_host_is_told_of_few_holders_until_those_have_failed_it():
    fleet, due = sharing(40, done_bytes=0)
    assert max(len(told.shares[0].holders) for _, told in due()) == HOLDERS
    fleet.agents["h00"].fetching = {1: Fetching(1, 0, 1, "nobody has it", has_folder=True)}
    assert [len(told.shares[0].holders) for _, told in due()] == [39]


@pytest.mark.parametrize(("done_bytes", "is_told"), [(0, True), (1, False)])
def test_only_hosts_that_still_fetch_are_told_that_another_has_gone(done_bytes, is_told):
    fleet, due = sharing(8, done_bytes)
    due()
    del fleet.agents["h00"]
    assert bool(due()) == is_told
