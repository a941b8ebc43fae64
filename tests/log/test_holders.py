"""The default store's copy holders, on real files and links."""

import asyncio
import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from ringserve.log.errors import StoreError
from ringserve.log.holders import LOADER, choose
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from ringserve.system import clock
from tests.log.network import held_by, lead, payloads, save_recovery, scene, until


async def with_history(net, *names):
    """Leave two loads in the log, and return a function that puts the loader's disk between."""
    net.start(*names)
    holders = names if len(names) == 3 else (*names, LOADER)
    async with net.leader() as (store, writer):
        await held_by(store, writer, *holders)
        await writer.append("journal", b"first")
    put_back = net.snapshot()
    async with net.leader() as (store, writer):
        await writer.append("journal", b"second")
    return put_back


def query(net, name, sql):
    path = net.folder / name / ("log.sqlite" if name == "loader" else "log-copy/log.sqlite")
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        return database.execute(sql).fetchall()


@scene
async def test_a_loader_on_an_old_disk_catches_up_beside_a_dead_node(net):
    put_back = await with_history(net, "a", "b", "c")
    put_back()
    await net.kill("a")
    async with net.leader() as (store, writer):
        assert await payloads(store) == [b"first", b"second"]
        assert not writer.lost


@scene
async def test_a_loader_on_an_empty_disk_gets_all_that_is_not_released(net):
    net.start("a", "b", "c")
    keys = [os.urandom(400_000) for _ in range(12)]
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", "b", "c")
        indexes = []
        for n, each in enumerate(keys):
            indexes.append((await writer.append("keys", each)).index)
            await writer.append("journal", bytes([n]))
        await writer.append("keys", b"", release=indexes[5])
        await writer.prove()
        await until(lambda: query(net, "b", "SELECT 1 FROM log_rows WHERE size > 9999")[7:] == [])
    shutil.rmtree(net.disk)
    net.disk.mkdir()
    async with net.leader() as (store, writer):
        assert await payloads(store, "keys") == [*keys[5:], b""]
        assert await payloads(store) == [bytes([n]) for n in range(12)]


@scene
async def test_running_holders_say_that_their_disks_went_back_though_every_copy_agrees(net):
    (await with_history(net, "a", "b", "c"))()
    async with net.leader() as (store, writer):
        await until(lambda: not store.doubted())
        await writer.prove()
    restores = [net.snapshot(name) for name in ("loader", "a", "b", "c")]
    async with net.leader() as (store, writer):
        await writer.append("journal", b"lost")
    for put_back in restores:
        put_back()
    for _ in range(2):
        async with net.leader() as (store, writer):
            await until(lambda: not store.problems())
            assert await payloads(store) == [b"first", b"second"]
            assert len(store.doubted()) >= 2


@scene
async def test_a_small_cluster_waits_for_every_node(net):
    put_back = await with_history(net, "a", "b")
    put_back()
    await net.kill("b")
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: store.awaited() == ("agent b",))
        assert "agent b" in store.problems()[0].text
        net.start("b")
        await starting
        assert await payloads(store) == [b"first", b"second"]


@scene
async def test_dead_holders_are_replaced_and_delete_their_copies_on_return(net):
    put_back = await with_history(net, "a", "b", "c")
    async with net.leader() as (store, writer):
        net.start("d", "e")
        await net.kill("a")
        await until(lambda: "agent a" not in store.holders())
        await writer.prove()
        await net.kill("b")
        await held_by(store, writer, "c", "d", "e")
        await writer.append("journal", b"third")
        net.start("a", "b")
        for name in "ab":
            await until(lambda name=name: not query(net, name, "SELECT 1 FROM log_rows"))
    put_back()
    await net.kill("c")
    async with net.leader() as (store, writer):
        assert await payloads(store) == [b"first", b"second", b"third"]


@scene
async def test_with_most_holders_away_a_record_is_saved_and_confirmed_later(net):
    await with_history(net, "a", "b", "c")
    async with net.leader() as (store, writer):
        await net.kill("a", "b", wipe=True)
        pending = writer.submit("journal", b"unload")
        await pending.saved
        assert await until(lambda: writer.away) == ("agent a", "agent b")
        assert not pending.confirmed.done() and b"unload" not in await payloads(store)
        assert [problem.kind for problem in store.problems()] == ["copies_away"]
        net.start("a")
        await pending.confirmed
        assert not writer.away and not store.problems()


@scene
async def test_holders_whose_disks_stall_count_as_away(net):
    await with_history(net, "a", "b", "c")
    async with net.leader() as (_, writer):
        read, write = os.pipe()
        for name in "ab":
            net.nodes[name][0]._worker.begin(lambda: os.read(read, 1))
        pending = writer.submit("journal", b"unload")
        await until(lambda: writer.away == ("agent a", "agent b"))
        assert pending.saved.done() and not pending.confirmed.done()
        os.write(write, b"..")
        await pending.confirmed


