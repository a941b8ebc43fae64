"""An FP8 checkpoint gives the bits of its scaled weights in float32, or is refused by name."""

import json
import shutil
from contextlib import contextmanager
from itertools import chain, repeat
from unittest import mock

import numpy as np
import pytest
import regex
import safetensors.numpy

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.folder import read_config
from ringserve.backends.interface import ModelError
from ringserve.backends.reference import Reference
from ringserve.backends.registry import backend_for
from tests.backends.models import (
    FP8,
    MIXTRAL,
    QWEN3_MOE,
    QWEN3_MOE_FP8,
    compressed_tensors,
    edit_json,
    logits_of,
    tiny_model,
)

KINDS = {"BF16": "bfloat16", "F32": "float32", "F8_E4M3": "float8_e4m3fn"}
DOWN = "model.layers.2.mlp.experts.7.down_proj.weight"
STORED_DENSELY = {"format": "dense", "global_sparsity": 0.14, "sparsity_structure": "unstructured"}


@contextmanager
def edit_stored(folder):
    path = folder / "model.safetensors"
    tensors = {
        name: np.frombuffer(each["data"], KINDS[each["dtype"]]).reshape(each["shape"]).copy()
        for name, each in safetensors.deserialize(path.read_bytes())
    }
    yield tensors
    safetensors.numpy.save_file(tensors, path)


def assert_same_bits_in_float32(folder):
    wide = shutil.copytree(folder, folder / "wide")
    (wide / "config.json").write_text(json.dumps(read_config(wide) | {"quantization_config": None}))
    with edit_stored(wide) as tensors:
        for name in [name for name in tensors if ".weight_scale" in name]:
            scales = np.atleast_2d(tensors.pop(name)).astype(np.float32)
            matrix = name.partition("_scale")[0]
            block = np.ones(np.floor_divide(tensors[matrix].shape, scales.shape), np.float32)
            tensors[matrix] = tensors[matrix].astype(np.float32) * np.kron(scales, block)
    ours, right = (logits_of(each, [range(75), [3], range(11)]) for each in (folder, wide))
    assert np.concatenate(ours).tobytes() == np.concatenate(right).tobytes()
    assert right[0].std() > 0.3


@pytest.mark.parametrize(
    ("family", "scheme"),
    [
        (QWEN3_MOE, FP8["blocks"]),
        (MIXTRAL, FP8["tensors"]),
        ({"model_type": "qwen2", "num_attention_heads": 3, "head_dim": 16}, FP8["channels"]),
        ({}, FP8["fbgemm"]),
        ({}, FP8["tensors"] | {"weight_block_size": None}),
        ({}, compressed_tensors(strategy="tensor")),
        ({}, compressed_tensors() | {"sparsity_config": STORED_DENSELY}),
        ({}, compressed_tensors(["re:(?i).*O_PROJ"])),
        (MIXTRAL, compressed_tensors(strategy="block", block_structure=[16, 16])),
    ],
)
def test_each_scheme_gives_the_bits_of_its_weights_in_float32(tmp_path, engine, family, scheme):
    assert_same_bits_in_float32(tiny_model(tmp_path, **family, quantization_config=scheme))


@pytest.mark.native
def test_every_fp8_number_is_read_exactly(tmp_path):
    finite = np.array([code for code in range(256) if code % 128 != 127], np.uint8)
    with edit_stored(tiny_model(tmp_path, quantization_config=FP8["tensors"])) as tensors:
        matrix = tensors["model.layers.2.mlp.down_proj.weight"].view(np.uint8)
        matrix[:] = np.random.default_rng(0).choice(finite, matrix.shape)
    assert_same_bits_in_float32(tmp_path)


@pytest.mark.parametrize(
    ("scheme", "plain"),
    [
        ("blocks", {"2.o"}),
        ("tensors", set()),
        ("channels", {"0.o", "1.o", "2.o"}),
        ("fbgemm", {"0.gate", "0.up", "0.down", *(f"{n}.{part}" for n in "01" for part in "qkvo")}),
    ],
)
def test_only_the_modules_that_a_scheme_lists_are_left_out(tmp_path, scheme, plain):
    tiny_model(tmp_path, intermediate_size=64, quantization_config=FP8[scheme])
    names = Reference(tmp_path).pin.digests
    found = [
        n.split(".") for n in names if n.endswith("_proj.weight") and f"{n}_scale" not in names
    ]
    assert {f"{parts[2]}.{parts[4].removesuffix('_proj')}" for parts in found} == plain


