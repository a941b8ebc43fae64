"""An operator's folder, and machines that are each a scratch root."""

import json
import re

from ringserve.deploy import contents, folder, install, inventory
from ringserve.protocol.cluster import Cluster
from tests.certificates import certificate

WHEEL = "ringserve-0.10.0-py3-none-any.whl"


class Services(install.Files):
    """Notes what systemd would be asked to do."""

    def __init__(self, root):
        super().__init__(root)
        self.done, self.active, self.owners = [], set(), {}

    def give(self, path, user):
        self.owners[re.sub(r"^\.|\.new$", "", path.name)] = user

    def systemctl(self, verb, *words):
        if verb == "disable":
            self.done.append(f"stop {words[-1]}")
            self.active.discard(words[-1])
        return "active" if verb == "is-active" and words[0] in self.active else ""

    def start(self, unit, verb):
        self.done.append(f"{verb} {unit}")
        self.active.add(unit)
        return "is running"


class Site:
    def __init__(self, root):
        self.root, self.file, self.folder = root, root / "machines.toml", root / "cluster"
        self.certificate, self._systems = certificate(), {}
        (root / WHEEL).write_text("a release")
        (root / "site.pem").write_text(self.certificate.chain + self.certificate.key)
        self.tables = {
            "loader": {"machines": ["ctl"]},
            "agent": {"machines": ["h1", "h2"]},
            "gateway": {"machines": ["gw1"]},
            "balancer": {"machines": ["lb"], "certificate": "site.pem"},
        }

    def describe(self, **changes):
        for name, keys in changes.items():
            self.tables[name] = self.tables.get(name, {}) | keys
        lines = [f'wheel = "{WHEEL}"']
        for name, keys in self.tables.items():
            lines += [f"[{name}]", *(f"{key} = {json.dumps(keys[key])}" for key in keys)]
        self.file.write_text("\n".join(lines))
        return self.file

    def write(self, **changes):
        return folder.write(inventory.read(self.describe(**changes)), self.folder)

    def machine(self, name):
        return contents.Contents(inventory.read(self.file), Cluster(self.folder), name).machine

    def system(self, name):
        return self._systems.setdefault(name, Services(self.root / name))

    def install(self, name, machine=None, only=""):
        """Return what became of its services."""
        system = self.system(name)
        system.done = []
        list(install.install(machine or self.machine(name), system, only))
        return [re.sub(r"ringserve.*@|\.service", "", line) for line in system.done]


def files_in(root):
    found = (path for path in root.rglob("*") if path.is_file() and not path.is_symlink())
    return {path: path.read_bytes() for path in found}
