"""Which nodes `up` runs, on which ports, and what it remembers for the next time."""

import argparse
import socket
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.cli.local.ports import HOST, reserve
from ringserve.cli.local.processes import Node
from ringserve.errors import RingserveError
from ringserve.files import write_durably


class Memory(msgspec.Struct):
    """up.json."""

    ports: dict[str, dict[str, int]] = {}
    """By role and name."""
    store: str | None = None
    api_keys: str | None = None
    plan: str = ""
    """A digest of the plan and weights that `up` last loaded."""
    example: bool = True
    """No plan but the example has been given."""
    version: int = 1

    @staticmethod
    def read(folder: Path) -> "Memory":
        try:
            return msgspec.json.decode((folder / "up.json").read_bytes(), type=Memory)
        except FileNotFoundError:
            return Memory()
        except msgspec.DecodeError as error:
            raise RingserveError(f"{folder / 'up.json'} is damaged ({error}); delete it") from error

    def write(self, folder: Path) -> None:
        write_durably(folder / "up.json", msgspec.json.encode(self))


def lay_out(
    args: argparse.Namespace, folder: Path, memory: Memory, hosts: Iterable[str]
) -> tuple[list[Node], list[socket.socket]]:
    """Return the nodes and their ports' reservations, and note the ports in `memory`."""
    before = {role: memory.ports.get(role, {}) for role in ("loader", "agent", "gateway")}
    loaders = args.loaders or len(before["loader"]) or 1
    gateways = [f"gw{number + 1}" for number in range(args.gateways or len(before["gateway"]) or 1)]
    if loaders > 1 and not memory.store:
        raise RingserveError("standby loaders need PostgreSQL: give --store URL with --loaders")
    names = [
        *(("loader", f"loader{number + 1}" if number else "loader") for number in range(loaders)),
        *(("agent", host) for host in dict.fromkeys([*hosts, *args.spare_hosts, *before["agent"]])),
        *(("gateway", name) for name in gateways),
    ]
    held: dict[tuple[str, str], socket.socket] = {}
    for port, name in enumerate(gateways if args.port else (), start=args.port):
        try:
            held["gateway", name] = reserve(port)
        except (OSError, OverflowError) as error:
            raise RingserveError(
                f"cannot use port {port} for gateway {name} ({error}); "
                "choose another with --port, or any free one with --port 0"
            ) from error
    asked = {reservation.getsockname()[1] for reservation in held.values()}
    for role, name in names:
        if (role, name) not in held and (port := before[role].get(name, 0)) not in (0, *asked):
            with suppress(OSError):
                held[role, name] = reserve(port)
    memory.ports = {role: {} for role in before}
    nodes = []
    for role, name in names:
        if (role, name) not in held:
            held[role, name] = reserve(0)
        memory.ports[role][name] = port = held[role, name].getsockname()[1]
        nodes.append(_node(folder, role, name, port))
        if role == "loader" and memory.store:
            nodes[-1].argv += ["--store", memory.store]
        if role == "gateway" and memory.api_keys:
            nodes[-1].argv += ["--api-keys", memory.api_keys]
    return nodes, list(held.values())


def _node(folder: Path, role: str, name: str, port: int) -> Node:
    address, state_dir = f"{HOST}:{port}", str(folder / f"{role}-{name}")
    # -P keeps the working directory off the import path, so that the command works from any.
    argv = [sys.executable, "-P", "-m", "ringserve", role, "--name", name, "--listen", address]
    return Node(
        role, name, address, state_dir, [*argv, "--cluster", str(folder), "--state-dir", state_dir]
    )
