"""A ring that ends on its head's host, so that results go by way of the next one."""

import pytest
from msgspec.structs import replace

from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.stage.messages import Done, Ready
from ringserve.protocol.ring import Returned
from ringserve.protocol.sessions import Tokens
from tests.safeguards.rig import EPOCH, GATEWAY, RING, Agent, Follower, Leader

HOSTS = "h1 h2 h1"
TOKEN = 9, b"x", False


class Ends(Leader):
    """Host h1, with the first and the last stage."""

    def __init__(self):
        Agent.__init__(self, "h1", HOSTS)
        self.head, self.away = self.member.head, []
        self.call("stage_said", RING, 2, Ready())
        self.call("gateway_joined", GATEWAY)
        self.recover()

    def hear(self, message):
        self.call("from_peer", "h2", message)

    def end(self):
        """Run the oldest batch that is away through the last stage."""
        batch = replace(self.away.pop(0).buffer.batch, stage=2)
        self.call("batch_arrived", "h2", Buffer(batch, 0))
        assert self.take(do.RunStep)
        self.call("stage_said", RING, 2, Done(0.001 + batch.rows * 1e-5, [[TOKEN]]))

    def give_back(self):
        self.end()
        for returned in self.take(Returned):
            self.hear(replace(returned, tables=()))


def ended():
    agent = Ends()
    agent.open(1, range(5), max_tokens=2)
    table = agent.run_stage().tobytes()
    agent.end()
    return agent, table


def test_no_token_leaves_until_the_second_recorder_has_had_its_rows():
    agent, table = ended()
    assert not agent.take(Tokens)
    (returned,) = agent.take(Returned)
    assert returned.tables == (table,)
    agent.hear(replace(returned, tables=()))
    assert agent.take(Tokens)


@pytest.mark.parametrize("event", [("peer_changed", "h2", False), ("peer_left", "h2")], ids=str)
def test_a_broken_link_with_the_second_recorder_closes_the_epoch(event):
    agent, _ = ended()
    agent.call(*event)
    assert [log.text.split(":")[0] for log in agent.take(do.Log)] == ["closed the epoch"]


def test_the_second_recorder_records_before_it_passes_results_on():
    agent = Follower(HOSTS)
    agent.hear(Returned(RING, EPOCH, [], (b"table",)))
    assert agent.out == [
        do.RecordReturned(RING, agent.member.ring, (b"table",)),
        do.ToPeer("h1", Returned(RING, EPOCH, [])),
    ]


def test_the_second_recorder_ignores_another_epochs_results():
    agent = Follower(HOSTS)
    agent.hear(Returned(RING, EPOCH - 1, [], (b"table",)))
    assert not agent.out
