"""Usage is awaited and billed, however long its node was away."""

import os
import time
from pathlib import Path

import httpx
import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.usage import Closed
from ringserve.usage import spared
from tests.usage.bills import RING, ask, assert_billed
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part

BACK_WITH_LESS = "host h6 was stopped during the recovery, or lost power or its disk"


def write_off_a_machine(books):
    """Request 1 was running, 2 is known only to it, and 3 was resent elsewhere much later."""
    books.begin("g2")
    books.report("h6", part("solo", 0, (1, 1, 0, 8, NOW)))
    books.deliver(ended(1, "unknown", tokens=1))
    books.checkpoint(60)
    books.silent = {"g", "h6"}
    born = books.now
    for number, began in (1, NOW), (2, born), (3, born):
        books.report("h6", part("solo", 0, (number, number, 0, 10, began)))
        books.deliver(ended(number, "completed", began=began))
    books.checkpoint(60)
    books.accept_all()
    books.checkpoint(3480)
    books.report("h1", part("east", 3, (3, 4, 0, 10, books.now)))
    books.deliver(ended(3, "completed", began=books.now, born=born), node="g2")
    books.checkpoint(9 * 86_400)
    books.expire()
    assert books.head().expired > NOW + 3600 and books.size("spared") == 2


def test_a_log_that_comes_after_its_details_have_expired_is_billed_once(books):
    write_off_a_machine(books)
    period = {"by": "tenant", "until": books.now}
    exported = books.export(**period)
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(30, 9, 3)], "")
    assert books.export(**period) == exported
    books.expire()
    assert books.size("spared") == books.size("absences") == 0


@pytest.mark.parametrize("limit", ["its own", "the operator's"])
def test_details_are_not_set_aside_for_ever(monkeypatch, limit):
    write_off_a_machine(books := Books(InMemory()))
    if limit == "its own":
        monkeypatch.setattr(spared, "MAX_OVERDUE", 1)
    else:
        books.ledger.keep(1)
    books.pass_days(27)
    assert books.size("spared") == 0


def test_a_log_that_comes_36_days_after_its_gap_was_accepted_is_billed(books):
    books.begin("g2")
    books.silent = {"g", "h6"}
    books.send(1)
    books.deliver(ended(2, "completed", "other"), node="g2")
    books.checkpoint(60)
    books.accept_all()
    books.checkpoint(36 * 86_400)
    books.expire()
    books.silent.clear()
    books.checkpoint(1)
    assert books.bill() == [(10, 3, 1)]


def test_a_log_that_comes_a_year_late_is_billed_once_while_few_details_are_set_aside():
    write_off_a_machine(books := Books(InMemory()))
    books.pass_days(40)
    assert not unheard(books, books.now - 5), "a host is listed for 35 days at most"
    books.pass_days(325)
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(30, 9, 3)], "")


def drop_from_the_journal(books, node):
    """The loader does so once a written-off node is out of touch."""
    del books.journal[books.runs[node]]


def test_a_resend_through_a_gateway_that_was_written_off_leaves_no_gap():
    books = Books(InMemory())
    books.begin("g2")
    books.send(1)
    books.silent.add("g")
    books.checkpoint(1)
    books.accept_all()
    drop_from_the_journal(books, "g")
    books.checkpoint(LEASE_S - 10)
    books.send(2, NOW)
    books.deliver(ended(2, "cancelled", began=(born := books.now), tokens=1), node="g2")
    books.deliver(ended(2, "completed", began=born + 1, born=born))
    books.ledger.keep(1)
    for day in range(30):
        books.checkpoint(86_400)
        books.deliver(ended(10 + day, "completed", "other", books.now), node="g2")
        books.expire()
    assert books.size("spared") == 2, "only what its lease let it touch"
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 6, 2)], "")


@pytest.mark.parametrize("node", ["g", "h6"])
def test_details_stay_for_a_written_off_run_for_as_long_as_it_may_work(node):
    books = Books(InMemory())
    books.begin("g2")
    books.silent.add(node)
    books.checkpoint(1)
    books.accept_all()
    books.checkpoint(3 * LEASE_S)
    books.report("h1", part("east", 3, (1, 1, 0, 8, born := books.now)))
    books.deliver(ended(1, "cancelled", began=born, tokens=1), node="g2")
    books.send(2, born)
    books.checkpoint(9 * 86_400)
    books.expire()
    assert books.head().expired > born
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


@pytest.mark.parametrize("returns_with", ["its log", "a new process", "an empty disk"])
def test_a_node_that_was_absent_at_a_recovery_has_a_gap(returns_with):
    books = Books(InMemory())
    books.checkpoint(10)
    books.silent.add("h6")
    del books.journal[old := books.runs["h6"]]
    books.named = ("agent", "h6"), ("gateway", "g")
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    books.checkpoint(10)
    since = books.now
    books.send(1)
    books.checkpoint(10)
    assert books.gaps(since=since, until=books.now) == "host h6 did not report"
    if returns_with == "an empty disk":
        books._unsent.clear()
        books.restart("h6")
        assert BACK_WITH_LESS in books.gaps(since=since, until=books.now)
        return
    if returns_with == "a new process":
        books.begin("h6")
        books.report("h6", closed=(Closed(old, books.positions[old], whole=True),))
    books.silent.clear()
    books.checkpoint(10)
    assert (books.bill(since=since), books.gaps(since=since)) == ([(10, 3, 1)], "")


