"""A thinking model on a ring of real processes, as stock clients and our own commands see it."""

import asyncio
import json
import subprocess

import openai
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.proof.client import Call, Client, Request
from ringserve.proof.local import HANG_S, RINGSERVE
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from tests.api.turns import HI, scripted, tools

THINKS = ["<:>", "<think>", "\nperhaps ", "7\n", "</think>", "\n\n12"]
CALLS = ["<asked>", "<think>Hm.", " So.</think>", "[TOOL_CALLS]f[ARGS]", '{"city": ', '"Oslo"}']


async def recorded(request):
    return await Client(reuse_connections=False).run(Call(request))


def test_thinking_reaches_each_client_apart_and_any_cut_answer_can_be_sent_back(cluster):
    folder = cluster.root / "scripted"
    scripted(folder, THINKS, CALLS, call_format="mistral_args", special=["<think>", "</think>"])
    cluster.up(cluster.plan(ring("r", "h1", 3), model=folder))
    gateway, ask = cluster.gateways[0], {"model": "m", "temperature": 0}

    with openai.OpenAI(base_url=f"{gateway}/v1", api_key="none", max_retries=0) as client:
        chat = client.chat.completions
        with chat.stream(**ask, messages=HI) as stream:
            streamed = stream.get_final_completion()
        for answer in (streamed, chat.create(**ask, messages=HI)):
            said = answer.choices[0].message
            assert (said.reasoning, said.reasoning_content) == ("perhaps 7", "perhaps 7")
            assert said.content == "12"

        ask["tools"] = tools(strict=True)
        with chat.stream(**ask, messages=HI) as stream:
            cuts = [e.snapshot.choices[0].message.model_dump() for e in stream if e.type == "chunk"]
        assert cuts[0]["content"] is None and cuts[-1]["tool_calls"]
        for cut in cuts:
            again = chat.create(**ask, messages=[*HI, cut, *HI])
            assert again.choices[0].finish_reason == "tool_calls"

    for stream in (False, True):
        body = {"messages": HI, "temperature": 0, "max_tokens": 9, "stream": stream}
        exchange = asyncio.run(recorded(Request(gateway, body)))
        assert exchange.text == "perhaps 712" and not Oracle().difference(str(folder), exchange)

    argv = [str(word) for word in cluster.argv("chat", "--seed", 1, "Hi")]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=HANG_S)
    assert (done.stderr, done.stdout) == ("perhaps 7\n\n", "12\n")


def test_the_reference_prints_one_line_for_a_call_with_line_breaks(tmp_path):
    scripted(tmp_path, ["<asked>", '<tool_call>{"name": "f", "arguments": {\r\n}}</tool_call>'])
    body = {"messages": HI, "max_tokens": 9, "temperature": 0}
    body["tools"] = [{"name": "f", "input_schema": {"type": "object"}}]
    argv = [*RINGSERVE, "reference", tmp_path, "--api", "messages"]
    [line] = subprocess.check_output(argv, input=json.dumps(body).encode()).splitlines()
    assert json.loads(line)["content"][0]["input"] == {}
