"""The shipped store, as the deployment guide sets it up: three machines, and three loaders."""

import shutil
import signal
from contextlib import closing, suppress

import psutil

from ringserve.log.etcd import folders
from ringserve.log.etcd.client import Client, Credential, NoAnswerError
from ringserve.proof.local import RINGSERVE, Node, wait_for
from ringserve.proof.processes import alive, send_signal
from tests.postgres import need_replicated_store

MACHINES = ("db1", "db2", "db3")


class ReplicatedStore:
    """Each machine runs `etcd-dbN`. The loaders have machines of their own."""

    def __init__(self, machines):
        need_replicated_store()
        self._cluster = machines
        self._network = machines.network
        self._hosts = {name: self._network.address(name) for name in MACHINES}
        folder = machines.root / "store"
        members = ",".join(self._hosts.values())
        self.url = machines.json("store", "write", folder, "--members", members, "--in-place")[
            "url"
        ]
        self._credential = Credential(folder / "loaders" / "loader")
        self.members = {}
        for machine, host in self._hosts.items():
            state_dir = machines.root / (name := f"etcd-{machine}")
            argv = [*RINGSERVE, "store", "etcd", folder / host, "--state-dir", state_dir]
            self.members[machine] = Node("etcd", name, host, state_dir, argv, None)
            self.start(self.members[machine])
        machines.loaders = ["l1", "l2", "l3"]
        machines.store = ["--store", f"@{folder / 'loaders' / 'url'}"]
        self.wait_until_whole()

    def machine(self, node):
        return node.name.rpartition("-")[2]

    def start(self, node):
        """A member or a loader."""
        log = self._cluster.root / f"{node.name}.log"
        with self._network.on(self.machine(node)), log.open("ab") as file:
            node.process = psutil.Process(self._cluster.spawn(node.argv, file).pid)

    def _ask(self, machine, path, **request):
        etcd = Client(self._credential, [self._hosts[machine]], folders.ETCD_PORT)
        with closing(etcd), suppress(NoAnswerError):
            return etcd.ask(path, **request)
        return None

    def leader(self):
        def leads(machine):
            status = self._ask(machine, "maintenance/status")
            return status and status.get("leader") == status["header"]["member_id"]

        return self.members[wait_for(lambda: next(filter(leads, MACHINES), None), "etcd's leader")]

    def wait_until_whole(self):
        """Until any one member may be lost again."""

        def is_whole():
            for node in self.members.values():
                assert alive(node.process), f"{node.name} has ended"
            return all(self._ask(machine, "kv/range", key=b"head") for machine in MACHINES)

        wait_for(is_whole, "every member of the store")

    def close(self):
        for node in self.members.values():
            send_signal(node.family(), signal.SIGKILL)
        # Each has 128 MB, and pytest keeps its folders.
        root = self._cluster.root
        for data in [*root.glob("*/data"), *root.glob("disk-*")]:
            shutil.rmtree(data, ignore_errors=True)
