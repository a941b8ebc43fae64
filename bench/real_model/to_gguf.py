"""Converts a Llama folder with a byte-level tokenizer to GGUF, for llama.cpp."""

import json

import gguf
import numpy as np

from ringserve.backends.llama.checkpoint import Checkpoint


def write_gguf(folder, path, precision):
    checkpoint = Checkpoint(folder, None)
    config = checkpoint.config
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_block_count(config.num_hidden_layers)
    writer.add_context_length(config.context_tokens)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_head_count(config.num_attention_heads)
    writer.add_head_count_kv(config.num_key_value_heads)
    writer.add_rope_freq_base(config.rope_parameters.rope_theta)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)

    tokenizer = json.loads((folder / "tokenizer.json").read_bytes())
    vocabulary = tokenizer["model"]["vocab"]
    merges = tokenizer["model"]["merges"]
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(sorted(vocabulary, key=vocabulary.get))
    special = {token["id"] for token in tokenizer["added_tokens"]}
    kinds = gguf.TokenType.NORMAL, gguf.TokenType.CONTROL
    writer.add_token_types([kinds[token in special] for token in range(len(vocabulary))])
    writer.add_token_merges([m if isinstance(m, str) else " ".join(m) for m in merges])
    writer.add_eos_token_id(checkpoint.object("config.json")["eos_token_id"])

    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for name, shape in checkpoint.shapes(range(config.num_hidden_layers)).items():
        tensor = checkpoint.tensor(name, shape).astype(np.float32)
        if "q_proj" in name or "k_proj" in name:
            # llama.cpp rotates adjacent dimensions, where transformers pairs a head's two halves.
            tensor = tensor.reshape(-1, 2, config.head_dim // 2, shape[1]).swapaxes(1, 2)
            tensor = tensor.reshape(shape)
        kind = gguf.GGMLQuantizationType[precision.upper() if len(shape) == 2 else "F32"]
        renamed = names.get_name(name, try_suffixes=[".weight"])
        writer.add_tensor(renamed, gguf.quantize(tensor, kind), raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
