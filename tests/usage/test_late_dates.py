"""A log that came after an export stays in the next bill, also in a ledger that is rebuilt."""

import shutil
import time

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.usage import LOG_END, MAX_DELAYS, Closed, Delay
from ringserve.usage.delays_file import merged
from tests.known.marks import given, known
from tests.usage.bills import ask, serves
from tests.usage.books import Books
from tests.usage.model import part


def export_without_a_request(books):
    books.checkpoint(10)
    backup = books.db.image()
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(600)
    books.accept_all()
    end = books.now
    assert (books.bill(until=end), books.gaps(until=end)) == ([], "")
    return backup, end


def rebuild(books, backup):
    books.lose_ledger(backup)
    books.silent.clear()
    books.checkpoint(10)
    books.accept_all()


@pytest.mark.parametrize("has_backup", [True, False])
def test_a_late_log_stays_in_the_next_bill_when_the_ledger_is_rebuilt(has_backup):
    backup, end = export_without_a_request(books := Books(InMemory()))
    books.silent.clear()
    books.checkpoint(600)
    assert books.bill(since=end) == [(10, 3, 1)]
    rebuild(books, backup if has_backup else None)
    assert (books.bill(until=end), books.bill(since=end)) == ([], [(10, 3, 1)])


def test_a_log_that_only_the_rebuilt_ledger_gets_is_in_the_next_bill():
    backup, end = export_without_a_request(books := Books(InMemory()))
    books.witness()
    rebuild(books, backup)
    assert (books.bill(until=end), books.bill(since=end)) == ([], [(10, 3, 1)])


@pytest.mark.parametrize("is_late", [True, False])
def test_what_a_killed_run_left_keeps_its_side_of_an_export(is_late):
    def log_what_was_left():
        books.begin("h6")
        books.silent.clear()
        books.report("h6", part("solo", 0, (1, 1, 0, 10, began)), left_by=old)
        books.report("h6", through=books.now, closed=(Closed(old, books.positions[old], False),))

    books = Books(InMemory())
    books.checkpoint(10)
    backup, old, began = books.db.image(), books.runs["h6"], books.now
    books.silent = {"h6"}
    books.checkpoint(60)
    if not is_late:
        log_what_was_left()
    books.checkpoint(60)
    books.accept_all()
    rows = books.rows(until=(end := books.now))
    books.witness()
    if is_late:
        log_what_was_left()
    rebuild(books, backup)
    assert books.rows(until=end) == rows == 10 - books.rows(since=end) == (0 if is_late else 10)


@pytest.mark.parametrize("was_exported", [True, False])
def test_a_log_that_is_away_from_one_restore_to_the_next_is_in_one_bill(was_exported):
    books = Books(InMemory())
    books.checkpoint(10)
    backup = books.db.image()
    books.silent = set() if was_exported else {"g", "h6"}
    books.send(1)
    books.checkpoint(600)
    one = books.now if was_exported else None
    bills = books.bill(until=one) if was_exported else []
    books.witness()
    books.checkpoint(10)
    books.silent = {"g", "h6"}
    books.lose_ledger(backup)
    books.checkpoint(600)
    books.accept_all()
    bills += books.bill(since=one, until=(two := books.now))
    books.witness()
    rebuild(books, backup)
    assert bills + books.bill(since=two) == [(10, 3, 1)]


@pytest.mark.parametrize("exports", [1, 3])
@pytest.mark.parametrize("backup_has", ["the runs", "earlier runs", "nothing"])
def test_of_a_log_that_is_away_only_what_follows_the_last_export_is_put_off(backup_has, exports):
    def export():
        books.checkpoint(600)
        books.accept_all()
        bills.append(books.bill(since=ends[-1], until=books.now))
        ends.append(books.now)
        books.witness()

    books, bills, ends = Books(InMemory()), [], [None]
    books.checkpoint(10)
    backup = None if backup_has == "nothing" else books.db.image()
    journal = {} if backup_has == "nothing" else dict(books.journal)
    if backup_has == "earlier runs":
        for node in "g", "h1":
            books.restart(node, closing=True)
    books.answer(1)
    export()
    books.answer(2)
    books.checkpoint(10)
    books.silent, books.named = {"g", "h1"}, (("gateway", "g"), ("agent", "h1"))
    books.journal = journal
    books.lose_ledger(backup)
    for _ in range(exports):
        export()
    assert books.size("delays") <= 5
    books.silent = {"g", "h1"}
    rebuild(books, backup)
    assert bills == [[(10, 3, 1)]] + [[]] * exports
    assert books.bill(until=ends[1]) == books.bill(since=ends[-1]) == [(10, 3, 1)]


