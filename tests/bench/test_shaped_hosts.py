"""Short runs on hosts that each have a network namespace."""

import shutil
import subprocess

import pytest

from ringserve.cli.options import speeds
from tests.bench.sizes import BRIEF, SMALL

pytestmark = pytest.mark.skipif(
    not shutil.which("ip") or subprocess.run(["unshare", "-Urn", "true"]).returncode != 0,
    reason="it needs iproute2 and user namespaces",
)


def test_speeds_are_gigabits_unless_they_say_otherwise():
    assert speeds("10, 2.5G,500M,1gbit,100 Mbit/s") == (10e9, 2.5e9, 500e6, 1e9, 100e6)


def test_rows_cross_the_links_and_no_faster_than_their_limit(bench):
    options = ["--link", 10, "--link-change", "0=20M", "--noisy", "--sessions", 8]
    figures = bench("saturate", *SMALL, *options, "--window", 5, "--tail", 1)
    assert 0 < figures["links"]["sent_gbit_per_s"]["r0h0"] < 0.2
    assert 0 <= figures["machine"]["steal"] <= 1


def test_each_hop_takes_at_least_the_delay(bench):
    options = ["--link", 1, "--link-delay-ms", 20, "--batch-ms", 0, "--answer-tokens", 4]
    figures = bench("single", *SMALL, *options, "--window", 4)
    assert figures["mean_gap_ms"]["p50"] > 2 * 20 * 0.9


@pytest.mark.parametrize("hosts", ["each", "all", "one"])
def test_a_stall_holds_up_a_stream(bench, hosts):
    stalls = ["--stalled", "40%", "--stall-ms", 200, "--stall-hosts", hosts, "--seed", 1]
    figures = bench("single", *SMALL, *stalls, "--window", 3)
    assert figures["longest_gap_ms"]["max"] > 190


@pytest.mark.parametrize(
    "fault",
    [
        ["reset", "--connection", 1],
        ["reset", "--victim", "gw1,r0h0"],
        ["kill-agent"],
        ["lose-host"],
        ["replace"],
        ["kill-gateway", "--gateways", 2],
        ["lose-gateway", "--gateways", 2, "--tail", 30],
    ],
    ids=["rows", "gateway", "agent", "standby", "replace", "killed gateway", "dark gateway"],
)
def test_a_fault_loses_no_stream_and_no_usage(bench, fault):
    figures = bench("fault", *BRIEF, "--event-at", 1, "--fault", *fault)
    assert figures["fault"]["lost"] == 0
    assert figures["usage"]["wrong"] == []


@pytest.mark.parametrize("kind", ["cut-from-ring", "drop-large", "unkillable-stage"])
def test_a_sickness_stops_a_ring_that_has_no_standby(bench, kind):
    options = ["--event-at", 1, "--tail", 1, "--no-standby", "--fault", kind]
    figures = bench("fault", *BRIEF, *options)
    assert figures["fault"]["silence_s"] > 3 and figures["moves"] == 0


def test_a_swap_cuts_no_stream(bench):
    figures = bench("swap", *BRIEF, "--event-at", 1)
    assert (figures["swap"]["lost"], figures["usage"]["wrong"]) == (0, [])
    assert len(figures["by_generation"]) == 2
