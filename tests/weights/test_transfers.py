"""Weights travel between real helper processes."""

import asyncio
import os
import shutil
import socket
from contextlib import ExitStack, closing
from itertools import count
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.msgpack import Decoder

from ringserve.backends.pieces import lacks
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import write_model
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.weights import Chunk, Share, Shares, Supply, Want
from ringserve.weights.arrival import Arrival
from ringserve.weights.choices import PATIENT_STEPS, Miss, Supplier
from ringserve.weights.depot import Depot, Place
from ringserve.weights.fetch import Fetch
from ringserve.weights.messages import Setup
from ringserve.weights.peers import Peers
from ringserve.weights.pipe import Pipe, invitation
from ringserve.weights.window import WINDOW_BYTES, DownloadWindow, mark_as_bulk
from tests.backends.models import QWEN3_MOE_FP8, tiny_model
from tests.weights import couriers
from tests.weights.couriers import LAYER, flip, in_a_loop, pinned, some_hosts
from tests.weights.sources import Web

web = couriers.web


@in_a_loop
async def test_a_chain_costs_the_source_one_copy_of_its_layers(tmp_path, web):
    async with some_hosts(tmp_path) as hosts:
        chain = zip("abc", ["", "a", "ba"], strict=True)
        fetches = (hosts.fetch(n, web.model, web.pin, [1, 2], ahead=a) for n, a in chain)
        for folder in await asyncio.gather(*fetches):
            backend_for(web.folder / "v7").verify(folder, web.pin, range(1, 3))
            assert lacks(folder, web.pin, [0]) and lacks(folder, web.pin, [3])
    assert 2 * LAYER < web.sent < 2.1 * LAYER


@in_a_loop
async def test_a_download_that_is_broken_off_goes_on_where_it_was(tmp_path, web):
    web.breaks_after, web.etag = LAYER // 4, lambda _: next(etags)  # So the library cannot resume.
    etags = count()
    async with some_hosts(tmp_path) as hosts, asyncio.timeout(60):
        assert not lacks(await hosts.fetch("a", web.model, web.pin, [1]), web.pin, [1])


@in_a_loop
async def test_a_host_reads_the_bare_url_once_the_plan_s_credentials_are_refused(tmp_path, web):
    web.admits = lambda request: "Authorization" not in request.headers
    expired = web.model.replace("//", "//user:expired@")
    async with some_hosts(tmp_path) as hosts, asyncio.timeout(60):
        folder = await hosts.fetch("a", web.model, web.pin, [1], private_url=expired)
        assert not lacks(folder, web.pin, [1])


@in_a_loop
async def test_a_404_for_the_bare_url_does_not_hide_the_refusal(web):
    def admits(request):
        web.refusal = 403 if "Authorization" in request.headers else 404

    web.admits, expired = admits, web.model.replace("//", "//user:expired@")
    async with asyncio.timeout(60):
        fetch = Fetch(
            1,
            Share(1, web.model, web.pin, frozenset([1]), private_url=expired),
            Mock(),
            MagicMock(),
        )
        arrival = next(iter(fetch._arrivals.values()))
        miss, cause = await fetch._ask(Supplier("url", web.model), arrival)
    assert miss is Miss.SILENT and "403" in cause


@in_a_loop
async def test_no_transfer_through_a_slow_standby_is_waited_out(tmp_path, web):
    write_model(tmp_path / "www" / "large", 2, 7, layer_mb=20)  # A layer trickles for 5 minutes.
    model, pin = f"{web.url}/large", pinned(web.folder / "large")
    with Web(web.folder) as slow:
        slow.trickles = True
        far = {"private_url": f"{slow.url}/large"}
        async with some_hosts(tmp_path) as hosts, asyncio.timeout(60):
            hosts.tell("s", model, pin, [1], **far)
            hosts.tell("a", model, pin, [1], ahead="s")
            stock = hosts.couriers["a"].stock
            while stock.status[0].total_bytes - stock.status[0].done_bytes >= 20e6:
                await asyncio.sleep(0.02)
            hosts.tell("a", model, pin, [1], slow_standbys=1)
            hosts.tell("s", model, pin, [1], ahead="a", slow_standbys=1, **far)
            for name in "as":
                assert not lacks(await hosts.whole(name), pin, [1])
    assert web.sent < 21e6


