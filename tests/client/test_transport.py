"""The stock clients with the manual's transports, against gateways that fail as a test scripts."""

import asyncio
import subprocess
import sys
import time
from collections import Counter

import httpx2
import openai
import pytest

from ringserve.client import failover
from ringserve.client.pools import POOL_REQUESTS
from ringserve.client.transport import AsyncTransport, Transport
from tests.client.scripted import (
    CUT_OFF,
    DONE,
    EARLY_200,
    HANG,
    SILENT_S,
    error,
    event,
    in_python,
    text_of,
)
from tests.client.stock import ASK, example, stock_client


@pytest.mark.parametrize(
    "ending",
    [
        [],
        [event(3)[:-1]],
        [HANG],
        [b"id: e2\nevent: error\ndata: %b\n\n" % error("gateway_stopping"), b""],
        [b"id: e2\nevent: error\ndata: %b\n\n" % error("stream_resumed"), b""],
        [b""],
        [CUT_OFF],
    ],
    ids=[
        "broken",
        "within an event",
        "silent",
        "stopping",
        "taken over",
        "ended by a proxy",
        "cut off",
    ],
)
def test_a_stream_goes_on_at_the_other_gateway_after_its_last_whole_event(script, read, ending):
    script.steps = [[event(1), b": keep-alive\n", event(2), *ending], [event(3), DONE, b""]]
    assert read(script.urls) == "123"
    assert script.ids == [None, "e2"] and len({server for server, _ in script.seen}) == 2


@pytest.mark.parametrize(
    "failure",
    [HANG, 503, [b": keep-alive\n"], EARLY_200, CUT_OFF],
    ids=["silent", "full", "after an early 200", "after a body's early 200", "cut off"],
)
def test_a_request_with_no_answer_yet_is_sent_to_the_other_gateway(script, read, failure):
    script.steps = [failure, [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None, None])


def test_a_stream_whose_key_was_not_bound_after_its_200_goes_to_the_other_gateway(script, read):
    unbound = b"event: error\ndata: %b\n\n" % error("store_unavailable")
    script.steps = [[b": keep-alive\n", unbound, b""], [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None, None])


def test_a_stream_that_has_only_its_200_goes_round_the_gateways(script, read):
    script.steps = [[b": keep-alive\n"], 503, 429, [event(1), DONE, b""]]
    assert read(script.urls) == "1"


def test_a_gateway_is_not_left_while_no_other_has_a_ring_either(script, read):
    script.cut_off = set(script.servers)
    script.steps = [2 * SILENT_S, [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None])


def test_time_in_which_the_caller_holds_up_its_own_loop_is_no_silence():
    async def run():
        async with failover.timeout(0.1):
            time.sleep(0.2)
            for _ in range(10):  # As reading a reply that has come meanwhile would take.
                await asyncio.sleep(0)
        with pytest.raises(TimeoutError):
            async with failover.timeout(0.1):
                await asyncio.Future()

    asyncio.run(run())


def test_a_connection_may_take_longer_than_a_probe_while_the_gateway_is_alive():
    async def run():
        transport = AsyncTransport(["http://gw"])
        transport._http = httpx2.MockTransport(
            lambda request: httpx2.Response(200, json=request.extensions["timeout"])
        )
        async with httpx2.AsyncClient(transport=transport, timeout=5) as client:
            return (await client.get("http://any/")).json()["connect"]

    assert asyncio.run(run()) > failover.ASK_S + failover.ANSWER_S


def test_no_pool_of_connections_grows_with_the_requests_under_way(monkeypatch):
    under_way, closed, all_sent = Counter(), [], asyncio.Event()

    class Pool(httpx2.AsyncBaseTransport):
        def __init__(self, **_):
            pass

        async def handle_async_request(self, request):
            under_way[self] += 1
            if under_way.total() == 1000:
                all_sent.set()
            await all_sent.wait()
            return httpx2.Response(200, stream=httpx2.ByteStream(b""))

        async def aclose(self):
            closed.append(self)

    async def run():
        async with httpx2.AsyncClient(transport=AsyncTransport(["http://gw"])) as client:
            await asyncio.gather(*(client.post("http://any/") for _ in range(1000)))
            assert len(closed) == len(under_way) - 1

    monkeypatch.setattr(httpx2, "AsyncHTTPTransport", Pool)
    monkeypatch.setattr(failover, "ASK_S", 600)
    asyncio.run(run())
    assert max(under_way.values()) == POOL_REQUESTS


def test_a_gateway_that_is_alive_may_take_its_time_over_the_status_line(script, read):
    script.steps = [1.5 * SILENT_S, [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None])


