"""Machines as network namespaces, each joined to one bridge by a veth pair with an MTU of 1,500.

- The namespaces have no names and no link to the real network, so that any number of runs can
  share a computer, and nothing is left when their last process ends.
- The thread that makes a `Network` moves onto its bridge, and so does all that it starts later.
- Without root, the process first enters a user namespace, which Linux allows only while it has one
  thread.
"""

import ctypes
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Network
from pathlib import Path

from ringserve.system.errors import RingserveError

SUBNET = IPv4Network("198.18.0.0/16")
"""From the range that RFC 2544 sets aside for benchmarks."""
BRIDGE_ADDRESS = str(SUBNET[1])
_CLONE_NEWNET = 0x40000000
_CLONE_NEWUSER = 0x10000000
_TOOL_PATH = f"{os.environ.get('PATH', '')}:/usr/sbin:/sbin"
_libc = ctypes.CDLL(None, use_errno=True)


def _current() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _checked(result: int) -> None:
    if result:
        raise RingserveError(
            "shaped hosts need root, or a system that allows user namespaces:"
            f" {os.strerror(ctypes.get_errno())}"
        )


def _leave_the_real_network() -> None:
    if _libc.unshare(_CLONE_NEWNET) == 0:
        return
    user = os.geteuid()
    group = os.getegid()
    _checked(_libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNET))
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group} 1")


def tool(name: str, *words: str, commands: str = "") -> str:
    """Run one of iproute2's programs on this thread's machine."""
    program = shutil.which(name, path=_TOOL_PATH)
    if not program:
        raise RingserveError(f"shaped hosts need `{name}`; install the package iproute2")
    done = subprocess.run([program, *words], input=commands, capture_output=True, text=True)
    if done.returncode:
        raise RingserveError(f"`{name} {' '.join(words)}` failed: {done.stderr.strip()}")
    return done.stdout


def _batch(name: str, *commands: str) -> None:
    tool(name, "-batch", "-", commands="\n".join(commands))


@dataclass(frozen=True)
class Packets:
    """The IP packets that fit any of these `match` clauses of tc-u32(8)."""

    matches: Sequence[str]
    between_machines: bool
    """Exempt the packets to and from the bridge itself, where loaders and gateways run."""


