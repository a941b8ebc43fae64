"""A store that may lose a commit, holds a lock, does not answer, or is damaged."""

import asyncio
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import pytest

from ringserve.loader import backup, store
from ringserve.loader.core import Commit
from ringserve.loader.key_store import Keys
from ringserve.loader.store import Store
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.control import Bind
from ringserve.protocol.operator import (
    Abort,
    Amend,
    Drain,
    Forget,
    Promote,
    Settled,
    Share,
    Undrain,
    Unload,
    Unloaded,
    Wait,
)
from ringserve.system import sql, sql_worker
from ringserve.system.sql import Database, StoreError
from tests.loader.stores import joined, lacking, lead, lead_once, set_on, weakness
from tests.loader.world import PIN, World, plan, why
from tests.postgres import Postgres, postgres  # noqa: F401


def bind(keys):
    keys.open(time.time())
    return keys.bind([Bind(1, b"k" * 16, b"", 1)], time.time())[0]


def run(database, statement):
    with database.transaction():
        return database.execute(statement)


def test_a_replica_that_lags_binds_no_key_and_lacks_a_mark_once_promoted():
    with closing(Postgres()) as primary:
        url = primary.database()
        store.create(url, "c")
        earlier = lead_once(url)
        with closing(Postgres(replica_of=primary)) as replica:
            with closing(lead(url)[0]) as leader:
                wait_for(lambda: weakness(leader) == sql.LAGGING, "the replica to connect")
                with closing(Keys(url)) as keys, pytest.raises(StoreError, match="no replica"):
                    bind(keys)
                replica.crash()
                wait_for(lambda: not weakness(leader), "the replica to have gone")
            later = lead_once(url)
            with closing(Keys(url)) as keys:
                assert bind(keys).generation == 1
            primary.crash()
            primary.start()
            assert not lacking(url, later)
            primary.crash()
            replica.start()
            replica.execute("SELECT pg_promote()")
            promoted = replica.url(url.rpartition("/")[2])
            assert (lacking(promoted, earlier), lacking(promoted, later)) == ("", "journal")


@pytest.mark.parametrize(("name", "role"), [("barman_receive_wal", "plain"), ("any", "stats")])
def test_an_archiver_of_the_log_is_no_replica(request, name, role):
    server = request.getfixturevalue("postgres")
    server.execute(f"CREATE ROLE {role} LOGIN" + " IN ROLE pg_read_all_stats" * (role == "stats"))
    url = server.url("postgres")
    (folder := server._root / name).mkdir()
    folder.chmod(0o777)
    argv = [server._bin / "pg_receivewal", "-D", folder, "-d", f"{url}?application_name={name}"]
    streams = f"SELECT 1 FROM pg_stat_replication WHERE application_name = '{name}'"
    with subprocess.Popen(argv, **server._user) as archiver:
        try:
            wait_for(lambda: server.execute(f"{streams} AND state = 'streaming'"), "the archiver")
            database = Database(url.replace("ringserve@", f"{role}@"), "keys")
            with closing(database), database.transaction():
                assert database.weakness() == (sql.UNSEEN if role == "plain" else "")
        finally:
            archiver.kill()
    wait_for(lambda: not server.execute(streams), "the archiver to have gone")


def test_a_role_that_cannot_see_the_replicas_says_so(cluster):
    def status():
        return cluster.run("status", "--check", check=False)

    with closing(Postgres()) as primary:
        primary.execute("CREATE ROLE plain LOGIN")
        primary.execute("GRANT CREATE ON SCHEMA public TO plain")
        url = primary.url("postgres").replace("ringserve@", "plain@")
        with closing(Database(url, "keys")) as database, database.transaction():
            assert not database.weakness()
        with closing(Postgres(replica_of=primary)) as replica:
            wait_for(lambda: primary.execute("SELECT 1 FROM pg_stat_replication"), "the replica")
            both = primary.url("postgres", replica).replace("ringserve@", "plain@")
            assert "pg_read_all_stats" in cluster.run("init", "--store", both, check=False).stderr
            assert "pg_read_all_stats" in cluster.run("init", "--store", url, check=False).stderr
            assert store.is_missing(url)
            set_on(primary, "synchronous_standby_names", "*")
            primary.execute("GRANT pg_read_all_stats TO plain")
            cluster.up(cluster.plan(ring("east", "h1", 12)), "--store", url)
            wait_for(lambda: not status().returncode, "a sound store")
            primary.execute("REVOKE pg_read_all_stats FROM plain")
            wait_for(lambda: "pg_read_all_stats" in status().stderr, "the advice")
            primary.execute("GRANT pg_read_all_stats TO plain")
            wait_for(lambda: not status().returncode, "the grant to take effect")


