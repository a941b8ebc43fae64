"""A disk whose runs had all ended before a recovery may be an old copy."""

import pytest

from ringserve.proof.local import alive, wait_for
from ringserve.protocol.usage import Closed
from tests.usage.bills import RING, ask
from tests.usage.books import Books, InMemory


@pytest.mark.parametrize("starts_alone", [False, True])
def test_an_absent_node_keeps_its_gap_if_it_returns_on_an_old_disk(starts_alone):
    """The copy is from between two runs, and only the lost journal knew of the second."""
    books = Books(InMemory())
    books.checkpoint(10)
    books.report("h6", closed=(Closed(books.runs["h6"], 0, whole=True),))
    books.silent.add("h6")
    del books.journal[books.runs["h6"]]
    books.checkpoint(10)
    backup, old_disk = books.backup(), books._logs["h6"][:]
    books.begin("h6")
    del books.journal[books.runs["h6"]]
    books.named = (("agent", "h6"),)
    books.lose_ledger(backup)
    books.checkpoint(10)
    books.accept_loss()
    books.send(1)
    books.checkpoint(10)
    assert "h6" in books.gaps()
    books._logs["h6"], books._unsent["h6"] = old_disk, old_disk[:]
    if starts_alone:  # No journal hears of this run.
        books.runs["h6"] += 1
        books.report("h6", through=books.now)
        books.report("h6", closed=(Closed(books.runs["h6"], 0, whole=True),))
    books.restart("h6")
    books.checkpoint(10)
    assert "h6" in books.gaps()
    assert all(gap.until < books.now - 1 for gap in books.ask()[1].gaps)
    books.accept_all()
    assert not books.gaps()


def test_a_gateway_that_returns_on_a_copy_from_between_two_runs_has_a_gap(cluster):
    def causes():
        return " ".join(gap["cause"] for gap in cluster.json("usage")["gap_details"])

    cluster.up(cluster.plan(RING), "--gateways", 2)
    backup = cluster.backup()
    ask(cluster, 1)
    assert cluster.json("usage")["complete"]
    stopped = cluster.node("gw1").process
    stopped.terminate()
    wait_for(lambda: not alive(stopped), "gw1 to stop")
    cluster.kill("gw1")
    old_disk = cluster.copy_disk("gw1")
    cluster.restart("gw1")
    wait_for(lambda: len(list(cluster.node("gw1").state_dir.glob("usage/log/*/"))) > 1, "a run")
    cluster.wipe("gw1", old_disk)
    cluster.lose_log(backup)
    cluster.recover()
    assert "gw1 did not report" in causes()
    cluster.restart("gw1")
    wait_for(lambda: "gw1 was stopped during the recovery" in causes(), "its gap")