class Network:
    """The bridge and its machines."""

    def __init__(self) -> None:
        _leave_the_real_network()
        self._bridge = _current()
        self._namespaces: dict[str, int] = {}
        self._numbers: dict[str, int] = {}
        self._delay_lines: list[subprocess.Popen[bytes]] = []
        _batch(
            "ip",
            "link set lo up",
            # A bridge with no address of its own takes a port's, which changes as ports are added.
            "link add bridge address 02:00:00:00:00:01 type bridge",
            f"address add {BRIDGE_ADDRESS}/{SUBNET.prefixlen} dev bridge",
            "link set bridge up",
            # Packets are dropped by sending them here, since some kernels have no action to drop.
            "link add void type veth peer name void-end",
            "link set void up",
            "link set void-end up",
        )

    def add(self, machine: str) -> str:
        """Make a machine, and return its IP address."""
        number = self._numbers[machine] = len(self._numbers) + 2
        port = self._port(machine)
        _checked(_libc.unshare(_CLONE_NEWNET))
        try:
            self._namespaces[machine] = _current()
            _batch(
                "ip",
                f"link add eth0 address {self._mac(machine)} mtu 1500 type veth"
                f" peer name {port} netns /proc/{os.getpid()}/fd/{self._bridge}",
                f"address add {SUBNET[number]}/{SUBNET.prefixlen} dev eth0",
                "link set lo up",
                "link set eth0 up",
            )
        finally:
            _checked(_libc.setns(self._bridge, _CLONE_NEWNET))
        _batch("ip", f"link set {port} master bridge up")
        _batch("tc", f"qdisc add dev {port} clsact")
        return str(SUBNET[number])

    def introduce(self) -> None:
        """Add static ARP entries everywhere, since Linux learns only 1,024 in all namespaces."""
        for machine in "", *self._numbers:
            device = "eth0" if machine else "bridge"
            commands = (
                f"neigh replace {SUBNET[number]} lladdr {self._mac(other)} dev {device}"
                for other, number in self._numbers.items()
            )
            with self.on(machine):
                _batch("ip", *commands)

    def _port(self, machine: str) -> str:
        return f"port{self._numbers[machine]}"

    def _mac(self, machine: str) -> str:
        return f"02:00:00:00:{self._numbers[machine].to_bytes(2).hex(':')}"

    @contextmanager
    def on(self, machine: str) -> Iterator[None]:
        """Enter the machine's namespace for the block. An unknown name means the bridge's."""
        self.move_to(machine)
        try:
            yield
        finally:
            _checked(_libc.setns(self._bridge, _CLONE_NEWNET))

    def move_to(self, machine: str) -> None:
        _checked(_libc.setns(self._namespaces.get(machine, self._bridge), _CLONE_NEWNET))

    def shape(self, machine: str, bits_per_s: float) -> None:
        """Limit the machine's outgoing bandwidth."""
        limit = f"tbf rate {bits_per_s:.0f}bit burst 256k latency 20ms"
        with self.on(machine):
            _batch("tc", f"qdisc replace dev eth0 root {limit}")

    def sent(self, machine: str) -> tuple[int, int]:
        """The bytes that a shaped machine has sent, and the packets that its limit has dropped."""
        with self.on(machine):
            [queue] = json.loads(tool("tc", "-s", "-j", "qdisc", "show", "dev", "eth0"))
        return queue["bytes"], queue["drops"]

    def delay(self, machine: str, seconds: float) -> None:
        """Send the machine's packets to the bridge through a `delay_line`."""
        port = self._port(machine)
        tap = f"delay-{port}"
        _batch(
            "ip",
            f"tuntap add {tap} mode tap",
            f"link set {tap} master bridge txqueuelen 20000 up",
            f"link set {tap} type bridge_slave learning off flood off",
        )
        # The bridge now hears this machine only on the tap, so it must be told where to answer.
        _batch("bridge", f"fdb replace {self._mac(machine)} dev {port} master static sticky")
        argv = [sys.executable, "-P", "-m", "ringserve.proof.delay_line", tap, str(seconds)]
        line = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._delay_lines.append(line)
        assert line.stdout
        if not line.stdout.readline():
            raise RingserveError("a link delay needs access to /dev/net/tun")
        _batch(
            "tc",
            f"filter add dev {port} ingress prio 2 protocol ip u32 match u32 0 0"
            f" action mirred egress redirect dev {tap}",
        )

    @contextmanager
    def dropping(self, machine: str, packets: Packets) -> Iterator[None]:
        """Silently drop these packets at the machine's switch port, in both directions."""
        port = self._port(machine)
        places = {f"dev {port} ingress prio 1": "dst", f"dev {port} egress prio 1": "src"}
        commands = []
        for place, far_end in places.items():
            add = f"filter add {place} protocol ip u32 match"
            if packets.between_machines:
                commands.append(f"{add} ip {far_end} {BRIDGE_ADDRESS} classid 1:1")
            for match in packets.matches:
                commands.append(f"{add} {match} action mirred egress redirect dev void")
        with self.on(""):
            _batch("tc", *commands)
        try:
            yield
        finally:
            with self.on(""):
                _batch("tc", *(f"filter delete {place}" for place in places))

    def silence(self, port: int, connections: Iterable[tuple[int, int]]) -> None:
        """Unplug one process on the bridge, given its port and both ports of each connection."""
        matches = [f"ip {end} {port} 0xffff" for end in ("sport", "dport")]
        for pair in connections:
            matches += (
                f"ip sport {a} 0xffff match ip dport {b} 0xffff" for a, b in (pair, pair[::-1])
            )
        commands = []
        for device in ("lo", "bridge"):
            commands.append(f"qdisc add dev {device} clsact")
            add = f"filter add dev {device} egress prio 1 protocol ip u32 match"
            commands += (f"{add} {each} action mirred egress redirect dev void" for each in matches)
        with self.on(""):
            _batch("tc", *commands)

    def unplug(self, machine: str) -> None:
        """Take the machine's link down, so that no TCP reset or FIN reaches its peers."""
        _batch("ip", f"link set {self._port(machine)} down")

    def plug_in(self, machine: str) -> None:
        _batch("ip", f"link set {self._port(machine)} up")

    def close(self) -> None:
        for line in self._delay_lines:
            line.communicate()
        for namespace in (self._bridge, *self._namespaces.values()):
            os.close(namespace)
