"""Known issues: what a stolen credential or a half-saved keys file can still do."""

import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.gateway.tenants import ApiKeys
from ringserve.protocol.control import Fetching
from ringserve.protocol.operator import Save
from ringserve.system.files import SETTLED_LOOKS
from tests.loader.world import PIN, World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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
