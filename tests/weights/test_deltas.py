"""A host that has the earlier release fetches only a delta, and any other fetches the whole."""

import asyncio
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import DELTA
from ringserve.backends.pieces import MANIFEST, lacks
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.weights import Share
from ringserve.weights.depot import Depot
from ringserve.weights.fetch import Fetch
from ringserve.weights.messages import Setup
from ringserve.weights.pinning import make_manifest, read_plan
from tests.cli.clients import answered_by
from tests.weights import couriers
from tests.weights.couriers import LAYER, flip, in_a_loop, pinned, some_hosts
from tests.weights.sources import Web, rot

web = couriers.web
ALL = range(4)


def train(base, folder, share=0.01):
    """A copy in which that share of the 16-bit elements have new, random values."""
    shutil.copytree(base, folder)
    random, inventory = np.random.default_rng(0), pinned(folder).inventory
    for piece in (piece for piece in inventory.pieces if piece.tensor.startswith("padding")):
        path = folder / inventory.path(piece)
        elements = np.memmap(path, np.uint16, "r+", piece.offset, (piece.size // 2,))
        changed = random.random(len(elements)) < share
        elements[changed] = random.integers(1 << 16, size=changed.sum())
        elements.flush()
    return write_plan(folder.with_suffix(".toml"), "m", folder, [ring("r", "a", 4)], {}).path


@pytest.fixture
def v8(web):
    manifest = make_manifest(train(web.folder / "v7", web.folder / "v8"), web.folder / "v7")
    return SimpleNamespace(model=f"{web.url}/v8", pin=manifest.pin, folder=web.folder / "v8")


async def cost_of_v8(hosts, web, v8, chain, with_base):
    for name in with_base:
        await hosts.fetch(name, web.model, web.pin, ALL)
    before = web.sent
    aheads = ((name, chain[:at][::-1]) for at, name in enumerate(chain))
    fetches = (hosts.fetch(n, v8.model, v8.pin, ALL, ahead=a, generation=2) for n, a in aheads)
    for folder in await asyncio.gather(*fetches):
        assert not lacks(folder, v8.pin, ALL)
    return (web.sent - before) / (4 * LAYER)


@pytest.mark.parametrize(
    ("with_base", "least", "most"),
    [("abc", 0, 0.03), ("a", 0, 0.03), ("bc", 1, 1.05), ("", 1, 1.03)],
)
@in_a_loop
async def test_a_chain_costs_the_source_one_delta_if_its_first_host_has_the_base(
    tmp_path, web, v8, with_base, least, most
):
    async with some_hosts(tmp_path) as hosts:
        assert least < await cost_of_v8(hosts, web, v8, "abc", with_base) < most
        for name in "abc":
            [delta] = (tmp_path / name).rglob(f"{v8.pin.inventory.digest()}/files/{DELTA}")
            assert bool(delta.stat().st_size) == (name in with_base)


@pytest.mark.parametrize(
    "fault", ["no file", "forbidden", "damaged", "damaged base", "wrong base", "no zstd"]
)
@in_a_loop
async def test_a_delta_that_cannot_be_used_costs_only_time(tmp_path, web, v8, fault):
    inventory = v8.pin.inventory
    first, second, *rest = inventory.deltas
    header = next(piece for piece in inventory.pieces if piece.offset == 0)
    if fault == "no file":
        (v8.folder / DELTA).unlink()
    elif fault == "forbidden":  # As S3 answers for an absent file, with no right to list.
        web.admits, web.refusal = lambda request: DELTA not in request.path, 403
    elif fault == "damaged":
        rot(v8.folder / DELTA)
    elif fault == "wrong base":
        first = replace(first, base=second.base)
    elif fault == "no zstd":
        first = replace(first, size=header.size, digest=header.digest)
    v8.pin = replace(v8.pin, inventory=replace(inventory, deltas=(first, second, *rest)))
    async with some_hosts(tmp_path) as hosts:
        base = await hosts.fetch("a", web.model, web.pin, ALL)
    if fault == "damaged base":
        flip(base, web.pin, "padding.2")
    async with some_hosts(tmp_path) as hosts:
        cost = await cost_of_v8(hosts, web, v8, "a", "")
    assert (1 <= cost < 1.01) if fault in ("no file", "forbidden") else (0.25 < cost < 0.3)


@in_a_loop
async def test_a_delta_that_is_on_its_way_counts_as_progress(tmp_path, web, v8):
    identity = Identity(Cluster(tmp_path / "cluster"), "agent", "a")
    depot = Depot(Setup("", "agent", "a", str(tmp_path / "depot"), None, 0))
    fetch = Fetch(1, Share(2, v8.model, v8.pin, frozenset(ALL)), identity, depot)
    fetch.coming[v8.pin.inventory.deltas[0].digest].written = 100
    assert fetch.report.done_bytes == 100


def test_unrelated_weights_get_no_delta_and_a_folder_takes_its_manifest_s(web):
    base = web.folder / "v7"
    assert not make_manifest(train(base, web.folder / "other", 1), base).inventory.deltas
    manifest = make_manifest(plan := train(base, web.folder / "v8"), base)
    (web.folder / "v8" / MANIFEST).write_text(manifest.encode())
    assert read_plan(plan)[1].inventory.deltas == manifest.inventory.deltas != ()
    assert manifest.inventory.digest() == pinned(web.folder / "v8").inventory.digest()


def test_a_cluster_reloads_from_a_delta(cluster):
    www, rings = cluster.root / "www", [ring("r", "h1 h2", 4, standby="h3")]
    cluster.run("stand-in", www / "v7", "--layers", 4, "--seed", 7, "--layer-mb", 2)
    cluster.up(cluster.plan(*rings, model=www / "v7"))
    made = cluster.run("plan", "manifest", train(www / "v7", www / "v8"), "--base", www / "v7")
    (www / "v8" / MANIFEST).write_text(made.stdout)
    with Web(www) as web:
        cluster.load(cluster.plan(*rings, model=f"{web.url}/v8"))
        assert answered_by(cluster) == 2
        assert web.sent - len(made.stdout) < 0.05 * 8e6
