"""The shipped transports neither prolong, drop nor change a request, on real processes."""

import asyncio
import signal

import openai

from ringserve.client import failover
from ringserve.client.transport import AsyncTransport
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from ringserve.proof.processes import send_signal
from tests.client.stock import ASK, stock_client
from tests.faults.scenario import BRISK, EAST, completion, http_status, in_background
from tests.gateway.wire import metric

ENDLESS = {"ignore_eos": True}


def test_a_stream_that_its_caller_closes_is_billed_as_cancelled(cluster):
    async def stop_early():
        http = openai.DefaultAsyncHttpxClient(transport=AsyncTransport(cluster.gateways))
        client = openai.AsyncOpenAI(base_url="http://any/v1", api_key="k", http_client=http)
        stream = await client.chat.completions.create(**ASK, max_tokens=1000, extra_body=ENDLESS)
        begun = asyncio.Event()

        async def read():
            async for _ in stream:
                begun.set()

        reading = asyncio.create_task(read())
        await begun.wait()
        await stream.close()
        await asyncio.gather(reading, return_exceptions=True)

    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    asyncio.run(stop_early())
    [bill] = wait_for(
        lambda: [
            each
            for each in cluster.json("usage", "--by", "request")["requests"]
            if each["result"] in ("cancelled", "completed")
        ],
        "the bill",
    )
    assert (bill["result"], bill["attempts"]) == ("cancelled", 1)


def test_a_gateway_that_stops_in_good_order_is_waited_for(cluster):
    cluster.up(plan := cluster.plan(EAST, stand_in=BRISK))
    body = ASK | {"stream": False, "max_tokens": 200}
    with stock_client(cluster.gateways) as client:
        asked = in_background(lambda: client.chat.completions.create(**body, extra_body=ENDLESS))
        wait_for(lambda: metric(cluster.gateways[0], "vllm:num_requests_running"), "the request")
        cluster.node("gw1").process.terminate()
        text = asked.result().choices[0].message.content
    assert text == Oracle().answer(str(plan.model), body | ENDLESS, 10**6).text


def test_a_gateway_that_hangs_while_it_stops_is_left(cluster, monkeypatch):
    monkeypatch.setattr(failover, "CLOSED_ASKS", 1, raising=False)
    cluster.up(plan := cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    body = ASK | {"stream": False, "max_tokens": 200}

    monkeypatch.setattr(failover.Gateways, "pick", lambda self, among: among[0])
    gateway, url = cluster.node("gw1"), cluster.gateways[0]
    with stock_client(cluster.gateways) as client:
        create = client.with_options(timeout=HANG_S).chat.completions.create
        asked = in_background(lambda: create(**body, extra_body=ENDLESS))
        wait_for(lambda: asked.done() or metric(url, "vllm:num_requests_running"), "the request")
        gateway.process.terminate()
        wait_for(lambda: http_status(f"{url}/live") != 200, "the port to close")
        send_signal([gateway.process], signal.SIGSTOP)
        text = asked.result().choices[0].message.content
        send_signal([gateway.process], signal.SIGCONT)
    assert text == Oracle().answer(str(plan.model), body | ENDLESS, 10**6).text


def test_a_retry_gives_the_answer_that_the_headers_have_named(cluster):
    """The prompt takes so long that the headers leave before the first token."""
    slow, one = {"batch_ms": 1, "row_us": 3000}, ring("east", "h1", 1)
    cluster.up(cluster.plan(one, model=cluster.model(1, 1), stand_in=slow), "--gateways", 2)
    with stock_client(cluster.gateways) as client:
        raw = client.completions.with_raw_response.create(
            model="m", prompt=completion(17_000)["prompt"], max_tokens=2, stream=True
        )
        held = [metric(url, "ringserve_gateway_held_bytes") for url in cluster.gateways]
        cluster.kill(cluster.role("gateway")[held.index(max(held))])
        assert {chunk.id for chunk in raw.parse()} == {raw.headers["x-request-id"]}
