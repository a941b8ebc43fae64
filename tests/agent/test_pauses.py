"""A prefill step pauses between layers for decode, and loses nothing by it."""

import math

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from ringserve.backends.answer import Options
from ringserve.backends.interface import DamagedError
from ringserve.backends.reference import sequence_table
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.stage.flags import Outcome
from ringserve.host.stage.messages import (
    Done,
    Held,
    NearlyDone,
    NotStarted,
    Ready,
    Resize,
    Resized,
)
from ringserve.host.stage.work import StepError
from ringserve.proof.simulator.flags import Flags
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import SAMPLE
from tests.agent import pausing
from tests.agent.pausing import PROMPT_BLOCKS, Stage
from tests.safeguards import rig
from tests.safeguards.rig import EPOCH, RING

model = pausing.model


class PlugIn:
    """A slice with only the calls that the interface requires."""

    def __init__(self, layers):
        self.attach, self.run, self.wait = layers.attach, layers.run, layers.wait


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
    stage.core._paused[0].held[0][3, 3] += 1
    with pytest.raises(DamagedError, match="paused"):
        stage.run(stop=2, resumes=True)


def test_a_stage_pauses_and_resumes_by_itself_for_its_own_decode_steps(model):
    def order():
        step = stage.decode_step(stage.layers_run - 1)
        stage.orders.append(replace(stage.prefill, **step))

    whole, stage = Stage(*model), Stage(*model)
    expected, stage.stops, stage.after_layer = whole.run(), False, order
    stage.run(stop=2)
    *decodes, done, last = stage.said
    assert len(decodes) >= 3 and (done.tokens, done.is_background) == (expected.tokens, True)
    assert [each.tokens for each in [*decodes, last]] == [
        whole.decode(position) for position in range(len(decodes) + 1)
    ]
    assert stage.results == whole.results


@pytest.mark.parametrize(
    ("background", "decode", "passes"),
    [({}, {}, True), ({}, {"rows_due_at": math.inf}, False), ({"starved_s": 0}, {}, False)],
    ids=["due", "not yet due", "starved"],
)
def test_decode_passes_a_background_step_once_it_is_due(model, background, decode, passes):
    stage = Stage(*model)
    stage.decode_after_a_layer(**decode)
    stage.run(stop=2, **background)
    assert [each.is_background for each in stage.said] == [not passes, passes]


@pytest.mark.parametrize("stops", [False, True])
def test_only_the_answer_of_a_step_that_was_passed_on_may_wait(model, stops):
    stage = Stage(*model)
    stage.decode_after_a_layer(flag=3, is_passed_on=stops)
    stage.run(stop=2)
    assert len(stage.said_later) == stops
    stage.run(**stage.decode_step(1, flag=4, is_passed_on=True))
    assert len(stage.said_later) == stops, "the device is idle, which the agent wants to hear"


def test_a_background_step_is_handed_back_before_blocks_are_arranged(model):
    stage = Stage(*model)
    stage.stops, stage.after_layer = False, lambda: stage.orders.append(Resize(b""))
    assert stage.run(stop=2) == Resized()
    assert stage.said[0].paused and stage.flags == [1]


@pytest.fixture
def ahead(tmp_path):
    """After a layer it is given the next background step, which continues the same prompt."""
    write_model(tmp_path, 4, seed=1)
    stage = Stage(tmp_path, "stand-in")
    more = sequence_table(np.arange(301) % 200, Options(1), PROMPT_BLOCKS)[300:]
    more["session"], more["flags"] = 1, SAMPLE
    step = stage.decode_step(0, more, flag=5, stop=6, follows=1)
    stage.following = replace(stage.prefill, **step)

    def order():
        stage.after_layer = lambda: None
        stage.orders.append(stage.following)

    stage.stops, stage.after_layer = False, order
    return stage


def test_a_background_step_is_announced_once_and_the_next_waits_for_its_end(ahead):
    ahead.run(stop=2, notice_s=1e-9)
    announced, first, second = ahead.said
    assert announced == NearlyDone(1, is_background=True)
    assert first.tokens[1] and second.tokens[0]
    assert (ahead.recorded, ahead.flags) == ([*range(301)], [1, 5])


