"""What nodes log reaches the ledger, whatever is killed, full or lost."""

import errno
import gc
import os
import shutil
import threading
import time
import zlib
from base64 import b64encode
from contextlib import AsyncExitStack, closing
from pathlib import Path
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.client.link import ask_ledger as ask
from ringserve.protocol.handshake import Identity
from ringserve.protocol.usage import Accept, Entry, Query
from ringserve.usage import log, record, scribe, service
from ringserve.usage import reporter as reporting
from tests.usage.model import RINGS, batch, ring_id
from tests.usage.world import answered, fill_disk, full, new_stage, run_stage, until


def test_a_backlog_outlives_its_agent_and_a_loader_outage(story):
    async def tell(world):
        async with world.agent() as reporter:
            sessions = [[(n * 100 + s + 1, s, 0, 2) for s in range(100)] for n in range(200)]
            await run_stage(reporter, *sessions)
            reporter.close(await run_stage(reporter))
            await until(lambda: len(world.records()) == 1)
        async with world.agent(), world.loader():
            assert await world.usage() == (40_000, "")
            assert await world.usage(by=("request",)) == (40_000, "")
            await until(lambda: not world.records())

    story(tell)


def test_the_deliveries_of_100_000_requests_wait_for_the_loader(story):
    async def tell(world):
        async with world.agent() as reporter:
            for number in range(1, 100_001):
                reporter.add(answered(number))
        async with world.agent(), world.loader():
            assert await world.completed() == (100_000, "")

    story(tell)


@pytest.mark.parametrize(
    "event", ["crash", "clean reboot", "power loss", "old disk", "empty disk", "damage"]
)
def test_only_a_loss_of_records_leaves_a_gap(story, monkeypatch, tmp_path, event):
    async def tell(world):
        async with world.loader():
            async with world.gateway(), world.agent() as reporter:
                path = await run_stage(reporter, [(1, 0, 0, 5)])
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
        assert rows == 5 and ("h6 lost power" in gaps) == (event not in ("crash", "clean reboot"))

    story(tell)


def test_a_run_is_not_closed_while_one_of_its_stages_lives(story):
    async def tell(world):
        async with world.loader():
            async with world.agent() as reporter:
                dying = new_stage(reporter)[1]
                dying.add(batch((1, 0, 0, 5)))
                assert await world.usage() == (5, "")
            async with world.agent():
                gaps = (await world.usage())[1]
                assert "h6 did not report" in gaps and "lost" not in gaps
                dying.add(batch((1, 0, 5, 6)))
                del dying
                assert await world.usage() == (6, "")

    story(tell)


@pytest.mark.parametrize("limit", ["DAYS", "GIB"])
def test_a_log_levels_off_and_a_lost_ledger_says_what_is_gone(story, monkeypatch, limit):
    monkeypatch.setenv(f"RINGSERVE_USAGE_LOG_{limit}", "1e-9")

    async def tell(world):
        world.disk = log.Disk(segment_bytes=1)
        async with world.agent() as reporter:
            async with world.loader():
                for session in range(1, 11):
                    await world.usage()
                    reporter.close(await run_stage(reporter, [(session, 0, 0, 5)]))
                    assert await world.usage() == (5 * session, "")
            assert len(list(world.folder.glob("h6/usage/log/*/*.segment"))) <= 3
            world.lose_ledger()
            async with world.loader():
                assert "no longer has" in (await world.usage())[1]

    story(tell)


def test_age_deletes_nothing_that_the_ledger_lacks(story, monkeypatch):
    monkeypatch.setenv("RINGSERVE_USAGE_LOG_DAYS", "1e-9")

    async def tell(world):
        world.disk = log.Disk(segment_bytes=1)
        async with world.agent() as reporter:
            for session in range(1, 6):
                reporter.close(await run_stage(reporter, [(session, 0, 0, 5)]))
                await reporter._round()
            async with world.loader():
                assert await world.usage() == (25, "")

    story(tell)


def test_stages_start_and_count_on_a_full_disk(story, monkeypatch):
    async def tell(world):
        async with world.loader(), world.gateway(), world.agent() as reporter:
            await world.usage()
            with monkeypatch.context() as patch:
                fill_disk(patch)
                for start in range(8):
                    reporter.close(await run_stage(reporter))
                    seats = range(1000 >> start)
                    path = await run_stage(
                        reporter, [(start * 1000 + n + 1, n, 0, 2) for n in seats]
                    )
                    reporter.close(path)
                    reporter.add(answered(start * 1000 + 1))
                    await world.usage()
                    await reporter._round()
                assert await world.completed() == (8, "")
            await world.usage()
        world.lose_ledger()
        async with world.loader(), world.gateway(), world.agent():
            await world.accept_loss()
            assert await world.usage() == (2 * sum(1000 >> n for n in range(8)), "")

    story(tell)


