"""The loader's service for keys, with gateways that log them and send them after a recovery."""

import asyncio
import math
import struct
import threading
import time
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.loader import keys
from ringserve.loader.key_store import Keys
from ringserve.loader.keys import KeyService
from ringserve.protocol.control import SILENT_S, Bind, Bound, KeyPage, SendKeys
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.keys import NONE_RETIRED, PAGE, RETENTION_S, ForKeyLog
from ringserve.protocol.marks import Mark, Marked
from ringserve.protocol.signing import Signer
from ringserve.system import clock
from ringserve.usage import key_keeper, key_log
from ringserve.usage.key_keeper import KeyKeeper
from ringserve.usage.key_log import KeyLog
from tests.loader.world import World, plan

COUNT, AT, TERM = 2 * PAGE + 7, 1.8e9, 7


def logged(number, generation=1):
    return Bound(0, bytes(16), generation, number.to_bytes(16), AT - 1, 77, 5)


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.002)


class Core:
    """As much of a loader as the service sees."""

    def __init__(self):
        self.sure = True
        self.counts = []
        self.state = SimpleNamespace(recoveries=(), gateways={"g1", "g2"}, sources={})
        self.state.halted, self.state.highest_generation, self.state.agents = "", 0, set()
        self.state.tombstones = NONE_RETIRED
        self.signer = Signer(Ed25519PrivateKey.generate())

    def unix_time(self, now):
        return AT

    def counted(self, part, commits):
        self.counts.append(commits)

    def signed_mark(self):
        return Mark(1, 1, self.counts[-1])

    def recover(self, *gateways, clock_off_s=0, dropped=()):
        at = AT + clock_off_s + len(self.state.recoveries)
        self.state.terms = [SimpleNamespace(term=TERM + 1 + len(self.state.recoveries))]
        self.state.recoveries += (
            SimpleNamespace(at=at, gateways=gateways, dropped_gateways=dropped),
        )


class Gateway:
    """A gateway's keeper, and the loader's end of its link."""

    def __init__(self, service, name, keeper):
        self.peer = SimpleNamespace(name=name, role="agent" if name == "h1" else "gateway")
        self.service, self.keeper = service, keeper
        self.answers, self.pages = {}, []
        self.most_pages = math.inf
        service.linked(self)

    def send(self, message):
        if isinstance(message, Bound):
            self.answers[message.question] = message
        elif isinstance(message, SendKeys) and len(self.pages) < self.most_pages:
            self.keeper.send_page(self.reply, message)

    def reply(self, page):
        self.pages.append(page)
        self.service.take_page(self, page)

    async def ask(self, *numbers):
        """The generation of each key that is answered. A free one is bound to 9."""
        self.answers.clear()
        for number in numbers:
            self.service.ask(self, Bind(number, number.to_bytes(16), bytes(16), 9))
        # Questions are answered in order, so the others' turn is over once this one's is.
        self.service.ask(self, Bind(-1, SENTINEL.request, bytes(16), 9))
        await until(lambda: -1 in self.answers)
        return [self.answers[n].generation if n in self.answers else None for n in numbers]


SENTINEL = logged(10**9)


@asynccontextmanager
async def running(*jobs):
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        for outcome in await asyncio.gather(*tasks, return_exceptions=True):
            assert isinstance(outcome, asyncio.CancelledError), outcome


@asynccontextmanager
async def cluster(folder, core=None):
    """Gateways g1 and g2 can be linked, and g1 has logged `COUNT` keys that the store lacks."""
    is_new = core is None
    core = core or Core()
    service = KeyService(folder, core)
    keepers = {}
    for name in "g1", "g2", "blank":
        (folder / name).mkdir(exist_ok=True)
        keepers[name] = KeyKeeper(log := KeyLog(folder / name))
        if is_new and name != "blank":
            log.begin(TERM)
            if name == "g1":
                log.add(*map(logged, range(COUNT)))

    def link(name, disk=None):
        return Gateway(service, name, keepers[disk or name])

    async with running(service.run(), *(each.run(lambda _: None) for each in keepers.values())):
        asker = link("asker", "blank")
        await asker.ask()
        yield SimpleNamespace(core=core, service=service, link=link, ask=asker.ask)


