"""Real records, logs, links and ledger in one process, with made-up batches."""

import asyncio
import errno
import gc
import os
import shutil
import time
from contextlib import asynccontextmanager

import psutil
import pytest

from ringserve import credentials
from ringserve.cli.backup import _fetch
from ringserve.cli.usage import ask
from ringserve.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.usage import Outcome, Query
from ringserve.sql import Database
from ringserve.usage import log, service
from ringserve.usage import reporter as reporting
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
    async def agent(self, state="h6", role="agent", name="h6"):
        """Leaving this is a crash."""
        reporter = Reporter(Identity(self.cluster, role, name), self.folder / state)
        async with self.running(reporter.run()):
            yield reporter

    def gateway(self):
        return self.agent("g", "gateway", "g")

    async def usage(self, column="rows", **fields):
        lines, answer = await ask(Identity(self.cluster, "operator", "o"), Query(**fields))
        return sum(each[column] for each in lines), " ".join(gap.cause for gap in answer.gaps)

    def lose_ledger(self):
        for path in self.folder.glob("store/*"):
            path.unlink()

    def records(self):
        return list(self.folder.glob("h6/usage/*.record"))


def run_stage(reporter, *batches, generation=1):
    path = reporter.open(ring_id("solo", generation), RINGS["solo"], 0)
    record = Record(path)
    for each in batches:
        record.add(batch(*each))
    return path


def answered(number):
    return Outcome(
        request_id(number), 1, "acme", time.time(), "completed", 2, 0, 1, exchange=number
    )


def full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def story(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "COLLECT_S", 60)
    monkeypatch.setattr(service, "DIAL_S", 0)
    monkeypatch.setattr(reporting, "FLUSH_S", 60)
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
        async with world.agent(), world.loader():
            assert await world.usage() == (40_000, "")
            assert await world.usage(by=("request",)) == (40_000, "")
            assert not world.records()

    story(tell)


def test_the_outcomes_of_100_000_requests_wait_for_the_loader(story):
    async def tell(world):
        async with world.agent() as reporter:
            for number in range(1, 100_001):
                reporter.add(answered(number))
        async with world.agent(), world.loader():
            assert await world.usage("completed", by=("tenant",)) == (100_000, "")

    story(tell)


@pytest.mark.parametrize(
    "event", ["crash", "clean reboot", "power loss", "old disk", "empty disk", "damage"]
)
def test_only_a_loss_of_records_leaves_a_gap(story, monkeypatch, tmp_path, event):
    async def tell(world):
        async with world.loader(gateways=["g"]):
            async with world.gateway(), world.agent() as reporter:
                path = run_stage(reporter, [(1, 0, 0, 5)])
                assert await world.usage() == (5, "")
                if event == "clean reboot":
                    reporter.close(path)
                    await reporter.flush()
            if event in ("clean reboot", "power loss"):
                (tmp_path / "boot").write_text("another")
                monkeypatch.setattr(log, "BOOT_ID", tmp_path / "boot")
            elif event == "damage":
                path.write_bytes(b"x" * 5000)
            elif event != "crash":
                (tmp_path / "h6").rename(tmp_path / "old")
                if event == "old disk":
                    shutil.copytree(tmp_path / "old", tmp_path / "h6")
            async with world.gateway(), world.agent():
                rows, gaps = await world.usage()
        assert rows == 5 and ("lost power" in gaps) == (event not in ("crash", "clean reboot"))

    story(tell)


def test_a_run_is_not_closed_while_one_of_its_stages_lives(story):
    async def tell(world):
        async with world.loader():
            async with world.agent() as reporter:
                dying = Record(reporter.open(ring_id("solo"), RINGS["solo"], 0))
                dying.add(batch((1, 0, 0, 5)))
                assert await world.usage() == (5, "")
            async with world.agent():
                assert (await world.usage())[1]
                dying.add(batch((1, 0, 5, 6)))
                del dying
                assert await world.usage() == (6, "")

    story(tell)


@pytest.mark.parametrize("copy", ["empty", "old", "backup"])
def test_a_ledger_that_comes_back_with_less_catches_up(story, tmp_path, monkeypatch, copy):
    monkeypatch.setattr(log, "SEGMENT_BYTES", 1)

    async def tell(world):
        (tmp_path / "copy").mkdir()
        async with world.agent() as reporter, world.loader():
            run_stage(reporter, [(1, 0, 0, 5)])
            assert await world.usage() == (5, "")
            if copy == "backup":
                await _fetch(Identity(world.cluster, "operator", "o"), tmp_path / "copy")
        if copy == "old":
            shutil.copytree(tmp_path / "store", tmp_path / "copy", dirs_exist_ok=True)
        async with world.agent() as reporter, world.loader():
            run_stage(reporter, [(2, 0, 0, 7)], generation=2)  # No journal ever has it.
            reporter.add(answered(1))
            assert await world.usage() == (12, "")
        world.lose_ledger()
        shutil.copytree(tmp_path / "copy", tmp_path / "store", dirs_exist_ok=True)
        async with world.agent(), world.gateway(), world.loader(["g"], has_a_past=True):
            assert await world.usage() == (12, "")
            assert await world.usage(generation=2) == (7, "")
            assert await world.usage("completed", by=("tenant",)) == (1, "")

    story(tell)


