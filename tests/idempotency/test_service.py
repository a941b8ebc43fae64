"""Idempotency keys on a real log, through restarts, wrong clocks, damage and recoveries."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest

from ringserve.idempotency import follower, service
from ringserve.idempotency.rules import RETENTION_S, Batch
from ringserve.idempotency.table import FILE_NAME
from ringserve.log.errors import DeposedError
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.fence import Tombstones
from tests.idempotency.desk import AT, term, until

KEY = b"k" * 16


@pytest.fixture(autouse=True)
def later(monkeypatch):
    """Moves the service's monotonic clock to that many seconds from the start."""
    monkeypatch.setattr(service, "clock", clock := SimpleNamespace(now=lambda: 0))
    monkeypatch.setattr(service, "RETRY_S", 0.01)
    return lambda seconds: setattr(clock, "now", lambda: seconds)


def run(folder, scene, **facts):
    async def main():
        async with term(folder, **facts) as desk:
            return await scene(desk)

    return asyncio.run(main())


def generations(folder, *requests, generation=99, **facts):
    async def scene(desk):
        return [await desk.generation(request, generation) for request in requests]

    return run(folder, scene, **facts)


async def logged(desk):
    pages = [page async for page in desk.store.reader.pages("keys", 0)]
    batches = [msgspec.msgpack.decode(r.payload, type=Batch) for page in pages for r in page]
    return [[key.request for key in batch.keys] for batch in batches if batch.keys]


def test_the_first_binding_of_a_key_stands_until_its_retention_ends(tmp_path, later):
    async def race(desk):
        return [b.generation for b in await asyncio.gather(desk.begin(KEY, 7), desk.begin(KEY, 8))]

    async def age(desk):
        found = []
        for at in 0, RETENTION_S, RETENTION_S + 1:
            later(at)
            found.append(await desk.generation(KEY, 8))
        return found

    assert run(tmp_path, race) == [7, 7]
    assert run(tmp_path, age) == [7, 7, 8]


def test_a_look_leaves_a_key_free_but_fixes_its_birth_until_the_key_expires(tmp_path, later):
    async def scene(desk):
        async def ask(at, **fields):
            later(at)
            desk.learn(unix_time=AT + at)
            bound = await desk.ask(KEY, 8, **fields)
            return bound.generation, bound.born / 1000 - AT

        assert await ask(0, only_looks=True) == await ask(5, only_looks=True) == (0, 0)
        assert await ask(6, born=int(AT * 1000)) == await ask(7, only_looks=True) == (8, 0)
        assert await ask(RETENTION_S + 7, only_looks=True) == (0, RETENTION_S + 7)

    run(tmp_path, scene)


@pytest.mark.parametrize("days", [2, -2])
def test_a_wrong_clock_shortens_no_keys_day(tmp_path, later, days):
    wrong, both = AT + days * RETENTION_S, (b"early", b"late")
    assert generations(tmp_path, b"early", generation=1) == [1]
    assert generations(tmp_path, *both, generation=2, unix_time=wrong) == [1, 2]
    later(9 * RETENTION_S)  # Another machine's monotonic clock means nothing either.
    for unix_time in wrong, AT:
        assert generations(tmp_path, *both, unix_time=unix_time) == [1, 2]

    async def scene(desk):
        assert await desk.generation(b"early") == 1
        later(10 * RETENTION_S)
        assert [await desk.generation(each, 3) for each in both] == [1, 2]
        later(13 * RETENTION_S)
        assert [await desk.generation(each, 4) for each in both] == [4, 4]

    run(tmp_path, scene)


def test_questions_that_arrive_together_share_a_record(tmp_path):
    async def scene(desk):
        await asyncio.gather(*(desk.begin(n.to_bytes(16)) for n in range(service.MAX_BATCH + 5)))
        return await logged(desk)

    assert list(map(len, run(tmp_path, scene))) == [service.MAX_BATCH, 5]


