"""Raw HTTP, for what a well-behaved client would never send."""

import json
import socket
from collections import defaultdict
from http.client import HTTPResponse
from urllib.parse import urlsplit

import httpx
from prometheus_client.parser import text_string_to_metric_families

from ringserve.proof.local import HANG_S

HELLO = {
    "model": "m",
    "messages": [{"role": "user", "content": "Hello, ring."}],
    "max_tokens": 6,
    "ignore_eos": True,
}
ANSWER = " hevavi bimove bigoke nahaje nomati bokije"
"""The published test vector for HELLO, on 12 layers from seed 1."""


def connect(url, receive_bytes=None):
    sock, parts = socket.socket(), urlsplit(url)
    if receive_bytes:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_bytes)
    sock.settimeout(HANG_S)
    sock.connect((parts.hostname, parts.port))
    return sock


def post(body=HELLO, headers=b"", version=b"1.1"):
    data = json.dumps(body).encode()
    head = b"POST /v1/chat/completions HTTP/%b\r\nHost: x\r\n%b" % (version, headers)
    return head + b"Content-Length: %d\r\n\r\n%b" % (len(data), data)


class Unbuffered:
    """Lets `HTTPResponse` read one response and leave the next on the socket."""

    def __init__(self, sock):
        self.makefile = lambda mode: sock.makefile(mode, buffering=1)


def receive(sock):
    response = HTTPResponse(Unbuffered(sock))
    response.begin()
    return response


def content(response):
    assert response.status == 200
    return json.loads(response.read())["choices"][0]["message"]["content"]


def events(data):
    return [line[6:] for line in data.decode().splitlines() if line.startswith("data: ")]


def streamed(data):
    *chunks, last = events(data)
    assert last == "[DONE]"
    return "".join(json.loads(chunk)["choices"][0]["delta"]["content"] for chunk in chunks)


def metric(url, name):
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics", timeout=HANG_S).text)
    return sum(s.value for family in families for s in family.samples if s.name == name)


def said(events):
    """All that a chat's stream adds up to, given each event's data."""
    *chunks, done = events
    total = defaultdict(list, done=[done])
    for chunk in map(json.loads, chunks):
        total["usage"] += filter(None, [chunk.get("usage")])
        for choice in chunk["choices"]:
            total["finish"] += filter(None, [choice["finish_reason"]])
            total["logprobs"] += (choice["logprobs"] or {}).get("content", [])
            for name in ("role", "reasoning", "content"):
                total[name] += choice["delta"].get(name) or ""
            for call in choice["delta"].get("tool_calls", ()):
                total["calls"] += call.get("id", "") + "".join(call["function"].values())
    return total
