"""The shipped store, as the deployment guide sets it up: three machines, and three loaders."""

import shutil
import signal
import time
from contextlib import suppress

import psutil
import psycopg

from ringserve.cli.local.replicas import shortcoming
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.proof.local import RINGSERVE, Node, wait_for
from ringserve.proof.processes import alive, send_signal
from tests.postgres import need_replicated_store

MACHINES = ("db1", "db2", "db3")
ETCD, ETCD_PEERS, PATRONI = 7479, 7480, 7408


class ReplicatedStore:
    """Each machine runs `postgres-dbN` and `etcd-dbN`. The loaders have machines of their own."""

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
        self._asker = Asker(folder / self._hosts["db1"])
        self.members = {}
        for machine, host in self._hosts.items():
            for role in ("etcd", "postgres"):
                name = f"{role}-{machine}"
                state_dir = machines.root / name
                argv = [*RINGSERVE, "store", role, folder / host, "--state-dir", state_dir]
                node = self.members[name] = Node(role, name, host, state_dir, argv, None)
                self.start(node)
        machines.loaders = ["l1", "l2", "l3"]
        machines.store = ["--store", f"@{folder / 'loaders' / 'url'}"]
        self.wait_until_whole()

    def machine(self, node):
        return node.name.rpartition("-")[2]

    def start(self, node):
        """A member or a loader. A member's log is no `.log`, since Patroni logs tracebacks."""
        log = self._cluster.root / f"{node.name}.{'log' if node.role == 'loader' else 'txt'}"
        with self._network.on(self.machine(node)), log.open("ab") as file:
            node.process = psutil.Process(self._cluster.spawn(node.argv, file).pid)

    def _ask(self, machine, *request):
        with suppress(NoAnswerError):
            return self._asker.ask(self._hosts[machine], *request)
        return None

    def forget_old_log(self):
        """Have the primary delete its log, as it does in time, but for the newest files."""
        machine = self.primary()
        change = {"postgresql": {"parameters": {"wal_keep_size": "16MB"}}}
        assert self._ask(machine, PATRONI, "/config", change, "PATCH")
        host = self._hosts[machine]
        files = self._cluster.root / "store" / host
        own = {"sslcert": files / "member.crt", "sslkey": files / "member.key"}
        with psycopg.connect(host=host, port=7432, user="postgres", autocommit=True, **own) as db:
            oldest = "SELECT MIN(name) FROM pg_ls_waldir() WHERE LENGTH(name) = 24"
            [(current,)] = db.execute("SELECT pg_walfile_name(pg_current_wal_lsn())")

            def is_gone():
                db.execute("SELECT pg_switch_wal()")
                db.execute("CHECKPOINT")
                time.sleep(1)  # Each round takes a file of 16 MB on every member.
                return db.execute(oldest).fetchone()[0] > current

            wait_for(is_gone, "the log to be deleted")

    def _with_role(self, path):
        return [machine for machine in MACHINES if self._ask(machine, PATRONI, path)]

    def primary(self):
        return wait_for(lambda: self._with_role("/primary"), "a primary")[0]

    def make_etcd_leader(self, machine):
        """An election renews the primary's lock, so the worst machine to lose leads both."""

        def leads():
            status = self._ask(machine, ETCD, "/v3/maintenance/status", {})
            own = status["header"]["member_id"]
            for other in MACHINES:
                self._ask(other, ETCD, "/v3/maintenance/transfer-leadership", {"targetID": own})
            return status["leader"] == own

        wait_for(leads, f"{machine} to lead etcd")

    def wait_until_whole(self):
        """Until any one member may be lost again."""

        def is_whole():
            for node in self.members.values():
                assert alive(node.process), f"{node.name} has ended"
            voting = all(self._ask(m, ETCD, "/v3/kv/range", {"key": "AA=="}) for m in MACHINES)
            return voting and len(self._with_role("/quorum")) == 2 and not shortcoming(self.url)

        wait_for(is_whole, "every member of the store")

    def close(self):
        for node in self.members.values():
            send_signal(node.family(), signal.SIGKILL)
        # These take gigabytes, and pytest keeps its folders.
        root = self._cluster.root
        for data in [*root.glob("*/data"), *root.glob("disk-*")]:
            shutil.rmtree(data, ignore_errors=True)
        for log in sorted(self._cluster.root.glob("*-db?.txt")):
            print(f"--- {log}", *log.read_text().splitlines()[-30:], sep="\n")
