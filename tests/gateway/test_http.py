"""A real gateway's HTTP, byte by byte."""

import json
import socket
import time
from email.utils import parsedate_to_datetime
from random import Random

import httpx
import pytest

from ringserve.gateway.api.request import MAX_BODY_BYTES
from ringserve.proof.local import HANG_S, wait_for
from tests.gateway.wire import ANSWER, HELLO, connect, content, metric, post, receive, streamed

LONG = {**HELLO, "max_tokens": 30_000}


@pytest.fixture
def url(served):
    yield served.gateways[0]
    wait_for(lambda: not metric(served.gateways[0], "ringserve_gateway_held_bytes"), "its memory")
    assert "Traceback" not in served.logs(1000)


def test_one_connection_serves_requests_in_order(url):
    with connect(url) as sock:
        sock.sendall(post({**HELLO, "stream": True}) + post({"n": 0}) + post())
        sock.sendall(b"HEAD /live HTTP/1.1\r\nHost: x\r\n\r\n")
        assert streamed(receive(sock).read()) == ANSWER
        assert json.loads(receive(sock).read())["error"]["param"] == "n"
        assert content(receive(sock)) == ANSWER
        assert sock.recv(1000).endswith(b"Content-Length: 15\r\n\r\n")


def test_a_request_may_arrive_in_any_pieces(url):
    data = json.dumps(HELLO).encode()
    request = b"POST /v1/chat/completions?x=1 HTTP/1.1\r\nHost: x\r\n"
    request += b"Transfer-Encoding: chunked\r\n\r\n"
    request += b"5\r\n%b\r\n%x\r\n%b\r\n0\r\nA: b\r\n\r\n" % (data[:5], len(data) - 5, data[5:])
    with connect(url) as sock:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for at in range(len(request)):
            sock.sendall(request[at : at + 1])
        assert content(receive(sock)) == ANSWER


def test_expect_continue(url):
    head, body = post(headers=b"Expect: 100-continue\r\n").split(b"\r\n\r\n")
    with connect(url) as sock:
        sock.sendall(head + b"\r\n\r\n")
        assert sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        sock.sendall(body)
        assert content(receive(sock)) == ANSWER


def test_a_pipelined_request_is_asked_for_its_body_in_its_turn(url):
    head, body = post(headers=b"Expect: 100-Continue \r\n").split(b"\r\n\r\n")
    with connect(url) as sock:
        sock.sendall(post() + head + b"\r\n\r\n")
        assert content(receive(sock)) == ANSWER
        assert sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        sock.sendall(body)
        assert content(receive(sock)) == ANSWER


def chunked(coding, version):
    data = json.dumps(HELLO).encode()
    head = b"POST /v1/chat/completions HTTP/%b\r\nHost: x\r\nConnection: keep-alive\r\n" % version
    return head + b"Transfer-Encoding: %b\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (coding, len(data), data)


def test_codings(url):
    with connect(url) as sock:
        sock.sendall(post(headers=b"Content-Encoding: Identity\r\n") + chunked(b"Chunked", b"1.0"))
        assert [content(receive(sock)), content(receive(sock))] == [ANSWER] * 2
        assert sock.recv(100) == b""
    with connect(url) as sock:
        sock.sendall(chunked(b"gzip, chunked", b"1.1"))
        assert receive(sock).status == 501


def test_tokenize_counts_what_a_chat_would_be_charged(url):
    answer = httpx.post(f"{url}/v1/chat/completions", json=HELLO, timeout=HANG_S).json()
    response = httpx.post(f"{url}/tokenize", json={"messages": HELLO["messages"]}, timeout=HANG_S)
    assert response.json()["count"] == answer["usage"]["prompt_tokens"]
    assert response.headers["Ringserve-Generation"] == "1"
    wrong = httpx.post(f"{url}/tokenize", json={"model": "other", "prompt": "a"}, timeout=HANG_S)
    assert wrong.json()["error"]["code"] == "model_not_found"


def test_http_1_0_streams_without_chunks(url):
    with connect(url) as sock:
        sock.sendall(post({**HELLO, "stream": True}, version=b"1.0"))
        response = receive(sock)
        assert not response.chunked and streamed(response.read()) == ANSWER


def test_an_offer_of_http_2_is_declined(url):
    offer = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAEAAEAA\r\n"
    with connect(url) as sock:
        sock.sendall(post(headers=offer) * 2)
        assert [content(receive(sock)), content(receive(sock))] == [ANSWER] * 2


def test_a_target_may_be_a_whole_url(url):
    with connect(url) as sock:
        sock.sendall(post().replace(b"POST /", b"POST %b/" % url.encode()))
        assert content(receive(sock)) == ANSWER


def test_a_wrong_method_is_told_the_right_ones_and_the_date(url):
    headers = httpx.delete(f"{url}/v1/models").headers
    assert headers["Allow"] == "GET, HEAD"
    assert abs(parsedate_to_datetime(headers["Date"]).timestamp() - time.time()) < HANG_S


