"""Known issues: the store stops though it could go on."""

import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from ringserve.loader import store
from ringserve.loader.replicated import patroni
from ringserve.loader.replicated.asking import NoAnswerError
from ringserve.proof.local import wait_for
from ringserve.system import sql
from tests.loader.stores import lead_once
from tests.postgres import Postgres


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=sql.StoreError, reason="every write waits for the replica")
def test_a_loader_can_lead_beside_an_asynchronous_replica_that_hangs(monkeypatch):
    monkeypatch.setattr(sql, "COPY_S", 0)
    with closing(Postgres()) as primary:
        store.create(url := primary.database(), "c")
        with closing(Postgres(replica_of=primary)) as replica:
            follows = "SELECT 1 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"
            wait_for(lambda: primary.execute(follows), "the replica to connect")
            with replica.frozen():
                assert lead_once(url)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stale list of members is believed")
def test_a_primary_does_not_hand_over_to_a_member_that_has_just_left(monkeypatch):
    roles = {"s1": "replica", "s2": "leader", "s3": "replica"}
    members = [{"name": name, "role": role, "state": "running"} for name, role in roles.items()]
    looks = iter(range(100))

    def ask(host, port, path):
        if host == "s1" or next(looks, None) is None:
            raise NoAnswerError
        return {"members": members}

    monkeypatch.setattr(patroni, "ANSWER_S", 0)
    assert patroni.watch(SimpleNamespace(ask=ask), "s2", lambda: None, threading.Event()) != "disk"
