"""The store goes on where stopping would make nothing safer."""

from contextlib import closing

import pytest

from ringserve.loader import store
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