@pytest.mark.slow
@in_a_loop
async def test_a_host_whose_source_hangs_asks_its_peers_again_before_that_source(tmp_path, web):
    asked = []
    with Web(web.folder) as hung:
        hung.allowance = 0
        hung.admits = lambda request: not asked.append((request.path, request.headers["Range"]))
        async with some_hosts(tmp_path) as hosts:
            hosts.tell("b", web.model, web.pin, None)
            hosts.tell("a", web.model, web.pin, [1], behind="b", private_url=f"{hung.url}/v7")
            await hosts.fetch("b", web.model, web.pin, [1], ahead="a", limit_s=10)
            assert not lacks(await hosts.whole("a"), web.pin, [1])
    assert asked and len(asked) == len(set(asked))


@in_a_loop
async def test_a_supplier_says_whether_it_had_a_piece_whole_when_it_was_asked(tmp_path, web):
    web.trickles = True
    piece = max(web.pin.inventory.needed([1]), key=lambda each: each.size)
    grant = SIGNER.grant("agent", "b", web.pin.inventory.digest(), frozenset([1]))

    async def first_chunk():
        with closing(Peers(Identity(Cluster(tmp_path / "cluster"), "agent", "b"))) as peers:
            peers.addresses = hosts.addresses
            async with peers.link(Supplier("host", "a")) as (link, _):
                link.send(Want(1, piece.digest, True, 60, grant))
                while not isinstance(said := await link.receive(Decoder(Supply)), Chunk):
                    pass
                return said

    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", web.model, web.pin, [1])
        assert not (await first_chunk()).was_whole
        web.trickles = False
        await hosts.whole("a")
        assert (await first_chunk()).was_whole


@in_a_loop
async def test_only_what_a_host_lacks_is_sent(tmp_path, web):
    own = shutil.copytree(web.folder / "v7", tmp_path / "a" / "v7")
    async with some_hosts(tmp_path) as hosts:
        copy = await hosts.fetch("a", web.model, web.pin, range(4))
        assert copy != own and not lacks(copy, web.pin, range(4)) and web.sent == 0
        shutil.rmtree(own.parent / "ringserve-weights")
        flip(own, web.pin, "padding.0")
        damaged = (own / "model.safetensors").read_bytes()
        mended = await hosts.fetch("a", web.model, web.pin, range(4), generation=2)
        assert not lacks(mended, web.pin, range(4)) and web.sent == LAYER
        assert (own / "model.safetensors").read_bytes() == damaged
        shutil.rmtree(own)
        flip(web.folder / "v7", web.pin, "padding.3")
        tuned = pinned(web.folder / "v7")
        newer = await hosts.fetch("a", web.model, tuned, range(4), generation=3)
        assert not lacks(newer, tuned, range(4)) and web.sent == 2 * LAYER
        assert not lacks(mended, web.pin, range(4))


@in_a_loop
async def test_a_node_that_restarts_fetches_only_the_rest(tmp_path, web):
    web.allow(2.5 * LAYER)
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", web.model, web.pin, range(4))
        while hosts.couriers["a"].stock.status[0].done_bytes != max(web.sent, 2 * LAYER):
            await asyncio.sleep(0.02)
    with Web(web.folder) as again:
        async with some_hosts(tmp_path) as hosts:
            folder = await hosts.fetch("a", f"{again.url}/v7", web.pin, range(4))
    assert not lacks(folder, web.pin, range(4)) and again.sent < 2.1 * LAYER


