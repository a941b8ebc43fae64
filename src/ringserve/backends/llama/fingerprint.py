"""Describes this host's arithmetic, so that a host which would give other bits never serves.

Names and versions make the refusal readable. They cannot cover every cause, such as a compiler's
flags or a BLAS setting, so the description ends with a digest of what a tiny model really computes.
"""

import hashlib
import math

import numpy as np
from msgspec.structs import replace

from ringserve.backends.folder import digest
from ringserve.backends.llama import IN_BF16
from ringserve.backends.llama.config import Config, Experts, rotary_table
from ringserve.backends.llama.engine import Cache, Head, cache_planes, engine_class
from ringserve.backends.llama.fp8 import E4M3, SCALE, Fp8
from ringserve.backends.llama.tensors import Tensor, join_layer, layer_shapes
from ringserve.backends.memory import dtype_named, empty_cache
from ringserve.backends.sampling.draw import pick
from ringserve.rows import BLOCK_ROWS, ENTRY

_ROWS = 3 * BLOCK_ROWS


def arithmetic(config: Config) -> str:
    """BF16 is float32 and more, since matrices of other types still take float32 rows."""
    kind = engine_class()
    found = f"llama, {kind.describe()}, probe {_probe(replace(config, bf16=False))}"
    return f"{found}{IN_BF16} {_probe(config)}" if config.bf16 and kind.has_bf16 else found


def _probe(config: Config) -> str:
    dtype = dtype_named("bfloat16" if config.bf16 else "float32")
    tiny = replace(config, hidden_size=256, intermediate_size=512, vocab_size=512)
    if config.experts:
        tiny = replace(tiny, experts=Experts(8, 3, 64, config.experts.normalised))
    if config.fp8:
        tiny = replace(tiny, fp8=Fp8((1, 16)))
    rotary = rotary_table(config)
    stored = {
        name: _noise(name.removeprefix("model.layers.0."), shape).astype(dtype)
        for name, shape in layer_shapes(tiny, 0).items()
    }
    e4m3 = dtype_named(E4M3)
    narrowed = {name: each.astype(e4m3) for name, each in stored.items() if name + SCALE in stored}
    layer = join_layer(tiny, 0, stored | narrowed)
    head = Head(_noise("norm", (256,)), _noise("output", (512, 256)).astype(dtype))
    cache = Cache(tiny, empty_cache(cache_planes(tiny, 1), _ROWS // BLOCK_ROWS))
    kind = engine_class()
    weights = [kind.arrange_layer(tiny, layer)], kind.arrange_head(tiny, head)
    engine = kind(tiny, *weights, cache, rotary, 1)
    table = np.zeros(min(_ROWS, config.context_tokens), ENTRY)
    table["position"] = table["slot"] = range(len(table))
    table["previous"][1:] = table["slot"][:-1]
    cache.link(table)
    logits = engine.logits(engine.forward(table, _noise("rows", (len(table), 256)))).copy()
    tokens = [pick(row.copy(), 0.8, 0.9, 1, position) for position, row in enumerate(logits)]
    return digest(rotary.data, logits.data, str(tokens).encode())[:12]


def _noise(name: str, shape: tuple[int, ...]) -> Tensor:
    data = hashlib.shake_128(name.encode()).digest(math.prod(shape))
    return (np.frombuffer(data, np.int8).astype(np.float32) / np.float32(300)).reshape(shape)
