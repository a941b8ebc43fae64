"""Nodes run one version of the rules, and any earlier pin can be renewed without its files."""

import json
from pathlib import Path

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

pytest.importorskip("ringserve.backends.llama._kernel")
pytest.importorskip("tokenizers")

from ringserve.backends.answer import Options
from ringserve.backends.earlier_pins import as_earlier_written
from ringserve.backends.features import RULES
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.llama.backend import Llama
from ringserve.backends.reference import Reference
from ringserve.backends.registry import adapted, renewed
from ringserve.backends.stand_in.backend import StandIn
from ringserve.backends.stand_in.weights import write_model
from ringserve.protocol.plan.diff import same_model
from tests.backends.models import edit_tensors, tiny_model

STORED = json.loads(Path(__file__).with_name("earlier-pins.json").read_bytes())
"""What each release pinned for the folder below, and what 0.4.0 answered from it."""
PINS = msgspec.convert(STORED["pins"], dict[str, Pin])


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", "native")
    return tiny_model(tmp_path, rope_scaling=STORED["rope_scaling"])


@pytest.mark.parametrize("release", PINS)
def test_a_renewed_pin_serves_the_same_folder_and_no_other(folder, release):
    pin, today = renewed(PINS[release]), Llama().pin(folder, {})
    assert renewed(pin) == pin != PINS[release] and renewed(today) == today
    assert same_model(PINS[release], today)
    Llama().verify(folder, pin, range(3))
    reference = Reference(folder, pin=pin)
    prompt = reference.tokenizer.chat([("user", "Hello")])
    answer = reference.generate(prompt, Options(30, seed=5, top_p=0.9))
    assert [token for token, _, _ in answer] == STORED["answer"]
    with edit_tensors(folder) as tensors:
        tensors["model.norm.weight"][0] += 1
    with pytest.raises(ModelError, match="not the pinned one"):
        Llama().verify(folder, pin, range(3))


def test_a_renewed_pin_of_0_7_0_is_the_one_that_a_load_would_make(folder):
    assert renewed(PINS["10161ba"]) == Llama().pin(folder, {})


@pytest.mark.parametrize("release", PINS)
def test_an_earlier_pin_is_known_again_from_today_s_and_its_neighbour_s(folder, release):
    neighbour = replace(PINS["0.6.0"], digests={})
    assert PINS[release] in as_earlier_written(Llama().pin(folder, {}), neighbour)


def test_a_pin_that_lost_its_probe_still_holds_hosts_to_its_engine(folder):
    pin = renewed(replace(PINS["0.6.0"], arithmetic="llama 1, native kernel 10, probe 1"))
    with pytest.raises(ModelError, match="arithmetic"):
        Llama().verify(folder, pin, range(3))


@pytest.mark.parametrize("rules", [UNSET, RULES + 1])
def test_nodes_refuse_other_rules_by_name(folder, rules):
    pin = replace(Llama().pin(folder, {}), rules=rules)
    named = f"rules of {f'version {rules}' if rules else 'a release before'}.* version {RULES}"
    with pytest.raises(ModelError, match=named):
        Llama().verify(folder, pin, range(3))
    with pytest.raises(ModelError, match=named):
        Llama().tokenizer(folder, pin)
    assert (renewed(pin) == pin) == bool(rules), "a later release's rules are not taken back"


@pytest.mark.parametrize("mark", ["", " under the rules of version 5"])
def test_a_plug_in_s_pin_has_the_rules_too(tmp_path, mark):
    write_model(tmp_path, layers=2, seed=1)
    plug_in, own = adapted(StandIn), StandIn().pin(tmp_path, {})
    assert renewed(own) == own, "the stand-in's generations outlast an upgrade"
    old = replace(own, backend="other", arithmetic=own.arithmetic + mark)
    assert renewed(old) == replace(plug_in.pin(tmp_path, {}), backend="other")
    plug_in.verify(tmp_path, renewed(old), range(2))
    with pytest.raises(ModelError, match="rules of"):
        plug_in.tokenizer(tmp_path, old)
    with pytest.raises(ModelError, match="rules of"):
        plug_in.open_slice(tmp_path, old, range(2))
