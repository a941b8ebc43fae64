"""The native engine checks all the memory that it reads, in the pass that reads it."""

import os
import subprocess
import sys
from itertools import product

import numpy as np
import pytest

from ringserve.backends.answer import Options
from ringserve.backends.interface import DamagedError
from ringserve.backends.memory import aligned_copy, empty_cache
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.rows import BLOCK_ROWS, SAMPLE

models = pytest.importorskip("tests.backends.models")
pytestmark = pytest.mark.native

VARIANTS = {
    "llama": {},
    "wide heads": {"head_dim": 80, "num_key_value_heads": 1, "num_attention_heads": 6},
    "bias": {"model_type": "qwen2", "dtype": "float32"},
    "head norms": {"model_type": "qwen3", "head_dim": 32},
    "experts in fp8": models.QWEN3_MOE_FP8 | {"num_experts": 5},  # Each row uses them all.
}
VARIANTS |= {f"{name}, bf16": each | {"torch_dtype": "bfloat16"} for name, each in VARIANTS.items()}
TABLE = sequence_table([0] * 128, Options(1), [4, 2, 5, 6, 0, 7, 8, 9])


class Model:
    def __init__(self, folder, variant):
        backend = backend_for(models.tiny_model(folder, **VARIANTS[variant]))
        self.pin = backend.pin(folder, {})
        what = folder, self.pin, range(self.pin.layers)
        self.weights = {name: aligned_copy(x, x.dtype) for name, x in backend.read_weights(*what)}
        self.cache = empty_cache(backend.layout(*what).planes, 10)
        memory = {"weights": self.weights, "cache": self.cache, "blocks": 10}
        self.slice = backend.open_slice(*what, **memory, device="", settings={"threads": 2})

    def run(self, table):
        table = table.copy()
        table["flags"][-1] = SAMPLE
        self.slice.run([(table, np.empty((len(table), self.pin.row_bytes), np.uint8))])

    def notices(self, table, words, at, kind):
        words[at] ^= 1 << at % 32
        with pytest.raises(DamagedError, match=kind):
            self.run(table)
        words[at] ^= 1 << at % 32


@pytest.mark.parametrize(("rows", "variant"), [(75, "llama"), *product([1, 11], VARIANTS)])
def test_a_change_to_any_tensor_is_noticed(tmp_path, variant, rows):
    model = Model(tmp_path, variant)
    for name, tensor in model.weights.items():
        if not name.startswith("file/"):
            words = (tensor[:1] if name.startswith("embedding") else tensor).ravel().view("u4")
            for at in 0, len(words) // 3, len(words) - 1:
                model.notices(TABLE[:rows], words, at, "weights")
    model.run(TABLE[:rows])


@pytest.mark.parametrize("variant", ["llama", "wide heads", "llama, bf16", "wide heads, bf16"])
@pytest.mark.parametrize("rows", [1, 2, 3])
def test_a_change_to_any_word_of_the_cache_that_is_read_is_noticed(tmp_path, variant, rows):
    model, held = Model(tmp_path, variant), 5 * BLOCK_ROWS + 3
    for plane in model.cache:
        plane[:] = 255  # An earlier owner's, which is no damage.
    model.run(TABLE[:held])
    planes = [plane.view(np.uint32).ravel() for plane in model.cache]
    for words, written in [(words, np.flatnonzero(words != 2**32 - 1)) for words in planes]:
        for at in np.random.default_rng(1).permutation(written)[:60].tolist():
            model.notices(TABLE[held : held + rows], words, at, "cache")
    model.run(TABLE[held : held + rows])


@pytest.mark.parametrize("parent", [3, 10, 2**32 - 1])
def test_a_link_to_another_block_is_noticed(tmp_path, parent):
    model = Model(tmp_path, "llama")
    model.run(sequence_table(range(BLOCK_ROWS), Options(1), [3]))
    model.run(TABLE[:20])
    model.cache[0].view(np.uint32)[2] = parent
    with pytest.raises(DamagedError, match="cache"):
        model.run(TABLE[20:21])


def test_a_block_whose_memory_was_taken_away_is_noticed(tmp_path):
    model = Model(tmp_path, "llama")
    model.run(TABLE[:20])
    for plane in model.cache:
        plane[4] = 0
    with pytest.raises(DamagedError, match="cache"):
        model.run(TABLE[20:21])


@pytest.mark.skipif(
    "asan" in os.environ.get("LD_PRELOAD", ""), reason="the sanitizer makes every frame larger"
)
def test_a_long_prompt_runs_on_threads_with_small_stacks(tmp_path):
    models.tiny_model(tmp_path, max_position_embeddings=8192, num_attention_heads=3)
    code = f"""
import threading, pathlib, concurrent.futures as futures, numpy as np
from ringserve.backends.answer import Options
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
backend = backend_for(folder := pathlib.Path({str(tmp_path)!r}))
pin = backend.pin(folder, {{}})
layer = backend.load(folder, pin, range(1), blocks=512, device="", settings={{"threads": 2}})
table = sequence_table([0] * 8192, Options(1), range(512))
threading.stack_size(128 << 10)
batch = table, np.empty((len(table), pin.row_bytes), np.uint8)
futures.ThreadPoolExecutor(1).submit(layer.run, [batch]).result()
"""
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