def test_a_range_that_no_disk_has_taken_stays_in_its_record(story):
    async def tell(world):
        world.disk = log.Disk(fsync=full)
        async with world.agent() as reporter:
            reporter.close(await run_stage(reporter, [(1, 0, 0, 5)]))
            await reporter._round()
            await reporter._round()
        for segment in world.folder.glob("h6/usage/log/*/*.segment"):
            segment.write_bytes(b"")
        world.disk = log.Disk()
        async with world.loader(), world.agent():
            assert (await world.usage())[0] == 5

    story(tell)


@pytest.mark.parametrize("reserve", ["is enough", "runs out"])
def test_a_full_disk_is_named_and_a_restored_ledger_has_its_answers_or_a_gap(
    story, monkeypatch, reserve
):
    async def tell(world):
        world.disk = log.Disk(segment_bytes=50_000 if reserve == "is enough" else 300)
        async with world.loader() as ledger, world.gateway() as gateway:
            await world.usage()
            with monkeypatch.context() as patch:
                fill_disk(patch)
                for number in range(240):
                    gateway.add(answered(number))
                    await gateway._writer.call(int)
                assert await world.completed() == (240, "")
                await until(ledger.problems)
                assert [(each.kind, each.subject) for each in ledger.problems()] == [
                    ("disk_full", "g")
                ]
                gateway._scribe.log.close()
        world.lose_ledger()
        async with world.loader(), world.gateway():
            await world.accept_loss()
            count, gaps = await world.completed()
        assert (count, gaps) == (240, "") if reserve == "is enough" else "could not write" in gaps

    story(tell)


def test_a_stalled_disk_holds_up_no_event_loop_and_is_named(story, monkeypatch):
    monkeypatch.setattr(reporting, "STALLED_S", 0.2)
    monkeypatch.setattr(reporting, "MAX_WAITING", 100)
    moving, pwrite = threading.Event(), os.pwrite

    async def tell(world):
        async with world.loader() as ledger, world.gateway() as gateway:
            await world.usage()
            monkeypatch.setattr(os, "pwrite", lambda *words: moving.wait(60) and pwrite(*words))
            gateway.add(answered(0))
            await until(lambda: "does not answer" in str(ledger.problems()))
            for number in range(1, 151):
                gateway.add(answered(number))
            moving.set()
            await until(lambda: not ledger.problems())
            count, gaps = await world.completed()
            assert count in (100, 101) and "no longer has" in gaps

    story(tell)


@pytest.mark.parametrize("memory", ["stays", "is full", "is emptied"])
def test_the_streams_of_a_killed_gateway_are_billed_exactly(story, tmp_path, monkeypatch, memory):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.gateway() as gateway:
            gateway.running = lambda: [running]
            running = replace(answered(1), result="unknown", completion_tokens=1)
            with monkeypatch.context() as patch:
                if memory == "is full":
                    patch.setattr(gateway.streams, "_open", full)
                gateway.passed(7, running, is_last=False)
            gateway.streams.count(7, 120)
            gateway.passed(8, answered(2), is_last=True)
        for path in tmp_path.glob("ringserve-streams-*") if memory == "is emptied" else ():
            path.unlink()
        async with world.loader(), world.gateway():
            tokens, gaps = await world.usage("completion_tokens", by=("tenant",))
            await until(lambda: not list(tmp_path.glob("ringserve-streams-*")))
            if memory == "stays":
                assert (tokens, gaps) == (123, "")
                assert await world.usage("failed", by=("tenant",)) == (1, "")
            else:
                assert tokens == 3 and "could not write" in gaps

    story(tell)


def test_a_log_that_ends_in_a_torn_entry_is_read_up_to_it(story):
    async def tell(world):
        async with world.agent() as reporter:
            reporter.close(await run_stage(reporter, [(1, 0, 0, 5)]))
            await reporter._round()
        with max(world.folder.glob("h6/usage/log/*/*.segment")).open("r+b") as segment:
            segment.truncate(reporter._scribe.log.end)
            segment.seek(0, os.SEEK_END)
            segment.write(log.LENGTH.pack(900) + b"half")
        async with world.loader(), world.agent():
            assert await world.usage() == (5, "")

    story(tell)


def test_two_machines_of_one_name_are_both_heard(story):
    async def tell(world):
        async with world.loader(), world.agent() as first, world.agent("other") as second:
            await run_stage(first, [(1, 0, 0, 5)])
            await run_stage(second, [(2, 0, 0, 7)])
            await until(lambda: first._ahead_s and second._ahead_s)
            assert await world.usage() == (12, "")

    story(tell)


