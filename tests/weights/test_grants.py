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
        with pytest.raises(AssertionError, match="cannot get"):
            await whole_or_error(hosts.couriers["t"].stock)
        hosts.tell("t", hidden, web.pin, WANTED, ahead="a")
        await hosts.whole("t")


async def whole_or_error(stock):
    while stock.orders:
        assert not stock.status[0].error, stock.status[0].error
        await asyncio.sleep(0.02)
