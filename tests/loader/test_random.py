"""Random operators and faults on the core alone. Whatever happened, a last load must converge."""

import re
from random import Random

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.fence import written_name
from tests.loader.scenes import pass_hours
from tests.loader.world import PIN, World, placement, plan

HOSTS = ["h1", "h2", "h3", "h4", "h5", "h6"]


def any_plan(random):
    names = random.sample(["east", "west", "north"], random.randint(1, 3))
    shapes = {"east": "h1 h2", "west": "h3 h4", "north": "h5"}
    if random.random() < 0.4:
        shapes = {name: " ".join(random.choices(HOSTS, k=2)) for name in names}
    return plan(
        random.choice("aab"),
        {name: shapes[name] for name in names},
        standby=random.choice(["", "h6", "h5 h6"]),
        strategy=random.choice(["overlap", "swap"]),
        rings_at_a_time=random.randrange(3),
        dead_rings=random.randrange(2),
        drain_s=2,
        place_s=7,
    )


def any_request(random, newest):
    share = random.choice([None, None, 0.1])
    return random.choice(
        [
            *[op.Save(random.getrandbits(62), any_plan(random), PIN, share=share)] * 4,
            *[op.Amend(any_plan(random), PIN)] * 2,
            *[op.Replace(*random.sample(HOSTS, 2))] * 2,
            op.Promote(newest),
            op.Abort(newest),
            op.Share(newest, random.random()),
            op.Unload(max(1, newest - random.randrange(2))),
            op.Wait(newest),
            op.Drain(hosts=(random.choice(HOSTS),)),
            op.Undrain(hosts=(random.choice(HOSTS),)),
            op.Forget("agent", random.choice(HOSTS)),
            op.Slow("east", 0, random.choice([1, 2])),
            op.CheckHosts(any_plan(random), PIN),
            op.GetStatus(),
        ]
    )


def disturb(random, world, copies):
    node = random.choice(list(world.nodes.values()))
    match random.randrange(10):
        case 0 | 1:
            node.up = not node.up
        case 2:
            node.bad_models ^= {"b"}
        case 3:
            node.busy = not node.busy
        case 4:
            world.crash_at = random.randint(1, 4), random.random() < 0.5
        case 5:
            node.known = node.mark = node.link = None
            node.incarnation += 1
        case 6:
            copies.append(world.backup())
        case 7 if copies and random.random() < 0.5:
            world.put_back(random.choice(copies))
        case 8 if random.random() < 0.2:
            world.lose_journal()
        case 7 | 8 if world.core.state.halted:
            world.recover(start_empty=random.random() < 0.3)
        case 9:
            node.unreachable ^= {random.choice(HOSTS)}


@pytest.mark.parametrize("seed", range(30))
def test_a_last_load_converges_and_every_request_is_answered(seed):
    random, world, copies, links = Random(seed), World(" ".join(HOSTS), "g1 g2"), [], []
    first_runs = {name: node.incarnation for name, node in world.nodes.items()}
    for _ in range(60):
        if random.random() < 0.5:
            links.append(world.begin(any_request(random, world.core.state.highest_generation)))
        else:
            disturb(random, world, copies)
        written = len(world.disk)
        world.run(random.choice([0.02, 0.06, 0.3, 1, 4]))
        assert len(world.disk) - written < 100, "decisions undo each other"
    for node in world.nodes.values():
        node.up, node.busy, node.bad_models = True, False, set()
        node.unreachable.clear()
    world.run(4)
    if world.core.state.halted and world.recover() != op.Done():
        assert world.recover(start_empty=True) == op.Done()
    assert [world.requests[link] for link in links if not world.answer(link, 60)] == []
    for host in world.core.state.resting_hosts:
        world.ask(op.Undrain(hosts=(host,)))
    last = any_plan(random)
    given_up = set(world.core.state.given_up)
    in_use = {host for *_, host in world.placed()}
    settled = world.load(last, force=True)
    if isinstance(settled, op.Failure):
        # A gateway with no memory may be a new machine, so its former one's lease must end.
        awaited = re.search(r"word from gateway (\w+) \(its former machine\)$", settled.message)
        assert awaited and world[awaited[1]].incarnation > first_runs[awaited[1]], settled
        generation = world.core.state.highest_generation
        assert world.states()[generation] == "serving"
        pass_hours(world, 25)
        settled = world.ask(op.Wait(generation))
    # A standby that ran an old stage is checked only once that has gone.
    if settled.notes in [(f"standby {host} has not verified the weights yet",) for host in in_use]:
        settled = world.ask(op.Wait(settled.generation))
    assert settled == op.Settled(world.core.state.highest_generation)
    world.run(1)
    saved = world.core.state.live[settled.generation].load.plan
    assert world.placed() == placement(settled.generation, saved)
    for ring, placed in zip(last.rings, saved.rings, strict=True):
        for old, new in ring.substitutions(placed.stage_hosts).items():
            assert old in given_up and new in ring.standby, "only a host given up is left out"
    assert world.replayed() == world.core.state


