"""Scratch disks, the replicated store on loopback, and helpers. It needs root and loop devices.

Call `isolate()` first: all that follows happens in a private network and mount namespace.
"""

import collections
import contextlib
import fcntl
import json
import os
import http.client
import ssl
import shutil
import signal
import struct
import subprocess
import sys
import time
import uuid
from pathlib import Path

from rig import Broken, healthy, wait_for

MEMBERS = {"m1": "127.0.0.11", "m2": "127.0.0.12", "m3": "127.0.0.13"}
LOADERS = ("l1", "l2", "l3")
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(command):
    subprocess.run(["sh", "-ec", command], check=True)


def isolate():
    if not os.environ.get("ISOLATED"):
        if os.geteuid():
            print("harness failed: this needs root")
            sys.exit(2)
        os.environ["ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", "-i", sys.executable, *sys.argv])
    sh("ip link set lo up; mount -t tmpfs tmpfs /dev/shm")


class Disk:
    """An ext4 file system of its own, mounted at `path`."""

    def __init__(self, rig, path, megabytes=400):
        self.path, self.image = path, rig.root / f"{path.name}.img"
        path.mkdir(parents=True, exist_ok=True)
        sh(f"truncate -s {megabytes}M {self.image}; mkfs.ext4 -q -b 4096 -m 0 {self.image}")
        self.mount()
        rig.before.append(self.thaw)
        rig.cleanups.append(lambda: subprocess.run(["umount", "-l", path], capture_output=True))

    def mount(self):
        sh(f"mount -o loop {self.image} {self.path}")

    def freeze(self):
        """Writes hang, and reads go on."""
        sh(f"fsfreeze -f {self.path}")

    def thaw(self):
        subprocess.run(["fsfreeze", "-u", self.path], capture_output=True)

    def fail(self):
        """Every access gives EIO, as with a dead disk. What was not synced is lost."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def fill(self):
        with open(self.path / "filler", "ab") as file:
            for step in 1 << 24, 1 << 20, 1 << 16, 1 << 12, 1 << 10:
                with contextlib.suppress(OSError):
                    for _ in range(10_000):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def free(self):
        (self.path / "filler").unlink(missing_ok=True)


def replicated(rig):
    """Start the three members, and return the store's URL."""
    folder = rig.root / "store"
    members = ",".join(MEMBERS.values())
    url = rig.json("store", "write", folder, "--members", members, "--in-place", cluster=False)["url"]
    for name, host in MEMBERS.items():
        rig.commands[name] = ["store", "etcd", folder / host, "--state-dir", rig.state(name) / "etcd"]
        rig.start(name)
    return url


def boot(rig, url, loaders=LOADERS, hosts=("h1", "h2"), gateways=("gw1",)):
    init = "init", "--loaders", ",".join(map(rig.address, loaders)), "--store", url
    wait_for("the store", lambda: not rig.run(*init, check=False).returncode, step=1)
    for name in loaders:
        rig.node("loader", name, "--store", url)
    for name in hosts:
        rig.node("agent", name)
    for name in gateways:
        rig.node("gateway", name)
    rig.joined(len(hosts) + len(gateways))


def problems(rig):
    status = rig.status()
    return {each["kind"]: each["text"] for each in status["problems"]} if status else None


def leader(rig):
    return wait_for("a leader", rig.status)["loader"]


def attempt(rig, *args, seconds=30):
    """A command's exit status and last words. The status is None if it had to be ended."""
    try:
        done = rig.run(*args, check=False, timeout=seconds)
    except subprocess.TimeoutExpired as error:
        return None, (error.stderr or b"").decode().strip()[-300:]
    return done.returncode, (done.stderr + done.stdout).strip()[-400:]


def keyed(rig, key=None, gateway="gw1", **fields):
    return rig.ask(gateway, headers={"Idempotency-Key": key or uuid.uuid4().hex}, **fields)


def stall(rig, pids, seconds=3600):
    """Delay every sync of these processes, as a stalled or slow disk does. Return the undoing."""
    calls = "fsync,fdatasync"
    argv = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}",
            "-e", f"inject={calls}:delay_enter={int(seconds * 1000)}ms"]
    tracer = subprocess.Popen(argv + [f"-p{pid}" for pid in pids], stderr=subprocess.DEVNULL)

    def undo():
        tracer.kill()
        tracer.wait()

    rig.before.append(undo)
    wait_for("strace", lambda: "TracerPid:\t0" not in Path(f"/proc/{pids[-1]}/status").read_text())
    time.sleep(0.3)
    return undo


def family(pid):
    found = [pid]
    for each in found:
        for listing in Path(f"/proc/{each}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += map(int, listing.read_text().split())
    return found


def etcd_leader(rig):
    """The member that leads etcd's own Raft."""
    folder = rig.root / "store" / "loaders"
    tls = ssl.create_default_context(cafile=folder / "authority.crt")
    tls.load_cert_chain(folder / "loader.crt", folder / "loader.key")
    for name, host in MEMBERS.items():
        link = http.client.HTTPSConnection(host, 7479, timeout=2, context=tls)
        with contextlib.suppress(OSError, KeyError, ValueError), contextlib.closing(link):
            link.request("POST", "/v3/maintenance/status", "{}")
            status = json.load(link.getresponse())
            if status["leader"] == status["header"]["member_id"]:
                return name
    return None


def large_plan(rig, rings):
    """Another model, on hosts that are not there. Its load takes 58 KB of the log for each ring."""
    rig.run("stand-in", model := rig.root / "models" / f"large{rings}", cluster=False)
    lines = [f'name = "large"\nmodel = "{model}"']
    for ring in range(rings):
        stages = (f'{{ host = "{"x" * 56}-{ring}", layers = "{i}-{i}" }}' for i in range(96))
        lines.append(f'[[rings]]\nname = "r{ring}"\nstages = [{", ".join(stages)}]')
    (path := rig.root / f"large{rings}.toml").write_text("\n".join(lines))
    return path


def wipe(rig, names):
    """These machines are destroyed, with their disks and their memory."""
    for name in names:
        for pid in reversed(family(rig.processes[name].pid)):
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        rig.processes.pop(name).wait()
    time.sleep(0.5)
    for name in names:
        shutil.rmtree(rig.state(name), ignore_errors=True)


def forget_memory():
    """As after a reboot of every machine. Only in the private /dev/shm of `isolate`."""
    assert os.environ.get("ISOLATED")
    for path in Path("/dev/shm").glob("ringserve-*"):
        path.unlink()


def restore(rig, backup, name):
    rig.state(name).mkdir(parents=True, exist_ok=True)
    for path in rig.state(name).glob("*.sqlite*"):
        path.unlink()
    for path in backup.iterdir():
        shutil.copy(path, rig.state(name))


def confirm_keys(rig, count):
    keys = [uuid.uuid4().hex for _ in range(count)]
    for key in keys:
        wait_for("an answer", lambda: healthy(rig.addresses["gw1"]) and keyed(rig, key, prompt=key)[0] == 200)
    return keys


def reuse(rig, keys):
    """Each key with another prompt. A known key gives 422, and a store in doubt 503."""
    wait_for("a healthy gateway", lambda: healthy(rig.addresses["gw1"]), 90)
    return collections.Counter(keyed(rig, key, prompt="another")[0] for key in keys)


def background(rig, name, *args):
    return rig.spawn(name, [rig.exe, *args, "--cluster", rig.cluster])


def say(*words):
    print(time.strftime("%T"), *words, flush=True)
