"""A fetch gets round what it can, and goes on once the rest is mended."""

import asyncio
import base64
import shutil
import socket
import subprocess
import threading
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from ringserve.backends.folder import CONFIG, INDEX, WEIGHTS
from ringserve.backends.pieces import MANIFEST, lacks
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import write_model
from ringserve.loader.shell import LoaderNode
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from ringserve.protocol.weights import Route, Share, Shares
from ringserve.weights.arrival import Arrival
from ringserve.weights.choices import Choices, Search, Stored, Supplier, to_prune
from ringserve.weights.depot import Depot, Place
from ringserve.weights.messages import Setup
from ringserve.weights.pinning import make_manifest
from tests.backends.models import tiny_model
from tests.faults.holders import keep_most_copies_off
from tests.faults.scenario import BRISK, in_background
from tests.weights import couriers
from tests.weights.couriers import LAYER, in_a_loop, pinned, some_hosts
from tests.weights.releases import publish
from tests.weights.sources import Web, by_content

web = couriers.web
EAST = ring("east", "h1 h2", 12)


@in_a_loop
async def test_hosts_ahead_with_no_access_hold_nobody_up(tmp_path, web):
    """Their requests hang, and in the end fail. The host behind must not wait to hear of that."""
    pin, layers, over = web.pin, range(4), threading.Event()
    with Web(web.folder) as firewall:
        firewall.admits = lambda request: over.wait(15)
        blocked = {"private_url": f"{firewall.url}/v7", "limit_s": 10}
        async with some_hosts(tmp_path) as hosts:
            hosts.tell("a", web.model, pin, layers, **blocked)
            hosts.tell("b", web.model, pin, layers, **blocked, ahead="a")
            hosts.tell("c", web.model, pin, layers, limit_s=10, ahead="ba")
            stock = hosts.couriers["c"].stock
            while stock.orders:
                assert not stock.status[0].error
                await asyncio.sleep(0.02)
        over.set()
    assert not lacks(tmp_path / stock.folder(web.model, pin, layers), pin, layers)


@pytest.mark.parametrize("fault", ["dropped", "refused"])
@in_a_loop
async def test_hosts_ahead_with_no_access_are_not_awaited_for_each_piece(tmp_path, web, fault):
    write_model(web.folder / "v7", 200, 7)
    pin, layers = pinned(web.folder / "v7"), range(200)
    with socket.socket() as firewall:
        firewall.bind(("127.0.0.1", 0))
        if fault == "dropped":
            firewall.listen()
        blocked = f"http://127.0.0.1:{firewall.getsockname()[1]}/v7"
        async with some_hosts(tmp_path) as hosts:
            hosts.tell("a", web.model, pin, layers, private_url=blocked, limit_s=10)
            hosts.tell("b", web.model, pin, layers, private_url=blocked, limit_s=10, ahead="a")
            hosts.tell("c", web.model, pin, layers, limit_s=10, ahead="ba")
            stock, errors = hosts.couriers["c"].stock, set()
            while stock.orders:
                errors |= {stock.status[0].error} - {""}
                assert len(errors) <= (10 if fault == "refused" else 0), "it waits for each piece"
                await asyncio.sleep(0.02)
    assert not lacks(tmp_path / stock.folder(web.model, pin, layers), pin, layers)


def test_a_host_that_lives_off_those_behind_it_is_not_waited_for(tmp_path):
    write_model(tmp_path, 1, 7)
    pin = pinned(tmp_path)
    piece = pin.inventory.pieces[0]
    routes = {piece.audience: Route(1, ("a",), ("c",))}
    choices = Choices(Share(1, "s3://bucket/v7", pin, frozenset([0]), routes))
    choices.worked(0)
    choices.round_failed(Search(piece), 1)
    choices.worked(20)
    choices.fed(piece, Supplier("host", "c"), 20)
    assert choices.idle_s(20) == 20
    choices.fed(piece, Supplier("host", "a"), 19)
    assert choices.idle_s(20) == 1