def kinds(service):
    return [problem.kind for problem in service.problems()]


def test_a_host_is_awaited_once_a_gateway_is_forgotten_and_returns_only_signed_keys(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            copies = [c.core.signer.copy(replace(logged(n), cached=16)) for n in (1, 2)]
            KeyLog(tmp_path / "g2").add(copies[0], replace(copies[1], generation=3), logged(3))
            c.core.signer = Signer(Ed25519PrivateKey.generate(), ended=c.core.signer.signers)
            c.core.state.agents = {"h1"}
            c.core.recover("g1")
            c.core.state.gateways.remove("g1")
            await until(lambda: not c.service.awaited())
            assert await c.ask(1) == [None] and "host h1" in c.service.problems()[0].text
            c.link("h1", "g2")
            await until(lambda: not kinds(c.service))
            assert await c.ask(1, 2, 3) == [1, 9, 9]

    asyncio.run(main())


@pytest.mark.parametrize(("survivor", "hosts"), [("g1", {"h2", "h3"}), ("h1", {"h1", "h2"})])
def test_no_dead_host_is_awaited_if_a_survivor_has_every_key(tmp_path, survivor, hosts):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.state.agents = hosts
            c.core.recover("g1")
            c.core.state.gateways &= {survivor}
            c.link(survivor, "g2")
            await until(lambda: not kinds(c.service))
            assert await c.ask(1) == [9]

    asyncio.run(main())


@pytest.mark.parametrize("in_the_halt", [False, True])
def test_two_absent_hosts_are_awaited_though_another_gateway_survives(tmp_path, in_the_halt):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.state.agents = {"h1", "h2"}
            if in_the_halt:
                c.core.recover("g2", dropped=("g1",))
            else:
                c.core.recover("g1", "g2")
            c.core.state.gateways.remove("g1")
            c.link("g2")
            await until(lambda: not c.service.awaited())
            assert await c.ask(1) == [None] and kinds(c.service) == ["keys_awaited"]
            KeyLog(tmp_path / "blank").add(c.core.signer.copy(logged(1)))
            c.link("h1", "blank")
            await until(lambda: not kinds(c.service))
            assert await c.ask(1, 2) == [1, 9]

    asyncio.run(main())


def test_unknown_keys_wait_until_every_named_gateway_has_sent_its_whole_log(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.recover("g1", "g2")
            assert await c.ask(0, COUNT) == [None, None]
            assert "g1" in c.service.problems()[0].text
            c.link("g1")
            await until(lambda: c.service.awaited() == ["g2"])
            assert await c.ask(*range(COUNT + 1)) == [1] * COUNT + [None]
            assert kinds(c.service) == ["keys_awaited"]
            c.link("g2")
            await until(lambda: not kinds(c.service))
            assert await c.ask(COUNT) == [9]

    asyncio.run(main())


def test_a_log_is_sent_once_for_each_recovery_and_never_without_one(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            g1 = c.link("g1")
            g1.reply(KeyPage(AT, (logged(COUNT),), 0))
            assert await c.ask(COUNT) == [9] and len(g1.pages) == 1
            c.core.recover("g1")
            await until(lambda: not c.service.awaited())
        async with cluster(tmp_path, c.core) as c:
            g1 = c.link("g1")
            assert await c.ask(COUNT + 1) == [9] and not g1.pages
            c.core.recover()  # The last one's gateways still count.
            assert c.service.awaited() == ["g1"]
            await until(lambda: not c.service.awaited())
            assert sum(len(page.keys) for page in g1.pages) == COUNT

    asyncio.run(main())


def test_a_log_that_was_cut_off_is_sent_again_from_its_start(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.recover("g1")
            first = c.link("g1")
            first.reply = first.pages.append  # The page is lost with its link.
            await until(lambda: first.pages)
            c.service.disconnected(first)
            c.link("g1")
            await until(lambda: not c.service.awaited())
            assert await c.ask(*range(COUNT)) == [1] * COUNT

    asyncio.run(main())


def test_a_gateway_that_was_not_named_sends_its_log_too(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.recover()
            g1 = c.link("g1")
            await until(lambda: g1.pages and not g1.pages[-1].keys)
            assert await c.ask(0, COUNT) == [1, 9]

    asyncio.run(main())


@pytest.mark.parametrize("has_served", [False, True])
def test_a_gateway_on_a_new_disk_is_awaited_until_it_is_forgotten(tmp_path, has_served):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.recover("g1")
            g1 = c.link("g1", "blank")
            if has_served:
                g1.keeper.serving(TERM + 1)
            await until(lambda: g1.pages)
            await c.ask()
            assert await c.ask(0) == [None]
            c.core.state.gateways.remove("g1")
            await until(lambda: not c.service.awaited())
            c.core.state.gateways.add("g1")
            assert await c.ask(0) == [9]

    asyncio.run(main())


@pytest.mark.parametrize("clock_off_s", [-3600, 3600])
def test_the_recovering_loader_s_clock_does_not_decide_which_logs_are_whole(tmp_path, clock_off_s):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.recover("g1", "g2", clock_off_s=clock_off_s)
            g1, g2 = c.link("g1", "blank"), c.link("g2")
            g1.keeper.serving(TERM + 1)
            await until(lambda: g1.pages and g2.pages)
            for _ in g1, g2:  # Pages and questions take turns.
                await c.ask()
            await c.ask()
            assert c.service.awaited() == ["g1"]

    asyncio.run(main())


def test_a_log_that_cannot_be_read_is_not_taken_for_a_whole_one(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(key_keeper, "RETRY_S", 0.01)

    async def main():
        async with cluster(tmp_path) as c:
            (unreadable := tmp_path / "g1" / "keys" / "1.v3").mkdir()
            c.core.recover("g1")
            c.link("g1")
            await until(lambda: "cannot send" in caplog.text)
            assert await c.ask(COUNT) == [None]
            unreadable.rmdir()
            await until(lambda: not c.service.awaited())

    asyncio.run(main())


def test_a_log_that_a_power_loss_has_ended_with_zeros_gives_back_every_key_around_them(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            with max((tmp_path / "g1" / "keys").glob("*.v4")).open("ab") as file:
                file.write(bytes(200))
            KeyLog(tmp_path / "g1").add(logged(COUNT))
            c.core.recover("g1")
            c.link("g1")
            await until(lambda: not c.service.awaited())
            assert await c.ask(*range(COUNT + 2)) == [1] * (COUNT + 1) + [9]

    asyncio.run(main())


def test_a_page_that_is_too_long_ends_the_link(tmp_path):
    with pytest.raises(LinkError):
        KeyService(tmp_path, Core()).take_page(None, KeyPage(AT, (logged(0),) * (PAGE + 1), 0))


def test_no_key_is_bound_while_the_loader_is_not_sure_nor_later_for_a_refused_request(
    tmp_path, monkeypatch
):
    async def main():
        async with cluster(tmp_path) as c:
            c.core.sure = False
            g1, counts, looks = c.link("g1"), list(c.core.counts), []
            c.service.ask(g1, Bind(1, (1).to_bytes(16), bytes(16), 1))
            wait = c.service._news.wait
            monkeypatch.setattr(c.service._news, "wait", lambda: looks.append(1) or wait())
            await until(lambda: looks)
            assert c.core.counts == counts and not g1.answers
            later = SimpleNamespace(now=lambda: clock.now() + SILENT_S)
            monkeypatch.setattr(keys, "clock", later)
            c.core.sure = True
            assert await c.ask(1) == [9]

    asyncio.run(main())


def test_a_store_that_is_emptied_while_in_use_tells_the_loader_before_it_binds(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            assert await c.ask(1) == [9]
            counts = c.core.counts

            def counted(part, commits):
                c.core.sure &= commits >= counts[-1]
                counts.append(commits)

            c.core.counted = counted
            for path in tmp_path.glob("keys.sqlite*"):
                path.unlink()
            c.service.ask(g1 := c.link("g1"), Bind(1, (1).to_bytes(16), bytes(16), 2))
            await until(lambda: not c.core.sure)
            assert counts[-1] == 0 and not g1.answers

    asyncio.run(main())


def test_a_gateway_that_has_been_told_of_a_key_halts_a_store_that_lacks_it(tmp_path):
    world, link = World(), Mock()
    with closing(Keys(tmp_path)) as keys:
        keys.open(AT)
    world.load(plan())

    async def main():
        service = KeyService(tmp_path, world.core)
        async with running(service.run()):
            service.ask(link, Bind(1, bytes(16), bytes(16), 1))
            await until(lambda: link.send.called)

    asyncio.run(main())
    sent = [call.args[0] for call in link.send.call_args_list]
    assert list(map(type, sent)) == [Marked, ForKeyLog, Bound]
    world["g1"].mark = sent[0].mark
    world.restart()
    world.core.counted("keys", 0)
    world.run(5)
    assert world.core.state.halted == "the key store lacks commits that gateway g1 has seen"


def test_keys_are_dated_on_the_cluster_s_clock_whatever_the_machine_s_says(tmp_path):
    async def main():
        async with cluster(tmp_path) as c:
            c.service.ask(g1 := c.link("g1"), Bind(1, bytes(16), bytes(16), 1, only_looks=True))
            await until(lambda: g1.answers)
            assert (g1.answers[1].at, g1.answers[1].born) == (AT, AT * 1000)

    asyncio.run(main())


def test_keys_that_cannot_be_bound_are_a_problem(tmp_path):
    (tmp_path / "keys.sqlite").write_text("This is no database, and is long enough to show it.")

    async def main():
        service = KeyService(tmp_path, Core())
        async with running(service.run()):
            await until(lambda: kinds(service))
        return kinds(service)

    assert asyncio.run(main()) == ["keys_down"]


def test_a_stalled_disk_holds_up_a_key_and_no_page_overtakes_it(tmp_path):
    stalled, go_on = threading.Event(), threading.Event()

    class Slow(KeyLog):
        def add(self, *keys):
            stalled.set()
            assert go_on.wait(60)
            super().add(*keys)

    async def main():
        keeper, heard = KeyKeeper(Slow(tmp_path)), []
        async with running(keeper.run(heard.append)):
            keeper.serving(TERM)
            keeper.keep(logged(1))
            await until(lambda: heard or stalled.is_set())
            keeper.send_page(heard.append, SendKeys(AT))
            assert not heard
            go_on.set()
            await until(lambda: len(heard) == 2)
        assert heard == [logged(1), KeyPage(AT, (logged(1),), TERM)]

    asyncio.run(main())


def test_a_torn_log_loses_only_its_end_and_old_hours_go(tmp_path, monkeypatch):
    log = KeyLog(tmp_path)
    log.add(logged(1))
    with max((tmp_path / "keys").glob("*.v4")).open("ab") as file:
        file.write(bytes(10))
    log.add(logged(2))
    assert list(log.newest_first()) == [logged(2), logged(1)]
    much_later = log.sure = max(time.time(), AT) + RETENTION_S + 7200
    monkeypatch.setattr(key_log, "time", SimpleNamespace(time=lambda: much_later))
    log.add(logged(3))
    assert list(log.newest_first()) == [logged(3)]


def test_a_log_of_earlier_formats_opens_whole_and_counts_as_older_than_any_recovery(tmp_path):
    (folder := tmp_path / "keys").mkdir()
    hour, fields = int(time.time() // 3600), (b"k" * 16, b"h" * 16, 3, AT, True)
    (folder / f"{hour}.v1").write_bytes(struct.pack("<16s16sQd?", *fields))
    (folder / f"{hour}.v2").write_bytes(struct.pack("<16s16sQd?Q", *fields, 77))
    log = KeyLog(tmp_path)
    log.begin(TERM)
    log.add(logged(1))
    old = [Bound(0, b"h" * 16, 3, b"k" * 16, AT, load_id) for load_id in (77, 0)]
    assert list(log.newest_first()) == [logged(1), *old] and log.begun_in() == 0