def test_a_resend_that_is_taken_over_before_its_status_line_is_sent_again(script, read):
    script.steps = [[event(1)], 409, [event(2), DONE, b""]]
    assert (read(script.urls), script.ids) == ("12", [None, "e1", "e1"])


def test_a_takeover_renews_the_patience_once_for_each_gateway(script, monkeypatch):
    monkeypatch.setattr(failover, "PATIENCE_S", SILENT_S / 2)
    script.steps = [[event(1)], *[0.6 * SILENT_S, 409] * 3]
    with pytest.raises(openai.APIError, match="code_409"):
        in_python(script.urls[:1])
    assert script.ids == [None, "e1", "e1"]


def test_a_full_pool_of_connections_is_no_silence_of_the_gateway(script):
    script.steps = [2 * SILENT_S, [event(1), DONE, b""]]
    transport = Transport(script.urls, limits=httpx2.Limits(max_connections=1))
    with httpx2.Client(transport=transport, timeout=None) as client:
        assert client.post("http://any/v1/completions", json=ASK).content == event(1) + DONE
    assert script.ids == [None]


def test_a_broken_stream_outlasts_refusals_that_pass(script, read):
    script.steps = [[event(1)], 503, 429, [event(2)], [event(3), DONE, b""]]
    assert (read(script.urls), script.ids) == ("123", [None, "e1", "e1", "e1", "e2"])


def test_a_resend_brings_the_copy_of_whole_events_unless_that_is_too_large(script, read):
    first = [b": copy AA\n" + event(1), b": copy BB\n" + event(2), b": copy CC\n"]
    script.steps = [first, 413, [event(3), DONE, b""]]
    assert (read(script.urls), script.copies) == ("123", [[], ["AA", "BB"], []])


@pytest.mark.parametrize(
    "steps", [[[event(1)], 410], [429], [503, 503]], ids=["retired", "busy", "all down"]
)
def test_any_other_refusal_reaches_the_caller(script, read, steps):
    script.steps = list(steps)
    with pytest.raises(openai.OpenAIError, match=f"code_{steps[-1]}"):
        read(script.urls)
    assert len(script.seen) == len(steps)


def test_any_other_error_event_ends_the_stream(script, read):
    script.steps = [[event(1), b"id: e1\nevent: error\ndata: %b\n\n" % error("stalled"), b""]]
    with pytest.raises(openai.OpenAIError, match="stalled"):
        read(script.urls)
    assert len(script.seen) == 1


def test_a_stream_with_no_ids_is_never_repeated(script, read):
    script.steps = [[event(1).partition(b"\n")[2]]]
    with pytest.raises(openai.OpenAIError):
        read(script.urls)
    assert len(script.seen) == 1


def test_a_stream_that_no_gateway_resumes_in_time_raises(script, monkeypatch):
    monkeypatch.setattr(failover, "PATIENCE_S", 0.2)
    script.steps = [[event(1)]]
    with pytest.raises(openai.APIError, match="code_503"):
        in_python(script.urls)


def test_a_silent_gateway_gets_no_request_until_it_is_healthy(script):
    whole = [event(1), DONE, b""]
    script.steps = [HANG, *[whole] * 10_000]
    with stock_client(script.urls) as client:
        assert [text_of(client) for _ in range(20)] == ["1"] * 20
        [hung] = script.hung
        assert hung not in [server for server, _ in script.seen[1:]]
        script.hung.clear()
        while script.seen[-1][0] is not hung:
            text_of(client)


def test_a_caller_that_leaves_closes_the_connection(script):
    script.steps = [[event(1), HANG]]
    with stock_client(script.urls) as client:
        with client.chat.completions.create(**ASK) as stream:
            next(stream)
        assert script.hung_up.wait(60) and script.ids == [None]


def test_the_caller_s_own_time_limit_still_holds(script):
    script.steps = [HANG]
    with stock_client(script.urls) as client, pytest.raises(openai.APITimeoutError):
        client.chat.completions.create(**ASK, timeout=0.05)


@pytest.mark.parametrize("gateways", [[], "http://gw1", ["gw1:8000"]])
def test_a_list_that_is_not_of_urls_is_refused(gateways):
    with pytest.raises(ValueError, match="list of gateways"):
        Transport(gateways)


def test_the_manual_s_example_runs_and_imports_nothing_of_the_server():
    program = example("python") + "import sys; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], env={"OPENAI_API_KEY": "k"})
    ours = {name.split(".")[1] for name in loaded.decode().split() if name.startswith("ringserve.")}
    assert ours == {"client"}
