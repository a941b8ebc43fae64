"""A cluster is stopped in order, and only some of its nodes start again."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring


def test_a_gateway_that_was_stopped_still_counts_as_a_copy_holder(cluster):
    plan = cluster.plan(ring("east", "h1", 12))
    cluster.up(plan, "--spare-hosts", "h2")
    cluster.kill("h2", whole_host=True)
    cluster.node("gw1").process.terminate()
    wait_for(
        lambda: all(node["name"] != "gw1" for node in cluster.json("status")["nodes"]),
        "the gateway to leave",
    )
    cluster.restart(cluster.role("loader")[0])
    wait_for(lambda: "awaiting_copies" in cluster.problems(), "the loader to wait for copies")
    cluster.restart("gw1")
    wait_for(lambda: "awaiting_copies" not in cluster.problems(), "two of three copies to suffice")