@pytest.mark.parametrize("has_backup", [True, False])
def test_a_late_log_of_a_run_that_no_loader_had_met_is_in_the_next_bill(has_backup):
    books = Books(InMemory())
    books.answer(1)
    books.checkpoint(10)
    backup, books.silent = books.db.image(), {"g", "h1"}
    for node in books.silent:
        books.runs[node] += 100
    books.answer(2)
    for _ in range(2):
        books.checkpoint(600)
        books.accept_all()
        assert books.bill(until=(end := books.now)) == [(10, 3, 1)]
    books.witness()
    rebuild(books, backup if has_backup else None)
    assert books.bill(until=end) == books.bill(since=end) == [(10, 3, 1)]


def test_a_node_that_serves_beside_its_written_off_run_is_billed_once_and_piles_up_no_delays():
    books = Books(InMemory())
    books.checkpoint(10)
    books.restart("g")
    for number in range(1, 6):
        books.answer(number)
        books.checkpoint(600)
        books.accept_all()
        assert books.bill(until=(end := books.now)) == [(10 * number, 3 * number, number)]
    assert books.size("delays") <= 3
    books.witness()
    rebuild(books, None)
    assert (books.bill(until=end), books.bill(since=end)) == ([(50, 15, 5)], [])


def test_a_node_cannot_put_usage_off_into_the_future(books):
    books.ledger.positions([], [Delay(run, 0, LOG_END, 1e11) for run in books.runs.values()])
    books.send(1)
    books.checkpoint(1)
    assert books.bill(until=books.now) == [(10, 3, 1)]


def test_logs_that_are_on_time_leave_no_delay(books):
    for session in 1, 2:
        books.send(session)
        books.checkpoint(60)
        books.bill(until=books.now)
    assert not books.size("delays")


def test_only_the_latest_delays_that_no_other_implies_are_kept():
    assert merged([Delay(1, 5, LOG_END, 1), later := Delay(1, 5, LOG_END, 2)]) == (later,)
    kept = merged(Delay(run, 0, 1, run) for run in range(MAX_DELAYS + 1))
    assert (len(kept), kept[-1].to) == (MAX_DELAYS, 1)


def test_a_ledger_of_format_8_keeps_its_final_periods_and_absences():
    _, end = export_without_a_request(books := Books(InMemory()))
    before = books.export("tenant", until=end), books.size("final"), books.size("absences")
    with books.db.transaction():
        books.db.execute("DROP TABLE usage_delays")
        books.db.execute("UPDATE usage_ledger SET version = 8")
    after = books.export("tenant", until=end), books.size("final"), books.size("absences")
    assert after == before


def accept_all(cluster):
    for gap in cluster.json("usage")["gap_details"]:
        if not gap["accepted"]:
            cluster.run("usage", "--accept", gap["id"], "--reason", "a test")


def rows(cluster, *period):
    return sum(each["rows"] for each in cluster.json("usage", *period)["stages"])


def export_without_the_host(cluster):
    cluster.kill("loader")
    ask(cluster, 3)
    cluster.kill("h1")
    cluster.restart("loader")
    accept_all(cluster)
    end = time.time()
    assert not rows(cluster, "--until", end, "--require-complete")
    return end


def test_a_host_that_returns_as_the_ledger_is_rebuilt_is_in_the_next_bill(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 2)
    cluster.json("usage")
    end = export_without_the_host(cluster)
    cluster.wipe("loader")
    cluster.make_journal()
    cluster.restart("h1")
    cluster.restart("loader")
    cluster.recover()
    wait_for(lambda: rows(cluster), "the host's log")
    assert not rows(cluster, "--until", end) and rows(cluster, "--since", end)


