"""Hosts that are sick but not dead, on default settings, with a network namespace for each."""

import os
import signal
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace

import psutil
import pytest

from ringserve.proof import sickness
from ringserve.proof.history import now
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.machines import BRIDGE_ADDRESS, Network, tool
from ringserve.proof.plans import ring
from ringserve.system.errors import RingserveError
from tests.faults.scenario import BRISK, ONCE, Scenario, in_background
from tests.hosts.network import current, enter

HOSTS = "h1 h2 h3 h4"
HEAVY = replace(ONCE, prompt=200)


class Apart(LocalCluster):
    def up(self, plan):
        self.deploy(self.machines, plan.hosts, 1)
        self.load(plan)


@pytest.fixture
def start(tmp_path_factory):
    cluster = Apart(tmp_path_factory.mktemp("s"))
    with ExitStack() as stack:
        stack.callback(os.close, home := current())
        try:
            cluster.machines = stack.enter_context(closing(Network()))
        except RingserveError as error:
            pytest.skip(str(error))
        stack.callback(enter, home)
        stack.callback(cluster.down)
        stack.callback(lambda: print(cluster.logs()))

        def start(standby="h7", mix=ONCE, hosts=HOSTS, **tables):
            plan = cluster.plan(ring("east", hosts, 12, standby), stand_in=BRISK, **tables)
            run = stack.enter_context(closing(Scenario(cluster, plan)))
            run.load_up(20, mix)
            return run

        yield start


def moves(cluster):
    return [e["detail"] for e in cluster.json("history")["events"] if e["action"] == "move"]


def sick(cluster):
    return {p["subject"] for p in cluster.json("status")["problems"] if p["kind"] == "host_sick"}


@contextmanager
def hung(run):
    [stage] = run.stages(host="h3")
    with sickness.unkillable(run.cluster, stage):
        yield


@contextmanager
def slow_stage(run):
    with sickness.noted(run.cluster, "h3", "slow"):
        run.cluster.run("slow", "--ring", "east", "--stage", 2, "--factor", 5)
        yield


@contextmanager
def slow_link(run):
    with sickness.noted(run.cluster, "h3", "slow"):
        run.cluster.machines.shape("h3", 100e6)
        yield


@contextmanager
def stalls(run):
    """Each is too short to cost a move by itself."""
    for _ in range(30):
        if not moves(run.cluster):
            with sickness.losing_packets(run.cluster, "h3", "cut-from-ring"):
                time.sleep(0.7)
            time.sleep(1)
    yield


@contextmanager
def starved(run, stopped_s):
    """It runs for a fifth of the time, as under a CPU quota or a greedy neighbour."""
    family = run.cluster.node("h3").family()
    over = threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in (signal.SIGSTOP, stopped_s), (signal.SIGCONT, stopped_s / 4):
                for process in family:
                    with suppress(psutil.NoSuchProcess):
                        process.send_signal(number)
                time.sleep(seconds)

    with sickness.noted(run.cluster, "h3", "pause"), ExitStack() as stack:
        stack.callback(in_background(throttle).result)
        stack.callback(over.set)
        yield


STOPS = {
    "cut-from-ring": lambda run: sickness.losing_packets(run.cluster, "h3", "cut-from-ring"),
    "drop-large": lambda run: sickness.losing_packets(run.cluster, "h3", "drop-large"),
    "unkillable": hung,
}
SLOWS = {
    "lose-bursts": lambda run: sickness.losing_packets(run.cluster, "h3", "lose-bursts"),
    "stalls": stalls,
    "starved-slowly": lambda run: starved(run, 0.2),
    "starved-quickly": lambda run: starved(run, 0.08),
    "slow-stage": slow_stage,
    "slow-link": slow_link,
}


@pytest.mark.parametrize("fault", STOPS | SLOWS)
def test_a_sick_host_gives_way_to_the_standby_and_no_stream_is_lost(start, record_property, fault):
    run = start(mix=HEAVY if fault in SLOWS else ONCE)
    run.answers(60)  # Slowness is known only against the costs of a sound ring.
    struck_at = now()
    with (STOPS | SLOWS)[fault](run):
        wait_for(lambda: moves(run.cluster), "the move")
        record_property("seconds until moved", round(now() - struck_at, 1))
        run.answers()
        assert moves(run.cluster) == ["ring east from h3 to h7, as placement 1"]
    run.judge(may_fail=["overloaded"] if fault in SLOWS else [])


