"""The shipped replicated store on three scratch machines, which are network namespaces.

Needs root, `ip`, PostgreSQL, etcd and the extra `replicated`. Call `isolate()` first: all that
follows happens in a private network and mount namespace.
"""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import wait_for

MACHINES = ("db1", "db2", "db3")
ADDRESS = {name: f"10.77.0.{11 + i}" for i, name in enumerate(MACHINES)}
LOADERS = ("l1", "l2", "l3")


def isolate():
    if not os.environ.get("ISOLATED"):
        if os.geteuid():
            print("harness failed: this needs root")
            sys.exit(2)
        os.environ["ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", "-i", sys.executable, *sys.argv])
    sh("ip link set lo up; mount -t tmpfs tmpfs /dev/shm")


def sh(command):
    subprocess.run(["sh", "-ec", command], check=True)


def family(pid):
    found = [pid]
    for each in found:
        for listing in Path(f"/proc/{each}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += map(int, listing.read_text().split())
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Store:
    """Members that end are started again after a second, as the shipped systemd unit does."""

    def __init__(self, rig, disk=None):
        self.rig, self.holders, self.members, self.down = rig, {}, {}, set()
        self.lock, self.closed = threading.Lock(), False
        self.folder = rig.root / "store"
        sh("ip link add br0 type bridge; ip addr add 10.77.0.1/24 dev br0; ip link set br0 up")
        own = os.readlink("/proc/self/ns/net")
        for name in MACHINES:
            self.disk(name).mkdir()
            if disk:
                disk(self.disk(name))
        rig.cleanups.append(self.close)
        for name in MACHINES:
            pid = (holder := subprocess.Popen(["unshare", "-n", "sleep", "3600"])).pid
            self.holders[name] = holder
            wait_for(
                "a namespace",
                lambda pid=pid: os.readlink(f"/proc/{pid}/ns/net") != own,
                step=0.02,
            )
            sh(
                f"ip link add {name} type veth peer name eth0 netns {pid};"
                f" ip link set {name} master br0 up;"
                f"nsenter -t {pid} -n sh -ec 'ip link set lo up;"
                f" ip addr add {ADDRESS[name]}/24 dev eth0; ip link set eth0 up'"
            )
        self.url = rig.json(
            "store",
            "write",
            self.folder,
            "--members",
            ",".join(ADDRESS.values()),
            "--in-place",
            cluster=False,
        )["url"]
        files = self.folder / ADDRESS["db1"]
        self.tls = ssl.create_default_context(cafile=files / "authority.crt")
        self.tls.load_cert_chain(files / "member.crt", files / "member.key")
        threading.Thread(target=self._supervise, daemon=True).start()
        wait_for("the store", self.whole, 150, 0.5)

    def disk(self, machine):
        return self.rig.root / machine

    def _supervise(self):
        while True:  # The thread must outlive the members that it starts.
            with self.lock:
                for machine in MACHINES:
                    for role in "etcd", "postgres":
                        process = self.members.get((machine, role))
                        wanted = not self.closed and (machine, role) not in self.down
                        if wanted and (not process or process.poll() is not None):
                            self._start(machine, role)
            time.sleep(1)

    def _start(self, machine, role):
        argv = [
            "nsenter",
            "-t",
            self.holders[machine].pid,
            "-n",
            self.rig.exe,
            "store",
            role,
            self.folder / ADDRESS[machine],
            "--state-dir",
            self.disk(machine) / role,
        ]
        with open(self.rig.root / f"{role}-{machine}.log", "ab") as log:
            self.members[machine, role] = subprocess.Popen(
                list(map(str, argv)),
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                env=self.rig.env,
                cwd="/",
                start_new_session=True,
            )

    def pids(self, machine, roles=("etcd", "postgres")):
        members = [self.members.get((machine, role)) for role in roles]
        return [pid for each in members if each and each.poll() is None for pid in family(each.pid)]

    def kill(self, machine, roles=("etcd", "postgres")):
        with self.lock:
            self.down.update((machine, role) for role in roles)
            send(self.pids(machine, roles), signal.SIGSTOP)
            send(self.pids(machine, roles), signal.SIGKILL)
            for role in roles:
                if process := self.members.get((machine, role)):
                    process.wait()

    def stop(self, machine, roles=("etcd", "postgres")):
        with self.lock:
            self.down.update((machine, role) for role in roles)
        for role in roles:
            self.members[machine, role].terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            for role in roles:
                self.members[machine, role].wait(90)
        self.kill(machine, roles)

    def start(self, machine, roles=("etcd", "postgres")):
        self.down.difference_update((machine, role) for role in roles)

    def cut(self, machine):
        sh(f"ip link set {machine} nomaster")

    def heal(self, machine):
        sh(f"ip link set {machine} master br0")

    def ask(self, machine, port, path, body=None):
        link = http.client.HTTPSConnection(ADDRESS[machine], port, timeout=2, context=self.tls)
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
            )
            response = link.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, ValueError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def having(self, path):
        return [machine for machine in MACHINES if self.ask(machine, 7408, path)]

    def primary(self):
        return wait_for("a primary", lambda: self.having("/primary"))[0]

    def whole(self):
        voting = all(self.ask(m, 7479, "/v3/kv/range", {"key": "AA=="}) for m in MACHINES)
        states = sorted(state for _, _, state in self.view()) if voting else []
        return states == ["running", "streaming", "streaming"] and len(self.having("/quorum")) == 2

    def view(self):
        names = {address: name for name, address in ADDRESS.items()}
        for machine in MACHINES:
            if seen := self.ask(machine, 7408, "/cluster"):
                return [(names[m["name"]], m["role"], m["state"]) for m in seen["members"]]
        return []

    def close(self):
        self.closed = True
        for machine, holder in self.holders.items():
            self.kill(machine)
            holder.kill()
            holder.wait()


def boot(rig, url, hosts=("h1", "h2"), gateways=("gw1",), loaders=LOADERS):
    rig.run("init", "--loaders", ",".join(map(rig.address, loaders)), "--store", url)
    for name in loaders:
        rig.node("loader", name, "--store", url)
    for name in hosts:
        rig.node("agent", name)
    for name in gateways:
        rig.node("gateway", name)
    rig.joined(len(hosts) + len(gateways))


def attempt(rig, *args, seconds=60):
    """A command's exit status and last words. The status is None if it had to be ended."""
    try:
        done = rig.run(*args, check=False, timeout=seconds)
    except subprocess.TimeoutExpired as error:
        return None, (error.stderr or b"").decode().strip()[-300:]
    return done.returncode, (done.stderr + done.stdout).strip()[-900:]
