"""What applications send, through the stock SDK and LangChain, on a ring of real processes."""

import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import httpx
import openai
import pydantic
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")
os.environ["LANGSMITH_TRACING"] = os.environ["LANGCHAIN_TRACING_V2"] = "false"

from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.proof.plans import ring
from ringserve.proof.watch import settle
from tests.backends.models import (
    CALLING_TEMPLATES,
    edit_tensors,
    real_model,
    scripted_model,
    tiny_model,
)

PATIENT = {"queue_s": 600, "stall_s": 600}
QUESTION = [{"role": "user", "content": "How warm is it in Paris and in Oslo?"}]
CALLS = [
    *("<asked>", "Let me ", "look.\n", "<tool_call>", '\n{"name": "Weather", "argu'),
    *('ments": {"city": "Par', 'is"}}\n</tool_call>\n<tool_', 'call>\n{"name": "Weather",'),
    *(' "arguments": {"city": "Os', 'lo"}}\n', "</tool_call>"),
]
REPLY = ["<told>", "Paris is ", "warmer."]


class Weather(pydantic.BaseModel):
    """Look up a city's weather."""

    city: str


class Person(pydantic.BaseModel):
    name: str = pydantic.Field(max_length=20)
    age: int = pydantic.Field(ge=0, le=120)
    mood: Literal["glad", "sad"]


def serve(cluster, model, layers=3, **limits):
    cluster.up(
        cluster.plan(
            ring("r", "h1 h2 h3", layers),
            model=model,
            limits=PATIENT | limits,
            llama={"threads": 2},
        )
    )
    return f"{cluster.gateways[0]}/v1"


def sdk(url):
    return openai.OpenAI(base_url=url, api_key="none", max_retries=0)


def langchain(url, **options):
    chat = pytest.importorskip("langchain_openai").ChatOpenAI
    return chat(base_url=url, api_key="none", model="m", max_retries=0, **options)


def test_the_real_model_fills_in_a_class_for_the_sdk_and_for_langchain(cluster):
    url = serve(cluster, real_model(), 30)
    messages = [{"role": "user", "content": "Ann is 31 years old and glad. Describe her in JSON."}]
    ask = {"model": "m", "messages": messages, "response_format": Person, "temperature": 0}
    with sdk(url) as client:
        person = client.chat.completions.parse(**ask).choices[0].message.parsed
        assert (person.name, person.age) == ("Ann", 31)
        with client.chat.completions.stream(**ask, logprobs=True, top_logprobs=2) as stream:
            streamed = stream.get_final_completion().choices[0]
        assert streamed.message.parsed == person
        said = b"".join(bytes(entry.bytes) for entry in streamed.logprobs.content)
        assert said.decode() == streamed.message.content
        with pytest.raises(openai.BadRequestError, match="template would leave out `tools`"):
            client.chat.completions.parse(**ask, tools=[openai.pydantic_function_tool(Weather)])
    model = langchain(url, temperature=0)
    assert model.with_structured_output(Person).invoke(messages) == person

    tokens = httpx.post(f"{cluster.gateways[0]}/tokenize", json={"prompt": "Grüße 🙂"}).json()
    text = httpx.post(f"{cluster.gateways[0]}/detokenize", json={"tokens": tokens["tokens"]})
    assert text.json() == {"prompt": "Grüße 🙂"}


