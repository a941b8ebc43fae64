"""A plug-in's generation keeps its grammars through an upgrade of the gateways."""

import json

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends import reference, registry
from ringserve.backends.interface import ModelError
from ringserve.backends.llama.backend import Llama
from ringserve.plan.diff import same_model
from tests.api.test_turns import choice, formatted
from tests.backends.models import scripted_model

LEAP = "23:59:60Z"


class Unversioned:
    def __init__(self, features):
        self._features = features

    def __getattr__(self, name):
        if name == "version":
            raise AttributeError(name)
        return getattr(self._features, name)


class PlugIn(Llama):
    def verify(self, folder, pin, layers):
        assert pin == self.pin(folder, {})

    def tokenizer(self, folder, pin):
        made = super().tokenizer(folder, pin)
        made.features = Unversioned(made)
        return made


@pytest.fixture
def backend(tmp_path, monkeypatch):
    scripted_model(tmp_path, [["<:>", json.dumps(LEAP)]])
    made = registry.adapted(PlugIn)
    monkeypatch.setattr(reference, "backend_for", lambda _: made)
    return made


def test_an_earlier_release_s_generation_keeps_its_grammars(backend, tmp_path):
    def said(pin):
        backend.verify(tmp_path, pin, range(pin.layers))
        found = choice(reference.Reference(tmp_path, pin=pin), **formatted(format="time"))
        return found["message"]["content"]

    old, new = PlugIn().pin(tmp_path, {}), backend.pin(tmp_path, {})
    assert said(new) == json.dumps(LEAP) != said(old)
    assert same_model(old, new), "or it could not be amended"


def test_a_gateway_refuses_rules_that_it_lacks(backend, tmp_path, monkeypatch):
    pin = backend.pin(tmp_path, {})
    monkeypatch.setattr(registry, "NEWEST", 2)
    with pytest.raises(ModelError, match="upgrade this node"):
        backend.tokenizer(tmp_path, pin)


def test_a_plug_in_that_names_its_version_keeps_its_own_pin(tmp_path):
    scripted_model(tmp_path, [["<:>"]])
    own = Llama().pin(tmp_path, {})
    assert registry.adapted(Llama).pin(tmp_path, {}) == own
