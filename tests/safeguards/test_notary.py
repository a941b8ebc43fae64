"""A ring that ends on its head's host, so that results go by way of the next one."""

import pytest
from msgspec.structs import replace

from ringserve.agent import instructions as do
from ringserve.protocol.ring import Lap, Returned, Route
from ringserve.protocol.sessions import Ended, Tokens
from ringserve.stage.messages import Done, Ready
from tests.safeguards.rig import EPOCH, GATEWAY, RING, Agent, Follower, Leader

HOSTS = "h1 h2 h1"
TOKEN = 9, b"x", False


class Ends(Leader):
    """Host h1, with the first and the last stage. `notary` is whether h2 offers to be one."""

    def __init__(self, notary):
        Agent.__init__(self, "h1", HOSTS)
        self.head, self.away, self.notary = self.member.head, [], notary
        self.call("stage_said", RING, 2, Ready())
        self.call("peer_changed", "h2", True)
        self.call("gateway_joined", GATEWAY)
        self.recover()

    def hear(self, message):
        self.call("from_peer", "h2", message)

    def lap(self):
        super().lap(relayed=self.notary)

    def end(self):
        """Run the oldest batch that is away through the last stage."""
        batch = replace(self.away.pop(0).batch, stage=2)
        self.call("batch_arrived", Route(RING, 2, batch.lane), batch)
        assert self.take(do.RunTurn)
        self.call("stage_said", RING, 2, Done(0.001 + batch.rows * 1e-5, [[TOKEN]]))

    def give_back(self):
        self.end()
        for returned in self.take(Returned):
            self.hear(replace(returned, tables=()))


def ended(*, notary=True):
    agent = Ends(notary)
    agent.open(1, range(5), max_tokens=2)
    table = agent.run_stage().tobytes()
    agent.end()
    return agent, table


def test_no_token_leaves_until_the_notary_has_had_its_rows():
    agent, table = ended()
    assert not agent.take(Tokens)
    (returned,) = agent.take(Returned)
    assert returned.tables == (table,)
    agent.hear(replace(returned, tables=()))
    assert agent.take(Tokens)


def test_a_ring_serves_while_its_notary_runs_an_older_release():
    agent, _ = ended(notary=False)
    assert agent.take(Tokens)
    assert not agent.take(Returned)


@pytest.mark.parametrize("event", [("peer_changed", "h2", False), ("peer_left", "h2")], ids=str)
def test_a_broken_link_with_the_notary_ends_the_sessions(event):
    agent, _ = ended()
    agent.call(*event)
    assert agent.take(Ended) == [Ended(RING, 1, "lost")]


def test_the_notary_records_before_it_passes_results_on():
    agent = Follower(HOSTS)
    agent.hear(Returned(RING, EPOCH, [], (b"table",)))
    assert agent.out == [
        do.RecordReturned(RING, (b"table",)),
        do.ToPeer("h1", Returned(RING, EPOCH, [])),
    ]


def test_the_notary_ignores_another_epochs_results():
    agent = Follower(HOSTS)
    agent.hear(Returned(RING, EPOCH - 1, [], (b"table",)))
    assert not agent.out


@pytest.mark.parametrize(
    ("hosts", "offers"), [(HOSTS, True), ("h1 h2 h3", False), ("h1 h3 h2 h1", False)]
)
def test_only_the_second_host_of_such_a_ring_offers(hosts, offers):
    agent = Agent("h2", hosts)
    agent.hear(Lap(RING, (1, 1), None))
    assert [lap.relayed for lap in agent.take(Lap)] == [offers]
