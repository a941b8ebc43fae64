"""Gateways that fail as a test scripts, and the clients that read from them."""

import asyncio
import json
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import openai

from ringserve.client.transport import AsyncTransport
from tests.client.stock import ASK, node_argv, stock_client

SILENT_S = 1.0
HANG = object()
CUT_OFF = object()
"""The gateway loses its rings. It lives on, and keeps a stream alive."""
EARLY_200 = object()
"""A body that is no stream gets its status line, and then breaks."""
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
        self.copies = []
        self.cut_off = set()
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
    is_streaming = False

    def do_GET(self):
        script = self.server.script
        lacks_rings = self.path == "/health" and self.server in script.cut_off
        self.play(HANG if self.server in script.hung else 503 if lacks_rings else 200)

    do_HEAD = do_GET

    def do_POST(self):
        script = self.server.script
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        assert body["stream"]
        script.copies.append(
            self.headers["Ringserve-Copy"] and body.get("ringserve_copy", "").split()
        )
        script.seen.append((self.server, self.headers["Last-Event-ID"]))
        self.play(script.steps.pop(0) if script.steps else 503)

    def play(self, step):
        self.close_connection = True
        if step is HANG:
            self.server.script.hung.add(self.server)
            with suppress(OSError):
                self.rfile.read()
            self.server.script.hung_up.set()
        elif step is CUT_OFF:
            self.server.script.cut_off.add(self.server)
            with suppress(OSError):
                while self.is_streaming:
                    self.play(b": keep-alive\n")
                    threading.Event().wait(SILENT_S / 8)
                self.rfile.read()
        elif step is EARLY_200:
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n\n\r\n")
            threading.Event().wait(0.1)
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
            self.is_streaming = True
            for part in step:
                self.play(part)
            threading.Event().wait(0.1)  # Node drops what it has not read when a body breaks.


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
