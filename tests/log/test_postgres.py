"""A user's own PostgreSQL as the loaders' disk."""

import asyncio
import threading
from contextlib import closing
from functools import partial

import pytest
import uvloop

from ringserve.log.election import POLL_S
from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.holders import LOADER
from ringserve.log.reader import Reader
from ringserve.log.store import create, is_missing
from ringserve.proof.local import wait_for
from ringserve.system import sql_worker
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database
from ringserve.usage.cache import Cache
from tests.log.network import PATIENCE_S, Network, end, held_by, lead, payloads, play, until
from tests.log.stores import CLUSTER_ID, next_page
from tests.postgres import Postgres


def run(database, sql):
    with database.transaction():
        return database.execute(sql)


def with_two_loaders(folder, url, test):
    async def main(net):
        net.start("a", "b", "c")
        async with net.leader("one") as (first, writer), net.loader("two") as second:
            await held_by(first, writer, "a", "b", "c")
            await writer.append("journal", b"first")
            await test(first, writer, second)

    uvloop.run(play(main, Network(folder, url, ("one", "two"))))


async def lead_at_last(store):
    while True:
        try:
            return await lead(store)
        except StoreError:
            await store.resign()
            await asyncio.sleep(0.1)


def test_a_standby_reads_along_and_takes_over_when_the_leader_resigns(tmp_path, postgres):
    async def test(first, writer, second):
        excuses = []
        standing = asyncio.create_task(second.stand(excuses.append))
        assert (await next_page(second.reader, "journal", 0))[0].payload == b"first"
        await until(lambda: len(excuses) > 15)
        assert not standing.done() and excuses[-1] == "is a standby, and one leads"
        await end(standing)
        await first.resign()
        first.drop_links()
        record = await (await lead_at_last(second)).append("journal", b"second")
        assert await next_page(first.reader, "journal", record.index - 1) == [record]
        assert await payloads(first) == [b"first", b"second"]

    with_two_loaders(tmp_path, postgres.database(), test)


def test_a_leader_that_has_not_noticed_its_successor_confirms_nothing(tmp_path, postgres):
    async def test(first, writer, second):
        await end(first._beating)
        standing = asyncio.create_task(lead_at_last(second))
        await until(lambda: second._turn)
        first._turn = 0
        first.drop_links()
        await standing
        with pytest.raises(StoreError):
            await writer.append("journal", b"late")
        with pytest.raises(StoreError):
            await writer.prove()
        assert await payloads(second) == [b"first"]

    with_two_loaders(tmp_path, postgres.database(), test)


def test_a_lead_on_offer_is_taken_although_its_leader_beats(tmp_path, postgres):
    async def test(first, writer, second):
        first.offer(is_offered=True)
        standing = asyncio.create_task(lead_at_last(second))
        with pytest.raises(StoreError):
            await writer.ended()
        await first.resign()
        first.drop_links()
        assert (await standing).term > writer.term

    with_two_loaders(tmp_path, postgres.database(), test)


def test_a_claim_loses_to_a_beat_since_the_lead_was_seen(tmp_path, postgres, monkeypatch):
    async def test(first, writer, second):
        seen = await second._worker.call(second._read)
        while await second._worker.call(second._read) == seen:
            await asyncio.sleep(POLL_S / 4)
        monkeypatch.setattr(second, "_read", lambda: seen)
        monkeypatch.setattr(second.standby, "should_claim", lambda *_: True)
        with pytest.raises(DeposedError):
            await second.stand(print)
        await writer.append("journal", b"second")

    with_two_loaders(tmp_path, postgres.database(), test)


def test_a_leader_paused_inside_a_commit_does_not_block_its_successor(tmp_path, postgres):
    async def test(first, writer, second):
        await first.resign()
        first.drop_links()
        with pytest.raises(StoreError), paused.transaction():
            paused.execute("SELECT * FROM log_extent FOR UPDATE")
            await (await lead_at_last(second)).append("journal", b"second")

    paused = Database(url := postgres.database(), "log")
    with_two_loaders(tmp_path, url, test)


