"""The real back end's checks of a pin, with no need for PyTorch."""

import pytest
from msgspec.structs import replace

from ringserve.backends.interface import ModelError
from ringserve.backends.registry import backend_for
from tests.backends.models import tiny_model


@pytest.mark.parametrize("other", ["tensors", "arithmetic"])
def test_a_llama_slice_does_not_load_with_other(tmp_path, other):
    backend = backend_for(tiny_model(tmp_path))
    pin = backend.pin(tmp_path, {})
    if other == "tensors":
        tiny_model(tmp_path, seed=1)
    else:
        pin = replace(pin, arithmetic="other")
    with pytest.raises(ModelError, match=r"is not the pinned one|arithmetic .* differs"):
        backend.load(tmp_path, pin, range(1), blocks=1, device="", settings={})
