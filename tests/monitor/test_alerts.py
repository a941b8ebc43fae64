"""A real Prometheus, with the shipped settings, raises every shipped alert for a real fault.

Only the waits are shortened: each rule's `for`, the rates' window and the scrape interval.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from ringserve.loader.monitor.metrics import render
from ringserve.proof.local import wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.traffic import Traffic
from tests.cli.losses import halt
from tests.faults.scenario import LEISURELY
from tests.gateway.slowed import restart_slowed, shorten_leases
from tests.loader.small_disks import ON_A_SMALL_DISK, kept_full
from tests.monitor.conftest import CHROMIUM
from tests.monitor.prometheus import PROMETHEUS, RULES, SYMPTOMS, Prometheus
from tests.monitor.statuses import fleet
from tests.postgres import need_replicated_store
from tests.weights.sources import copies

RINGS = ring("east", "h1 h1 h2", 12), ring("west", "h3 h4", 12)
DELAY = {"batch_ms": 2}
OF_GATEWAYS = {"ApiKeysStale", "DiskFull", "GatewayFull", "LeaseEnding"}
OF_THE_LOG = {"AwaitingCopies", "Halted"}
OF_ETCD = {"StoreDown"}
OF_STANDBYS = {"HostSick", "NoStandby", "Problem"}


@pytest.fixture
def rings():
    return RINGS


@pytest.fixture
def options():
    return ()


@pytest.fixture
def prometheus(cluster, rings, options):
    if not PROMETHEUS:
        pytest.skip("Prometheus is not on the PATH")
    cluster.up(cluster.plan(*rings, stand_in=DELAY), *options)
    said = cluster.root / "up.log"
    loader = wait_for(lambda: re.search(r"page: http://([^/]+)", said.read_text()), "the link")
    server = Prometheus(cluster, loader[1])
    yield server
    server.process.kill()
    server.process.wait()


def test_a_stage_counts_as_failed_while_it_tries_again():
    status = fleet(1, 2)
    first, second = (replace(stage, state="starting") for stage in status.stages)
    status = replace(status, stages=(replace(first, error="killed by SIGKILL"), second))
    assert re.findall(rb"stage_failed{.*} (.*)", render(status)) == [b"1.0", b"0.0"]


def test_every_alert_fires_for_its_fault_and_none_for_maintenance(cluster, prometheus):
    prometheus.settles("sum(up) == 2")
    cluster.run("drain", "--host", "h4")
    cluster.kill("h4", whole_host=True)
    prometheus.settles('ringserve_node_connected{node="h4"} == 0')
    cluster.run("undrain", "--host", "h4")
    prometheus.fires("NodeSilent", "agent h4")
    prometheus.fires("RingDown", "Ring west of generation 1")
    cluster.restart("h4")

    cluster.run("slow", "--ring", "east", "--stage", 2, "--factor", 50)
    prometheus.fires("StageSlow", "Stage 2 on h2 slows ring east")
    cluster.run("slow", "--ring", "east", "--stage", 2, "--factor", 1)
    prometheus.settles("sum(ringserve_ring_healthy) == 2")

    small = {"cache_rows": 8192, "queue_s": 1}
    cluster.load(cluster.plan(*RINGS, stand_in=DELAY, limits=small), "--force")
    traffic = Traffic(cluster.gateways, "m", [])
    try:
        traffic.start_clients(100, Mix(prompt=4, answer=300, sigma=0, may_stop=0, next_turn=0))
        prometheus.fires("CacheNearlyFull")
        prometheus.fires("RingNearlyFull", "by the cache")
        prometheus.fires("RefusingRequests")
    finally:
        traffic.close()

    for weights in copies(cluster, cluster.model(seed=1)):
        shutil.copy(cluster.model(seed=2) / weights.name, weights.with_suffix(".new"))
        weights.with_suffix(".new").replace(weights)
    cluster.kill("h2", whole_host=True)  # Its keeper too, so that the weights are read again.
    cluster.restart("h2")
    prometheus.fires("StageFailed", "Stage 2 of east fails on h2")
    cluster.kill("h4", whole_host=True)
    cluster.load(cluster.plan(*RINGS, reload={"place_s": 1}), check=False)
    prometheus.fires("LoadFailed")

    cluster.kill(cluster.role("gateway")[0])
    prometheus.fires("CannotAnswer")
    prometheus.fires("TargetDown", cluster.gateways[0].removeprefix("http://"))

    cluster.load(cluster.plan(RINGS[0], stand_in={"load_s": 3600}), "--no-wait")
    prometheus.fires("LoadStuck", "Generation 4")
    cluster.kill("loader")
    prometheus.fires("NoLoader")
    elsewhere = {*SYMPTOMS.values(), *OF_STANDBYS, *OF_THE_LOG, *OF_GATEWAYS, *OF_ETCD}
    assert prometheus.fired | elsewhere == set(re.findall(r"alert: Ringserve(\w+)", RULES))


@pytest.mark.parametrize("rings", [[ring("east", "h1 h2 h3", 12, standby="h7")]])
def test_a_sick_host_and_a_standby_that_is_unfit_or_spent_raise_alerts(cluster, prometheus):
    cluster.kill("h7", whole_host=True)
    prometheus.fires("Problem", "standby_unfit")
    cluster.signal_stage(next(s for s in cluster.stages() if s.host == "h2"), signal.SIGSTOP)
    prometheus.fires("HostSick", "host h2")
    cluster.restart("h7")
    prometheus.fires("NoStandby")
    assert prometheus.fired == OF_STANDBYS


@pytest.mark.parametrize("rings", [[ring("east", "h1", 12)]])
def test_a_loader_that_waits_for_copies_or_is_halted_raises_an_alert(cluster, prometheus):
    cluster.pause("h1")
    cluster.restart("loader")
    prometheus.fires("AwaitingCopies")
    cluster.resume("h1")
    halt(cluster)
    prometheus.fires("Halted", "ringserve recover")
    assert prometheus.fired == OF_THE_LOG


def test_a_replicated_store_with_no_quorum_raises_an_alert(cluster):
    need_replicated_store()
    if not PROMETHEUS:
        pytest.skip("Prometheus is not on the PATH")
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--replicated")
    watched, *others = cluster.role("loader")
    for node in *others, *cluster.role("etcd")[:2]:
        cluster.kill(node)
    log = (watched.state_dir / "node.log").read_text()
    server = Prometheus(cluster, re.search(r'/metrics are on ([^"]+)', log)[1], watched)
    try:
        server.fires("StoreDown")
    finally:
        server.process.kill()
        server.process.wait()


@pytest.mark.parametrize("rings", [[ring("east", "h1", 12)]])
def test_a_model_that_is_being_renamed_pages_only_if_it_cannot_answer(cluster, prometheus, rings):
    renamed = cluster.plan(*rings, name="next", stand_in={"load_s": 3600})
    cluster.load(renamed, "--replace", "--no-wait")
    idle = 'ringserve_gateway_healthy{model_name="next"} == 0'
    wait_for(lambda: prometheus.query(idle), "the new name")
    rule = re.search(r"CannotAnswer\n +expr: (?:>-)?(.*?)for:", RULES, re.DOTALL)[1]
    wait_for(lambda: prometheus.query(f"({idle}) unless on () ({rule})"), "no page")
    cluster.kill("h1", whole_host=True)
    prometheus.fires("CannotAnswer", "answer m.")


@pytest.mark.parametrize("rings", [[ring("east", "h1", 12)]])
def test_a_full_gateway_raises_an_alert(cluster, prometheus, rings):
    cluster.load(cluster.plan(*rings, stand_in=LEISURELY))
    restart_slowed(cluster, "gw1")
    with closing(Traffic(cluster.gateways, "m", [])) as traffic:
        traffic.start_clients(130, Mix(prompt=4, answer=300, sigma=0, may_stop=0, unstreamed=0))
        prometheus.fires("GatewayFull")


@pytest.mark.parametrize("rings", [[ring("east", "h1", 12)]])
def test_a_lease_that_is_ending_raises_an_alert(cluster, prometheus):
    prometheus.settles("ringserve_gateway_lease_seconds > 86000")
    shorten_leases(cluster, 22 * 3600)
    prometheus.fires("LeaseEnding", "no request after 21h 59m")


class TestWithApiKeys:
    @pytest.fixture
    def options(self, cluster):
        return "--api-keys", cluster.write_api_keys({"ann": "any", "bob": "revoked"})

    @pytest.mark.parametrize("rings", [[ring("east", "h1", 12)]])
    def test_a_rejected_file_raises_an_alert(self, prometheus, options):
        options[1].write_text('ann = { key = "any", wieght = 2 }')
        prometheus.fires("ApiKeysStale", "api_keys_rejected")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small disk needs root")
def test_a_full_disk_raises_an_alert(cluster, prometheus):
    gateway = cluster.node("gw1")
    gateway.argv[:0] = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, str(gateway.state_dir)]
    cluster.restart(gateway)
    filler = Path(f"/proc/{gateway.process.pid}/root{gateway.state_dir}/filler")
    wait_for(lambda: shutil.disk_usage(filler.parent).total < 2**26, "the small disk")
    with kept_full(filler), closing(Traffic(cluster.gateways, "m", [])) as traffic:
        traffic.start_clients(5, Mix())
        prometheus.fires("DiskFull")


@pytest.mark.skipif(
    not (shutil.which("ip") and CHROMIUM and PROMETHEUS)
    or subprocess.run(["unshare", "-Urn", "true"]).returncode != 0,
    reason="it needs iproute2, user namespaces, Chromium and Prometheus",
)
@pytest.mark.slow
def test_what_clients_suffer_is_named_in_status_on_the_page_and_by_an_alert(tmp_path):
    """In a process of its own, since shaping a link takes it off the machine's network."""
    command = [sys.executable, "-m", "tests.monitor.symptoms", tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])
