"""Rings with one host each, whose rows no other log has. Few seeds draw one and then lose it."""

from dataclasses import replace
from functools import partial
from itertools import islice

import pytest

from ringserve.proof.simulator import books, run
from ringserve.proof.simulator.aims import MIX, ONCE, Aim
from ringserve.proof.simulator.faults import LOST_HOST, Faults
from ringserve.proof.simulator.operator import LAYERS, Operator
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.usage import gaps
from ringserve.usage.booking import Booking
from tests.weakening import weaken

pytestmark = pytest.mark.slow
AIM = Aim((LOST_HOST,), ONCE, 0.7, has_spares=True, mix=replace(MIX, answer=60), seconds=20)
SEEDS = range(60)


@pytest.fixture
def failures(monkeypatch, tmp_path):
    def ring(operator, name):
        stages = Stage("h1", 0, 1), Stage("h1", 2, LAYERS - 1)
        return Ring(name, stages, operator.spares)

    def lose_host(faults):
        """In the middle of an answer."""
        gateways = faults._cluster.gateways.values()
        if any(each.made > 30 for g in gateways for each in g.core.answers.requests.values()):
            faults._strike(LOST_HOST, partial(faults._kill_agent, host="h1"))
        elif not faults.stopped:
            faults._world.after(0.02, partial(lose_host, faults))

    monkeypatch.setattr(Operator, "_ring", ring)
    monkeypatch.setattr(Faults, "_lose_host", lose_host)
    monkeypatch.setattr(run, "aim_of", lambda seed: AIM)
    models = run.write_models(tmp_path)
    return (run.simulate(seed, models).failure for seed in SEEDS)


def test_a_complete_period_is_whole_though_rings_lose_their_only_hosts(failures):
    assert not next(filter(None, islice(failures, 8)), "")


def test_a_period_that_closes_past_a_gap_is_caught(failures, monkeypatch):
    weaken(monkeypatch, gaps, "touching", "holding = [*of_runs, ", "holding = [")
    monkeypatch.setattr(books, "ACCEPT_CHANCE", 0)
    monkeypatch.setattr(Booking, "_keep_gap", lambda *_: None)
    assert any("lacks some of" in each for each in failures)


def test_lost_rows_that_count_as_cached_are_caught(failures, monkeypatch):
    weaken(monkeypatch, Booking, "_take_delivery", "True, True", "True, False")
    assert any("more cached tokens than its prompt" in each for each in failures)