def test_while_a_replica_lags_no_plan_is_saved_but_unload_succeeds():
    world = World()
    world.load(plan("a"))
    world.core.fleet.replica_lags = True
    assert "synchronous_standby_names" in why(world.save(plan("b")))
    assert "synchronous_standby_names" in why(world.ask(Amend(plan("a", standby="h4"), PIN)))
    assert list(world.replayed().live) == [1]
    assert isinstance(world.ask(Unload(1)), Unloaded)
    world.core.fleet.replica_lags = False
    assert isinstance(world.load(plan("b")), Settled)


@pytest.mark.parametrize(
    "change",
    [
        Promote(2),
        Share(2, 0.5),
        Drain(hosts=("h4",)),
        Undrain(hosts=("h4",)),
        Forget("agent", "h9"),
    ],
)
def test_while_a_replica_lags_no_change_but_an_unload_or_a_move_is_confirmed(change):
    world = World()
    world.load(plan("a", {"east": "h1"}))
    world.load(plan("b", {"east": "h2"}), share=0.1)
    world.core.fleet.replica_lags = True
    events = list(world.core.state.events)
    assert "synchronous_standby_names" in why(world.ask(change))
    assert world.core.state.events == events
    assert isinstance(world.ask(Abort(2)), Unloaded)


def test_a_deadline_still_comes_when_every_commit_is_slow():
    world = World()
    world["h1"].slow_starts.add("a")
    waiting = world.begin(Wait(world.save(plan("a", {"east": "h1 h2"}, place_s=10)).generation))
    for _ in range(30):
        world.frozen = True
        world.run(1.6)
        world.frozen = False
        world.step()
    assert world.replayed().load(1).outcome
    assert "h1" in why(world.answer(waiting))


def test_a_claim_behind_a_commit_that_waits_for_the_replica_says_so_and_leaves(monkeypatch):
    monkeypatch.setattr(sql, "LOCK_MS", 50)
    sessions = "SELECT wait_event = 'SyncRep' FROM pg_stat_activity"
    sessions += " WHERE application_name ~ 'ringserve'"
    with ThreadPoolExecutor(1) as pool, closing(Postgres()) as server:
        url = server.database()
        store.create(url, "c")
        leader, term = lead(url)
        set_on(server, "synchronous_standby_names", "absent")

        def commit_until_stuck():
            while True:
                leader.commit(Commit(term, term, (), None))

        stuck = pool.submit(commit_until_stuck)
        wait_for(lambda: (True,) in server.execute(sessions), "a commit to wait")
        leader.abort()
        assert isinstance(stuck.exception(), StoreError)
        for _ in range(3):
            with closing(Store(url, "c")) as standby, pytest.raises(StoreError, match="replica"):
                standby.claim(standby.lead(), "b")
        wait_for(lambda: server.execute(sessions) == [(True,)], "their sessions to end")


def test_a_successor_ends_a_session_that_was_paused_in_a_batch(request):
    server = request.getfixturevalue("postgres")
    url = server.database()
    paused, successor = Database(url, "ledger", sql.PATIENT_MS), Database(url, "ledger")
    run(paused, "CREATE TABLE one AS SELECT 1 AS n")
    with closing(successor), pytest.raises(StoreError), paused.transaction():
        paused.execute("UPDATE one SET n = 2")
        with paused._connection.pipeline():
            paused.execute("UPDATE one SET n = 3 RETURNING n")
            old = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'ringserve ledger' AND "
            old += "state_change < now() - interval '2.5 s'"
            wait_for(lambda: server.execute(old), "the time after which a standby takes over")
            seen = run(successor, "SELECT n FROM one FOR UPDATE")
    assert seen == [(1,)]


