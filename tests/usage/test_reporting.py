"""Real records, reporters, links and ledger in one process, with made-up batches."""

import asyncio
import errno
import gc
import os
import shutil
import subprocess
import time
from contextlib import asynccontextmanager

import psutil
import pytest
from msgspec.structs import replace

from ringserve import credentials
from ringserve.cli.usage import ask
from ringserve.cluster import Cluster, Settings
from ringserve.protocol.control import RingState
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.usage import Outcome, Query
from ringserve.sql import Database
from ringserve.usage import disk, line, losses, service
from ringserve.usage.ledger import Ledger
from ringserve.usage.outcomes import OutcomeReporter
from ringserve.usage.record import Record
from ringserve.usage.reporter import Reporter
from tests.usage.model import RINGS, batch, journaled, request_id, ring_id


class World:
    def __init__(self, folder):
        self.folder, self.loads = folder, [journaled(rings=("solo",))]
        self.listener = bind("127.0.0.1:0")
        credentials.issue(folder)
        Settings("c", (advertised(self.listener, None),)).write(folder)
        self.cluster = Cluster(folder)
        (folder / "store").mkdir()

    @asynccontextmanager
    async def running(self, *jobs):
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            for ending in await asyncio.gather(*tasks, return_exceptions=True):
                assert isinstance(ending, asyncio.CancelledError), ending

    @asynccontextmanager
    async def loader(self, gateways=(), has_a_past=False):
        ledger = service.LedgerService(
            Database(self.folder / "store", "ledger"),
            lambda: self.loads,
            lambda: gateways,
            has_a_past=has_a_past,
        )
        links = serve(Identity(self.cluster, "loader", "l"), self.listener, ledger.converse)
        async with self.running(ledger.run(), links):
            yield
        ledger._worker._thread.join()

    @asynccontextmanager
    async def agent(self, state="h6"):
        """Leaving this is a crash."""
        reporter = Reporter(Identity(self.cluster, "agent", "h6"), self.folder / state)
        async with self.running(reporter.run()):
            yield reporter

    async def usage(self, **fields):
        lines, answer = await ask(Identity(self.cluster, "operator", "o"), Query(**fields))
        return sum(each["rows"] for each in lines), " ".join(answer.gaps)

    def records(self):
        return list(self.folder.glob("h6/usage/*.record"))


def run_stage(reporter, *batches, generation=1):
    path = reporter.open(ring_id("solo", generation), RINGS["solo"], 0)
    record = Record(path)
    for each in batches:
        record.add(batch(*each))
    return path


async def linked(reporter):
    while not reporter._line._link:
        await asyncio.sleep(0.01)
    await reporter.flush()


@pytest.fixture
def story(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "COLLECT_S", 60)
    monkeypatch.setattr(line, "FLUSH_S", 60)
    world = World(tmp_path)
    yield lambda tell: asyncio.run(tell(world))
    world.listener.close()


def test_a_backlog_outlives_its_agent_and_a_loader_outage(story):
    async def tell(world):
        async with world.agent() as reporter:
            sessions = [[(n * 100 + s + 1, s, 0, 2) for s in range(100)] for n in range(200)]
            run_stage(reporter, *sessions)
            reporter.close(run_stage(reporter))
            assert len(world.records()) == 1
        async with world.agent() as reporter, world.loader():
            assert await world.usage() == (40_000, "")
            assert await world.usage(by="request") == (40_000, "")
            await reporter.flush()
            assert not world.records()

    story(tell)


def test_a_ledger_that_is_behind_is_waited_for_and_not_dialled_again(story, monkeypatch, caplog):
    booked, book = [], Ledger.book

    def slowly(ledger, arrivals):
        booked.extend(arrival.message.number for arrival in arrivals)
        time.sleep(3 if len(booked) == 1 else 0)
        return book(ledger, arrivals)

    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
            assert await world.usage() == (5, "")
        assert "went silent" not in caplog.text

    monkeypatch.setattr(Ledger, "book", slowly)
    monkeypatch.setattr(line, "CONFIRM_S", 2)
    monkeypatch.setattr(service, "PENDING_S", 0.05)
    caplog.set_level("INFO")
    story(tell)


