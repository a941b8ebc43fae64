"""Llama-family model folders for tests."""

import functools
import itertools
import json
from contextlib import contextmanager
from pathlib import Path

import ml_dtypes  # noqa: F401  It teaches NumPy the name "bfloat16".
import numpy as np
import pytest
import safetensors.numpy

from ringserve.backends.answer import Options
from ringserve.backends.folder import INDEX, read_config
from ringserve.backends.interface import ModelError
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.rows import blocks_for
from ringserve.weights.pinning import resolve_model

REAL_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
TEMPLATE = (
    "{% for m in messages %}<|start|>{{ m.role }}\n{{ m.content }}{{ eos_token }}{% endfor %}"
    "<|start|>assistant{{ '\n' }}"
)
LOGIT_TOLERANCE = 1e-3
_CALLS = {
    "hermes": "{% for c in m.tool_calls %}<tool_call>\n{{ c.function | tojson }}\n</tool_call>"
    "{% endfor %}",
    "mistral": "[TOOL_CALLS] [{% for c in m.tool_calls %}{{ c.function | tojson }}"
    "{{ raise_exception('ids have nine characters') if c.id | length != 9 }}{% endfor %}]",
    "mistral_args": "{% for c in m.tool_calls %}[TOOL_CALLS]{{ c.function.name }}"
    "[CALL_ID]{{ c.id }}[ARGS]{{ c.function.arguments | tojson }}{% endfor %}",
    "llama3": '{% set f = m.tool_calls[0].function %}{"name": "{{ f.name }}", '
    '"parameters": {{ f.arguments | tojson }}}',
}
CALLING_TEMPLATES = {
    name: "{% if tools %}<|start|>tools {{ tools | tojson }}<|end|>{% endif %}"
    "{% for m in messages %}<|start|>{{ m.role }}<:>"
    f"{{% if m.tool_calls %}}{calls}{{% else %}}{{{{ m.content }}}}{{% endif %}}<|end|>"
    "{% endfor %}{% if add_generation_prompt %}<|start|>assistant"
    "{{ cue or ('<told>' if messages[-1].role == 'tool' else '<asked>' if tools else '<:>') }}"
    "{% endif %}"
    for name, calls in _CALLS.items()
}
"""Each writes calls as a family's own template does. Its last token tells a script what to say."""


@functools.cache
def real_model():
    try:
        return resolve_model(REAL_MODEL, Path(__file__).parent)
    except ModelError as error:
        pytest.skip(str(error))


def edit_json(path, **changes):
    written = json.loads(path.read_bytes()) if path.exists() else {}
    path.write_text(json.dumps(written | changes))