@pytest.mark.parametrize("is_late", [False, True], ids=["in hand", "on its way"])
def test_the_next_background_step_never_overtakes_one_that_was_handed_back(ahead, is_late):
    ahead.stop_at = lambda flag: 0 if flag == 2 and ahead.layers_run else math.inf
    if is_late:
        ahead.after_layer = lambda: None
    ahead.run(stop=2)
    if is_late:
        ahead.run(**asdict(ahead.following))
    assert ahead.said == [Done(0, [], paused=True, is_background=True), NotStarted(True)]
    assert (ahead.recorded, ahead.flags) == ([], [1, 5])


def test_a_stage_that_holds_its_output_gives_up_the_device_and_the_steps_behind(model):
    def lapse(table):
        stage.lease = 0
        stage.orders += replace(stage.prefill, stop=2, resumes=True), stage.prefill

    stage = Stage(*model)
    stage.decode_after_a_layer(flag=3)
    stage.record = lapse
    stage.run(stop=2)
    paused, held, _, *refusals = stage.said
    assert (paused.paused, held, refusals) == (True, Held(), [NotStarted(True), NotStarted()])
    assert stage.flags == [1, 3, 1]


@pytest.mark.parametrize("stop", [0, 2], ids=["starved", "background"])
def test_a_paused_step_resumes_only_under_a_lease(tmp_path, stop):
    write_model(tmp_path, 4, seed=1)
    stage = Stage(tmp_path, "stand-in")
    assert stage.run(stop=2).paused
    stage.lease = 0
    assert stage.run(stop=stop, resumes=True) == NotStarted(is_background=bool(stop))
    assert not stage.layers_run


@pytest.mark.parametrize("resumes", [False, True])
def test_a_step_does_not_offer_the_device_before_it_is_nearly_done(model, resumes):
    stage = Stage(*model)
    assert not resumes or stage.run(stop=2).paused
    assert stage.run(resumes=resumes, notice_s=9000).tokens
    assert stage.announced == [pytest.approx(9000, abs=100)]


@pytest.mark.parametrize("stop", [0, 2], ids=["starved", "background"])
def test_no_further_layer_runs_once_the_lease_has_lapsed(model, stop):
    stage = Stage(*model)
    assert stage.run(stop=2).paused
    stage.stops, stage.after_layer = False, lambda: setattr(stage, "lease", 0)
    assert stage.run(stop=stop, resumes=True, flag=stop).paused and stage.layers_run == 1
    stage.lease, stage.after_layer = np.inf, lambda: None
    assert stage.run(stop=stop, resumes=True).tokens == Stage(*model).run().tokens


def test_a_background_step_ends_only_under_a_lease(tmp_path):
    write_model(tmp_path, 4, seed=1)
    stage = Stage(tmp_path, "stand-in")
    stage.stops, stage.record = False, lambda table: setattr(stage, "lease", 0)
    assert stage.run(stop=2) == Done(0, [], paused=True, is_background=True)
    stage.lease = np.inf
    assert stage.run(stop=2, resumes=True).tokens == Stage(tmp_path, "stand-in").run().tokens
    assert not stage.layers_run


def test_a_back_end_that_cannot_pause_runs_the_whole_step(model):
    stage = Stage(*model, wrap=PlugIn)
    assert stage.run(stop=2).tokens == Stage(*model).run().tokens


@pytest.mark.parametrize("stops", [False, True])
def test_every_layer_of_the_stand_in_pays_its_whole_delay(tmp_path, stops):
    write_model(tmp_path, 4, seed=1)
    stage = Stage(tmp_path, "stand-in", {"batch_ms": 5, "row_us": 20, "attend_ns": 100})
    stage.stops = stops
    done = stage.finish(stage.run(stop=2), lambda: stage.decode(0))
    assert done.seconds >= 4 * (5e-3 + 300 * 20e-6 + sum(range(300)) * 100e-9)


@pytest.fixture
def agent():
    """Its stage has begun a prefill step that can pause."""
    agent = rig.Follower()
    agent.stage.cost.fixed_s, agent.stage.cost.row_s = 0.05, 1e-5
    agent.prefill = agent.arrive(0, lane=Lane.PREFILL)
    [step] = agent.take(do.RunStep)
    assert step.background
    return agent


PAUSED, FINISHED = (Done(0.01, [[]], paused=each, is_background=True) for each in (True, False))


