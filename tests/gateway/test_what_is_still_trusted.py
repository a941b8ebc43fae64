"""Known issues: what a stolen credential or a half-saved keys file can still do."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.gateway.tenants import ApiKeys
from ringserve.loader.keys import KeyService
from ringserve.proof.local import HANG_S
from ringserve.protocol.control import Bind, Bound, Fetching, SendKeys
from ringserve.protocol.marks import Mark
from ringserve.protocol.operator import Save
from ringserve.system.files import SETTLED_LOOKS
from ringserve.usage.key_keeper import KeyKeeper
from ringserve.usage.key_log import KeyLog
from tests.loader.world import PIN, World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a gateway's key log is not signed by the loader")
def test_a_gateway_cannot_plant_a_key_after_a_recovery(tmp_path):
    async def main():
        def send(message):
            if isinstance(message, SendKeys):
                keeper.send_page(reply, message)
            elif isinstance(message, Bound) and message.question == 1:
                answers.put_nowait(message.generation)

        def reply(page):
            service.take_page(thief, page)
            if not page.keys:
                service.ask(thief, Bind(1, never_bound.request, bytes(16), 9))

        service, keeper, answers = KeyService(tmp_path, core), KeyKeeper(log), asyncio.Queue()
        thief = Mock(send=send, **{"peer.name": "thief"})
        jobs = asyncio.gather(service.run(), keeper.run(Mock()), return_exceptions=True)
        service.linked(thief)
        generation = await asyncio.wait_for(answers.get(), HANG_S)
        jobs.cancel()
        await asyncio.gather(jobs, return_exceptions=True)
        return generation

    at = 1.8e9
    core = Mock(unix_time=lambda _: at, signed_mark=lambda: Mark(1, 1, 1))
    core.state = Mock(terms=[Mock(term=8)], gateways={"thief"}, agents={}, sources={})
    core.state.recoveries = (Mock(at=at, gateways=("thief",), dropped_gateways=()),)
    (tmp_path / "thief").mkdir()
    (log := KeyLog(tmp_path / "thief")).begin(7)
    log.add(never_bound := Bound(0, bytes(16), 5, b"k" * 16, at - 1, 77, 5))
    assert asyncio.run(main()) != never_bound.generation


@known("each node fetches its own layers with the plan's credentials")
def test_a_host_is_not_told_the_password_in_a_plan_s_url():
    world = World("h1 h2")
    pin = replace(PIN, inventory=Inventory((("f", 1),), ((0,),), (Piece(0, 0, 1, "d", 0),)))
    rings = {"east": "h1", "west": "h2"}
    world.ask(Save(1, plan("a", rings), pin, private_url="https://me:zebra@127.0.0.1/a"))
    for node in world.core.fleet.joined():
        node.fetching = {1: Fetching(1, 0, 1, has_folder=True)}
    assert "zebra" not in repr([told for _, told in world.core.sharing.due(world.core._review)])


@known("a valid half of a file cannot be told from a whole one")
def test_a_writer_that_pauses_in_the_keys_file_locks_no_tenant_out(tmp_path):
    (path := tmp_path / "keys.toml").write_text('ann = "a"\nbob = "b"\n')
    keys = ApiKeys(path)
    with path.open("w") as file:
        print('ann = "a"', file=file, flush=True)
        for _ in range(SETTLED_LOOKS):
            keys.refresh()
        assert keys.status.keys == 2
