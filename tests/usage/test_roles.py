"""The ledger takes from a node only what its role can know."""

import json

import pytest
from msgspec.structs import replace

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Closed
from ringserve.usage.booking import Arrival
from tests.cli.clients import ask
from tests.usage.books import NOW, Books
from tests.usage.model import RINGS, part, ring_id


def test_a_gateway_books_no_rows_and_describes_no_ring():
    books = Books(InMemory())
    books.report("g", part("east", 3, (1, 1, 0, 10, NOW)), rings=((ring_id("x"), RINGS["solo"]),))
    books.checkpoint(1)
    assert (books.rows(), books.size("rings")) == (0, len(RINGS)) and "gateway g" in books.gaps()


@pytest.mark.parametrize("how", ["sends its log", "closes it"])
def test_a_gateway_cannot_speak_for_a_host(how):
    books = Books(InMemory())
    books.silent.add("h6")
    run, position = books.runs["h6"], books.positions[books.runs["h6"]]
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    if how == "closes it":
        books.report("g", closed=(Closed(run, position, whole=True),))
    else:
        report = books.arrival("h6", through=books.now).report
        books.positions[run] = report.after
        report = replace(report, after=position, start=position, end=2**40)
        books.ledger.book([Arrival("gateway", "g", books.now, report)])
    assert "h6 did not report" in books.gaps()
    books.silent.clear()
    books.checkpoint(1)
    assert (books.rows(), books.gaps()) == (10, "")


def test_a_renamed_host_s_earlier_log_is_booked():
    books = Books(InMemory())
    books.begin("new")
    report = books.arrival("h6", part("solo", 0, (1, 1, 0, 10, NOW))).report
    books.ledger.book([Arrival("agent", "new", books.now, report)])
    assert books.rows() == 10


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_host_that_was_renamed_with_no_loader_has_its_rows_booked(cluster, nodes):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", nodes - 1)
    if nodes == 3:
        wait_for(lambda: "loader" not in str(cluster.json("status")["holders"]), "three holders")
    cluster.kill("loader")
    tokens = ask(cluster).raise_for_status().json()["usage"]["total_tokens"]
    cluster.kill("h1", whole_host=True)
    argv = ["new" if word == "h1" else word for word in cluster.node("h1").argv]
    cluster.node("h1").argv = argv
    for name in "loader", "h1":
        cluster.restart(name)
    if nodes == 2:  # The loader then waits for every node.
        wait_for(lambda: "awaiting_copies" in cluster.problems(), "the loader to miss h1's copy")
        cluster.run("forget", "agent", "h1")

    def rows():
        report = json.loads(cluster.run("usage", "--json", check=False).stdout or "{}")
        return [line["rows"] for line in report.get("stages", ())]

    wait_for(lambda: rows() == [tokens - 1], "the rows in the old log")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any host may speak for another run")
def test_a_clone_neither_closes_its_running_original_s_log_nor_loses_its_own():
    books = Books(InMemory())
    books.silent.add("h1")
    run = books.runs["h1"]
    books.report("h6", part("east", 3, (1, 1, 0, 10, NOW)), left_by=run)
    books.report("h6", closed=(Closed(run, books.positions[run], whole=True),))
    books.report("h6", part("solo", 0, (2, 2, 0, 7, NOW)))
    books.checkpoint(10)
    assert (books.rows(), books.gaps()) == (7, "host h1 did not report")
