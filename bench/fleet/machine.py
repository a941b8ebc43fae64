"""Runs one machine's part of a fleet, and records its use of the CPU, until it gets SIGTERM."""

import argparse
import json
import resource
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from bench.fleet.cpu import Meter
from bench.fleet.layout import FIRST_AGENT_PORT, LAYERS, LOADER_PORT, MODEL, WEIGHTS, Layout
from ringserve.log import store
from ringserve.log.etcd import folders
from ringserve.protocol.cluster import SETTINGS_FILE
from ringserve.system.errors import RingserveError
from ringserve.system.linux import adopt_orphans

RINGSERVE = (sys.executable, "-P", "-m", "ringserve")
CLIENTS = (sys.executable, "-m", "bench.fleet.clients")
SAMPLE_S = 2


def retry(attempt: Callable[[], object]) -> None:
    while True:
        try:
            attempt()
            return
        except (OSError, RingserveError, subprocess.CalledProcessError) as error:
            print(f"waiting: {error}", flush=True)
            time.sleep(1)


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args = args
        self._kit, self._name, self._state = args.kit, args.machine, args.state
        self._layout = Layout.read(args.kit)
        self.roles: dict[int, str] = {}
        """The role of each process that was started, by its id."""

    def start(self) -> list[str]:
        """Return the machine's own roles."""
        layout = self._layout
        kind = "ring" if self._name in layout.rings else "part-of-ring"
        parts = {
            "control": (layout.control, self._control),
            "source": ([layout.source], self._source),
            "spare" if self._name in layout.spares else kind: (
                layout.hosts().values(),
                self._agents,
            ),
            "gateway": (layout.gateways, self._gateways),
            "client": (layout.clients, self._clients),
        }
        own = {role: start for role, (machines, start) in parts.items() if self._name in machines}
        for start in own.values():
            start()
        return list(own)

    def _spawn(self, role: str, name: str, *argv: object) -> None:
        with (self._args.logs / f"{role}-{name}.log").open("ab") as log:
            process = subprocess.Popen([*map(str, argv)], stdout=log, stderr=log)
        self.roles[process.pid] = role
        (self._state / f"{name}.pid").write_text(str(process.pid))

    def _node(self, role: str, name: str, port: int, *options: object) -> None:
        listen = self._args.listen or self._name
        options += ("--cluster", self._kit, "--state-dir", self._state / name, "--name", name)
        options += ("--listen", f"{listen}:{port}", "--advertise", f"{self._name}:{port}")
        self._spawn(role, name, *RINGSERVE, role, *options)

    def _command(self, *words: object) -> str:
        return subprocess.check_output([*RINGSERVE, *map(str, words)], text=True)

    def _control(self) -> None:
        """The other loaders wait for the first machine's, so that it leads."""
        number = self._layout.control.index(self._name)
        url = self._kit / "store" / folders.LOADERS / "url"
        places = self._kit / "store" / self._name, "--state-dir", self._state / "etcd"
        self._spawn("etcd", f"db{number}", *RINGSERVE, "store", "etcd", *places)
        if number:
            retry(lambda: self._command("status", "--cluster", self._kit))
        else:
            cluster_id = json.loads((self._kit / SETTINGS_FILE).read_text())["cluster_id"]
            retry(lambda: store.create(url.read_text().strip(), cluster_id))
        self._node("loader", f"l{number}", LOADER_PORT, "--store", f"@{url}")

    def _write_models(self, *options: object) -> list[Path]:
        models = {self._state / "models" / name: seed for name, seed in WEIGHTS.items()}
        for model, seed in models.items():
            self._command("stand-in", model, "--layers", LAYERS, "--seed", seed, *options)
        return list(models)

    def _source(self) -> None:
        models = self._write_models("--layer-mb", self._layout.layer_mb)
        self._node("agent", "source", FIRST_AGENT_PORT - 1, "--model-root", models[0].parent)

    def _agents(self) -> None:
        for port, name in enumerate(self._layout.agents(self._name), FIRST_AGENT_PORT):
            self._node("agent", name, port, "--old-weights-gb", 0)

    def _gateways(self) -> None:
        number = self._layout.gateways.index(self._name)
        for index, port in enumerate(self._layout.gateway_ports()):
            keys = self._kit / "api-keys.toml"
            self._node("gateway", f"g{number}-{index}", port, "--api-keys", keys)

    def _clients(self) -> None:
        """The clients start once every gateway answers. Their models need no padding."""
        layout, args = self._layout, self._args
        options = ["--weights", *self._write_models(), "--url", *layout.urls()]
        options += ["--shard", f"{layout.clients.index(self._name)}/{len(layout.clients)}"]
        options += ["--rate", args.rate, "--seed", args.seed, "--processes", args.processes]
        options += ["--flex", args.flex, "--model", MODEL, "--api-key", *layout.keys.values()]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for url in layout.urls():
            retry(lambda url=url: direct.open(f"{url}/health", timeout=5).close())
        self._spawn("clients", "all", *CLIENTS, "play", self._state / "play", *options)


def main() -> None:
    def folder(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kit", type=folder, help="the folder that layout.py wrote")
    add("machine", help="this machine, as the layout names it")
    add("--state", type=folder, required=True, help="a folder for the nodes' data")
    add("--logs", type=folder, required=True, help="a folder for their logs, and cpu.jsonl")
    add("--listen", help="the address to listen on (default: the machine's name)")
    add("--rate", type=float, default=1000, help="tokens/s that all clients offer at first")
    add("--flex", type=int, default=0, help="loops of flex work that all clients send beside it")
    add("--seed", type=int, default=1, help="of the traffic; the same on all machines")
    add("--processes", type=int, default=2, help="of this machine's clients")
    args = parser.parse_args()
    for each in (args.state, args.logs):
        each.mkdir(parents=True, exist_ok=True)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    adopt_orphans()  # Stages outlive their agent, and must still be found at the end.
    try:
        machine = Machine(args)
        meter = Meter(args.machine, "+".join(machine.start()), machine.roles)
        with (args.logs / "cpu.jsonl").open("a") as samples:
            while True:
                time.sleep(SAMPLE_S)
                print(json.dumps(meter.sample()), file=samples, flush=True)
    finally:
        while family := psutil.Process().children(recursive=True):
            for process in family:
                with suppress(psutil.NoSuchProcess):
                    process.kill()
            psutil.wait_procs(family, timeout=1)


if __name__ == "__main__":
    main()