def test_a_failover_to_a_replica_that_lags_loses_nothing(tmp_path):
    with closing(Postgres()) as primary, closing(Postgres(replica_of=primary)) as replica:
        url = primary.url(primary.database().rpartition("/")[2], replica)

        async def test(first, writer, second):
            await asyncio.to_thread(replica.stop)
            await writer.append("journal", b"second")
            primary.crash()
            await asyncio.to_thread(replica.start)
            await asyncio.to_thread(replica.execute, "SELECT pg_promote()")
            await first.resign()
            first.drop_links()
            assert not (await lead_at_last(second)).lost
            assert await payloads(second) == [b"first", b"second"]

        with_two_loaders(tmp_path, url, test)


@pytest.mark.parametrize(
    "change",
    ["DROP TABLE log_extent, log_rows, log_lead", "DROP TABLE log_extent, log_rows"],
)
def test_a_database_that_is_emptied_under_its_leader_is_filled_again(tmp_path, postgres, change):
    async def test(first, writer, second):
        with closing(Database(url, "test")) as database:
            await asyncio.to_thread(run, database, change)
        with pytest.raises(StoreError):
            await writer.append("journal", b"unconfirmed")
        await first.resign()
        first.drop_links()
        await lead_at_last(first)
        assert await payloads(first) == [b"first"]

    with_two_loaders(tmp_path, url := postgres.database(), test)


def test_a_damaged_database_is_set_aside_once_and_filled_again(tmp_path, postgres):
    async def test(first, writer, second):
        await first.resign()
        with closing(Database(url, "test")) as database:
            run(database, "UPDATE log_rows SET body = 'junk' WHERE stream = 'log'")
            for store in first, second:
                with pytest.raises(StoreError, match="damaged: record"):
                    await store.reader.outline()
            await lead_at_last(first)
            await second.mend()
            assert await payloads(first) == await payloads(second) == [b"first"]
            kept = "SELECT 1 FROM pg_tables WHERE tablename LIKE 'log_rows_damaged%'"
            assert run(database, kept) == [(1,)]

    with_two_loaders(tmp_path, url := postgres.database(), test)


def test_the_ledger_reads_only_the_server_that_its_loader_writes(tmp_path):
    """A former primary has come back, and still takes writes."""

    async def main(net):
        net.start("a")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", LOADER)
            await writer.append("usage", b"old")
        with closing(Postgres(replica_of=primary)) as former:
            former.execute("SELECT pg_promote()")
            reader = Reader.beside_loader(former.url("postgres", primary), CLUSTER_ID)
            with primary.frozen():
                await reader.outline()
            async with net.leader() as (store, writer):
                record = await writer.append("usage", b"new")
                reader.term, reader.confirmed = writer.term, record.index
                with pytest.raises(StoreError, match="not the one that the loader writes"):
                    await reader.read("usage", 0)
                assert [each.payload for each in await reader.read("usage", 0)] == [b"old", b"new"]
                reader.close()

    with closing(Postgres()) as primary:
        uvloop.run(play(main, Network(tmp_path, primary.url("postgres"))))


def test_a_turn_on_a_former_primary_ends_once_another_loader_is_known_to_lead(tmp_path):
    async def main(net):
        net.start("a", "b", "c")
        async with net.leader("one") as (first, writer):
            await held_by(first, writer, "a", "b", "c")
            with closing(Postgres(replica_of=primary)) as former:
                former.execute("SELECT pg_promote()")
                net.location = former.url("postgres")
                async with net.loader("two") as second:
                    with pytest.raises(DeposedError, match="another loader leads"):
                        await lead(second)
            await writer.append("journal", b"it goes on")

    with closing(Postgres()) as primary:
        uvloop.run(play(main, Network(tmp_path, primary.url("postgres"), ("one", "two"))))


def test_the_ledger_gives_up_a_read_of_the_log_on_a_hung_server(tmp_path, postgres, monkeypatch):
    async def main():
        create(url := postgres.database(), CLUSTER_ID)
        cache = Cache(tmp_path, reader := Reader.beside_loader(url, CLUSTER_ID))
        await cache.catch_up()
        with monkeypatch.context() as patch, postgres.frozen():
            patch.setattr(sql_worker, "GIVE_UP_S", 0.2)
            with pytest.raises(StoreError, match="has not answered"):
                await asyncio.wait_for(cache.catch_up(), PATIENCE_S)
            await until(lambda: not reader.copy.database.is_open)
        await cache.close()
        reader.close()

    asyncio.run(main())