def test_a_background_step_stays_with_its_stage_through_that_stages_decode_steps(agent):
    agent.arrive(1, lane=Lane.PREFILL)
    assert not agent.take(do.RunStep)
    for number in (1, 2):
        decode = agent.arrive(number)
        [step] = agent.take(do.RunStep)
        assert (step.buffers, step.stops, step.is_passed_on) == ([decode], (), True)
        agent.say(NearlyDone(number))
        assert agent.sent[-1] is decode
        agent.finish()
    assert not agent.take(do.RunStep)
    agent.say(FINISHED)
    assert agent.sent[-1] is agent.prefill


@pytest.mark.parametrize("answer", [PAUSED, NotStarted(True)], ids=["paused", "not started"])
def test_a_step_that_was_handed_back_goes_before_any_later_prefill(agent, answer):
    agent.arrive(1, lane=Lane.PREFILL)
    for said in (answer, NotStarted(True)):
        agent.say(said)
        [step] = agent.take(do.RunStep)
        assert (step.buffers, step.resumes) == ([agent.prefill], answer is PAUSED)


def hand_out_ahead(agent):
    later = [agent.arrive(number, lane=Lane.PREFILL) for number in (1, 2)]
    agent.say(NearlyDone(1, is_background=True))
    [step] = agent.take(do.RunStep)
    assert (step.buffers, step.follows) == (later[:1], agent.stage.background[0].background)
    return later


def test_the_next_prefill_step_is_handed_out_once_the_last_is_nearly_done(agent):
    later = hand_out_ahead(agent)
    agent.say(FINISHED)
    assert agent.sent[-1] is agent.prefill and not agent.take(do.RunStep)
    agent.say(FINISHED)
    assert agent.sent[-1] is later[0]


def test_two_steps_that_were_handed_back_keep_their_order(agent):
    later = hand_out_ahead(agent)
    agent.say(PAUSED)
    assert not agent.take(do.RunStep)
    for said, buffer in (NotStarted(True), agent.prefill), (FINISHED, later[0]):
        agent.say(said)
        [step] = agent.take(do.RunStep)
        assert (step.buffers, step.follows) == ([buffer], None)


@pytest.mark.parametrize("runs_ahead", [False, True])
def test_another_generations_decode_step_waits_for_the_background_step_to_leave(agent, runs_ahead):
    if runs_ahead:
        hand_out_ahead(agent)
    newer = RingId(8, 99, "east")
    agent.assign(RING, newer, sequence=2)
    agent.call("stage_said", newer, 1, Ready())
    agent.core._pipeline(newer).member.lease.until = math.inf
    flags, backgrounds = Flags(), [step.background for step in agent.stage.background]
    for background in backgrounds:
        background.stop, background.left = flags.new(), flags.new()
    agent.arrive(0, ring=newer, probe=True)
    [step] = agent.take(do.RunStep)
    assert step.for_stage(flags, 0).after == [each.left for each in backgrounds]
    assert [flags.peek(each.stop) for each in backgrounds] == [Outcome.SET] * (1 + runs_ahead)


@pytest.mark.parametrize("lost_first", [False, True])
def test_a_paused_step_ends_with_its_epoch(agent, lost_first):
    agent.arrive(1)
    events = [lambda: agent.say(PAUSED), lambda: agent.arrive(5)]
    for event in reversed(events) if lost_first else events:
        event()
    agent.finish()
    assert agent.prefill.released
    assert not any(step.resumes for step in agent.take(do.RunStep))


def test_a_stage_that_hangs_in_a_background_step_is_killed_and_frees_its_rows(agent):
    for _ in range(200):
        agent.renew()
        agent.tick()
        if agent.stage.overdue_s:
            break
    for _ in range(200):
        agent.tick()
    assert agent.take(do.KillStage)
    agent.call("stage_exited", RING, 1)
    assert agent.prefill.released


def test_decode_that_never_lets_up_does_not_starve_prefill(agent):
    agent.arrive(1)
    agent.say(PAUSED)
    for number in range(2, 10):
        agent.now += 0.1
        agent.arrive(number)
        agent.finish()
        if (step := agent.take(do.RunStep)[-1]).resumes:
            break
    assert (step.resumes, step.background) == (True, None)
    assert number > 5


def test_prefill_steps_that_have_caught_up_are_joined_up_to_the_heads_size(agent):
    for number in (1, 2, 3):
        batch = Batch(RING, EPOCH, Lane.PREFILL, number, 100, stage=1, step_rows=250)
        agent.call("batch_arrived", "h1", Buffer(batch, 10 + number))
    agent.say(FINISHED)
    [step] = agent.take(do.RunStep)
    assert [buffer.batch.number for buffer in step.buffers] == [1, 2]
