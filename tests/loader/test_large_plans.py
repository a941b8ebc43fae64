"""What a plan's limits allow can be sent to a gateway, beside the plan that it replaces."""

import pytest
from msgspec import msgpack

from ringserve.errors import RingserveError
from ringserve.loader import generations, records
from ringserve.loader import intent as intents
from ringserve.loader.assignments import Assignments
from ringserve.loader.intent import Intent, Target
from ringserve.loader.journal import Journal
from ringserve.loader.state import State
from ringserve.plan.parse import MAX_STAGES
from ringserve.plan.schema import Plan, Ring, Stage
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import Load
from ringserve.protocol.link import MAX_MESSAGE_BYTES
from tests.loader.world import PIN


def largest(model):
    def ring(number):
        hosts = (f"n{number}-{layer}".ljust(63, "x") for layer in range(16))
        return Ring(f"r{number}", tuple(Stage(h, at, at, "d" * 64) for at, h in enumerate(hosts)))

    return Plan("m", model, tuple(map(ring, range(MAX_STAGES // 16))))


def test_the_largest_plan_can_be_reloaded_and_what_would_not_fit_is_refused():
    journal, intent = Journal(State(), 1, 0), Intent()
    with pytest.raises(RingserveError, match="MiB in a message"):
        for generation in range(1, 10):
            plan = largest(f"v{generation}")
            generations.check_limits(journal.state, 1, plan, PIN)
            target = Target(generation, generation, plan, plan)
            journal.write(records.LoadSaved(Load(generation, generation, plan, PIN), target, 1))
            journal.write(records.RingsAdded(generation, plan.rings))
            intent = intents.load(intent, target)
            journal.intend(1, intent := intents.settle(intent) if generation == 1 else intent)
            assignment = Assignments(journal.state, 1, SIGNER.signers).of("gateway", "g")
            signed = SIGNER.sign(assignment)
            assert len(msgpack.encode(signed)) < MAX_MESSAGE_BYTES
            assert SIGNER.believed(signed) == assignment
    assert generation > 2
