"""Hosts that go by name, on a network that changes under them."""

import time
from contextlib import closing

import pytest

from ringserve.proof.history import now
from ringserve.proof.plans import ring
from ringserve.protocol.tcp import DEAD_PEER_S
from tests.faults.scenario import BRISK, ONCE, Scenario

HOSTS = "h1", "h2", "h3"


@pytest.mark.parametrize("host", ["h1", "h2"], ids=["head", "middle"])
def test_a_host_that_changes_its_address_is_back_before_tcp_gives_up(machines, host):
    def publish():
        lines = (f"{machines.network.address(name)} {name}\n" for name in HOSTS)
        machines.hosts_file.write_text("".join(lines))

    machines.hosts_file = machines.root / "hosts"
    publish()
    plan = machines.plan(ring("east", " ".join(HOSTS), 12), stand_in=BRISK)
    with closing(Scenario(machines, plan, tenants=["t"])) as run:
        stages = machines.stages()
        run.load_up(10, ONCE)
        moved_at = now()
        machines.network.renumber(host)
        publish()
        time.sleep(1)
        run.answers()
        print(f"longest gap {run.longest_gap(moved_at):.1f} s")
        assert now() - moved_at < DEAD_PEER_S * 0.75
        run.judge()
        assert machines.stages() == stages
