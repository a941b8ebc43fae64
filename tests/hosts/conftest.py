"""A cluster with a network namespace for each node, set up with the deployment guide's commands."""

import os
from contextlib import closing, contextmanager

import psutil
import pytest

pytest.register_assert_rewrite("tests.faults.scenario")

from ringserve.proof.history import Fault, now  # noqa: E402
from ringserve.proof.local import RINGSERVE, Node, wait_for  # noqa: E402
from tests.clusters import RecoverableCluster  # noqa: E402
from tests.hosts.network import Network  # noqa: E402

PORTS = {"loader": 7400, "agent": 7401, "gateway": 8000}
SMALL_DISK = 'mount -t tmpfs -o size=64m tmpfs "$0" && exec "$@"'
OWN_HOSTS = 'mount --bind "$0" /etc/hosts && exec "$@"'


class Machines(RecoverableCluster):
    def __init__(self, root, network):
        super().__init__(root)
        self.network = network
        self.loaders = ["l1"]
        self.store = []
        """The loaders' option for PostgreSQL."""
        self.small_disks = set()
        self.hosts_file = None
        """If set, it is every node's /etc/hosts, and agents go by their names."""

    def up(self, plan, *gateway_options):
        addresses = ",".join(self._address("loader", name) for name in self.loaders)
        self.run("init", "--loaders", addresses, "--state-dir", self.root / "l1", *self.store)
        for name in self.loaders:
            self._start("loader", name, *self.store)
        hosts = sorted({host for ring in plan.rings for host in ring.hosts})
        for name in hosts:
            self._start("agent", name)
        for name in ("gw1", "gw2"):
            self.gateways.append(f"http://{self._start('gateway', name, *gateway_options).address}")
        wait_for(lambda: self._joined() == len(hosts) + 2, "every node to join")
        self.load(plan)

    def _joined(self):
        return self.run("status", "--json", check=False).stdout.count('"connected": true')

    def _address(self, role, name):
        return f"{self.network.address(name)}:{PORTS[role]}"

    def _start(self, role, name, *options):
        address, state_dir = self._address(role, name), self.root / name
        state_dir.mkdir(mode=0o700, exist_ok=True)
        argv = [*RINGSERVE, role, "--cluster", self.folder, "--name", name, "--listen", address]
        argv += ["--state-dir", state_dir, *options]
        if self.hosts_file:
            if role == "agent":
                argv += ["--listen", "[::]:7401", "--advertise", f"{name}:7401"]
            argv = ["unshare", "--mount", "sh", "-c", OWN_HOSTS, self.hosts_file, *argv]
        if name in self.small_disks:
            argv = ["unshare", "--mount", "sh", "-c", SMALL_DISK, state_dir, *argv]
        with self.network.on(name), (self.root / f"{name}.log").open("ab") as log:
            process = psutil.Process(self.spawn(argv, log).pid)
        self.nodes.append(node := Node(role, name, address, state_dir, argv, process))
        return node

    @contextmanager
    def cut(self, name, **directions):
        node = self.node(name)
        node.faults["cut"] = now()
        with self.network.cut(name, **directions):
            yield
        self._healed(node, "cut")

    def fill_disk(self, name):
        """For a node in `small_disks`. Return the file that fills it."""
        node = self.node(name)
        filler = f"/proc/{node.process.pid}/root{node.state_dir}/filler"
        with open(filler, "ab", buffering=0) as file, pytest.raises(OSError, match="No space"):
            for _ in range(128):
                file.write(bytes(1 << 20))
        return filler

    @contextmanager
    def full_disk(self, name):
        node, at, filler = self.node(name), now(), self.fill_disk(name)
        yield
        os.unlink(filler)
        self.history.append(Fault(at, now(), "full-disk", node.role, name))


@pytest.fixture
def machines(tmp_path_factory):
    with closing(Network()) as network:
        machines = Machines(tmp_path_factory.mktemp("m"), network)
        yield machines
        print(machines.logs())
        assert not machines.down(), "processes outlived their cluster"
