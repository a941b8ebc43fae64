"""The log holds the whole ledger: any leader, on any disk, bills each byte of a node's log once."""

import asyncio
import random
import time

import pytest

from ringserve.client.link import ask_ledger as ask
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import Accept, Query
from ringserve.system.errors import RingserveError
from ringserve.usage import history, service
from ringserve.usage.history import History
from ringserve.usage.tables import TABLES, DamageError, transaction
from tests.usage.books import NOW, Books, InMemory, ended
from tests.usage.model import part
from tests.usage.world import run_stage, until


@pytest.fixture
def books():
    return Books(InMemory())


def contents(db):
    with transaction(db):
        return {name: db.execute(f"SELECT rowid, * FROM usage_{name}") for name in TABLES}


def test_a_request_is_billed_once_though_its_nodes_are_lost_with_the_leader(books):
    books.begin("g2")
    books.report("h6", part("solo", 0, (1, 1, 0, 8, NOW)))
    books.deliver(ended(1, "unknown", tokens=1))
    books.backup()
    books.silent = {"g", "h6"}
    books.change_leader()
    books.report("h1", part("east", 3, (1, 2, 0, 10, NOW + 1)))
    books.deliver(ended(1, "completed", began=NOW + 1, born=NOW), node="g2")
    books.checkpoint(2)
    assert books.bill() == [(10, 3, 1)]


@pytest.mark.parametrize("cache", ["empty", "old", "ahead of the log"])
@pytest.mark.parametrize("came", ["before the change", "after it"])
def test_a_late_log_is_in_the_next_bill_though_all_who_saw_the_export_are_gone(books, cache, came):
    books.checkpoint(10)
    image = books.db.image()
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(600)
    books.accept_all()
    end = books.now
    exports = [books.export(by, until=end) for by in ("tenant", "request")]
    books.silent = set(books.runs) - books.silent
    if came == "before the change":
        books.checkpoint(1)
    books.change_leader({"empty": b"", "old": image, "ahead of the log": books.db.image()}[cache])
    books.checkpoint(1)
    assert [books.export(by, until=end) for by in ("tenant", "request")] == exports
    assert (books.bill(until=end), books.bill(since=end)) == ([], [(10, 3, 1)])


def test_a_deposed_leader_drops_what_it_had_not_logged(books):
    books.backup()
    books.answer(1, "unlogged")
    deposed = books.db.image()
    books.silent = {"g", "h1"}
    books.change_leader()
    books.report("h6", part("solo", 0, (2, 2, 0, 8, NOW)))
    books.backup()
    assert contents(books.stream.new_leader(deposed)) == contents(books.db)


def test_a_cache_of_another_log_is_rebuilt(books):
    other = Books(InMemory())
    other.answer(1)
    for each in books, other:
        each.backup()
    assert contents(books.stream.new_leader(other.db.image())) == contents(books.db)


def test_a_leader_whose_cache_is_put_back_logs_nothing(books):
    old = InMemory(books.db.image())
    books.backup()
    with pytest.raises(DamageError, match="behind the log"):
        books.stream.save(old)


def test_a_record_counts_only_if_all_its_parts_are_in_the_log(books, monkeypatch):
    monkeypatch.setattr(history, "PART_BYTES", 50)
    log, logged = books.backup(), contents(books.db)
    books.answer(1)
    parts = list(History(books.db, books.stream.read).draft().parts())
    assert len(parts) > 2
    for end in range(len(parts)):
        books.stream.records = log[:]
        for each in parts[:end]:
            books.stream.append(*each)
        books.change_leader()
        assert contents(books.db) == logged
        books.checkpoint(1)
        assert books.bill() == [(10, 3, 1)]
        assert contents(books.stream.new_leader()) == contents(books.db)


