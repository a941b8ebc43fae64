"""Machines as network namespaces, joined by a router that can drop their packets.

Unlike a relay on loopback, a cut here is silent: no acknowledgement, reset or end of file arrives.
The namespaces have no names and no link to the real network, and go when their last process does.
"""

import ctypes
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None)


def current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def enter(namespace):
    assert _libc.setns(namespace, CLONE_NEWNET) == 0


def _ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """Until `close`, this thread is on the router, and so is all that it starts."""

    def __init__(self):
        if not shutil.which("ip"):
            pytest.skip("iproute2 is not installed")
        self._home = current()
        if _libc.unshare(CLONE_NEWNET):
            os.close(self._home)
            pytest.skip("network namespaces need root")
        self._router = current()
        self._machines = {}
        self._addresses = {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip("link set lo up")

    def address(self, machine):
        """The machine's IP address. The first call makes the machine."""
        if machine not in self._machines:
            self._add(machine)
        return self._addresses[machine]

    def _add(self, machine):
        base = 4 * len(self._machines)
        router, own = f"192.0.2.{base + 1}", f"192.0.2.{base + 2}"
        assert _libc.unshare(CLONE_NEWNET) == 0
        self._machines[machine], self._addresses[machine] = current(), own
        outside = f"/proc/{os.getpid()}/fd/{self._router}"
        _ip(
            f"link add eth0 type veth peer name {machine} netns {outside}",
            f"address add {own}/30 dev eth0",
            "link set lo up",
            "link set eth0 up",
            f"route add default via {router}",
        )
        enter(self._router)
        _ip(f"address add {router}/30 dev {machine}", f"link set {machine} up")

    def renumber(self, machine):
        """Give the machine another address. Packets for the old one vanish."""
        old = self._addresses[machine]
        prefix, _, last = old.rpartition(".")
        router, own = f"{prefix}.{int(last) + 127}", f"{prefix}.{int(last) + 128}"
        with self.on(machine):
            _ip(
                f"address del {old}/30 dev eth0",
                f"address add {own}/30 dev eth0",
                f"route replace default via {router}",
            )
        _ip(f"address add {router}/30 dev {machine}", f"route add blackhole {old}/32")
        self._addresses[machine] = own

    @contextmanager
    def on(self, machine):
        """What the block starts runs on that machine."""
        self.address(machine)
        enter(self._machines[machine])
        try:
            yield
        finally:
            enter(self._router)

    @contextmanager
    def cut(self, machine, *, sent=True, received=True, port=None):
        """Drop its packets to or from other machines, or a port's. The router still reaches it."""
        others = [other for other in self._machines if other != machine]
        paths = [(machine, other) for other in others if sent]
        paths += [(other, machine) for other in others if received]
        ends = [f"ipproto tcp {end} {port}" for end in ("sport", "dport")] if port else [""]
        rules = [f"iif {a} to {self.address(b)} {end} blackhole" for a, b in paths for end in ends]
        _ip(*(f"rule add {rule}" for rule in rules))
        try:
            yield
        finally:
            _ip(*(f"rule delete {rule}" for rule in rules))

    def close(self):
        enter(self._home)
        for namespace in (self._home, self._router, *self._machines.values()):
            os.close(namespace)
