"""Nodes that are cut off from the loader see just what they see when it is down, and serve on."""

from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Forget, Settled, Unload, Unloaded, Wait
from tests.loader.scenes import cut_off
from tests.loader.world import Node, World, plan


def test_unload_names_a_host_that_serves_on_behind_a_partition_until_that_heals():
    world = World("h1", "g1")
    world.load(plan("a", {"east": "h1"}))
    cut_off(world, "g1 h1")
    assert world.ask(Unload(1)) == Unloaded(1, ("h1",))
    assert world.routes(RingState.SERVING) and world.placed()
    cut_off(world, "g1 h1", is_cut=False)
    world.run(5)
    assert not world.routes(RingState.SERVING) and not world.placed()


def test_no_load_is_reported_complete_while_the_old_weights_serve_behind_a_partition():
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    cut_off(world, "g1 h1")
    world.run(4)
    waiting = world.begin(Wait(world.save(plan("b", {"east": "h2"})).generation))
    assert world.answer(waiting, 120) is None and world["h1"].running()
    cut_off(world, "g1 h1", is_cut=False)
    assert world.answer(waiting, 30) == Settled(2) and not world["h1"].running()


def test_no_old_weights_serve_after_a_load_though_a_running_gateway_was_forgotten():
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    cut_off(world, "g1 h1")
    world.run(4)
    world.ask(Forget("gateway", "g1"))
    is_complete = isinstance(world.load(plan("b", {"east": "h2"})), Settled)
    assert not (is_complete and (1, "east") in world.routes() and world["h1"].running())


def test_a_stage_has_two_processes_while_a_new_machine_has_a_cut_off_one_s_name():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    first = world["h2"]
    cut_off(world, "h2")
    world.run(4)
    world.nodes["h2"] = Node("agent", "h2", incarnation=2, port=2)
    world.run(30)
    assert first.running() and world["h2"].running()
