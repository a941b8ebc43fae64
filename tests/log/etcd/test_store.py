"""Three loaders' stores in one process, on real etcd members."""

import asyncio
import shutil
import signal
import time
from contextlib import AsyncExitStack, suppress
from functools import wraps

import pytest

from ringserve.log.errors import DeposedError, FullError, StoreError
from ringserve.log.etcd import store as replicated
from ringserve.log.etcd import tail
from ringserve.log.etcd.peers import GREET_S
from ringserve.log.store import create
from ringserve.proof.local import HANG_S
from ringserve.proof.processes import send_signal
from ringserve.protocol.cluster import Settings
from ringserve.protocol.link import bind, serve
from ringserve.system.errors import RingserveError
from tests.log.etcd.members import ALL
from tests.log.network import save_recovery
from tests.log.stores import CLUSTER_ID, identity, running

pytestmark = pytest.mark.slow


async def until(condition):
    async with asyncio.timeout(HANG_S):
        while not (found := condition()):
            await asyncio.sleep(0.02)
    return found


class Loader:
    """It uses its store as a loader's shell does."""

    def __init__(self, loaders, name):
        self._loaders, self.name = loaders, name
        self.folder = loaders.members.root / name
        self.listener = bind("127.0.0.1:0")
        self.task = self.store = self.writer = None
        self.excuse = ""

    async def _run(self):
        own = identity(self._loaders.cluster, name=self.name)
        self.folder.mkdir(exist_ok=True)
        async with running(own, self._loaders.members.url, self.folder) as self.store:
            with self.listener.dup() as listener:
                async with asyncio.TaskGroup() as jobs:
                    jobs.create_task(serve(own, listener, self.store.converse))
                    await self._stand()

    async def _stand(self):
        while True:
            try:
                await self.store.stand(lambda excuse: setattr(self, "excuse", excuse))
                self.writer = await self.store.start()
                await self.writer.ended()
            except StoreError as error:
                print(self.name, error)
            finally:
                self.writer = None
                await self.store.resign()

    def start(self):
        self.task = asyncio.create_task(self._run())

    async def stop(self, *, wipe=False):
        task, self.task = self.task, None
        if task:
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task
        self.store = None
        if wipe:
            shutil.rmtree(self.folder)

    async def payloads(self, stream="journal"):
        await until(lambda: self.store)
        pages = self.store.reader.pages(stream, 0)
        return [record.payload async for page in pages for record in page]

    async def has(self, payloads, stream="journal"):
        async with asyncio.timeout(HANG_S):
            while await self.payloads(stream) != payloads:
                await asyncio.sleep(0.05)


class Loaders:
    def __init__(self, members):
        self.members, self.cluster = members, members.root / "cluster"
        self.all = [Loader(self, name) for name in "abc"]
        identity(self.cluster)
        addresses = ("{}:{}".format(*each.listener.getsockname()) for each in self.all)
        Settings(CLUSTER_ID, tuple(addresses)).write(self.cluster)

    async def leader(self):
        return await until(lambda: next((each for each in self.all if each.writer), None))

    async def append(self, payload, stream="journal", release=0):
        return await (await self.leader()).writer.append(stream, payload, release)

    async def stuck(self):
        [one] = await until(lambda: [e for e in self.all if e.store and e.store.awaited()])
        return one

    async def trimmed(self):
        keys = {"key": tail.key(0), "range_end": tail.END, "keys_only": True}
        await until(
            lambda: (found := self.members.ask(ALL, "kv/range", **keys)) and "kvs" not in found
        )


def scene(test):
    """Run the test with three started loaders on a new log."""

    async def run(members, monkeypatch):
        monkeypatch.setattr(replicated, "TRIM_S", 0.2)
        create(members.url, CLUSTER_ID)
        loaders = Loaders(members)
        async with AsyncExitStack() as stack:
            for loader in loaders.all:
                stack.enter_context(loader.listener)
                stack.push_async_callback(loader.stop)
                loader.start()
            stack.callback(lambda: print([each.excuse for each in loaders.all]))
            await test(loaders, monkeypatch)

    @wraps(test, assigned=("__name__", "__doc__"), updated=())
    def wrapper(members, monkeypatch):
        asyncio.run(run(members, monkeypatch))

    del wrapper.__wrapped__
    return wrapper