def in_fp8(name, matrix, grid, scheme):
    """A matrix and its grid of scales, with the names and types that its publishers use."""
    blocks = matrix.astype(np.float32).reshape(grid[0], len(matrix) // grid[0], grid[1], -1)
    scales = np.abs(blocks).max((1, 3)) / 448
    if scheme["quant_method"] == "compressed-tensors":
        scales = scales.astype("bfloat16")
    values = (blocks / scales[:, None, :, None]).astype("float8_e4m3fn").reshape(matrix.shape)
    if "weight_block_size" in scheme:
        return {name: values, f"{name}_scale_inv": scales}
    if scheme["quant_method"] == "fp8":
        inputs = {name.replace(".weight", ".input_scale"): np.array(0.01, np.float32)}
        return {name: values, f"{name}_scale": scales.reshape(()), **inputs}
    return {name: values, f"{name}_scale": scales}


def compressed_tensors(ignore=(), **weights):
    """A `quantization_config` as LLM Compressor writes it."""
    unused = dict.fromkeys(["actorder", "block_structure", "group_size"]) | {"observer_kwargs": {}}
    common = unused | {"num_bits": 8, "type": "float", "symmetric": True}
    group = {
        "targets": ["Linear"],
        "weights": common | {"strategy": "channel", "dynamic": False, "observer": "mse"} | weights,
        "input_activations": common | {"strategy": "token", "dynamic": True, "observer": None},
        "output_activations": None,
    }
    return {
        "quant_method": "compressed-tensors",
        "format": "float-quantized",
        "quantization_status": "compressed",
        "config_groups": {"group_0": group},
        "ignore": ["lm_head", *ignore],
        "global_compression_ratio": 1.2,
        "kv_cache_scheme": None,
        "sparsity_config": {},
    }


MIXTRAL = {"model_type": "mixtral", "num_local_experts": 4, "intermediate_size": 64}
QWEN3_MOE = {
    "model_type": "qwen3_moe",
    "num_experts": 34,
    "num_experts_per_tok": 5,
    "moe_intermediate_size": 32,
    "intermediate_size": 64,
    "mlp_only_layers": [1],
}
FP8 = {
    "blocks": {
        "quant_method": "fp8",
        "fmt": "e4m3",
        "activation_scheme": "dynamic",
        "weight_block_size": [16, 32],
        "modules_to_not_convert": ["lm_head", "model.layers.1.mlp.gate", "2.self_attn.o_proj"],
    },
    "tensors": {
        "quant_method": "fp8",
        "activation_scheme": "static",
        "ignored_layers": ["lm_head"],
    },
    "channels": compressed_tensors(["re:.*o_proj"]),
    "fbgemm": {
        "quant_method": "fbgemm_fp8",
        "activation_scale_ub": 1200.0,
        "modules_to_not_convert": ["model.layers.0", "model.layers.1.self_attn", "lm_head"],
    },
}
QWEN3_MOE_FP8 = QWEN3_MOE | {"norm_topk_prob": True, "quantization_config": FP8["blocks"]}
LLAMA3 = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
VARIANTS = {
    "llama 3": {"rope_scaling": LLAMA3 | {"original_max_position_embeddings": 64}, "shards": 3},
    "linear": {"rope_scaling": {"type": "linear", "factor": 4.0}, "dtype": "float16"},
    "mistral": {"model_type": "mistral", "head_dim": 80, "num_key_value_heads": 1},
    "qwen2": {"model_type": "qwen2", "tie_word_embeddings": True, "dtype": "float32"},
    "qwen3": {
        "model_type": "qwen3",
        "head_dim": 32,
        "rope_scaling": {"type": "yarn", "factor": 2.0},
    },
    "mixtral": MIXTRAL,
    "qwen3 moe": QWEN3_MOE | {"shards": 3},
    "qwen3 moe in fp8": QWEN3_MOE_FP8,
}
TEXTS = [
    "Hello",
    "def fibonacci(n):\n    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)\n",
    "Grüße aus 東京 🙂, ¿qué tal? 12345.678",
    " ".join(f"Line {n} of a long report says that host {n * 7 % 13} is well." for n in range(40)),
]


def rounded(numbers, dtype):
    """Some versions of `ml_dtypes` round to BF16 by way of float32, and so get other weights."""
    if dtype == "bfloat16":
        fractions, powers = np.frexp(numbers)
        numbers = np.ldexp(np.rint(fractions * 256), powers - 8)
    return numbers.astype(dtype)


def tiny_model(folder, seed=0, dtype="bfloat16", shards=1, **changes):
    """Write three layers of random weights, with a token for each byte."""
    tokenizers = pytest.importorskip("tokenizers")
    names = pytest.importorskip("ringserve.backends.llama.tensors")
    parse_config = pytest.importorskip("ringserve.backends.llama.config").parse_config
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
    parsed = parse_config(folder, config | changes)
    output = names.EMBEDDING if parsed.tie_word_embeddings else names.OUTPUT
    shapes = names.slice_shapes(parsed, range(3), names.EMBEDDING, output)
    weight_map = {}
    for name in shapes:
        shard = int(name.split(".")[2]) if "layers" in name else 0
        weight_map[name] = f"model-{shard}.safetensors" if shards > 1 else "model.safetensors"
    index = {}
    for file in dict.fromkeys(weight_map.values()):
        tensors = {
            name: rounded(random.normal("norm" in name, 0.15, shape), dtype)
            for name, shape in shapes.items()
            if weight_map[name] == file
        }
        for name in [name for name in tensors if f"{name}_scale" in tensors]:
            grid = tensors.pop(f"{name}_scale").shape
            tensors |= in_fp8(name, tensors[name], grid, changes["quantization_config"])
        safetensors.numpy.save_file(tensors, folder / file)
        index |= dict.fromkeys(tensors, file)
    if shards > 1:
        (folder / INDEX).write_text(json.dumps({"metadata": {}, "weight_map": index}))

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


@contextmanager
def edit_tensors(folder):
    tensors = safetensors.numpy.load_file(folder / "model.safetensors")
    yield tensors
    safetensors.numpy.save_file(tensors, folder / "model.safetensors")


def scripted_model(folder, scripts, call_format="hermes", special=()):
    """Write a model that follows scripts: in each list of tokens, each is followed by the next.

    Its layers add nothing, so its logits depend on the newest token alone. A script begins with the
    last token of a prompt, and after its own last token the model ends the answer.
    """
    tokenizers = pytest.importorskip("tokenizers")
    pieces = list(dict.fromkeys(piece for script in scripts for piece in script))
    size = 258 + len(pieces)
    tiny_model(folder, dtype="float32", vocab_size=size, max_position_embeddings=8192)
    (folder / "chat_template.jinja").write_text(CALLING_TEMPLATES[call_format])
    tokenizer = tokenizers.Tokenizer.from_file(str(folder / "tokenizer.json"))
    tokenizer.add_tokens([tokenizers.AddedToken(p, special=p in special) for p in pieces])
    tokenizer.save(str(folder / "tokenizer.json"))
    with edit_tensors(folder) as tensors:
        for name, tensor in tensors.items():
            tensor[:] = "norm" in name
        codes = tensors["model.embed_tokens.weight"]
        codes[:] = np.random.default_rng(0).choice([-1, 1], codes.shape)
        codes[:, 0] /= 2  # No two codes are then at right angles, which would leave no logit.
        for script in scripts:
            ids = [tokenizer.token_to_id(piece) for piece in [*script, "<|end|>"]]
            for token, following in itertools.pairwise(ids):
                tensors["lm_head.weight"][following] += codes[token]
    return folder


def logits_of(folder, prompts, threads=2, precision="auto"):
    backend = backend_for(folder)
    pin = backend.pin(folder, {"precision": precision})
    blocks = blocks_for(max(map(len, prompts)))
    whole = backend.load(
        folder, pin, range(pin.layers), blocks=blocks, device="", settings={"threads": threads}
    )
    found = []
    for prompt in prompts:
        rows = np.empty((len(prompt), pin.row_bytes), np.uint8)
        whole.run([(sequence_table(prompt, Options(1), list(range(blocks))), rows)])
        found.append(whole.logits(rows.view(np.float32)[-200:]).copy())
    return found


def assert_agrees_with_transformers(folder, prompts):
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    if "quantization_config" in read_config(folder):
        pytest.importorskip("accelerate")
    torch.set_num_threads(1)
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    for prompt, ours in zip(prompts, logits_of(folder, prompts, precision="float32"), strict=True):
        with torch.no_grad():
            theirs = model(torch.tensor([prompt]), logits_to_keep=200).logits[0].numpy()
        print(len(prompt), "tokens: logits differ by", np.abs(ours - theirs).max())
        assert theirs.std() > 0.3
        assert np.abs(ours - theirs).max() < LOGIT_TOLERANCE
