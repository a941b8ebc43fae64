"""A journal that was lost knows of no load until the nodes have joined."""

import asyncio
from types import SimpleNamespace

import pytest

from ringserve.cli.local.start import _digests, load_or_resume
from ringserve.plan.schema import Plan
from ringserve.proof.plans import ring
from ringserve.protocol import operator as op
from tests.loader.world import PIN


@pytest.mark.parametrize("example", [False, True])
def test_up_resumes_the_load_that_late_nodes_remember(tmp_path, capsys, monkeypatch, example):
    plan = Plan("m", str(tmp_path), (ring("r", "h1", PIN.layers),))
    remembered = SimpleNamespace(generation=2, plan=plan, pin=PIN)
    host = SimpleNamespace(role="agent", name="h1", connected=False)
    asked = []

    async def ask(request, _):
        asked.append(request)
        if isinstance(request, op.GetLoad):
            return op.Fetched(remembered if host.connected else None)
        assert isinstance(request, op.GetStatus), "the old plan is loaded again"
        host.connected = asked.count(request) > 1
        return SimpleNamespace(nodes=[host])

    monkeypatch.setattr("ringserve.cli.local.start.new_save", lambda *_: "a save")
    digest = next(_digests(plan, PIN))
    memory = SimpleNamespace(example=example, plan=digest, write=lambda folder: None)
    client = SimpleNamespace(ask=ask, cluster=SimpleNamespace(folder=None))
    asyncio.run(load_or_resume(client, memory, (plan, PIN), [host]))
    assert "resuming generation 2" in capsys.readouterr().err