def test_a_statement_that_is_given_up_frees_the_worker_and_the_next_gets_longer(
    request, monkeypatch
):
    monkeypatch.setattr(sql_worker, "GIVE_UP_S", 0.5)
    database = Database(request.getfixturevalue("postgres").database(), "ledger")

    async def until_done(worker, statement):
        for tries in range(1, 10):
            try:
                await worker.call(partial(run, database, statement))
            except StoreError:
                continue
            return tries
        raise AssertionError("it is always given up")

    async def tell():
        with closing(sql_worker.SharedWorker(database)) as worker:
            with pytest.raises(StoreError, match="has not answered"):
                await worker.call(partial(run, database, "SELECT pg_sleep(3600)"))
            await until_done(worker, "SELECT pg_sleep(1.5)")

    asyncio.run(tell())


def test_every_call_behind_a_frozen_disk_is_given_up_but_a_long_computation_is_not(
    tmp_path, monkeypatch
):
    database = Database(tmp_path, "ledger")
    run(database, "SELECT 1")
    thawed = threading.Event()
    database._connection.create_function("freeze", 0, thawed.wait)
    monkeypatch.setattr(sql_worker, "GIVE_UP_S", 0.01)
    monkeypatch.setattr(sql_worker, "WATCH_S", 0.01)

    async def tell():
        with closing(sql_worker.SharedWorker(database)) as worker:
            assert await worker.call(partial(thawed.wait, 0.1)) is False
            for statement in "SELECT freeze()", "SELECT 1":
                with pytest.raises(StoreError, match="has not answered"):
                    await worker.call(partial(run, database, statement))
            thawed.set()
            await asyncio.wrap_future(worker.submit(int))
            assert await worker.call(int) == 0

    asyncio.run(tell())


def back_up(folder):
    """The pieces that are sent, and how many of them were confirmed."""
    pieces, confirmed = [], []

    async def receive(*_):
        confirmed.append(len(pieces))

    link = SimpleNamespace(send=pieces.append, receive=receive)
    asyncio.run(backup.send_backup(link, folder / "journal.sqlite"))
    return pieces, len(confirmed)


@pytest.fixture
def journal(tmp_path):
    store.create(tmp_path, "c")
    leader, term = lead(tmp_path)
    with closing(leader):
        leader.commit(Commit(term, term, tuple(map(joined, range(1, 500))), None))
    return tmp_path / "journal.sqlite"


def test_a_backup_comes_in_pieces_that_a_slow_link_carries_in_time(journal):
    pieces, confirmed = back_up(journal.parent)
    assert confirmed == len(pieces) > 1
    assert max(len(piece.data) for piece in pieces) <= 64 << 10


@pytest.mark.parametrize("damage", ["page", "entry"])
def test_a_backup_of_a_damaged_file_fails(journal, damage):
    with closing(sqlite3.connect(journal)) as file:
        [(page,)] = file.execute("SELECT rootpage FROM sqlite_master WHERE name = 'journal'")
    data = bytearray(journal.read_bytes())
    if damage == "page":
        data[(page - 1) * 4096 : page * 4096] = bytes(4096)
    else:
        data = data.replace(b"h321", b"h320")
    journal.write_bytes(data)
    with pytest.raises(StoreError, match=r"journal\.sqlite is damaged"):
        back_up(journal.parent)


@pytest.mark.parametrize("names", ["*", "ANY 1 (*)"])
def test_an_archiver_does_not_pass_for_the_synchronous_replica(names):
    with closing(Postgres()) as server:
        server.execute("CREATE ROLE stats LOGIN IN ROLE pg_read_all_stats")
        server.execute("GRANT CREATE ON SCHEMA public TO stats")
        set_on(server, "synchronous_standby_names", names)
        (folder := server._root / "archive").mkdir()
        folder.chmod(0o777)
        argv = [server._bin / "pg_receivewal", "--synchronous", "-D", folder]
        url = server.url("postgres", server).replace("ringserve@", "stats@")
        in_step = "SELECT 1 FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')"
        with subprocess.Popen([*argv, "-d", server.url("postgres")], **server._user) as archiver:
            try:
                wait_for(lambda: server.execute(in_step), "the archiver")
                with closing(Keys(url)) as keys, pytest.raises(StoreError, match="an archiver"):
                    bind(keys)
            finally:
                archiver.kill()
