"""A loss of every copy of the log is a gap from the last closed period, until it is accepted."""

import shutil

import pytest
from msgspec.structs import replace

from ringserve.client.link import ask_ledger as ask
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import Accept, Query
from ringserve.system.errors import RingserveError
from ringserve.usage import log, service
from ringserve.usage.gaps import LOST
from ringserve.usage.search import UNSURE
from tests.usage.books import NOW, Books
from tests.usage.model import part
from tests.usage.world import answered, run_stage, until


@pytest.fixture
def quick():
    return Books(InMemory())


def test_a_restored_ledger_keeps_its_closed_periods_and_has_one_gap_for_the_rest(quick):
    books = quick
    books.answer(1)
    books.checkpoint(10)
    closed = books.export("tenant", until=NOW + 10)
    copy = books.backup()
    books.answer(2)
    books.checkpoint(10)
    lines, _ = books.export("tenant", since=NOW + 10, until=NOW + 20)
    books.now += 5
    books.lose_ledger(copy)
    books.checkpoint(5)
    assert books.export("tenant", until=NOW + 10) == closed
    gap = books.only_gap()
    assert (gap.cause, gap.since, gap.until, gap.accepted) == (LOST, NOW + 10, NOW + 25, False)
    books.accept_loss()
    again, (listed,) = books.export("tenant", since=NOW + 10, until=NOW + 20)
    assert again == lines and listed.accepted
    assert not books.export("tenant", since=NOW + 26)[1]


def test_no_later_period_closes_before_the_gap_is_accepted(books):
    books.answer(1)
    books.checkpoint(10)
    books.silent |= set(books.runs)
    books.runs, away = {}, books.runs
    books.journal = {}
    books.now += 10
    books.lose_ledger()
    books.now += 10
    assert books.gaps(since=books.now - 1, until=books.now) == LOST
    books.runs = away
    books.silent.clear()
    books.checkpoint(10)
    books.accept_loss()
    assert (books.rows(until=NOW + 10), books.gaps(until=NOW + 10)) == (10, "")


def test_a_run_that_the_ledger_knows_of_holds_later_periods_too(books):
    books.report("h2", part("east", 2, (1, 1, 0, 10, NOW)))
    books.checkpoint(10)
    books.leave("h2")
    books.silent.add("h2")
    books.checkpoint(10)
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    assert books.gaps(since=books.now - 1) == "host h2 did not report"
    books.silent.clear()
    books.checkpoint(1)
    assert (books.rows(until=NOW + 1), books.gaps()) == (10, "")


def test_a_run_that_a_new_journal_meets_again_keeps_the_dates_of_its_log(quick):
    books = quick
    books.send(1)
    books.checkpoint(100)
    books.journal = {n: replace(run, since=books.now) for n, run in books.journal.items()}
    books.lose_ledger()
    books.checkpoint(1)
    assert books.bill(until=NOW + 1) == [(10, 3, 1)]


@pytest.mark.parametrize("node", ["h6", "g"])
def test_a_node_that_returns_after_the_gap_was_accepted_opens_no_period(quick, node):
    books = quick
    books.send(1)
    books.checkpoint(10)
    books.silent.add(node)
    del books.journal[books.runs[node]]
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    period = {"by": "tenant", "until": books.now}
    first = books.export(**period)
    assert [(gap.cause, gap.accepted) for gap in first[1]] == [(LOST, True)]
    books.send_only(node, 2)
    assert books.export(**period) == first
    books.silent.clear()
    books.checkpoint(10)
    assert books.export(**period) == first
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


@pytest.mark.parametrize("first_was", ["accepted", "open"])
def test_a_second_recovery_needs_its_own_acceptance(books, first_was):
    for _ in range(2):
        books.checkpoint(10)
        books.recovered += 1
        books.checkpoint(10)
        assert books.gaps() == LOST
        if first_was == "accepted":
            books.accept_loss()
    books.accept_all()
    books.checkpoint(10)
    assert not books.gaps() and len(books.ask()[1].gaps) == 1 + (first_was == "accepted")


@pytest.mark.parametrize("fast_s", [-6 * 3600, 6 * 3600])
def test_the_gap_stays_whatever_the_recovering_loader_s_clock_said(quick, fast_s):
    books = quick
    books.send(1)
    books.checkpoint(10)
    books.silent.add("h6")
    del books.journal[books.runs["h6"]]
    books.now += fast_s
    books.lose_ledger()
    books.now -= fast_s - 10
    books.ledger.follow_clock(lambda: books.now)
    books.checkpoint(10)
    for period in {}, {"since": NOW, "until": NOW + 5}, {"since": books.now - 1}:
        assert LOST in books.gaps(**period)


def test_no_details_go_while_logs_may_yet_be_read_again(quick):
    books = quick
    books.send(1)
    books.pass_days(6)
    books.silent.add("h6")
    del books.journal[books.runs["h6"]]
    books.lose_ledger()
    books.pass_days(3)
    books.silent.clear()
    books.checkpoint(1)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], LOST)
    books.accept_loss()
    books.pass_days(1)
    assert books.size("requests") <= 8


def test_the_wait_for_logs_ends_with_their_retention(quick):
    quick.lose_ledger()
    quick.pass_days(36)
    assert quick.size("requests") <= 8 and quick.gaps() == LOST


