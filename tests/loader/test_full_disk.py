"""The loader on a small disk of its own, which something else keeps full."""

import os
from contextlib import closing

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, ONCE, Scenario
from tests.loader.small_disks import ON_A_SMALL_DISK, kept_full

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small disk needs root")


def test_a_standby_takes_over_while_the_loaders_disk_is_full(cluster):
    east = ring("east", "h1 h1 h2 h3", 12, "h7")
    with closing(Scenario(cluster, cluster.plan(east, stand_in=BRISK))) as run:
        loader = cluster.node("loader")
        on_a_small_disk = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, str(loader.state_dir)]
        loader.argv[:0] = on_a_small_disk
        cluster.restart(loader)
        cluster.load(cluster.plan(east, stand_in=BRISK))
        run.load_up(15, ONCE)
        with kept_full(f"/proc/{loader.process.pid}/root{loader.state_dir}/filler"):
            cluster.kill("h2", whole_host=True)
            wait_for(lambda: run.stages(host="h7"), "the standby to start", 30)
            run.answers()
            wait_for(
                lambda: "in reserve" in cluster.run("status").stdout, "status to name the disk"
            )
        cluster.restart("h2")
        run.judge()
        run.assert_exact_usage()
