"""Loaders on PostgreSQL, as real processes, while servers and leaders fail."""

import json
from contextlib import closing

import psycopg

from ringserve.proof.local import wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.proof.trial import Trial
from tests.postgres import Postgres, postgres  # noqa: F401

EAST = ring("east", "h1 h2", 12)


def leader(cluster):
    def asked():
        return json.loads(cluster.run("status", "--json", check=False).stdout or "{}").get("loader")

    return wait_for(asked, "a leader")


def test_each_leader_in_turn_is_paused_killed_and_stopped(cluster, request):
    url = request.getfixturevalue("postgres").database()
    with closing(Trial(cluster, cluster.plan(EAST), "--store", url, "--loaders", 2)) as trial:
        trial.traffic.start_clients(8, Mix())
        first = leader(cluster)
        with cluster.paused(first):
            cluster.load(cluster.plan(EAST, model=cluster.model(2)))
        second = leader(cluster)
        assert second != first
        cluster.kill(second)
        cluster.load(cluster.plan(EAST, model=cluster.model(3)))
        assert leader(cluster) == first
        cluster.restart(second)
        cluster.node(first).process.terminate()
        wait_for(lambda: leader(cluster) == second, "the standby to take over")
        assert [row["state"] for row in cluster.json("history")["loads"]] == [
            "retired",
            "retired",
            "serving",
        ]
        verdict = trial.conclude()
    assert not verdict.violations, str(verdict)


def test_a_saved_load_survives_the_loss_of_the_database_server(cluster, request):
    with closing(Postgres()) as primary:
        primary.execute("CREATE DATABASE journal")
        with closing(Postgres(replica_of=primary)) as replica:
            primary.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
            primary.execute("SELECT pg_reload_conf()")
            in_step = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
            wait_for(lambda: primary.execute(in_step), "the replica")
            url = replica.url("journal", primary)
            with closing(Trial(cluster, cluster.plan(EAST), "--store", url)) as trial:
                trial.traffic.start_clients(8, Mix())
                slow = cluster.plan(EAST, model=cluster.model(2), stand_in={"load_s": 1})
                saved = cluster.load(slow, "--no-wait")
                primary.crash()
                unloading = cluster.spawn(cluster.argv("unload", 77))
                assert any("store" in line for line in unloading.stderr), "it says what it awaits"
                replica.execute("SELECT pg_promote()")
                request.addfinalizer(Postgres(replica_of=replica).close)
                assert unloading.wait() == 0
                assert cluster.load(slow).generation == saved.generation
                verdict = trial.conclude()
    assert not verdict.violations, str(verdict)


def test_a_loader_stops_while_its_log_waits_for_a_frozen_server(cluster, request):
    server = request.getfixturevalue("postgres")
    url = server.database()
    cluster.up(cluster.plan(EAST), "--store", url)
    loader = cluster.node("loader").process
    with psycopg.connect(url) as holder:
        holder.execute("LOCK TABLE log_rows")
        cluster.spawn(cluster.argv("usage"))
        waiting = "SELECT 1 FROM pg_locks WHERE NOT granted"
        wait_for(lambda: server.execute(waiting), "the loader to be stuck in a call")
        with server.frozen():
            loader.terminate()
            wait_for(lambda: not alive(loader), "the loader to stop", 30)