def test_a_loader_that_is_not_sure_closes_nothing(books):
    books.answer(1)
    books.checkpoint(10)
    closed = books.export("tenant", until=NOW + 5)
    assert books.export("tenant", until=NOW + 5, is_sure=False) == closed
    assert books.gaps(until=NOW + 6, is_sure=False) == books.gaps(is_sure=False) == UNSURE
    assert books.head().closed == NOW + 5


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_log_that_comes_back_with_less_says_so_and_catches_up(story, tmp_path, has_backup):
    async def tell(world):
        world.disk = log.Disk(segment_bytes=1)
        async with world.gateway(), world.agent() as reporter, world.loader():
            await run_stage(reporter, [(1, 0, 0, 5)])
            assert await world.usage() == (5, "")
        shutil.copytree(tmp_path / "store", tmp_path / "backup")
        async with world.gateway(), world.agent() as reporter, world.loader():
            await run_stage(reporter, [(2, 0, 0, 7)], generation=2)
            reporter.add(answered(1))
            assert await world.usage() == (12, "")
        shutil.rmtree(tmp_path / "store")
        if has_backup:
            shutil.copytree(tmp_path / "backup", tmp_path / "store")
        world.journal.state.halted = "the log has gone back"
        async with world.agent(), world.gateway(), world.loader() as ledger:
            assert UNSURE in (await world.usage())[1]
            world.journal.recover()
            assert await world.usage() == (12, LOST)
            assert [each.kind for each in ledger.problems()] == ["usage_gap"]
            await world.accept_loss()
            assert await world.usage(generation=2) == (7, "")
            assert await world.completed() == (1, "") and not ledger.problems()

    story(tell)


@pytest.mark.parametrize("journal", ["has its run as idle", "lacks its run"])
def test_a_host_that_lost_power_has_a_gap_though_the_journal_forgot_its_work(quick, journal):
    books = quick
    books.leave("h6")
    books.checkpoint(10)
    backup = books.backup()
    books.silent.add("h6")
    if journal == "lacks its run":
        backup = None
        del books.journal[books.runs["h6"]]
        del books._logs["h6"][1:]  # Its log shows no work either.
        books.positions[books.runs["h6"]] = books._logs["h6"][0].report.end
    books.checkpoint(10)
    books.lose_ledger(backup)
    books.now += 10
    books.restart("h6", closing=False)
    books.checkpoint(10)
    books.accept_loss()
    assert "host h6 lost power" in books.gaps(since=NOW + 15, until=NOW + 16)


@pytest.mark.parametrize("why", ["halted", "still reading"])
def test_the_gap_is_not_accepted_too_soon(story, monkeypatch, why):
    async def tell(world):
        operator = Identity(world.cluster, "operator", "o")
        world.lose_ledger()
        async with world.loader() as ledger, world.agent() as reporter:
            (gap,) = (await ask(operator, Query()))[1].gaps
            async with reporter._in_round:
                await until(lambda: reporter._is_all_booked)
                monkeypatch.setattr(service, "JOURNAL_S", 0)
                world.journal.state.halted = "yes" * (why == "halted")
                for node in ledger._nodes.values():
                    node.has_backlog = why == "still reading"
                with pytest.raises(RingserveError, match=r"cannot tell|still reading"):
                    await ask(operator, Accept(gap.id))

    story(tell)


def test_a_node_s_checkpoint_by_a_fast_clock_comes_back_though_the_ledger_forgot_it(story):
    async def tell(world):
        world.journal._ahead_s += 6 * 3600
        async with world.agent() as reporter:
            async with world.loader():
                await run_stage(reporter, [(1, 0, 0, 5)])
                assert await world.usage() == (5, "")
            world.journal._ahead_s -= 6 * 3600
            world.journal.state.runs = {
                number: replace(run, since=world.journal.runs_known_at)
                for number, run in world.journal.state.runs.items()
            }
            world.lose_ledger()
            async with world.loader():
                await world.accept_loss()
                assert await world.usage() == (5, "")

    story(tell)


@pytest.mark.parametrize("accepted", ["before", "after"])
def test_rows_that_a_dead_run_left_are_counted_through_every_loss_of_the_ledger(quick, accepted):
    books = quick
    books.checkpoint(10)
    books.silent.add("h2")
    books.checkpoint(10)
    if accepted == "before":
        books.accept_all()
    books.now += 10
    left = [part("east", 2, (number, number, 0, 10, NOW + 11)) for number in (1, 2)]
    books.restart("h2", closing=False, left=left)
    books.checkpoint(10)
    books.accept_all()
    period = {"by": "stage", "until": books.now}
    lines, _ = books.export(**period)
    assert (books.rows(), books.gaps()) == (20, "")
    for _ in range(2):
        books.now += 100
        books.lose_ledger()
        books.checkpoint(10)
        books.accept_all()
        assert (books.export(**period)[0], books.gaps()) == (lines, "")


def test_after_a_recovery_a_dead_run_s_gap_ends_at_its_death(quick):
    books = quick
    books.silent.add("h2")
    books.checkpoint(10)
    books.leave("h2")
    books.checkpoint(10)
    period = {"since": NOW + 15, "until": books.now}
    books.close_past_gaps(books.now)
    assert not books.gaps(**period)
    books.now += 10
    books.restart("h2", closing=False, left=[part("east", 2, (1, 1, 0, 10, NOW + 1))])
    books.now += 10
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_loss()
    (gap,) = (gap for gap in books.ask()[1].gaps if not gap.accepted)
    assert (gap.since, gap.until) == (NOW, NOW + 30), "the journal's word that it left is in doubt"
    books.accept_all()
    assert (books.rows(**period), books.gaps(**period), books.rows()) == (0, "", 10)
