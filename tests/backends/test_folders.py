"""A model folder means what `transformers` takes it to mean, or is refused by name."""

import math
import shutil
from random import Random

import numpy as np
import pytest
import safetensors.numpy

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")


from ringserve.backends import memory
from ringserve.backends.folder import read_config
from ringserve.backends.interface import ModelError
from ringserve.backends.llama.config import parse_config, rotary_table
from ringserve.backends.reference import Reference
from ringserve.backends.registry import backend_for
from tests.backends.models import (
    assert_agrees_with_transformers,
    edit_json,
    edit_tensors,
    tiny_model,
)

PROMPTS = [Random(1).choices(range(260), k=200)]
TRAINED = "original_max_position_embeddings"
LLAMA3 = {"factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
EMBEDDING, OUTPUT = "model.embed_tokens.weight", "lm_head.weight"


def generated_settings(random):
    """A configuration in any of the spellings that versions of transformers and people write."""
    family = random.choice(["llama", "mistral", "qwen2", "qwen3"])
    kind = random.choice(["default", "linear", "llama3", "yarn", "yarn"])
    rotary = {random.choice(["type", "rope_type"]): kind}
    rotary |= {"linear": {"factor": 3.0}, "llama3": LLAMA3, "yarn": {"factor": 4.0}}.get(kind, {})
    settings = {"model_type": family, "rope_theta": random.choice([50.0, 1e4, 1e6])}
    options = [(settings, "tie_word_embeddings", True), (settings, "rms_norm_eps", 0.01)]
    options += [(settings, "head_dim", 32), (settings, "hidden_act", "swish")]
    if kind in ("llama3", "yarn"):
        options += [(rotary, TRAINED, 64), (settings, TRAINED, 100)]
    if kind == "yarn":
        options += [(rotary, "attention_factor", 1.3), (rotary, "truncate", False)]
        options += [(rotary, "beta_fast", 8.0), (rotary, "beta_slow", 2.0)]
    options += [(rotary, "rope_theta", 700.0), (settings, "sliding_window", 300)]
    for table, key, value in options:
        if random.random() < 0.4:
            table[key] = value
    settings[random.choice(["rope_scaling", "rope_parameters"])] = rotary
    return settings | {"dtype": random.choice(["bfloat16", "float16", "float32"])}


@pytest.mark.parametrize("seed", range(40))
def test_generated_folders_agree_with_transformers(tmp_path, seed):
    random = Random(seed)
    folder = tiny_model(tmp_path, seed, shards=random.choice([1, 3]), **generated_settings(random))
    assert_agrees_with_transformers(folder, PROMPTS)


@pytest.mark.parametrize("family", ["llama", "mistral", "qwen2", "qwen3"])
def test_a_folder_that_transformers_saved_agrees(tmp_path, family):
    transformers = pytest.importorskip("transformers")
    folder, saved = tiny_model(tmp_path / "ours", model_type=family), tmp_path / "saved"
    transformers.AutoModelForCausalLM.from_pretrained(folder).save_pretrained(saved)
    transformers.AutoTokenizer.from_pretrained(folder).save_pretrained(saved)
    assert_agrees_with_transformers(saved, PROMPTS)

    # The edit that Qwen's model cards prescribe. It makes transformers forget the saved theta.
    edit_json(saved / "config.json", rope_scaling={"type": "yarn", "factor": 4.0, TRAINED: 64})
    with pytest.raises(ModelError, match="would change rope_theta from 500"):
        Reference(saved)
    edit_json(saved / "config.json", rope_theta=500.0)
    assert_agrees_with_transformers(saved, PROMPTS)


def test_attn_factor_is_refused_with_the_setting_that_applies_it(tmp_path):
    yarn, gain = {"type": "yarn", "factor": 4.0}, (1 + math.log(4) / 10) * 0.8
    tiny_model(tmp_path, rope_scaling=yarn | {"attn_factor": 0.8})
    with pytest.raises(ModelError, match=f"ignores attn_factor.* attention_factor = {gain} "):
        Reference(tmp_path)

    def table():
        return rotary_table(parse_config(tmp_path, read_config(tmp_path)))

    of_an_old_pin = table()
    edit_json(tmp_path / "config.json", rope_scaling=yarn | {"attention_factor": gain})
    assert np.array_equal(table(), of_an_old_pin)
    assert_agrees_with_transformers(tmp_path, PROMPTS)


@pytest.mark.parametrize(
    "rotary",
    [
        {"rope_type": "default"},
        {"rope_type": "linear", "factor": 3.0},
        {"rope_type": "llama3", TRAINED: 8192, **LLAMA3},
        {"rope_type": "yarn", TRAINED: 8192, "factor": 3.0},
        {"rope_type": "yarn", TRAINED: 8192, "factor": 4.0, "truncate": False},
    ],
)
def test_rotary_angles_agree_with_transformers_far_into_the_context(tmp_path, rotary):
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    rotary = rotary | {"rope_theta": 500_000.0}
    tiny_model(tmp_path, head_dim=128, max_position_embeddings=32_768, rope_parameters=rotary)
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=torch.float32)
    cos, sin = model.model.rotary_emb(torch.zeros(1), torch.arange(32_000, 32_768)[None])
    ours = rotary_table(parse_config(tmp_path, read_config(tmp_path)))[32_000:]
    assert np.abs(ours - torch.cat([cos[0, :, :64], sin[0, :, :64]], 1).numpy()).max() < 1e-6


