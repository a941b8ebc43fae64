"""On busy machines, nodes may reach a new leader long after it has stopped listening for them."""

from random import Random

import pytest

from ringserve.loader.core import MAX_LISTEN_S
from ringserve.protocol.operator import Settled, Wait
from tests.loader.world import World, plan

RINGS = {"east": "h1 h2", "west": "h3 h4", "lone": "h5"}


def moves_after_late_joins(seed, latest_s):
    world, chance = World("h1 h2 h3 h4 h5 s1", "g1 g2"), Random(seed)
    world.load(plan("a", RINGS, "s1"))
    waiting = world.begin(Wait(world.save(plan("b", RINGS, "s1")).generation))
    world.run(chance.uniform(0, 0.3))
    world.restart()
    due = {name: world.now + latest_s * chance.choice([0, chance.random()]) for name in world.nodes}

    def let_in():
        for name, node in world.nodes.items():
            node.cut_from_loader = world.now < due[name]
            node.answering = tuple(at for *_, at, state in node.rings() if state.has_stages)

    let_in()
    world.observers.append(let_in)
    world.run(latest_s + 1)
    assert isinstance(world.answer(waiting), Settled)
    return [event.detail for event in world.core.state.events if event.action == "move"]


def test_a_stall_repeats_no_question_since_asking_them_all_may_be_what_stalled_the_loader():
    world = World("h1 h2 h3 h4 h5 s1")
    world.load(plan("a", RINGS, "s1"))

    def questions():
        return {
            each.number for node in world.core.fleet.joined() for each in node.questions.values()
        }

    before = questions()
    world.now += 2
    world.run(MAX_LISTEN_S)
    assert before and questions() >= before


@pytest.mark.parametrize("seed", [*range(6), 43, 55])
def test_nodes_that_reach_a_new_leader_late_lose_no_stage_and_fail_no_load(seed):
    assert not moves_after_late_joins(seed, 2 * MAX_LISTEN_S)
