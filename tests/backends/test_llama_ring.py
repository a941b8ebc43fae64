"""The real model on real processes. The history checker judges every answer and the usage."""

import json
import re
import shutil
import subprocess
from contextlib import closing

import httpx
import pytest
import safetensors.numpy

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.llama.engine import CHOICE
from ringserve.backends.registry import backend_for
from ringserve.proof.client import Request
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.trial import Trial
from ringserve.proof.watch import settle
from tests.backends.models import QWEN3_MOE, QWEN3_MOE_FP8, real_model, tiny_model

STREAMS = 64
PATIENT = {"queue_s": 600, "stall_s": 600}
QUESTIONS = ["Name {} rivers.", "Count up from {}.", "Draw {} emoji 🙂", "東京の天気 {}"]


def changed_weights(folder):
    shutil.copytree(real_model(), folder)
    tensors = safetensors.numpy.load_file(folder / "model.safetensors")
    tensors["model.layers.13.mlp.down_proj.weight"] *= -2
    safetensors.numpy.save_file(tensors, folder / "model.safetensors")
    return folder


def test_answers_and_usage_are_exact_through_a_killed_stage_and_a_reload(cluster):
    first = cluster.plan(ring("r", "h1 h2 h3", [1, 22, 7]), model=real_model(), limits=PATIENT)
    changed = changed_weights(cluster.root / "changed")
    second = cluster.plan(ring("r", "h3 h1 h1 h2", [13, 1, 15, 1]), model=changed, limits=PATIENT)

    with closing(Trial(cluster, first)) as trial:

        def ask(number, tokens):
            body = {
                "model": "m",
                "messages": [{"role": "user", "content": QUESTIONS[number % 4].format(number)}],
                "max_tokens": tokens,
                "min_tokens": tokens - 2,
                "temperature": [0, 0.7, 1.3][number % 3],
                "top_p": [1, 0.9][number % 2],
                "seed": number,
                "stream": True,
                "stream_options": {"include_usage": True},
            }
            return trial.traffic.send(Request(cluster.gateways[0], body))

        before = ask(0, 12).result()
        answers = [ask(number, 8 + number % 9) for number in range(1, STREAMS + 1)]
        wait_for(lambda: trial.traffic.streaming() >= 4, "answers to be under way")
        cluster.signal_stage(next(stage for stage in cluster.stages() if stage.index == 1))
        assert {answer.result().outcome for answer in answers} == {"complete"}
        assert any(answer.result().tokens[1] for answer in answers), "no prefix was reused"
        assert any(stage["repeated_rows"] for stage in cluster.json("usage")["stages"])

        answers = [ask(number, 100) for number in range(3)]
        wait_for(trial.traffic.streaming, "answers to be under way")
        cluster.load(second)
        answers += [ask(number, 12) for number in range(8)]
        assert {answer.result().outcome for answer in answers} == {"complete"}
        after = answers[3].result()
        assert after.body == before.body
        assert after.generation > before.generation
        assert after.text != before.text
        verdict = trial.conclude()
    assert not verdict.violations, verdict


def test_experts_in_bf16_are_exact_through_a_killed_stage_and_a_killed_host(cluster):
    model = tiny_model(cluster.root / "tiny", **QWEN3_MOE, torch_dtype="bfloat16")
    assert "bfloat16" in backend_for(model).pin(model, {}).arithmetic
    plan = cluster.plan(ring("r", "h1 h2 h3", 3, standby="h4"), model=model, limits=PATIENT)
    with closing(Trial(cluster, plan)) as trial:

        def ask(seed):
            body = {"model": "m", "prompt": QUESTIONS[seed % 4].format(seed), "seed": seed}
            body |= {"max_tokens": 100, "min_tokens": 98, "stream": True}
            body |= {"stream_options": {"include_usage": True}}
            return trial.traffic.send(Request(cluster.gateways[0], body))

        for number, strike in enumerate(
            [
                lambda: cluster.signal_stage(cluster.stages()[1]),
                lambda: cluster.kill("h3", whole_host=True),
            ]
        ):
            answers = [ask(seed + STREAMS * number) for seed in range(STREAMS)]
            wait_for(lambda: trial.traffic.streaming() >= 4, "answers to be under way")
            strike()
            assert {answer.result().outcome for answer in answers} == {"complete"}
        cluster.restart("h3")
        assert any(stage["repeated_rows"] for stage in cluster.json("usage")["stages"])
        verdict = trial.conclude()
    assert not verdict.violations, verdict
    assert verdict.word(1) == "held"


def test_the_seed_that_a_request_is_given_repeats_its_answer_in_the_reference(cluster):
    model = tiny_model(cluster.root / "tiny")
    cluster.up(cluster.plan(ring("r", "h1 h2", 3), model=model))
    body = {"model": "m", "prompt": "Hi", "max_tokens": 40, "ignore_eos": True}
    url = f"{cluster.gateways[0]}/v1/completions"
    one, other = (httpx.post(url, json=body, timeout=120).json() for _ in range(2))
    assert one["choices"] != other["choices"]
    repeated = subprocess.run(
        [*RINGSERVE, "reference", model],
        input=json.dumps(body | {"seed": one["seed"]}).encode(),
        stdout=subprocess.PIPE,
        check=True,
    )
    assert json.loads(repeated.stdout)["choices"] == one["choices"]


def test_hosts_with_other_arithmetic_refuse_the_load_and_the_old_one_serves_on(
    cluster, monkeypatch
):
    if pytest.importorskip("torch").backends.cpu.get_cpu_capability() == "DEFAULT":
        pytest.skip("this processor has only one instruction set")
    monkeypatch.setenv(CHOICE, "torch")
    plan = cluster.plan(ring("r", "h1 h2", 3), model=tiny_model(cluster.root / "tiny"))
    cluster.up(plan)
    monkeypatch.setenv("ATEN_CPU_CAPABILITY", "default")
    error = cluster.load(plan, check=False).error
    assert re.search(r"h[12].*arithmetic .* differs from .*torch .* DEFAULT", error), error
    assert [load["state"] for load in cluster.json("status")["loads"]] == ["serving", "failed"]
    assert httpx.get(f"{cluster.gateways[0]}/health", timeout=120).is_success


@pytest.mark.parametrize(
    ("engine", "kind"),
    [("native", {}), ("torch", {}), ("native", QWEN3_MOE_FP8)],
    ids=["native", "torch", "experts"],
)
def test_a_cache_that_outlived_its_processes_gives_the_same_penalties(
    cluster, monkeypatch, engine, kind
):
    if engine == "torch":
        pytest.importorskip("torch")
    monkeypatch.setenv(CHOICE, engine)
    cluster.up(cluster.plan(ring("r", "h1 h2", 3), model=tiny_model(cluster.root / "tiny", **kind)))
    body = {"model": "m", "prompt": list(range(5, 105)), "max_tokens": 40, "ignore_eos": True}
    body |= {"seed": 1, "repetition_penalty": 2, "frequency_penalty": 1}

    def ask():
        return httpx.post(f"{cluster.gateways[0]}/v1/completions", json=body, timeout=120).json()

    first = ask()
    for stage in cluster.stages():
        cluster.signal_stage(stage)
    wait_for(lambda: len(cluster.stages()) == 2, "the stages to start again")
    settle(cluster)
    cluster.restart("h2")
    settle(cluster)
    again = ask()
    assert again["usage"]["prompt_tokens_details"]["cached_tokens"] == 96
    assert again["choices"] == first["choices"]
