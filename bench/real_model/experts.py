"""Times layers of experts against `transformers`, and shows what uneven use of them does to a step.

    python -m bench.real_model.experts FOLDER [qwen3|qwen3-fp8|mixtral]

It writes a few layers of random weights in the shape of Qwen3-30B-A3B or Mixtral-8x7B to FOLDER,
unless they are there, and uses every core that it may.
"""

import os
import statistics
import sys
import time
from pathlib import Path

import numpy as np
import safetensors.numpy
import torch
from transformers import AutoModelForCausalLM

from ringserve.backends.folder import read_config
from ringserve.backends.llama.backend import Llama
from ringserve.backends.llama.config import parse_config
from ringserve.backends.llama.tensors import EMBEDDING, OUTPUT, slice_shapes
from ringserve.rows import BLOCK_ROWS, ENTRY
from tests.backends.models import edit_json, in_fp8, tiny_model

VOCABULARY = 512
COMMON = {"num_attention_heads": 32, "head_dim": 128, "vocab_size": VOCABULARY}
QWEN3 = {"model_type": "qwen3_moe", "hidden_size": 2048, "num_key_value_heads": 4}
SCHEME = {"quant_method": "fp8", "weight_block_size": [128, 128]}
SHAPES = {
    "qwen3": QWEN3,
    "qwen3-fp8": QWEN3 | {"quantization_config": SCHEME},
    "mixtral": {
        "model_type": "mixtral",
        "num_hidden_layers": 1,
        "hidden_size": 4096,
        "intermediate_size": 14336,
        "num_key_value_heads": 8,
    },
}


def write(folder, settings):
    edit_json(tiny_model(folder) / "config.json", **COMMON, **settings)
    config, random = parse_config(folder, read_config(folder)), np.random.default_rng(0)
    shapes = slice_shapes(config, range(config.num_hidden_layers), EMBEDDING, OUTPUT)
    tensors = {}
    for name in [name for name in shapes if not name.endswith("_scale")]:
        tensor = (random.random(shapes[name], np.float32) - 0.5) * 0.07 + ("norm" in name)
        grid = shapes.get(f"{name}_scale")
        tensors |= in_fp8(name, tensor, grid, SCHEME) if grid else {name: tensor.astype("bfloat16")}
    safetensors.numpy.save_file(tensors, folder / "model.safetensors")


def main(folder, shape="qwen3"):
    folder, backend = Path(folder), Llama()
    if not folder.exists():
        write(folder, SHAPES[shape])
    began = time.perf_counter()
    pin = backend.pin(folder, {})
    pinned = time.perf_counter()
    ours = backend.load(folder, pin, range(pin.layers), blocks=256, device="", settings={})
    print(f"pinned in {pinned - began:.1f} s, loaded in {time.perf_counter() - pinned:.1f} s")
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    torch.set_grad_enabled(False)
    kinds = "bfloat16", "float32"
    models = {kind: AutoModelForCausalLM.from_pretrained(folder, dtype=kind) for kind in kinds}

    def times(tokens):
        """Each token is the first of its own sequence, so its experts depend on it alone."""
        table = np.zeros(len(tokens), ENTRY)
        table["token"], table["slot"] = tokens, BLOCK_ROWS * np.arange(len(tokens))
        began = time.perf_counter()
        ours.run([(table, np.empty((len(tokens), pin.row_bytes), np.uint8))])
        found = {"ours": time.perf_counter() - began}
        found["outside experts"] = found["ours"] - ours.sampling_s
        for kind, model in models.items():
            for mode in "eager", "grouped_mm":
                model.set_experts_implementation(mode)
                began = time.perf_counter()
                model.model(torch.tensor(tokens)[:, None])
                found[f"{kind} {mode}"] = time.perf_counter() - began
        return found

    print("ms: the median of 7 alternating runs, and in brackets the worst")
    for rows, different in (1, 1), (4, 1), (4, 4), (16, 1), (16, 16), (64, 1), (64, 64), (256, 256):
        runs = [times((np.arange(rows) % different + 31 * n) % VOCABULARY) for n in range(8)][1:]
        ms = {name: [1e3 * run[name] for run in runs] for name in runs[0]}
        cells = (f"{name} {statistics.median(t):.1f} ({max(t):.1f})" for name, t in ms.items())
        print(f"{rows} rows, {different} different:", "; ".join(cells), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