def test_a_pause_during_a_match_refuses_no_model(tmp_path):
    tiny_model(tmp_path, **QWEN3_MOE_FP8)
    paused_once = chain([TimeoutError], repeat(mock.DEFAULT))
    with mock.patch("regex.match", wraps=regex.match, side_effect=paused_once) as match:
        assert Reference(tmp_path).pin.layers == 3
    assert match.called


def test_the_pin_covers_an_experts_scales(tmp_path):
    backend = backend_for(tiny_model(tmp_path, **QWEN3_MOE_FP8))
    pin = backend.pin(tmp_path, {})
    with edit_stored(tmp_path) as tensors:
        tensors[f"{DOWN}_scale_inv"][-1] *= 2
    backend.verify(tmp_path, pin, range(2))
    with pytest.raises(ModelError, match=r"layers\.2\.mlp\.experts .* not the pinned one"):
        backend.verify(tmp_path, pin, range(2, 3))
    with pytest.raises(ModelError, match="not the pinned one"):
        dict(backend.read_weights(tmp_path, pin, range(2, 3)))


@pytest.mark.parametrize(
    ("scheme", "named"),
    [
        ({"quant_method": "awq", "bits": 4}, "awq"),
        ("fp8", "quantization_config"),
        (FP8["blocks"] | {"fmt": "e5m2"}, "e5m2"),
        (FP8["blocks"] | {"scale_fmt": "ue8m0"}, "ue8m0"),
        (FP8["blocks"] | {"kv_cache_scheme": "static"}, "kv_cache_scheme"),
        (FP8["blocks"] | {"weight_block_size": [128, 128]}, "do not divide"),
        (FP8["blocks"] | {"weight_block_size": [16, 16]}, "weight_scale_inv .* shape"),
        (FP8["blocks"] | {"modules_to_not_convert": ["k_proj"]}, "k_proj must be too"),
        (FP8["blocks"] | {"modules_to_not_convert": ["("]}, "malformed"),
        (compressed_tensors(["re:a{99999999999}"]), "malformed"),
        (compressed_tensors(["re:" + "(" * 2000 + ")" * 2000]), "malformed"),
        (compressed_tensors([r"re:(.*)(.|..|\D|\S)*\1\d$"]), "pattern takes over 1 s"),
        (FP8["blocks"] | {"modules_to_not_convert": []}, "o_proj.weight .* calls for F8_E4M3"),
        (None, "weight_scale, for which config.json has no place"),
        (compressed_tensors(type="int"), "'int'"),
        (compressed_tensors(num_bits=4), "num_bits"),
        (compressed_tensors(symmetric=False), "symmetric"),
        (compressed_tensors() | {"kv_cache_scheme": {"num_bits": 8}}, "kv_cache_scheme"),
        (compressed_tensors() | {"transform_config": {"config_groups": 1}}, "transform_config"),
        (compressed_tensors() | {"sparsity_config": {"format": "sparse-24"}}, "sparsity_config"),
    ],
)
def test_other_schemes_are_refused_by_name(tmp_path, scheme, named):
    edit_json(tiny_model(tmp_path, **QWEN3_MOE_FP8) / "config.json", quantization_config=scheme)
    with pytest.raises(ModelError, match=named):
        Reference(tmp_path)


@pytest.mark.parametrize(
    ("name", "value", "named"),
    [
        (DOWN, np.full((96, 32), np.nan, "float8_e4m3fn"), "NaN"),
        (f"{DOWN}_scale_inv", np.full((6, 1), np.inf, "f4"), "infinity"),
        (f"{DOWN}_scale_inv", np.full((6, 1), 256, "f4"), "a scale of 256"),
        (f"{DOWN}_scale", np.ones((6, 1), "f4"), "holds both"),
        ("lm_head.weight", np.ones((260, 96), "float8_e4m3fn"), "lm_head.weight .* is F8_E4M3"),
    ],
)
def test_tensors_that_cannot_be_a_models_are_refused(tmp_path, name, value, named):
    with edit_stored(tiny_model(tmp_path, **QWEN3_MOE_FP8)) as tensors:
        tensors[name] = value
    with pytest.raises(ModelError, match=named):
        Reference(tmp_path)
