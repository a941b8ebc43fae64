"""An export stays as it was, and a log that missed it is in the next bill."""

import json
import time

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Closed
from ringserve.usage.search import UNSURE
from tests.usage.bills import RING, ask, serves
from tests.usage.books import Books
from tests.usage.model import part


@pytest.fixture(params=["a new leader", "a backup since the export"])
def rebuild(request):
    def from_the_log(books):
        if request.param == "a new leader":
            books.change_leader()
        else:
            books.lose_ledger(books.backup())
        books.silent.clear()
        books.checkpoint(10)
        books.accept_all()

    return from_the_log


@pytest.mark.parametrize("is_late", [True, False])
def test_what_a_killed_run_left_keeps_its_side_of_an_export(rebuild, is_late):
    def log_what_was_left():
        books.begin("h6")
        books.silent.clear()
        books.report("h6", part("solo", 0, (1, 1, 0, 10, began)), left_by=old)
        books.report("h6", through=books.now, closed=(Closed(old, books.positions[old], False),))

    books = Books(InMemory())
    books.checkpoint(10)
    old, began = books.runs["h6"], books.now
    books.silent = {"h6"}
    books.checkpoint(60)
    if not is_late:
        log_what_was_left()
    books.checkpoint(60)
    books.accept_all()
    rows = books.rows(until=(end := books.now))
    if is_late:
        log_what_was_left()
    rebuild(books)
    assert books.rows(until=end) == rows == 10 - books.rows(since=end) == (0 if is_late else 10)


def test_a_late_log_of_a_run_that_no_loader_had_met_is_in_the_next_bill(rebuild):
    books = Books(InMemory())
    books.answer(1)
    books.checkpoint(10)
    books.silent = {"g", "h1"}
    for node in books.silent:
        books.runs[node] += 100
    books.answer(2)
    for _ in range(2):
        books.checkpoint(600)
        books.accept_all()
        assert books.bill(until=(end := books.now)) == [(10, 3, 1)]
    rebuild(books)
    assert books.bill(until=end) == books.bill(since=end) == [(10, 3, 1)]


def test_a_node_that_serves_beside_its_written_off_run_is_billed_once(rebuild):
    books = Books(InMemory())
    books.checkpoint(10)
    books.restart("g")
    for number in range(1, 6):
        books.answer(number)
        books.checkpoint(600)
        books.accept_all()
        assert books.bill(until=(end := books.now)) == [(10 * number, 3 * number, number)]
    rebuild(books)
    assert (books.bill(until=end), books.bill(since=end)) == ([(50, 15, 5)], [])


def test_an_export_is_repeated_after_510_orderly_restarts_and_a_lost_ledger():
    books = Books(InMemory())
    for _ in range(510):
        books.now += 1
        books.restart("g", closing=True)
    books.checkpoint(1)
    since = books.now
    books.answer(1)
    books.checkpoint(10)
    period = {"since": since, "until": books.now}
    lines, gaps = books.export("tenant", **period)
    assert lines and not gaps and len(books.journal) == len(books.runs)
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    assert (books.export("tenant", **period)[0], books.gaps(**period)) == (lines, "")


def total(cluster, by, column, *period):
    report = json.loads(cluster.run("usage", "--by", by, "--json", *period).stdout)
    return sum(each[column] for each in report[f"{by}s"])


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_late_logs_that_first_reach_a_loader_on_a_bad_disk_are_in_the_next_bill(cluster, disk):
    """The gateway had restarted with no loader, so the journal lacks its run."""

    def counts(*period):
        return total(cluster, "stage", "rows", *period), total(
            cluster, "tenant", "completed", *period
        )

    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 5)
    cluster.json("usage")
    old_disk = cluster.copy_disk("loader") if disk == "old" else None
    for name in "gw1", "h1":  # Two dead holders would stop every export.
        cluster.kill(name)
        wait_for(lambda: name not in str(cluster.json("status")["holders"]), "a new holder")  # noqa: B023
    for name in "gw1", "h1":
        cluster.restart(name)
    wait_for(lambda: serves(cluster), "the gateway to serve")
    for name in "loader", "gw1":
        cluster.kill(name)
    cluster.restart("gw1")
    wait_for(lambda: serves(cluster), "the gateway to serve")
    assert ask(cluster, 3)["completed"] == 3
    for name in "gw1", "h1":
        cluster.kill(name)
    cluster.restart("loader")
    for gap in cluster.json("usage")["gap_details"]:
        cluster.run("usage", "--accept", gap["id"])
    assert counts("--until", end := time.time(), "--require-complete") == (0, 0)
    for node in cluster.nodes:
        cluster.kill(node)
    cluster.wipe("loader", old_disk)
    for name in "h1", "gw1", "loader":
        cluster.restart(name)
    wait_for(lambda: cluster.problems(), "the loader to answer")
    for node in cluster.role("gateway")[1:]:
        cluster.restart(node)
    wait_for(cluster.all_joined, "the nodes")
    wait_for(lambda: all(counts()), "the late logs")
    assert counts("--until", end, "--require-complete") == (0, 0)
    assert counts("--since", end) == counts() and counts()[1] == 3


def test_with_most_holders_off_a_final_period_is_reported_again_and_no_other_is_final(cluster):
    cluster.up(cluster.plan(RING))
    ask(cluster, 3)
    export = "usage", "--by", "tenant", "--csv", "--require-complete", "--until"
    first = cluster.run(*export, end := time.time()).stdout
    ask(cluster, 3)
    cluster.run("unload", 1)  # A host with no ring holds up no period.
    cluster.run("usage")
    hosts = cluster.role("agent")
    for host in hosts:
        cluster.kill(host)
    wait_for(lambda: "copies_away" in cluster.problems(), "the holders to be missed")
    assert cluster.run(*export, end).stdout == first
    assert cluster.run("usage", "--by", "request", "--require-complete", "--until", end).stdout
    refused = cluster.run(*export, later := time.time(), check=False)
    assert (refused.returncode, refused.stdout) == (1, "") and UNSURE in refused.stderr
    for host in hosts:
        cluster.restart(host)
    wait_for(lambda: not cluster.run(*export, later, check=False).returncode, "a final report")