def test_a_restored_backup_is_incomplete_until_every_gateway_has_reported(
    story, tmp_path, monkeypatch
):
    async def tell(world):
        (tmp_path / "copy").mkdir()
        async with world.agent():
            async with world.loader():
                await world.usage()
                await _fetch(Identity(world.cluster, "operator", "o"), tmp_path / "copy")
            world.lose_ledger()
            shutil.copytree(tmp_path / "copy", tmp_path / "store", dirs_exist_ok=True)
            async with world.loader(gateways=["g"]):
                with monkeypatch.context() as patch:
                    patch.setattr(service, "COLLECT_S", 0.2)
                    assert "restored backup" in (await world.usage())[1]
                async with world.gateway():
                    assert await world.usage() == (0, "")

    story(tell)


def test_a_lost_ledger_is_noticed_with_no_older_log_and_taints_no_later_load(story):
    async def tell(world):
        async with world.loader(["g"], has_a_past=True), world.agent(), world.gateway():
            assert "ledger was lost" in (await world.usage())[1]
            world.loads.append(journaled(2, rings=("solo",), saved_at=time.time() + 2))
            assert await world.usage(generation=2) == (0, "")

    story(tell)


@pytest.mark.parametrize("limit", ["DAYS", "GIB"])
def test_a_log_levels_off_and_a_lost_ledger_says_what_is_gone(story, monkeypatch, limit):
    monkeypatch.setattr(log, "SEGMENT_BYTES", 1)
    monkeypatch.setenv(f"RINGSERVE_USAGE_LOG_{limit}", "1e-9")

    async def tell(world):
        async with world.agent() as reporter:
            async with world.loader():
                for session in range(1, 11):
                    await world.usage()
                    reporter.close(run_stage(reporter, [(session, 0, 0, 5)]))
                    assert await world.usage() == (5 * session, "")
            assert len(list(world.folder.glob("h6/usage/log/*/*"))) <= 3
            world.lose_ledger()
            async with world.loader(has_a_past=True):
                assert "no longer has" in (await world.usage())[1]

    story(tell)


def test_age_deletes_nothing_that_the_ledger_lacks(story, monkeypatch):
    monkeypatch.setattr(log, "SEGMENT_BYTES", 1)
    monkeypatch.setenv("RINGSERVE_USAGE_LOG_DAYS", "1e-9")

    async def tell(world):
        async with world.agent() as reporter:
            for session in range(1, 6):
                reporter.close(run_stage(reporter, [(session, 0, 0, 5)]))
                await reporter._round()
            async with world.loader():
                assert await world.usage() == (25, "")

    story(tell)


def test_stages_start_and_count_on_a_full_disk(story, monkeypatch):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            await world.usage()
            files = {path.stat().st_ino for path in world.folder.glob("h6/usage/*.spare")}
            with monkeypatch.context() as patch:
                patch.setattr(os, "posix_fallocate", full)
                patch.setattr(os, "pwrite", full)
                for start in range(2 * len(files)):
                    reporter.close(run_stage(reporter))
                    seats = range(1000 >> start)
                    path = run_stage(reporter, [(start * 1000 + n + 1, n, 0, 2) for n in seats])
                    assert path.stat().st_ino in files
                    reporter.close(path)
                    reporter.add(answered(start * 1000 + 1))
                    await world.usage()
                    await world.usage()
                assert await world.usage("completed", by=("tenant",)) == (8, "")
            await world.usage()
        world.lose_ledger()
        async with world.loader(), world.agent():
            assert await world.usage() == (2 * sum(1000 >> n for n in range(8)), "")

    story(tell)


def test_a_range_that_no_disk_has_taken_stays_in_its_record(story, monkeypatch):
    async def tell(world):
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwrite", full)
            async with world.agent() as reporter:
                reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
                await reporter._round()
        async with world.loader(), world.agent():
            assert await world.usage() == (5, "")

    story(tell)


def test_a_log_that_ends_in_a_torn_entry_is_read_up_to_it(story):
    async def tell(world):
        async with world.agent() as reporter:
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
            await reporter._round()
        with max(world.folder.glob("h6/usage/log/*/*")).open("ab") as segment:
            segment.write(log.LENGTH.pack(900) + b"half")
        async with world.loader(), world.agent():
            assert await world.usage() == (5, "")

    story(tell)


def test_two_machines_of_one_name_are_both_heard(story):
    async def tell(world):
        async with world.loader(), world.agent() as first, world.agent("other") as second:
            run_stage(first, [(1, 0, 0, 5)])
            run_stage(second, [(2, 0, 0, 7)])
            while not (first._link and second._link):
                await asyncio.sleep(0.01)
            await world.usage()
            assert await world.usage() == (12, "")

    story(tell)


def test_an_ended_record_is_unmapped_at_once(story, request):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            reporter.close(run_stage(reporter, [(1, 0, 0, 5)]))
            assert await world.usage() == (5, "")
            mapped = [each.path for each in psutil.Process().memory_maps()]
            assert [path for path in mapped if path.startswith(f"{world.folder}/h6")] == []

    gc.disable()  # An idle agent makes too little garbage to start a collection.
    request.addfinalizer(gc.enable)
    story(tell)


def test_a_record_that_is_used_again_during_a_round_counts_for_its_new_stage(story):
    async def tell(world):
        def append_and_reuse(taken):
            del reporter._append
            reporter._append(taken)
            reporter._spares._wanted += 1  # As on a full disk.
            reporter.close(unused)
            run_stage(reporter, [(9999, 0, 0, 5)], generation=2)

        async with world.loader(), world.agent() as reporter:
            await world.usage()
            sessions = [[(n * 100 + s + 1, s, 0, 2) for s in range(100)] for n in range(50)]
            run_stage(reporter, *sessions)
            unused = run_stage(reporter)
            reporter._append = append_and_reuse
            assert await world.usage(generation=1) == (10_000, "")
            assert await world.usage(generation=2) == (5, "")

    story(tell)
