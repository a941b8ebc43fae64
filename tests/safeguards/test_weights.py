"""The real back end's checks of a pin and of what it samples, with no need for PyTorch."""

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish, Options
from ringserve.backends.attachments import attachment
from ringserve.backends.features import Sampling
from ringserve.backends.interface import ModelError
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import backend_for
from ringserve.rows import HAS_SAMPLER, SAMPLE
from tests.backends.models import edit_tensors, tiny_model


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


def test_unsound_logits_give_no_token(tmp_path):
    for value, named in [(3e38, "not finite"), (1, "all equal")]:
        with edit_tensors(tiny_model(tmp_path)) as tensors:
            tensors["lm_head.weight"][:] = value
        with pytest.raises(ModelError, match=f"logits are {named}"):
            next(Reference(tmp_path).generate([1, 2], Options(1)))


def test_a_session_never_samples_by_anothers_options(tmp_path):
    backend = backend_for(tiny_model(tmp_path))
    pin = backend.pin(tmp_path, {})
    whole = backend.load(tmp_path, pin, range(3), blocks=1, device="", settings={})
    table = sequence_table([1, 2], Options(1), [0])
    table["flags"] = SAMPLE | HAS_SAMPLER
    table["session"] = [1, 2]
    whole.attach(
        attachment(1, 0, backend.tokenizer(tmp_path, pin).sampler(Sampling(top_k=2), 1, 0))
    )
    [[first, second]] = whole.run([(table, np.zeros((2, pin.row_bytes), np.uint8))])
    assert (first[2], second[2]) == (False, Finish.FAILED)
