"""Appending and reading, on a store with no node."""

import asyncio

import pytest

from ringserve.log import writer as writing
from ringserve.log.errors import DeposedError, FullError
from ringserve.log.reader import Reader
from ringserve.log.store import create
from ringserve.system.errors import RingserveError
from tests.log.stores import CLUSTER_ID, next_page, one_disk


async def payloads(reader, stream, after=0):
    return [record.payload async for page in reader.pages(stream, after) for record in page]


def test_each_stream_is_read_back_in_order_in_a_later_term(tmp_path):
    async def scene():
        many = [bytes([n]) * 300_000 for n in range(12)]
        async with one_disk(tmp_path) as (_, writer):
            await asyncio.gather(*(writer.append("keys", each) for each in many))
            entry = await writer.append("journal", b"load")
        with pytest.raises(DeposedError):
            await writer.append("journal", b"late")
        async with one_disk(tmp_path) as (store, later):
            assert later.term > writer.term and later.inherited == entry.index
            assert await payloads(store.reader, "keys") == many
            assert await payloads(store.reader, "journal") == [b"load"]
            assert await payloads(store.reader, "journal", entry.index) == []

    asyncio.run(scene())


def test_a_release_drops_only_the_earlier_records_of_its_own_stream(tmp_path):
    async def scene():
        async with one_disk(tmp_path) as (store, writer):
            first = await writer.append("usage", b"old")
            await writer.append("keys", b"key")
            await writer.append("usage", b"restated", release=2**60)
            await writer.append("usage", b"more")
            assert await payloads(store.reader, "usage") == [b"restated", b"more"]
            assert await payloads(store.reader, "keys") == [b"key"]
            assert await store.reader.has(first.position)

    asyncio.run(scene())


def test_a_position_of_another_log_is_not_in_this_one(tmp_path):
    async def scene():
        async with one_disk(tmp_path / "a") as (_, other):
            foreign = await other.append("keys", b"key")
        async with one_disk(tmp_path / "b") as (store, writer):
            own = await writer.append("keys", b"key")
            assert own.index == foreign.index
            assert not await store.reader.has(foreign.position)
            assert writer.outline.lacks(foreign.position)
            assert not writer.outline.lacks(own.position)

    asyncio.run(scene())


def test_another_process_can_wait_for_a_record(tmp_path):
    async def scene():
        async with one_disk(tmp_path) as (store, writer):
            reader = Reader.beside_loader(store.copy_location, CLUSTER_ID)
            waiting = asyncio.create_task(next_page(reader, "usage", 0))
            record = await writer.append("usage", b"totals")
            assert await waiting == [record]
            reader.close()

    asyncio.run(scene())


def test_keys_are_refused_at_their_bound_and_the_journal_goes_ahead(tmp_path, monkeypatch):
    async def scene():
        async with one_disk(tmp_path) as (_, writer):
            keys = [writer.submit("keys", bytes(1 << 20)) for _ in range(3)]
            with pytest.raises(FullError):
                writer.submit("keys", bytes(1 << 20))
            entry = await writer.append("journal", b"unload")
            assert entry.index < (await keys[-1].confirmed).index
            await writer.append("keys", bytes(1 << 20))

    monkeypatch.setattr(writing, "MAX_UNCONFIRMED_BYTES", 4 << 20)
    asyncio.run(scene())


def test_a_log_is_not_created_over_another(tmp_path):
    create(tmp_path, CLUSTER_ID)
    with pytest.raises(RingserveError, match="already holds a log"):
        create(tmp_path, CLUSTER_ID)
    with pytest.raises(RingserveError, match="another cluster"):
        create(tmp_path, "other")
