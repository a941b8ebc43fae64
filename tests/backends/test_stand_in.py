import json
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.backends.answer import Finish, Options
from ringserve.backends.conformance import Conformance
from ringserve.backends.interface import ModelError, PromptError
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import backend_for, backend_named
from ringserve.backends.stand_in import backend, layers, write_model
from ringserve.backends.stand_in.weights import LANES, ROW_BYTES
from ringserve.system import clock
from tests.backends.oracles import checksums, run_in_numpy

VECTORS = json.loads(Path(__file__).with_name("stand-in-vectors.json").read_bytes())
REASONS = {Finish.END_TOKEN: "stop", Finish.LENGTH: "length"}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    write_model(folder, 30, 1)
    return folder


def load(folder, part, pin=None, blocks=64, **delay):
    chosen = backend_for(folder)
    pin = pin or chosen.pin(folder, delay)
    return chosen.load(folder, pin, part, blocks=blocks, device="", settings=delay)


def batch(rows, blocks=range(16)):
    table = sequence_table(range(rows), Options(1), list(blocks))
    return table, np.zeros((rows, ROW_BYTES), np.uint8)


@pytest.mark.parametrize("kernel", [layers.run_layers, run_in_numpy])
@pytest.mark.parametrize("vector", VECTORS)
def test_the_reference_gives_the_published_vectors(vector, kernel, tmp_path, monkeypatch):
    monkeypatch.setattr(backend, "run_layers", kernel)
    write_model(tmp_path, vector["layers"], vector["weights_seed"])
    reference = Reference(tmp_path)
    prompt = reference.tokenizer.chat([(m["role"], m["content"]) for m in vector["messages"]])
    assert prompt.tolist() == vector["prompt_ids"]
    options = Options(
        vector["max_tokens"], ignore_eos=vector["ignore_eos"], seed=vector["seed"] % 2**64
    )
    _, texts, finishes = zip(*reference.generate(prompt, options), strict=True)
    assert b"".join(texts).decode() == vector["text"]
    assert REASONS[finishes[-1]] == vector["finish_reason"]


@pytest.mark.parametrize(("kernel", "examples"), [(layers.run_layers, 100), (run_in_numpy, 8)])
def test_any_split_batching_and_shared_prefix_gives_the_reference(model, kernel, examples):
    conformance = Conformance(model)

    @settings(deadline=None, max_examples=examples)
    @given(st.randoms(use_true_random=True))
    def trial(random):
        with patch.object(backend, "run_layers", kernel):
            conformance.trial(random)

    conformance.refusals()
    trial()


@pytest.mark.native
@settings(deadline=None, max_examples=50)
@given(
    depth=st.integers(1, 50),
    first=st.booleans(),
    lengths=st.lists(st.integers(1, 40), min_size=1, max_size=4),
    seed=st.integers(0, 2**32),
)
def test_the_native_kernel_equals_numpy(depth, first, lengths, seed):
    random = np.random.default_rng(seed)

    def lanes(*shape):
        return random.integers(2**32, size=shape, dtype=np.uint32)

    # The first sequence's first block is shared by the others, within the same batch.
    tables = [batch(16 + n, [0, *range(1 + 3 * i, 4 + 3 * i)])[0] for i, n in enumerate(lengths)]
    table = np.concatenate([tables[0], *(other[16:] for other in tables[1:])])
    table["token"] = lanes(len(table))
    embed, weights = lanes(LANES) if first else None, lanes(depth, LANES)
    rows, memory = lanes(len(table), LANES).view(np.uint8), lanes(13, depth)
    numpy_rows, numpy_memory = rows.copy(), memory.copy()
    read, written = layers.run_layers(table, rows, embed, weights, memory)
    assert read == (b"" if first else checksums(numpy_rows))
    assert written == checksums(rows)
    run_in_numpy(table, numpy_rows, embed, weights, numpy_memory)
    assert np.array_equal(rows, numpy_rows)
    assert np.array_equal(memory, numpy_memory)


@pytest.mark.native
def test_a_slot_outside_the_cache_is_refused(model):
    with pytest.raises(IndexError):
        load(model, range(2), blocks=1).run([batch(17)])


def test_answers_of_one_reference_can_be_interleaved(model):
    reference = Reference(model)
    prompts = [range(1, length) for length in (2, 17, 40)]
    options = Options(40, ignore_eos=True)
    alone = [tuple(reference.generate(prompt, options)) for prompt in prompts]
    together = zip(*(reference.generate(prompt, options) for prompt in prompts), strict=True)
    assert list(zip(*together, strict=True)) == alone


