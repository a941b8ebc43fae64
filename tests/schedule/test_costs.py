"""Costs are learnt from noisy times, and plans survive those that noise has spoilt."""

from random import Random

import pytest

from ringserve.head.schedule.budget import Budget
from ringserve.head.schedule.costs import Cost, RingCosts, Size
from ringserve.head.schedule.forecast import Demand, forecast
from ringserve.head.schedule.learning import LearntCost
from ringserve.proof.plans import ring
from ringserve.protocol.control import LinkSpeed
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import StageCost
from ringserve.rows import PROBE_ROWS


def test_a_stage_whose_rows_look_free_sets_no_absurd_target():
    costs = [StageCost(index, 0.008, 40e-6, 0, 0, 1e-4 * (index % 2)) for index in range(12)]
    costs[3] = StageCost(3, 0.08, 5e-7, 0)
    ring = RingCosts(costs, [8] * 12)
    assert Budget(ring, Limits()).target_s < 5
    assert ring.most_rows_per_s <= 25_000


GPU = Cost(0.0054, 30e-6, 180, 7.6e-9, 0.33e-9)
LINE = Cost(0.008, 40e-6)
SMALL_MODEL = Cost(0.004, 400e-6, 0, 300e-9, 200e-9)


class Stage:
    def __init__(self, true, noise=0.02):
        self.true, self.noise, self.rng, self.learnt = true, noise, Random(1), LearntCost()
        for rows in 1, 1, 64, 64:
            self.learnt.calibrate(rows, true.of(Size(rows)))

    def run(self, steps, context):
        """Two decode steps to each of prefill, and a pause in one step of 50."""
        rng = self.rng
        for number in range(1, steps + 1):
            at = context * rng.uniform(0.5, 1.5)
            rows = rng.randint(1, 40) if number % 3 else rng.randint(50, 900)
            size = Size(rows, at * (rows if number % 3 else 1), at * rows)
            seconds = self.true.of(size) * rng.lognormvariate(0, self.noise)
            self.learnt.observe(size, seconds + (0 if number % 50 else 0.1))

    def slowdown(self):
        return self.learnt.of(Size(64)) / self.true.of(Size(64))


@pytest.mark.parametrize("true", [GPU, LINE, SMALL_MODEL])
def test_every_term_is_learnt_and_sudden_long_contexts_never_look_like_a_slow_stage(true):
    stage = Stage(true)
    stage.run(300, 200)
    for _ in range(100):
        stage.run(3, 60_000)
        assert stage.slowdown() < 1.3
    stage.run(1000, 10_000)
    assert stage.learnt.terms[1:] == pytest.approx(true.terms[1:], rel=0.15, abs=1e-15)


def test_noise_in_short_contexts_is_not_taken_for_attention():
    stage = Stage(LINE, noise=0.15)
    stage.run(20_000, 300)
    assert stage.learnt.plain_rows(Size(1000, 100_000, 1e8)) == 1000
    assert stage.slowdown() == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("context", [200, 60_000])
def test_a_stage_that_slows_down_is_followed_within_three_steps(context):
    stage = Stage(GPU)
    stage.run(299, context)
    stage.true = GPU.times(5)
    stage.run(3, context)
    assert stage.slowdown() == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("seed", range(5))
def test_stalls_in_a_fifth_of_the_small_steps_do_not_make_a_stage_look_slow(seed):
    rng, true = Random(seed), Cost(0.002, 20e-6)
    stage, slow_steps = Stage(true), 0
    for step in range(2000):
        size = Size(rows := rng.randint(1, 6), rows * (20 + step % 200), rows * (20 + step % 200))
        stall_s = (rng.random() < 0.2) * rng.expovariate(1 / 0.02)
        stage.learnt.observe(size, true.of(size) * rng.lognormvariate(0, 0.05) + stall_s)
        slow_steps += stage.slowdown() > 1.5
    assert slow_steps <= 2


@pytest.mark.parametrize("seed", range(5))
def test_stalls_do_not_make_a_slow_stage_look_like_a_quick_one_with_costly_attention(seed):
    rng, stage, hidden = Random(seed), Stage(LINE), 0
    for step in range(400):
        streams = 5 + 2 * step
        prompts = Size(rows := rng.randint(1000, 3000), 1.5 * rows, 500 * rows)
        size = Size(streams, 600 * streams, 600 * streams) if step % 2 else prompts
        stall_s = (rng.random() < 0.4) * rng.uniform(0, 0.3)
        stage.learnt.observe(size, 5 * LINE.of(size) + stall_s * (step > 10))
        hidden += step > 10 and stage.slowdown() < 2.5
    assert not hidden
    for _ in range(3):
        stage.learnt.observe(size, LINE.of(size))
    assert stage.slowdown() == pytest.approx(1, abs=0.2)


def test_check_predicts_less_for_long_contexts_only_if_attention_has_a_cost():
    def predicted(cost, context):
        east, limits = ring("east", "a a b b c c d d e e f f", 96), Limits(cache_rows=10**9)
        inputs = (
            Demand(400, 150, context),
            lambda _: cost.times(1 / 8),
            lambda *_: LinkSpeed(1e9, 0),
        )
        return forecast(east, limits, 16384, *inputs).tokens_per_s

    assert predicted(LINE, 50_000) == predicted(LINE, 550) < predicted(GPU, 550)
    assert predicted(GPU, 50_000) < 1 / (50_000 * GPU.read_s)


@pytest.mark.parametrize("seed", range(3))
def test_no_cost_runs_away_on_brief_steps_that_are_mostly_noise(seed):
    rng, cost = Random(seed), Stage(Cost(55e-6, 5e-6)).learnt
    for step in range(40_000):
        rows, at = rng.randint(1, 8), 50 + step % 1000
        pause_s = (rng.random() < 0.1) * rng.expovariate(1000)
        seconds = (40e-6 + 5e-6 * rows) * rng.lognormvariate(0, 0.5) + pause_s
        cost.observe(Size(rows, rows * at, rows * at), seconds)
        assert 0 < cost.of(Size(8, 8000, 8000)) < 0.1


@pytest.mark.parametrize("seed", [4, 28])
def test_no_cost_runs_away_after_long_runs_of_like_steps(seed):
    """Of a hundred seeds, these two tie the terms most closely."""
    rng, cost = Random(seed), LearntCost()
    fixed_s = 10 ** rng.uniform(-5, -1)
    row_s = fixed_s * 10 ** rng.uniform(-4, 0)
    sigma, pauses = rng.choice([0, 0.02, 0.3, 1, 2]), rng.choice([0, 0.001, 0.05, 0.4])
    read_s = rng.choice([0, row_s / 5000])
    true = Cost(fixed_s, row_s, 0, read_s, read_s / 25)

    def timed(size):
        seconds = true.of(size) * rng.lognormvariate(0, sigma)
        return seconds + (rng.random() < pauses) * 10 ** rng.uniform(-3, 0)

    for rows in (1, PROBE_ROWS):
        cost.calibrate(rows, timed(Size(rows)))
    for step in range(60_000):
        if step % rng.choice([1, 5000, 20_000]) == step % 5000 == 0:
            rows, at = rng.choice([1, 1, 8, 64, 256, 2048]), rng.choice([1, 20, 1000, 100_000])
            size = Size(rows, at * rng.choice([1, min(rows, 30)]), at * rows)
        assert 0 < cost.of(size) < 100 * max(true.of(size), 1)
        cost.observe(size, timed(size))
