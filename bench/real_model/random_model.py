"""Writes random weights in a SmolLM2 model's shape: random_model.py FOLDER [135M|360M].

It is for timing on a machine that lacks the trained model. Its tokens are bytes and short words.
"""

import json
import string
import sys
from itertools import chain, islice, product
from pathlib import Path

import ml_dtypes  # noqa: F401  It teaches NumPy the name "bfloat16".
import numpy as np
import safetensors.numpy
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from ringserve.backends.llama.config import parse_config
from ringserve.backends.llama.tensors import EMBEDDING, slice_shapes

TOKENS = 49_152
COMMON = {
    "model_type": "llama",
    "torch_dtype": "bfloat16",
    "vocab_size": TOKENS,
    "eos_token_id": 0,
    "max_position_embeddings": 8192,
    "tie_word_embeddings": True,
}
SIZES = "num_hidden_layers hidden_size intermediate_size num_attention_heads num_key_value_heads"
SHAPES = {"135M": (30, 576, 1536, 9, 3), "360M": (32, 960, 2560, 15, 5)}


def write_tokenizer(path):
    words = chain.from_iterable(product(string.ascii_letters, repeat=n) for n in (2, 3))
    merges = [("".join(word[:-1]), word[-1]) for word in islice(words, TOKENS - 257)]
    pieces = ["<|end|>", *sorted(pre_tokenizers.ByteLevel.alphabet()), *map("".join, merges)]
    tokenizer = Tokenizer(models.BPE({piece: at for at, piece in enumerate(pieces)}, merges))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(pieces[:1])
    tokenizer.save(str(path))


def main(folder, shape="135M"):
    folder.mkdir(parents=True)
    config = COMMON | dict(zip(SIZES.split(), SHAPES[shape], strict=True))
    (folder / "config.json").write_text(json.dumps(config))
    write_tokenizer(folder / "tokenizer.json")
    random, layers = np.random.default_rng(1), range(config["num_hidden_layers"])
    shapes = slice_shapes(parse_config(folder, config), layers, EMBEDDING, EMBEDDING)
    tensors = {
        name: random.normal("norm" in name, 0.03, shape).astype("bfloat16")
        for name, shape in shapes.items()
    }
    # llama.cpp's server fails an answer that is not valid UTF-8, so only words may be picked.
    tensors[EMBEDDING][:257] /= 8
    safetensors.numpy.save_file(tensors, folder / "model.safetensors", {"format": "pt"})


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
