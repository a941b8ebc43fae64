"""Writes the cluster folder: its secrets once, and the installers and monitoring every time."""

import base64
import json
import re
import secrets
import shlex
import ssl
import tomllib
from pathlib import Path

import msgspec

from ringserve.deploy import contents, rotation, shipped
from ringserve.deploy.inventory import MONITOR_PORT, Inventory
from ringserve.gateway.tenants import ApiKeys
from ringserve.loader.monitor import tokens
from ringserve.log.etcd import folders
from ringserve.protocol import credentials
from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Settings
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, write_durably

FOR_PIP = "python3-venv", "python3-dev", "gcc", "libc6-dev"
"""pip compiles pyaegis, which is published only as source."""
SCRAPER = "prometheus"
"""Prometheus gets the key of this tenant, or else of the only one that may read the metrics."""
PACKAGES = {"store": ["etcd-server"], "balancer": ["haproxy", "procps"]}


def write(inventory: Inventory, folder: Path) -> list[str]:
    """Return the machines that have an installer from before, and now have no role."""
    if certificate := inventory.roles["balancer"].files.get("certificate"):
        _check_certificate(certificate)
    _create(inventory, folder)
    _keep_store(inventory, folder)
    make_folder(folder / contents.HTTPS_AUTHORITY.parent)
    if members := inventory.hosts_of("store"):
        folders.write(folder / rotation.STORE, sorted(members))
    rotation.follow(folder)
    monitoring = _monitoring(inventory, folder)
    Settings(Cluster(folder).id, tuple(inventory.addresses("loader"))).write(folder)
    cluster = Cluster(folder)
    for name in ("machines", "monitoring"):
        make_folder(folder / name)
    for name, text in monitoring.items():
        write_durably(folder / "monitoring" / name, text.encode())
    removed = sorted({path.stem for path in folder.glob("machines/*.sh")} - set(inventory.hosts))
    for name in (*inventory.hosts, *removed):
        write_durably(folder / "machines" / f"{name}.sh", _installer(inventory, cluster, name))
    return removed


def _check_certificate(path: Path) -> None:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(path, password="")
    except ssl.SSLError:
        raise RingserveError(
            f"{path} must hold a certificate chain and its key, in PEM and with no password"
        ) from None


def _create(inventory: Inventory, folder: Path) -> None:
    if not (folder / SETTINGS_FILE).exists():
        make_folder(folder)
        if any(folder.iterdir()):
            raise RingserveError(f"{folder} is not empty, and has no {SETTINGS_FILE}")
        folder.chmod(0o700)
        credentials.issue(folder)
        Settings(secrets.token_hex(8), tuple(inventory.addresses("loader"))).write(folder)
        first, monitor = (f'"sk-{secrets.token_hex(24)}"' for _ in range(2))
        keys = f"first-tenant = {first}\n{SCRAPER} = {{ key = {monitor}, monitor = true }}\n"
        write_durably(folder / contents.API_KEYS, keys.encode())
        write_durably(folder / ".gitignore", b"*\n")
    if not (folder / "credentials" / credentials.AUTHORITY).exists():
        raise RingserveError(f"{folder} lacks the cluster's authority; use the folder that has it")


def _keep_store(inventory: Inventory, folder: Path) -> None:
    """Another store would start empty, and etcd's members are fixed when it first starts."""
    own = "your own PostgreSQL" if inventory.roles["store"].files else ""
    members = ", ".join(sorted(inventory.hosts_of("store")))
    loader = inventory.roles["loader"].machines[0]
    store = own or (f"etcd on {members}" if members else f"SQLite on {loader}")
    path = folder / "store.txt"
    known = path.read_text() if path.exists() else store
    if re.sub("^PostgreSQL on", "etcd on", known) != store:  # Up to 0.10.0, it was PostgreSQL.
        raise RingserveError(
            f"this cluster's store is {known}, and its data would not move to {store}; "
            f"if it has none yet, or you will move or recover it yourself, delete {path}"
        )
    write_durably(path, store.encode())


def _monitoring(inventory: Inventory, folder: Path) -> dict[str, str]:
    keys = folder / contents.API_KEYS
    monitors = ApiKeys(keys).monitors
    if SCRAPER not in monitors and len(monitors) != 1:
        line = f"{SCRAPER} = {{ key = ..., monitor = true }}"
        raise RingserveError(f"{keys} needs a tenant that reads the metrics for Prometheus: {line}")
    key = tomllib.loads(keys.read_text("utf-8-sig"))[
        SCRAPER if SCRAPER in monitors else min(monitors)
    ]["key"]
    return {
        "prometheus.yml": shipped(
            "prometheus.yml",
            loaders=json.dumps(inventory.addresses("loader", MONITOR_PORT)),
            gateways=json.dumps(inventory.addresses("gateway")),
            gateway_scheme="https" if inventory.roles["gateway"].tls else "http",
        ),
        "alerts.yml": shipped("alerts.yml"),
        "dashboard.json": shipped("dashboard.json"),
        "ringserve-authority.crt": (folder / contents.HTTPS_TRUSTED).read_text(),
        "ringserve-monitor.token": tokens.ensure(folder),
        "ringserve-api.key": key if isinstance(key, str) else "".join(key[-1:]),
    }


def _installer(inventory: Inventory, cluster: Cluster, name: str) -> bytes:
    machine = contents.Contents(inventory, cluster, name).machine
    carried = {"machine.json": msgspec.json.encode(machine), **contents.pip_files(inventory)}
    packages = [package for role in inventory.roles_of(name) for package in PACKAGES.get(role, ())]
    return shipped(
        "installer.sh",
        name=name,
        packages=" ".join([*FOR_PIP, *packages]),
        release=machine.release,
        requirement=shlex.quote(contents.requirement(inventory)),
        payload="\n".join(
            f"base64 -d >\"$work\"/{shlex.quote(file)} <<'.'\n{base64.encodebytes(data).decode()}."
            for file, data in carried.items()
        ),
    ).encode()