def test_no_answer_leaves_before_its_record_is_confirmed(tmp_path):
    async def scene(desk):
        await desk.generation(b"first")
        submitted, submit = [], desk.writer.submit
        desk.writer.confirmed = lambda position: None
        desk.writer.submit = lambda *words: submitted.append(submit(*words)) or submitted[-1]
        answer = desk.begin(KEY)
        await until(lambda: submitted and submitted[0].saved.done())
        desk.writer.end(DeposedError("another loader has taken over"))
        await until(lambda: answer.done() or desk.problems() == ["keys_down"])
        assert not answer.done()

    run(tmp_path, scene)


def test_an_idle_leader_releases_keys_after_their_day_and_no_sooner(tmp_path, later):
    async def scene(desk):
        async def idle_until(at):
            for tick in at - service.TICK_S, at:
                later(tick)
                await until(lambda tick=tick: desk.service._last.clock == tick)

        await desk.generation(b"old")
        later(3600)
        await desk.generation(b"new")
        await idle_until(RETENTION_S)
        assert await logged(desk) == [[b"old"], [b"new"]]
        await idle_until(RETENTION_S + 3600 + 59)
        assert await logged(desk) == [[b"old"], [b"new"]], "a release needs a later minute"
        await idle_until(RETENTION_S + 7200)
        assert await logged(desk) == [[b"new"]]

    run(tmp_path, scene)
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as table:
        assert table.execute("SELECT COUNT(*) FROM keys").fetchone() == (0,)


@pytest.mark.parametrize("harm", ["missing", "garbage", "old", "later format", "damaged row"])
def test_a_table_that_cannot_be_used_is_built_again_from_the_log(tmp_path, harm):
    path = tmp_path / FILE_NAME
    generations(tmp_path, b"first", b"filler", generation=1)
    old = path.read_bytes()
    generations(tmp_path, KEY, b"last", generation=2)
    if harm == "missing":
        path.unlink()
    elif harm in ("garbage", "old"):
        path.write_bytes(old if harm == "old" else b"x" * 8192)
    else:
        with closing(sqlite3.connect(path)) as table, table:
            if harm == "later format":
                table.execute("UPDATE applied SET state = ?", [msgspec.msgpack.encode({"type": 2})])
            else:
                table.execute("UPDATE keys SET key = x'00'")

    async def scene(desk):
        async def ask(request):
            """As a gateway does, when no answer comes."""
            while not (await asyncio.wait([answer := desk.begin(request)], timeout=0.5))[0]:
                pass
            return answer.result().generation

        return [await ask(request) for request in (b"first", KEY, b"new")], desk.problems()

    assert run(tmp_path, scene) == ([1, 2, 99], [])


@pytest.mark.parametrize("grows", [0, 20])
def test_a_table_with_keys_that_the_log_has_lost_is_emptied(tmp_path, grows):
    """Or two loaders would answer differently."""
    generations(folder := tmp_path / "loader", b"first", generation=1)
    shutil.copytree(folder, other := tmp_path / "other")
    generations(folder, KEY, b"last", generation=2)
    generations(other, *(n.to_bytes(16) for n in range(grows)), KEY, generation=3)
    shutil.copy(folder / FILE_NAME, other)
    assert generations(other, b"first", KEY, b"last") == [1, 3, 99]


def test_a_loader_that_binds_nothing_still_follows_the_log(tmp_path, monkeypatch):
    monkeypatch.setattr(follower, "FOLLOW_S", 0.01)

    async def scene(desk):
        (folder := tmp_path / "standby").mkdir()
        standby = follower.KeyFollower(desk.store.reader, folder)
        following = asyncio.create_task(standby.run())
        await desk.generation(KEY, 7)
        while not (found := await standby._worker.call(lambda: standby._table.look_up([KEY]))):
            await asyncio.sleep(0.01)
        following.cancel()
        return found[KEY].generation

    assert run(tmp_path, scene) == 7


