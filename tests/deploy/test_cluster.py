"""The installers' own files run a cluster, with each machine below a root of its own."""

import json
import os
import re
import secrets
import shlex
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import httpx
import pytest

from ringserve.proof.local import HANG_S, RINGSERVE, wait_for
from ringserve.proof.plans import ring
from tests.deploy.site import Site
from tests.monitor.prometheus import PROMETHEUS, Server
from tests.proxies import PROXIES, proxy

pytestmark = pytest.mark.skipif(
    not (PROXIES.exists() and PROMETHEUS), reason="needs HAProxy and Prometheus"
)


def run_installers(cluster, *names):
    path = f"PATH={Path(sys.executable).parent}:{os.environ['PATH']}"
    for name in names:
        script = cluster.folder / "machines" / f"{name}.sh"
        installer = cluster.spawn(["env", path, "sh", script, "--root", cluster.root / name])
        assert installer.wait(HANG_S) == 0, installer.stderr.read()


def start_units(cluster, name):
    root = cluster.root / name
    programs = {"ringserve": RINGSERVE, "haproxy": [*proxy("haproxy"), "-n", 100]}

    def below_root(path):
        return re.sub(r"/(etc|var/lib)/ringserve", lambda at: f"{root}{at[0]}", path.read_text())

    for settings in root.rglob("haproxy.cfg"):
        settings.write_text(below_root(settings))
    for unit in root.glob("etc/systemd/system/*"):
        program, *words = shlex.split(re.search(r"(?m)^ExecStart=(.*)", below_root(unit))[1])
        with (root / f"{unit.stem}.log").open("ab") as log:
            cluster.spawn([*programs[Path(program).name], *words], log)


def test_chat_passes_the_balancer_and_fills_every_panel_of_the_dashboard(cluster):
    site, names = Site(cluster.root), ("ctl", "h1", "gw1", "lb")
    drawn = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    hosts = {name: f"{drawn}.{number}" for number, name in enumerate(names, 11)}
    site.describe(
        agent={"machines": ["h1"]},
        gateway={"machines": ["gw1", "ctl"], "tls": True, "port": 7403},
        balancer={"port": 7443},
        addresses=hosts,
    )
    assert cluster.json("deploy", "write", site.file, cluster.folder)["machines"] == hosts
    run_installers(cluster, *names)
    for news in ("Made the journal", "has a journal already"):
        assert news in cluster.run("deploy", "init", "--root", cluster.root / "ctl").stdout
    for name in names:
        start_units(cluster, name)

    site.describe(agent={"machines": ["h1", "h2"]}, addresses={"h2": f"{drawn}.20"})
    cluster.run("deploy", "write", site.file, cluster.folder)
    run_installers(cluster, "h2")
    start_units(cluster, "h2")

    def nodes():
        return json.loads(cluster.run("status", "--json", check=False).stdout).get("nodes", ())

    wait_for(lambda: len(nodes()) == 4, "the nodes to join")
    cluster.load(cluster.plan(ring("east", "h1 h2", 12)))

    key = tomllib.loads((cluster.folder / "api-keys.toml").read_text())["first-tenant"]
    site.certificate.trust.check_hostname = False
    url = f"https://{hosts['lb']}:7443"
    options = {"verify": site.certificate.trust, "timeout": HANG_S, "trust_env": False}

    def chat():
        """A starved gateway may miss the balancer's checks, so a caller asks again."""
        body = {"model": "m", "messages": [{"role": "user", "content": "Hello"}]}
        body |= {"max_tokens": 4, "ignore_eos": True}
        headers = {"Authorization": f"Bearer {key}"}
        with suppress(httpx.ConnectError):
            reply = httpx.post(f"{url}/v1/chat/completions", json=body, headers=headers, **options)
            return reply.status_code != 503 and reply.raise_for_status().json()

    assert wait_for(chat, "an answer")["system_fingerprint"] == "generation-1"
    # The balancer dials from loopback here, and that must not open the metrics to its clients.
    wait_for(lambda: httpx.get(f"{url}/metrics", **options).status_code == 401, "a refusal")

    monitoring = cluster.folder / "monitoring"
    settings = monitoring / "prometheus.yml"
    settings.write_text(settings.read_text().replace("5s", "2s"))
    prometheus = Server(cluster, monitoring)
    wait_for(lambda: prometheus.query("sum(up) == 3"), "a scrape of each loader and gateway")
    panels = json.loads((monitoring / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", ())]
    assert len(queries) > 20
    for query in queries:
        query = query.replace("$__rate_interval", "5m").replace("$model", "m")
        wait_for(lambda query=query: chat() and prometheus.query(f"({query}) >= 0"), query)
    prometheus.process.kill()
