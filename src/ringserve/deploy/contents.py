"""Which files and services each role puts on a machine."""

import time
from collections.abc import Iterable, Mapping
from hashlib import sha256
from pathlib import Path

import msgspec

from ringserve.deploy import shipped
from ringserve.deploy.inventory import MONITOR_PORT, NODES, Inventory
from ringserve.deploy.machine import (
    PROGRAMS,
    SETTINGS,
    STATE,
    STORE_UNIT,
    UNITS,
    File,
    Machine,
    Service,
)
from ringserve.loader.monitor import tokens
from ringserve.loader.monitor.api import TOKENS_FILE
from ringserve.log.etcd import folders
from ringserve.protocol import credentials
from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Role
from ringserve.system.files import make_folder

API_KEYS = "api-keys.toml"
HTTPS_AUTHORITY = Path("https/authority")
"""In the cluster folder. It certifies the loaders' and the gateways' HTTPS ports."""
HTTPS_TRUSTED = Path("https/trusted.crt")
"""That authority, and during a rotation the other."""
BALANCER = Path("/etc/ringserve-balancer")


def digest(*parts: object) -> str:
    return sha256(msgspec.msgpack.encode(parts)).hexdigest()[:16]


def pip_files(inventory: Inventory) -> dict[str, bytes]:
    files = {key: path.read_bytes() for key, path in inventory.files.items()}
    lists = {f"{key}.txt": files.get(key, b"") for key in ("constraints", "requirements")}
    return lists | {inventory.files["wheel"].name: files["wheel"]}


def requirement(inventory: Inventory) -> str:
    """All machines get the same extras, so a new role does not restart a machine's others."""
    store = inventory.roles["store"]
    for_store = ["replicated"] if store.machines else ["postgres"] if store.files else []
    extras = ",".join(sorted({*inventory.extras, *for_store}))
    return inventory.files["wheel"].name + (extras and f"[{extras}]")


def node_options(inventory: Inventory, role: str, name: str) -> list[str]:
    """The options that follow from the inventory. The operator's own come after them."""
    own, host, store = inventory.roles[role], inventory.hosts[name], inventory.roles["store"]
    options: dict[str, object] = {
        "--name": name,
        "--cluster": SETTINGS,
        "--state-dir": STATE / role,
        "--listen": f"{folders.listen_address(host)}:{own.port}",
        "--advertise": f"{host}:{own.port}",
    }
    if own.model_root:
        options["--model-root"] = own.model_root
    if own.tls:
        options["--tls-cert"] = SETTINGS / "https.pem"
    if role == "gateway":
        options |= {"--api-keys": SETTINGS / API_KEYS, "--grace-s": own.grace_s}
    if role == "loader":
        options["--monitor"] = f"{folders.listen_address(host)}:{MONITOR_PORT}"
        options["--monitor-certificate"] = SETTINGS / "https.pem"
        if store.machines or store.files:
            options["--store"] = f"@{folders.ON_A_LOADER}/url"
    return [str(word) for pair in options.items() for word in pair]


def unit_words(words: Iterable[str]) -> str:
    """Quote each word, so that systemd neither splits it nor expands anything in it."""
    escapes = str.maketrans({"\\": "\\\\", '"': '\\"', "%": "%%", "$": "$$"})
    return " ".join(
        word if all(c.isalnum() or c in "-_./:@" for c in word) else f'"{word.translate(escapes)}"'
        for word in words
    )


def balancer_settings(address: str, gateways: Mapping[str, str], *, tls: bool) -> str:
    return shipped(
        "haproxy.cfg",
        address=address,
        servers="\n".join(f"    server {name} {at}" for name, at in gateways.items()),
        gateway_tls=f"ssl ca-file {BALANCER}/authority.crt" if tls else "no-ssl",
    )