@in_a_loop
async def test_the_only_holder_still_supplies_once_the_loader_has_lost_it(tmp_path, web):
    url, listed = f"{web.url}/elsewhere", tmp_path / "h" / "elsewhere"
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("h", url, web.pin, None)
        hosts.tell("a", url, web.pin, [1], holders="h")
        await hosts.error("a")
        hosts.addresses = {}
        hosts.tell("a", url, web.pin, [1])
        shutil.copytree(web.folder / "v7", listed)
        assert not lacks(await hosts.fetch("a", url, web.pin, [1]), web.pin, [1])


@in_a_loop
async def test_a_chain_hears_of_its_first_hosts_failure_only_once_that_has_lasted(tmp_path, web):
    url = f"{web.url}/elsewhere"
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", url, web.pin, [1])
        # So deep in the chain, it waits for `a` however slowly that starts.
        hosts.tell("b", url, web.pin, [1], ahead="a", depth=PATIENT_STEPS)
        assert "which is to pass it on" in await hosts.error("b")
        assert hosts.couriers["a"].stock.status[0].final


@in_a_loop
async def test_a_damaged_peer_is_worked_round(tmp_path, web):
    async with some_hosts(tmp_path) as hosts:
        # An order that stays open keeps the helper alive, and so sure of what it has written.
        web.allow(2.5 * LAYER)
        hosts.tell("a", web.model, web.pin, range(3))
        while hosts.couriers["a"].stock.status[0].done_bytes != max(web.sent, 2 * LAYER):
            await asyncio.sleep(0.02)
        [files] = (tmp_path / "a").rglob("files")
        layer = next(layer for layer in range(3) if not lacks(files, web.pin, [layer]))
        flip(files, web.pin, f"layers.{layer}")
        folder = await hosts.fetch("b", web.model, web.pin, [layer], ahead="a")
        assert not lacks(folder, web.pin, [layer])


@pytest.mark.parametrize(
    ("harm", "complaint"),
    [
        (lambda model, pin: flip(model, pin, "padding.3"), "other bytes than the pinned ones"),
        (lambda model, pin: os.truncate(model / "model.safetensors", 3_500_000), "cut short"),
        (lambda model, pin: os.truncate(model / "model.safetensors", 2_500_000), "cut short"),
    ],
)
@in_a_loop
async def test_a_bad_source_is_named_and_its_bytes_reach_nobody(tmp_path, web, harm, complaint):
    harm(web.folder / "v7", web.pin)
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", web.model, web.pin, [3])
        behind = asyncio.create_task(hosts.fetch("b", web.model, web.pin, [3], ahead="a"))
        failing = asyncio.create_task(hosts.error("a"))
        await asyncio.wait([behind, failing], return_when="FIRST_COMPLETED")
        assert failing.done() and complaint in failing.result()
        assert "tensor padding.3 of model.safetensors" in failing.result()
        write_model(web.folder / "v7", 4, 7, layer_mb=LAYER / 1e6)
        while hosts.couriers["b"].stock.orders:
            await asyncio.sleep(0.02)
        assert not lacks(await hosts.fetch("b", web.model, web.pin, [3]), web.pin, [3])


@pytest.mark.parametrize(
    ("knows_parts", "kind"),
    [(True, {}), (True, QWEN3_MOE_FP8), (False, {})],
    ids=["llama", "experts", "plug-in"],
)
@in_a_loop
async def test_a_real_models_shares_suffice_for_its_back_end(tmp_path, web, knows_parts, kind):
    tiny_model(model := web.folder / "tiny", shards=2, **kind)
    pin, backend = pinned(model, knows_parts=knows_parts), backend_for(model)
    url, last = f"{web.url}/tiny", range(pin.layers - 1, pin.layers)
    shutil.copytree(model, tmp_path / "h" / "tiny")
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("h", url, pin, None)
        shares = {"a": range(1), "b": last, "g": ()}.items()
        first, end, gateway = await asyncio.gather(
            *(hosts.fetch(name, url, pin, layers, holders="h") for name, layers in shares)
        )
    assert web.sent == 0
    for folder, layers in (first, range(1)), (end, last):
        assert backend.layout(folder, pin, layers) == backend.layout(model, pin, layers)
        assert dict(backend.read_weights(folder, pin, layers))
    assert lacks(first, pin, last) == knows_parts
    assert len(backend.tokenizer(gateway, pin).chat([("user", "Hello")]))
    assert not list(gateway.glob("*.safetensors"))


