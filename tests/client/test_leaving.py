"""A request that its caller has left is closed, and one that it has not is kept to one answer."""

import asyncio
import json
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

import httpx2
import openai
import pytest

from ringserve.client import failover
from ringserve.client.transport import AsyncTransport
from ringserve.gateway.api.errors import ApiError
from tests.client.scripted import DONE, HANG, event, text_of
from tests.client.stock import ASK, stock_client

WHOLE = [event(1), DONE, b""]


def test_a_stream_that_another_thread_closes_is_not_resumed(script):
    script.steps = [[event(1), HANG], [event(2), DONE, b""]]
    with stock_client(script.urls) as client, ThreadPoolExecutor() as pool:
        stream = client.chat.completions.create(**ASK)
        next(stream)
        reading = pool.submit(list, stream)
        stream.close()
        assert reading.exception(60) and script.hung_up.wait(60)
    assert script.ids == [None]


@pytest.mark.parametrize("closed", ["stream", "client"])
def test_a_stream_that_another_task_closes_is_not_resumed(script, closed):
    async def run():
        http = openai.DefaultAsyncHttpxClient(transport=AsyncTransport(script.urls))
        client = openai.AsyncOpenAI(base_url="http://any/v1", api_key="k", http_client=http)
        async with client:
            stream = await client.chat.completions.create(**ASK)
            await anext(stream)
            reading = asyncio.ensure_future(anext(stream))
            await asyncio.sleep(0)
            await {"stream": stream, "client": client}[closed].close()
            await asyncio.wait([reading])
            assert reading.exception()

    script.steps = [[event(1), HANG], [event(2), DONE, b""]]
    asyncio.run(run())
    assert script.ids == [None]


def test_a_response_is_closed_at_whatever_turn_its_caller_is_cancelled():
    still_open = set()

    class Body(httpx2.AsyncByteStream):
        async def aclose(self):
            still_open.remove(self)

    def respond(request):
        still_open.add(body := Body())
        return httpx2.Response(200, headers={"content-type": "text/event-stream"}, stream=body)

    async def cancel_after(turns):
        transport = AsyncTransport(["http://gw1"])
        transport._http = httpx2.MockTransport(respond)
        asking = asyncio.create_task(
            transport.handle_async_request(httpx2.Request("POST", "http://any/"))
        )
        for turn in range(40):
            if turn == turns:
                asking.cancel()
            await asyncio.sleep(0)
        if not asking.cancelled():
            await asking.result().aclose()
        return asking.cancelled()

    assert {asyncio.run(cancel_after(turns)) for turns in range(20)} == {True, False}
    assert not still_open


def test_a_forked_worker_and_its_parent_both_get_answers(script):
    script.steps = [WHOLE] * 3
    with stock_client(script.urls) as client:
        text_of(client)
        worker = multiprocessing.get_context("fork").Process(target=text_of, args=[client])
        worker.start()
        worker.join(60)
        worker.kill()
        assert (worker.exitcode, text_of(client)) == (0, "1")


@pytest.mark.parametrize("line", ["data: [DONE]", "event: error"])
def test_an_answer_s_text_is_never_taken_for_a_line_of_the_stream(script, read, line):
    text = f"\u2028{line}\u2029"
    data = json.dumps({"choices": [{"delta": {"content": text}}]}, ensure_ascii=False)
    script.steps = [[b"id: e0\ndata: %b\n\n" % data.encode(), *WHOLE]]
    assert read(script.urls) == text + "1"