@pytest.mark.parametrize("name", [CONFIG, WEIGHTS, INDEX])
@in_a_loop
async def test_a_folder_with_more_than_the_pinned_bytes_is_mended(tmp_path, web, name):
    model = tiny_model(web.folder / "tiny")
    pin, folder = pinned(model), shutil.copytree(model, tmp_path / "a" / "tiny")
    async with some_hosts(tmp_path) as hosts:
        for generation in 1, 2:  # The operator's folder, and then the node's own copy.
            with (folder / name).open("a") as file:
                file.write("\n")
            assert lacks(folder, pin, range(3))
            folder = await hosts.fetch("a", f"{web.url}/tiny", pin, range(3), generation=generation)
            backend_for(model).verify(folder, pin, range(3))
    assert web.sent == 0


@in_a_loop
async def test_a_corrected_password_is_read(tmp_path, web):
    (tmp_path / "netrc").write_text("machine 127.0.0.1 login me password old")
    web.admits = lambda asked: base64.b64encode(b"me:new").decode() in str(asked.headers)
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", web.model, web.pin, [1])
        assert "401" in await hosts.error("a")
        (tmp_path / "netrc").write_text("machine 127.0.0.1 login me password new")
        assert not lacks(await hosts.whole("a"), web.pin, [1])


