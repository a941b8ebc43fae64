"""A cluster made by `deploy`, on machines that are each a folder, with two real releases.

The installers and the units are the shipped ones. This file stands in for ssh, pip and systemd.
"""

import fcntl
import json
import os
import re
import secrets
import shlex
import signal
import subprocess
import sys
import threading
import tomllib
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path
from random import Random

from ringserve import __version__
from ringserve.backends.features import RULES
from ringserve.deploy.install import STEADY_S
from ringserve.log import store
from ringserve.log.errors import StoreError
from ringserve.proof.client import Client
from ringserve.proof.history import now
from ringserve.proof.local import HANG_S, Node, wait_for
from ringserve.proof.processes import alive, send_signal
from ringserve.proof.traffic import Traffic
from ringserve.proof.watch import Watch
from ringserve.protocol.cluster import Cluster
from ringserve.system.files import write_durably
from tests.faults.scenario import Scenario
from tests.upgrade.schema import LAST

ROOT = Path(__file__).parents[2]
SSH = """#!/bin/sh
# -o BatchMode=yes root@HOST sh -s -- --only ROLE
set -e
root=$(readlink -f {root}/${{3#root@}})
shift 6
flock "$root" sh -s -- --root "$root" "$@"
until cmp -s "$root/etc/ringserve/deployed.json" "$root/running"; do sleep 0.05; done
[ ! -e "$root/etc/ringserve-store" ] || [ $2 = none ] || sleep {steady_s}
"""


@dataclass(frozen=True)
class Release:
    version: str
    command: tuple[str, ...] = (sys.executable, "-m", "ringserve")


THIS = Release(__version__)


def relabelled(rules=RULES):
    """This code as a later release, for what no two real ones need differ in."""
    program = (
        "import ringserve; ringserve.__version__ = '0.100.0'; "
        f"from ringserve.backends import features; features.RULES = {rules}; "
        "import ringserve.__main__"
    )
    return Release("0.100.0", (sys.executable, "-c", program))


def last_release():
    """Build it from the repository's history, once for each environment."""
    last = json.loads(LAST.read_text())
    folder = Path(sys.prefix, "releases", last["commit"])
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "complete").exists():
            script = """git -C "$0" archive "$1" src setup.py pyproject.toml README.md | tar -x &&
                "$2" -m pip install --quiet --no-deps --upgrade --target built . &&
                touch complete"""
            words = ["sh", "-c", script, ROOT, last["commit"], sys.executable]
            subprocess.run(words, cwd=folder, check=True)
    return Release(last["version"], ("env", f"PYTHONPATH={folder}/built", *THIS.command))


def below(root, text):
    """The store's settings name paths, so its nodes get copies in which those are changed too."""
    text = re.sub(r"/etc/(ringserve[-/]store)", rf"{root}/copies/\1", text)
    return re.sub(r"/(etc|var/lib)/ringserve", lambda at: f"{root}{at[0]}", text)


def _has_created(url, cluster_id):
    with suppress(StoreError):
        store.create(url, cluster_id)
        return True


class Balanced(Client):
    """As the shipped balancer does, it tries the next gateway only if one takes no connection."""

    def __init__(self, gateways):
        super().__init__(reuse_connections=False)
        self._gateways = gateways

    async def _connect(self, call):
        try:
            return await super()._connect(call)
        except ConnectionRefusedError:
            other = self._gateways[self._gateways.index(call.request.gateway) - 1]
            call.request = replace(call.request, gateway=other)
            return await super()._connect(call)