def test_the_sdk_and_langchain_run_a_tool_loop(cluster):
    url = serve(cluster, scripted_model(cluster.root / "scripted", [CALLS, REPLY]))
    ask = {"model": "m", "tools": [openai.pydantic_function_tool(Weather)]}
    with sdk(url) as client:
        first = client.chat.completions.parse(**ask, messages=QUESTION, seed=1).choices[0]
        calls = first.message.tool_calls
        assert (first.finish_reason, first.message.content) == ("tool_calls", "Let me look.")
        assert [call.function.parsed_arguments.city for call in calls] == ["Paris", "Oslo"]
        with client.chat.completions.stream(**ask, messages=QUESTION, seed=1) as stream:
            streamed = stream.get_final_completion().choices[0].message.tool_calls
        assert [(c.id, c.function.arguments) for c in streamed] == [
            (c.id, c.function.arguments) for c in calls
        ]
        results = [{"role": "tool", "tool_call_id": call.id, "content": "9 °C"} for call in calls]
        last = client.chat.completions.create(**ask, messages=[*QUESTION, first.message, *results])
        assert last.choices[0].message.content == "Paris is warmer."

    model = langchain(url).bind_tools([Weather])
    chunks = list(model.stream(QUESTION))
    for reply in (model.invoke(QUESTION), sum(chunks[1:], chunks[0])):
        assert [call["args"] for call in reply.tool_calls] == [{"city": "Paris"}, {"city": "Oslo"}]
        results = [
            {"role": "tool", "tool_call_id": call["id"], "content": "9 °C"}
            for call in reply.tool_calls
        ]
        assert model.invoke([*QUESTION, reply, *results]).content == "Paris is warmer."


def test_langchain_gets_a_class_from_a_forced_call(cluster):
    script = ["<asked>", "<tool_call>", '\n{"name": "Weather", "arguments": {"city": "Oslo"}}\n']
    url = serve(cluster, scripted_model(cluster.root / "scripted", [[*script, "</tool_call>"]]))
    model = langchain(url).with_structured_output(Weather, method="function_calling")
    assert model.invoke(QUESTION) == Weather(city="Oslo")


LONG = {
    "type": "object",
    "properties": {
        "days": {
            "items": {"enum": list("abcdefg")},
            "type": "array",
            "minItems": 250,
            "maxItems": 250,
        }
    },
    "required": ["days"],
    "additionalProperties": False,
}
MANY = {f"field{n}": {"type": "string", "maxLength": n + 1} for n in range(600)}
TOOLS = [{"type": "function", "function": {"name": "plan", "parameters": LONG}}]
ENDLESS = {"ignore_eos": True, "max_tokens": 900}
KINDS = {
    "schema": {"response_format": {"type": "json_schema", "json_schema": {"schema": LONG}}},
    "a schema that is slow to compile": {
        "response_format": {
            "type": "json_schema",
            "json_schema": {"schema": LONG | {"properties": LONG["properties"] | MANY}},
        },
        "max_tokens": 900,
    },
    "tool call": {"tools": TOOLS, "tool_choice": {"function": {"name": "plan"}}},
    "penalties": ENDLESS
    | {"presence_penalty": 1, "frequency_penalty": 0.3, "repetition_penalty": 1.3},
    "truncation": ENDLESS
    | {"top_k": 20, "min_p": 0.05, "logit_bias": {"64": 3}, "stop_token_ids": [259]},
    "logprobs": ENDLESS | {"logprobs": True, "top_logprobs": 3, "stop": ["never ever"]},
    "plain": ENDLESS,
}
KINDS["truncation"]["min_tokens"] = 500


def streamed(url, body, midway):
    """Return what a stream adds up to, and call `midway` once it is well under way."""
    text, arguments, ids, logprobs = "", "", [], []
    with sdk(url) as client:
        chunks = client.chat.completions.create(
            model="m", messages=[], stream=True, extra_body=body
        )
        for number, chunk in enumerate(chunks):
            [choice] = chunk.choices
            text += choice.delta.content or ""
            logprobs += choice.to_dict()["logprobs"]["content"] if choice.logprobs else []
            for call in choice.delta.tool_calls or []:
                arguments += call.function.arguments
                ids += [call.id] if call.id else []
            if number == 20:
                midway()
    return text, arguments, ids, logprobs, choice.finish_reason


def expected(reference, body):
    [choice] = json.loads(answer(reference, json.dumps(body).encode(), 32_768, "m"))["choices"]
    calls = choice["message"].get("tool_calls", [])
    return (
        choice["message"]["content"] or "",
        "".join(call["function"]["arguments"] for call in calls),
        [call["id"] for call in calls],
        choice["logprobs"]["content"] if choice["logprobs"] else [],
        choice["finish_reason"],
    )


