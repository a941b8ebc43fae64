"""A step costs more the more experts its rows choose, and that is no sign of a sick host."""

import time
from itertools import count

import numpy as np
import pytest

from ringserve.backends.registry import backend_for
from ringserve.host.stage.messages import Done
from ringserve.rows import BLOCK_ROWS, ENTRY
from ringserve.system import clock
from tests.backends.models import QWEN3_MOE, tiny_model
from tests.health.scenes import loaded, spares
from tests.safeguards.rig import Follower

ALIKE, VARIED = [7] * 16, range(16)
WEIGHT_S = 2e-7


def step(folder, tokens):
    """Decode a row for each token on a first stage, which has no logits to set aside."""
    backend = backend_for(tiny_model(folder, **QWEN3_MOE))
    pin = backend.pin(folder, {})
    first = backend.load(folder, pin, range(1), blocks=16, device="", settings={"threads": 1})
    table = np.zeros(16, ENTRY)
    table["token"], table["slot"] = tokens, BLOCK_ROWS * np.arange(16)
    began = clock.now()
    first.run([(table, np.empty((16, pin.row_bytes), np.uint8))])
    return Done(clock.now() - began, [[]], first.sampling_s, stopped_s=first.stopped_s)


@pytest.fixture
def steps(tmp_path):
    """Real routing, on a device whose clock moves only with the weights that it reads."""
    functional = pytest.importorskip("torch.nn.functional")
    linear, read = functional.linear, []

    def timed(x, weights, *bias):
        read.append(weights.numel())
        return linear(x, weights, *bias)

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RINGSERVE_LLAMA_ENGINE", "torch")
        patch.setattr(functional, "linear", timed)
        patch.setattr(clock, "now", lambda: sum(read) * WEIGHT_S)
        patch.setattr(time, "clock_gettime", lambda _: clock.now())
        return step(tmp_path, ALIKE), step(tmp_path, VARIED)


def is_replaced(*spells):
    """Whether the standby takes over from a host whose steps are like each of these for 20 s."""
    world, agent, numbers = loaded(), Follower(), count(1)
    agent.stage.recall_cost(spells[0].seconds - spells[0].sampling_s, 1e-9, 0)
    for done in spells:
        for _ in range(40):
            for _ in range(10):
                agent.arrive(next(numbers))
                agent.say(done)
            status = agent.stage.status(0, leased=True)
            world["h3"].step_s, world["h3"].stalled_s = status.fixed_s, status.stalled_s
            world.run(0.5)
    return "h7" not in spares(world)


def test_a_host_whose_rows_spread_over_more_experts_is_not_replaced(steps):
    alike, varied = steps
    assert varied.seconds > 3 * alike.seconds
    assert not is_replaced(alike, varied, alike, varied)
    assert is_replaced(Done(alike.seconds, [[]]), Done(varied.seconds, [[]])), "by whole steps"


def test_a_slow_host_is_replaced_even_if_its_rows_gather_on_few_experts(steps):
    alike, varied = steps
    slow = Done(3 * alike.seconds, [[]], sampling_s=3 * alike.sampling_s)
    assert slow.seconds < varied.seconds
    assert is_replaced(varied, slow)


def stopped(done, stop_s):
    return Done(done.seconds + stop_s, [[]], done.sampling_s + stop_s, stopped_s=stop_s)


def test_a_host_that_keeps_stopping_within_its_experts_is_replaced(steps):
    _, varied = steps
    assert is_replaced(varied, stopped(varied, 4 * varied.seconds))


def test_a_host_that_loses_a_quarter_of_its_time_within_its_experts_is_not_replaced(steps):
    _, varied = steps
    assert not is_replaced(varied, stopped(varied, varied.seconds / 3))


@pytest.mark.parametrize("engine", ["native", "torch"])
def test_time_with_no_processor_is_reported_as_a_stop(tmp_path, monkeypatch, engine):
    if engine == "torch":
        pytest.importorskip("torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", engine)
    monkeypatch.setattr(clock, "now", lambda: 0)
    assert not step(tmp_path, VARIED).stopped_s
    monkeypatch.setattr(clock, "now", count(step=1000).__next__)
    assert step(tmp_path, VARIED).stopped_s > 1000


def test_a_stop_shows_though_several_threads_ran_beside_it(tmp_path, monkeypatch):
    """Four threads run for a quarter of the time."""
    pytest.importorskip("torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", "torch")
    ticks = count(step=1000)
    shares = {time.CLOCK_PROCESS_CPUTIME_ID: 1}
    monkeypatch.setattr(clock, "now", ticks.__next__)
    monkeypatch.setattr(time, "clock_gettime", lambda which: next(ticks) * shares.get(which, 0.25))
    assert step(tmp_path, VARIED).stopped_s


def test_the_native_kernel_times_its_experts_too(tmp_path, monkeypatch):
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", "native")
    monkeypatch.setattr(clock, "now", lambda: 0)
    assert step(tmp_path, VARIED).sampling_s > 0