MODEL_FAULTS = ("bad_models", "crashing_models", "slow_starts")


def any_change_of_two_models(random, newest):
    new, load_id = replace(any_plan(random), name=random.choice("mmn")), random.getrandbits(62)
    share, replaces = random.choice([None, None, 0.1]), random.random() < 0.3
    earlier = random.choice([0, 0, random.randint(0, newest)])
    return random.choice(
        [
            *[op.Save(load_id, new, PIN, share=share, beside=True, replaces=replaces)] * 4,
            *[op.Rollback(load_id, earlier, new.name, old_hosts=random.random() < 0.3)] * 3,
            *[op.Amend(new, PIN, beside=True)] * 2,
            op.Replace(*random.sample(HOSTS, 2)),
            op.Promote(newest, force=True),
            op.Unload(max(1, newest - random.randrange(3))),
            op.Drain(hosts=(random.choice(HOSTS),), force=True),
        ]
    )


def could_answer(world, target):
    def is_fit(node):
        faulty = any(target.plan.model in getattr(node, fault) for fault in MODEL_FAULTS)
        return node.up and not faulty and node.name not in world.core.state.resting_hosts

    return any(all(is_fit(world[host]) for host in ring.hosts) for ring in target.plan.rings)


@pytest.mark.parametrize("seed", range(20))
def test_each_model_answers_if_its_way_back_could_and_is_whole_once_the_faults_end(seed):
    random, world = Random(seed), World(" ".join(HOSTS))
    state = world.core.state
    for _ in range(20):
        node = world[random.choice(HOSTS)]
        if random.random() < 0.7:
            world.begin(any_change_of_two_models(random, state.highest_generation))
        elif random.random() < 0.3:
            node.up = not node.up
        else:
            getattr(node, random.choice(MODEL_FAULTS)).symmetric_difference_update("b")
        world.run(random.choice([0.06, 0.3, 1, 4]))
    world.run(30)
    for lineage, intent in state.intents.items():
        if intent.good and could_answer(world, intent.good):
            assert any(map(world.core.fleet.healthy, state.answering(lineage)))
    for node in world.nodes.values():
        node.up = True
        for fault in MODEL_FAULTS:
            getattr(node, fault).clear()
    world.ask(op.Undrain(hosts=tuple(HOSTS)))
    world.run(12)
    wanted = [intent.want for intent in state.intents.values() if intent.want]
    assert len({target.plan.name for target in wanted}) == len(wanted)
    for target in wanted:
        assert isinstance(world.ask(op.Wait(target.generation, goes_back=True)), op.Settled)
        placed = {(g, written_name(ring), host) for g, ring, host in world.placed()}
        assert placement(target.generation, target.plan) <= placed
