"""The store goes on where stopping would make nothing safer."""

import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from ringserve.loader import store
from ringserve.loader.replicated import disk, patroni
from ringserve.loader.replicated.asking import NoAnswerError
from ringserve.proof.local import wait_for
from ringserve.system import sql
from tests.loader.stores import lead_once
from tests.postgres import Postgres


@pytest.mark.slow
def test_a_loader_can_lead_beside_an_asynchronous_replica_that_hangs(monkeypatch):
    monkeypatch.setattr(sql, "COPY_S", 0)
    with closing(Postgres()) as primary:
        store.create(url := primary.database(), "c")
        with closing(Postgres(replica_of=primary)) as replica:
            follows = "SELECT 1 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"
            wait_for(lambda: primary.execute(follows), "the replica to connect")
            with replica.frozen():
                assert lead_once(url)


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


@pytest.mark.parametrize(
    ("disks", "leaves"),
    [
        ("NEARLY_FULL NEARLY_FULL NEARLY_FULL", False),
        ("NEARLY_FULL SOUND NEARLY_FULL", False),
        ("FAILED SOUND FAILED", False),
        ("NEARLY_FULL SOUND SOUND", True),
        ("FAILED NEARLY_FULL NEARLY_FULL", True),
    ],
)
def test_a_primary_leaves_only_for_two_better_disks(monkeypatch, disks, leaves):
    roles = {"s1": "leader", "s2": "replica", "s3": "replica"}
    members = [{"name": name, "role": role, "state": "running"} for name, role in roles.items()]
    reports = [disk.Report(disk.Health[word]) for word in disks.split()]
    looks = iter(range(100))

    def ask(host, port, path):
        if next(looks, None) is None:
            raise NoAnswerError
        return {"members": members}

    monkeypatch.setattr(patroni, "ANSWER_S", 0)
    monkeypatch.setattr(disk, "reports", lambda *_: dict(zip(roles, reports, strict=True)))
    end = patroni.watch(SimpleNamespace(ask=ask), "s1", lambda: None, threading.Event())
    assert (end == "disk") == leaves
