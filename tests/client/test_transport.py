"""The stock clients with the manual's transports, against gateways that fail as a test scripts."""

import asyncio
import json
import subprocess
import sys
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import openai
import pytest

from ringserve.client import failover
from ringserve.client.transport import AsyncTransport, Transport
from tests.client.stock import ASK, NODE, example, node_argv, stock_client

SILENT_S = 1.0
HANG = object()
DONE = b"id: last\ndata: [DONE]\n\n"


def event(number):
    return b'id: e%d\ndata: {"choices":[{"index":0,"delta":{"content":"%d"}}]}\n\n' % (
        number,
        number,
    )


def error(code):
    return json.dumps({"error": {"message": code, "code": code}}).encode()


class Script:
    """Whichever of two gateways gets the next request plays the next step.

    A step is a status, `HANG`, or the parts of a stream, which breaks unless it ends with `b""`.
    """

    def __init__(self):
        self.steps, self.seen, self.hung = [], [], set()
        self.hung_up = threading.Event()
        self.servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(2)]
        self.urls = [f"http://127.0.0.1:{server.server_port}" for server in self.servers]
        for server in self.servers:
            server.script = self
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()

    @property
    def ids(self):
        return [event_id for _, event_id in self.seen]


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.play(HANG if self.server in self.server.script.hung else 200)

    do_HEAD = do_GET

    def do_POST(self):
        script = self.server.script
        assert json.loads(self.rfile.read(int(self.headers["Content-Length"])))["stream"]
        script.seen.append((self.server, self.headers["Last-Event-ID"]))
        self.play(script.steps.pop(0) if script.steps else 503)

    def play(self, step):
        self.close_connection = True
        if step is HANG:
            self.server.script.hung.add(self.server)
            with suppress(OSError):
                self.rfile.read()
            self.server.script.hung_up.set()
        elif isinstance(step, int):
            body = error(f"code_{step}")
            head = b"HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
            self.wfile.write(head % (step, len(body)) + body * (self.command != "HEAD"))
        elif isinstance(step, bytes):
            self.wfile.write(b"%x\r\n%b\r\n" % (len(step), step))
        elif isinstance(step, float):
            threading.Event().wait(step)
            self.play(self.server.script.steps.pop(0))
        else:
            self.wfile.write(
                b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n"
                b"Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
            )
            for part in step:
                self.play(part)
            threading.Event().wait(0.1)  # Node drops what it has not read when a body breaks.


@pytest.fixture
def script(monkeypatch):
    times = {"SILENT_S": SILENT_S, "ANSWER_S": SILENT_S, "ASK_S": 0.1, "PAUSE_S": 0.01}
    for name, seconds in times.items():
        monkeypatch.setattr(failover, name, seconds)
    yield (script := Script())
    for server in script.servers:
        server.shutdown()
        server.socket.close()


def text_of(client):
    return "".join(each.choices[0].delta.content for each in client.chat.completions.create(**ASK))


def in_python(urls):
    with stock_client(urls) as client:
        return text_of(client)


def in_asyncio(urls):
    async def read():
        http = openai.DefaultAsyncHttpxClient(transport=AsyncTransport(urls))
        options = {"base_url": "http://any/v1", "api_key": "k", "max_retries": 0}
        async with openai.AsyncOpenAI(**options, http_client=http) as client:
            stream = await client.chat.completions.create(**ASK)
            return "".join([each.choices[0].delta.content async for each in stream])

    return asyncio.run(read())


def in_node(urls):
    done = subprocess.run(
        node_argv(urls, ASK, SILENT_S), capture_output=True, text=True, timeout=60
    )
    if done.returncode:
        raise openai.OpenAIError(done.stderr)
    return done.stdout


@pytest.fixture(params=[in_python, in_asyncio, pytest.param(in_node, marks=NODE)])
def read(request):
    return request.param


@pytest.mark.parametrize(
    "ending",
    [
        [],
        [event(3)[:-1]],
        [HANG],
        [b"id: e2\nevent: error\ndata: %b\n\n" % error("gateway_stopping"), b""],
        [b"id: e2\nevent: error\ndata: %b\n\n" % error("stream_resumed"), b""],
        [b""],
    ],
    ids=["broken", "within an event", "silent", "stopping", "taken over", "ended by a proxy"],
)
def test_a_stream_goes_on_at_the_other_gateway_after_its_last_whole_event(script, read, ending):
    script.steps = [[event(1), b": keep-alive\n", event(2), *ending], [event(3), DONE, b""]]
    assert read(script.urls) == "123"
    assert script.ids == [None, "e2"] and len({server for server, _ in script.seen}) == 2


@pytest.mark.parametrize(
    "failure", [HANG, 503, [b": keep-alive\n"]], ids=["silent", "full", "after an early 200"]
)
def test_a_request_with_no_answer_yet_is_sent_to_the_other_gateway(script, read, failure):
    script.steps = [failure, [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None, None])


def test_a_gateway_that_is_alive_may_take_its_time_over_the_status_line(script, read):
    script.steps = [1.5 * SILENT_S, [event(1), DONE, b""]]
    assert (read(script.urls), script.ids) == ("1", [None])


def test_a_broken_stream_outlasts_refusals_that_pass(script, read):
    script.steps = [[event(1)], 503, 429, [event(2)], [event(3), DONE, b""]]
    assert (read(script.urls), script.ids) == ("123", [None, "e1", "e1", "e1", "e2"])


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
