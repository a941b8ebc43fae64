"""Llama-family model folders for tests."""

import functools
import json
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from ringserve.backends.interface import ModelError
from ringserve.backends.registry import resolve_model

REAL_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
TEMPLATE = (
    "{% for m in messages %}<|start|>{{ m.role }}\n{{ m.content }}{{ eos_token }}{% endfor %}"
    "<|start|>assistant{{ '\n' }}"
)


@functools.cache
def real_model():
    try:
        return resolve_model(REAL_MODEL, Path(__file__).parent)
    except ModelError as error:
        pytest.skip(str(error))


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_bytes()) | changes))


def tiny_model(folder, seed=0, dtype="bfloat16", shards=1, **changes):
    """Write three layers of random weights, with a token for each byte."""
    tokenizers = pytest.importorskip("tokenizers")
    checkpoint = pytest.importorskip("ringserve.backends.llama.checkpoint")
    config = {
        "model_type": "llama",
        "num_hidden_layers": 3,
        "hidden_size": 96,
        "intermediate_size": 176,
        "num_attention_heads": 6,
        "num_key_value_heads": 3,
        "vocab_size": 260,
        "max_position_embeddings": 512,
        "rope_theta": 500.0,
    }
    folder.mkdir(exist_ok=True)
    (folder / "config.json").write_text(json.dumps(config | changes))

    random = np.random.default_rng(seed)
    shapes = checkpoint.Checkpoint(folder, None).shapes(range(3))
    weight_map = {}
    for name in shapes:
        shard = int(name.split(".")[2]) if "layers" in name else 0
        weight_map[name] = f"model-{shard}.safetensors" if shards > 1 else "model.safetensors"
    for file in dict.fromkeys(weight_map.values()):
        tensors = {
            name: random.normal("norm" in name, 0.15, shape).astype(dtype)
            for name, shape in shapes.items()
            if weight_map[name] == file
        }
        safetensors.numpy.save_file(tensors, folder / file)
    if shards > 1:
        (folder / checkpoint.INDEX).write_text(
            json.dumps({"metadata": {}, "weight_map": weight_map})
        )

    byte_level = tokenizers.pre_tokenizers.ByteLevel
    vocabulary = {piece: token for token, piece in enumerate(sorted(byte_level.alphabet()))}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer = byte_level(add_prefix_space=False)
    tokenizer.decoder = tokenizers.decoders.ByteLevel()
    tokenizer.add_special_tokens(["<|start|>", "<|end|>"])
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"chat_template": TEMPLATE, "eos_token": "<|end|>"}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
    return folder