@pytest.mark.parametrize("seed", range(3))
def test_the_stream_stays_bounded_and_rebuilds_the_ledger(books, monkeypatch, seed):
    monkeypatch.setattr(history, "MIN_STREAM_BYTES", 0)
    monkeypatch.setattr(history, "RESTATED_BYTES", 0)
    monkeypatch.setattr(history, "PART_BYTES", 1000)
    choose, images, written = random.Random(seed), [b""], 0
    books.ledger.keep(50)
    for minute in range(400):
        numbers = [choose.getrandbits(99) for _ in range(20)]
        books.deliver(*(ended(n, "completed", began=books.now) for n in numbers))
        books.checkpoint(60)
        books.expire()
        written += len(books.backup()[-1].payload)
        assert sum(len(each.payload) for each in books.stream.records) < len(books.db.image())
        if minute % 40 == 39:
            assert contents(books.stream.new_leader(choose.choice(images))) == contents(books.db)
            images.append(books.db.image())
    assert books.stream.records[0].index > 400 and books.bill() == [(0, 24_000, 8000)]


def test_nothing_is_final_or_accepted_until_the_log_has_confirmed_it(story, monkeypatch):
    async def tell(world):
        operator = Identity(world.cluster, "operator", "o")
        async with world.loader() as ledger:
            async with world.agent() as reporter:
                await run_stage(reporter, [(1, 0, 0, 5)])
                assert await world.usage() == (5, "")
                monkeypatch.setattr(service, "CONFIRM_S", 0.1)
                world.writer.full = "the holders have no room"
                period = {"until": time.time()}
                for _ in range(2):
                    assert await world.usage(**period) == (5, service.UNCONFIRMED)
            monkeypatch.setattr(service, "COLLECT_S", 0)
            gap, _ = (await ask(operator, Query()))[1].gaps
            with pytest.raises(RingserveError, match="not confirmed"):
                await ask(operator, Accept(gap.id))
            assert not any(each.accepted for each in (await ask(operator, Query()))[1].gaps)
            await until(lambda: any("no room" in each.text for each in ledger.problems()))
            await until(lambda: ledger._shared and ledger._log_now.is_set())
            assert not world.journal.dropped
            monkeypatch.setattr(service, "CONFIRM_S", 60)
            world.writer.full = ""
            assert await world.usage(**period) == (5, "")
        world.lose_cache()
        async with world.loader():
            assert await world.usage() == (5, "")

    story(tell)


def test_the_journal_drops_a_run_only_once_the_log_has_its_end(story):
    async def tell(world):
        async with world.loader() as ledger:
            async with world.agent() as reporter:
                await world.usage()
                world.writer.full = "the holders have no room"
                await reporter.flush()
            await until(lambda: ledger._finished and ledger._log_problem)
            await ledger._loader.ask()
            assert not world.journal.dropped
            world.writer.full = ""
            await until(lambda: world.journal.dropped)

    story(tell)


def test_booking_waits_while_too_much_is_unconfirmed(story, monkeypatch):
    async def tell(world):
        async with world.loader() as ledger, world.agent() as reporter:
            await world.usage()
            world.writer.full = "the holders have no room"
            monkeypatch.setattr(service, "RECORD_CHANGES", 1)
            monkeypatch.setattr(service, "MAX_CHANGES", 1)
            await run_stage(reporter, [(1, 0, 0, 5)])
            await until(lambda: "waits for the log" in ledger.problem)
            monkeypatch.setattr(service, "MAX_CHANGES", 1000)
            world.writer.full = ""
            await until(lambda: not ledger.problem)
            assert await world.usage() == (5, "")

    story(tell)


def test_a_fast_clock_that_led_too_briefly_to_log_anything_leaves_no_node_ahead(story):
    async def tell(world):
        async with world.agent() as reporter:
            world.journal._ahead_s += 6 * 3600
            async with world.loader():
                world.writer.full = "it dies first"
                await until(lambda: reporter._scribe._through > time.time() + 3600)
            world.journal._ahead_s -= 6 * 3600
            world.lose_cache()
            async with world.loader():
                await run_stage(reporter, [(1, 0, 0, 5)])
                async with asyncio.timeout(30):
                    while await world.usage() != (5, ""):
                        pass

    story(tell)