@pytest.mark.parametrize("layers", [range(2), range(2, 3)])
def test_a_slice_opens_on_its_kept_weights_with_the_folder_gone(tmp_path, layers):
    folder = tiny_model(tmp_path / "model")
    for name in ("generation_config.json", "special_tokens_map.json", "added_tokens.json"):
        edit_json(folder / name)
    backend = backend_for(folder)
    what = folder, backend.pin(folder, {}), layers
    read = dict(backend.read_weights(*what))
    how = {"cache": memory.empty_cache(backend.layout(*what).planes, 1), "blocks": 1}

    def opened(names):
        weights = {name: memory.aligned_copy(read[name], read[name].dtype) for name in names}
        return backend.open_slice(*what, weights=weights, **how, device="", settings={})

    assert opened(name for name in read if not name.startswith("file/"))  # As 0.6.0 kept them.
    shutil.rmtree(folder)
    assert opened(read)


@pytest.mark.parametrize("stored", ["both", "equal", "only the head"])
def test_a_stored_output_head_counts_even_if_the_embeddings_are_tied(tmp_path, stored):
    edit_json(tiny_model(tmp_path) / "config.json", tie_word_embeddings=True)
    with edit_tensors(tmp_path) as tensors:
        if stored == "equal":
            tensors[OUTPUT] = tensors[EMBEDDING]
        elif stored == "only the head":
            del tensors[EMBEDDING]
    assert_agrees_with_transformers(tmp_path, PROMPTS)
    assert (OUTPUT in Reference(tmp_path).pin.digests) == (stored != "equal")


def test_one_file_beside_shards_is_refused_until_the_shards_are_gone(tmp_path):
    folder = tiny_model(tmp_path / "old", shards=3)
    shutil.copytree(tiny_model(tmp_path / "new", seed=1), folder, dirs_exist_ok=True)
    with pytest.raises(ModelError, match=r"both model\.safetensors and the shards"):
        Reference(folder)
    for shard in folder.glob("model-*"):
        shard.unlink()
    assert Reference(folder).pin == Reference(tmp_path / "new").pin


def with_tensor(folder, name):
    path = folder / "model.safetensors"
    more = {name: np.ones(8, np.float32)}
    safetensors.numpy.save_file(safetensors.numpy.load_file(path) | more, path)
    return folder


@pytest.mark.parametrize(
    "name", ["score.weight", "lm_head.bias", "v_head.summary.weight", "model.norm.bias"]
)
def test_a_tensor_that_would_not_be_used_is_refused_by_name(tmp_path, name):
    with pytest.raises(ModelError, match=f"holds {name}"):
        Reference(with_tensor(tiny_model(tmp_path), name))


@pytest.mark.parametrize(
    ("file", "name"),
    [
        ("value_head.safetensors", "v_head.summary.weight"),
        ("adapter_model.safetensors", "base_model.model.lm_head.lora_A.weight"),
        ("model-00002-of-00002.safetensors", "score.weight"),
        ("tuned_head.safetensors", OUTPUT),
    ],
)
def test_a_tensor_in_a_file_that_would_not_be_read_is_refused_by_name(tmp_path, file, name):
    safetensors.numpy.save_file({name: np.ones((1, 96), np.float32)}, tiny_model(tmp_path) / file)
    with pytest.raises(ModelError, match=f"{file} holds {name}, which would not be used"):
        Reference(tmp_path)


@pytest.mark.parametrize("file", ["value_head.bin", "model_head.pt", "adapter_model.bin"])
def test_a_pickle_that_is_not_named_as_a_whole_model_is_refused(tmp_path, file):
    (tiny_model(tmp_path) / file).write_bytes(b"PK")
    with pytest.raises(ModelError, match=f"{file} holds weights"):
        Reference(tmp_path)