def test_after_a_recovery_only_a_key_that_no_lost_record_can_overrule_is_answered(tmp_path, later):
    generations(tmp_path, b"may be bound again", generation=1, unix_time=AT - RETENTION_S - 1)
    generations(tmp_path, b"known", generation=1)
    run(tmp_path, lambda desk: desk.ask(b"looked up", only_looks=True))
    asked = b"known", b"looked up", b"may be bound again", b"unknown"
    assert generations(tmp_path, *asked, recovered_at=AT) == [1, None, None, None]

    async def scene(desk):
        await desk.generation(b"known")
        later(RETENTION_S - 1)
        assert (await desk.generation(b"unknown"), desk.problems()) == (None, ["keys_awaited"])
        later(RETENTION_S + 1)
        assert (await desk.generation(b"unknown"), desk.problems()) == (99, [])

    run(tmp_path, scene, recovered_at=AT, unix_time=AT + 9 * RETENTION_S)
    assert generations(tmp_path, b"next", recovered_at=AT) == [99]


def test_a_waiver_holds_until_the_next_recovery(tmp_path):
    assert generations(tmp_path, b"a", recovered_at=AT) == [None]
    assert generations(tmp_path, b"a", recovered_at=AT, is_waived=True) == [99]
    assert generations(tmp_path, b"a", b"b", recovered_at=AT + 1) == [99, None]


@pytest.mark.parametrize(("recovered_at", "generation"), [(0, 2), (AT, 1)])
def test_a_withdrawn_key_ends_with_its_load_unless_an_asker_may_be_lost(
    tmp_path, recovered_at, generation
):
    async def withdraw(desk):
        bound = await desk.ask(KEY, 1)
        desk.service.ask(desk, service.Bind(-bound.question, KEY, b"", 0, 0, True, withdraws=True))
        await desk.answers[-bound.question]

    run(tmp_path, withdraw)
    facts = {"retired": Tombstones(((1, 1),)), "recovered_at": recovered_at}
    assert generations(tmp_path, KEY, generation=2, **facts) == [generation]


def test_no_key_is_bound_while_the_loader_is_not_sure_nor_later_for_a_refused_request(
    tmp_path, later
):
    async def scene(desk):
        refused = desk.begin(KEY, 1)
        await until(desk.service.present)
        await asyncio.sleep(3 * service.LOOK_S)
        later(SILENT_S + 1)
        desk.learn(is_sure=True)
        return await desk.generation(KEY, 2), refused.done()

    assert run(tmp_path, scene, is_sure=False) == (2, False)


def test_at_the_log_s_bound_keys_are_refused_at_once_and_the_journal_is_not(tmp_path):
    async def scene(desk):
        await desk.generation(b"first")
        desk.writer.full = "the disk is full"
        assert "the disk is full" in (await desk.ask(KEY, 1)).refusal
        assert desk.problems() == ["keys_down"]
        await desk.writer.append("journal", b"an unload")
        desk.writer.full = ""
        assert await desk.generation(KEY, 2) == 2
        await until(lambda: not desk.problems())

    run(tmp_path, scene)


def test_a_table_that_cannot_be_written_is_a_problem_until_it_can(tmp_path):
    (tmp_path / FILE_NAME).mkdir()

    async def scene(desk):
        await until(lambda: desk.problems() == ["keys_down"])
        (tmp_path / FILE_NAME).rmdir()
        await until(lambda: not desk.problems())
        return await desk.generation(KEY)

    assert run(tmp_path, scene) == 99


def test_keys_in_a_later_format_are_refused(tmp_path):
    async def scene(desk):
        await until(lambda: desk.problems() == ["keys_down"])
        return desk.service.problems()[0].text

    run(tmp_path, lambda desk: desk.writer.append("keys", msgspec.msgpack.encode([2])))
    assert "upgrade ringserve" in run(tmp_path, scene)


def test_a_binding_comes_with_a_mark_that_would_show_its_loss(tmp_path):
    async def scene(desk):
        bound = await desk.begin(KEY, 7)
        [*_, page] = [page async for page in desk.store.reader.pages("keys", 0)]
        return bound.mark.index, page[-1].index

    marked, written = run(tmp_path, scene)
    assert marked == written
