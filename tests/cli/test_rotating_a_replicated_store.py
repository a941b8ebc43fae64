"""A rotation ends the old certificates of a running store, and restarts none of its servers."""

import http.client
import shutil
import ssl
from contextlib import closing

import psycopg
import pytest

from ringserve.cli.local.replicas import shortcoming
from ringserve.loader.replicated import folders, roles
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.postgres import need_replicated_store

PORTS = {folders.PORTS["etcd"]: "/version", folders.PATRONI_PORT: "/liveness"}


def answers(member, port):
    tls = ssl.create_default_context(cafile=member / "authority.crt")
    tls.load_cert_chain(member / "member.crt", member / "member.key")
    link = http.client.HTTPSConnection(member.name, port, timeout=HANG_S, context=tls)
    try:
        with closing(link):
            link.request("GET", PORTS[port])
            return bool(link.getresponse().status)
    except OSError:
        return False


def test_a_rotation_locks_a_copy_out_of_a_running_store(cluster):
    def count(role, words):
        logs = cluster.folder.glob(f"{role}-*/node.log")
        return min(log.read_text().count(words) for log in logs)

    def has_followed(steps):
        return (
            count("postgres", "has taken up its new certificates") >= steps
            and count("etcd", "has taken up its new authorities") >= (steps + 1) // 2
            and all(answers(store / host, port) for host in hosts for port in PORTS)
            and not shortcoming(url)
        )

    def servers():
        files = sorted(cluster.folder.glob("postgres-*/data/postmaster.pid"))
        return [file.read_text().split()[0] for file in files]

    need_replicated_store()
    cluster.up(plan := cluster.plan(ring("east", "h1", 12)), "--replicated")
    store, before = cluster.folder / "store", servers()
    hosts = [path.name for path in store.glob("127.*")]
    url = (store / "loaders/url").read_text().strip()
    copy = shutil.copytree(store, cluster.root / "copy")
    logins = [url.replace(str(store), str(copy)), *(roles.login(h, copy / h) for h in hosts)]
    sessions = [psycopg.connect(login, autocommit=True) for login in logins]
    for steps in (1, 2, 3):
        for session in sessions:
            session.execute("SELECT 1")
        cluster.run("credentials", "rotate")
        wait_for(lambda steps=steps: has_followed(steps), "the store to take up the step")
    for folder in ("loaders", *hosts):  # So that only the servers can be refusing.
        shutil.copy(store / folder / "authority.crt", copy / folder)
    for session, login in zip(sessions, logins, strict=True):
        with pytest.raises(psycopg.OperationalError), session:
            session.execute("SELECT pg_sleep(%s)", [HANG_S])
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(login)
    assert not any(answers(copy / host, port) for host in hosts for port in PORTS)
    cluster.load(plan, "--force")
    assert servers() == before
    assert cluster.down() == []
    for data in cluster.folder.glob("*/data"):
        shutil.rmtree(data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`rotate` only writes files")
def test_a_step_waits_until_etcd_has_taken_up_the_last_one(cluster):
    need_replicated_store()
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--replicated")
    node = cluster.node("etcd1")
    member = cluster.folder / "store" / node.address.partition(":")[0]
    node.process.suspend()  # Its etcd runs on, as while it waits for its turn.
    try:
        for _ in range(2):
            cluster.run("credentials", "rotate", check=False)
        assert answers(member, folders.PORTS["etcd"])
    finally:
        node.process.resume()