def test_an_ended_record_is_unmapped_at_once(story, request):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            path = await run_stage(reporter, [(1, 0, 0, 5)])
            unnamed = f"{path.parent}/#{path.stat().st_ino} "
            assert unnamed in Path("/proc/self/maps").read_text()
            reporter.close(path)
            assert await world.usage() == (5, "")
            await reporter._round()
            assert unnamed not in Path("/proc/self/maps").read_text()

    gc.disable()  # An idle agent makes too little garbage to start a collection.
    request.addfinalizer(gc.enable)
    story(tell)


def test_a_second_process_on_one_folder_closes_nothing_of_the_first(story):
    async def tell(world):
        async with world.loader(), world.agent() as first:
            await run_stage(first, [(1, 0, 0, 5)])
            async with world.agent() as second:
                await until(lambda: second._ahead_s)
                await second.flush()
            await run_stage(first, [(2, 0, 0, 7)])
            await until(lambda: first._ahead_s)
            await world.usage()
            assert await world.usage() == (12, "")

    story(tell)


@pytest.mark.parametrize("ahead_s", [3, 6 * 3600])
def test_after_a_loader_with_a_fast_clock_a_silent_node_has_not_answered(
    story, monkeypatch, ahead_s
):
    async def tell(world):
        world.journal._ahead_s += ahead_s
        async with world.agent() as reporter, world.loader():
            await run_stage(reporter, [(1, 0, 0, 5)])
            assert await world.usage() == (5, "")
        world.journal._ahead_s -= ahead_s
        monkeypatch.setattr(service, "COLLECT_S", 0.1)
        async with world.loader():
            assert await world.usage() == (5, "host h6 did not report")

    story(tell)


def test_after_a_loader_with_a_fast_clock_periods_are_in_doubt_until_that_is_accepted(story):
    async def tell(world):
        operator = Identity(world.cluster, "operator", "o")
        world.journal._ahead_s += 6 * 3600
        async with world.agent() as reporter:
            async with world.loader():
                await world.usage()
            world.journal._ahead_s -= 6 * 3600
            async with world.loader() as ledger:
                assert await world.usage() == (0, "")
                assert "clock went back" in (await world.usage(until=time.time()))[1]
                (gap,) = (await ask(operator, Query(every_gap=True)))[1].gaps
                assert f"--accept {gap.id}" in str(ledger.problems())
                await ask(operator, Accept(gap.id))
                since = time.time()
                await run_stage(reporter, [(1, 0, 0, 5)])
                lines, answer = await ask(operator, Query(since=since, until=time.time()))
                assert lines[0]["rows"] == 5 and all(gap.accepted for gap in answer.gaps)
                assert not ledger.problems() and reporter._scribe._through < since + 3600

    story(tell)


def test_a_successor_that_started_too_early_bills_what_its_predecessor_leaves(story, tmp_path):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with AsyncExitStack() as first:
            old = await first.enter_async_context(world.gateway())
            old.running = lambda: [running]
            running = replace(answered(1), result="unknown", completion_tokens=1)
            old.passed(7, running, is_last=False)
            async with world.gateway():
                old.streams.count(7, 120)
                await first.aclose()
                async with world.loader():
                    assert await world.usage("completion_tokens", by=("tenant",)) == (120, "")

    story(tell)


def no_descriptor(*_, **__):
    raise OSError(errno.EMFILE, "Too many open files")


@pytest.mark.parametrize(
    "place", [(log.Path, "open"), (record.Mapping, "remap"), (log, "_lock")], ids=lambda p: p[1]
)
def test_files_that_cannot_be_opened_for_a_while_are_named_and_not_lost(story, monkeypatch, place):
    async def tell(world):
        async with world.agent() as reporter:
            reporter.close(await run_stage(reporter, [(1, 0, 0, 5)]))
            await reporter._round()
        async with world.agent() as reporter:
            await run_stage(reporter, [(2, 0, 0, 7)])
        real = getattr(*place)
        spared = lambda *words: not (failing and str(words[0]).startswith(("<", folder)))  # noqa: E731
        failing, folder = True, f"{world.folder}/h6"
        monkeypatch.setattr(
            *place, lambda *a, **k: (real if spared(*a) else no_descriptor)(*a, **k)
        )
        async with world.loader() as ledger, world.agent():
            await until(lambda: "Too many open files" in str(ledger.problems()))
            failing = False
            await until(lambda: not ledger.problems())
            assert await world.usage() == (12, "")

    story(tell)