POST = b"POST /v1/completions HTTP/1.1\r\nHost: x\r\n"
REFUSED = {
    "malformed_request": b"\x16\x03\x01 not HTTP\r\n\r\n",
    "malformed_request, smuggled": post(headers=b"Transfer-Encoding: chunked\r\n"),
    "malformed_request, no host": b"GET /live HTTP/1.1\r\n\r\n",
    "malformed_request, two hosts": post(headers=b"Host: x\r\n"),
    "unsupported_media_type": post(headers=b"Content-Encoding: gzip\r\n"),
    "headers_too_large, endless": POST + b"A: " + b"a" * 5_000_000,
    "headers_too_large, unfinished": POST + b"A: " + b"a" * 40_000,
    "headers_too_large, many": POST + b"".join(b"A%d: b\r\n" % n for n in range(200)) + b"\r\n",
    "headers_too_large, repeated": POST + b"A: b\r\n" * 200 + b"\r\n",
    "headers_too_large, target": b"GET /" + b"a" * 100_000,
    "body_too_large, declared": POST + b"Expect: 100-continue\r\nContent-Length: 99999999\r\n\r\n",
    "body_too_large, sent": post({"prompt": "x" * MAX_BODY_BYTES}),
    "body_too_large, chunked": POST
    + b"Transfer-Encoding: chunked\r\n\r\nFFFFFFF\r\n"
    + bytes(2 * MAX_BODY_BYTES),
    "body_too_large, values": post({"prompt": [[]] * 300_000}),
    "invalid_value, large": post({"messages": [{"role": "user"}] * 50_000}),
    "context_length_exceeded": post({"messages": [{"role": "user", "content": "a " * 40_000}]}),
    "not_found": b"POST /v1/embeddings HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}",
    "method_not_allowed": b"GET /v1/completions HTTP/1.1\r\nHost: x\r\n\r\n",
    "model_not_found": post({**HELLO, "model": "other"}),
    "origin_not_allowed": post(headers=b"Origin: https://localhost.example\r\n"),
    "invalid_value, key": post(headers=b"Idempotency-Key: %b\r\n" % (b"k" * 300)),
    "invalid_value, generation": post(headers=b"Ringserve-Generation: new\r\n"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_bad_requests_get_a_clear_refusal(url, case):
    with connect(url) as sock:
        sock.sendall(REFUSED[case])
        response = receive(sock)
        assert 400 <= response.status < 500 and response.headers["X-Request-Id"]
        assert json.loads(response.read())["error"]["code"] == case.split(",")[0]


def test_damaged_requests_harm_nobody(url):
    random = Random(1)
    offer = b"Connection: upgrade\r\nUpgrade: h2c\r\nExpect: 100-continue\r\n"
    for _ in range(500):
        data = bytearray(post(headers=random.choice([b"", offer])) + post(version=b"1.0"))
        for _ in range(random.randint(1, 3)):
            at, source = random.randrange(len(data)), random.randrange(len(data))
            pieces = random.randbytes(2), b"\r\n", b"", data[source : source + 30]
            data[at : at + random.randint(0, 4)] = random.choice(pieces)
        with connect(url) as sock:
            sock.sendall(data[: random.choice([None, random.randrange(len(data))])])
    response = httpx.post(f"{url}/v1/chat/completions", json=HELLO, timeout=HANG_S)
    assert response.json()["choices"][0]["message"]["content"] == ANSWER


def test_a_request_that_never_arrives_times_out(url):
    with connect(url) as sock:
        sock.sendall(POST + b"Accept: ")
        assert receive(sock).status == 408


@pytest.mark.parametrize("stream", [True, False])
def test_hanging_up_stops_the_work(url, stream):
    def ended():
        return metric(url, "vllm:request_success_total")

    before, tokens = ended(), metric(url, "vllm:generation_tokens_total")
    with connect(url) as sock:
        sock.sendall(post({**LONG, "stream": stream}))
        wait_for(lambda: metric(url, "vllm:num_requests_running"), "the first token")
    wait_for(lambda: ended() > before, "the request to end")
    assert metric(url, "vllm:generation_tokens_total") - tokens < LONG["max_tokens"]
    assert metric(url, "ringserve_gateway_ring_sessions") == 0


def test_a_client_that_reads_late_costs_little_and_loses_nothing(url):
    body, before = {**HELLO, "max_tokens": 3000}, metric(url, "vllm:request_success_total")
    with connect(url, receive_bytes=4096) as sock:
        sock.sendall(post({**body, "stream": True}))
        whole = httpx.post(f"{url}/v1/chat/completions", json=body, timeout=HANG_S).json()
        wait_for(lambda: metric(url, "vllm:request_success_total") == before + 2, "both answers")
        data = receive(sock).read()
    assert streamed(data) == whole["choices"][0]["message"]["content"]
    assert data.count(b"data: ") < 1500
