"""Standbys after takeovers and `--keep-hosts`, on real processes."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring


def plan(cluster, seed, standby):
    east = ring("east", "h1 h2", 2, standby)
    return cluster.plan(east, model=cluster.model(seed, 2), limits={"spare_after_s": 1})


def hosts(cluster):
    stages = cluster.json("status")["stages"]
    return " ".join(stage["host"] for stage in stages if stage["state"] == "ready")


def lose(cluster, host, then):
    cluster.kill(host, whole_host=True)
    wait_for(lambda: hosts(cluster) == then, f"the takeover from {host}")


def bring_back(cluster, host):
    cluster.restart(host)
    said = f"host {host} has recovered"
    wait_for(lambda: said in cluster.run("history").stdout, f"{host} to be a standby")


def test_a_recovered_host_takes_over_after_its_stand_in_was_replaced(cluster):
    cluster.up(plan(cluster, 1, "h3"), "--spare-hosts", "h7")
    lose(cluster, "h2", "h1 h3")
    bring_back(cluster, "h2")
    cluster.load(plan(cluster, 2, "h3"), "--keep-hosts")
    cluster.run("replace", "h3", "--with", "h7")
    cluster.kill("h3", whole_host=True)
    lose(cluster, "h1", "h2 h7")
    assert hosts(cluster) == "h2 h7"


def test_the_written_plan_loads_after_four_takeovers(cluster):
    cluster.up(plan(cluster, 1, "h7 h8"))
    lose(cluster, "h1", "h7 h2")
    lose(cluster, "h2", "h7 h8")
    bring_back(cluster, "h1")
    cluster.load(plan(cluster, 2, "h7 h8"), "--keep-hosts")
    lose(cluster, "h8", "h7 h1")
    cluster.restart("h8")
    lose(cluster, "h1", "h7 h8")
    cluster.load(plan(cluster, 3, "h7 h8"))
    assert set(hosts(cluster).split()) == {"h7", "h8"}
