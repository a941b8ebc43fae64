"""Makes clients suffer on shaped hosts, and waits for `status`, the page and an alert to say how.

    python -m tests.monitor.symptoms FOLDER [--as-the-manual-says]

The option keeps the manual's scrape interval, so that the printed times are an operator's.
"""

import json
import re
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

from ringserve.proof.machines import Network

if __name__ == "__main__":
    NETWORK = Network()  # A user namespace can be made only while there is one thread.

from playwright.sync_api import sync_playwright

from ringserve.loader.monitor import tokens
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.traffic import Traffic
from tests.faults.scenario import in_background
from tests.monitor.conftest import CHROMIUM, QUIET
from tests.monitor.prometheus import SYMPTOMS, Prometheus

HOSTS = "h1 h2 h3 h4"
PLAIN = {"may_stop": 0, "next_turn": 0, "keyed": 0, "hung_up": 0, "unstreamed": 0, "sigma": 0}


def rehearse(cluster, page):
    def exit_status(kind, words):
        done = cluster.run("status", "--json", "--check", check=False)
        problems = json.loads(done.stdout)["problems"]
        return any(e["kind"] == kind and words in e["text"] for e in problems) and done.returncode

    def named(kind, words, exits=(3,)):
        """All three watch together, since some problems last only 10 s."""
        began = time.monotonic()
        alert = in_background(prometheus.fires, SYMPTOMS[kind])
        status = in_background(wait_for, lambda: exit_status(kind, words), f"the problem {kind}")
        page.wait_for_selector(f'#problems li:has-text("{words}")', timeout=120_000)
        shown_s = time.monotonic() - began
        assert status.result() in exits
        alert.result()
        print(f"{kind}: page {shown_s:.1f} s, all three {time.monotonic() - began:.1f} s")

    cluster.deploy(NETWORK, HOSTS.split(), 1)
    address = re.search(r"/metrics are on ([\d.:]+)", cluster.logs(1000))[1]
    prometheus = Prometheus(cluster, address, hurried="--as-the-manual-says" not in sys.argv)
    page.goto(tokens.link(address, tokens.read(cluster.node("loader").state_dir)[0]))
    limits = {"queue_s": 1, "stall_s": 3, "first_token_s": 0.5, "token_gap_ms": 60}
    tables = {"stand_in": {"batch_ms": 2}, "limits": limits, "reload": {"drain_s": 1}}
    cluster.load(cluster.plan(ring("east", HOSTS, 12), **tables))
    prometheus.settles("ringserve_ring_healthy == 1")
    assert cluster.run("status", "--check").stdout.startswith("No problems.")

    with closing(Traffic(cluster.gateways, "m", [])) as traffic:
        traffic.start_clients(10, Mix(prompt=200, answer=20, **PLAIN))
        wait_for(lambda: cluster.json("status")["rings"][0]["tokens_per_s"] > 0, "tokens")
        cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 10)
        named("latency_missed", "latency aims")
        cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 1)
        NETWORK.shape("h2", 15e6 * 8)
        named("link_slow", "the link from h2 to h3")
        traffic.start_clients(100, Mix(prompt=1000, answer=20, **PLAIN))
        named("requests_refused", "(overloaded)")
        status = cluster.json("status")
        assert status["rings"][0]["bottleneck"] == "the link from h2 to h3"
        assert status["traffic"][-1]["refused"] and status["traffic"][-1]["late"]

    with closing(Traffic(cluster.gateways, "m", [])) as traffic:
        traffic.start_clients(3, Mix(prompt=4, answer=9000, **PLAIN))
        wait_for(traffic.streaming, "a stream")
        in_background(cluster.unload, 1)
        named("streams_cut", "cut in mid-answer", exits=(3, 4))
    cluster.load(cluster.plan(ring("east", HOSTS, 12)))
    wait_for(lambda: not prometheus.query('ALERTS{kind="nothing_loaded"}'), "the alert to end")
    cluster.unload(2)
    named("nothing_loaded", "nothing is loaded", exits=(4,))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    local = LocalCluster(Path(sys.argv[1]))
    try:
        with sync_playwright() as driver:
            rehearse(local, driver.chromium.launch(executable_path=CHROMIUM, args=QUIET).new_page())
    finally:
        local.down()
