"""What a host says of a neighbour that sends it rows."""

from itertools import count

import pytest

from ringserve.host.agent.instructions import ToLoader, WakeAt
from ringserve.host.health.watch import Watch
from ringserve.protocol.health import Intake, Pulse
from tests.safeguards.rig import Follower

TICK_S = 0.25
_records = map(Intake, count(1))


@pytest.fixture
def watch():
    watch = Watch(TICK_S)
    watch.expect({"h1"}, {"h1"})
    assert after(watch, 1) == "awaited"
    watch.pulsed("h1", Pulse(TICK_S), next(_records))
    assert after(watch, 1) == "heard"
    return watch


def after(watch, ticks, tick_s=TICK_S):
    for _ in range(ticks):
        watch.tick(tick_s, True, {})
    return watch.report({})[0].state


def test_a_neighbour_is_unheard_after_two_ticks_and_heard_again_at_once(watch):
    assert [after(watch, 1), after(watch, 1)] == ["heard", "unheard"]
    watch.pulsed("h1", Pulse(TICK_S), next(_records))
    assert watch.has_news and after(watch, 0) == "heard"


def test_the_hosts_own_pauses_count_against_nobody(watch):
    assert after(watch, 5, 2 * TICK_S) == "heard"


def test_a_neighbour_that_closes_its_link_has_time_but_only_once(watch):
    watch.closed("h1")
    assert after(watch, 12) == "awaited"
    watch.closed("h1")
    assert after(watch, 3) == "unheard"
    watch.closed("h1")
    assert after(watch, 1) == "unheard"


def test_pulses_without_rows_have_the_link_made_afresh_now_and_then(watch):
    stuck = next(_records)
    drops = []
    for tick in range(24):
        drops += [tick] * watch.pulsed("h1", Pulse(TICK_S), stuck)
        state = after(watch, 1)
    assert (drops, state, watch.rows_are_stuck("h1")) == ([6, 18], "unheard", True)


def test_an_idle_host_sends_a_pulse_a_second(watch):
    pulses = []
    for _ in range(40):
        watch.pulsed("h1", Pulse(TICK_S), next(_records))
        pulses.append(watch.tick(TICK_S, False, {}))
    assert [each.next_s for each in pulses[-16:] if each] == [1] * 4


def test_a_host_that_gets_pulses_but_no_rows_withholds_heartbeats_until_rows_come():
    agent = Follower()
    for _ in range(8):
        agent.call("pulsed", "h1", Pulse(TICK_S), Intake(1))
        agent.tick()
    assert not agent.heartbeat()
    agent.call("pulsed", "h1", Pulse(TICK_S), Intake(2))
    assert agent.heartbeat()


@pytest.mark.parametrize(("late_s", "state"), [(0, "unheard"), (0.1, "heard")])
def test_a_silent_neighbour_is_reported_between_ticks_unless_this_host_woke_late(late_s, state):
    agent = Follower()
    agent.tick()
    agent.now += 0.1
    agent.call("pulsed", "h1", Pulse(TICK_S), Intake(1))
    pulsed_at, agent.now = agent.now, agent.now - 0.1
    agent.tick()
    assert not agent.take(WakeAt), "a neighbour that is on time costs no timer"
    agent.tick()
    [wake] = agent.take(WakeAt)
    assert wake.time == pytest.approx(pulsed_at + 2 * TICK_S, abs=0.01)
    agent.now = wake.time + late_s
    agent.call("wake")
    assert agent.take(ToLoader)[-1].status.neighbours[0].state == state
