"""The largest plans fit in a message, and many rings or models do not slow the loader down."""

from cProfile import Profile
from pstats import Stats

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.loader.assignments import Assignments
from ringserve.loader.core import Loader
from ringserve.loader.journal import generations, records
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.intent import Intent, Target
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.state import State
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import Load
from ringserve.protocol.link import MAX_MESSAGE_BYTES
from ringserve.protocol.operator import Unload, Unloaded
from ringserve.protocol.plan.parse import MAX_STAGES, parse_plan
from ringserve.protocol.plan.schema import Plan, Ring, Stage
from ringserve.system.errors import RingserveError
from tests.loader.world import PIN, World, plan


def largest(model):
    def ring(number):
        hosts = (f"n{number}-{layer}".ljust(63, "x") for layer in range(16))
        return Ring(f"r{number}", tuple(Stage(h, at, at, "d" * 64) for at, h in enumerate(hosts)))

    return Plan("m", model, tuple(map(ring, range(MAX_STAGES // 16))))


def test_the_largest_plan_can_be_reloaded_and_what_would_not_fit_is_refused():
    journal, intent = Journal(State(), 1, 0), Intent()
    with pytest.raises(RingserveError, match="MiB in a message"):
        for generation in range(1, 10):
            large = largest(f"v{generation}")
            generations.check_limits(journal.state, 1, large, PIN)
            target = Target(generation, generation, large, large)
            journal.write(records.LoadSaved(Load(generation, generation, large, PIN), target, 1))
            journal.write(records.RingsAdded(generation, large.rings))
            intent = intents.load(intent, target)
            journal.intend(1, intent := intents.settle(intent) if generation == 1 else intent)
            assignment = Assignments(journal.state, 1, SIGNER.signers).of("gateway", "g")
            signed = SIGNER.sign(assignment)
            assert len(msgpack.encode(signed)) < MAX_MESSAGE_BYTES
            assert SIGNER.believed(signed) == assignment
    assert generation > 2


@pytest.fixture(autouse=True)
def unaudited(monkeypatch):
    monkeypatch.setattr(World, "loader_class", Loader)


def calls(work, *arguments):
    """How many calls it makes, which unlike its time is the same on every machine."""
    profile = Profile()
    profile.runcall(work, *arguments)
    return Stats(profile).total_calls


def test_a_step_of_a_rollout_costs_no_more_for_each_ring_in_a_larger_fleet():
    def cost(count):
        rings = {f"r{number}": f"h{number}" for number in range(count)}
        world = World(" ".join(rings.values()))
        world.load(plan("a", rings))
        world["g1"].busy = True
        world.save(plan("b", rings, rings_at_a_time=count // 2))
        return calls(world.run, 0.2) / count

    assert cost(64) < 1.1 * cost(16)


def test_an_idle_loader_costs_little_more_for_each_model_when_it_has_many():
    def cost(count):
        world = World(" ".join(f"h{number}" for number in range(count)))
        for number in range(count):
            named = replace(plan("a", {"east": f"h{number}"}), name=f"m{number}")
            world.save(named)
        world.run(0.3)
        assert len(world.routes()) == count
        return calls(world.run, 0.5) / count

    assert cost(32) < 1.4 * cost(8)


def test_rings_that_wait_for_their_hosts_cost_no_more_each_in_a_larger_plan():
    def cost(count):
        def work():
            for model in "bc":
                world.save(plan(model, {f"r{n}": f"x{n}" for n in range(count)}), force=True)
            world.restart()
            assert isinstance(world.ask(Unload(3)), Unloaded)

        world = World("h1")
        world.load(plan("a", {"east": "h1"}))
        return calls(work) / count

    assert cost(256) < 1.1 * cost(64)


def test_a_plan_with_more_rings_than_the_loader_can_review_is_refused():
    rings = [{"name": f"r{n}", "stages": [{"host": f"h{n}", "layers": "0-1"}]} for n in range(1025)]
    assert len(parse_plan({"name": "m", "model": "/m", "rings": rings[1:]}).rings) == 1024
    with pytest.raises(RingserveError, match="at most 1,024 rings"):
        parse_plan({"name": "m", "model": "/m", "rings": rings})
