"""A cluster with a machine for each node, on any kind of store, and its nodes' faults."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path

from tests.hosts.network import Network
from tests.record import machines
from tests.record.callers import SCORERS, TENANTS
from tests.record.machines import Disk, descendants, is_alive, must, namespace, stopped, strike

NOBODY = 65_534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
LOADERS = {"default": 1, "postgres": 2, "etcd": 3}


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
    disk: Disk | None = None
    silence: ExitStack = field(default_factory=ExitStack)
    """A machine with no power answers no packet."""

    def alive(self):
        return self.pid and is_alive(self.pid)

    def family(self):
        rest = descendants(self.pid) if self.alive() else set()
        if self.namespace:
            rest = {pid for pid in descendants(os.getpid()) if namespace(pid) == self.namespace}
        return [self.pid] * bool(self.alive()) + list(rest - {self.pid})


def until(holds, seconds):
    deadline = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


class Cluster:
    """A node that ends is started again within a second, as the guide's services do."""

    def __init__(self, folder, program, as_root):
        folder.mkdir()
        machines.isolate(folder / "machines")
        os.chdir(folder)
        self.folder, self.program, self.network, self.nodes = folder, program, Network(), {}
        self.user = [] if as_root else AS_NOBODY
        if not as_root:
            os.chown(folder, NOBODY, NOBODY)
        os.environ.update(RINGSERVE_CLUSTER=str(folder / "c"), HOME=str(folder))
        self.write_keys(SCORERS)
        self.lock = threading.RLock()
        threading.Thread(target=self._supervise, daemon=True).start()

    def write_keys(self, scorers):
        more = dict.fromkeys(scorers, ", canaries = true")
        lines = (f'{t} = {{ key = "{k}"{more.get(t, "")} }}\n' for t, k in TENANTS.items())
        (self.folder / "keys.toml").write_text("".join(lines))
        self.note("keys", scorers=scorers)

    def note(self, what, **more):
        with open(self.folder / "events.jsonl", "a") as file:
            file.write(json.dumps({"what": what, "at": time.time(), **more}) + "\n")

    def expect(self, that, held, **evidence):
        self.note("expect", that=that, held=bool(held), **evidence)
        return held

    def must(self, *words):
        must(*self.user, self.program, *words)

    def run(self, *words, **facts):
        """The command's JSON, which has `error` if it failed."""
        words, began = list(map(str, words)), time.time()
        argv = [*self.user, self.program, *words, "--json"]
        done = subprocess.run(argv, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        result = json.loads(done.stdout or '{"error": "no output"}')
        told = {"status": done.returncode, "said": done.stderr[-600:], "result": result}
        self.note("command", words=words, began=began, **told, **facts)
        return result

    def _spawn(self, argv, log):
        with open(self.folder / f"{log}.txt", "a") as file:
            streams = {"stdout": file, "stderr": file, "stdin": subprocess.DEVNULL}
            return subprocess.Popen(list(map(str, argv)), start_new_session=True, **streams)

    def _boot_folder(self, machine):
        return self.folder / "machines" / f"{machine}.boot"

    def start(self, node):
        argv = [*(AS_NOBODY if node.role == "postgres" else self.user), *node.argv]
        for each in list(self.nodes.values()):
            if each.machine == node.machine:
                each.silence.close()
        if node.machine:
            argv[:0] = machines.booted(self._boot_folder(node.machine))
        with self.lock, self.network.on(node.machine) if node.machine else nullcontext():
            if not node.alive():  # Two faults that overlap may both start it.
                node.pid = self._spawn(argv, node.name).pid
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
        self.parent = self._spawn([*self.user, self.program, "up", *options], "up")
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

    def _add(self, role, name, machine, port):
        if not self._boot_folder(machine).exists():
            machines.boot(self._boot_folder(machine))
        disk, address = Disk(self.folder / "machines" / name), self.network.address(machine)
        node = Node(role, name, f"{address}:{port}", f"{disk.folder}/state", [], machine)
        node.held, node.disk = True, disk
        self.nodes[name] = node
        return node

    def _make_database(self, node):
        initdb = node.argv[0].with_name("initdb")
        must(*AS_NOBODY, initdb, "-A", "trust", "-U", "ringserve", "--locale=C", node.state_dir)
        Path(node.state_dir, "pg_hba.conf").write_text("host all all 192.0.2.0/24 trust\n")

    def _deploy_store(self, store, hosts):
        """Returns the options that name it."""
        if store == "postgres":
            node = self._add("postgres", "db", "db", 5432)
            node.argv = [max(Path("/usr/lib/postgresql").glob("*/bin/postgres"))]
            node.argv += ["-D", node.state_dir, "-h", self.network.address("db"), "-k", ""]
            self._make_database(node)
            self.start(node)
            return ["--store", f"postgresql://ringserve@{node.address}/postgres"]
        if store == "etcd":
            folder = self.folder / "c/store"
            self.run("store", "write", folder, "--members", ",".join(hosts), "--in-place")
            for n, host in enumerate(hosts, start=1):
                node = self._add("etcd", f"e{n}", f"m{n}", 7479)
                node.argv = [self.program, "store", "etcd", folder / host]
                node.argv += ["--state-dir", node.state_dir]
                self.start(node)
            assert until(self.is_whole, 120)
            return ["--store", f"@{folder}/loaders/url"]
        return []

    def deploy(self, store, agents, gateways=2, fetching=False):
        """As in the deployment guide. A loader shares its machine with a member of etcd."""
        count = range(1, 1 + LOADERS[store])
        loaders = [self._add("loader", f"l{n}", f"m{n}", 7400) for n in count]
        nodes = [self._add("agent", name, name, 7401) for name in agents]
        nodes += [self._add("gateway", f"gw{n + 1}", f"gw{n + 1}", 8000) for n in range(gateways)]
        named = self._deploy_store(store, [self.network.address(n.machine) for n in loaders])
        words = ["--loaders", ",".join(node.address for node in loaders)]
        words += named or ["--state-dir", loaders[0].state_dir]
        assert until(lambda: "error" not in self.run("init", *words), 20)
        for node in self.role("postgres") or loaders[: not named]:
            self.copy_disk(node)  # Until a case makes a later copy, as in a machine's first image.
        for node in loaders + nodes:
            node.argv = [self.program, node.role, "--name", node.name, "--listen", node.address]
            node.argv += ["--state-dir", node.state_dir]
            if node.role == "loader":
                node.argv += named
            else:
                node.argv += ["--cluster", self.give_credentials(node)]
                node.argv += ["--api-keys", "keys.toml"] * (node.role == "gateway")
            if fetching and node.role != "loader":
                (root := self.folder / f"{node.name}-models").mkdir()
                node.argv += ["--model-root", root]
            self.start(node)
            node.namespace = namespace(node.pid) if node.role == "agent" else ""

    def give_credentials(self, node):
        folder = self.folder / f"{node.name}-credentials"
        self.must("credentials", "export", folder, "--role", node.role, "--name", node.name)
        return folder

    def role(self, *roles):
        return [node for node in self.nodes.values() if node.role in roles]

    def titled(self, word):
        """Each such process as its title's other words, its host and its id."""
        names, found = {node.namespace: node.name for node in self.role("agent")}, []
        for pid in descendants(os.getpid()):
            with suppress(OSError):
                title = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
                if f"ringserve {word} " in title and (machine := namespace(pid)):
                    found.append([*title.partition(word)[2].split(), names.get(machine, ""), pid])
        return sorted(found)

    def _ask_etcd(self, node, path, body):
        host = node.address.partition(":")[0]
        own = self.folder / "c/store" / host
        with suppress(OSError):
            tls = ssl.create_default_context(cafile=own / "authority.crt")
            tls.load_cert_chain(own / "member.crt", own / "member.key")
            handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
            url, data = f"https://{host}:7479{path}", json.dumps(body).encode()
            return json.load(urllib.request.build_opener(*handlers).open(url, data, 2))
        return None

    def etcd_leaders(self):
        def leads(node):
            status = self._ask_etcd(node, "/v3/maintenance/status", {})
            return status and status.get("leader") == status["header"]["member_id"]

        return list(filter(leads, self.role("etcd")))

    def is_whole(self):
        """Whether every member of etcd serves."""
        return all(self._ask_etcd(n, "/v3/kv/range", {"key": "AA=="}) for n in self.role("etcd"))

    def kill(self, *nodes, whole=True, power=False):
        with self.lock:
            pids = [pid for node in nodes for pid in node.family()[: None if whole else 1]]
            for node in nodes:
                node.held = True
        strike(pids, signal.SIGSTOP)
        pids += [pid for node in nodes for pid in node.family() if whole]
        for node in nodes if power else []:
            node.disk.lose_power()
        strike(pids, signal.SIGKILL)
        until(lambda: not any(map(is_alive, pids)), 30)
        for node in nodes:
            if node.role == "postgres":  # Its lock file names a process, which must be gone.
                with suppress(ChildProcessError):
                    os.waitpid(node.pid, 0)
            if power:
                node.disk.remount()
                machines.boot(self._boot_folder(node.machine))

    def copy_disk(self, node):
        shutil.rmtree(copy := self.folder / "machines" / f"{node.name}.old", ignore_errors=True)
        with stopped(node.family()):
            must("cp", "-a", node.state_dir, copy)

    def change_disk(self, node, how):
        shutil.rmtree(node.state_dir)
        if how == "old":
            must("cp", "-a", self.folder / "machines" / f"{node.name}.old", node.state_dir)
        elif node.role == "postgres":
            self._make_database(node)
        self.note("lost disk", node=node.name)

    def severed(self, senders, receivers):
        ends = ({node.machine for node in nodes} for nodes in (senders, receivers))
        return machines.severed(self.network, *ends)

    @contextmanager
    def _down(self, how, nodes):
        if how.startswith("SIG"):
            for node in nodes:
                node.held = True
                strike([node.pid], signal.Signals[how])
        else:
            if how == "power":
                strike([pid for node in nodes for pid in node.family()], signal.SIGSTOP)
                for node in nodes:
                    node.silence.enter_context(self.severed([node], self.nodes.values()))
                    node.silence.enter_context(self.severed(self.nodes.values(), [node]))
            self.kill(*nodes, whole=how != "kill alone", power=how == "power")
        yield
        for node in nodes:
            assert until(lambda node=node: not (node.held and node.alive()), 600)
            self.start(node)

    @contextmanager
    def failing(self, how, *nodes, others=None):
        """A node with a wiped or old disk is back at once, and any other when the block ends.

        `cut` drops packets to and from the `others`, `mute` only those to them, and `deaf` only
        those from them. `power` takes whole machines, with all that their disks had not synced.
        """
        everyone = list(self.nodes.values())
        if how == "power":
            nodes = [each for each in everyone if each.machine in {n.machine for n in nodes}]
        others = others or [each for each in everyone if each not in nodes]
        facts = {"how": how, "nodes": [node.name for node in nodes], "began": time.time()}
        self.note("failing", **facts)
        with ExitStack() as stack:
            enter = stack.enter_context
            if how in ("cut", "mute"):
                enter(self.severed(nodes, others))
            if how in ("cut", "deaf"):
                enter(self.severed(others, nodes))
            if how == "pause":
                enter(stopped([pid for node in nodes for pid in node.family()]))
            elif how in ("full", "frozen"):
                for node in nodes:
                    enter(getattr(node.disk, how)())
            elif how in ("wipe", "old"):
                with self._down(how, nodes):
                    for node in nodes:
                        self.change_disk(node, how)
            elif how not in ("cut", "mute", "deaf"):
                enter(self._down(how, nodes))
            yield
        self.note("fault", **facts)

    def close(self):
        self.lock.acquire()
        for node in self.nodes.values():
            if node.disk:
                with suppress(OSError, AssertionError):
                    node.disk.thaw()
        while pids := descendants(os.getpid()):
            strike(pids, signal.SIGKILL)
            with suppress(ChildProcessError):
                os.wait()
