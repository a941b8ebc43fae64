"""A revoked key still opens the rows that it sealed, but proves no copy of the log."""

import asyncio
import shutil

from ringserve.log.holders import LOADER
from ringserve.log.records import PAGE_BYTES
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from tests.log.network import end, held_by, lead, payloads, scene, until


async def with_two_loads(net):
    net.start("a", "b", "c")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
        for payload in b"first", b"second":
            await writer.append("journal", payload)


def lose_the_loader_s_disk(net):
    shutil.rmtree(net.disk)
    net.disk.mkdir()


def rotate(net):
    for _ in range(3):
        credentials.rotate(Cluster(net.folder))


@scene
async def test_a_loader_with_no_log_believes_no_copy_under_a_revoked_key(net):
    await with_two_loads(net)
    await net.kill("a", "b", "c")
    rotate(net)
    credentials.revoke(Cluster(net.folder))
    rotate(net)
    lose_the_loader_s_disk(net)
    net.start("a", "b", "c")
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: starting.done() or sum(p.is_damaged for p in store._peers.values()) > 2)
        assert store.awaited() == (LOADER,) and not starting.done()
        await end(starting)


@scene
async def test_the_copies_of_holders_in_contact_outlast_a_revocation(net):
    await with_two_loads(net)
    await net.kill("a", "b", "c")
    rotate(net)
    net.start("a", "b", "c")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
    credentials.revoke(Cluster(net.folder))
    lose_the_loader_s_disk(net)
    async with net.leader() as (store, _):
        assert await payloads(store) == [b"first", b"second"]


@scene
async def test_an_old_disk_that_is_being_filled_does_not_condemn_the_copies_of_an_earlier_key(net):
    await with_two_loads(net)
    put_back = net.snapshot()
    later = [bytes([number]) * PAGE_BYTES for number in range(3)]
    async with net.leader() as (store, writer):
        for payload in later:
            await writer.append("journal", payload)
        await until(lambda: store._peers["agent c"].extent.last >= writer.position.index)
    await net.kill("a", "b", wipe=True)
    rotate(net)
    put_back()
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: not store.latest().is_own)
        store.give_up()
        await starting
        assert await payloads(store) == [b"first", b"second", *later]
