"""Measures what batch invariance costs: all layers' matrix products, on one thread, three ways."""

import functools
import sys
import time
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from torch.nn.functional import linear, pad

from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.llama.config import rotary_table
from ringserve.backends.llama.engine import Cache, cache_planes
from ringserve.backends.llama.native_engine import NativeEngine, Operation
from ringserve.backends.llama.torch_engine import TILE_ROWS
from ringserve.backends.memory import empty_cache
from ringserve.weights.pinning import resolve_model

PRODUCTS = [Operation.PRODUCT, Operation.ADD_PRODUCT, Operation.GATED_PRODUCT]


def plain(x, matrices):
    return [linear(x[:, : matrix.shape[1]], matrix) for matrix in matrices]


def tiled(x, matrices):
    tiles = pad(x, (0, 0, 0, -len(x) % TILE_ROWS)).split(TILE_ROWS)
    return [
        torch.cat([linear(tile[:, : matrix.shape[1]], matrix) for tile in tiles])
        for matrix in matrices
    ]


def best_ms(work):
    times = []
    for _ in range(5):
        started = time.thread_time()
        work()
        times.append(time.thread_time() - started)
    return min(times) * 1e3


def main(model="HuggingFaceTB/SmolLM2-135M-Instruct"):
    torch.set_num_threads(1)
    checkpoint = Checkpoint(resolve_model(model, Path.cwd()), None)
    config = replace(checkpoint.config, bf16=False)
    layers = [checkpoint.layer(index) for index in range(config.num_hidden_layers)]
    matrices = [
        torch.tensor(matrix.astype(np.float32))
        for layer in layers
        for matrix in (layer.qkv, layer.output, *layer.mlps[0])
    ]
    arranged = (NativeEngine.arrange_layer(config, layer) for layer in layers)
    cache = Cache(config, empty_cache(cache_planes(config, len(layers)), 1))
    native = NativeEngine(config, arranged, None, cache, rotary_table(config), 1)
    steps = np.concatenate(native._layers)
    steps = steps[np.isin(steps[:, 0], PRODUCTS)]
    native._normed[:] = native._mixed[:] = 0.1
    x = torch.randn(256, config.intermediate_size)
    alone = plain(x[:1], matrices)[0][0]
    print("| rows | plain torch, ms | same bits as alone | fixed tiles, ms | native kernel, ms |")
    for rows in (1, 8, 64, 256):
        same = torch.equal(plain(x[:rows], matrices[:1])[0][0], alone)
        ways = [functools.partial(way, x[:rows], matrices) for way in (plain, tiled)]
        ways.append(functools.partial(native._run, steps, x[:rows, : config.hidden_size].numpy()))
        free, fixed, kernel = map(best_ms, ways)
        print(f"| {rows} | {free:.0f} | {same} | {fixed:.0f} | {kernel:.0f} |")


if __name__ == "__main__":
    main(*sys.argv[1:])