class Contents:
    """Gathers `machine` from the cluster folder, where it issues any missing certificate."""

    def __init__(self, inventory: Inventory, cluster: Cluster, name: str) -> None:
        self._inventory, self._cluster, self._folder = inventory, cluster, cluster.folder
        self._host = inventory.hosts.get(name, "")
        release = PROGRAMS / "releases" / digest(pip_files(inventory), requirement(inventory))
        self.machine = Machine(name, cluster.id, time.time(), str(release))
        for role in inventory.roles_of(name):
            getattr(self, f"_{role}")()
            if role in NODES:
                self._node(role)

    def _put(self, path: Path, content: Path | bytes, owner: str = "ringserve") -> bytes:
        data = content.read_bytes() if isinstance(content, Path) else content
        self.machine.files[str(path)] = File(data, owner)
        return data

    def _store(self) -> None:
        read = []
        for path in sorted((self._folder / "store" / self._host).glob("[!.]*")):
            if path.suffix == ".service":
                data = self._put(UNITS / path.name, path, "root")
            else:
                data = self._put(folders.ON_A_MEMBER / path.name, path, "etcd")
            if path.suffix not in (".crt", ".key"):  # A member takes those up by itself.
                read.append(data)
        self.machine.services[STORE_UNIT] = Service(digest(self.machine.release, read))

    def _node(self, role: str) -> None:
        own = self._inventory.roles[role]
        for file in (SETTINGS_FILE, f"credentials/{credentials.TRUSTED}"):
            self._put(SETTINGS / file, self._folder / file)
        writable = [str(STATE / role), *filter(None, [own.model_root])]
        self.machine.folders.extend(writable)
        options = (*node_options(self._inventory, role, self.machine.name), *own.options)
        text = shipped(
            "node.service",
            role=role,
            release=self.machine.release,
            options=unit_words(options),
            folders=unit_words(writable),
            stopping=shipped(f"{role}.conf", stop_s=own.grace_s + 10),
        )
        unit = f"ringserve@{role}.service"
        read = [self._put(UNITS / unit, text.encode(), "root")]
        if environment := own.files.get("environment"):
            read.append(self._put(SETTINGS / f"{role}.env", environment))
        if role == "loader" and (url := self.machine.files.get(f"{folders.ON_A_LOADER}/url")):
            read.append(url.data)
        self.machine.services[unit] = Service(digest(self.machine.release, read))

    def _loader(self) -> None:
        # `recover` runs on a loader's machine, and needs the operator's credential.
        for file in ("credentials/loader.pem", "credentials/operator.pem"):
            self._put(SETTINGS / file, self._folder / file)
        self._put(STATE / "loader" / tokens.FILE, self._folder / tokens.FILE)
        if (self._folder / TOKENS_FILE).exists():
            self._put(SETTINGS / TOKENS_FILE, self._folder / TOKENS_FILE)
        self._https_certificate()
        store = self._inventory.roles["store"]
        if store.machines:
            for path in (self._folder / "store" / folders.LOADERS).glob("[!.]*"):
                self._put(folders.ON_A_LOADER / path.name, path)
        elif store.files:
            self._put(folders.ON_A_LOADER / "url", store.files["url_file"])

    def _agent(self) -> None:
        self._named_credential("agent")

    def _gateway(self) -> None:
        self._named_credential("gateway")
        self._put(SETTINGS / API_KEYS, self._folder / API_KEYS)
        if self._inventory.roles["gateway"].tls:
            self._https_certificate()

    def _balancer(self) -> None:
        own, gateways = self._inventory.roles["balancer"], self._inventory.roles["gateway"]
        servers = dict(zip(gateways.machines, self._inventory.addresses("gateway"), strict=True))
        address = f"{folders.listen_address(self._host)}:{own.port}"
        files: dict[str, Path | bytes] = {
            "haproxy.cfg": balancer_settings(address, servers, tls=gateways.tls).encode(),
            "site.pem": own.files["certificate"],
            "authority.crt": self._folder / HTTPS_TRUSTED,
        }
        read = [self._put(BALANCER / name, content, "haproxy") for name, content in files.items()]
        unit = "ringserve@balancer.service"
        text = self._put(UNITS / unit, shipped("balancer.service").encode(), "root")
        self.machine.services[unit] = Service(digest(text), digest(read))

    def _named_credential(self, role: Role) -> None:
        """Each export makes a new key. So one is kept until a rotation changes the authority."""
        authority = digest((self._folder / "credentials" / credentials.AUTHORITY).read_bytes())
        exported = self._folder / "issued" / authority / f"{role}-{self.machine.name}"
        file = f"credentials/{role}.pem"
        if not (exported / file).exists():
            credentials.export(self._cluster, [role], exported, self.machine.name)
        self._put(SETTINGS / file, exported / file)

    def _https_certificate(self) -> None:
        authority = self._folder / HTTPS_AUTHORITY
        make_folder(own := authority.parent / "hosts" / self._host)
        chain = folders.certify(own / "server", "server", self._host, authority)
        self._put(SETTINGS / "https.pem", (own / "server.key").read_bytes() + chain)
