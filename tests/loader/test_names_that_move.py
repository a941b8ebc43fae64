"""A name is not a machine: the one that had it before may still be running."""

import os
from unittest.mock import Mock

import pytest

from ringserve.protocol.operator import Done, Forget, Replace, Settled, Unload, Unloaded, Wait
from ringserve.system.linux import machine_id
from tests.loader.scenes import pass_hours
from tests.loader.world import Node, World, plan, why

ON_H1 = plan("a", {"east": "h1"})


def test_a_new_machine_at_the_same_address_does_not_silence_the_old_ones_ring():
    world = World("h1 h2", "g1 g2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g2")
    world.run(4)
    world.nodes["h1"] = Node("agent", "h1", incarnation=2, source="10.0.0.2")
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"})))


@pytest.mark.parametrize("place", [{"source": "10.0.0.2"}, {"port": 2}])
def test_a_load_is_not_complete_while_a_replaced_gateway_may_use_the_old_ring(place):
    world = World("h1 h2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", incarnation=2, **place)
    assert "g1 (its former machine" in why(world.load(plan("b", {"east": "h2"})))
    pass_hours(world, 25)
    assert world.save(plan("b", {"east": "h2"})).joined
    assert isinstance(world.ask(Wait(2)), Settled)


def test_unload_names_a_host_whose_former_machine_has_confirmed_nothing():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["h2"].up = False
    world.run(4)
    world.nodes["h2"] = Node("agent", "h2", incarnation=2, port=2)
    world.run(10)
    assert world.ask(Unload(1)) == Unloaded(1, ("h2",))
    world.ask(Forget("agent", "h2"))
    assert world.ask(Unload(1)) == Unloaded(1)


def test_a_gateway_that_comes_back_elsewhere_with_its_own_disk_holds_no_load_up():
    world = World("h1 h2")
    world.load(ON_H1)
    world.ask(Replace("h1", "h2"))
    world.hang_up("g1")
    world["g1"].incarnation = world["g1"].port = 2
    assert world.load(plan("b", {"east": "h2"})) == Settled(2)


@pytest.mark.parametrize(
    ("name", "when"),
    [
        ("h1", "forgotten"),
        *((name, when) for name in ("h1", "g2") for when in ("halt", "recovered")),
    ],
)
def test_a_new_machine_silences_nothing_though_the_journal_has_no_address_for_its_name(name, when):
    world = World("h1 h2" if when == "forgotten" else "h1 h2 h3", "g1 g2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g2")
    world.holders_away = when == "forgotten"
    world.restart() if when == "forgotten" else world.restore_latest()
    world.run(6)
    if when != "halt":
        assert (
            world.ask(Forget("agent", name)) if when == "forgotten" else world.recover()
        ) == Done()
    if world.holders_away:
        world.holders_away = False
        world.restart()
    world.run(1)
    world.nodes[name] = Node(world[name].role, name, incarnation=2, port=2)
    world.run(1)
    if when == "halt":
        assert world.recover() == Done()
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"}, drain_s=3)))


def test_a_gateway_s_clone_does_not_confirm_for_the_machine_that_it_was_copied_from():
    world = World("h1 h2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=2, source="10.0.0.2")
    assert "g1 (its former machine" in why(world.load(plan("b", {"east": "h2"})))


@pytest.mark.parametrize("machine", ["first", "clone", ""])
def test_a_clone_behind_the_same_address_does_not_confirm_for_its_original(machine):
    """A restart leaves no lease to wait out, and nor does a return to an earlier release."""
    world = World("h1 h2")

    def start_on(name, incarnation):
        world.set_up(False, "g1")
        world.run(4)
        world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=incarnation)
        world["g1"].machine, world["g1"].boot = name, name and "the same boot"

    start_on("first", 2)
    world.load(ON_H1)
    world.set_up(False, "h1")
    start_on(machine, 3)
    result = world.load(plan("b", {"east": "h2"}))
    assert isinstance(result, Settled) == (machine != "clone")
    assert machine != "clone" or "g1 (its former machine" in why(result)


def test_a_machine_s_id_lasts_and_a_clone_with_its_own_name_has_another(monkeypatch):
    said = machine_id()
    assert said == machine_id.__wrapped__()
    monkeypatch.setattr(os, "uname", lambda: Mock(nodename="a clone"))
    assert said != machine_id.__wrapped__()


@pytest.mark.parametrize(
    ("hosts", "is_lost_first"), [("h1 h2", True), ("h1 h2", False), ("h1", False)]
)
def test_hosts_that_have_all_been_maintained_still_fence_a_lost_gateway(hosts, is_lost_first):
    world = World("h1 h2 h7", "g1 g2")
    world.load(plan("a", {"east": hosts}))
    world["g2"].up = not is_lost_first
    for host in hosts.split():
        for old, new in (host, "h7"), ("h7", host):
            assert world.ask(Replace(old, new)) == Done()
    world["g2"].up = False
    world.run(4)
    world.ask(Forget("gateway", "g2"))
    assert world.load(plan("b", {"east": hosts})) == Settled(2)


def test_a_host_is_no_witness_while_a_lost_gateway_may_use_the_placement_before_it():
    world = World("h1 h2", "g1 g2")
    world.load(ON_H1)
    world.set_up(False, "h1", "g2")
    world.run(4)
    world.ask(Replace("h1", "h2"))
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"})))
