"""An agent's view of the epoch, alone: in a cluster the stage's check of positions hides it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from ringserve.agent import instructions as do
from ringserve.agent.routes import Routes
from ringserve.protocol.ring import Alarm, Batch, Lane, Route
from ringserve.stage.messages import NotStarted, Ready
from tests.safeguards.rig import EPOCH, LAPSE_S, RING, Follower

ROUTE = Route(RING, 1, Lane.EXPRESS)
LOSSES = {
    "stage": lambda agent: agent.call("stage_exited", RING, 1),
    "link": lambda agent: agent.call("route_changed", ROUTE, False),
    "replaced-link": lambda agent: agent.call("route_changed", ROUTE, True),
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
    before = agent.lap()
    LOSSES[loss](agent)
    agent.say(Ready())
    assert agent.take(Alarm) == [Alarm(RING, EPOCH)]
    assert agent.lap().fingerprint != before.fingerprint
    agent.arrive(1)
    assert not agent.take(do.RunTurn)


def test_a_lap_says_when_a_stage_or_link_is_down_and_names_the_epoch(agent):
    lap = agent.lap()
    assert (lap.ready, lap.highest_epoch) == (True, EPOCH)
    LOSSES["link"](agent)
    assert not agent.lap().ready


def test_waiting_batches_go_with_their_epoch(agent):
    agent.now += LAPSE_S
    agent.arrive(1)
    LOSSES["replaced-link"](agent)
    agent.renew()
    assert not agent.take(do.RunTurn)


def test_waiting_batches_go_when_a_new_epoch_opens(agent):
    agent.now += LAPSE_S
    agent.arrive(1)
    agent.arrive(0, epoch=EPOCH + 1, probe=True)
    agent.renew()
    assert [turn.batches[0].epoch for turn in agent.take(do.RunTurn)] == [EPOCH + 1]


def test_a_turn_that_ends_in_a_closed_epoch_goes_no_further(agent):
    agent.arrive(1)
    LOSSES["replaced-link"](agent)
    agent.finish()
    assert not agent.take(do.Forward)


def test_a_turn_that_is_handed_back_in_a_closed_epoch_never_runs(agent):
    agent.arrive(1)
    agent.take(do.RunTurn)
    LOSSES["replaced-link"](agent)
    agent.say(NotStarted())
    assert not agent.take(do.RunTurn)


@pytest.mark.parametrize("epoch", [EPOCH - 1, EPOCH + 1])
def test_a_batch_of_another_epoch_neither_runs_nor_disturbs_this_one(agent, epoch):
    agent.arrive(1, epoch=epoch)
    agent.arrive(0, epoch=epoch)
    assert not agent.take(do.RunTurn)
    agent.arrive(1)
    assert agent.take(do.RunTurn)


def test_a_late_probe_reopens_no_epoch(agent):
    LOSSES["replaced-link"](agent)
    agent.arrive(0, probe=True)
    assert not agent.take(do.RunTurn)


def test_a_batch_for_a_restarting_stage_does_not_wait_for_it(agent):
    LOSSES["stage"](agent)
    agent.arrive(0, epoch=EPOCH + 1, probe=True)
    assert Alarm(RING, EPOCH + 1) in agent.take(Alarm)


def test_a_replaced_link_delivers_nothing_more():
    async def deliver():
        member = Follower("h1 h2").member
        core = Mock(**{"refuse_route.return_value": None})
        routes = Routes(SimpleNamespace(name="h2"), core, lambda: None, None)
        routes.open(member.load, member.ring)
        links = Mock(), Mock()
        for link in links:
            leg = await asyncio.to_thread(
                routes.accept, link, "h1", Mock(route=ROUTE, renews=False)
            )
        for number, link in enumerate(links):
            batch = Batch(RING, EPOCH, ROUTE.lane, number, 1, buffer=leg.take(1))
            routes.arrived(link, ROUTE, leg, batch)
        await asyncio.sleep(0)
        routes.close(RING)
        return [call.args[1].number for call in core.batch_arrived.call_args_list]

    assert asyncio.run(deliver()) == [1]


@pytest.mark.parametrize("goodbye", [True, False])
def test_a_renewed_link_takes_over_only_after_a_goodbye(goodbye):
    async def renew():
        member = Follower("h1 h2").member
        core = Mock(**{"refuse_route.return_value": None})
        routes = Routes(SimpleNamespace(name="h2"), core, lambda: None, None)
        routes.open(member.load, member.ring)
        old, new = Mock(), Mock()
        for link in old, new:
            offer = Mock(route=ROUTE, renews=link is new)
            leg = await asyncio.to_thread(routes.accept, link, "h1", offer)
        routes.receiver_ended(old, goodbye)
        routes.arrived(new, ROUTE, leg, Batch(RING, EPOCH, ROUTE.lane, 1, 1, buffer=leg.take(1)))
        await asyncio.sleep(0)
        routes.close(RING)
        return [call.args[1] for call in core.route_changed.mock_calls], core.batch_arrived.called

    assert asyncio.run(renew()) == (([True], True) if goodbye else ([True, False], False))


def test_a_restarted_agent_changes_the_laps_fingerprint(agent):
    assert agent.lap().fingerprint == Follower().lap().fingerprint
    assert agent.lap().fingerprint != Follower(incarnation=12).lap().fingerprint
