"""`up --replicated`, and what the shipped store lets in."""

import http.client
import json
import shutil
import signal
import ssl
from base64 import b64encode
from contextlib import closing
from os import fsdecode
from pathlib import Path

import psutil
import psycopg
import pytest

from ringserve.cli.local.replicas import shortcoming
from ringserve.loader.replicated import members, old_primary, patroni
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive, send_signal
from ringserve.system.errors import RingserveError
from tests.cli.clients import answered_by, unharmed_traffic
from tests.postgres import need_replicated_store, postgres  # noqa: F401

EAST = ring("east", "h1", 12)


@pytest.fixture
def cluster(cluster):
    """The members' data takes most of a gigabyte, and pytest keeps its folders."""
    yield cluster
    assert cluster.down() == []
    for data in cluster.folder.glob("*/data"):
        shutil.rmtree(data)


def url(cluster):
    return (cluster.folder / "store" / "loaders" / "url").read_text().strip()


def primary(cluster):
    with psycopg.connect(url(cluster), target_session_attrs="read-write") as connection:
        address = f"{connection.info.host}:{connection.info.port}"
    return next(node for node in cluster.nodes if node.address == address)


def problems(cluster):
    return [problem["text"] for problem in cluster.json("status")["problems"]]


def test_its_members_can_be_killed_and_restarted_and_it_resumes(cluster):
    need_replicated_store()
    plan = cluster.plan(EAST)
    cluster.up(plan, "--replicated")
    assert [len(cluster.role(role)) for role in ("loader", "etcd", "postgres")] == [3, 3, 3]
    old_disk = cluster.copy_disk("etcd1")
    with unharmed_traffic(cluster):
        victims = [primary(cluster), cluster.node("etcd1")]
        for node in victims:
            cluster.kill(node)
        generation = cluster.load(plan, "--force").generation
        wait_for(lambda: "1 of its 2 replicas" in str(problems(cluster)), "status to miss a member")
        for node in victims:
            cluster.restart(node)
        wait_for(lambda: not shortcoming(url(cluster)) and not problems(cluster), "a whole store")
    processes = [process for node in cluster.nodes for process in node.family()]
    assert cluster.down() == []
    assert not any(map(alive, processes))
    # The others know etcd1 by the identity that it took at its restart.
    shutil.rmtree(cluster.folder / "etcd-etcd1")
    old_disk.rename(cluster.folder / "etcd-etcd1")
    cluster.up(plan)
    wait_for(
        lambda: "as a new member" in (cluster.folder / "etcd-etcd1/node.log").read_text(), "etcd1"
    )
    assert len(cluster.role("postgres")) == 3
    assert answered_by(cluster) == generation


def test_a_member_whose_program_dies_is_started_again(cluster):
    def pids():
        nodes = json.loads((cluster.folder / "nodes.json").read_text())["nodes"]
        return {node["pid"] for node in nodes}

    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    replica = next(node for node in cluster.role("postgres") if node is not primary(cluster))
    send_signal(replica.process.children(), signal.SIGKILL)
    wait_for(lambda: replica.process.pid not in pids(), "the member to start again")
    wait_for(lambda: not shortcoming(url(cluster)), "a whole store")


def test_a_first_start_that_was_interrupted_goes_on(cluster):
    need_replicated_store()
    plan = cluster.plan(EAST)
    argv = [*RINGSERVE, "up", plan.path, "--replicated", "--port", "0", "--cluster", cluster.folder]
    with (cluster.root / "first.txt").open("wb") as log:
        first = cluster.spawn(argv, log)

    def logs():
        return "".join(path.read_text() for path in cluster.folder.glob("postgres-*/node.log"))

    wait_for(lambda: "Success. You can now" in logs(), "initdb to end")
    send_signal(psutil.Process(first.pid).children(recursive=True), signal.SIGKILL)
    first.wait()
    cluster.up(plan, "--replicated")
    assert answered_by(cluster) == 1