@pytest.mark.parametrize("has_its_disk", [True, False])
def test_a_run_in_a_backup_does_not_vouch_for_an_absent_node_s_new_disk(has_its_disk):
    books = Books(InMemory())
    books.checkpoint(10)
    books.report("h6", closed=(Closed(books.runs["h6"], 0, whole=True),))
    books.silent.add("h6")
    del books.journal[books.runs["h6"]]
    books.checkpoint(10)
    books.named = (("agent", "h6"),)
    books.lose_ledger(books.backup())
    books.checkpoint(10)
    books.accept_loss()
    if not has_its_disk:
        del books._logs["h6"], books._unsent["h6"]
    books.restart("h6")
    books.checkpoint(10)
    assert BACK_WITH_LESS in books.gaps()


@pytest.mark.parametrize("event", ["a recovery", "a new leader"])
def test_a_log_that_was_written_off_is_billed_long_after(books, event):
    books.begin("g2")
    books.checkpoint(10)
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(600)
    if event == "a recovery":
        del books.journal[books.runs["g"]], books.journal[books.runs["h6"]]
        books.named = ("agent", "h6"), ("gateway", "g")
        books.lose_ledger()
    books.deliver(ended(2, "completed", "other", books.now), node="g2")
    books.checkpoint(10)
    books.accept_all()
    if event == "a new leader":
        books.backup()
        books.change_leader()
    books.checkpoint(8 * 86_400)
    books.expire()
    assert books.head().expired > NOW + 600
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def test_a_gateway_that_is_away_during_a_recovery_is_awaited(cluster):
    def causes():
        return [g["cause"] for g in cluster.json("usage")["gap_details"] if not g["accepted"]]

    cluster.up(cluster.plan(RING), "--gateways", 2)
    backup = cluster.backup()
    got = ask(cluster, 3)
    cluster.kill("gw1")
    cluster.lose_log(backup)
    cluster.recover()
    assert "gateway gw1 did not report" in causes()
    cluster.restart("gw1")
    wait_for(lambda: len(causes()) == 1, "only the loss of the store to be left")
    assert_billed(cluster, got, complete=False)


def test_a_neighbour_leaves_a_crashed_gateway_s_counts_however_old_they_are(cluster):
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 1}))
    body = {"model": "m", "prompt": "Hi", "max_tokens": 5000, "ignore_eos": True, "stream": True}
    url = f"{cluster.gateways[0]}/v1/completions"
    with httpx.stream("POST", url, json=body, timeout=120, trust_env=False) as reply:
        events = (line for line in reply.iter_lines() if line.startswith("data:"))
        for _ in range(20):
            next(events)
        maps = cluster.node("gw1").process.memory_maps()
        (counts,) = (Path(each.path) for each in maps if "ringserve-streams" in each.path)
        cluster.kill("gw1")
    os.utime(counts, (time.time() - 2 * 86_400,) * 2)
    cluster.restart("h3")
    wait_for(lambda: len(cluster.json("usage")["gaps"]) == 1, "h3 to report")
    assert counts.exists(), "h3 deleted it, or a node of an earlier release on this machine did"
    cluster.restart("gw1")
    wait_for(lambda: cluster.json("usage")["complete"], "the gap to close")
    assert cluster.json("usage", "--by", "tenant")["tenants"][0]["completion_tokens"] >= 20


def test_what_a_node_serves_after_it_was_written_off_is_billed_however_late():
    books = Books(InMemory())
    books.silent = {"g", "h6"}
    books.begin("g2")
    books.checkpoint(60)
    books.accept_all()
    books.checkpoint(3600)
    books.send(1)
    books.deliver(ended(2, "completed", "other", began=books.now), node="g2")
    books.checkpoint(9 * 86_400)
    books.expire()
    books.silent.clear()
    books.checkpoint(1)
    assert books.bill() == [(10, 3, 1)]


def unheard(books, since):
    """The nodes that a complete period up to now lists."""
    gaps = books.export("tenant", since=since, until=books.now)[1]
    assert all(gap.accepted for gap in gaps)
    return {gap.cause.split()[1] for gap in gaps}


def write_off_a_cut(books):
    books.silent = {"g", "h6"}
    books.checkpoint(10)
    books.accept_all()
    books.checkpoint(10)
    return books.now


def test_a_period_in_which_a_written_off_gateway_served_lists_a_gap(books):
    since = write_off_a_cut(books)
    books.send(1)
    books.checkpoint(10)
    period = {"since": since, "until": books.now}
    lines, gaps = books.export("tenant", **period)
    assert not lines and unheard(books, since) == {"g", "h6"}
    books.checkpoint(10)
    assert unheard(books, books.now - 5) == {"g", "h6"} and books.size("losses") == 4
    books.silent.clear()
    books.checkpoint(10)
    assert not unheard(books, books.now - 5) and books.bill(since=since) == [(10, 3, 1)]
    books.change_leader()
    books.judges_anew = True
    assert books.export("tenant", **period) == (lines, gaps)


def test_a_written_off_node_is_listed_only_while_it_could_work(books):
    write_off_a_cut(books)
    del books.journal[books.runs["g"]]
    books.checkpoint(LEASE_S - 60)
    assert unheard(books, books.now - 5) == {"g", "h6"}
    books.checkpoint(3600)
    assert unheard(books, books.now - 5) == {"h6"}
    books.leave("h6")
    books.checkpoint(LEASE_S + 10)
    assert not unheard(books, books.now - 5)


def test_a_host_that_left_its_rings_unheard_is_listed_from_then(books):
    """It may be cut off with a gateway that an operator has made the loader forget."""
    books.silent = {"h6"}
    books.checkpoint(10)
    books.leave("h6")
    books.checkpoint(10)
    books.accept_all()
    assert unheard(books, books.now - 5) == {"h6"}
