"""Faults that loopback cannot show: lost packets, a database that vanishes and a full disk."""

import subprocess
import time
from contextlib import closing

import pytest

from ringserve.proof.history import Fault, now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, KEYLESS, ONCE, Scenario
from tests.postgres import Postgres

RINGS = ring("east", "h1 h2", 12), ring("west", "h3 h4", [5, 7])
CUT_S = 6


def start(machines):
    return closing(Scenario(machines, machines.plan(*RINGS, stand_in=BRISK), tenants=["t"]))


def reload(machines, *options):
    plan = machines.plan(*RINGS, model=machines.model(2), stand_in=BRISK)
    return machines.load(plan, *options)


@pytest.mark.parametrize(
    ("host", "directions"),
    [("h1", {}), ("h1", {"sent": False}), ("h2", {"received": False})],
    ids=["head, both ways", "head hears nothing", "last host is not heard"],
)
def test_a_host_whose_packets_are_lost_costs_no_stream_and_no_row(machines, host, directions):
    with start(machines) as run:
        stages = machines.stages()
        run.load_up(30, ONCE)
        with machines.cut(host, **directions):
            time.sleep(CUT_S)
            run.answers()
        run.judge()
        assert machines.stages() == stages
        assert any(stage.repeated_rows for stage in run.assert_exact_usage().stages)


class Server(Postgres):
    """PostgreSQL on a machine of its own."""

    def __init__(self, network, name, replica_of=None):
        self.network, self.name = network, name
        super().__init__(replica_of)

    def url(self, database, *others):
        hosts = ",".join(f"{s.network.address(s.name)}:{s.port}" for s in (self, *others))
        return f"postgresql://ringserve@{hosts}/{database}"

    def start(self):
        rules = "host all all 192.0.2.0/24 trust\nhost replication all 192.0.2.0/24 trust\n"
        (self._root / "data" / "pg_hba.conf").write_text(rules)
        argv = [self._bin / "postgres", "-D", "data", "-h", "*", "-p", str(self.port), "-k", ""]
        argv += ["-c", "shared_buffers=16MB", "-c", "dynamic_shared_memory_type=mmap"]
        with self.network.on(self.name), (self._root / "log").open("ab") as log:
            self._server = subprocess.Popen(argv, cwd=self._root, stderr=log, **self._user)
        wait_for(self._answers, "PostgreSQL to start")


def test_a_saved_load_outlives_a_primary_and_a_loader_that_vanish_in_silence(machines, request):
    network = machines.network
    with closing(Server(network, "db1")) as primary:
        primary.execute("CREATE DATABASE journal")
        with closing(Server(network, "db2", primary)) as replica:
            primary.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
            primary.execute("SELECT pg_reload_conf()")
            in_step = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
            wait_for(lambda: primary.execute(in_step), "the replica")
            machines.loaders = ["l1", "l2"]
            machines.store = ["--store", primary.url("journal", replica)]
            with start(machines) as run:
                run.load_up(15, KEYLESS)
                leader = machines.json("status")["loader"]
                saved, lost_at = reload(machines, "--no-wait"), now()
                with network.cut("db1"), machines.cut(leader):
                    machines.kill(leader)
                    run.answers()
                    replica.execute("SELECT pg_promote()")
                    request.addfinalizer(Server(network, "db3", replica).close)
                    machines.history.append(Fault(lost_at, now(), "cut", "store", "db1"))
                    assert reload(machines).generation == saved.generation
                    run.answers(generation=saved.generation)
                    run.judge()


def test_a_full_disk_costs_no_reload_no_answer_and_no_usage(machines):
    machines.small_disks = {"h1"}
    with start(machines) as run:
        run.load_up(15, ONCE)
        with machines.full_disk("h1"):
            generation = reload(machines).generation
            run.answers(generation=generation)
        run.judge()
        assert run.assert_exact_usage(generation).complete
