"""Memory that changes under a running stage stops it before any output leaves."""

import asyncio
from functools import partial

import numpy as np
import pytest

from ringserve.backends.answer import Options
from ringserve.backends.interface import DAMAGED_CACHE, DAMAGED_WEIGHTS, DamagedError
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_named
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.agent.instructions import KillStage, StartStage, ToLoader
from ringserve.host.agent.pool import Pool
from ringserve.host.health import watch
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.messages import Done, Failed, Ready, Run
from ringserve.protocol.fence import RingId
from ringserve.protocol.health import Intake, Pulse
from tests.safeguards import rig

RING = RingId(7, 1234, "east")
TABLE = sequence_table(range(60), Options(1), [4, 2, 5, 6])


class Stage:
    """One layer's step loop, with this as its I/O."""

    now = staticmethod(lambda: 0)
    lease_until = staticmethod(lambda: 1)
    cancel_announcement = staticmethod(lambda: None)

    def __init__(self, folder, pin, index, pool):
        backend, what = backend_named(pin.backend), (folder, pin, range(index, index + 1))
        layout = backend.layout(*what)
        self.index, self.pool, self.attachment = index, pool, pool.arena.attachment
        pieces = weights.pack(layout, backend.read_weights(*what))
        self.packed = memoryview(bytearray().join(pieces))
        self.blocks = Blocks(memoryview(bytearray(cache_bytes(layout, 8))), layout, 8)
        memory = {"weights": weights.unpack(self.packed)[1], "cache": self.blocks.planes}
        layers = backend.open_slice(*what, **memory, blocks=8, device="", settings={})
        self.core = StageCore(RING, layers, weights.checker(self.packed), self.blocks, self)
        self.in_mid_step = lambda: None

    def batch(self, buffer, rows):
        return self.pool.arena.table(buffer, rows), self.pool.arena.rows(buffer, rows)

    def record(self, table):
        self.in_mid_step()

    async def wait_for_device(self, started, rows, slowdown):
        pass

    def run(self, rows, attachment_bytes=0):
        batches = [(0, rows, attachment_bytes)]
        step = Run(RING, 1, batches, 1, is_first=not self.index)
        return asyncio.run(self.core.run(step))

    def take(self, start, stop, attachment=b""):
        self.pool.write_table(0, stop - start, TABLE[start:stop].tobytes() + attachment)
        return self.run(stop - start, len(attachment))


def stages(folder, backend="stand-in"):
    if backend == "stand-in":
        write_model(folder, 2, seed=1)
    else:
        pytest.importorskip("tokenizers")
        pytest.importorskip("tests.backends.models").tiny_model(folder)
    pin = backend_named(backend).pin(folder, {})
    pool = Pool(pin.row_bytes)
    return Stage(folder, pin, 0, pool), Stage(folder, pin, 1, pool)


def flip(memory, at=0):
    memory[at] ^= 1


@pytest.mark.parametrize("backend", ["stand-in", "llama"])
@pytest.mark.parametrize(("done", "block"), [(20, 2), (32, 2)], ids=["part", "whole"])
def test_no_row_follows_a_damaged_block(tmp_path, backend, done, block):
    stage, _ = stages(tmp_path, backend)
    assert isinstance(stage.take(0, done - 1), Done)
    assert isinstance(stage.take(done - 1, done), Done)
    flip(stage.blocks.planes[-1][block])
    with pytest.raises(DamagedError, match="cache"):
        stage.take(done, done + 1)


@pytest.fixture(params=[pytest.param("native", marks=pytest.mark.native), "torch"])
def llama(request, tmp_path, monkeypatch):
    if request.param == "torch":
        pytest.importorskip("torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", request.param)
    return stages(tmp_path, "llama")[0]


def before_attention(stage, action):
    """Act once a step's rows are stored. PyTorch's are checked after the step, so it acts later."""
    layers = stage.core._layers
    engine = layers._engine

    def in_two_parts(steps, x, sequences):
        type(engine)._run(engine, steps[:3], x, sequences)
        action()
        type(engine)._run(engine, steps[3:], x, sequences)

    if layers.checks_memory:
        engine._run = in_two_parts
    else:
        engine.forward = lambda *rows: (type(engine).forward(engine, *rows), action())[0]


