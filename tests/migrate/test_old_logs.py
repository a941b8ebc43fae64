"""Which of the nodes' old logs of keys a leader believes, and when the nodes delete them."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.idempotency.rules import RETENTION_S, Batch
from ringserve.migrate.check import Check, Progress
from ringserve.migrate.history import History, Recovery, Term
from ringserve.migrate.keys import Awaited
from ringserve.migrate.node import LoggedKey, Page, Shown
from ringserve.proof.local import wait_for
from ringserve.protocol.signing import Signer
from tests.idempotency.desk import AT, term, until
from tests.migrate import folders
from tests.migrate.stores import converting

SIGNER = Signer(Ed25519PrivateKey.generate())
RECOVERED_IN = 7
KEY = LoggedKey(bytes(16), 3, b"k" * 16, AT, 77, 5, 16)


def signed(key):
    fields = key.request, key.input_hash, key.generation, key.load_id, key.at, key.born, key.cached
    text = b"ringserve key\0" + msgspec.msgpack.encode(fields)
    return replace(key, signature=SIGNER.key.sign(text))


def returned(folder, role, logged, begun_in=0):
    """An old store awaits one log. Return the key's generation, and whether the wait is over."""
    history = History([Term(RECOVERED_IN, 1)], [Recovery(AT, (), ())])
    name = "host n" if role == "agent" else "n"
    awaited = Awaited(600, frozenset({name}), frozenset(), RECOVERED_IN)
    state = SimpleNamespace(recovered_at=AT, halted="")
    core = Mock(state=state, signer=SIGNER, **{"fleet.joined.return_value": []})
    said = [Shown([], True), *(Page([key], begun_in) for key in logged), Page([], begun_in)]

    async def receive(*_):
        return said.pop(0)

    async def main():
        async with term(folder, recovered_at=AT) as desk:
            check = Check(Progress(history, awaited, True), core, desk.service, desk.writer)
            link = Mock(peer=SimpleNamespace(role=role, name="n"), receive=receive, has_ended=False)
            talking = asyncio.create_task(check.converse(link))
            await until(lambda: not said and not link.send.call_args.args[0].send_page)
            await check._advance(check._progress)
            talking.cancel()
            is_over = await desk.generation(b"unknown") is not None
            return await desk.generation(KEY.request), is_over

    return asyncio.run(main())


@pytest.mark.parametrize(
    ("begun_in", "is_over"), [(RECOVERED_IN - 1, True), (RECOVERED_IN, False), (math.inf, False)]
)
def test_a_gateway_s_log_on_a_new_disk_or_with_a_hole_ends_no_wait(tmp_path, begun_in, is_over):
    assert returned(tmp_path, "gateway", [KEY], begun_in) == (3, is_over)


@pytest.mark.parametrize(
    ("copy", "outcome"),
    [(signed(KEY), (3, True)), (replace(signed(KEY), generation=4), (None, False))],
    ids=["signed", "altered"],
)
def test_a_host_returns_only_signed_keys(tmp_path, copy, outcome):
    assert returned(tmp_path, "agent", [copy]) == outcome


@pytest.mark.parametrize("order", [1, -1])
def test_an_expired_binding_gives_way_to_a_later_one_and_zeros_hide_neither(tmp_path, order):
    expired = replace(KEY, generation=1, at=AT - RETENTION_S - 1)
    logged = [expired, LoggedKey(bytes(16), 0, bytes(16), 0), KEY][::order]
    assert returned(tmp_path, "gateway", logged) == (3, True)


@pytest.mark.parametrize("release", ["0.8.0"])
def test_the_nodes_delete_their_old_marks_and_keys_after_a_day(only_copy, cluster, release):
    async def convert_a_day_ago():
        async with converting(cluster.root, cluster.folder / "loader-loader", 0) as (_, writer):
            await writer.append("keys", msgspec.msgpack.encode(Batch(RETENTION_S)))

    def left():
        names = "keys", "mark.json", "upgrade.json"
        return [path for name in names for path in cluster.folder.glob(f"*/{name}")]

    folders.unpack(release, cluster.root)
    asyncio.run(convert_a_day_ago())
    assert len(left()) == 9
    folders.start(cluster)
    wait_for(lambda: not left(), "the nodes to delete their old files")
    folders.wait_until_sound(cluster)
