"""The replicated store of 0.8.0 to 0.10.0 opens from the server that has every commit."""

import shutil
import subprocess
from argparse import Namespace
from contextlib import ExitStack, closing

import psycopg
import pytest

from ringserve.cli.local import replicas
from ringserve.cli.local.layout import Memory
from ringserve.migrate import patroni
from ringserve.proof.local import wait_for
from ringserve.system.errors import RingserveError
from tests.migrate import folders as written
from tests.migrate.clients import check_exports
from tests.postgres import Postgres, need_replicated_store

pytestmark = pytest.mark.slow


@pytest.fixture
def servers(tmp_path):
    """A primary and two replicas, with the roles and the database of the shipped store."""
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)  # Each data folder has 50 MB.
        primary = stack.enter_context(closing(Postgres()))
        primary.execute("CREATE ROLE postgres SUPERUSER LOGIN")
        primary.execute("CREATE DATABASE ringserve")
        run(primary.url("ringserve"), "CREATE TABLE numbers (n BIGINT)")
        yield [primary, *(stack.enter_context(closing(Postgres(primary))) for _ in range(2))]


def run(url, sql):
    with psycopg.connect(url) as database:
        cursor = database.execute(sql)
        return cursor.fetchall() if cursor.description else []


def commit(primary, replica, number):
    run(primary.url("ringserve"), f"INSERT INTO numbers VALUES ({number})")
    wait_for(lambda: number in numbers(replica.url("ringserve")), "the replica to follow")


def numbers(url):
    return {number for (number,) in run(url, "SELECT n FROM numbers")}


def crashed(servers, *targets):
    for server in servers:
        server.crash()
    return [shutil.copytree(s._root / "data", to) for s, to in zip(servers, targets, strict=True)]


def test_an_old_primary_and_a_lagging_replica_hide_no_commit(servers, tmp_path):
    primary, lagging, holder = servers
    lagging.crash()
    primary.crash()
    old = shutil.copytree(primary._root / "data", tmp_path / "old")
    primary.start()
    commit(primary, holder, 1)
    folders = [old, *crashed([lagging, holder], tmp_path / "lagging", tmp_path / "holder")]
    with patroni.served(folders) as url:
        assert numbers(url) == {1}
        run(url, "DELETE FROM numbers")
    with patroni.served(folders[1:]) as url:
        assert numbers(url) == {1}


def test_a_promoted_server_beats_the_longer_log_of_its_predecessor(servers, tmp_path):
    first, heir, other = servers
    commit(first, heir, 1)
    other.crash()
    heir.execute("SELECT pg_promote()")
    run(heir.url("ringserve"), "INSERT INTO numbers VALUES (2)")
    run(first.url("ringserve"), "INSERT INTO numbers SELECT generate_series(10, 100000)")
    with patroni.served(crashed(servers, *(tmp_path / name for name in "abc"))) as url:
        assert numbers(url) == {1, 2}


def test_one_folder_is_not_enough_and_a_damaged_one_is_named(servers, tmp_path):
    whole, damaged, half_copied = folders = crashed(servers, *(tmp_path / name for name in "abc"))
    (half_copied / "global/pg_control").unlink()
    with pytest.raises(RingserveError, match="at least two"), patroni.served([whole, half_copied]):
        pass
    (damaged / "global/pg_control").write_bytes(bytes(8192))
    with pytest.raises(RingserveError, match=f"cannot open {damaged}"), patroni.served(folders):
        pass


@pytest.mark.parametrize("release", ["0.8.0-patroni", "0.10.0-patroni"])
def test_three_servers_folders_become_a_log_in_etcd(only_copy, servers, cluster, release):
    """The folders are laid out as `up` left them. An installer's are copied to the same place."""
    need_replicated_store()
    seen = written.unpack(release, cluster.root)
    primary, lagging, holder = servers
    lagging.crash()
    dump = cluster.root / "store.sql"
    subprocess.run(["psql", "-qf", dump, primary.url("ringserve")], check=True, capture_output=True)
    commit(primary, holder, 1)
    crashed([lagging, primary, holder], *(cluster.folder / f"postgres-db{n}/data" for n in "123"))
    (cluster.folder / "store" / f"127.{primary.port >> 8}.{primary.port & 255}.1").mkdir(
        parents=True
    )
    memory = Memory()
    for node in replicas.lay_out(Namespace(replicated=False, store=None), cluster.folder, memory):
        cluster.run_node(node.role, node.name, node.argv)
    try:
        written.start(cluster, "--store", memory.store)
        written.wait_until_sound(cluster)
        assert cluster.json("history") == written.history_of(seen)
        check_exports(cluster, seen)
        assert [path.name for path in cluster.folder.glob("loader-*/patroni*")] == [
            "patroni.converted"
        ]
    finally:
        cluster.down()
        for data in (*cluster.folder.glob("etcd-*"), *cluster.folder.glob("*/patroni*")):
            shutil.rmtree(data)
