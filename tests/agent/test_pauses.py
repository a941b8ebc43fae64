"""A prefill step pauses between layers for decode, and loses nothing by it."""

import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.backends.attachments import attachment
from ringserve.backends.features import Sampling
from ringserve.backends.interface import DamagedError
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_named
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.pool import Pool
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.messages import Done, Held, NearlyDone, NotStarted, Run
from ringserve.host.stage.work import StepError
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import HAS_SAMPLER, SAMPLE
from tests.safeguards import rig
from tests.safeguards.rig import EPOCH, RING

PROMPT_BLOCKS = list(range(10, 29))


class PlugIn:
    """A slice with only the calls that the interface requires."""

    def __init__(self, layers):
        self.attach, self.run, self.wait = layers.attach, layers.run, layers.wait


class Stage:
    """A whole model's step loop, with this as its I/O. A prompt of 300 rows has two batches."""

    now = staticmethod(time.monotonic)
    cancel_announcement = staticmethod(lambda: None)

    def __init__(self, folder, backend, settings=None, wrap=lambda layers: layers):
        backend = backend_named(backend)
        pin = backend.pin(folder, {})
        what = folder, pin, range(pin.layers)
        layout, self.pool = backend.layout(*what), Pool(pin.row_bytes)
        packed = memoryview(bytearray().join(weights.pack(layout, backend.read_weights(*what))))
        self.blocks = Blocks(memoryview(bytearray(cache_bytes(layout, 32))), layout, 32)
        memory = {"weights": weights.unpack(packed)[1], "cache": self.blocks.planes}
        opened = backend.open_slice(*what, **memory, blocks=32, device="", settings=settings or {})
        self.layers, self.attachment = wrap(opened), self.pool.arena.attachment
        self.core = StageCore(RING, self.layers, weights.checker(packed), self.blocks, self)
        self.recorded, self.said, self.announced, self.lease = [], [], [], np.inf
        self.say, self.set_flag = self.said.append, lambda flag: None
        self.is_set = lambda flag: True
        self.record = lambda table: self.recorded.extend(table["position"].tolist())
        features = backend.tokenizer(folder, pin).features
        sampler = features.sampler(Sampling(top_k=3, logprobs=2), 300, 0) if features else b""
        options = Options(1, seed=5, temperature=1, sampler=sampler, logprobs=bool(sampler))
        prompt = sequence_table(np.arange(300) % 200, options, PROMPT_BLOCKS)
        prompt["session"], prompt["flags"][-1] = 1, SAMPLE | HAS_SAMPLER * bool(sampler)
        attached = attachment(1, 0, sampler) if sampler else b""
        self.first, self.second, self.third = (self.pool.take(200, Lane.PREFILL) for _ in "123")
        self.pool.write_table(self.first, 200, prompt[:200].tobytes())
        self.pool.write_table(self.second, 100, prompt[200:].tobytes() + attached)
        batches = [(self.first, 200, 0), (self.second, 100, len(attached))]
        self.prefill = Run(RING, 1, batches, 1, flag=1, notice_s=9, is_first=True)
        self.stream = sequence_table(range(40), Options(1), [2, 3, 4])
        self.stream["session"], self.stream["seat"], self.stream["flags"] = 2, 1, SAMPLE

    def lease_until(self):
        return self.lease

    def batch(self, buffer, rows):
        return self.pool.arena.table(buffer, rows), self.pool.arena.rows(buffer, rows)

    def announce(self, flag, at):
        self.announced.append(at - self.now())

    async def wait_for_device(self, started, rows, slowdown):
        self.layers.wait(started, rows, slowdown)

    async def sleep(self):
        self.lease = np.inf

    def run(self, **changes):
        return asyncio.run(self.core.run(replace(self.prefill, **changes)))

    def decode(self, position, epoch=1, table=None):
        table = self.stream[position : position + 1] if table is None else table
        self.pool.write_table(self.third, 1, table.tobytes())
        return self.run(batches=[(self.third, 1, 0)], flag=0, epoch=epoch).tokens

    def finish(self, done, between=lambda: None):
        while done.paused:
            between()
            done = self.run(stop=2, resumes=True)
        return done

    @property
    def results(self):
        rows = [self.batch(buffer, count)[1].tobytes() for buffer, count, _ in self.prefill.batches]
        return rows, self.blocks.save(PROMPT_BLOCKS)


@pytest.fixture(params=["stand-in", pytest.param("native", marks=pytest.mark.native), "torch"])
def model(request, tmp_path, monkeypatch):
    if request.param == "stand-in":
        write_model(tmp_path, 4, seed=1)
        return tmp_path, "stand-in"
    pytest.importorskip("tokenizers" if request.param == "native" else "torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", request.param)
    pytest.importorskip("tests.backends.models").tiny_model(tmp_path)
    return tmp_path, "llama"


def test_a_step_that_pauses_after_every_layer_gives_the_same_bits(model):
    whole, paused, tokens = Stage(*model), Stage(*model), []
    expected = whole.run()
    done = paused.finish(paused.run(stop=2), lambda: tokens.append(paused.decode(len(tokens))))
    assert len(tokens) >= 3
    assert tokens == [whole.decode(position) for position in range(len(tokens))]
    assert done.tokens == expected.tokens
    assert done.tokens[1]
    assert paused.results == whole.results
    assert sorted(paused.recorded) == sorted(whole.recorded), "each row is recorded once"


