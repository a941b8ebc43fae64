"""The page and the metrics of a running cluster."""

import re
import time
from contextlib import suppress
from pathlib import Path

import httpx

from ringserve.deploy import shipped
from ringserve.loader.monitor import tokens
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.system.files import REREAD_S
from tests.certificates import certificate

DOCS = Path(__file__).parents[2] / "docs"
RINGS = ring("east", "h1 h1 h2", 12), ring("west", "h3 h4", 12)


def start(cluster):
    """Return the link that `up` prints."""
    cluster.up(cluster.plan(*RINGS))
    printed = cluster.root / "up.log"
    return wait_for(lambda: re.search(r"Live page: (\S+)", printed.read_text()), "the link")[1]


def get(url, **options):
    return httpx.get(url, timeout=60, trust_env=False, **options)


def test_the_page_follows_a_lost_host_a_reload_and_a_restarted_loader(cluster, page):
    page.goto(start(cluster))
    page.wait_for_selector("#problems.fine")
    assert page.locator(".host h4 span").all_inner_texts() == ["h1", "h2", "h3", "h4"]
    cluster.kill("h4", whole_host=True)
    page.wait_for_selector("#problems:has-text('h4')")
    page.wait_for_selector(".host:has-text('h4') .stage.fault")
    cluster.restart("h4")
    page.wait_for_selector("#problems.fine")
    cluster.load(cluster.plan(*RINGS, stand_in={"load_s": 600}), "--no-wait")
    page.wait_for_selector(".load:has-text('Generation 2'):has-text('Staging the weights')")
    cluster.kill("loader")
    page.wait_for_selector("#stale")
    cluster.restart("loader")
    page.wait_for_selector("#stale", state="hidden")


def test_the_page_command_serves_it_from_the_operators_machine(cluster):
    start(cluster)
    link = cluster.spawn(cluster.argv("page")).stdout.readline().split()[1]
    assert get(link).status_code == 200
    assert get(link.partition("?")[0] + "status.json").status_code == 401
    assert len(get(link.replace("/?", "/status.json?")).json()["stages"]) == 5


def test_the_manual_has_every_metric_and_the_alerts_use_no_other(cluster):
    link = start(cluster)
    pages = get(link.replace("/?", "/metrics?")).text + get(f"{cluster.gateways[0]}/metrics").text
    assert 'ringserve_ring_healthy{generation="1",ring="west"} 1.0' in pages
    names = set(re.findall(r"^# TYPE ((?:ringserve_|vllm:)\S+)", pages, re.MULTILINE))
    manual = (DOCS / "reference/metrics.md").read_text()
    short = {re.sub("^(ringserve_(gateway_)?|vllm:)", "", name) for name in names}
    assert {name for name in short if f"`{name}`" not in manual} == set()
    assert set(re.findall(r"(?:ringserve_|vllm:)\w+", shipped("alerts.yml"))) <= names


def test_a_loader_serves_https_and_takes_a_renewed_certificate(cluster):
    link, pem, old, new = start(cluster), cluster.root / "monitor.pem", certificate(), certificate()
    pem.write_text(old.key + old.chain)
    loader = cluster.node("loader")
    loader.argv += ["--monitor-certificate", str(pem)]
    cluster.restart(loader)
    wait_for(lambda: not cluster.run("status", check=False).returncode, "the loader")

    def serves(trusted):
        with suppress(httpx.ConnectError):
            reply = get(
                link.partition("?")[0].replace("http:", "https:") + "metrics",
                headers={"Authorization": f"Bearer {tokens.read(loader.state_dir)[0]}"},
                verify=trusted.trust,
            )
            return "ringserve_loader_leading 1.0" in reply.text

    assert serves(old)
    pem.write_text(new.key)
    time.sleep(2 * REREAD_S)
    assert serves(old), "half a file changes nothing"
    pem.write_text(new.key + new.chain)
    wait_for(lambda: serves(new), "the renewed certificate")