def test_a_host_is_waited_for_until_it_has_settled_a_retired_generation(story, monkeypatch):
    async def tell(world):
        async with world.loader():
            async with world.agent() as reporter:
                run_stage(reporter, [(1, 0, 0, 5)])
            with monkeypatch.context() as patch:
                patch.setattr(service, "COLLECT_S", 0.1)
                world.loads = [journaled(1, RingState.RETIRED, ("solo",))]
                assert await world.usage() == (0, "host h6 did not report")
            async with world.agent() as reporter:
                assert await world.usage() == (5, "")
                await reporter.flush()
            assert await world.usage() == (5, "")

    story(tell)


@pytest.mark.parametrize(
    "event", ["reboot", "power loss", "empty disk", "old disk", "damage", "chown", "copied over"]
)
def test_only_a_clean_reboot_keeps_a_report_complete(story, monkeypatch, tmp_path, event):
    async def tell(world):
        async with world.loader():
            async with world.agent() as reporter:
                path = run_stage(reporter, [(1, 0, 0, 5)])
                assert await world.usage() == (5, "")
                shutil.copytree(tmp_path / "h6", tmp_path / "old disk", symlinks=True)
            await asyncio.sleep(0.02)  # Files' times are coarse.
            if event == "chown":
                subprocess.run(["chown", "-R", str(os.getuid()), tmp_path / "h6"], check=True)
            if event == "copied over":
                subprocess.run(["cp", "-aT", tmp_path / "old disk", tmp_path / "h6"], check=True)
            if event == "reboot":
                reporter.finish()
            if event == "damage":
                path.write_bytes(b"")
            if event in ("reboot", "power loss"):
                (tmp_path / "boot_id").write_text("0" * 36)
                monkeypatch.setattr(disk, "BOOT_ID", tmp_path / "boot_id")
            async with world.agent(event if "disk" in event else "h6"):
                rows, gaps = await world.usage()
        assert rows == 5
        assert not gaps if event in ("reboot", "chown") else losses.LOST_RECORDS in gaps

    story(tell)


def test_the_first_releases_anchor_still_vouches_for_its_disk(tmp_path):
    (tmp_path / "anchor").touch()
    anchored, boot = (tmp_path / "anchor").stat().st_ctime_ns, disk._page_cache_id(tmp_path)
    (tmp_path / "state").write_bytes(disk.STATE.pack(1, 77, 5, 5, anchored, False, boot))
    assert [disk.Disk(tmp_path).id for _ in range(2)] == [77, 77]
    assert (tmp_path / "anchor").is_symlink()


