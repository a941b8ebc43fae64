"""Any loader may read a plan's folder on its own machine, so any may have to supply it."""

import asyncio
from unittest.mock import MagicMock, Mock

import pytest

from ringserve.loader.shell import LoaderNode
from ringserve.protocol.weights import Share
from ringserve.weights.choices import Choices, Miss, Search, Supplier
from ringserve.weights.fetch import Fetch
from tests.loader.disks import pin_of
from tests.postgres import postgres  # noqa: F401
from tests.weights.standbys import EAST, model_of_the_standby, needs_root


@needs_root
def test_a_model_that_only_a_standby_loader_has_is_loaded(cluster, postgres):  # noqa: F811
    model, _ = model_of_the_standby(cluster, postgres)
    cluster.load(cluster.plan(EAST, model=model))


@pytest.mark.parametrize("miss", [Miss.LACKS, Miss.WRONG, Miss.SILENT])
def test_a_folder_that_only_a_standby_loader_has_can_be_fetched(miss):
    pin = pin_of("a")
    choices = Choices(Share(1, "/models/a", pin, frozenset(range(pin.layers))))
    for then in None, None if miss is Miss.SILENT else Supplier("standby"):
        search = Search(pin.inventory.pieces[0])
        assert choices.next_supplier(search, 0) == Supplier("loader")
        choices.missed(search, Supplier("loader"), miss, "", 0, 0)
        assert choices.next_supplier(search, 0) == then
        assert not choices.round_failed(search, 0)[0]


def test_a_standby_takes_no_link_that_is_meant_for_the_leader():
    standby, caller = Mock(_leadership=None), Mock()
    LoaderNode._supply(standby, caller)
    caller.close.assert_called_once()


def test_a_standby_that_has_supplied_a_piece_is_awaited_when_it_falls_silent():
    async def ask(_, arrival):
        arrival.is_right = bool(pieces)
        arrival.written += pieces.pop() if pieces else 0
        return Miss.SILENT, "no link"

    def verdicts():
        fetch = Fetch(1, Share(1, "/models/a", pin_of("a"), frozenset()), Mock(), MagicMock())
        fetch._peers, fetch._ask = Mock(standbys=lambda: [Supplier("standby", "l2")]), ask
        return [asyncio.run(fetch._ask_standbys(Mock(attempt=0, written=0)))[0] for _ in range(2)]

    pieces = []
    assert verdicts()[-1] is Miss.LACKS
    pieces = [100]
    assert verdicts()[-1] is Miss.SILENT
