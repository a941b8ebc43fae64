import subprocess
import sys
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from ringserve.backends import registry
from ringserve.backends.conformance import Conformance, ConformanceError
from ringserve.backends.features import RULES
from ringserve.backends.folder import WEIGHTS, open_tensors
from ringserve.backends.interface import Backend, Layout, Pin
from ringserve.backends.stand_in import backend, layers, write_model
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import Ask
from ringserve.host.stage import weights
from ringserve.weights.pinning import resolve_model
from tests.backends.plug_ins import OWN_MEMORY, install

PLUG_IN = """
from msgspec.structs import replace
from ringserve.backends.stand_in.backend import StandIn

class Outside(StandIn):
    def pin(self, folder, settings):
        return replace(super().pin(folder, settings), backend="outside")
"""


@pytest.mark.parametrize("plug_in", [PLUG_IN, OWN_MEMORY], ids=["given memory", "own memory"])
def test_another_package_plugs_in_and_runs_the_conformance_test(tmp_path, plug_in):
    install(tmp_path, plug_in)
    command = [sys.executable, "-m", "ringserve.backends.conformance", "model", "--trials", "2"]
    assert subprocess.check_output(command, cwd=tmp_path).endswith(b"passed\n")


def test_the_conformance_test_finds_one_bit_that_depends_on_the_batch(tmp_path, monkeypatch):
    def flawed(table, rows, *model):
        layers.run_layers(table, rows, *model)
        rows[(table["flags"] == 0) & (len(table) == 17), 0] ^= 1

    write_model(tmp_path, 1, 1)
    monkeypatch.setattr(backend, "run_layers", flawed)
    conformance = Conformance(tmp_path)
    with pytest.raises(ConformanceError, match="bits depend on its batch"):
        for seed in range(20):
            conformance.trial(Random(seed))


def test_the_conformance_test_finds_a_cache_that_would_not_outlive_its_slice(tmp_path, monkeypatch):
    def with_a_copy(self, *what, cache, **how):
        return open_slice(self, *what, cache=[plane.copy() for plane in cache], **how)

    write_model(tmp_path, 1, 1)
    open_slice = backend.StandIn.open_slice
    monkeypatch.setattr(backend.StandIn, "open_slice", with_a_copy)
    conformance = Conformance(tmp_path)
    with pytest.raises(ConformanceError, match="bits depend"):
        for seed in range(20):
            conformance.trial(Random(seed))
    assert conformance.restarts


@pytest.mark.parametrize("text", ["v7", "models/v8", "weights/v8", "./owner/name", "a/b/c"])
def test_a_missing_folder_is_not_taken_for_a_hugging_face_name(tmp_path, text):
    (tmp_path / "weights").mkdir()
    assert resolve_model(text, tmp_path) == tmp_path / text


def test_what_a_gateway_needs_imports_no_torch():
    pytest.importorskip("tokenizers")
    code = "import sys, ringserve.backends.llama.backend; assert 'torch' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_a_tensor_that_has_been_read_is_not_changed_by_its_file(tmp_path):
    """The library maps the file. A digest pins nothing unless it is of a copy."""
    write_model(tmp_path, 1, 1)
    with open_tensors(tmp_path / WEIGHTS, "numpy") as file:
        tensor = file.get_tensor("embed")
    with (tmp_path / WEIGHTS).open("r+b") as file:
        file.write(bytes((tmp_path / WEIGHTS).stat().st_size))
    assert tensor.all()


PIN = Pin("other", "1", 1, 8, {}, rules=RULES)


def test_a_plug_in_gets_defaults_for_what_it_leaves_out():
    class Bare:
        def tokenizer(self, folder, pin):
            return SimpleNamespace(random_seed=False)

    backend = registry.adapted(Bare)
    backend.check_device("cuda:0")
    tokenizer = backend.tokenizer(None, PIN)
    assert (tokenizer.has_chat, tokenizer.features) == (True, None)
    assert backend.layout(None, PIN, range(1)) == Layout((), 0, 0)


@pytest.mark.parametrize("base", [object, Backend])
def test_a_plug_in_needs_only_load_and_its_slice_only_run(base):
    class OnlyLoad(base):
        def load(self, folder, pin, layers, **how):
            return SimpleNamespace(run=list)

    backend, what = registry.adapted(OnlyLoad), (None, PIN, range(1))
    assert (backend.layout(*what), backend.read_weights(*what)) == (Layout((), 0, 0), ())
    opened = backend.open_slice(*what, weights={}, cache=[], blocks=1, device="", settings={})
    opened.attach(b"")
    opened.wait(0.0, 1, 1.0)
    assert opened.run is list


def test_a_plug_ins_slice_and_tokenizer_need_take_no_new_attribute():
    class Slots:
        __slots__ = ("sampling_s",)

        def run(self, batches):
            self.sampling_s = 2.0

    class Frozen:
        def load(self, *what, **how):
            return Slots()

        @staticmethod
        def tokenizer(folder, pin):
            return Slots()

    backend = registry.adapted(Frozen)
    opened = backend.open_slice(None, PIN, range(1), weights={}, cache=[])
    opened.attach(b"")
    opened.run([])
    assert (opened.sampling_s, backend.tokenizer(None, PIN).features) == (2.0, None)


def test_a_plug_ins_tokenizer_needs_no_random_seed_and_may_give_any_integers():
    class Bare:
        def tokenizer(self, folder, pin):
            return SimpleNamespace(text=lambda _: np.array([5, 6], np.int64))

    tokenizer = registry.adapted(Bare).tokenizer(None, PIN)
    prompt = prepare(Ask(prompt="Hi"), tokenizer, 100, bytes(16))
    assert np.frombuffer(prompt.tokens.tobytes(), np.uint32).tolist() == [5, 6]
    assert prompt.drawn_seed is None


def test_a_plug_ins_weights_keep_their_values_in_either_byte_order():
    packed = b"".join(weights.pack(Layout((), 0, 0), [("w", np.array([1.5, 2], ">f4"))]))
    assert weights.unpack(memoryview(packed))[1]["w"].tolist() == [1.5, 2]
