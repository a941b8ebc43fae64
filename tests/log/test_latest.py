"""While a start awaits copies, it knows the latest log in reach, a backup included."""

import asyncio
import shutil
from contextlib import closing
from functools import partial

import pytest
import uvloop

from ringserve.log import disk
from ringserve.log.copy import Copy
from ringserve.log.errors import StoreError
from ringserve.log.holders import LOADER
from ringserve.log.records import PAGE_BYTES
from ringserve.log.restore import BACKUP, is_restored, take_backup
from tests.log.network import Network, end, held_by, lead, payloads, play, scene, until
from tests.log.stores import CLUSTER_ID
from tests.postgres import postgres  # noqa: F401

JOURNAL = [bytes([n]) * (PAGE_BYTES // 2) for n in range(5)]


@pytest.mark.parametrize("sends_every_stream", [False, True])
def test_the_journal_of_a_lone_survivor_is_read_and_no_disk_changes(
    tmp_path, monkeypatch, sends_every_stream
):
    if sends_every_stream:  # As a holder of release 0.14.0 does.

        def answer(copy, request):
            is_fetch = isinstance(request, disk.Fetch)
            return disk.answer(copy, disk.Fetch(request.after) if is_fetch else request)

        monkeypatch.setattr("ringserve.log.holder.answer", answer)

    async def test(net):
        net.start("a", "b", "c")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", "b", "c")
            await net.kill("a", wipe=True)
            for payload in JOURNAL:
                await writer.append("journal", payload)
                await writer.append("usage", payload)
        await net.kill("b", wipe=True)
        shutil.rmtree(net.disk)
        net.disk.mkdir()
        async with net.loader() as store:
            starting = asyncio.create_task(lead(store))
            await until(lambda: not store.latest().is_own)
            assert [record.payload for record in await store.read_latest()] == JOURNAL
            assert await payloads(store) == [] and not starting.done()
            await net.kill("c")
            await until(lambda: store.latest().is_own)
            await end(starting)

    uvloop.run(play(test, Network(tmp_path)))


async def back_up(store, folder):
    await store.reader.back_up(folder)
    (folder / BACKUP).write_text("{}")


def test_a_backup_is_restored_into_an_empty_database(tmp_path, postgres):  # noqa: F811
    async def test(net):
        net.disk.mkdir()
        net.start("a", "b", "c")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", "b", "c")
            for payload in JOURNAL:
                await writer.append("journal", payload)
            await back_up(store, net.disk)
            await writer.append("journal", b"later")
        async with net.leader() as (store, writer):
            assert await payloads(store) == [*JOURNAL, b"later"], "the database is the later"
        net.location = postgres.database()
        async with net.leader() as (store, writer):
            assert await payloads(store) == [*JOURNAL, b"later"], "the holders are the later"
            assert not await store.reader.call(partial(is_restored, store.reader.copy))
        await net.kill("a", "b", "c", wipe=True)
        net.location = postgres.database()
        async with net.loader() as store:
            starting = asyncio.create_task(lead(store))
            await until(store.awaited)
            store.give_up()
            assert (await starting).lost and await payloads(store) == JOURNAL

    uvloop.run(play(test, Network(tmp_path, postgres.database())))


def test_a_damaged_backup_is_named_and_not_passed_over(tmp_path, postgres):  # noqa: F811
    async def test(net):
        net.disk.mkdir()
        (net.disk / "log.sqlite").write_bytes(b"x" * 8192)
        (net.disk / BACKUP).write_text("{}")
        async with net.loader() as store:
            with pytest.raises(StoreError, match=f"the backup in {net.disk} cannot be restored"):
                await lead(store)

    uvloop.run(play(test, Network(tmp_path, postgres.database())))


def test_a_backup_s_damaged_record_leaves_the_database_s_log_as_it_is(tmp_path, postgres):  # noqa: F811
    async def test(net):
        net.disk.mkdir()
        async with net.leader() as (store, writer):
            await writer.append("journal", b"first")
            await back_up(store, tmp_path)
            await writer.append("journal", b"a later record")
            await back_up(store, net.disk)
        path = net.disk / "log.sqlite"
        path.write_bytes(path.read_bytes().replace(b"a later record", b"a later reword"))
        with closing(Copy(postgres.database(), CLUSTER_ID)) as own:
            take_backup(tmp_path, own)
            before = own.last_record()
            with pytest.raises(StoreError, match="cannot be restored"):
                take_backup(net.disk, own)
            assert not own.damage and own.last_record() == before

    uvloop.run(play(test, Network(tmp_path, postgres.database())))


async def awaiting_all_but_c(net):
    net.start("a", "b", "c")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
        await net.kill("a", wipe=True)
        await writer.append("journal", b"confirmed")
    await net.kill("b", wipe=True)
    shutil.rmtree(net.disk)
    net.disk.mkdir()


@scene
async def test_consent_to_go_on_from_a_log_lapses_when_that_goes_out_of_reach(net):
    await awaiting_all_but_c(net)
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: not store.latest().is_own)
        store.drop_links()
        store.give_up()
        await net.kill("c")
        await until(lambda: store.latest().is_own or starting.done())
        await asyncio.wait([starting], timeout=1)
        assert not starting.done()
        net.start("c")
        await until(lambda: not store.latest().is_own)
        store.give_up()
        assert (await starting).lost and await payloads(store) == [b"confirmed"]


@scene
async def test_consent_ends_with_the_turn_that_it_was_given_for(net):
    await awaiting_all_but_c(net)
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: not store.latest().is_own)
        store.give_up()
        await store.resign()
        with pytest.raises(StoreError):
            await starting
        starting = asyncio.create_task(lead(store))
        await until(lambda: not store.latest().is_own or starting.done())
        await asyncio.wait([starting], timeout=1)
        assert not starting.done()
        await end(starting)


