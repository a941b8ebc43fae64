"""A real Prometheus, which reads the settings in a folder."""

import os
import re
import shutil
import sys
from pathlib import Path

import httpx

from ringserve.deploy import shipped
from ringserve.loader.monitor import tokens
from ringserve.proof.local import wait_for

PROGRAMS = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
PROMETHEUS = shutil.which("prometheus", path=PROGRAMS)


class Server:
    def __init__(self, cluster, folder):
        options = f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/data"
        with (folder / "log").open("wb") as log:
            self.process = cluster.spawn(
                [PROMETHEUS, *options, "--web.listen-address=127.0.0.1:0"], log
            )
        # Two threads write these lines, in either order.
        port = r'(?s)\A(?=.*ready to receive).*Listening on" .*?address=(\S+)'
        started = wait_for(lambda: re.search(port, (folder / "log").read_text()), "Prometheus")
        self._url = f"http://{started[1]}/api/v1"
        self.fired = set()

    def _get(self, path, **params):
        reply = httpx.get(f"{self._url}/{path}", params=params, timeout=60, trust_env=False)
        return reply.raise_for_status().json()["data"]

    def query(self, expression):
        return self._get("query", query=expression)["result"]

    def fires(self, name, summary=""):
        """Wait for that alert, with those words in its summary."""

        def firing():
            return any(
                (alert["labels"]["alertname"], alert["state"]) == (f"Ringserve{name}", "firing")
                and summary in alert["annotations"]["summary"]
                for alert in self._get("alerts")["alerts"]
            )

        wait_for(firing, f"the alert {name}")
        self.fired.add(name)

    def settles(self, fact):
        """Wait until it knows that fact, and no alert is even pending."""
        quiet = f"({fact}) unless on () ALERTS"
        wait_for(lambda: self.query(quiet), f"{fact} with no alert")
        # The rules may not have run on that scrape yet.
        wait_for(lambda: self.query(f"count_over_time(({quiet})[2s:500ms]) >= 4"), "lasting quiet")


RULES = shipped("alerts.yml")
SYMPTOMS = {
    "link_slow": "LinkSlow",
    "latency_missed": "LatencyMissed",
    "requests_refused": "RequestsRefused",
    "streams_cut": "StreamsCut",
    "nothing_loaded": "NoService",
}


def replaced(text, changes):
    for pattern, new in changes.items():
        text, count = re.subn(pattern, new, text)
        assert count, pattern
    return text


class Prometheus(Server):
    def __init__(self, cluster, loader, node=None, *, hurried=True):
        folder = cluster.root / "prometheus"
        folder.mkdir()
        gateways = [cluster.gateways[0].removeprefix("http://")]
        settings = shipped(
            "prometheus.yml", loaders=[loader], gateways=gateways, gateway_scheme="http"
        )
        here = {r"\b5s": "500ms" if hurried else "5s", r" +(scheme|tls_config): .*\n": ""}
        for name, text in {
            "prometheus.yml": replaced(settings, here),
            "alerts.yml": replaced(RULES, {r"for: \w+": "for: 1s", r"\[5m\]": "[5s]"}),
            "ringserve-monitor.token": tokens.read((node or cluster.node("loader")).state_dir)[0],
            "ringserve-api.key": "any",
        }.items():
            (folder / name).write_text(text)
        super().__init__(cluster, folder)
