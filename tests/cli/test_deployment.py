"""Nodes that are started one by one, each with a folder of its own, as on separate machines."""

import json
import shutil
from contextlib import ExitStack

from ringserve.cli.local.ports import reserve
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.plans import ring
from tests.cli.clients import answered_by, unharmed_traffic
from tests.postgres import postgres  # noqa: F401

MACHINES = {"loader": "loader", "h1": "agent", "h2": "agent", "gw1": "gateway"}


def test_separate_folders_serve_and_rotate_their_credentials_one_by_one(cluster):
    def export(name):
        named = () if name == "loader" else ("--name", name)
        cluster.run("credentials", "export", cluster.root / name, "--role", MACHINES[name], *named)

    with ExitStack() as stack:
        ports = {name: stack.enter_context(reserve(0)).getsockname()[1] for name in MACHINES}
        journal = cluster.root / "journal"
        cluster.run("init", "--loaders", f"localhost:{ports['loader']}", "--state-dir", journal)
        assert "holds a cluster already" in cluster.run("init", check=False).stderr
        for name, role in MACHINES.items():
            export(name)
            home = cluster.root / name
            own = ["--state-dir", journal] if role == "loader" else ["--model-root", home]
            common = ["--name", name, "--listen", f"127.0.0.1:{ports[name]}", "--cluster", home]
            log = stack.enter_context((home / "node.log").open("wb"))
            cluster.spawn([*RINGSERVE, role, *common, *own], log)
        cluster.gateways = [f"http://127.0.0.1:{ports['gw1']}"]
        wait_for(lambda: len(json.loads(status(cluster))["nodes"]) == 3, "the nodes to join")

        plan = cluster.plan(ring("east", "h1 h2", 12))
        for name in ("h1", "gw1"):
            shutil.copytree(plan.model, cluster.root / name / plan.model.name)
        assert "node h2 will first fetch" in cluster.run("check", plan, "--hosts").stdout
        cluster.load(plan)

        with unharmed_traffic(cluster):
            for _ in range(3):
                cluster.run("credentials", "rotate")
                export("h1")
                cluster.load(plan, "--force")  # New links, between machines that are a step apart.
                for name in ("h2", "gw1", "loader"):
                    export(name)
        assert answered_by(cluster) == 4


def status(cluster):
    return cluster.run("status", "--json", check=False).stdout or '{"nodes": []}'


def test_up_with_postgresql_has_a_standby_and_remembers_its_store(cluster, postgres):  # noqa: F811
    plan = cluster.plan(ring("east", "h1", 12))
    cluster.up(plan, "--store", postgres.database(), "--loaders", 2)
    cluster.kill(cluster.json("status")["loader"])
    assert cluster.load(plan, "--force").generation == 2
    assert cluster.down() == []
    cluster.up(plan)
    assert len(cluster.role("loader")) == 2
    assert answered_by(cluster) == 2