@pytest.mark.parametrize("plane", range(4), ids=["parent", "tokens", "keys", "sums"])
def test_a_real_model_checks_every_earlier_block_even_for_damage_in_mid_step(llama, plane):
    assert isinstance(llama.take(0, 50), Done)
    before_attention(llama, partial(flip, llama.blocks.planes[plane][4]))
    with pytest.raises(DamagedError, match="cache"):
        llama.take(50, 51)


def test_the_rows_that_a_step_has_just_stored_are_checked(llama):
    before_attention(llama, lambda: None)
    assert isinstance(llama.take(0, 32), Done)
    for plane in reversed(llama.blocks.planes[:-1]):
        for at in range(0, plane.shape[1], 1 + plane.shape[1] // 10):
            before_attention(llama, partial(flip, plane[2], at))
            with pytest.raises(DamagedError, match="cache"):
                llama.take(0, 32)


def test_a_real_model_checks_its_weights_and_seals_nothing_on_damaged_ones(llama):
    assert isinstance(llama.take(0, 16), Done)
    flip(weights.unpack(llama.packed)[1]["0/down"].ravel().view(np.uint8))
    with pytest.raises(DamagedError, match="weights"):
        llama.take(16, 32)
    assert llama.blocks.verify() == 1
    assert np.flatnonzero(llama.blocks.seals.records["checksum"]).tolist() == [4]


@pytest.mark.parametrize("backend", ["stand-in", "llama"])
@pytest.mark.parametrize("done", [20, 32], ids=["part", "whole"])
def test_no_row_follows_a_damaged_seal(tmp_path, backend, done):
    stage, _ = stages(tmp_path, backend)
    assert isinstance(stage.take(0, done), Done)
    flip(stage.blocks.seals.records[2:3].view(np.uint8))
    with pytest.raises(DamagedError, match="cache"):
        stage.take(done, done + 1)


def test_rows_that_write_over_each_other_are_not_taken_for_damage(llama):
    other = sequence_table(range(100, 120), Options(1), [4, 3])
    llama.pool.write_table(0, 40, TABLE[:20].tobytes() + other.tobytes())
    assert isinstance(llama.run(40), Done)


def test_the_earlier_rows_of_the_block_that_a_step_continues_are_checked(llama):
    stage = llama
    layers, plane = stage.core._layers, stage.blocks.planes[2][2]
    run = layers.run
    assert isinstance(stage.take(0, 18), Done)
    before = plane.copy()
    assert isinstance(stage.take(18, 19), Done)
    written = np.flatnonzero(plane != before)
    for at in written[:: len(written) // 20]:  # Throughout the third row's keys and values.
        layers.run = run
        assert isinstance(stage.take(0, 22), Done)
        layers.run = lambda batches, at=at: flip(plane, at) or run(batches)
        with pytest.raises(DamagedError, match="cache"):
            stage.take(22, 23)


def test_a_row_that_changes_while_its_step_is_checked_gets_no_good_checksum(tmp_path):
    stage, _ = stages(tmp_path)
    stage.in_mid_step = partial(flip, stage.blocks.planes[-1][4])
    assert isinstance(stage.take(0, 16), Done)
    stage.in_mid_step = lambda: None
    with pytest.raises(DamagedError, match="cache"):
        stage.take(16, 17)


@pytest.mark.parametrize("part_bytes", [1 << 20, 300], ids=["whole", "parts"])
def test_weights_that_change_in_mid_step_release_and_seal_nothing(
    tmp_path, monkeypatch, part_bytes
):
    monkeypatch.setattr(weights, "PART_BYTES", part_bytes)
    stage, _ = stages(tmp_path)
    assert isinstance(stage.take(0, 16), Done)
    stage.in_mid_step = partial(flip, stage.packed, 400)
    with pytest.raises(DamagedError, match="weights"):
        stage.take(16, 32)
    assert np.flatnonzero(stage.blocks.seals.records["checksum"]).tolist() == [4]


@pytest.mark.parametrize("backend", ["stand-in", "llama"])
@pytest.mark.parametrize("at", [40, 1000, -1], ids=["table", "rows", "attachment"])
def test_a_batch_that_changes_between_two_stages_is_not_run(tmp_path, at, backend):
    first, second = stages(tmp_path, backend)
    first.take(0, 3, b"options")
    assert isinstance(second.run(3, 7), Done)
    first.take(3, 6, b"options")
    flip(first.pool.frame(0, 3, 7), at)
    with pytest.raises(DamagedError, match="batch"):
        second.run(3, 7)


def test_a_table_that_changes_before_the_first_stage_is_not_run(tmp_path):
    stage, _ = stages(tmp_path)
    stage.pool.write_table(0, 3, TABLE[:3].tobytes())
    stage.pool.arena.table(0, 3)["token"][1] ^= 1
    with pytest.raises(DamagedError, match="batch"):
        stage.run(3)


@pytest.mark.parametrize("at", [40, 1000, -1], ids=["table", "rows", "attachment"])
def test_a_sender_can_tell_that_its_own_memory_has_changed_a_batch(tmp_path, at):
    first, second = stages(tmp_path)
    first.take(0, 3, b"options")
    assert first.pool.is_sound(0, 3, 7)
    assert isinstance(second.run(3, 7), Done), "the check changes nothing"
    flip(first.pool.frame(0, 3, 7), at)
    assert not first.pool.is_sound(0, 3, 7)


def test_a_host_doubts_the_rows_that_come_for_a_time_after_its_stage_has_failed(monkeypatch):
    def doubts():
        agent.out.clear()
        while not (pulses := agent.take(Pulse)):
            agent.tick()
        return pulses[0].doubts_rows

    monkeypatch.setattr(watch, "DOUBT_ROWS_S", 3)
    agent = rig.Follower()
    assert not doubts()
    agent.say(Failed("a batch was damaged on its way to this stage"))
    assert doubts()
    assert not [doubts() for _ in range(20)][-1]


@pytest.mark.parametrize(
    ("doubted", "sound", "lost", "count"), [(1, 1, 0, 0), (1, 0, 0, 1), (1, 0, 1, 0), (0, 0, 0, 0)]
)
def test_an_agent_reports_the_damaged_batches_that_it_sent(doubted, sound, lost, count):
    agent = rig.Follower()
    agent.call("pulsed", "h3", Pulse(1, doubted), Intake())
    agent.arrive(1)
    agent.finish()
    agent.core.links.on_the_wire = lambda host, ticket: agent.sent[0]
    if lost:  # Its stage may have died before the rows were whole.
        agent.call("row_link_changed", "h1", False, False)
    agent.core.check_sent("h3", 1, lambda buffer: sound)
    agent.call("send_status")
    words = [each for each in agent.out if isinstance(each, ToLoader)][-1].status.neighbours
    assert {each.host: each.damaged for each in words} == {"h1": 0, "h3": count}


def test_a_value_that_changes_before_its_checksum_is_taken_passes_as_sound(tmp_path):
    """No right value is known for what a step is computing, short of computing it twice."""

    def output(damaged):
        stage, _ = stages(tmp_path, "llama")
        rows, run = stage.pool.arena.rows(0, 3), stage.core._layers.run
        stage.core._layers.run = lambda batches: (run(batches), damaged and flip(rows[0]))[0]
        stage.take(0, 3)
        assert stage.pool.is_sound(0, 3, 0)
        return rows.tobytes()

    assert output(damaged=True) != output(damaged=False)


@pytest.mark.parametrize("error", [DAMAGED_WEIGHTS, DAMAGED_CACHE])
@pytest.mark.parametrize("shares", [False, True])
def test_damaged_weights_restart_each_stage_that_shares_them(shares, error):
    agent, newer = rig.Follower(), RingId(8, 99, "east")
    agent.assign(RING, newer, sequence=2)
    agent.call("stage_said", newer, 1, Ready())
    if shares:
        agent.core.rings[newer].stages[1].memory.copy = agent.stage.memory.copy
    agent.say(Failed(error))
    killed = [each.ring for each in agent.take(KillStage)]
    assert killed == [RING] + [newer] * (shares and error == DAMAGED_WEIGHTS)


@pytest.mark.parametrize("on_rows", [False, True])
def test_only_a_crash_on_no_request_s_rows_delays_the_next_start(on_rows):
    agent, starts = rig.Follower(), []
    for epoch in range(rig.EPOCH + 1, rig.EPOCH + 3):
        agent.arrive(0, epoch=epoch, probe=True)
        agent.finish()
        agent.seals.computing[0] = on_rows * (1 + agent.arrive(1, epoch=epoch).index)
        agent.say(Failed("a crash", is_crash=True))
        agent.call("stage_exited", RING, 1)
        if agent.take(StartStage):
            starts.append(epoch)
            agent.core.stage_spawned(RING, 1, 1, agent.seals)
            agent.say(Ready())
    assert len(starts) == 1 + on_rows
