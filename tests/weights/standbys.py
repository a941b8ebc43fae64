"""Two loaders, of which only the standby sees a model's folder."""

import os

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring

EAST = ring("east", "h1", 12)
HIDE = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="hiding a folder from nodes needs root")


def model_of_the_standby(cluster, server):
    """Return a folder that no other node sees, and the leader."""
    cluster.up(cluster.plan(EAST), "--store", server.database(), "--loaders", 2)
    model = cluster.model(2)
    first, second = cluster.role("loader")
    for node in first, cluster.node("h1"), cluster.node("gw1"):
        node.argv[:0] = ["unshare", "--mount", "sh", "-c", HIDE, str(model)]
        cluster.kill(node, whole_host=True)
        cluster.restart(node)
    cluster.kill(second)
    wait_for(lambda: first.name in cluster.run("status", check=False).stdout, "the first to lead")
    cluster.restart(second)
    return model, first
