"""BF16 and float32: their bits in every build of the kernel, their quality, and their pins."""

import importlib
import json
import subprocess
import sys
from random import Random

import numpy as np
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.answer import Options
from ringserve.backends.conformance import Conformance
from ringserve.backends.interface import ModelError
from ringserve.backends.llama import kernel, native_engine
from ringserve.backends.llama.backend import Llama
from ringserve.backends.llama.engine import CHOICE
from ringserve.backends.memory import aligned_copy, empty_cache
from ringserve.backends.reference import Reference, sequence_table
from tests.backends.models import (
    QWEN3_MOE_FP8,
    TEXTS,
    VARIANTS,
    edit_tensors,
    logits_of,
    real_model,
    tiny_model,
)

BF16 = {"torch_dtype": "bfloat16"}
SHAPES = VARIANTS | {
    "wide experts": VARIANTS["mistral"] | QWEN3_MOE_FP8,
    "no groups": {"num_key_value_heads": 6},
    "groups of 7": {"num_attention_heads": 7, "num_key_value_heads": 1, "head_dim": 48},
}
PROMPT = Random(0).choices(range(260), k=101)


@pytest.fixture(autouse=True)
def native(monkeypatch):
    monkeypatch.setenv(CHOICE, "native")


def builds(monkeypatch):
    """Use each build that this processor runs, in turn."""
    for name in kernel.BUILDS:
        build = importlib.import_module(f"{kernel.__package__}.{name}")
        monkeypatch.setattr(native_engine, "kernel", build)
        yield name


def opened(folder, blocks=8):
    pin = Llama().pin(folder, {})
    what = folder, pin, range(pin.layers)
    weights = {name: aligned_copy(x, x.dtype) for name, x in Llama().read_weights(*what)}
    cache = empty_cache(Llama().layout(*what).planes, blocks)
    for plane in cache:
        plane[:] = 255  # An earlier owner has left NaN.
    memory = {"weights": weights, "cache": cache, "blocks": blocks}
    return Llama().open_slice(*what, **memory, device="", settings={"threads": 3})


def rows_in_chunks(folder, size):
    whole, rows = opened(folder), np.zeros((len(PROMPT), 96), np.float32)
    table = sequence_table(PROMPT, Options(1), [5, 3, 7, 0, 1, 6, 2])
    for at in range(0, len(PROMPT), size):
        whole.run([(table[at : at + size], rows[at : at + size].view(np.uint8))])
    return rows, whole.logits(rows)


@pytest.mark.native
@pytest.mark.parametrize("precision", ["bfloat16", "float32"])
@pytest.mark.parametrize("shape", SHAPES)
def test_every_build_and_chunk_size_gives_the_same_bits(tmp_path, monkeypatch, shape, precision):
    folder = tiny_model(tmp_path, **SHAPES[shape], torch_dtype=precision)
    rows, logits = rows_in_chunks(folder, len(PROMPT))
    assert np.isfinite(logits).all()
    for build, size in zip(builds(monkeypatch), [13, 2, 101, 5], strict=False):
        for found in rows_in_chunks(folder, size), rows_in_chunks(folder, 1):
            assert (found[0].tobytes(), found[1].tobytes()) == (rows.tobytes(), logits.tobytes()), (
                build
            )


def scaled_down(tensor, random, axis, most):
    """Scale each row or column by its own power of two, down into the subnormal numbers."""
    shape = [size if at == axis else 1 for at, size in enumerate(tensor.shape)]
    tensor[:] = np.ldexp(tensor.astype(np.float32), -random.integers(0, most, shape))


@pytest.mark.native
@pytest.mark.parametrize("least", [0, 40, 52, 60, 70, 125])
def test_a_product_is_as_defined_in_every_build_however_small_its_numbers(
    tmp_path, monkeypatch, least
):
    """The instruction takes subnormal operands and sums for zero, and `fmaf` does not."""
    random = np.random.default_rng(least)
    with edit_tensors(tiny_model(tmp_path, **BF16, rms_norm_eps=1e-30)) as tensors:
        norm, matrix = tensors["model.norm.weight"], tensors["lm_head.weight"]
        scaled_down(matrix, random, 0, 135)
        norm[:] = np.ldexp(norm.astype(np.float32), -least - random.integers(0, 6, len(norm)))
        matrix[:20, 2::2], matrix[:20, 3::2] = matrix[:20, 1:-1:2], -matrix[:20, 1:-1:2]
    x = random.choice(np.float32([-1, 1]), (9, len(norm)))  # The norm then only scales it.
    left, right = (each.astype(np.float64) for each in (x * norm.astype(np.float32), matrix))
    left, right = (np.where(np.abs(each) < 2.0**-56, 0, each) for each in (left, right))
    sums = np.zeros((len(x), len(matrix)), np.float32)
    for at in np.arange(len(norm)) ^ 1:
        sums = (sums + np.outer(left[:, at], right[:, at])).astype(np.float32)
    assert sums.any() == (least <= 56)
    for build in builds(monkeypatch):
        assert opened(tmp_path).logits(x).tobytes() == sums.tobytes(), build


