"""A stream outlives its gateway, for stock clients on real processes."""

import re
import threading
from itertools import islice

import httpx
import openai
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from tests.client.stock import ASK, NODE, node_argv, stock_client
from tests.faults.scenario import BRISK, EAST, WEST, in_background
from tests.gateway.wire import metric, said

STREAMS = 24


def chat(number):
    """Some end while a silent gateway has yet to be noticed."""
    messages = [{"role": "user", "content": f"question {number}"}]
    return ASK | {"messages": messages, "max_tokens": 360 if number % 2 else 180}


def read(client, body, begun):
    options = {"extra_body": {"ignore_eos": True}, "stream_options": {"include_usage": True}}
    stream = client.chat.completions.create(**body, **options)
    begun.release()
    return list(stream)


def running(url):
    return metric(url, "vllm:num_requests_running")


@pytest.mark.parametrize("reload", [False, True], ids=["serving", "draining"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_stream_is_lost_with_its_gateway_and_no_row_runs_twice(cluster, fault, reload):
    """A paused gateway is as silent as one without power, and no head notices."""
    plan = cluster.plan(EAST, WEST, stand_in=BRISK)
    new = cluster.plan(EAST, WEST, model=cluster.model(2), stand_in=BRISK)
    cluster.up(plan, "--gateways", 2)
    begun = threading.Semaphore(0)
    with stock_client(cluster.gateways) as client:
        streams = [in_background(read, client, chat(n), begun) for n in range(STREAMS)]
        assert all(begun.acquire(timeout=HANG_S) for _ in streams)
        if reload:
            cluster.load(new, "--no-wait")
            wait_for(lambda: "draining" in str(cluster.json("status")["rings"]), "a drain")
        assert running(cluster.gateways[0])
        getattr(cluster, fault)("gw1")
        answers = [stream.result() for stream in streams]
    for number, (*chunks, _) in enumerate(answers):
        expected = Oracle().answer(str(plan.model), chat(number) | {"ignore_eos": True}, 10**6)
        assert "".join(chunk.choices[0].delta.content for chunk in chunks) == expected.text
        assert len({(each.id, each.created, each.system_fingerprint) for each in chunks}) == 1

    cluster.restart("gw1")
    report = wait_for(
        lambda: (r := cluster.json("usage", "--by", "tenant"))["complete"] and r, "usage"
    )
    [bill], told = report["tenants"], [answer[-1].usage for answer in answers]
    assert (bill["completed"], bill["failed"], bill["repeated_rows"]) == (STREAMS, 0, 0)
    assert bill["prompt_tokens"] == sum(each.prompt_tokens for each in told)
    assert bill["completion_tokens"] == sum(each.completion_tokens for each in told)
    assert bill["rows"] == sum(each.total_tokens - 1 for each in told)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_stream_that_loses_its_ring_and_its_gateway_goes_on_from_its_copy(cluster, fault):
    """Only the gateway that starts afterwards is left, and the lost head comes back empty."""
    plan = cluster.plan(EAST, stand_in=BRISK)
    cluster.up(plan, "--gateways", 2)
    cluster.kill("gw2")
    body = ASK | {"max_tokens": 300}
    with stock_client(cluster.gateways) as client:
        stream = client.chat.completions.create(**body, extra_body={"ignore_eos": True})
        chunks = list(islice(stream, 250))
        getattr(cluster, fault)("gw1")
        cluster.kill("h1", whole_host=True)
        cluster.restart("h1")
        cluster.restart("gw2")
        chunks += stream
    expected = Oracle().answer(str(plan.model), body | {"ignore_eos": True}, 10**6)
    assert "".join(chunk.choices[0].delta.content for chunk in chunks) == expected.text
    assert metric(cluster.gateways[1], "ringserve_gateway_replays_total")


@NODE
def test_the_node_client_goes_on_from_its_copy(cluster):
    plan = cluster.plan(EAST, stand_in=BRISK)
    cluster.up(plan, "--gateways", 2)
    body = ASK | {"max_tokens": 200, "ignore_eos": True}
    node = cluster.spawn(node_argv(cluster.gateways, body))
    text = node.stdout.read(200)
    assert running(cluster.gateways[0])
    cluster.kill("h1", whole_host=True)
    cluster.kill("gw1")
    cluster.restart("h1")
    assert text + node.stdout.read() == Oracle().answer(str(plan.model), body, 10**6).text
    assert metric(cluster.gateways[1], "ringserve_gateway_replays_total")


@NODE
def test_the_node_client_outlives_a_gateway(cluster):
    plan = cluster.plan(EAST, stand_in=BRISK)
    cluster.up(plan, "--gateways", 2)
    body = ASK | {"max_tokens": 100, "ignore_eos": True}
    node = cluster.spawn(node_argv(cluster.gateways, body))
    text = node.stdout.read(10)
    assert running(cluster.gateways[0])
    cluster.kill("gw1")
    assert text + node.stdout.read() == Oracle().answer(str(plan.model), body, 10**6).text


def test_a_stream_that_stands_still_keeps_its_gateway_and_the_stock_client_reads_on(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 1), stand_in={"batch_ms": 20}))
    url, ask = cluster.gateways[0], ASK | {"max_tokens": 100}
    with (
        openai.OpenAI(base_url=f"{url}/v1", api_key="k") as client,
        httpx.stream(
            "POST", f"{url}/v1/chat/completions", json=ask | {"ignore_eos": True}, timeout=9
        ) as raw,
    ):
        stream = client.chat.completions.create(**ask, extra_body={"ignore_eos": True})
        with cluster.paused("h1"):
            comments = (line for line in raw.iter_lines() if line.startswith(":"))
            assert [next(comments), next(comments)] == [": keep-alive"] * 2
        assert list(stream)[-1].choices[0].finish_reason == "length"


def test_a_real_model_s_stream_is_resumed_after_any_event(cluster):
    turns = pytest.importorskip("tests.api.turns")
    script = [
        "<asked>",
        "<think>Hm.",
        " So.</think>",
        "[TOOL_CALLS]f[ARGS]",
        '{"city": ',
        '"Oslo"}',
    ]
    folder = cluster.root / "scripted"
    turns.scripted(folder, script, call_format="mistral_args")
    cluster.up(cluster.plan(ring("r", "h1", 3), model=folder), "--gateways", 2)
    body = ASK | {"temperature": 0, "tools": turns.tools(strict=True), "stop": ["Hm.!"]}
    body |= {"logprobs": True, "top_logprobs": 2, "stream_options": {"include_usage": True}}

    def events(gateway, **headers):
        url = f"{cluster.gateways[gateway]}/v1/chat/completions"
        got = httpx.post(url, json=body, headers=headers, timeout=HANG_S).raise_for_status()
        return re.findall(r"id: (.*)\ndata: (.*)\n\n", got.text)

    def resume_after_each():
        for count, (event_id, _) in enumerate(whole, 1):
            assert events(1, **{"Last-Event-ID": event_id}) == whole[count:]

    def repeated_rows():
        [bill] = cluster.json("usage", "--by", "tenant")["tenants"]
        assert (bill["completed"], bill["completion_tokens"]) == (1, len(total["logprobs"]))
        return bill["repeated_rows"]

    whole = events(0)
    total = said(data for _, data in whole)
    assert total["reasoning"] and total["calls"]
    before = repeated_rows()  # A row runs again and again while its grammar is compiled.
    resume_after_each()
    assert repeated_rows() == before
    cluster.restart("h1")
    resume_after_each()
    assert repeated_rows() > before
