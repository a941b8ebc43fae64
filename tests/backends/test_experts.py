"""Mixtures of experts: their settings, ties in the router, and pins of very many tensors."""

from random import Random

import numpy as np
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends import pieces
from ringserve.backends.conformance import Conformance
from ringserve.backends.interface import ModelError
from ringserve.backends.reference import Reference
from ringserve.backends.registry import backend_for
from tests.backends.models import (
    MIXTRAL,
    QWEN3_MOE,
    QWEN3_MOE_FP8,
    assert_agrees_with_transformers,
    edit_json,
    edit_tensors,
    logits_of,
    tiny_model,
)


@pytest.mark.parametrize("settings", [MIXTRAL, QWEN3_MOE | {"decoder_sparse_step": 3}])
def test_a_folder_that_transformers_saved_agrees(tmp_path, settings):
    transformers = pytest.importorskip("transformers")
    folder, saved = tiny_model(tmp_path / "ours", **settings), tmp_path / "saved"
    transformers.AutoModelForCausalLM.from_pretrained(folder).save_pretrained(saved)
    transformers.AutoTokenizer.from_pretrained(folder).save_pretrained(saved)
    assert_agrees_with_transformers(saved, [Random(1).choices(range(260), k=200)])


def test_a_tie_in_the_router_goes_to_the_lower_expert_in_any_batch(tmp_path, engine):
    with edit_tensors(tiny_model(tmp_path, **MIXTRAL)) as tensors:
        for name in [name for name in tensors if name.endswith(".gate.weight")]:
            # A score is then one input, which no order of addition can round differently.
            tensors[name][:] = np.arange(96) == 5
    for seed in range(2):
        Conformance(tmp_path).trial(Random(seed))

    def logits_with_negated(*experts):
        with edit_tensors(tmp_path) as tensors:
            for expert in experts:
                tensors[f"model.layers.1.block_sparse_moe.experts.{expert}.w2.weight"] *= -1
        return logits_of(tmp_path, [range(100)])[0].tobytes()

    assert logits_with_negated() == logits_with_negated(2, 3) != logits_with_negated(1)


@pytest.mark.native
@pytest.mark.parametrize("prompt", [[7] * 300, [*range(260)]])
def test_threads_change_no_bit_however_the_rows_are_spread(tmp_path, prompt):
    folder = tiny_model(tmp_path, **QWEN3_MOE_FP8)
    one, many = (logits_of(folder, [prompt] * 3, threads) for threads in (1, 6))
    assert len({each.tobytes() for each in one + many}) == 1


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"num_experts_per_tok": 35}, "num_experts_per_tok"),
        ({"num_experts": 0}, "num_experts"),
        ({"num_experts": 10**6}, "num_experts"),
        ({"num_experts": 33}, r"experts\.33"),
        ({"num_local_experts": 8}, "num_local_experts"),
        ({"moe_intermediate_size": 40}, "moe_intermediate_size"),
        ({"mlp_only_layers": []}, r"layers\.1\.mlp"),
        ({"shared_expert_intermediate_size": 64}, "shared_expert_intermediate_size"),
        ({"use_qk_norm": False}, "use_qk_norm"),
        ({"qkv_bias": True}, "qkv_bias"),
        ({"model_type": "qwen3"}, "num_experts"),
    ],
)
def test_settings_that_the_weights_do_not_bear_out_are_refused_by_name(tmp_path, change, named):
    edit_json(tiny_model(tmp_path, **QWEN3_MOE) / "config.json", **change)
    with pytest.raises(ModelError, match=named):
        Reference(tmp_path)


def test_the_settings_that_qwen3_coder_spells_out_change_nothing(tmp_path):
    [plain] = logits_of(tiny_model(tmp_path, **QWEN3_MOE), [range(20)])
    spelt = {"qkv_bias": False, "use_qk_norm": True, "shared_expert_intermediate_size": 0}
    edit_json(tmp_path / "config.json", **spelt)
    assert logits_of(tmp_path, [range(20)])[0].tobytes() == plain.tobytes()


def test_the_refusal_of_fused_experts_says_how_to_convert_them(tmp_path):
    with edit_tensors(tiny_model(tmp_path, **MIXTRAL)) as tensors:
        downs = [f"model.layers.0.block_sparse_moe.experts.{n}.w2.weight" for n in range(4)]
        tensors["model.layers.0.mlp.experts.down_proj"] = np.stack([*map(tensors.pop, downs)])
    with pytest.raises(ModelError, match=r"experts\.down_proj.*save_pretrained"):
        Reference(tmp_path)


def test_experts_of_different_types_in_one_layer_are_refused(tmp_path):
    name = "model.layers.1.block_sparse_moe.experts.2.w2.weight"
    with edit_tensors(tiny_model(tmp_path, **MIXTRAL)) as tensors:
        tensors[name] = tensors[name].astype(np.float32)
    with pytest.raises(ModelError, match=r"layers\.1\..*experts mix BF16 and F32"):
        Reference(tmp_path)


def test_many_tensors_make_a_short_pin_by_which_a_host_fetches_only_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(pieces, "SEPARATE_TENSORS", 20)
    source, fetched = tiny_model(tmp_path / "source", **QWEN3_MOE_FP8), tmp_path
    backend = backend_for(source)
    pin = backend.pin(source, {})
    inventory = pieces.take_inventory(backend, source, pin)
    assert len(backend.parts(source, pin)["model.safetensors"]) > 450
    assert len(pin.digests) < 60 and len(inventory.pieces) < 40
    copies = [bytearray(size) for _, size in inventory.files]
    for piece in inventory.needed([2]):
        part = slice(piece.offset, piece.offset + piece.size)
        copies[piece.file][part] = (source / inventory.path(piece)).read_bytes()[part]
    for (name, _), copy in zip(inventory.files, copies, strict=True):
        (fetched / name).write_bytes(copy)
    backend.verify(fetched, pin, range(2, 3))
    tensor_bytes = sum(piece.size for piece in inventory.needed([2]) if piece.tensor)
    assert tensor_bytes <= backend.layout(fetched, pin, range(2, 3)).weight_bytes