@in_a_loop
async def test_zeros_that_are_stored_as_holes_are_not_fetched_again(tmp_path, web):
    with (web.folder / "v7" / WEIGHTS).open("r+b") as file:
        file.seek(-3 * LAYER // 2, 2)
        file.write(bytes(3 * LAYER // 2))
    pin = pinned(web.folder / "v7")
    async with some_hosts(tmp_path) as hosts:
        weights = await hosts.fetch("a", web.model, pin, range(4)) / WEIGHTS
        dense, web.sent = weights.rename(tmp_path / "dense"), 0
        await asyncio.to_thread(subprocess.check_call, ["cp", "--sparse=always", dense, weights])
        await hosts.fetch("a", web.model, pin, range(4), generation=2)
    assert web.sent == 0


@in_a_loop
async def test_a_fetch_stops_once_others_have_taken_its_room(tmp_path, web, monkeypatch):
    disk, inventory = SimpleNamespace(total=100 * LAYER, free=10 * LAYER), web.pin.inventory
    monkeypatch.setattr(shutil, "disk_usage", lambda path: disk)
    depot, piece = (
        Depot(Setup("", "agent", "a", str(tmp_path / "d"), None, 0)),
        inventory.pieces[-1],
    )
    depot.prepare(inventory, inventory.pieces)
    arrival = Arrival(Place(depot.folder(inventory) / WEIGHTS, piece), depot.make_room)
    disk.free = 5.5 * LAYER
    with pytest.raises(OSError, match="too full"):
        await arrival.add(lambda: bytes(LAYER))


def test_an_unfinished_fetch_goes_last_and_only_for_room():
    stored = [Stored("failed", 10, 0), Stored("old", 10, 1)]
    assert to_prune(stored, (), 0, 10, {"failed"}) == ["old"]
    assert to_prune(stored, (), 0, 11, {"failed"}) == ["old", "failed"]


@in_a_loop
async def test_a_leader_that_offers_an_older_generation_fails_no_fetch(tmp_path, web):
    """A loader's own door, before a real helper. It learns what to offer only from a new link."""
    write_model(tmp_path / "h" / "old", 4, 1)
    shutil.copytree(web.folder / "v7", tmp_path / "h" / "new")
    url, old = f"{web.url}/new", pinned(tmp_path / "h" / "old")
    sharing = SimpleNamespace(own=Shares((Share(1, "old", old),)))
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("h", "old", old, None)
        leadership = SimpleNamespace(core=SimpleNamespace(sharing=sharing))
        shell = SimpleNamespace(_leadership=leadership, _courier=hosts.couriers["h"])
        identity, door = Identity(Cluster(tmp_path / "cluster"), "agent", "h"), bind("127.0.0.1:0")
        hosts.addresses["h"] = advertised(door, None)
        links = serve(identity, door, None, take_weights=partial(LoaderNode._supply, shell))
        hosts.running.append(hosts.tasks.create_task(links))
        hosts.tell("a", url, web.pin, range(4), holders="h", generation=2)
        await hosts.error("a")
        sharing.own = Shares((*sharing.own.shares, Share(2, url, web.pin, signers=SIGNER.signers)))
        assert not lacks(await hosts.whole("a"), web.pin, range(4))


def apart(cluster, tmp_path, *options):
    """A serving cluster whose hosts see none of the loader's folders."""
    cluster.up(cluster.plan(EAST, stand_in=BRISK), "--spare-hosts", "h5")
    for node in cluster.role("agent"):
        (tmp_path / node.name).mkdir()
        node.argv += ["--model-root", str(tmp_path / node.name), *options]
        cluster.restart(node)
    wait_for(lambda: cluster.all_joined() and not cluster.problems(), "the hosts to serve again")


def test_a_load_waits_for_the_host_with_the_folder_which_may_also_come_late(cluster, tmp_path):
    apart(cluster, tmp_path)
    write_model(tmp_path / "v2", 12, 2)
    plan = cluster.plan(EAST, model=tmp_path / "v2", stand_in=BRISK)
    (manifest := tmp_path / "v2.json").write_text(make_manifest(plan.path).encode())
    archived = shutil.copytree(plan.model, tmp_path / "archived")
    keep_most_copies_off(cluster, "h1", "h2")
    cluster.kill("h1")
    cluster.kill("h2")  # So that the folder is gone before anything is fetched.
    loading = in_background(cluster.load, replace(plan, model=archived), "--manifest", manifest)
    wait_for(lambda: loading.done() or len(cluster.json("history")["loads"]) == 2, "the save")
    shutil.rmtree(plan.model)
    cluster.restart("h2")
    wait_for(lambda: loading.done() or "unless h1 does" in cluster.logs(10**6), "h2 to wait")
    shutil.copytree(archived, tmp_path / "h5" / "v2")
    wait_for(
        lambda: (
            loading.done()
            or any(
                not lacks(each, pinned(archived), [11]) for each in tmp_path.glob("h2/*/*/*/files")
            )
        ),
        "h5 to offer the folder",
    )
    cluster.restart("h1")
    assert loading.result().generation == 2


def test_what_a_failed_load_fetched_is_kept_with_no_budget(cluster, tmp_path):
    apart(cluster, tmp_path, "--old-weights-gb", "0")
    write_model(model := tmp_path / "v2", 12, 2, layer_mb=LAYER / 1e6)
    made = make_manifest(cluster.plan(EAST, model=model, stand_in=BRISK).path)
    (model / MANIFEST).write_text(made.encode())
    last = max(made.pin.inventory.needed(range(6, 12)), key=lambda piece: piece.digest)
    with Web(tmp_path) as web:
        plan = replace(cluster.plan(EAST, model=f"{web.url}/v2", stand_in=BRISK), model=model)
        web.etag = by_content
        withheld, web.refusal = f"bytes={last.offset}-{last.offset + last.size - 1}", 404
        web.admits = lambda asked: asked.headers["Range"] != withheld
        assert "h2 cannot fetch" in cluster.load(plan, check=False).error
        wait_for(lambda: not cluster.problems(), "the failed load to end")
        web.admits = lambda asked: True
        assert cluster.load(plan).generation == 3
        assert web.sent < 15 * LAYER


def test_a_loader_that_alone_has_the_weights_may_die_once_it_has_saved(cluster, tmp_path):
    apart(cluster, tmp_path)
    for generation in 2, 3, 4:
        write_model(model := tmp_path / f"v{generation}", 12, generation, layer_mb=LAYER / 1e6)
        plan = cluster.plan(EAST, model=model, stand_in=BRISK)
        cluster.pause("h2")  # So that it cannot have fetched by then.
        assert cluster.load(plan, "--no-wait").generation == generation
        cluster.kill("loader")
        cluster.resume("h2")
        cluster.restart("loader")
        assert cluster.load(plan).generation == generation


def test_a_standby_that_cannot_store_the_model_fails_no_reload(cluster, tmp_path):
    east = ring("east", "h1 h2", 12, standby="h7")
    cluster.up(cluster.plan(east, stand_in=BRISK))
    shutil.rmtree(depot := cluster.node("h7").state_dir / "weights", ignore_errors=True)
    depot.write_text("not a folder")
    write_model(model := tmp_path / "v2", 12, 2)
    publish(model, 12, stand_in=BRISK)
    with Web(tmp_path) as web:
        plan = replace(cluster.plan(east, model=f"{web.url}/v2", stand_in=BRISK), model=model)
        assert cluster.load(plan).generation == 2
        wait_for(lambda: "standby_unfit" in cluster.problems(), "the standby to be named")