def test_so_does_a_forget_where_another_loader_may_lead_next(tmp_path, postgres):  # noqa: F811
    async def test(net):
        net.disk.mkdir()
        net.start("a", "b", "c")
        async with net.leader() as (store, writer):
            await held_by(store, writer, "a", "b", "c")
        await net.kill("a", "b", "c")
        async with net.loader() as store:
            store.forget("agent a")
            await store.resign()
            starting = asyncio.create_task(lead(store))
            assert await until(store.awaited) == ("agent a", "agent b", "agent c")
            await end(starting)

    uvloop.run(play(test, Network(tmp_path, postgres.database())))


@scene
async def test_forgetting_the_holders_gives_up_no_later_log_that_another_node_has_shown(net):
    net.start("a", "b")
    async with net.leader() as (store, writer):
        await held_by(store, writer, LOADER, "a", "b")
    put_back = net.snapshot()
    net.start("c")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
        await net.kill("a", wipe=True)
        await writer.append("journal", b"confirmed")
    await net.kill("b", wipe=True)
    put_back()
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: not store.latest().is_own)
        await net.kill("c")
        await until(lambda: store.latest().is_own)
        store.forget("agent a")
        store.forget("agent b")
        await until(lambda: starting.done() or store.awaited() == ("agent c",))
        net.start("c")
        assert (await starting).lost and await payloads(store) == [b"confirmed"]


async def forgets_a_backup_s_holders(net, has_stale_copy):
    net.start("a", "b")
    async with net.leader() as (store, writer):
        await held_by(store, writer, LOADER, "a", "b")
    restore = net.snapshot()
    net.start("c")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
        await until(lambda: store._peers["agent a"].extent.last >= writer.position.index)
        await net.kill("a", wipe=not has_stale_copy)
        await writer.append("journal", b"confirmed")
    await net.kill("b", wipe=True)
    await net.kill("c")
    restore()
    (net.disk / BACKUP).write_text("{}")
    net.start(*["a"] * has_stale_copy)
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: store.awaited() and store.latest().is_own != has_stale_copy)
        before = store.latest().rank
        for name in "bc" if has_stale_copy else "ab":
            store.forget(f"agent {name}")
        await asyncio.wait([starting], timeout=1)
        assert not starting.done() and "`ringserve recover`" in store.problems()[0].text
        net.start("c")
        await until(lambda: store.latest().rank > before)
        store.give_up()
        await starting
        assert await payloads(store) == [b"confirmed"]


@pytest.mark.parametrize("has_stale_copy", [False, True])
def test_forgetting_a_backup_s_holders_keeps_the_later_log_of_a_node_that_is_down(
    tmp_path, has_stale_copy
):
    test = partial(forgets_a_backup_s_holders, has_stale_copy=has_stale_copy)
    uvloop.run(play(test, Network(tmp_path)))
