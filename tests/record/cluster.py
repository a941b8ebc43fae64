"""A cluster in network namespaces of its own, and its faults. Imports nothing from ringserve."""

import ctypes
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass

import psutil

from tests.hosts.network import Network
from tests.outside.clients import TENANTS
from tests.outside.node import PR_SET_CHILD_SUBREAPER, descendants, strike

HOSTS = ["h1", "h2", "h3", "h4", "h5", "h6"]
ORDINARY_USER = 65_534


@dataclass
class Node:
    role: str
    name: str
    address: str
    state_dir: str
    argv: list
    machine: str = ""
    pid: int = 0
    held: bool = False
    """While it is held, nothing restarts it."""
    monitor: str = ""
    namespace: str = ""
    """An agent's machine, where stages may run that an earlier agent started."""

    def alive(self):
        with suppress(psutil.Error):
            return self.pid and psutil.Process(self.pid).status() != psutil.STATUS_ZOMBIE
        return False

    def family(self):
        rest = descendants(self.pid)
        if self.namespace:
            rest = {pid for pid in descendants(os.getpid()) if namespace(pid) == self.namespace}
        return [self.pid, *rest - {self.pid}] if self.alive() else []


def namespace(pid):
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/net")


def until(holds, seconds):
    deadline = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


class Cluster:
    """A node that ends is started again within a second, as the guide's services do."""

    def __init__(self, folder, program, as_root):
        folder.mkdir()
        os.chdir(folder)
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
        self.folder, self.program, self.network, self.nodes = folder, program, Network(), {}
        self.user = {}
        if not as_root:
            os.chown(folder, ORDINARY_USER, ORDINARY_USER)
            self.user = {"user": ORDINARY_USER, "group": ORDINARY_USER, "extra_groups": []}
        os.environ.update(RINGSERVE_CLUSTER=str(folder / "c"), HOME=str(folder))
        (folder / "keys.toml").write_text("".join(f'{t} = "{k}"\n' for t, k in TENANTS.items()))
        self.lock = threading.RLock()
        threading.Thread(target=self._supervise, daemon=True).start()

    def note(self, what, **more):
        with open(self.folder / "events.jsonl", "a") as file:
            file.write(json.dumps({"what": what, "at": time.time(), **more}) + "\n")

    def run(self, *words, **facts):
        """The command's JSON, which has `error` if it failed."""
        words, began = list(map(str, words)), time.time()
        argv = [self.program, *words, "--json"]
        done = subprocess.run(argv, capture_output=True, text=True, **self.user)
        result = json.loads(done.stdout or "{}")
        told = {"status": done.returncode, "said": done.stderr[-600:], "result": result}
        self.note("command", words=words, began=began, **told, **facts)
        return result

    def _spawn(self, argv, log):
        with open(self.folder / f"{log}.txt", "a") as file:
            streams = {"stdout": file, "stderr": file, "stdin": subprocess.DEVNULL}
            return subprocess.Popen(argv, start_new_session=True, **streams, **self.user)

    def start(self, node):
        with self.lock, self.network.on(node.machine) if node.machine else nullcontext():
            if not node.alive():  # Two faults that overlap may both start it.
                node.pid = self._spawn(list(map(str, node.argv)), node.name).pid
            node.held = False
        self.note("start", node=node.name)

    def _supervise(self):
        while True:
            began = time.monotonic()
            time.sleep(1)
            self.note("tick", late=time.monotonic() - began - 1, load=os.getloadavg()[0])
            with self.lock:
                for node in list(self.nodes.values()):
                    if not node.held and not node.alive():
                        self.note("ended by itself", node=node.name, role=node.role)
                        self.start(node)

    def up(self, *options):
        """All nodes on one machine, under `ringserve up`. Returns whether it came up."""
        (listing := self.folder / "c/nodes.json").unlink(missing_ok=True)
        self.parent = self._spawn([self.program, "up", *options], "up")
        until(lambda: listing.exists() or self.parent.poll() is not None, 120)
        if not listing.exists():
            return False
        self.nodes = {n["name"]: Node(**n) for n in json.loads(listing.read_text())["nodes"]}
        return True

    def down(self, how):
        with self.lock:
            nodes, self.nodes = list(self.nodes.values()), {}
        if how == "blackout":
            self.kill(*nodes)
        self.parent.send_signal(signal.SIGINT if how == "stop" else signal.SIGKILL)
        self.parent.wait()

    def deploy(self, replicated, agents=HOSTS, fetching=False):
        """A machine for each node, as in the guide. A loader shares one with a store's member."""

        def add(role, name, machine, port, *words):
            address = f"{self.network.address(machine)}:{port}"
            state_dir = str(self.folder / name)
            if role != "etcd":
                words = [role, "--name", name, "--listen", address, *words]
            if fetching and role in ("agent", "gateway"):
                (root := self.folder / f"{name}-models").mkdir()
                words += ["--model-root", root]
            argv = [self.program, *words, "--state-dir", state_dir]
            self.start(node := Node(role, name, address, state_dir, argv, machine))
            node.namespace = namespace(node.pid) if role == "agent" else ""
            self.nodes[name] = node

        machines = ["m1", "m2", "m3"] if replicated else ["m1"]
        hosts, store = [self.network.address(machine) for machine in machines], []
        if replicated:
            folder = self.folder / "c/store"
            self.run("store", "write", folder, "--members", ",".join(hosts), "--in-place")
            store = ["--store", f"@{folder}/loaders/url"]
            for n, host in enumerate(hosts, start=1):
                add("etcd", f"etcd{n}", f"m{n}", 7479, "store", "etcd", folder / host)
            assert until(self.is_whole, 120)
        loaders = ",".join(f"{host}:7400" for host in hosts)
        made = self.run("init", "--loaders", loaders, *store or ["--state-dir", "loader1"])
        assert "error" not in made, made
        for n, machine in enumerate(machines, start=1):
            add("loader", f"loader{n}", machine, 7400, *store)
        for name in agents:
            add("agent", name, name, 7401)
        for name in ("gw1", "gw2"):
            add("gateway", name, name, 8000, "--api-keys", "keys.toml")

    def role(self, role):
        return [node for node in self.nodes.values() if node.role == role]

    def ask(self, node, port, path, body=None):
        host = node.address.partition(":")[0]
        own = self.folder / "c/store" / host
        tls = ssl.create_default_context(cafile=own / "authority.crt")
        tls.load_cert_chain(own / "member.crt", own / "member.key")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        data = json.dumps(body).encode() if body is not None else None
        with suppress(OSError):
            url = f"https://{host}:{port}{path}"
            return json.load(urllib.request.build_opener(*handlers).open(url, data, 2))
        return None

    def store_leaders(self):
        def leads(node):
            status = self.ask(node, 7479, "/v3/maintenance/status", {})
            return status and status.get("leader") == status["header"]["member_id"]

        return list(filter(leads, self.role("etcd")))

    def is_whole(self):
        read = {"key": "AA=="}
        return all(self.ask(node, 7479, "/v3/kv/range", read) for node in self.role("etcd"))

    def kill(self, *nodes, whole=True):
        with self.lock:
            pids = [pid for node in nodes for pid in node.family()[: None if whole else 1]]
            for node in nodes:
                node.held = True
        strike(pids, signal.SIGSTOP)
        pids += [pid for node in nodes for pid in node.family() if whole]
        strike(pids, signal.SIGKILL)
        until(lambda: not any(node.alive() for node in nodes), 30)

    def copy_disk(self, node):
        strike(pids := node.family(), signal.SIGSTOP)
        shutil.rmtree(f"{node.state_dir}.old", ignore_errors=True)
        subprocess.run(["cp", "-a", node.state_dir, f"{node.state_dir}.old"], check=True)
        strike(pids, signal.SIGCONT)

    def change_disk(self, node, how):
        shutil.rmtree(node.state_dir)
        if how == "old":
            subprocess.run(["cp", "-a", f"{node.state_dir}.old", node.state_dir], check=True)

    @contextmanager
    def failing(self, how, *nodes):
        """A node with a wiped or old disk is back at once, and any other when the block ends."""
        facts = {"how": how, "nodes": [node.name for node in nodes], "began": time.time()}
        pids = [pid for node in nodes for pid in node.family()]
        if how == "pause":
            strike(pids, signal.SIGSTOP)
            yield
            strike(pids, signal.SIGCONT)
        elif how.startswith("SIG"):
            [node] = nodes
            node.held = True
            strike([node.pid], signal.Signals[how])
            yield
            assert until(lambda: not node.alive(), 600)
            self.start(node)
        elif how == "cut":
            with self.network.cut(nodes[0].machine):
                yield
        else:
            self.kill(*nodes, whole=how != "kill alone")
            if how.startswith("kill"):
                yield
            for node in nodes:
                if how in ("wipe", "old"):
                    self.change_disk(node, how)
                self.start(node)
            if how in ("wipe", "old"):
                yield
        self.note("fault", **facts)

    def close(self):
        self.lock.acquire()
        while pids := descendants(os.getpid()):
            strike(pids, signal.SIGKILL)
            with suppress(ChildProcessError):
                os.wait()