def test_stages_start_and_count_on_a_full_disk(story, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            await linked(reporter)
            files = {path.stat().st_ino for path in world.folder.glob("h6/usage/*.spare")}
            monkeypatch.setattr(os, "posix_fallocate", full)
            for start in range(2 * len(files)):
                reporter.close(run_stage(reporter))
                sessions = [(start * 1000 + seat + 1, seat, 0, 2) for seat in range(1000 >> start)]
                path = run_stage(reporter, sessions)
                assert path.stat().st_ino in files
                reporter.close(path)
                await reporter.flush()
            assert await world.usage() == (2 * sum(1000 >> n for n in range(8)), "")

    story(tell)


def test_two_machines_of_one_name_are_both_heard(story):
    async def tell(world):
        async with world.loader(), world.agent() as first:
            run_stage(first, [(1, 0, 0, 5)])
            assert await world.usage() == (5, "")
            async with world.agent("second machine") as second:
                await linked(second)
                assert await world.usage() == (5, ""), "it has run nothing"
                run_stage(second, [(2, 0, 0, 7)])
                rows, gaps = await world.usage()
        assert rows == 12 and losses.LOST_RECORDS in gaps

    story(tell)


def test_a_host_has_not_reported_while_a_gateway_uses_another_agent_of_its_name(story):
    async def tell(world):
        peers = {"h6": 123}
        gateway = OutcomeReporter(Identity(world.cluster, "gateway", "g"), peers.copy)
        async with world.loader(), world.agent() as reporter, world.running(gateway.run()):
            await linked(gateway)
            assert await world.usage() == (0, "host h6 did not report")
            peers["h6"] = reporter._line._identity.incarnation
            assert await world.usage() == (0, "")

    story(tell)


@pytest.mark.parametrize("copy", ["old", "empty"])
def test_a_ledger_that_comes_back_with_less_says_so(story, tmp_path, copy):
    async def tell(world):
        async with world.agent() as reporter:
            for session in 1, 2:
                shutil.copytree(tmp_path / "store", tmp_path / ("empty", "old")[session - 1])
                async with world.loader():
                    run_stage(reporter, [(session, 0, 0, 5)])
                    assert await world.usage() == (5 * session, "")
            shutil.rmtree(tmp_path / "store")
            (tmp_path / copy).rename(tmp_path / "store")
            async with world.loader():
                rows, gaps = await world.usage()
        assert rows == {"old": 5, "empty": 0}[copy] and losses.LOST_LEDGER in gaps

    story(tell)


@pytest.mark.parametrize("copy", ["old", "empty", "whole"])
def test_a_gateway_reveals_a_ledger_that_forgot_when_no_host_can(story, tmp_path, copy):
    async def tell(world):
        world.loads = []
        gateway = OutcomeReporter(Identity(world.cluster, "gateway", "g"), dict)
        async with world.running(gateway.run()):
            for name in "empty", "old", "whole":
                shutil.copytree(tmp_path / "store", tmp_path / name)
                if name != "whole":
                    async with world.loader(gateways=["g"]):
                        assert await world.usage() == (0, "")
            shutil.rmtree(tmp_path / "store")
            (tmp_path / copy).rename(tmp_path / "store")
            async with world.loader(gateways=["g"]):
                assert (losses.LOST_OUTCOMES in (await world.usage())[1]) == (copy != "whole")

    story(tell)


def test_a_ledger_with_no_debts_is_trusted_only_once_a_host_has_vouched_for_it(story, monkeypatch):
    async def tell(world):
        world.loads = []
        async with world.loader(), world.agent() as reporter:
            while not reporter._disk.confirmed:
                await asyncio.sleep(0.01)
        async with world.loader():
            with monkeypatch.context() as patch:
                patch.setattr(service, "COLLECT_S", 0.1)
                assert await world.usage() == (0, "host h6 did not report")
            async with world.agent():
                assert await world.usage() == (0, "")
                assert "knows generation 2" in (await world.usage(generation=2))[1]

    story(tell)


def test_usage_of_a_load_that_the_loader_does_not_know_yet_is_kept(story):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)], generation=2))
            rows, gaps = await world.usage()
            assert rows == 0 and "generation 2 ring solo" in gaps
            world.loads.append(journaled(2, rings=("solo",)))
            assert await world.usage() == (5, "")

    story(tell)


def backlog(first):
    """More sessions than one report holds."""
    return [[(first + n * 100 + s, s, 0, 1) for s in range(100)] for n in range(50)]


def test_usage_of_a_load_that_is_never_known_leaves_later_reports_complete(story):
    async def tell(world):
        async with world.agent() as reporter:
            reporter.close(run_stage(reporter, *backlog(1), generation=2))
            between = time.time()
            reporter.close(run_stage(reporter, [(9000, 0, 0, 5)], generation=2))
            after = time.time()
            reporter.close(run_stage(reporter, [(9001, 0, 0, 7)]))
            async with world.loader():
                assert "generation 2 ring solo" in (await world.usage(since=between))[1]
                assert await world.usage(since=after) == (7, "")
        assert len(world.records()) >= 2

    story(tell)


@pytest.mark.parametrize("agent", ["stalls", "older"])
def test_a_refused_backlog_that_stops_short_may_hide_usage_of_any_time(story, monkeypatch, agent):
    exchange = line.LedgerLine.exchange

    async def only_the_first_record(ledger, report):
        if agent == "stalls" and not report.more:
            await asyncio.Event().wait()
        return await exchange(
            ledger,
            replace(report, parts=report.parts[:1] * report.more, persists=agent == "stalls"),
        )

    async def tell(world):
        world.loads = []
        async with world.agent() as reporter:
            reporter.close(run_stage(reporter, *backlog(1), generation=2))
            between = time.time()
            reporter.close(run_stage(reporter, [(9000, 0, 0, 5)], generation=2))
            async with world.loader():
                while "ring solo" not in (await world.usage())[1]:
                    await asyncio.sleep(0.1)
                assert "generation 2 ring solo" in (await world.usage(since=between))[1]

    monkeypatch.setattr(service, "CATCH_UP_S", 2)
    monkeypatch.setattr(line.LedgerLine, "exchange", only_the_first_record)
    story(tell)