def restore(cluster, backup):
    cluster.kill("loader")
    folder = cluster.node("loader").state_dir
    for path in folder.glob("*.sqlite*"):
        path.unlink()
    for path in backup.glob("*.sqlite*"):
        shutil.copy(path, folder)


def test_a_host_that_was_off_during_the_first_of_two_restores_is_billed_once(cluster, tmp_path):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 2)
    cluster.json("usage")
    cluster.run("backup", backup := tmp_path / "backup")
    ask(cluster, 3)
    assert rows(cluster, "--until", end := time.time(), "--require-complete")
    cluster.kill("h1")
    restore(cluster, backup)
    cluster.restart("loader")
    cluster.recover()
    accept_all(cluster)
    assert not rows(cluster, "--since", end, "--until", time.time(), "--require-complete")
    restore(cluster, backup)
    cluster.restart("h1")
    cluster.restart("loader")
    cluster.recover()
    wait_for(lambda: rows(cluster), "the host's log")
    assert not rows(cluster, "--since", end)


def test_a_gateway_that_restarted_with_no_loader_and_missed_an_export_is_in_the_next_bill(
    cluster, tmp_path
):
    def completed(*period):
        lines = cluster.json("usage", "--by", "tenant", *period)["tenants"]
        return sum(each["completed"] for each in lines)

    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 4)
    cluster.json("usage")
    cluster.run("backup", backup := tmp_path / "backup")
    for node in "loader", "gw1":
        cluster.kill(node)
    cluster.restart("gw1")
    wait_for(lambda: serves(cluster), "the gateway to serve")
    assert ask(cluster, 3)["completed"] == 3
    for node in "gw1", "h1":
        cluster.kill(node)
    cluster.restart("loader")
    accept_all(cluster)
    assert not completed("--until", end := time.time(), "--require-complete")
    restore(cluster, backup)
    for node in "loader", "gw1", "h1":
        cluster.restart(node)
    wait_for(cluster.all_joined, "the nodes")
    cluster.recover()
    wait_for(completed, "the gateway's log")
    assert not completed("--until", end) and completed("--since", end)


@pytest.mark.parametrize(
    ("has_backup", "recovers_first"), [(True, False), (True, True), (False, False)]
)
def test_a_late_log_that_is_first_to_reach_a_restored_loader_is_in_the_next_bill(
    cluster, tmp_path, has_backup, recovers_first
):
    end = bring_back_only_the_late_host(cluster, tmp_path if has_backup else None)
    if recovers_first:
        cluster.recover()
        rows(cluster)  # A report collects all that may be read.
    bring_back_the_gateways(cluster)
    if not recovers_first:
        cluster.recover()
    wait_for(lambda: rows(cluster), "the host's log")
    assert not rows(cluster, "--until", end) and rows(cluster, "--since", end)


def bring_back_only_the_late_host(cluster, folder):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 2)
    cluster.json("usage")
    if folder:
        cluster.run("backup", folder / "backup")
    end = export_without_the_host(cluster)
    for gateway in cluster.role("gateway"):
        cluster.kill(gateway)
    if folder:
        restore(cluster, folder / "backup")
    else:
        cluster.wipe("loader")
        cluster.make_journal()
    cluster.restart("h1")
    cluster.restart("loader")
    wait_for(lambda: "reads no log" in cluster.logs() or rows(cluster), "the host's offer")
    return end


def bring_back_the_gateways(cluster):
    for gateway in cluster.role("gateway"):
        cluster.restart(gateway)
    wait_for(cluster.all_joined, "the gateways")


@known("no witness had offered")
def test_a_late_log_is_in_the_next_bill_though_its_witnesses_were_written_off(cluster, tmp_path):
    end = bring_back_only_the_late_host(cluster, tmp_path)
    cluster.recover()
    gap = next(e for e in cluster.json("usage")["gap_details"] if "gateway" in e["cause"])
    cluster.run("usage", "--accept", gap["id"])
    given(rows(cluster))  # A cluster that has lost most of its nodes must bill again.
    bring_back_the_gateways(cluster)
    assert not rows(cluster, "--until", end)
