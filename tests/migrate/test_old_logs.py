"""Which of the nodes' old logs of keys a leader believes, and when the nodes delete them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.idempotency.rules import RETENTION_S, Batch
from ringserve.migrate.check import Check, Progress
from ringserve.migrate.history import History, Recovery, Term
from ringserve.migrate.keys import Awaited
from ringserve.migrate.node import LoggedKey, OldMark, Page, Shown
from ringserve.proof.local import wait_for
from tests.idempotency.desk import AT, term, until
from tests.migrate import folders
from tests.migrate.stores import converting

KEY = LoggedKey(bytes(16), 3, b"k" * 16, AT, 77, 5, 16)


def returned(folder, role, logged, recoveries=()):
    """An old store is in doubt. Return the key's generation, and whether the doubt is over."""
    history = History([Term(7, 1)], [*recoveries])
    state = SimpleNamespace(recovered_at=history.recovered_at, halted="", gateways={"n": ""})
    core = Mock(state=state, **{"fleet.joined.return_value": []})
    said = [Shown([OldMark(1, 0)], True), *(Page([key]) for key in logged), Page([])]

    async def receive(*_):
        return said.pop(0)

    async def main():
        async with term(folder, recovered_at=history.recovered_at) as desk:
            await desk.service.commit((), lambda batch, *_: setattr(batch, "doubt_until", 600))
            check = Check(Progress(history, Awaited(600), True), core, desk.service, desk.writer)
            link = Mock(peer=SimpleNamespace(role=role, name="n"), receive=receive, has_ended=False)
            talking = asyncio.create_task(check.converse(link))
            await until(lambda: link.send.called and not link.send.call_args.args[0].send_page)
            await check._advance(check._progress)
            talking.cancel()
            is_over = await desk.generation(b"unknown") is not None
            return await desk.generation(KEY.request), is_over

    return asyncio.run(main())


def test_the_gateways_logs_end_the_doubt_unless_the_store_was_recovered(tmp_path):
    assert returned(tmp_path, "gateway", [KEY], [Recovery(AT)]) == (3, False)


def test_a_host_returns_no_keys(tmp_path):
    assert returned(tmp_path, "agent", [KEY]) == (None, False)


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
