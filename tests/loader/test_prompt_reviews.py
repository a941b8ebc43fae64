"""A swap or a failover is a chain of reviews, so none of them may wait for a timer."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.loader import shell
from ringserve.loader.core import Loader
from ringserve.loader.journal import records
from ringserve.loader.journal.state import State
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import Join
from ringserve.protocol.operator import Unload
from ringserve.system import clock
from tests.loader.world import World, plan

PATIENCE_S = 30


class EnoughError(Exception):
    pass


def test_a_commit_and_a_nodes_news_each_bring_a_review_without_a_tick(monkeypatch):
    monkeypatch.setattr(shell, "TICK_S", 3600)
    monkeypatch.setattr(shell, "head_memo", Mock())
    commits = []

    async def save(commit):
        commits.append(commit)
        if any(isinstance(entry.record, records.NodeJoined) for entry in commit.entries):
            raise EnoughError
        return len(commits)

    async def join_once_all_is_quiet(leadership):
        while len(commits) < 2 or leadership.core._committing:
            await asyncio.sleep(0.01)
        said = asyncio.Queue()
        said.put_nowait(Join("127.0.0.1:1", None))
        peer = Mock(purpose="control", role="agent", incarnation=1)
        peer.name = "h1"
        socket = Mock(getpeername=lambda: ("127.0.0.1", 2))
        await leadership.converse(Mock(peer=peer, socket=socket, receive=lambda _: said.get()))

    async def lead():
        core = Loader("l", SIGNER, State(), 0, clock.now(), 0)
        store = Mock(problems=list, holders=tuple)
        leadership = shell.Leadership(core, store, Mock(save=save), None)
        joining = asyncio.create_task(join_once_all_is_quiet(leadership))
        try:
            await asyncio.wait_for(leadership.run(), PATIENCE_S)
        finally:
            joining.cancel()

    with pytest.raises(EnoughError):
        asyncio.run(lead())


def test_a_host_that_joins_with_its_assignment_already_in_force_confirms_an_unload():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["h1"].up = False
    assert world.ask(Unload(1)).unconfirmed_hosts == ("h1",)
    world.run(10)
    known = replace(world["h2"].known, sequence=world.core.state.sequence)
    world["h1"].known, world["h1"].up = SIGNER.sign(known), True
    world.run(3)
    assert not world.core.state.leftovers