async def learns_of_a_restore(loaders, restore):
    async def cold_at():
        for each in loaders.all:
            await each.stop()
        for each in loaders.all:
            each.start()
        return (await loaders.leader()).writer.cold_at

    def end_every_etcd():
        send_signal([members.family(each)[1] for each in ALL], signal.SIGKILL)
        members.assert_whole()

    members = loaders.members
    members.kill(leader := members.leader())
    members.start(leader)
    members.assert_whole()
    end_every_etcd()
    assert await cold_at() == 0
    stopped_at = int(time.time())
    if restore == "stopped":
        members.kill(*ALL)
        members.start(*ALL)
        members.assert_whole()
    else:
        tokens = {path: path.read_bytes() for path in members.root.glob("disk[01]/data/token")}
        await until(lambda: all(at.read_bytes() not in (b"", old) for at, old in tokens.items()))
        members.signal(signal.SIGSTOP, *ALL)
        for path, old in tokens.items():
            path.write_bytes(old)
        members.signal(signal.SIGCONT, *ALL)
        end_every_etcd()
    assert stopped_at <= (first := await cold_at()) <= time.time()
    members.kill(leader := members.leader())
    members.start(leader)
    members.assert_whole()
    assert await cold_at() == first


@scene
async def test_a_leader_learns_that_the_members_processes_were_stopped_together(loaders, _):
    await learns_of_a_restore(loaders, "stopped")


@scene
async def test_a_leader_learns_that_two_folders_went_back_under_their_processes(loaders, _):
    await learns_of_a_restore(loaders, "running")


@scene
async def test_every_loader_gets_each_record_and_a_successor_goes_on(loaders, _):
    payloads = [b"small", bytes(range(256)) * 20_000, b"last"]
    for payload in payloads:
        await loaders.append(payload)
    await (await loaders.leader()).writer.prove()
    for loader in loaders.all:
        await loader.has(payloads)
    await (await loaders.leader()).stop()
    await loaders.append(b"next")
    assert await (await loaders.leader()).payloads() == [*payloads, b"next"]
    with pytest.raises(RingserveError, match="already holds a log"):
        create(loaders.members.url, CLUSTER_ID)


@scene
async def test_a_woken_leader_confirms_nothing(loaders, _):
    await loaders.append(b"before")
    old, woken = await loaders.leader(), asyncio.Event()
    loop, writer = asyncio.get_running_loop(), old.writer
    old.store._worker.begin(lambda: asyncio.run_coroutine_threadsafe(woken.wait(), loop).result())
    late = writer.submit("journal", b"late")
    new = await until(lambda: next((e for e in loaders.all if e.writer and e is not old), None))
    await new.writer.append("journal", b"after")
    woken.set()
    with pytest.raises(DeposedError):
        await late.confirmed
    await old.has([b"before", b"after"])


@scene
async def test_an_empty_loader_copies_what_etcd_has_dropped_before_it_leads(loaders, _):
    await loaders.append(b"load")
    await loaders.append(b"old key", "keys")
    await loaders.append(big := bytes(20 << 20), "keys", release=2**60)
    await loaders.trimmed()
    empty, *others = loaders.all
    for loader in others:
        await loader.stop()
    await empty.stop(wipe=True)
    empty.start()
    assert "only on other loaders" in (await loaders.stuck()).store.problems()[0].text
    others[0].start()
    await empty.has([big], "keys")
    await others[0].stop()
    await loaders.append(b"next")
    assert await empty.payloads() == [b"load", b"next"]


@scene
async def test_a_loader_whose_copy_is_damaged_copies_the_log_again(loaders, _):
    await loaders.append(b"load")
    await loaders.trimmed()
    await (damaged := loaders.all[0]).stop()
    (damaged.folder / "log.sqlite").write_bytes(b"x" * 8192)
    damaged.start()
    await until((damaged.folder / "log.damaged").exists)
    await damaged.has([b"load"])


@scene
async def test_a_new_log_is_refused_over_patronis_store_until_it_is_converted(loaders, _):
    for loader in loaders.all:
        await loader.stop(wipe=loader.folder.exists())
    assert loaders.members.ask(ALL, "kv/deleterange", key=b"head")
    assert loaders.members.ask(ALL, "kv/put", key=b"/service/ringserve/initialize", value=b"1")
    with pytest.raises(RingserveError, match="upgrade steps"):
        create(loaders.members.url, CLUSTER_ID)
    first, second, converter = loaders.all
    first.start()
    assert "upgrade steps" in (await loaders.stuck()).store.problems()[0].text
    replicated.create(loaders.members.url, CLUSTER_ID, awaits_upgrade=True)
    second.start()
    await until(lambda: all("earlier release" in each.excuse for each in (first, second)))
    (converter.folder / replicated.OLD_STORE).mkdir(parents=True)
    converter.start()
    assert await loaders.leader() is converter
    await loaders.append(b"converted")
    await converter.stop()
    await loaders.append(b"next")


