"""Reads `machines.toml`, in which an operator names the machines of each role."""

import re
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ringserve.log.etcd import folders
from ringserve.protocol.plan.parse import parse_toml
from ringserve.protocol.plan.values import read_name, read_number, read_table, read_text, shown
from ringserve.system.errors import RingserveError

NODES = ("loader", "agent", "gateway")
KEYS = {
    "store": ("url_file",),
    "loader": ("port", "options", "environment"),
    "agent": ("port", "options", "environment", "model_root"),
    "gateway": ("port", "options", "environment", "model_root", "tls", "grace_s"),
    "balancer": ("port", "certificate"),
}
"""The roles in the order in which they start, and each one's keys besides `machines`."""
PORTS = {"store": 0, "loader": 7400, "agent": 7401, "gateway": 8000, "balancer": 443}
MONITOR_PORT = 7402
MAX_CHARACTERS = 1000
_LABEL = r"[a-z0-9]([a-z0-9_-]{0,61}[a-z0-9])?"


@dataclass(frozen=True)
class Role:
    machines: tuple[str, ...]
    port: int
    options: tuple[str, ...]
    model_root: str
    tls: bool
    grace_s: int
    files: Mapping[str, Path]
    """By the key that names each."""


@dataclass(frozen=True)
class Inventory:
    roles: Mapping[str, Role]
    hosts: Mapping[str, str]
    """Every machine, and the host name or IPv4 address by which the others dial it."""
    files: Mapping[str, Path]
    extras: tuple[str, ...]

    def roles_of(self, machine: str) -> list[str]:
        return [name for name, role in self.roles.items() if machine in role.machines]

    def hosts_of(self, role: str) -> list[str]:
        return [self.hosts[machine] for machine in self.roles[role].machines]

    def addresses(self, role: str, port: int = 0) -> list[str]:
        return [f"{host}:{port or self.roles[role].port}" for host in self.hosts_of(role)]


def read(path: Path) -> Inventory:
    try:
        inventory = _inventory(parse_toml(path.read_text("utf-8-sig")), path.parent)
        _check_roles(inventory)
        _check_ports(inventory)
    except (RingserveError, UnicodeDecodeError) as error:
        raise RingserveError(f"{path}: {error}") from None
    return inventory


def _inventory(document: object, base: Path) -> Inventory:
    optional = ("constraints", "requirements", "extras", "addresses", "store", "balancer")
    top = read_table(document, "at the top", ("wheel", *NODES), optional)
    roles = {name: _role(name, top.get(name, {}), base) for name in KEYS}
    names = dict.fromkeys(machine for role in roles.values() for machine in role.machines)
    addresses = read_table(top.get("addresses", {}), "addresses", (), names)
    hosts = {name: _host(name, addresses.get(name, name)) for name in names}
    files = _files(top, "", base, "wheel", "constraints", "requirements")
    if not re.fullmatch(r"ringserve-[\w.+-]+\.whl", files["wheel"].name):
        raise RingserveError("wheel: expected ringserve's, under the name that `pip wheel` gave it")
    extras = _texts(top.get("extras", []), "extras")
    read_table(dict.fromkeys(extras), "extras", (), ("llama", "torch", "tracing"))
    return Inventory(roles, hosts, files, extras)


def _role(name: str, value: object, base: Path) -> Role:
    table = read_table(value, name, (), ("machines", *KEYS[name]))
    where = f"{name}.machines"
    machines = tuple(read_name(each, where) for each in _texts(table.get("machines", []), where))
    if twice := [machine for machine, count in Counter(machines).items() if count > 1]:
        raise RingserveError(f"{where}: {twice[0]} is there twice")
    root = table.get("model_root", "")
    if root != "" and not re.fullmatch(r"(/(?!\.\.?(/|$))[\w .+@-]+)+/?", str(root)):
        raise RingserveError(f"{name}.model_root: {shown(root)} is not a plain, absolute path")
    if not isinstance(tls := table.get("tls", False), bool):
        raise RingserveError(f"{name}.tls: expected true or false, not {shown(tls)}")

    def number(key: str, default: int, low: int, high: int) -> int:
        if key not in table:
            return default
        return int(read_number(table[key], f"{name}.{key}", int, low, high))

    return Role(
        machines,
        number("port", PORTS[name], 1, 65535),
        _texts(table.get("options", []), f"{name}.options"),
        root,
        tls,
        number("grace_s", 600, 0, 86_400),
        _files(table, f"{name}.", base, "environment", "certificate", "url_file"),
    )


def _texts(value: object, where: str) -> tuple[str, ...]:
    if not isinstance(value, list):
        raise RingserveError(f"{where}: expected a list, not {shown(value)}")
    return tuple(read_text(each, where, MAX_CHARACTERS) for each in value)


def _files(table: Mapping[str, Any], prefix: str, base: Path, *keys: str) -> dict[str, Path]:
    found = {}
    for key in filter(table.__contains__, keys):
        found[key] = base / Path(read_text(table[key], prefix + key, MAX_CHARACTERS)).expanduser()
        if not found[key].is_file():  # The value is not shown: it may be the secret itself.
            raise RingserveError(f"{prefix}{key}: it names no file in {base.resolve()}")
    return found


def _host(machine: str, value: object) -> str:
    host = read_text(value, f"addresses.{machine}", 253).lower()
    if not re.fullmatch(rf"{_LABEL}(\.{_LABEL})*", host) or host == folders.LOADERS:
        raise RingserveError(
            f"addresses.{machine}: expected a host name or an IPv4 address, not {shown(host)}"
        )
    return host


def _check_roles(inventory: Inventory) -> None:
    roles = inventory.roles
    store, balancer = roles["store"], roles["balancer"]
    for name in NODES:
        if not roles[name].machines:
            raise RingserveError(f"{name}.machines: a cluster needs at least one")
    if store.machines and store.files:
        raise RingserveError("store: give machines, or the url_file of your own store, not both")
    if len(store.machines) not in (0, 3):
        raise RingserveError("store.machines: a replicated store has three")
    if len(roles["loader"].machines) > 1 and not (store.machines or store.files):
        raise RingserveError("loader.machines: several loaders need a [store]")
    if balancer.machines and not balancer.files:
        raise RingserveError("balancer: 'certificate' is missing")


def _check_ports(inventory: Inventory) -> None:
    machines: dict[str, str] = {}
    for machine, host in inventory.hosts.items():
        if (other := machines.setdefault(host, machine)) != machine:
            raise RingserveError(f"{other} and {machine} are both {host}; give it one name")
        users: dict[int, str] = {}
        for role in inventory.roles_of(machine):
            ports = folders.PORTS if role == "store" else (inventory.roles[role].port,)
            for port in (*ports, MONITOR_PORT) if role == "loader" else ports:
                if port in users:
                    raise RingserveError(
                        f"on {machine}, the {users[port]} and the {role} both need port {port}"
                    )
                users[port] = role