def test_it_listens_on_loopback_and_each_certificate_opens_only_its_own_doors(cluster):
    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    for node in cluster.role("etcd") + cluster.role("postgres"):
        for process in node.family()[1:]:
            if alive(process):
                assert process.uids().effective != 0
                for each in process.net_connections():
                    assert each.status != "LISTEN" or each.laddr.ip.startswith("127.")
    host = primary(cluster).address.partition(":")[0]
    store = cluster.folder / "store"
    member, loader = store / host / "member", store / "loaders" / "loader"

    def opens(port, path, certificate):
        tls = ssl.create_default_context(cafile=store / "authority.crt")
        if certificate:
            tls.load_cert_chain(f"{certificate}.crt", f"{certificate}.key")
        with closing(http.client.HTTPSConnection(host, port, timeout=60, context=tls)) as link:
            try:
                link.request("GET", path)
                return link.getresponse().status == 200
            except OSError:
                return False

    for door in ((7479, "/version"), (7480, "/version"), (7408, "/patroni")):
        assert [opens(*door, each) for each in (member, loader, None)] == [True, False, False]

    def logs_in(user, database, certificate, sslmode="require"):
        files = {"sslcert": f"{certificate}.crt", "sslkey": f"{certificate}.key"}
        try:
            psycopg.connect(
                host=host, port=7432, user=user, dbname=database, sslmode=sslmode, **files
            ).close()
        except psycopg.OperationalError:
            return False
        return True

    assert logs_in("ringserve", "ringserve", loader)
    assert logs_in("postgres", "postgres", member)
    assert not logs_in("postgres", "postgres", loader)
    assert not logs_in("ringserve", "postgres", loader)
    assert not logs_in("ringserve", "ringserve", store / "none")
    assert not logs_in("ringserve", "ringserve", loader, "disable")


def test_a_missing_program_is_named(monkeypatch, tmp_path):
    monkeypatch.setattr(members, "_search_path", lambda: str(tmp_path))
    with pytest.raises(RingserveError, match=r"`etcd` \(Debian's package etcd-server\), `initdb`"):
        members.check_installed()


def test_a_cluster_keeps_the_store_that_it_began_with(cluster):
    plan = cluster.plan(EAST)
    cluster.up(plan)
    assert cluster.down() == []
    assert "another store" in cluster.run("up", plan, "--replicated", check=False).stderr
    assert not (cluster.folder / "store").exists()


def test_writing_again_keeps_the_certificates(cluster):
    def write(hosts):
        cluster.run("store", "write", cluster.root / "store", "--members", hosts)
        files = (cluster.root / "store").rglob("*.[ck][re][ty]")
        return {path: path.read_bytes() for path in files}

    before = write("db1,db2,db3")
    assert write("db1,db2,db3") == before
    assert "/etc/ringserve-store/member.crt" in (cluster.root / "store/db3/patroni.yml").read_text()
    for hosts in ("db1,db2", "db1,db1,db2", "db1,db2,../db3"):
        assert cluster.run("store", "write", "x", "--members", hosts, check=False).returncode == 2


@pytest.mark.parametrize(
    ("own", "leader", "other", "stuck"),
    [
        ("running", "running", ("quorum_standby", "streaming"), True),
        ("streaming", "running", ("quorum_standby", "streaming"), False),
        ("creating replica", "running", ("quorum_standby", "streaming"), False),
        ("running", "stopped", ("quorum_standby", "streaming"), False),
        ("running", "running", ("quorum_standby", "running"), False),
        ("running", "running", ("replica", "streaming"), False),
    ],
)
def test_a_replica_gives_up_its_data_only_while_both_others_have_it(own, leader, other, stuck):
    rows = [("a", "replica", own), ("b", "leader", leader), ("c", *other)]
    listed = [dict(zip(("name", "role", "state"), row, strict=True)) for row in rows]
    assert bool(patroni.stuck_at({"members": listed}, "a")) == stuck
    assert not patroni.stuck_at({"members": listed}, "b")
    assert not patroni.stuck_at({"members": listed, "pause": True}, "a")


class Etcd:
    """Holds Patroni's keys. Once `a` has given up the lock, `b` leads."""

    def __init__(self, optime, history):
        self.keys = {"leader": "a", "status": json.dumps({"optime": optime}), "history": history}

    def ask_any(self, hosts, port, path, body):
        if path.endswith("txn"):
            self.keys["leader"] = "b"
        pairs = [{"key": old_primary.KEYS + key, "value": self.keys[key]} for key in self.keys]
        return {"kvs": [{k: b64encode(v.encode()).decode() for k, v in p.items()} for p in pairs]}


@pytest.mark.parametrize(
    ("lacks", "history", "leader"), [(0, "[]", "a"), (2**20, "[]", "b"), (0, "[[1, 0]]", "b")]
)
def test_a_primary_keeps_its_lock_only_with_all_its_log(postgres, lacks, history, leader):  # noqa: F811
    postgres.database()
    [(data, end, programs)] = postgres.execute(
        "SELECT current_setting('data_directory'), pg_current_wal_flush_lsn() - '0/0', setting"
        " FROM pg_config WHERE name = 'BINDIR'"
    )
    etcd = Etcd(int(end) + lacks, history)
    old_primary.wait_if_old(etcd, "a", ["a"], Path(fsdecode(programs)), Path(fsdecode(data)))
    assert etcd.keys["leader"] == leader