@pytest.mark.parametrize("fault", STOPS)
def test_with_no_standby_it_is_named_and_health_tells_the_truth(start, record_property, fault):
    run = start(standby="")
    struck_at = now()
    with STOPS[fault](run):
        wait_for(lambda: sick(run.cluster) == {"h3"} and run.health() == 503, "the truth")
        record_property("seconds until named and 503", round(now() - struck_at, 1))
    run.answers()
    run.judge()


def test_a_head_that_the_gateway_cannot_reach_gives_way_to_the_standby(start, record_property):
    run = start()
    to_gateway = f"to {BRIDGE_ADDRESS} ipproto tcp sport 7401 blackhole"
    struck_at = now()
    with sickness.noted(run.cluster, "h1", "cut"):
        with run.cluster.machines.on("h1"):
            tool("ip", "rule", "add", *to_gateway.split())
        wait_for(lambda: moves(run.cluster), "the move")
        record_property("seconds until moved", round(now() - struck_at, 1))
        run.answers()
    assert moves(run.cluster) == ["ring east from h1 to h7, as placement 1"]
    run.judge()


def test_restarts_pauses_of_everything_and_a_cut_that_all_share_move_nothing(start):
    run = start()
    cluster = run.cluster
    cluster.signal_stage(run.stages(host="h2")[0], signal.SIGKILL)
    run.answers()
    cluster.kill("h3")
    time.sleep(1)
    cluster.restart("h3")
    run.answers()
    for paused in ["loader"], [node.name for node in cluster.nodes]:
        with ExitStack() as stack:
            for name in paused:
                stack.enter_context(cluster.paused(name))
            time.sleep(2.5)
        run.answers()
    with ExitStack() as stack:
        for host in "h1", "h3", "h7":
            stack.enter_context(sickness.losing_packets(cluster, host, "cut-from-ring"))
        time.sleep(4)
    run.answers()
    assert moves(cluster) == []
    run.judge()


def test_a_host_that_has_recovered_becomes_the_spare_and_takes_the_next_ones_stages(start):
    run = start(limits={"spare_after_s": 2})
    cluster = run.cluster
    with cluster.paused("h3"):
        wait_for(lambda: moves(cluster), "the move")
    wait_for(lambda: cluster.json("status")["rings"][0]["standby"] == ["h3"], "the new spare")
    with cluster.paused("h2"):
        wait_for(lambda: len(moves(cluster)) == 2, "the second move")
    assert moves(cluster)[1] == "ring east from h2 to h3, as placement 2"
    run.answers()
    run.judge()


@pytest.mark.parametrize("sick_host", ["h1", "h2"])
def test_of_two_hosts_the_one_that_refuses_connections_goes(start, sick_host):
    run = start(hosts="h1 h2")
    with sickness.noted(run.cluster, sick_host, "cut"):
        address = run.cluster.node(sick_host).address.partition(":")[0]
        for host in {"h1", "h2", "h7"} - {sick_host}:
            with run.cluster.machines.on(host):
                tool("ip", "rule", "add", *f"to {address} ipproto tcp dport 7401 prohibit".split())
                tool("ss", "--kill", "--tcp", "dst", f"{address}:7401")
        wait_for(lambda: moves(run.cluster), "the move")
        run.answers()
    assert moves(run.cluster) == [f"ring east from {sick_host} to h7, as placement 1"]
    run.judge()


def test_a_rings_only_host_that_wakes_with_no_loader_learns_of_its_move_from_the_standby(start):
    run = start(hosts="h1 h1")
    with run.cluster.paused("h1"):
        wait_for(lambda: moves(run.cluster), "the move")
        run.answers()
        run.cluster.kill("loader")
    wait_for(lambda: not run.stages(host="h1"), "h1 to stop its stages")
