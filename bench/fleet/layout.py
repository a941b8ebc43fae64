"""Writes a fleet's kit: which machine runs what, and every credential that the machines need.

The kit holds secret keys. Copy it to the same path on every machine.
"""

import argparse
import secrets
from pathlib import Path

import msgspec

from ringserve.log.etcd import folders
from ringserve.proof.plans import ring
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Settings
from ringserve.protocol.plan.schema import Ring

MODEL = "bench"
LAYERS = 96
HOSTS_PER_RING = 6
STAGES_PER_HOST = 2
LOADER_PORT = 7400
FIRST_AGENT_PORT = 7501
FIRST_GATEWAY_PORT = 8000
WEIGHTS = {"v1": 1, "v2": 2, "v3": 3, "v4": 4}
"""The models that a run may load, and their seeds."""


class Layout(msgspec.Struct):
    """The machines of each role, by name or address. A machine may have several roles."""

    control: list[str]
    source: str
    rings: list[str]
    """Each ring's machines, with commas between them. They share its hosts evenly, in order."""
    spares: list[str]
    gateways: list[str]
    clients: list[str]
    gateways_per_machine: int
    layer_mb: float
    keys: dict[str, str]

    @staticmethod
    def read(kit: Path) -> "Layout":
        return msgspec.json.decode((kit / "layout.json").read_bytes(), type=Layout)

    def hosts(self) -> dict[str, str]:
        """The machine of each host."""
        groups = {f"r{n}": each.split(",") for n, each in enumerate(self.rings)}
        groups |= {f"s{n}": [each] for n, each in enumerate(self.spares)}
        return {
            host: machines[index * len(machines) // HOSTS_PER_RING]
            for group, machines in groups.items()
            for index, host in enumerate(_hosts(group))
        }

    def agents(self, machine: str) -> list[str]:
        return [host for host, each in self.hosts().items() if each == machine]

    def gateway_ports(self) -> range:
        return range(FIRST_GATEWAY_PORT, FIRST_GATEWAY_PORT + self.gateways_per_machine)

    def urls(self) -> list[str]:
        return [f"http://{each}:{port}" for each in self.gateways for port in self.gateway_ports()]

    def ring(self, number: int) -> Ring:
        """A ring's standbys are all on one spare machine, which can thus replace the ring's own."""
        hosts = [host for host in _hosts(f"r{number}") for _ in range(STAGES_PER_HOST)]
        standbys = _hosts(f"s{number % len(self.spares)}") if self.spares else []
        return ring(f"r{number}", " ".join(hosts), LAYERS, " ".join(standbys))


def _hosts(group: str) -> list[str]:
    return [f"{group}h{index}" for index in range(HOSTS_PER_RING)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kit", type=Path, help="a new folder")
    add("--control", nargs=3, required=True, help="a loader and a store each; the first leads both")
    add("--source", required=True, help="it has the weights, and runs operate.py")
    add("--rings", nargs="+", required=True, help="for each ring, MACHINE or M1,M2,...")
    add("--spares", nargs="*", default=[], help="six standbys each")
    add("--gateways", nargs="+", required=True)
    add("--clients", nargs="+", required=True)
    add("--gateways-per-machine", type=int, default=1)
    add("--layer-mb", type=float, default=3, help="the size of a layer's weights")
    add("--tenants", type=int, default=3, help="the k-th sends in proportion to 1/k")
    options = vars(parser.parse_args())
    kit = options.pop("kit").resolve()
    keys = {f"t{number}": secrets.token_hex(16) for number in range(options.pop("tenants"))}
    layout = Layout(**options, keys=keys)

    kit.mkdir(mode=0o700, parents=True)
    (kit / "layout.json").write_bytes(msgspec.json.encode(layout))
    (kit / "api-keys.toml").write_text("".join(f'{t} = "{key}"\n' for t, key in keys.items()))
    folders.write(kit / "store", layout.control, in_place=True)
    # This is `ringserve init` without the journal, which needs the store to be running.
    credentials.issue(kit)
    loaders = tuple(f"{machine}:{LOADER_PORT}" for machine in layout.control)
    Settings(secrets.token_hex(8), loaders).write(kit)


if __name__ == "__main__":
    main()
