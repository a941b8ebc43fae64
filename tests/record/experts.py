"""Small random models with experts, which `transformers` writes and scores: experts.py SEED"""

import sys

import tokenizers
import torch
import transformers

TEMPLATE = (
    "{% for m in messages %}<|start|>{{ m.role }}\n{{ m.content }}<|end|>{% endfor %}"
    "<|start|>assistant:"
)
SHAPE = {"num_hidden_layers": 4, "hidden_size": 64, "intermediate_size": 64, "vocab_size": 258}
SHAPE |= {"num_attention_heads": 4, "num_key_value_heads": 2, "head_dim": 16}
SHAPE |= {"max_position_embeddings": 4096, "initializer_range": 0.15, "eos_token_id": 257}
QWEN = {"num_experts": 8, "num_experts_per_tok": 3, "moe_intermediate_size": 32}


def write(folder, seed, family, **shape):
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(family, **SHAPE, **shape)
    transformers.AutoModelForCausalLM.from_config(config).bfloat16().save_pretrained(folder)
    byte_level = tokenizers.pre_tokenizers.ByteLevel
    vocabulary = {piece: token for token, piece in enumerate(sorted(byte_level.alphabet()))}
    inner = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    inner.pre_tokenizer = byte_level(add_prefix_space=False)
    inner.decoder = tokenizers.decoders.ByteLevel()
    inner.add_special_tokens(["<|start|>", "<|end|>"])
    options = {"tokenizer_object": inner, "eos_token": "<|end|>", "chat_template": TEMPLATE}
    transformers.PreTrainedTokenizerFast(**options).save_pretrained(folder)


def scorer(folder):
    torch.set_num_threads(1)
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)

    @torch.no_grad()
    def score(text):
        ids = torch.tensor(tokenizer.encode(text))
        odds = model(ids[None]).logits[0, :-1].log_softmax(-1)
        return odds.gather(1, ids[1:, None])[:, 0].tolist()

    return score


if __name__ == "__main__":
    seed = int(sys.argv[1])
    write("experts1", seed, "qwen3_moe", **QWEN)
    write("experts2", seed + 1, "mixtral", num_local_experts=4)
    write("experts3", seed + 2, "qwen3_moe", **QWEN, norm_topk_prob=True)