def test_a_plug_ins_folder_may_have_a_loop_and_a_name_that_is_not_text(tmp_path):
    write_model(tmp_path, 1, 7)
    (tmp_path / "more").mkdir()
    (tmp_path / "more/words").touch()
    (tmp_path / "more/up").symlink_to("..")
    (tmp_path / os.fsdecode(b"caf\xe9")).touch()
    files = dict(pinned(tmp_path, knows_parts=False).inventory.files)
    assert list(files) == ["config.json", "model.safetensors", "more/words"]


def test_a_download_shares_a_small_window_and_a_peers_link_keeps_its_own():
    def window(sock):
        return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)

    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        download, peer = (stack.enter_context(socket.socket()) for _ in range(2))
        for sock in download, peer:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            sock.connect(server.getsockname())
        mark_as_bulk(peer)
        before, downloads = window(peer), DownloadWindow()
        downloads.transfers = 4
        downloads.received(0)
        assert (window(download), window(peer)) == (WINDOW_BYTES // 4, before)


def depot_with(root, *pins, budget=0):
    depot = Depot(Setup("", "agent", "a", str(root), None, budget))
    depot.assign(Shares(keep=frozenset(pin.inventory.digest() for pin in pins)))
    return depot


def test_pruning_spares_what_is_needed_and_what_it_did_not_make(tmp_path):
    root, pins = tmp_path / "depot", []
    for seed in range(3):
        write_model(own := root / (str(seed) * 32), 1, seed)
        pins.append(pinned(own))
        depot_with(root, *pins).prepare(pins[-1].inventory, pins[-1].inventory.pieces)
    everything = set(os.listdir(root))
    depot_with(root).prune()
    depot_with(root, pins[2], budget=10**9).prune()
    assert set(os.listdir(root)) == everything
    depot_with(root, pins[0], pins[2]).prune()
    assert everything - set(os.listdir(root)) == {pins[1].inventory.digest()}


def test_a_fetch_leaves_room_on_the_disk(tmp_path, monkeypatch):
    write_model(tmp_path / "v7", 1, 7, layer_mb=1)
    pin = pinned(tmp_path / "v7")
    disk = SimpleNamespace(total=100 * LAYER, free=5.5 * LAYER)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: disk)
    with pytest.raises(OSError, match=r"too full: it needs 1\.0 MB, and 0\.5 MB must be freed"):
        depot_with(tmp_path / "depot", pin).prepare(pin.inventory, pin.inventory.pieces)


@in_a_loop
async def test_a_supplier_writes_only_within_its_piece(tmp_path):
    write_model(tmp_path, 2, 7)
    pin = pinned(tmp_path)
    [piece] = (each for each in pin.inventory.pieces if each.tensor == "layers.0")
    arrival = Arrival(Place(tmp_path / "model.safetensors", piece), lambda size: None)
    await arrival.add(lambda: bytes(2 * piece.size))
    assert not lacks(tmp_path, pin, [1])


@pytest.mark.parametrize("harm", [lambda sealed: sealed, lambda sealed: bytes(len(sealed))])
def test_chunks_are_unreadable_and_cannot_be_repeated_or_forged(tmp_path, harm):
    (tmp_path / "file").write_bytes(b"some secret weights")
    key, (near, far) = invitation().key, socket.socketpair()
    with near, far:
        Pipe(near, key).send(tmp_path / "file", 5, 14)
        sealed = far.recv(100, socket.MSG_PEEK)
        receiver = Pipe(far, key)
        assert b"secret" not in sealed and receiver.receive(14) == b"secret weights"
        near.sendall(harm(sealed))
        with pytest.raises(LinkError, match="changed on its way"):
            receiver.receive(14)