@pytest.mark.native
def test_attention_to_tiny_values_has_the_same_bits_in_every_build(tmp_path, monkeypatch):
    random = np.random.default_rng(0)
    with edit_tensors(tiny_model(tmp_path, **BF16, dtype="float32")) as tensors:
        for layer in range(3):
            q, v, o = (tensors[f"model.layers.{layer}.self_attn.{x}_proj.weight"] for x in "qvo")
            q *= 10  # Most weights of the softmax are then tiny too.
            powers = random.integers(0, 127, (3, 1, 16))
            v[:] = np.ldexp(v, -powers.reshape(-1, 1))
            o[:] = np.ldexp(o, powers.repeat(2, 1).ravel())
    found = [rows_in_chunks(tmp_path, 101)[0] for _ in builds(monkeypatch)]
    assert np.isfinite(found).all() and len({rows.tobytes() for rows in found}) == 1


@pytest.mark.parametrize("shape", ["llama 3", "mistral", "qwen2", "mixtral", "qwen3 moe in fp8"])
def test_bf16_conforms(tmp_path, shape):
    conformance = Conformance(tiny_model(tmp_path, **SHAPES[shape], **BF16))
    conformance.refusals()
    for seed in range(6):
        conformance.trial(Random(f"{shape} {seed}"))


@pytest.mark.parametrize("shape", SHAPES)
def test_bf16_is_near_float32(tmp_path, shape):
    folder = tiny_model(tmp_path, **SHAPES[shape])
    [narrow], [wide] = (logits_of(folder, [PROMPT], 2, each) for each in ("bfloat16", "float32"))
    # Now and then a row goes to another expert.
    assert 0 < np.median(np.abs(narrow - wide)) < 0.03 * wide.std()


def test_the_real_model_is_as_near_float32_as_transformers_is_in_bf16():
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    torch.set_num_threads(1)
    folder = real_model()
    prompt = Llama().tokenizer(folder, Llama().pin(folder, {})).text(" ".join(TEXTS)).tolist()[:200]
    [narrow], [wide] = (logits_of(folder, [prompt], 2, each) for each in ("auto", "float32"))
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.bfloat16)
    with torch.no_grad():
        theirs = model(torch.tensor([prompt])).logits[0].float()
    ours, exact, theirs = (torch.as_tensor(x).log_softmax(1) for x in (narrow, wide, theirs))
    assert 0 < (ours - exact).abs().mean() < (theirs - exact).abs().mean()
    assert abs((ours - exact)[range(199), prompt[1:]].mean()) < np.log(1.005)


@pytest.mark.parametrize(
    ("written", "setting", "is_bf16"),
    [
        ({}, "auto", False),
        ({"torch_dtype": "float16"}, "auto", False),
        (BF16, "auto", True),
        (BF16, "float32", False),
        ({}, "bfloat16", True),
    ],
)
def test_a_generation_pins_its_precision_and_is_sized_by_it(tmp_path, written, setting, is_bf16):
    folder = tiny_model(tmp_path, **written)
    for pin in (make(folder, {"precision": setting}) for make in (Llama().pin, Llama().outline)):
        assert ("bfloat16" in pin.arithmetic) == is_bf16
        layer = Llama().layout(folder, pin, range(1)).planes[2]
        assert layer == 16 * 2 * 3 * 16 * (2 if is_bf16 else 4)


def test_a_saved_generation_keeps_its_bits_and_reference_computes_in_either(tmp_path):
    folder = tiny_model(tmp_path, **BF16)
    body = json.dumps({"prompt": PROMPT, "max_tokens": 60, "seed": 1, "ignore_eos": True})
    texts = set()
    for precision in "bfloat16", "float32":
        saved = Reference(folder, pin=Llama().pin(folder, {"precision": precision}))
        tokens = saved.generate(PROMPT, Options(60, seed=1, ignore_eos=True))
        text = b"".join(text for _, text, _ in tokens).decode(errors="replace")
        command = [sys.executable, "-m", "ringserve", "reference", folder, "--precision", precision]
        printed = subprocess.run(command, input=body.encode(), capture_output=True, check=True)
        assert json.loads(printed.stdout)["choices"][0]["text"] == text
        texts.add(text)
    assert len(texts) == 2


def test_the_torch_engine_computes_only_in_float32(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    native_pin = Llama().pin(tiny_model(tmp_path, **BF16), {})
    monkeypatch.setenv(CHOICE, "torch")
    assert "bfloat16" not in Llama().pin(tmp_path, {}).arithmetic
    with pytest.raises(ModelError, match="only in float32"):
        Llama().pin(tmp_path, {"precision": "bfloat16"})
    with pytest.raises(ModelError, match=r"torch.* differs from .*bfloat16"):
        Llama().verify(tmp_path, native_pin, range(1))