def test_a_load_that_is_learnt_amid_a_backlog_does_not_hide_the_part_that_was_refused(
    story, monkeypatch
):
    book = Ledger.book

    async def tell(world):
        def and_then_learn(ledger, arrivals):
            replies = book(ledger, arrivals)
            if any(reply.refused for reply in replies):
                world.loads = [*world.loads[:1], journaled(2, rings=("solo",))]
            return replies

        monkeypatch.setattr(Ledger, "book", and_then_learn)
        monkeypatch.setattr("ringserve.usage.reporter.HARVEST_S", 60)
        async with world.loader(), world.agent() as reporter:
            await world.usage()
            run_stage(reporter, *backlog(1), generation=2)
            rows, gaps = await world.usage()
            assert 0 < rows < 5000 and "generation 2 ring solo" in gaps
            assert await world.usage() == (5000, "")

    story(tell)


def test_a_gateway_sends_its_outcomes_before_it_exits(story):
    async def tell(world):
        outcomes = OutcomeReporter(Identity(world.cluster, "gateway", "g"), dict)
        async with world.loader(), world.agent():
            async with world.running(outcomes.run()):
                await linked(outcomes)
                for number in range(3000):
                    outcomes.add(Outcome(request_id(number), 0, "a\0b", 1.8e9, "refused"))
                await outcomes.flush()
            (tenant,), _ = await ask(Identity(world.cluster, "operator", "o"), Query("tenant"))
        assert (tenant["tenant"], tenant["refused"]) == ("a\0b", 3000)

    story(tell)


def test_a_lost_ledger_is_noticed_with_no_witness_and_taints_no_later_load(story, tmp_path):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
            assert await world.usage() == (5, "")
        async with world.loader(has_a_past=True), world.agent():
            assert await world.usage() == (5, "")
        shutil.rmtree(tmp_path / "store")
        (tmp_path / "store").mkdir()
        shutil.rmtree(tmp_path / "h6")
        world.loads = []
        async with world.loader(has_a_past=True), world.agent():
            rows, gaps = await world.usage()
            assert rows == 0 and gaps.startswith(losses.NEW_LEDGER)
            assigned, served = journaled(2, rings=("solo",))
            later = replace(assigned.load, saved_at=time.time())
            world.loads.append((replace(assigned, load=later), served))
            assert await world.usage(generation=2) == (0, "")

    story(tell)


def during_the_first_ranges(reporter, action):
    exchange = reporter._line.exchange

    async def once(report):
        if report.parts:
            reporter._line.exchange = exchange
            action()
        return await exchange(report)

    reporter._line.exchange = once


def test_a_link_that_breaks_in_a_report_leaves_no_record_open(story, request):
    def cut():
        raise LinkError("cut")

    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            during_the_first_ranges(reporter, cut)
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
            assert await world.usage() == (5, "")
            await reporter.flush()
            mapped = [each.path for each in psutil.Process().memory_maps()]
            assert [path for path in mapped if path.startswith(f"{world.folder}/h6")] == []

    gc.disable()  # An idle agent makes too little garbage to start a collection.
    request.addfinalizer(gc.enable)
    story(tell)


def test_a_record_that_is_used_again_during_a_report_counts_for_its_new_stage(story):
    async def tell(world):
        def reuse():
            reporter._spares.wanted += 1  # As on a full disk.
            reporter.close(unused)
            run_stage(reporter, [(9999, 0, 0, 5)], generation=2)

        world.loads.append(journaled(2, rings=("solo",)))
        async with world.loader(), world.agent() as reporter:
            await linked(reporter)
            sessions = [[(n * 100 + s + 1, s, 0, 2) for s in range(100)] for n in range(50)]
            run_stage(reporter, *sessions)
            unused = run_stage(reporter)
            during_the_first_ranges(reporter, reuse)
            assert await world.usage(generation=1) == (10_000, "")
            assert await world.usage(generation=2) == (5, "")

    story(tell)