def test_a_folder_may_hold_the_same_model_again_and_a_trainers_state(tmp_path):
    plain = Reference(tiny_model(tmp_path)).pin
    for file in "model.fp16.safetensors", "tiny-llama.safetensors":
        shutil.copy(tmp_path / "model.safetensors", tmp_path / file)
    renamed = {"layers.0.attention.wq.weight": np.ones(100_000, np.float32)}
    for file in (
        *("consolidated.safetensors", "consolidated-00001-of-00002.safetensors"),
        *("original/model.safetensors", "optimizer.safetensors"),
    ):
        (tmp_path / file).parent.mkdir(exist_ok=True)
        safetensors.numpy.save_file(renamed, tmp_path / file)
    for file in (
        *("pytorch_model-00001-of-00002.bin", "pytorch_model_fsdp.bin", "consolidated.00.pt"),
        *("original/consolidated.00.pth", "onnx/model_q4.onnx", "tiny-q8_0.gguf", "._x.bin"),
        *("training_args.bin", "optimizer.pt", "scheduler.pt", "rng_state_0.pth"),
    ):
        (tmp_path / file).parent.mkdir(exist_ok=True)
        (tmp_path / file).write_bytes(b"PK")
    assert Reference(tmp_path).pin == plain


@pytest.mark.parametrize("is_tied", [False, True])
def test_an_unused_head_inside_a_spare_copy_is_refused(tmp_path, is_tied):
    plain = Reference(tiny_model(tmp_path, tie_word_embeddings=is_tied)).pin
    own = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    own.setdefault("lm_head.weight", own["model.embed_tokens.weight"].copy())
    copy = {f"t{n}": each for n, each in enumerate(own.values())}
    copy |= {"rope.freqs": np.ones(8, np.float32), "t1.qscale_act": np.ones(1, np.float32)}
    safetensors.numpy.save_file(copy, spare := tmp_path / "consolidated.safetensors")
    assert Reference(tmp_path).pin == plain
    safetensors.numpy.save_file(copy | {"v_head.weight": own["model.norm.weight"].copy()}, spare)
    with pytest.raises(ModelError, match="more weights than the model"):
        Reference(tmp_path)


@pytest.mark.parametrize("module", ["model", "model.layers.1.self_attn"])
def test_rotary_tables_are_ignored_as_in_transformers(tmp_path, module):
    plain = Reference(tiny_model(tmp_path)).pin
    assert Reference(with_tensor(tmp_path, f"{module}.rotary_emb.inv_freq")).pin == plain


@pytest.mark.parametrize("stated", [[], None, ["LLaMAForCausalLM"], ["FSDPLlamaForCausalLM"]])
def test_a_chat_model_may_spell_its_architecture_as_its_trainer_did(tmp_path, stated):
    assert Reference(tiny_model(tmp_path, architectures=stated)).pin.layers == 3


def test_a_tensor_in_two_shards_is_refused(tmp_path):
    shard = tiny_model(tmp_path, shards=3) / "model-2.safetensors"
    tensors = safetensors.numpy.load_file(shard)
    safetensors.numpy.save_file(tensors | {OUTPUT: np.ones((260, 96), np.float32)}, shard)
    with pytest.raises(ModelError, match=r"model-2\.safetensors holds lm_head"):
        Reference(tmp_path)


