"""A load proves itself before it takes over, on the core alone."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    PAIR,
)
from tests.loader.world import PIN, Node, World, placement, plan, why

ELSEWHERE = {"east": "h3 h2"}


@pytest.fixture
def world():
    world = World(gateways="g1 g2")
    assert world.load(plan("a", PAIR)) == op.Settled(1)
    return world


def routes_seen(world):
    seen = set()
    world.observers.append(lambda: seen.update(world.routes()))
    return seen


@pytest.mark.parametrize(
    ("node", "fault", "value", "words"),
    [
        ("g2", "mute_models", "b", "a chat through gateway g2 failed: the template fails"),
        (
            "g2",
            "odd_models",
            "b",
            "through gateway g1, and another on ring east through gateway g2",
        ),
        ("g2", "unreachable", "h3", "gateway g2 cannot reach host h3 at h3:1: refused"),
        ("h2", "unreachable", "h3", "host h2 cannot reach host h3 at h3:1: refused"),
    ],
)
def test_a_load_that_one_node_cannot_use_takes_no_traffic(world, node, fault, value, words):
    getattr(world[node], fault).add(value)
    seen = routes_seen(world)
    assert words in why(world.load(plan("b", ELSEWHERE)))
    assert seen == {(1, "east")}
    assert world.placed() == placement(1, plan("a", PAIR))


@pytest.mark.parametrize(
    ("node", "fault", "value", "words"),
    [
        ("g2", "bad_models", "b", "bad tokenizer"),
        ("g2", "unreachable", "h3", "gateway g2 cannot reach host h3 at h3:1: refused"),
        ("h2", "unreachable", "h3", "host h2 cannot reach host h3 at h3:1: refused"),
        ("h3", "unreachable", "h2", "host h3 cannot reach host h2 at h2:1: refused"),
        ("h4", "bad_models", "b", "bad bytes"),
    ],
)
def test_check_and_a_swap_find_a_fault_before_anything_stops(world, node, fault, value, words):
    getattr(world[node], fault).add(value)
    new = plan("b", ELSEWHERE, standby="h4", strategy="swap")
    checked = world.ask(op.CheckHosts(new, PIN))
    faults = {name: error for name, error in (checked.errors | checked.gateways).items() if error}
    assert faults == {node: words}
    assert words in why(world.load(new))
    assert world.routes() == {(1, "east")}


def test_status_names_a_failed_dial_while_a_load_waits_for_it_to_mend(world):
    world["g1"].unreachable.add("h3")
    world["g2"].unreachable.add("h3")
    waiting = world.begin(op.Wait(world.save(plan("b", ELSEWHERE)).generation))
    assert world.answer(waiting, 10) is None
    assert world.problems() == {
        "host_sick": "host h3 is sick: no gateway can reach it",
        "host_unreachable": "gateway g1 cannot reach host h3 at h3:1: refused; nor can node g2",
    }
    world["g1"].unreachable.clear()
    world["g2"].unreachable.clear()
    assert world.answer(waiting) == op.Settled(2)


def test_a_gateway_that_leaves_is_not_waited_for(world):
    world["g2"].unreachable.add("h3")
    waiting = world.begin(op.Wait(world.save(plan("b", ELSEWHERE)).generation))
    assert world.answer(waiting, 10) is None
    world["g2"].up = False
    assert world.answer(waiting) == op.Settled(2)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_ring_that_answers_is_not_replaced_while_every_gateway_is_silent(world, strategy):
    world["g1"].up = world["g2"].up = False
    world.run(4)
    new = plan("b", PAIR, strategy=strategy)
    assert "no contact with gateways g1, g2" in world.ask(op.CheckHosts(new, PIN)).refusal
    assert "no contact with gateways g1, g2" in why(world.load(new))
    assert world.placed() == placement(1, plan("a", PAIR))


def test_a_cluster_with_no_gateway_loads_and_says_that_nothing_was_tried():
    world = World(gateways="")
    for generation, model in enumerate("ab", start=1):
        notes = ("no gateway is in contact, so no chat has been tried",)
        assert world.load(plan(model)) == op.Settled(generation, notes=notes)


def test_a_canary_stays_held_if_a_gateway_that_joined_later_cannot_use_it(world):
    assert world.load(plan("b", ELSEWHERE), share=0.1).held
    world.nodes["g3"] = Node("gateway", "g3", unreachable={"h3"})
    world.run(1)
    assert "stays held: gateway g3 cannot reach host h3" in why(world.ask(op.Promote(2)))
    assert world.status().loads[-1].share == 0.1
    world["g3"].unreachable.clear()
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_old_rings_stay_while_a_gateway_that_joins_a_rollout_cannot_use_the_new_ones():
    world = World("h1 h2 h3 h4 h5 h6")
    world.load(plan("a", {"east": "h1", "west": "h2", "north": "h5"}))
    world["h4"].slow_starts.add("b")
    waiting = world.begin(
        op.Wait(world.save(plan("b", {"east": "h3", "west": "h4"}, rings_at_a_time=1)).generation)
    )
    assert world.answer(waiting, 5) is None
    world.nodes["g2"] = Node("gateway", "g2", unreachable={"h3"})
    world["h4"].slow_starts.clear()
    assert "gateway g2 cannot reach host h3" in why(world.answer(waiting))
    assert (1, "north") in world.routes()


def test_a_swap_that_has_stopped_the_old_ring_serves_the_gateways_that_can_use_the_new(world):
    world["h1"].slow_starts.add("b")
    waiting = world.begin(op.Wait(world.save(plan("b", PAIR, strategy="swap")).generation))
    assert world.answer(waiting, 2) is None
    world["g2"].unreachable.add("h1")
    world["h1"].slow_starts.clear()
    world.run(6)
    assert world.routes() == {(2, "east")}
    assert "gateway g2 cannot reach host h1" in why(world.answer(waiting))


def test_quick_reloads_leave_at_most_two_generations_on_a_host(world):
    world["g1"].busy = True
    most = []
    world.observers.append(lambda: most.append(len(world["h1"].running())))
    for model in "bcdefg":
        last = world.save(plan(model, PAIR, drain_s=30)).generation
        world.run(12)
    assert world.ask(op.Wait(last)) == op.Settled(7)
    assert max(most) == 2


def test_many_rings_and_gateways_prove_a_load_in_one_round():
    rings = {f"r{n}": f"h{n}" for n in range(83)}
    world = World(" ".join(rings.values()), " ".join(f"g{n}" for n in range(1, 33)))
    world.load(plan("a", rings))
    began = world.now
    assert world.load(plan("b", rings)) == op.Settled(2)
    assert world.now - began < 1


def test_a_swap_does_not_settle_untried_while_the_loader_hears_no_gateway(world):
    world["h1"].slow_starts.add("b")
    world["g1"].mute_models.add("b")
    world.save(plan("b", PAIR, strategy="swap"))
    world.run(3)
    assert not world.routes()
    for is_cut in True, False:
        world["g1"].cut_from_loader = world["g2"].cut_from_loader = is_cut
        world.run(4)
        world["h1"].slow_starts.clear()
        world.run(2)
    assert "the template fails" in why(world.ask(op.Wait(2)))
    assert world.routes() == {(3, "east")}