def test_a_step_that_is_never_resumed_leaves_no_sealed_block_and_no_usage(model):
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    assert stage.recorded == []
    assert not any(stage.blocks.seals.records[PROMPT_BLOCKS].tobytes())
    assert stage.decode(0, epoch=2) == Stage(*model).decode(0)
    with pytest.raises(StepError, match="had not paused"):
        stage.run(stop=2, resumes=True, epoch=2)


def test_a_paused_step_does_not_go_on_in_blocks_that_another_has_written(model):
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    stage.decode(0, table=sequence_table([7], Options(1), PROMPT_BLOCKS))
    with pytest.raises(StepError, match="given to another"):
        stage.run(stop=2, resumes=True)


def test_a_table_that_changes_during_a_pause_stops_the_step(model):
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    stage.batch(stage.second, 100)[0]["token"][5] ^= 1
    with pytest.raises(DamagedError, match="paused"):
        stage.run(stop=2, resumes=True)


def test_rows_that_a_real_model_keeps_are_checked_across_a_pause(model):
    if model[1] != "llama":
        pytest.skip("the stand-in keeps no rows of its own")
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    np.asarray(stage.core._paused[0]._held)[3, 3] += 1
    with pytest.raises(DamagedError, match="paused"):
        stage.run(stop=2, resumes=True)


def test_a_paused_step_resumes_and_ends_only_under_a_lease(model):
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    stage.lease = 0
    assert stage.run(stop=2, resumes=True) == NotStarted()
    stage.lease = np.inf
    leases = iter([np.inf, 0, 0])
    stage.lease_until = lambda: next(leases, np.inf)
    stage.is_set = lambda flag: False
    assert stage.run(stop=2, resumes=True).paused, "no further layer may run"
    assert stage.said == [Held()]
    assert stage.run(stop=2, resumes=True) == NotStarted(), "it has lost the device meanwhile"
    assert stage.run(stop=2, resumes=True).tokens == Stage(*model).run().tokens


def test_a_back_end_that_cannot_pause_runs_the_whole_step(model):
    stage = Stage(*model, wrap=PlugIn)
    assert stage.run(stop=2).tokens == Stage(*model).run().tokens
    assert stage.announced[0] > 1, "it must not offer the device before it is nearly done"


@pytest.mark.parametrize("stops", [False, True])
def test_every_layer_of_the_stand_in_pays_its_whole_delay(tmp_path, stops):
    write_model(tmp_path, 4, seed=1)
    stage = Stage(tmp_path, "stand-in", {"batch_ms": 5, "row_us": 20, "attend_ns": 100})
    stage.is_set = lambda flag: stops
    done = stage.finish(stage.run(stop=2), lambda: stage.decode(0))
    assert done.seconds >= 4 * (5e-3 + 300 * 20e-6 + sum(range(300)) * 100e-9)


@pytest.fixture
def agent():
    """Its stage has begun a prefill step that can pause."""
    agent = rig.Follower()
    agent.stage.cost.fixed_s, agent.stage.cost.row_s = 0.05, 1e-5
    agent.prefill = agent.arrive(0, lane=Lane.PREFILL)
    [step] = agent.take(do.RunStep)
    assert step.may_pause
    agent.say(NearlyDone(7))
    return agent


def test_decode_pauses_prefill_which_resumes_before_any_later_prefill(agent):
    agent.arrive(1, lane=Lane.PREFILL)
    assert not agent.take(do.RunStep)
    decode = agent.arrive(1)
    assert agent.take(do.PauseStep) == [do.PauseStep(RING, 1)]
    assert [step.buffers for step in agent.take(do.RunStep)] == [[decode]]
    agent.say(Done(0.01, [], paused=True))
    agent.finish()
    assert agent.sent == [decode]
    [step] = agent.take(do.RunStep)
    assert (step.buffers, step.resumes) == ([agent.prefill], True)
    agent.say(NotStarted())
    [step] = agent.take(do.RunStep)
    assert (step.buffers, step.resumes) == ([agent.prefill], True)
    agent.finish()
    assert agent.sent == [decode, agent.prefill]


@pytest.mark.parametrize("lost_first", [False, True])
def test_a_paused_step_ends_with_its_epoch(agent, lost_first):
    agent.arrive(1)
    events = [lambda: agent.say(Done(0.01, [], paused=True)), lambda: agent.arrive(5)]
    for event in reversed(events) if lost_first else events:
        event()
    agent.finish()
    assert agent.prefill.released
    assert not any(step.resumes for step in agent.take(do.RunStep))


def test_decode_that_never_lets_up_does_not_starve_prefill(agent):
    agent.arrive(1)
    agent.say(Done(0.01, [], paused=True))
    for number in range(2, 10):
        agent.now += 0.1
        agent.arrive(number)
        agent.finish()
        if (step := agent.take(do.RunStep)[-1]).resumes:
            break
    assert (step.resumes, step.may_pause) == (True, False)
    assert number > 5


def test_prefill_steps_that_have_caught_up_are_joined_up_to_the_heads_size(agent):
    for number in (1, 2, 3):
        batch = Batch(RING, EPOCH, Lane.PREFILL, number, 100, stage=1, step_rows=250)
        agent.call("batch_arrived", "h1", Buffer(batch, 10 + number))
    agent.finish()
    [step] = agent.take(do.RunStep)
    assert [buffer.batch.number for buffer in step.buffers] == [1, 2]
