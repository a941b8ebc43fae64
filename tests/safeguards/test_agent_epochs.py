"""An agent's view of the epoch, alone: in a cluster the stage's check of positions hides it."""

import random

import numpy as np
import pytest

from ringserve.head import survey
from ringserve.host.agent import instructions as do
from ringserve.host.stage.messages import NearlyDone, NotStarted
from ringserve.protocol.ring import Alarm
from ringserve.rows import STAMP
from tests.safeguards.rig import EPOCH, LAPSE_S, RING, Follower

LOSSES = {
    "stage": lambda agent: agent.call("stage_exited", RING, 1),
    "link": lambda agent: agent.call("row_link_changed", "h1", False, False),
    "replaced-link": lambda agent: agent.call("row_link_changed", "h1", False, True),
    "link-to-head": lambda agent: agent.call("peer_changed", "h1", False),
    "skipped-batch": lambda agent: agent.arrive(2),
    "repeated-batch": lambda agent: agent.arrive(0),
}


@pytest.fixture
def agent():
    return Follower()


@pytest.mark.parametrize("loss", LOSSES)
def test_a_loss_closes_the_epoch(loss):
    agent = Follower("h1 h2")
    before = agent.heartbeat()
    LOSSES[loss](agent)
    assert agent.take(Alarm)[:1] == [Alarm(RING, EPOCH)]
    after = agent.heartbeat()
    assert after.flight_fingerprint != before.flight_fingerprint
    agent.arrive(0)
    agent.arrive(1)
    assert not agent.take(do.RunStep)


def test_a_heartbeat_says_when_a_stage_or_link_is_down_and_names_the_epoch(agent):
    heartbeat = agent.heartbeat()
    assert (heartbeat.ready, heartbeat.highest_epoch) == (True, EPOCH)
    LOSSES["link"](agent)
    assert not agent.heartbeat().ready


def test_waiting_batches_go_with_their_epoch(agent):
    agent.now += LAPSE_S
    agent.arrive(1)
    LOSSES["replaced-link"](agent)
    agent.renew()
    assert not agent.take(do.RunStep)


def test_waiting_batches_go_when_a_new_epoch_opens(agent):
    agent.now += LAPSE_S
    agent.arrive(1)
    agent.arrive(0, epoch=EPOCH + 1, probe=True)
    agent.renew()
    assert [step.buffers[0].batch.epoch for step in agent.take(do.RunStep)] == [EPOCH + 1]


def test_a_step_that_ends_in_a_closed_epoch_goes_no_further(agent):
    agent.arrive(1)
    LOSSES["replaced-link"](agent)
    agent.finish()
    assert not agent.sent


def test_a_step_that_is_handed_back_in_a_closed_epoch_never_runs(agent):
    agent.arrive(1)
    agent.take(do.RunStep)
    LOSSES["replaced-link"](agent)
    agent.say(NotStarted())
    assert not agent.take(do.RunStep)


@pytest.mark.parametrize("epoch", [EPOCH - 1, EPOCH + 1])
def test_a_batch_of_another_epoch_neither_runs_nor_disturbs_this_one(agent, epoch):
    agent.arrive(1, epoch=epoch)
    agent.arrive(0, epoch=epoch)
    assert not agent.take(do.RunStep)
    agent.arrive(1)
    assert agent.take(do.RunStep)


def test_a_late_probe_reopens_no_epoch(agent):
    LOSSES["replaced-link"](agent)
    agent.arrive(0, probe=True)
    assert not agent.take(do.RunStep)


def test_a_batch_for_a_restarting_stage_does_not_wait_for_it(agent):
    LOSSES["stage"](agent)
    agent.arrive(0, epoch=EPOCH + 1, probe=True)
    assert Alarm(RING, EPOCH + 1) in agent.take(Alarm)


def test_a_restarted_agent_changes_the_heartbeats_fingerprint():
    first, same, other = (Follower(incarnation=n).heartbeat() for n in (11, 11, 12))
    assert first.flight_fingerprint == same.flight_fingerprint != other.flight_fingerprint


def test_a_survey_keeps_only_the_blocks_that_this_stage_has_under_the_same_stamp(agent):
    stamps = np.frombuffer(random.Random(1).randbytes(4 * STAMP.itemsize), STAMP)
    agent.seals.records["stamp"][:3] = stamps[[0, 2, 2]].view(agent.seals.records["stamp"].dtype)
    agent.seals.used = 3
    found = survey.agreed(agent.heartbeat(survey=survey.begin(stamps)).survey, stamps)
    assert [block for block, stamp in enumerate(found) if stamp == stamps[block]] == [0, 2]
    LOSSES["stage"](agent)
    assert agent.heartbeat(survey=survey.begin(stamps)).survey == b""


def test_a_link_that_comes_back_tells_the_head_at_once(agent):
    LOSSES["link"](agent)
    agent.take(Alarm)
    agent.call("row_link_changed", "h1", False, True)
    assert agent.take(Alarm) == [Alarm(RING, EPOCH)]


def test_a_batch_that_is_passed_on_early_keeps_its_flag_and_buffer_until_the_stage_is_done(agent):
    buffer = agent.arrive(1)
    agent.say(NearlyDone(9))
    assert (agent.sent, buffer.flag) == ([buffer], 9)
    agent.core.rings[RING].buffers.release(buffer)
    agent.tick()
    assert not agent.take(do.Free)
    agent.finish()
    assert agent.take(do.Free) == [do.Free(RING, buffer)]


def test_a_stage_that_ends_after_its_notice_voids_its_flag(agent):
    buffer = agent.arrive(1)
    agent.say(NearlyDone(9))
    LOSSES["stage"](agent)
    assert agent.take(do.VoidFlag) == [do.VoidFlag(9)]
    assert buffer.flag == 9, "without its flag, a link would send the rows as if they were whole"
    agent.core.rings[RING].buffers.release(buffer)
    agent.tick()
    assert agent.take(do.Free) == [do.Free(RING, buffer)]


def test_rows_that_never_come_close_the_epoch_and_free_their_buffer(agent):
    buffer = agent.arrive(1, flag=4)
    assert [step.after for step in agent.take(do.RunStep)] == [[4]]
    agent.say(NotStarted())
    assert not agent.take(do.RunStep)
    agent.call("rows_lost", buffer, 4)
    assert agent.take(Alarm) == [Alarm(RING, EPOCH)]
    assert agent.take(do.Free) == [do.Free(RING, buffer)]