def test_no_loader_leads_before_a_dump_has_its_indexes(postgres):
    create(url := postgres.database(), "c")
    with closing(Database(url, "test")) as database:
        run(database, "CREATE TABLE copy AS TABLE log_rows; DROP TABLE log_rows")
        run(database, "ALTER TABLE copy RENAME TO log_rows")
    with pytest.raises(StoreError, match="let the restore finish"):
        is_missing(url, "c")


def test_a_server_that_does_not_sync_is_refused():
    with closing(Postgres()) as postgres:
        create(url := postgres.database(), "c")
        postgres.execute("ALTER SYSTEM SET fsync = off")
        postgres.execute("SELECT pg_reload_conf()")
        is_off = "SELECT 1 WHERE current_setting('fsync') = 'off'"
        wait_for(lambda: postgres.execute(is_off), "the setting")
        with pytest.raises(StoreError, match="fsync is off"):
            is_missing(url, "c")


def test_a_bad_url_is_refused_without_its_password():
    with pytest.raises(RingserveError) as refusal:
        is_missing("postgres//user:secret@127.0.0.1/db", "c")
    assert "secret" not in str(refusal.value)


def test_a_successor_ends_a_session_that_was_paused_in_a_batch(postgres):
    url = postgres.database()
    paused, successor = Database(url, "log"), Database(url, "log")
    run(paused, "CREATE TABLE one AS SELECT 1 AS n")
    with closing(successor), pytest.raises(StoreError), paused.transaction():
        paused.execute("SET idle_in_transaction_session_timeout = 0")
        paused.execute("UPDATE one SET n = 2")
        with paused._connection.pipeline():
            paused.execute("UPDATE one SET n = 3 RETURNING n")
            old = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'ringserve log' AND "
            old += f"datname = '{url.rpartition('/')[2]}' AND "
            old += "state_change < now() - interval '2.5 s'"
            wait_for(lambda: postgres.execute(old), "the time after which a standby takes over")
            seen = run(successor, "SELECT n FROM one FOR UPDATE")
    assert seen == [(1,)]


def test_a_statement_that_is_given_up_frees_the_worker_and_the_next_gets_longer(
    postgres, monkeypatch
):
    monkeypatch.setattr(sql_worker, "GIVE_UP_S", 0.5)
    database = Database(postgres.database(), "ledger")

    async def until_done(worker, statement):
        for tries in range(1, 10):
            try:
                await worker.call(partial(run, database, statement))
            except StoreError:
                continue
            return tries
        raise AssertionError("it is always given up")

    async def tell():
        with closing(sql_worker.SharedWorker(database)) as worker:
            with pytest.raises(StoreError, match="has not answered"):
                await worker.call(partial(run, database, "SELECT pg_sleep(3600)"))
            await until_done(worker, "SELECT pg_sleep(1.5)")

    asyncio.run(tell())


def test_every_call_behind_a_frozen_disk_is_given_up_but_a_long_computation_is_not(
    tmp_path, monkeypatch
):
    database = Database(tmp_path, "ledger")
    run(database, "SELECT 1")
    thawed = threading.Event()
    database._connection.create_function("freeze", 0, thawed.wait)
    monkeypatch.setattr(sql_worker, "GIVE_UP_S", 0.01)
    monkeypatch.setattr(sql_worker, "WATCH_S", 0.01)

    async def tell():
        with closing(sql_worker.SharedWorker(database)) as worker:
            assert await worker.call(partial(thawed.wait, 0.1)) is False
            for statement in "SELECT freeze()", "SELECT 1":
                with pytest.raises(StoreError, match="has not answered"):
                    await worker.call(partial(run, database, statement))
            thawed.set()
            await asyncio.wrap_future(worker.submit(int))
            assert await worker.call(int) == 0

    asyncio.run(tell())
