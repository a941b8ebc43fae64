"""Writes random weights in SmolLM2-135M's shape, with GPT-2's tokenizer, to the given folder.

It is for timing on a machine that lacks the trained model. The vocabulary is 2% larger.
"""

import json
import sys
from pathlib import Path

import ml_dtypes  # noqa: F401  It teaches NumPy the name "bfloat16".
import numpy as np
import safetensors.numpy
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

from ringserve.backends.llama.config import parse_config
from ringserve.backends.llama.tensors import EMBEDDING, slice_shapes

CONFIG = {
    "model_type": "llama",
    "num_hidden_layers": 30,
    "hidden_size": 576,
    "intermediate_size": 1536,
    "num_attention_heads": 9,
    "num_key_value_heads": 3,
    "vocab_size": 50_257,
    "eos_token_id": 50_256,
    "max_position_embeddings": 8192,
    "tie_word_embeddings": True,
}


def main(folder):
    folder.mkdir(parents=True)
    (folder / "config.json").write_text(json.dumps(CONFIG))
    tokenizer = Tokenizer.from_file(hf_hub_download("openai-community/gpt2", "tokenizer.json"))
    tokenizer.save(str(folder / "tokenizer.json"))
    random = np.random.default_rng(1)
    shapes = slice_shapes(parse_config(folder, CONFIG), range(30), EMBEDDING, EMBEDDING)
    tensors = {
        name: random.normal("norm" in name, 0.03, shape).astype("bfloat16")
        for name, shape in shapes.items()
    }
    # llama.cpp's server fails an answer that is not valid UTF-8, so only words may be picked.
    texts = tokenizer.decode_batch([[token] for token in range(CONFIG["vocab_size"])])
    tensors[EMBEDDING][[not (text.isascii() and text.strip().isalpha()) for text in texts]] = 0
    safetensors.numpy.save_file(tensors, folder / "model.safetensors", {"format": "pt"})


if __name__ == "__main__":
    main(Path(sys.argv[1]))