@scene
async def test_forget_lets_a_leader_go_on_without_most_holders(net):
    await with_history(net, "a", "b", "c")
    async with net.leader() as (store, writer):
        await net.kill("a", "b")
        pending = writer.submit("journal", b"third")
        store.forget("agent a")
        store.forget("agent b")
        await pending.confirmed
        await held_by(store, writer, "c", LOADER)


@scene
async def test_forget_lets_a_loader_start_from_the_latest_survivor(net):
    await with_history(net, "a", "b", "c")
    await net.kill("a", "b", wipe=True)
    net.start("a")
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: store.awaited() == ("agent a", "agent b"))
        store.forget("agent a")
        await until(lambda: store.awaited() == ("agent b",))
        store.forget("agent b")
        assert (await starting).lost
        assert await payloads(store) == [b"first", b"second"]


@scene
async def test_with_every_copy_gone_only_giving_up_starts_a_log(net):
    await with_history(net, "a", "b", "c")
    await net.kill("a", "b", "c")
    shutil.rmtree(net.disk)
    net.disk.mkdir()
    async with net.loader() as store:
        starting = asyncio.create_task(lead(store))
        await until(lambda: store.awaited() == (LOADER,))
        store.give_up()
        writer = await starting
        assert writer.lost and await payloads(store) == []
        await writer.append("journal", b"recovered")
    net.start("a", "b", "c")
    async with net.loader() as store:
        while True:  # A node's higher promise may end one term.
            try:
                await held_by(store, await lead(store), "a", "b", "c")
                break
            except StoreError:
                await store.resign()
        assert await payloads(store) == [b"recovered"]


@scene
async def test_a_recovery_gives_up_the_later_copy_of_a_holder_that_is_away(net):
    await with_history(net, "a", "b", "c")
    await net.kill("a", "b")
    shutil.rmtree(net.folder / "loader.old")
    snapshots = [net.snapshot(name) for name in ("loader", "a", "b")]
    net.start("a")
    async with net.leader() as (_, writer):
        await writer.append("journal", b"lost")
    await net.kill("a", "c")
    for put_back in snapshots:
        put_back()
    net.start("a", "b")
    async with net.leader() as (_, writer):
        recovery = await save_recovery(writer, net.disk)
    await net.kill("b")  # So nothing is confirmed until the third holder has taken this log.
    net.start("c")
    async with net.leader() as (store, writer):
        await writer.append("journal", b"after")
        assert await payloads(store) == [b"first", b"second", recovery, b"after"]


@scene
async def test_a_disk_from_before_any_node_gives_way_to_their_log(net):
    put_back = net.snapshot()
    net.start("a")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", LOADER)
        await writer.append("journal", b"load")
    put_back()
    await net.kill("a")
    async with net.leader() as (store, writer):
        net.start("a")
        with pytest.raises(StoreError, match="agent a"):
            await writer.ended()
        await store.resign()
        await lead(store)
        assert await payloads(store) == [b"load"]


@scene
async def test_the_loaders_disk_alone_confirms_nothing(net):
    async with net.leader() as (store, writer):
        writer.needs_node = True
        pending, proof = writer.submit("journal", b"load"), asyncio.create_task(writer.prove())
        await pending.saved
        await until(lambda: writer.away and store._lead.confirmed.index >= pending.record.index)
        assert not pending.confirmed.done() and not proof.done()
        assert [problem.kind for problem in store.problems()] == ["copies_away"]
        net.start("a")
        await asyncio.gather(pending.confirmed, proof)
        assert query(net, "a", "SELECT 1 FROM log_rows WHERE stream = 'journal'")


@scene
async def test_a_loader_on_its_first_disk_awaits_a_node_that_has_shown_it_a_later_log(net):
    """A standby keeps no links, so two such loaders would otherwise take turns for ever."""
    put_back = net.snapshot()
    net.start("a")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", LOADER)
        await writer.append("journal", b"load")
    await net.kill("a")
    put_back()
    async with net.leader() as (store, writer):
        net.start("a")
        with pytest.raises(StoreError, match="agent a knows a later log"):
            await writer.ended()
        await store.resign()
        await net.kill("a")
        await until(lambda: "agent a" not in store._peers)
        starting = asyncio.create_task(lead(store))
        await until(lambda: store.awaited() or starting.done())
        assert store.awaited() == ("agent a",)
        net.start("a")
        await starting
        assert await payloads(store) == [b"load"]