@pytest.mark.parametrize(
    ("file", "change", "named"),
    [
        ("config", {"quantization_config": {"bits": 4}}, "quantization_config"),
        ("config", {"a_new_setting": 2}, "a_new_setting"),
        ("config", {"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ("config", {"auto_map": {"AutoModel": "code.Model"}}, "auto_map"),
        ("config", {"architectures": ["LlamaForSequenceClassification"]}, "SequenceClassification"),
        ("config", {"architectures": ["LlamaModel"]}, "LlamaModel.* only as LlamaForCausalLM"),
        ("config", {"architectures": ["LlamaForCausalLMEagle3"]}, "Eagle3"),
        ("config", {"architectures": ["LlamaForCausalLM", "Qwen2ForCausalLM"]}, "Qwen2"),
        ("config", {"is_causal": False}, "is_causal"),
        ("config", {"attention_chunk_size": 8}, "attention_chunk_size"),
        ("config", {"layer_types": ["sliding_attention"] * 3}, "layer_types"),
        ("config", {"rope_scaling": {"rope_type": "longrope", "factor": 2}}, "longrope"),
        ("config", {"rope_scaling": {"type": "yarn", "factor": 2, "mscale": 1}}, "mscale"),
        ("config", {"rope_scaling": {"type": "linear", "factor": 2, "attn_factor": 2}}, "attn_"),
        ("config", {"rope_scaling": {"type": "linear"}}, "factor"),
        ("config", {"rope_parameters": {"rope_type": "default", "type": "yarn"}}, "yarn"),
        ("config", {"rope_scaling": "yarn"}, "malformed"),
        ("config", {"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ("config", {"hidden_act": "gelu"}, "hidden_act"),
        ("config", {"attention_bias": True}, "attention_bias"),
        ("config", {"num_key_value_heads": 4}, "num_key_value_heads"),
        ("config", {"intermediate_size": 64}, "gate_proj"),
        ("config", {"num_hidden_layers": 4}, r"layers\.3"),
        ("config", {"num_hidden_layers": 2}, r"layers\.2"),
        ("config", {"vocab_size": 200}, "256 tokens"),
        ("generation_config", {"suppress_tokens": [1]}, "suppress_tokens"),
        ("generation_config", {"stop_strings": ["."]}, "stop_strings"),
        ("adapter_config", {}, "adapter"),
        ("tokenizer_config", {"split_special_tokens": True}, "split_special_tokens"),
        ("tokenizer_config", {"fix_mistral_regex": True}, "fix_mistral_regex"),
        ("tokenizer_config", {"tokenizer_class": "T5Tokenizer"}, "T5Tokenizer"),
        ("tokenizer_config", {"added_tokens_decoder": {"3": {"content": "<x>"}}}, "<x>"),
        ("tokenizer_config", {"chat_template": "{{ today() }}"}, "today"),
        ("tokenizer_config", {"chat_template": "Obey."}, r"leave out `messages"),
        ("tokenizer_config", {"chat_template": "{{ [1, 2] | random }}"}, "random"),
        ("tokenizer_config", {"chat_template": "{{ ''.__class__.__mro__ }}"}, "unsafe"),
        ("tokenizer_config", {"chat_template": "{{ namespace(_x=1) }}"}, "unsafe"),
        ("tokenizer_config", {"chat_template": [{"name": "rag", "template": "x"}]}, "default"),
        ("tokenizer", {"model": {"type": "BPE"}}, "tokenizer .* is broken"),
    ],
)
def test_what_would_be_computed_wrongly_is_refused_by_name(tmp_path, file, change, named):
    edit_json(tiny_model(tmp_path) / f"{file}.json", **change)
    with pytest.raises(ModelError, match=named):
        Reference(tmp_path)


@pytest.mark.parametrize(
    ("name", "value", "named"),
    [
        ("model.layers.1.mlp.up_proj.weight", np.nan, "NaN or infinity"),
        (EMBEDDING, np.inf, "NaN or infinity"),
        (EMBEDDING, -np.inf, "NaN or infinity"),
        (OUTPUT, 0, "all zeros"),
        ("model.layers.2.input_layernorm.weight", 0, "all zeros"),
    ],
)
def test_weights_that_cannot_be_a_models_are_refused(tmp_path, name, value, named):
    with edit_tensors(tiny_model(tmp_path)) as tensors:
        tensors[name][-1 if value else ...] = value
    with pytest.raises(ModelError, match=f"{name} .* {named}"):
        Reference(tmp_path)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("generation_config.json", '{"eos_token_id": 7}'),
        ("special_tokens_map.json", '{"bos_token": "<|start|>"}'),
        ("added_tokens.json", '{"<new>": 258}'),
        ("chat_template.jinja", "{{ messages }}"),
        ("additional_chat_templates/tool_use.jinja", "{{ tools }}"),
    ],
)
def test_the_pin_covers_every_file_that_changes_an_answer(tmp_path, name, content):
    backend = backend_for(tiny_model(tmp_path))
    (tmp_path / "chat_template.jinja").write_text("{{ messages[0].content }}")
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text(content)
    pin = backend.pin(tmp_path, {})
    (tmp_path / name).write_text(content + " ")
    with pytest.raises(ModelError, match=f"{name} is not the pinned one"):
        backend.tokenizer(tmp_path, pin)


def test_the_memory_that_a_slice_takes_is_known_beforehand(tmp_path):
    backend = backend_for(tiny_model(tmp_path))
    pin = backend.pin(tmp_path, {})
    weights = sum(
        tensor.nbytes
        for tensor in safetensors.numpy.load_file(tmp_path / "model.safetensors").values()
    )
    links = 10 * (4 + 16 * 4)  # Each block has its parent and its tokens.
    layout = backend.layout(tmp_path, pin, range(3))
    links += 160 * 4 * (1 + 3 * 3)  # A checksum for each token, and each key head of each layer.
    assert (layout.weight_bytes, 10 * layout.block_bytes) == (weights, 160 * 3 * 8 * 48 + links)


def test_a_kernel_without_huge_pages_still_gives_memory(monkeypatch):
    monkeypatch.setattr(memory.mmap, "MADV_NOHUGEPAGE", 12345)  # Which any kernel refuses.
    assert memory.untouched_memory(4096)[:] == bytes(4096)
