"""An upgrade changes a model's pin, which must not pass for a change of the plan of `up`."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import UNSET
from msgspec.structs import replace

pytest.importorskip("tokenizers")

from ringserve.backends.llama.backend import Llama
from ringserve.cli.local.start import _digests, load_or_resume
from ringserve.proof.plans import ring
from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Plan
from tests.backends.models import tiny_model

CALM = SimpleNamespace(nodes=(), problems=())


class LoadsAnewError(Exception):
    pass


@pytest.fixture
def given(tmp_path):
    folder = tiny_model(tmp_path / "a")
    pin = Llama().pin(folder, {})
    return Plan("m", str(folder), (ring("r", "h1", pin.layers),)), pin


def as_of(version, pin):
    """The pin as an earlier release wrote it."""
    digests = dict(pin.digests)
    if version >= 3:
        digests["config.json"] += f" under the rules of version {version}"
        digests["config.json"] += " (upgrade a node that lacks them)"
    arithmetic = pin.arithmetic.replace("llama", f"llama {version}")
    return replace(pin, arithmetic=arithmetic, digests=digests, rules=UNSET)


def resumes(given, first, newest, dropped=False):
    """`up` loaded the pin `first` as generation 1, and `newest` has replaced it."""
    loads = {1: None if dropped else first, "newest": newest, "read": None}

    async def ask(request, _):
        if isinstance(request, op.GetStatus):
            return CALM
        if isinstance(request, op.GetLoad):
            pin = loads[request.which]
            return op.Fetched(pin and SimpleNamespace(generation=2, pin=pin, plan=given[0]))
        if isinstance(request, op.GetHistory):
            return op.History((op.LoadRow(1, "retired", reason="ringserve up"),), ())
        raise LoadsAnewError

    def new_save(*_):
        raise LoadsAnewError

    stored = next(_digests(given[0], first))
    memory = SimpleNamespace(example=False, plan=stored, write=lambda folder: None)
    client = SimpleNamespace(ask=ask, cluster=SimpleNamespace(folder=None), new_save=new_save)
    try:
        asyncio.run(load_or_resume(client, memory, given, []))
    except LoadsAnewError:
        return False
    assert memory.plan == next(_digests(*given)), "the old pin will not be kept for ever"
    return True


@pytest.mark.parametrize("version", [1, 5])
def test_the_same_plan_does_not_bring_back_replaced_weights(given, version):
    first = as_of(version, given[1])
    assert resumes(given, first, replace(first, arithmetic="of another model", digests={}))


@pytest.mark.parametrize(
    ("version", "other"), [(1, {}), (5, {}), (5, {"arithmetic": "of another model"})]
)
def test_nor_does_it_once_the_journal_has_dropped_the_first_load(given, version, other):
    first = as_of(version, given[1])
    newest = replace(first, digests={}, **other)
    assert resumes(given, first, newest, dropped=True)
    changed = replace(first, digests=first.digests | {"x": "y"})
    assert not resumes(given, changed, newest, dropped=True)


@pytest.mark.parametrize("dropped", [False, True])
def test_a_float32_generation_resumes_though_a_new_load_would_be_in_bf16(given, dropped):
    plan, saved = given
    now = Llama().pin(Path(plan.model), {"precision": "bfloat16"})
    assert now != saved and resumes((plan, now), saved, saved, dropped)


def test_other_weights_are_loaded_and_so_is_what_this_machine_computes_differently(given):
    first = as_of(1, given[1])
    assert not resumes(given, replace(first, digests=first.digests | {"x": "y"}), first)
    foreign = replace(first, arithmetic="llama 1, on another engine")
    assert not resumes(given, foreign, foreign)


def test_the_example_is_not_loaded_over_other_weights_that_have_gone(given, capsys):
    plan, pin = given
    live = SimpleNamespace(
        generation=2, plan=replace(plan, model="/gone"), pin=replace(pin, digests={"x": "y"})
    )

    async def ask(request, _):
        assert isinstance(request, op.GetLoad | op.GetStatus)
        return op.Fetched(live) if isinstance(request, op.GetLoad) else CALM

    memory = SimpleNamespace(example=True, plan="", write=lambda folder: None)
    client = SimpleNamespace(ask=ask, cluster=SimpleNamespace(folder=None))
    asyncio.run(load_or_resume(client, memory, given, []))
    assert "resuming generation 2" in capsys.readouterr().err
