"""Where the store has replicas, no commit returns until two servers have it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from ringserve.loader import store
from ringserve.loader.core import Commit
from ringserve.proof.local import wait_for
from ringserve.system import sql
from ringserve.system.sql import Database, StoreError
from tests.loader.stores import joined, lead
from tests.postgres import Postgres

FOLLOWING = "SELECT 1 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"


@pytest.fixture
def servers():
    """The primary waits for no replica, as after Patroni has promoted it alone."""
    with closing(Postgres()) as primary, closing(Postgres(replica_of=primary)) as replica:
        wait_for(lambda: primary.execute(FOLLOWING), "the replica")
        yield primary, replica


def run(url, statement):
    with closing(Database(url, "ledger")) as database, database.transaction():
        return database.execute(statement)


def test_a_primary_that_is_alone_confirms_and_keeps_nothing(servers):
    primary, replica = servers
    store.create(primary.url("postgres"), "c")
    leader, term = lead(url := primary.url("postgres", replica))
    replica.crash()
    wait_for(lambda: not primary.execute(FOLLOWING), "the replica to have gone")
    with closing(leader), pytest.raises(StoreError, match="no replica is following"):
        leader.commit(Commit(term, term, (joined(1),), None))
    assert run(url, "SELECT * FROM journal") == []


def test_a_commit_waits_for_a_replica_that_the_server_does_not_wait_for(servers, monkeypatch):
    primary, replica = servers
    url = primary.url("postgres")
    with ThreadPoolExecutor(1) as pool:
        with replica.frozen():
            monkeypatch.setattr(sql, "COPY_S", 0.1)
            with pytest.raises(StoreError, match="no replica is following"):
                run(url, "CREATE TABLE doubtful ()")
            monkeypatch.setattr(sql, "COPY_S", 600)
            commit = pool.submit(run, url, "CREATE TABLE kept AS SELECT 1")
            made = "SELECT 1 FROM pg_tables WHERE tablename = 'kept'"
            wait_for(lambda: primary.execute(made), "the primary to have it")
            assert not commit.done()
        commit.result()
    primary.crash()
    replica.execute("SELECT pg_promote()")
    assert replica.execute("SELECT * FROM kept") == [(1,)]


def test_a_role_that_cannot_see_the_replica_commits_nothing(servers):
    primary, _ = servers
    primary.execute("CREATE ROLE plain LOGIN; GRANT CREATE ON SCHEMA public TO plain")
    url = primary.url("postgres").replace("ringserve@", "plain@")
    with pytest.raises(StoreError, match="pg_read_all_stats"):
        run(url, "CREATE TABLE one ()")
    primary.execute("GRANT pg_read_all_stats TO plain")
    run(url, "CREATE TABLE one ()")