@scene
async def test_a_node_whose_disk_failed_once_is_chosen_if_there_is_no_other(net):
    net.start("a")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", LOADER)
        store.enrol([])
        net.start("b")
        (
            await until(lambda: (peer := store._peers.get("agent b")) and peer.said and peer)
        ).failed_at = clock.now() + 1000
        store.enrol(["agent b"])
        await held_by(store, writer, "a", "b", LOADER)


@scene
async def test_a_holder_that_stops_hands_its_copy_over(net):
    await with_history(net, "a", "b", "c")
    async with net.leader() as (store, writer):
        net.start("d", "e")
        await until(lambda: len(store._peers) == 6 and net.nodes["b"][0]._link)
        await writer.append("journal", b"third")
        await asyncio.gather(*(net.nodes[name][0].hand_over() for name in "ab"))
        await net.kill("a", "b")
        await held_by(store, writer, "c", "d", "e")


@scene
async def test_copies_are_unreadable_to_nodes_and_outlast_three_rotations(net):
    await with_history(net, "a", "b", "c")
    await net.kill("a", "b", "c")
    held = b"".join(path.read_bytes() for path in (net.folder / "a/log-copy").glob("*.sqlite*"))
    assert b"journal" in held and b"second" not in held
    for _ in range(9):
        credentials.rotate(Cluster(net.folder))
    shutil.rmtree(net.disk)
    net.disk.mkdir()
    net.start("a", "b", "c")
    async with net.leader() as (store, _):
        assert await payloads(store) == [b"first", b"second"]


@scene
async def test_a_key_that_the_loader_has_left_behind_proves_no_later_log(net):
    """A thief of the old credential writes a log of its own to one node."""
    net.start("a")
    async with net.leader() as (store, writer):
        await held_by(store, writer, "a", LOADER)
        await writer.append("journal", b"first")
    put_back = net.snapshot()
    for _ in range(3):
        async with net.leader() as (store, writer):
            await writer.append("journal", b"forged")
    await net.kill("a")
    forged = net.snapshot("a")
    shutil.rmtree(net.folder / "a")
    put_back()
    for _ in range(3):
        credentials.rotate(Cluster(net.folder))
    net.start("a")
    async with net.leader() as (store, writer):
        await writer.append("journal", b"second")
    await net.kill("a")
    forged()
    net.start("a")
    async with net.leader() as (store, writer):
        assert await payloads(store) == [b"first", b"second"]


@scene
async def test_a_holder_cannot_leave_out_or_alter_a_record(net):
    await with_history(net, "a", "b", "c")
    async with net.leader() as (store, writer):
        await writer.append("journal", b"third")
        for name in "abc":
            count = "SELECT COUNT(*) FROM log_rows WHERE stream = 'journal'"
            await until(lambda name=name, count=count: query(net, name, count) == [(3,)])
    await net.kill("a", "b", "c")
    first = "number = (SELECT MIN(number) FROM log_rows WHERE stream = 'journal')"
    query(net, "a", f"DELETE FROM log_rows WHERE {first}")
    shutil.rmtree(net.disk)
    net.disk.mkdir()
    net.start("a", "b")
    async with net.loader() as store:
        await store.stand(print)
        await until(lambda: len(store._peers) == 3)
        store._peers["agent b"] = store._peers.pop("agent b")  # The first among equals is read.
        starting = asyncio.create_task(store.start())
        await until(lambda: store.awaited() == ("agent a", "agent c"))
        net.start("c")
        await starting
        assert await payloads(store) == [b"first", b"second", b"third"]


@scene
async def test_a_damaged_copy_is_made_again_on_a_node_and_on_the_loader(net):
    await with_history(net, "a", "b", "c")
    await net.kill("a")
    for name in "a", "loader":
        query(net, name, "UPDATE log_rows SET body = x'00' WHERE stream = 'journal'")
    async with net.loader() as store:
        with pytest.raises(StoreError, match="damaged"):
            await lead(store)
            await payloads(store)
        await store.resign()
        writer = await lead(store)
        assert await payloads(store) == [b"first", b"second"]
        inode = (copy := net.folder / "a/log-copy/log.lock").stat().st_ctime_ns
        net.start("a")
        await until(lambda: copy.exists() and copy.stat().st_ctime_ns != inode)
        await net.kill("b")
        await writer.append("journal", b"third")
        assert not query(net, "a", "SELECT 1 FROM log_rows WHERE body = x'00'")


def test_holders_are_on_separate_machines_and_off_the_loaders_where_possible():
    machines = {"agent a": "1", "agent b": "1", "agent c": "2", "agent d": "L", "agent e": "3"}
    assert choose(machines, "L", [{"agent b", "agent d"}]) == ["agent b", "agent c", "agent e"]
    assert "agent e" not in choose(machines, "L", [{"agent e"}], shunned={"agent e"})
    del machines["agent e"]
    assert choose(machines, "L", [set()]) == ["agent a", "agent c", "agent d"]
