"""Several choices and scored prompts on real processes, through the stock client."""

import json
import subprocess

import openai

from ringserve.proof.local import HANG_S, RINGSERVE, wait_for
from ringserve.proof.plans import ring

PATIENT = {"queue_s": 600, "stall_s": 600}
CHAT = {"messages": [{"role": "user", "content": "Say something."}], "model": "m", "seed": 3}
SCHEMA = {"type": "json_schema", "json_schema": {"name": "n", "schema": {"enum": list(range(99))}}}
EVALUATION = {"model": "m", "echo": True, "logprobs": 1, "max_tokens": 1, "temperature": 0}
EVALUATION |= {"prompt": [list(range(5, 250)) * 2, [7, 8], list(range(5, 99))], "seed": 1234}
"""As lm-evaluation-harness sends it."""


def test_choices_and_scores_are_the_references_and_billed_once_through_a_killed_stage(
    cluster, tiny
):
    cluster.up(cluster.plan(ring("r", "h1 h2", 3), model=tiny, limits=PATIENT))
    sdk = openai.OpenAI(
        base_url=f"{cluster.gateways[0]}/v1", api_key="-", max_retries=0, timeout=HANG_S
    )
    long = CHAT | {"n": 3, "max_tokens": 300, "logit_bias": {"257": -100}}
    bodies = [long, CHAT | {"n": 3, "max_tokens": 30, "response_format": SCHEMA}]
    bodies += [EVALUATION, EVALUATION | {"max_tokens": 0}]
    lines = "\n".join(map(json.dumps, bodies))
    printed = subprocess.check_output([*RINGSERVE, "reference", tiny], input=lines.encode())
    expected = list(map(json.loads, printed.splitlines()))

    texts = ["", "", ""]
    for number, chunk in enumerate(sdk.chat.completions.create(**long, stream=True)):
        [choice] = chunk.choices
        texts[choice.index] += choice.delta.content
        if not number:
            cluster.signal_stage(cluster.stages()[-1])
    assert texts == [each["message"]["content"] for each in expected[0]["choices"]]
    for body, reference in zip(bodies[1:], expected[1:], strict=True):
        api = sdk.completions if "prompt" in body else sdk.chat.completions
        assert api.create(**body).to_dict(warnings=False)["choices"] == reference["choices"]

    def usage():
        report = cluster.json("usage", "--by", "tenant")
        return report["complete"] and report["tenants"][0]["completed"] == 4 and report["tenants"]

    [bill] = wait_for(usage, "a complete report of all four requests")
    for name in ("prompt_tokens", "completion_tokens"):
        assert bill[name] == sum(each["usage"][name] for each in expected)
    rows = sum(each["usage"]["total_tokens"] - len(each["choices"]) for each in expected)
    assert bill["rows"] == rows - bill["cached_tokens"]


def test_a_list_computes_its_common_opening_once(cluster):
    cluster.up(cluster.plan(ring("r", "h1 h2", 12), limits=PATIENT))
    sdk = openai.OpenAI(
        base_url=f"{cluster.gateways[0]}/v1", api_key="-", max_retries=0, timeout=HANG_S
    )
    prompts = [[*range(2000), end] for end in range(8)]
    used = sdk.completions.create(model="m", prompt=prompts, max_tokens=1).usage
    assert used.prompt_tokens_details.cached_tokens == 7 * 2000