class Deployed(Scenario):
    def __init__(self, cluster, release, plan, **roles):
        self.cluster, self._roles, self._random = cluster, roles, Random(0)
        self.held = set()
        """Nodes that are not started again for now."""
        self._releases, self._running, self._stop = {}, {}, threading.Event()
        drawn = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        names = dict.fromkeys(name for names in roles.values() for name in names)
        self._hosts = {name: f"{drawn}.{number}" for number, name in enumerate(names, 11)}
        for name, host in self._hosts.items():
            (cluster.root / name).mkdir()
            (cluster.root / host).symlink_to(name)
        cluster.command = release.command
        self._deploy(release, "write")
        for name in self._hosts:
            script = cluster.folder / "machines" / f"{name}.sh"
            installer = self._spawn(release, "sh", script, "--root", cluster.root / name)
            assert installer.wait(HANG_S) == 0, installer.stderr.read()
            for file in (root := cluster.root / name).glob("etc/ringserve*/**/*"):
                if file.parent.name.endswith("store"):
                    copy = root / "copies" / file.relative_to(root / "etc")
                    copy.parent.mkdir(parents=True, exist_ok=True)
                    write_durably(copy, below(root, file.read_text()).encode())
        self._supervise("store")
        first = cluster.root / roles["loader"][0]
        if "store" in roles:
            url = (first / "copies/ringserve/store/url").read_text().strip()
            wait_for(lambda: _has_created(url, Cluster(cluster.folder).id), "the store")
        else:
            cluster.run("deploy", "init", "--root", first)
        self._supervise()
        self._systemd = threading.Thread(target=self._keep_supervising, daemon=True)
        self._systemd.start()
        wait_for(cluster.all_joined, "every node to join")
        cluster.load(plan)
        cluster.gateways = [f"http://{node.address}" for node in cluster.role("gateway")]
        key = tomllib.loads((cluster.folder / "api-keys.toml").read_text())["first-tenant"]
        self.api_keys = {"first-tenant": key}
        self._watch = Watch(cluster.stages, cluster.history)
        self.traffic = Traffic(cluster.gateways, plan.name, cluster.history, api_keys=self.api_keys)
        self.traffic._http = Balanced(cluster.gateways)
        self.traffic.calls = self.traffic._http.calls

    def upgrade(self, release, *options):
        """Start that release's `deploy upgrade`."""
        return self._deploy(release, "upgrade", *options)

    def versions(self):
        status = self.cluster.json("status")
        return {"loader": status["version"]} | {n["name"]: n["version"] for n in status["nodes"]}

    def close(self):
        self._stop.set()
        self._systemd.join()
        super().close()

    def _deploy(self, release, action, *options):
        root = self.cluster.root
        wheel = root / f"ringserve-{release.version}-py3-none-any.whl"
        wheel.write_text(release.version)
        tables = {role: {"machines": names} for role, names in self._roles.items()}
        tables["gateway"]["port"] = 7403
        lines = [f'wheel = "{wheel.name}"']
        for name, keys in (tables | {"addresses": self._hosts}).items():
            lines += [f"[{name}]", *(f"{key} = {json.dumps(keys[key])}" for key in keys)]
        (file := root / "machines.toml").write_text("\n".join(lines))
        self._next = release
        words = "deploy", action, file, self.cluster.folder, *options
        command = self._spawn(release, *release.command, *words)
        if action == "write":
            assert command.wait(HANG_S) == 0, command.stderr.read()
        return command

    def _spawn(self, release, *words):
        (programs := self.cluster.root / "bin" / release.version).mkdir(parents=True, exist_ok=True)
        own = f'#!/bin/sh\nexec {shlex.join(release.command)} "$@"\n'
        for name, text in (
            ("ssh", SSH.format(root=self.cluster.root, steady_s=STEADY_S)),
            ("ringserve", own),
        ):
            if not (programs / name).exists():
                (programs / name).write_text(text)
                (programs / name).chmod(0o755)
        return self.cluster.spawn(["env", f"PATH={programs}:{os.environ['PATH']}", *words])

    def _keep_supervising(self):
        while not self._stop.wait(0.02):
            self._supervise()

    def _supervise(self, only=""):
        for name in self._hosts:
            root = self.cluster.root / name
            record = (root / "etc/ringserve/deployed.json").read_text()
            services = json.loads(record)["services"].items()
            runs = [
                self._keep(root, unit, it["restart_on"]) for unit, it in services if only in unit
            ]
            if all(runs) and not only:
                (root / "running").write_text(record)

    def _keep(self, root, unit, wanted):
        """Restart a service that has died, or that an installer has changed. Say if it runs."""
        cluster = self.cluster
        node, running = self._running.get((root, unit), (None, None))
        if not wanted or (running == wanted and alive(node.process)):
            return bool(wanted)
        text = (root / "etc/systemd/system" / re.sub("@etcd", "@", unit)).read_text()
        text = below(root, text)
        if node and alive(node.process):
            if running:
                self._running[root, unit], node.inherited = (node, None), node.family()
                if node.role == "agent":  # The checker must know why its stages are replaced.
                    node.faults["kill"] = now()
                named = re.search(r"(?m)^RestartKillSignal=(\w+)", text)
                send_signal([node.process], signal.Signals[named[1] if named else "SIGTERM"])
            return False
        if root.name in self.held:
            return True
        line = re.search(r"(?m)^ExecStart=(.*)", text.replace("\\\n", "").replace("%i", "etcd"))[1]
        program, role, *words = shlex.split(line)
        if role == "store":
            program = f"{(root / 'opt/ringserve/current').readlink()}/bin/ringserve"
        argv = [*self._releases.setdefault(program, self._next).command, role, *words]
        process = cluster.run_node(role, root.name, argv)
        if node:
            node.argv, node.process = argv, process
            cluster._healed(node)
        else:
            given = dict(pairwise(words))
            folder = Path(given["--state-dir"])
            node = Node(role, root.name, given.get("--listen", ""), folder, argv, process)
            cluster.nodes.append(node)
        self._running[root, unit] = node, wanted
        return True
