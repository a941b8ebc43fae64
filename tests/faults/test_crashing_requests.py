"""A request that crashes a stage ends in an error, and costs the others only a pause."""

import os

import pytest

from ringserve.head.suspects import CRASHED
from ringserve.proof.plans import ring
from tests.backends.plug_ins import install
from tests.faults.scenario import completion, in_background

CRASHING = """
import os, resource, signal
from msgspec.structs import replace
from ringserve.backends.stand_in.backend import StandIn, StandInSlice

class Crashing(StandInSlice):
    def _compute(self, table, rows):
        if self._last and (table["token"] == 666).any():
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            %s
        return super()._compute(table, rows)

class Outside(StandIn):
    def pin(self, folder, settings):
        return replace(super().pin(folder, settings), backend="outside")

    def open_slice(self, *arguments, **keywords):
        opened = super().open_slice(*arguments, **keywords)
        opened.__class__ = Crashing
        return opened
"""


@pytest.mark.parametrize(
    ("crash", "choices"), [("os.kill(os.getpid(), signal.SIGSEGV)", 1), ("1 / 0", 2)]
)
def test_a_request_that_keeps_crashing_a_stage_ends_alone_and_empties_no_cache(
    cluster, start, tmp_path, monkeypatch, crash, choices
):
    (folder := tmp_path / "plug-in").mkdir()
    install(folder, CRASHING % crash)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    monkeypatch.syspath_prepend(folder)
    east = ring("east", "h1 h2", 3)
    run = start(cluster.plan(east, model=folder / "model", stand_in={"batch_ms": 2}))
    assert run.ask(completion(400, 2)).outcome == "complete"
    others = [in_background(run.ask, completion(20, 300, seed=seed)) for seed in range(1, 5)]
    fatal = run.ask(completion(stream=False, n=choices) | {"prompt": [1, 2, 666, 3]})
    assert fatal.error == "model_error"
    assert [each.result().outcome for each in others] == ["complete"] * 4
    assert run.ask(completion(400, 2)).tokens[1] >= 384
    assert CRASHED in cluster.logs(1000)