@pytest.mark.parametrize("memory", ["stays", "is emptied"])
@pytest.mark.parametrize("name", ["copy-{}.0", "copy-{}.streams"])
def test_a_spare_file_that_can_never_be_read_keeps_no_dead_run_open(story, tmp_path, name, memory):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            await run_stage(reporter, [(1, 0, 0, 5)])
            reporter.passed(7, replace(answered(2), result="unknown"), is_last=False)
        path = tmp_path / "h6/usage/log" / name.format(reporter._identity.incarnation)
        path.unlink(missing_ok=True)
        path.symlink_to("/proc/self/mem")  # Reading its start gives EIO.
        for each in tmp_path.glob("ringserve-*") if memory == "is emptied" else ():
            each.unlink()
        async with world.loader(), world.agent() as later:
            rows, gaps = await world.usage()
            assert not later._scribe._closing and later._scribe._has_inherited
        assert (rows, gaps) == (5, "") if memory == "stays" else "h6 lost" in gaps

    story(tell)


def test_a_log_that_cannot_be_read_for_a_moment_is_not_skipped(story, monkeypatch):
    async def tell(world):
        async with world.agent() as reporter:
            reporter.close(await run_stage(reporter, [(1, 0, 0, 5)]))
            await reporter._round()
            with monkeypatch.context() as patch:
                patch.setattr(os, "pread", no_descriptor)
                report = await reporter._writer.call(reporter._scribe.report)
                assert (report.end, reporter._scribe.trouble.kind) == (0, "failing")
            async with world.loader():
                assert await world.usage() == (5, "")

    story(tell)


def test_a_record_that_cannot_be_mapped_again_holds_up_its_checkpoint(story, monkeypatch):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            async with reporter._in_round:
                batches = [[(n * 1000 + s + 1, s, 0, 1) for s in range(1000)] for n in range(5)]
                await run_stage(reporter, *batches)
                patch = monkeypatch.context()
                patch.__enter__().setattr(record.Mapping, "remap", no_descriptor)
            await reporter._round()
            patch.__exit__(None, None, None)
            assert await world.usage() == (5000, "")

    story(tell)


@pytest.mark.parametrize("fault", ["its agent is killed", "no descriptor is free at first"])
def test_the_second_record_of_the_last_stage_is_whole(story, tmp_path, monkeypatch, fault):
    def come_back(reporter, start, end):
        reporter.returned(ring_id("solo"), RINGS["solo"], [batch((1, 0, start, end)).tobytes()])

    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.agent() as reporter, reporter._in_round:
            with monkeypatch.context() as patch:
                if fault == "no descriptor is free at first":
                    patch.setattr(record.Mapping, "remap", no_descriptor)
                come_back(reporter, 0, 5)
            come_back(reporter, 5, 8)
        reporter._returns.clear()
        async with world.loader(), world.agent():
            assert await world.usage() == (8, "")
            await until(lambda: not list(tmp_path.glob("ringserve-usage-*.*")))

    story(tell)


@pytest.mark.parametrize("clock_is", ["right", "stepped"])
def test_a_node_that_restarts_often_trims_its_log_but_not_by_a_stepped_clock(tmp_path, clock_is):
    now = time.time()
    with closing(log.Log(tmp_path, "h", 1, log.Disk())) as first:
        first.append(Entry(now))
    (segment,) = tmp_path.glob("*/*.segment")
    with closing(log.Log(tmp_path, "h", 2, log.Disk())) as second:
        second._segments[0].written_at = long_ago = now - 40 * log.DAY_S
        second.rotate({1: first.end}, now if clock_is == "right" else long_ago)
    assert segment.exists() == (clock_is == "stepped")


def test_rows_that_come_after_a_runs_last_entry_are_left_for_the_next_run(story):
    async def tell(world):
        async with world.agent() as reporter:
            late = new_stage(reporter)[1]
            await reporter.flush()
            late.add(batch((1, 0, 0, 5)))
            del late
            for _ in range(3):
                await reporter._round()
        async with world.loader(), world.agent():
            assert await world.usage() == (5, "")

    story(tell)


@pytest.mark.parametrize("writer", ["splits entries", "is of 0.14.0"])
@pytest.mark.parametrize("is_synced", [False, True])
def test_long_names_make_no_hole_in_a_log(tmp_path, monkeypatch, writer, is_synced):
    if writer == "is of 0.14.0":
        monkeypatch.setattr(scribe, "ENTRY_BYTES", 1 << 30)
    names = (b64encode(Random(n).randbytes(384)).decode() for n in range(2100))
    with closing(scribe.Scribe(tmp_path, "gateway", "g", 1, log.Disk())) as own:
        own.deliver(1, [replace(answered(n), tenant=name) for n, name in enumerate(names)])
        if is_synced:
            own.confirm(own.log.sync())
        entries, position = [], 0
        while position < own.log.end:
            report = own.log.read(1, position)
            assert report.start == position < report.end
            entries, position = entries + report.entries, report.end
    assert sum(len(msgpack.decode(zlib.decompress(e))["deliveries"]) for e in entries) == 2100
    assert (max(map(len, entries)) > log.REPORT_BYTES) == (writer == "is of 0.14.0")
