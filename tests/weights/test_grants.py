"""A peer gives a node only the weights that the loader has assigned to it."""

import asyncio

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.weights import Grant
from tests.weights.couriers import in_a_loop, some_hosts, web  # noqa: F401

OWN, WANTED = frozenset([0]), frozenset([1, 2])


@pytest.mark.parametrize("shown", ["none", "its own", "edited", "a peer's", "another model's"])
@in_a_loop
async def test_a_stolen_credential_fetches_no_layer_of_another_host(web, tmp_path, shown):  # noqa: F811
    digest, hidden = web.pin.inventory.digest(), f"{web.url}/hidden"
    grant = {
        "none": Grant(),
        "its own": (own := SIGNER.grant("agent", "t", digest, OWN)),
        "edited": replace(own, layers=WANTED),
        "a peer's": SIGNER.grant("agent", "a", digest, WANTED),
        "another model's": SIGNER.grant("agent", "t", "another", WANTED),
    }[shown]
    async with some_hosts(tmp_path) as hosts:
        await hosts.fetch("a", web.model, web.pin, range(4))
        hosts.tell("t", hidden, web.pin, WANTED, ahead="a", grant=grant)
        stock = hosts.couriers["t"].stock
        while stock.orders and not stock.status[0].error:
            await asyncio.sleep(0.02)
        assert stock.orders
        hosts.tell("t", hidden, web.pin, WANTED, ahead="a")
        await hosts.whole("t")


@in_a_loop
async def test_a_node_with_no_password_waits_for_the_hosts_even_under_a_new_loader(web, tmp_path):  # noqa: F811
    asked = []
    web.admits = lambda request: asked.append(request.path) or "token" in request.path
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("g", web.model, web.pin, WANTED, hosts_only=True)
        await hosts.error("g")
        hosts.tell("g", web.model, web.pin, WANTED)
        await hosts.fetch("a", web.model, web.pin, range(4), private_url=f"{web.model}?token=t")
        hosts.tell("g", web.model, web.pin, WANTED, ahead="a")
        await hosts.whole("g")
    assert all("token" in path for path in asked)
