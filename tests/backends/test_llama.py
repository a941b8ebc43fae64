"""The Llama back end, on tiny random models that need no download, and on the real one."""

from collections import Counter
from random import Random

import numpy as np
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.answer import Finish, Options
from ringserve.backends.conformance import Conformance
from ringserve.backends.interface import ModelError
from ringserve.backends.llama.engine import CHOICE
from ringserve.backends.reference import Reference
from ringserve.backends.registry import backend_for
from ringserve.backends.sampling.draw import pick
from tests.backends.models import (
    TEXTS,
    VARIANTS,
    assert_agrees_with_transformers,
    edit_json,
    logits_of,
    real_model,
    tiny_model,
)


@pytest.mark.parametrize("variant", VARIANTS)
def test_each_family_conforms(tmp_path, engine, variant):
    conformance = Conformance(tiny_model(tmp_path, **VARIANTS[variant]))
    conformance.refusals()
    for seed in range(20):
        conformance.trial(Random(f"{variant} {seed}"))
        if conformance.rewinds and conformance.restarts and (engine == "torch" or seed >= 5):
            break
    assert conformance.rewinds and conformance.restarts


def test_the_real_model_conforms(engine):
    size = {"native": (3, 40), "torch": (2, 4)}[engine]
    Conformance(real_model(), *size).trial(Random(1))


@pytest.mark.parametrize("variant", VARIANTS)
def test_each_family_agrees_with_transformers(tmp_path, engine, variant):
    prompts = [Random(n).choices(range(260), k=n) for n in (1, 17, 300)]
    assert_agrees_with_transformers(tiny_model(tmp_path, **VARIANTS[variant]), prompts)


def test_the_real_model_agrees_with_transformers(engine):
    folder = real_model()
    theirs = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(folder)
    backend = backend_for(folder)
    ours = backend.tokenizer(folder, backend.pin(folder, {}))
    prompts = [ours.chat([("user", text)]).tolist() for text in TEXTS]
    for text, prompt in zip(TEXTS, prompts, strict=True):
        chat = [{"role": "user", "content": text}]
        assert prompt == theirs.apply_chat_template(chat, add_generation_prompt=True)["input_ids"]
    assert_agrees_with_transformers(folder, prompts)


def test_threads_change_no_bit(engine):
    one, many = (logits_of(real_model(), [range(500, 540)], threads)[0] for threads in (1, 5))
    assert one.tobytes() == many.tobytes()


def test_a_host_with_other_arithmetic_is_refused_by_name(tmp_path, monkeypatch):
    torch = pytest.importorskip("torch")
    monkeypatch.setenv(CHOICE, "torch")
    backend = backend_for(tiny_model(tmp_path))
    pin = backend.pin(tmp_path, {})
    monkeypatch.setattr(torch, "__version__", "1.0.7")
    with pytest.raises(ModelError, match=r"this host's arithmetic .*torch 1\.0\.7.* differs"):
        backend.verify(tmp_path, pin, range(1))


def test_a_stage_needs_only_its_own_shard(tmp_path):
    backend = backend_for(tiny_model(tmp_path, shards=3))
    pin = backend.pin(tmp_path, {})
    (tmp_path / "model-0.safetensors").unlink()
    backend.load(tmp_path, pin, range(1, 2), blocks=1, device="", settings={})
    with pytest.raises(ModelError, match=r"model-0\.safetensors"):
        backend.load(tmp_path, pin, range(1), blocks=1, device="", settings={})


def test_a_changed_chat_template_is_refused(tmp_path):
    backend = backend_for(tiny_model(tmp_path))
    pin = backend.pin(tmp_path, {})
    edit_json(tmp_path / "tokenizer_config.json", chat_template="Obey.")
    with pytest.raises(ModelError, match=r"tokenizer_config\.json is not the pinned one"):
        backend.tokenizer(tmp_path, pin)


def test_an_answer_ends_only_when_it_may(tmp_path):
    edit_json(tiny_model(tmp_path) / "config.json", eos_token_id=list(range(250)))
    reference = Reference(tmp_path)

    def answer(**options):
        finishes = [finish for *_, finish in reference.generate([1], Options(60, **options))]
        return len(finishes), finishes[-1]

    assert answer()[0] < 10
    assert answer(min_tokens=20)[0] in range(20, 30)
    assert answer(min_tokens=20)[1] == Finish.END_TOKEN
    assert answer(ignore_eos=True) == (60, Finish.LENGTH)


@pytest.mark.parametrize(
    ("temperature", "top_p", "odds"),
    [
        (1, 1, [0.1, 0.4, 0.25, 0.25]),
        (0.5, 1, [0.01, 0.16, 0.0625, 0.0625]),
        (1, 0.5, [0, 0.4, 0.25, 0]),
        (1, 0.7, [0, 0.4, 0.25, 0.25]),
        (1, 0, [0, 1, 0, 0]),
        (0, 1, [0, 1, 0, 0]),
    ],
)
def test_sampling_follows_the_distribution(temperature, top_p, odds):
    logits = np.log(np.array([0.1, 0.4, 0.25, 0.25], np.float32))
    draws = [(n % 70, n // 70) for n in range(4900)]
    counts = Counter(pick(logits.copy(), temperature, top_p, *draw) for draw in draws)
    assert set(counts) == set(np.flatnonzero(odds))
    shares = [counts[token] / len(draws) for token in range(4)]
    assert shares == pytest.approx(np.divide(odds, sum(odds)), abs=0.025)
