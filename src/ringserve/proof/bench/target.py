"""The cluster under test: one that the benchmark starts and throws away, or one that runs."""

import json
import secrets
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from ringserve.proof.bench import control_plane, hosts
from ringserve.proof.bench.shape import MODEL_NAME, Shape
from ringserve.proof.bench.verify import Weights
from ringserve.proof.bench.weights import Delivery, Shipment
from ringserve.proof.local import LocalCluster
from ringserve.proof.machines import Network
from ringserve.proof.plans import PlanFile
from ringserve.system.errors import RingserveError

START_LIMIT_S = 600


@dataclass(frozen=True)
class Setup:
    """A cluster that is started for the run."""

    shape: Shape
    links: hosts.Links | None
    """`None` puts every node on loopback."""
    gateways: int
    tenants: int
    encrypt_rows: bool
    spare_hosts: tuple[str, ...]
    """Hosts that get agents, though the plan does not name them."""
    shipment: Shipment | None = None
    replicated: bool = False
    """Run three loaders on the replicated store."""


@dataclass
class Target:
    cluster: LocalCluster
    """Runs commands against the cluster. It lists nodes only if they are on this machine."""
    urls: tuple[str, ...]
    model: str
    keys: tuple[str, ...]
    weights: Weights
    reload_plan: PlanFile | Path | None = None
    start_s: float | None = None
    delivery: Delivery | None = None

    def serving(self) -> int:
        loads = self.cluster.json("status")["loads"]
        return max(int(load["generation"]) for load in loads if load["state"] == "serving")


def served_model(url: str, keys: Sequence[str]) -> str:
    headers = {"Authorization": f"Bearer {keys[0]}"} if keys else {}
    request = urllib.request.Request(f"{url.rstrip('/')}/v1/models", headers=headers)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # As the streams go.
    try:
        with direct.open(request, timeout=10) as response:
            return str(json.load(response)["data"][0]["id"])
    except (OSError, ValueError, LookupError) as error:
        raise RingserveError(f"{url} names no model that it serves: {error}") from error


@contextmanager
def throwaway(cluster: LocalCluster, setup: Setup, seed: int) -> Iterator[Target]:
    """Start the cluster, and have other weights and a plan ready for a reload."""
    shape = setup.shape
    models = [shape.model or cluster.model(seed + number, shape.layers) for number in range(2)]
    first, second = (
        cluster.plan(*shape.rings, model=model, name=MODEL_NAME, **shape.tables) for model in models
    )
    keys = {f"t{n}": secrets.token_hex(16) for n in range(setup.tenants) if setup.tenants > 1}
    options = ["--api-keys", cluster.write_api_keys(keys)] if keys else []
    names = [*first.hosts, *setup.spare_hosts]
    with ExitStack() as stack:
        began = time.monotonic()
        if links := setup.links:
            network = stack.enter_context(closing(Network()))
            if setup.replicated:
                control_plane.deploy(cluster, network)
            cluster.deploy(network, names, setup.gateways, options)
            hosts.shape(network, names, links.speeds)
            for host in names if links.delay_s else ():
                network.delay(host, links.delay_s)
            cluster.load(first, within_s=START_LIMIT_S)
        else:
            options += ["--encrypt-rows"] if setup.encrypt_rows else []
            options += ["--replicated"] if setup.replicated else []
            options += ["--spare-hosts", ",".join(setup.spare_hosts)]
            cluster.up(first, "--gateways", setup.gateways, *options, within_s=START_LIMIT_S)
        urls = tuple(cluster.gateways)
        start_s = time.monotonic() - began
        target = Target(cluster, urls, MODEL_NAME, (*keys.values(),), {}, second, start_s)
        target.weights = {target.serving(): models[0], None: models[1]}
        if setup.shipment:
            target.delivery = Delivery(cluster, shape, setup.shipment, seed + 1)
        yield target
