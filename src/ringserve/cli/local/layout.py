"""Which nodes `up` runs, on which ports, and what it remembers for the next time."""

import argparse
import socket
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.cli.local.ports import FAR_HOST, HOST, reserve
from ringserve.cli.local.processes import Node
from ringserve.system import store_url
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably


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
            return Memory._found_in(folder) if made_by_up(folder) else Memory()
        except msgspec.DecodeError as error:
            raise RingserveError(f"{folder / 'up.json'} is damaged ({error}); delete it") from error

    @staticmethod
    def _found_in(folder: Path) -> "Memory":
        """With up.json gone, the state folders still name the nodes that the journal needs."""
        ports = {
            role: {
                path.name.removeprefix(f"{role}-"): 0 for path in sorted(folder.glob(f"{role}-*/"))
            }
            for role in ("agent", "gateway")
        }
        return Memory(ports, example=False)

    def write(self, folder: Path) -> None:
        write_durably(folder / "up.json", msgspec.json.encode(self))


def made_by_up(folder: Path) -> bool:
    """Only `up` keeps a loader's log in its state folder."""
    return (folder / "up.json").exists() or (folder / "loader-loader" / "node.log").exists()


Names = dict[str, list[str]]
"""By role. Each loader's page counts as a role of its own, `monitor`, since it needs a port."""


def lay_out(
    args: argparse.Namespace, folder: Path, memory: Memory, hosts: Iterable[str]
) -> tuple[list[Node], list[socket.socket]]:
    """Return the nodes and their ports' reservations, and note the ports in `memory`."""
    names = _names(args, memory, hosts)
    held = _reserve_all(names, args.port, FAR_HOST if args.encrypt_rows else HOST, memory)
    memory.ports = {
        role: {name: held[role, name].getsockname()[1] for name in names[role]} for role in names
    }
    nodes = [
        _node(folder, role, name, held[role, name].getsockname()[0], memory)
        for role in ("loader", "agent", "gateway")
        for name in names[role]
    ]
    return nodes, list(held.values())


def _names(args: argparse.Namespace, memory: Memory, hosts: Iterable[str]) -> Names:
    before = {role: memory.ports.get(role, {}) for role in ("loader", "agent", "gateway")}
    standbys = (args.loaders or len(before["loader"]) or (3 if args.replicated else 1)) - 1
    if standbys and not memory.store:
        raise RingserveError("standby loaders need a shared store: add --replicated or --store URL")
    loaders = ["loader", *(f"loader{number + 2}" for number in range(standbys))]
    gateways = args.gateways or len(before["gateway"]) or 1
    return {
        "loader": loaders,
        "monitor": loaders,
        "agent": list(dict.fromkeys([*hosts, *args.spare_hosts, *before["agent"]])),
        "gateway": [f"gw{number + 1}" for number in range(gateways)],
    }


def _reserve_all(
    names: Names, first_port: int, agents_host: str, memory: Memory
) -> dict[tuple[str, str], socket.socket]:
    """The ports that were asked for go first, then those of last time, and then any."""
    held: dict[tuple[str, str], socket.socket] = {}
    for port, name in enumerate(names["gateway"] if first_port else (), start=first_port):
        try:
            held["gateway", name] = reserve(port)
        except (OSError, OverflowError) as error:
            raise RingserveError(
                f"cannot use port {port} for gateway {name} ({error}); "
                "choose another with --port, or any free one with --port 0"
            ) from error
    asked = {reservation.getsockname()[1] for reservation in held.values()}
    others = [(role, name) for role in names for name in names[role] if (role, name) not in held]
    hosts = dict.fromkeys(names, HOST) | {"agent": agents_host}
    for role, name in others:
        if (port := memory.ports.get(role, {}).get(name, 0)) not in (0, *asked):
            with suppress(OSError):
                held[role, name] = reserve(port, hosts[role])
    return held | {other: reserve(0, hosts[other[0]]) for other in others if other not in held}


def _node(folder: Path, role: str, name: str, host: str, memory: Memory) -> Node:
    address = f"{host}:{memory.ports[role][name]}"
    state_dir = str(folder / f"{role}-{name}")
    # -P keeps the working directory off the import path, so that the command works from any.
    argv = [sys.executable, "-P", "-m", "ringserve", role, "--name", name, "--listen", address]
    argv += ["--cluster", str(folder), "--state-dir", state_dir]
    node = Node(role, name, address, state_dir, argv)
    if role == "loader":
        monitor = f"{HOST}:{memory.ports['monitor'][name]}"
        node.monitor = f"http://{monitor}"
        argv += ["--monitor", monitor]
        argv += ["--store", store_url.in_file(memory.store, folder)] if memory.store else []
    if role == "gateway" and memory.api_keys:
        argv += ["--api-keys", memory.api_keys]
    return node