def test_a_gateway_that_breaks_a_long_request_is_left_whatever_failed_before(monkeypatch):
    async def run():
        gateways = failover.Gateways(["http://gw1", "http://gw2"], lambda _: asyncio.sleep(0, 0))
        attempts = failover.Attempts(gateways)
        went_on = [await attempts.move_on()]
        while went_on[-1]:
            now[0] += 300
            went_on.append(await attempts.move_on())
        await gateways.close()
        return len(went_on)

    now = [0]
    monkeypatch.setattr(failover, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    assert asyncio.run(run()) == 4


@pytest.mark.parametrize("other", [200, 503, failover.PORT_CLOSED])
def test_a_gateway_that_hangs_while_it_stops_is_left_for_a_healthy_one(monkeypatch, other):
    async def run():
        never, asked = asyncio.Future(), []

        async def status_of(url):
            if "gw2" in url:
                return other
            asked.append(url)
            if len(asked) == 100:
                never.set_result(None)
            return failover.PORT_CLOSED

        gateways = failover.Gateways(["http://gw1", "http://gw2"], status_of)
        return await gateways.outlasts("http://gw1", never)

    monkeypatch.setattr(failover, "ASK_S", 0.001)
    assert asyncio.run(run()) is (None if other == 200 else True)


@pytest.mark.parametrize(("other", "winner"), [(410, "gw1"), (200, "gw2")])
def test_a_stopping_gateway_is_kept_until_another_has_answered(monkeypatch, other, winner):
    async def run():
        refused, still_open = asyncio.Event(), set()

        async def gateway(request):
            host = request.url.host
            if request.method == "GET" and host == "gw1":
                raise httpx2.ConnectError("closed") from ConnectionRefusedError()
            if request.method == "GET":
                return httpx2.Response(200)
            if host == "gw2":
                if other != 200:
                    refused.set()
                return httpx2.Response(other, text=host)
            still_open.add(host)
            try:
                await refused.wait()
            finally:
                still_open.remove(host)
            return httpx2.Response(200, text=host)

        transport = AsyncTransport(["http://gw1", "http://gw2"])
        transport._http = transport._probing = httpx2.MockTransport(gateway)
        async with httpx2.AsyncClient(transport=transport) as client:
            reply = await client.post("http://any/v1/completions")
            return reply.status_code, reply.text, set(still_open)

    monkeypatch.setattr(failover, "ASK_S", 0.001)
    monkeypatch.setattr(failover.Gateways, "pick", lambda self, among: among[0])
    assert asyncio.run(run()) == (200, winner, set())


@pytest.mark.parametrize("second", [429, 502, 503, failover.PORT_CLOSED])
def test_a_429_is_asked_about_again_while_a_stopping_gateway_hangs(monkeypatch, second):
    async def run():
        statuses = [429, second, 200]

        async def gateway(request):
            if request.method == "GET" and request.url.host == "gw1":
                raise httpx2.ConnectError("closed") from ConnectionRefusedError()
            if request.url.host == "gw1":
                await asyncio.Future()
            status = 200 if request.method == "GET" else statuses.pop(0)
            if status == failover.PORT_CLOSED:
                raise httpx2.ConnectError("closed") from ConnectionRefusedError()
            return httpx2.Response(status)

        transport = AsyncTransport(["http://gw1", "http://gw2"])
        transport._http = transport._probing = httpx2.MockTransport(gateway)
        async with httpx2.AsyncClient(transport=transport) as client, asyncio.timeout(60):
            return (await client.post("http://any/v1/completions")).status_code

    monkeypatch.setattr(failover, "ASK_S", 0.001)
    monkeypatch.setattr(failover.Gateways, "pick", lambda self, among: among[0])
    assert asyncio.run(run()) == 200


@pytest.mark.parametrize(
    ("code", "tries"),
    [
        *((code, 1) for code in ("model_error", "stalled", "context_length_exceeded")),
        *((code, 2) for code in ("no_ring", "gateway_stopping", "overloaded", "stream_resumed")),
    ],
)
def test_a_body_that_fails_after_its_200_is_sent_on_only_if_another_gateway_may_do(code, tries):
    async def broken():
        yield b"\n\n" + ApiError(code, "why").body()[:-1]
        raise httpx2.RemoteProtocolError("cut")

    async def run():
        transport = AsyncTransport(["http://gw1", "http://gw2"])
        transport._http = httpx2.MockTransport(lambda _: replies.pop(0))
        transport._probing = httpx2.MockTransport(lambda _: httpx2.Response(200))
        async with httpx2.AsyncClient(transport=transport) as client:
            return await client.post("http://any/v1/completions")

    replies = [httpx2.Response(200, content=broken()), httpx2.Response(200, text="whole")]
    reply = asyncio.run(run())
    if tries == 1:
        assert (reply.status_code, reply.json()["error"]["code"]) == (500, code)
    else:
        assert (reply.status_code, reply.text) == (200, "whole")
