"""After the loss of every copy of the store, the nodes know how their logs had been booked."""

import pytest

from ringserve.client.link import ask_ledger
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import Accept, Late, Query, Receipt
from ringserve.usage import gaps, receipts, service
from tests.usage.books import NOW, Books, ended
from tests.usage.world import run_stage, until


@pytest.fixture
def books():
    return Books(InMemory())


def test_a_final_export_is_the_same_after_the_loss_of_every_copy(books):
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(10)
    books.accept_all()
    end = books.now
    exported = books.bill(until=end)
    books.silent.clear()
    books.checkpoint(10)
    assert books.bill(since=end) == [(10, 3, 1)]
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_all()
    assert books.bill(until=end) == exported


def test_a_log_that_comes_after_a_recovery_is_not_billed_a_second_time(books):
    books.send(1)
    books.checkpoint(10)
    assert (books.bill(until=books.now), books.gaps()) == ([(10, 3, 1)], "")
    books.silent = {"g", "h6"}
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_all()
    end = books.now
    assert not books.gaps(until=end)
    books.silent.clear()
    books.checkpoint(10)
    assert not books.bill(since=end)


def lose_the_store_without(books, *nodes):
    """Return the end of a period that closes before they are back."""
    books.silent = set(nodes)
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_all()
    end = books.now
    assert not books.gaps(until=end)
    books.silent.clear()
    books.checkpoint(10)
    return end


def test_only_what_an_export_had_is_left_out_and_the_open_period_says_so(books):
    books.deliver(ended(1, "completed", tokens=1), ended(2, "completed", began=NOW + 8, tokens=2))
    books.checkpoint(10)
    assert books.bill(until=NOW + 5) == [(0, 1, 1)]
    books.deliver(ended(3, "completed", began=books.now, tokens=4))
    end = lose_the_store_without(books, "g")
    assert books.bill(since=end) == [(0, 6, 2)]
    assert f"gateway g {gaps.EXPORTED}" in [g.cause for g in books.export("tenant", since=end)[1]]


def test_a_report_with_no_end_is_no_export(books):
    books.send(1)
    books.checkpoint(10)
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")
    assert books.bill(since=lose_the_store_without(books, "g", "h6")) == [(10, 3, 1)]


@pytest.mark.parametrize("was_booked", [False, True])
def test_a_log_that_an_export_lacked_is_billed_after_a_recovery(books, was_booked):
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(10)
    books.accept_all()
    assert not books.bill(until=books.now)
    if was_booked:
        books.silent.clear()
        books.checkpoint(10)
        assert not books.bill(until=NOW + 5)  # The nodes hear of the exports now.
    assert books.bill(since=lose_the_store_without(books, "g", "h6")) == [(10, 3, 1)]


def test_a_receipt_changes_nothing_that_the_store_s_log_has(books):
    books.send(1)
    books.checkpoint(10)
    exported = books.export("tenant", until=books.now)
    for node in "g", "h6":
        run = books.runs[node]
        wrong = Receipt((Late(run, 0, books.positions[run], NOW + 99),), NOW + 99, 10**6)
        books.receipts[node].by_run[run] = wrong
    books.change_leader()
    books.checkpoint(100)
    assert books.export("tenant", until=NOW + 10) == exported
    assert (books.bill(), books.gaps()) == ([(10, 3, 1)], "")


def test_an_export_after_the_recovery_leaves_out_nothing_at_a_takeover(books):
    """The node has missed the answer that called its log late, and that booking is then lost."""
    lose_the_store_without(books)
    books.silent = {"g"}
    books.deliver(ended(1, "completed", began=books.now))
    books.checkpoint(10)
    books.accept_all()
    assert not books.bill(until=books.now)
    run = books.runs["g"]
    books.receipts["g"].note_export(books.now, {run: books.positions[run]})
    books.change_leader()
    books.silent.clear()
    books.checkpoint(10)
    assert books.bill() == [(0, 3, 1)]


def test_damaged_receipts_are_not_used(tmp_path):
    receipts.save(path := tmp_path / "receipts", kept := {1: Receipt((), NOW, 5)})
    data = path.read_bytes()
    for at in range(len(data)):
        path.write_bytes(data[:at] + bytes([data[at] ^ 4]) + data[at + 1 :])
        assert receipts.load(path) in ({}, kept)


async def every_gap(world):
    return (await ask_ledger(Identity(world.cluster, "operator", "o"), Query()))[1].gaps


async def accept_all(world):
    for gap in await every_gap(world):
        if not gap.accepted:
            await ask_ledger(Identity(world.cluster, "operator", "o"), Accept(gap.id))


def test_a_restarted_host_remembers_that_its_log_was_late_and_was_exported(
    story, tmp_path, monkeypatch
):
    async def accept_silence(world):
        with monkeypatch.context() as patch:
            patch.setattr(service, "COLLECT_S", 0)
            await accept_all(world)

    def saved(condition):
        path = tmp_path / "h6/usage/log/receipts"
        return until(lambda: any(map(condition, receipts.load(path).values())))

    async def tell(world):
        async with world.agent() as reporter:
            await run_stage(reporter, [(1, 0, 0, 5)])
        async with world.loader():
            await accept_silence(world)
            first = world.journal.runs_known_at
            assert await world.usage(until=first) == (0, "")
            async with world.agent():
                await saved(lambda receipt: receipt.late)
                await accept_all(world)
                second = world.journal.runs_known_at
                assert await world.usage(until=second) == (5, "")
                await saved(lambda receipt: receipt.exported_until == second)
        world.lose_ledger()
        async with world.loader(), world.agent():
            await accept_all(world)
            assert [await world.usage(until=end) for end in (first, second)] == [(0, ""), (5, "")]
        world.lose_ledger()
        async with world.loader():
            await accept_silence(world)
            third = world.journal.runs_known_at
            assert await world.usage(until=third) == (0, "")
            async with world.agent():
                assert (await world.usage(since=third))[0] == 0
                assert gaps.EXPORTED in str(await every_gap(world))

    story(tell)