@scene
async def test_a_full_tail_refuses_keys_and_not_the_journal(loaders, monkeypatch):
    monkeypatch.setattr(tail, "MAX_TAIL_BYTES", 10_000)
    leader = await loaders.leader()
    standbys = [each for each in loaders.all if each is not leader]
    for standby in standbys:
        await standby.stop()
    await loaders.append(keys := bytes(20_000), "keys")
    await until(lambda: leader.writer.full)
    with pytest.raises(FullError):
        await loaders.append(b"more", "keys")
    await loaders.append(b"unload")
    assert "start a standby" in leader.store.problems()[-1].text
    standbys[0].start()
    await until(lambda: not leader.writer.full)
    await loaders.append(b"more", "keys")
    await standbys[0].has([keys, b"more"], "keys")


@scene
async def test_with_no_quorum_one_loader_takes_a_turn_that_commits_nothing(loaders, _):
    await loaders.append(b"before")
    writer = (await loaders.leader()).writer
    loaders.members.signal(signal.SIGSTOP, 0, 1)
    pending = writer.submit("journal", b"unsure")
    with pytest.raises(StoreError):
        await pending.saved
    await until(loaders.all[0].store.awaited)
    await until(lambda: all("no quorum" in each.excuse for each in loaders.all[1:]))
    assert await loaders.stuck() is loaders.all[0]
    loaders.members.signal(signal.SIGCONT, 0, 1)
    await loaders.append(b"after")
    found = await (await loaders.leader()).payloads()
    assert found in ([b"before", b"after"], [b"before", b"unsure", b"after"])


async def recovers_from_the_latest_copy(loaders, monkeypatch, old_disks):
    """Only the second loader has the last commit."""
    first, second, third = loaders.all
    await first.stop(wipe=True)
    await third.stop()
    await loaders.append(b"two")
    await second.stop()
    loaders.members.kill(*ALL)
    for member in ALL:
        loaders.members.put_back(member, old_disks[member])
    loaders.members.start(*ALL)
    # All are up from here on, so one that answers late must not pass for one that is away.
    monkeypatch.setattr("ringserve.log.etcd.peers.GREET_S", HANG_S)
    for loader in loaders.all:
        loader.start()
    await until(lambda: any("recover" in each.excuse for each in loaders.all if each.store))
    await until(lambda: first.store.awaited() and not first.store.latest().is_own)
    assert [record.payload for record in await first.store.read_latest()] == [b"one", b"two"]
    (await loaders.stuck()).store.give_up()
    assert (await loaders.leader()).writer.lost
    await loaders.append(b"three")
    for loader in loaders.all:
        await loader.has([b"one", b"two", b"three"])


@scene
async def test_a_lost_etcd_waits_for_recover_and_goes_on_from_the_latest_copy(loaders, monkeypatch):
    await loaders.append(b"one")
    await recovers_from_the_latest_copy(loaders, monkeypatch, [None] * 3)


@scene
async def test_a_recovery_gives_up_the_later_copy_of_a_loader_that_is_away(loaders, _):
    members, (*others, away) = loaders.members, loaders.all
    await loaders.append(b"one")
    for loader in loaders.all:
        await loader.has([b"one"])
    for loader in others:
        await loader.stop()
    old_disks = list(map(members.copy_disk, ALL))
    await loaders.append(b"lost")
    await away.stop()
    members.kill(*ALL)
    for member in ALL:
        members.put_back(member, old_disks[member])
    members.start(*ALL)
    for loader in others:
        loader.start()
    leader = await loaders.leader()
    recovery = await save_recovery(leader.writer, leader.folder)
    away.start()
    await away.has([b"one", recovery])


@scene
async def test_loaders_notice_that_every_disk_of_etcd_went_back(loaders, monkeypatch):
    await loaders.append(b"one")
    await loaders.all[2].has([b"one"])
    old_disks = list(map(loaders.members.copy_disk, ALL))
    await recovers_from_the_latest_copy(loaders, monkeypatch, old_disks)


@scene
async def test_a_recovery_never_starts_from_less_than_the_log_that_was_offered(
    loaders, monkeypatch
):
    first, second, third = loaders.all
    await loaders.append(b"one")
    await second.has([b"one"])
    for loader in loaders.all:
        await loader.stop(wipe=loader is not second)
    loaders.members.kill(*ALL)
    for member in ALL:
        loaders.members.put_back(member)
    loaders.members.start(*ALL)
    monkeypatch.setattr("ringserve.log.etcd.follower.LAST_WORD_S", 0)
    third.listener.close()
    for loader in first, second:
        loader.start()

    def is_offered():
        return first.store and first.store.awaited() and not first.store.latest().is_own

    await until(is_offered)
    second.task.cancel()
    first.store.give_up()
    await second.stop()
    await until(lambda: first.store.latest().is_own or first.writer)
    await asyncio.sleep(2 * GREET_S)
    assert not first.writer
    monkeypatch.setattr("ringserve.log.etcd.follower.LAST_WORD_S", HANG_S)
    second.start()
    await until(is_offered)
    first.store.give_up()
    await loaders.append(b"two")
    await second.has([b"one", b"two"])
