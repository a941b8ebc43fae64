"""How an agent earns its lease, and what it does without one."""

import time

from msgspec.structs import replace

from ringserve.host.agent import instructions as do
from ringserve.host.agent.core import TICK_S
from ringserve.host.stage.messages import Held, NearlyDone, NotStarted
from ringserve.protocol.ring import Ask, Heartbeat
from ringserve.protocol.sessions import Confirm, RingReport
from ringserve.system import clock
from tests.safeguards.rig import GATEWAY, INCARNATION, LAPSE_S, LIMITS, RING, Follower, Leader


def test_a_woken_agent_starts_no_batch_until_a_later_heartbeat_proves_a_new_one():
    agent = Follower()
    before = agent.heartbeat()
    agent.now += LAPSE_S
    agent.arrive(1)
    waited = agent.heartbeat(after=before.id)
    assert not agent.take(do.RunStep)
    agent.heartbeat(after=waited.id)
    assert agent.take(do.RunStep)


def test_the_stages_get_the_agents_own_lease():
    agent = Follower()
    agent.now += LAPSE_S
    agent.renew()
    assert agent.take(do.SetLease)[-1].until == agent.now + agent.member.lease_s


def test_an_old_heartbeat_is_not_forwarded():
    agent = Follower()
    agent.hear(Heartbeat(RING, (1, 1), None))
    assert not agent.take(Heartbeat)


def test_an_agent_with_no_lease_asks_its_neighbour_whether_the_ring_is_retired():
    agent = Follower()
    agent.now += LAPSE_S
    agent.tick()
    assert agent.take(Ask) == [Ask(RING)]


def test_a_hung_stage_withholds_heartbeats_and_is_killed_in_the_end():
    agent = Follower()
    agent.arrive(1)
    while not agent.stage.overdue_s:
        agent.tick()
    assert agent.heartbeat() is None
    for _ in range(round(LIMITS.hung_s / TICK_S) + 1):
        agent.tick()
    assert agent.take(do.KillStage) == [do.KillStage(RING, 1)]


def test_a_stage_that_holds_its_output_lets_heartbeats_pass_again():
    agent = Follower()
    agent.arrive(1)
    while not agent.stage.overdue_s:
        agent.tick()
    agent.say(Held())
    assert agent.heartbeat() is not None


def test_a_pause_of_the_whole_host_kills_no_stage():
    agent = Follower()
    agent.arrive(1)
    agent.tick()
    agent.now += 100 * LIMITS.hung_s
    agent.tick()
    assert not agent.take(do.KillStage)


def test_a_step_that_was_handed_back_runs_with_the_next_lease():
    agent = Follower()
    agent.arrive(1)
    agent.take(do.RunStep)
    agent.now += LAPSE_S
    agent.say(NotStarted())
    assert not agent.take(do.RunStep)
    agent.renew()
    assert [step.buffers[0].batch.number for step in agent.take(do.RunStep)] == [1]


def test_a_head_that_nobody_confirms_sends_no_heartbeat():
    agent = Leader()
    agent.now += LAPSE_S
    agent.tick()
    assert not agent.take(Heartbeat)
    agent.call("from_gateway", GATEWAY, Confirm(RING, agent.now))
    assert agent.take(Heartbeat)


def test_a_confirmation_counts_from_its_question():
    agent = Leader()
    asked_at = agent.now
    agent.now += LAPSE_S
    agent.call("from_gateway", GATEWAY, Confirm(RING, asked_at))
    assert not agent.take(Heartbeat)


def test_a_confirmation_from_another_clock_lasts_no_longer_than_a_lease():
    agent = Leader()
    agent.call("from_gateway", GATEWAY, Confirm(RING, agent.now + 1e6))
    agent.now += LAPSE_S
    agent.take(Heartbeat)
    agent.tick()
    assert not agent.take(Heartbeat)


def test_a_head_vouches_only_for_heartbeats_that_have_come_back():
    agent = Leader()
    returned = agent.send_heartbeat()
    agent.hear(returned)
    agent.send_heartbeat()
    assert agent.send_heartbeat().after == returned.id


def test_a_head_does_not_vouch_for_a_heartbeat_of_an_earlier_incarnation():
    agent = Leader()
    foreign = replace(agent.send_heartbeat(), id=(INCARNATION + 1, 1000))
    agent.hear(foreign)
    assert agent.send_heartbeat().after != foreign.id


def test_a_head_with_no_lease_tells_its_gateways():
    agent = Leader()
    agent.now += LAPSE_S
    agent.tick()
    assert [report.healthy for report in agent.take(RingReport)] == [False]


def test_a_lease_runs_from_the_heartbeats_own_stamp():
    agent = Follower()
    proven, stamped_at = agent.heartbeat(), agent.now
    agent.now += 1
    agent.heartbeat(after=proven.id)
    assert agent.member.lease.until == stamped_at + agent.member.lease_s


def test_the_clock_runs_on_through_a_suspend(monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", lambda which: which)
    assert clock.now() == time.CLOCK_BOOTTIME


def test_a_stage_that_hangs_after_its_notice_gets_no_further_step():
    agent = Follower()
    agent.arrive(1)
    agent.say(NearlyDone(9))
    agent.take(do.RunStep)
    while agent.heartbeat(after=None):
        agent.renew()
        agent.tick()
    agent.arrive(2)
    assert not agent.take(do.RunStep)
    assert agent.heartbeat() is None