def test_a_reference_that_reuses_prefixes_gives_the_same_answers_from_fewer_rows(model):
    plain, reusing, options = Reference(model), Reference(model, reuses=True), Options(3)
    prompts = [range(1, end) for end in (500, 600, 97, 33, 700)] + [[*range(1, 200), 7] * 2, [9]]
    for prompt in prompts:
        assert list(reusing.generate(prompt, options)) == list(plain.generate(prompt, options))
    list(reusing.generate(range(5000), options))
    with patch.object(backend, "run_layers", wraps=layers.run_layers) as kernel:
        list(reusing.generate(range(5100), options))
    assert sum(len(call.args[0]) for call in kernel.call_args_list) < 150


def test_batches_take_at_least_their_delay(model):
    stage = load(model, range(4), batch_ms=0.2, row_us=50)
    for _ in range(100):  # Enough to learn the oversleep, and so to wake early.
        started = clock.now()
        stage.wait(started, 10, 3)
        assert clock.now() >= started + 4 * (0.0002 + 10 * 0.00005) * 3


def test_attention_reads_each_sequence_once_a_step_and_attends_from_every_row(model, monkeypatch):
    stage = load(model, range(4), read_ns=1000, attend_ns=10)
    (table, rows), (other, other_rows) = batch(40), batch(10, [20])
    other["session"] = 2
    stage.run([(table[:32], rows[:32]), (table[32:], rows[32:]), (other, other_rows)])
    wakes = []
    monkeypatch.setattr(backend, "_sleep_until", wakes.append)
    stage.wait(0, 50, 3)
    assert wakes == [pytest.approx(4 * ((39 + 9) * 1000e-9 + (780 + 45) * 10e-9) * 3)]


def test_an_unused_cache_takes_no_memory(model):
    before = psutil.Process().memory_info().rss
    stage = load(model, range(30), blocks=10_000_000)
    stage.run([batch(32, [0, 9_999_999])])
    assert psutil.Process().memory_info().rss - before < 50e6


def test_only_the_stage_that_owns_a_changed_tensor_refuses_and_it_does_so_at_once(tmp_path):
    write_model(tmp_path, 4, 1)
    pin = backend_for(tmp_path).pin(tmp_path, {})
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    tensors["layers.2"][7] ^= 2
    safetensors.numpy.save_file(tensors, tmp_path / "model.safetensors")
    load(tmp_path, range(2), pin)
    with pytest.raises(ModelError, match=r"layers\.2 in .*model\.safetensors"):
        load(tmp_path, range(2, 4), pin, load_s=3600)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("config.json", b"{", r"config\.json is not JSON"),
        ("config.json", b'{"model_type": "other"}', "no back end serves the model_type 'other'"),
        ("config.json", b'{"model_type": "stand-in"}', "num_hidden_layers"),
        ("config.json", b'{"model_type": "stand-in", "num_hidden_layers": 3}', r"layers\.2"),
        ("model.safetensors", b"cut short", r"model\.safetensors"),
        ("model.safetensors", safetensors.numpy.save({"embed": np.zeros(4)}), "tensor embed"),
    ],
)
def test_a_broken_folder_is_refused_with_its_cause(tmp_path, name, content, message):
    write_model(tmp_path, 2, 1)
    (tmp_path / name).write_bytes(content)
    with pytest.raises(ModelError, match=message):
        Reference(tmp_path)


@pytest.mark.parametrize("delay", [{"batch_ms": -1}, {"row_us": float("nan")}, {"batchms": 1}])
def test_a_wrong_delay_is_refused_by_name(model, delay):
    with pytest.raises(ModelError, match=next(iter(delay))):
        backend_for(model).pin(model, delay)


def test_a_lone_surrogate_in_a_chat_is_refused(model):
    with pytest.raises(PromptError, match="surrogate"):
        Reference(model).tokenizer.chat([("user", "a \ud83d")])


def test_a_layers_cost_is_what_the_plan_states():
    backend = backend_named("stand-in")
    assert backend.layer_cost({"batch_ms": 1, "row_us": 5, "read_ns": 2}) == (
        1e-3,
        5e-6,
        0,
        2e-9,
        0,
    )
    assert backend.layer_cost({"load_s": 10}) is None