def random_model(root):
    folder = tiny_model(root / "tiny", max_position_embeddings=32_768)
    (folder / "chat_template.jinja").write_text(CALLING_TEMPLATES["hermes"])
    return folder


@pytest.fixture(scope="module")
def random_ring(module_cluster):
    folder = random_model(module_cluster.root)
    return serve(module_cluster, folder), Reference(folder)


def body_of(kind, seed):
    return {"messages": QUESTION, "seed": seed, "max_tokens": 2000} | KINDS[kind]


def test_all_kinds_at_once_equal_the_reference_with_and_without_a_cached_prompt(random_ring):
    url, reference = random_ring
    bodies = [body_of(kind, 0) | {"max_tokens": 100, "min_tokens": 0} for kind in KINDS]
    with ThreadPoolExecutor(2 * len(bodies)) as pool:
        answers = list(pool.map(lambda body: streamed(url, body, lambda: None), bodies * 4))
    assert answers == [expected(reference, body) for body in bodies] * 4


@pytest.mark.parametrize(("kind", "host"), list(zip(KINDS, itertools.cycle(["h3", "h1", "h2"]))))
def test_each_kind_of_answer_is_exact_when_a_host_dies_in_its_middle(
    module_cluster, random_ring, kind, host
):
    url, reference = random_ring
    body = body_of(kind, 1)
    streamed(url, body | {"max_tokens": 1, "min_tokens": 0}, None)  # The SDK is slow at first.

    def kill():
        module_cluster.kill(host, whole_host=True)
        assert _running(module_cluster) == 1, "the answer had ended before the host died"
        module_cluster.restart(host)

    assert streamed(url, body, kill) == expected(reference, body)


def test_each_kind_of_answer_is_exact_through_a_full_cache_and_reset_links(cluster):
    """Both rewind a session at the head, with no word to the gateway."""
    folder = random_model(cluster.root)
    url = serve(cluster, folder, cache_rows=4096)
    relay = cluster.relay("h2")
    settle(cluster)
    bodies = [body_of(kind, 2) for kind in KINDS]
    resets = []
    with ThreadPoolExecutor(len(bodies)) as pool:
        answers = list(
            pool.map(lambda b: streamed(url, b, lambda: resets.append(relay.reset())), bodies)
        )
    assert any(resets)
    reference = Reference(folder)
    assert answers == [expected(reference, body) for body in bodies]


def test_a_request_that_waits_for_its_schema_is_billed_once(cluster):
    url = serve(cluster, random_model(cluster.root))
    body = body_of("a schema that is slow to compile", 3) | {"max_tokens": 9}
    counts = httpx.post(f"{url}/chat/completions", json=body, timeout=120).json()["usage"]
    report = cluster.json("usage", "--by", "tenant")
    assert any(stage["repeated_rows"] for stage in cluster.json("usage")["stages"]), (
        "it did not wait"
    )
    [billed] = report["tenants"]
    for name in ("prompt_tokens", "completion_tokens"):
        assert billed[name] == counts[name]
    assert (billed["completed"], billed["failed"]) == (1, 0)
    assert counts["prompt_tokens_details"]["cached_tokens"] == billed["cached_tokens"] == 0


def test_a_model_whose_logits_are_unsound_never_takes_over(cluster):
    url = serve(cluster, random_model(cluster.root))
    with edit_tensors(broken := tiny_model(cluster.root / "broken")) as tensors:
        tensors["lm_head.weight"][:] = 3e38
    plan = cluster.plan(ring("r", "h1 h2 h3", 3), model=broken)
    assert "logits are not finite" in cluster.load(plan, check=False).error
    reply = httpx.post(f"{url}/completions", json={"prompt": "Hi"}, timeout=120)
    assert reply.json()["system_fingerprint"] == "generation-1"


def _running(cluster):
    page = httpx.get(f"{cluster.gateways[0]}/metrics").text
    names = ("vllm:num_requests_running", "vllm:num_requests_waiting")
    return sum(float(line.split()[-1]) for line in page.splitlines() if line.startswith(names))
