"""How a gateway process starts, is secured, and stops."""

import json
import re
import signal
import socket
from contextlib import ExitStack, suppress

import httpx
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.certificates import certificate
from tests.gateway.wire import (
    ANSWER,
    HELLO,
    connect,
    content,
    events,
    metric,
    post,
    receive,
    streamed,
)

ENDLESS = {**HELLO, "max_tokens": 30_000, "stream": True}
BRIEF = {"stall_s": 2, "queue_s": 1}


@pytest.fixture(scope="module")
def served(module_cluster):
    module_cluster.up(module_cluster.plan(ring("east", "h1", 12), stand_in={"batch_ms": 1}))
    return module_cluster


def test_sigterm_finishes_streams_answers_open_connections_once_and_leaves(served, start):
    process, url = start()
    with connect(url) as running, connect(url) as idle:
        running.sendall(post({**ENDLESS, "max_tokens": 400}))
        response = receive(running)
        process.terminate()

        def refused():
            with socket.socket() as sock:
                return sock.connect_ex(running.getpeername())

        wait_for(refused, "the port to close")
        idle.sendall(post())
        last = receive(idle)
        assert (content(last), last.headers["Connection"]) == (ANSWER, "close")
        assert len(streamed(response.read()).split()) == 400
    assert process.wait(HANG_S) == 0
    wait_for(lambda: url not in json.dumps(served.json("status")), "the loader to forget it")


@pytest.mark.parametrize("grace_s", [1, 600])
def test_a_stream_that_outlasts_the_grace_or_a_second_signal_ends_in_an_error(start, grace_s):
    process, url = start("--grace-s", grace_s)
    with connect(url) as sock:
        sock.sendall(post(ENDLESS))
        response = receive(sock)
        process.terminate()
        if grace_s > 1:
            response.read(10_000)
            process.send_signal(signal.SIGINT)
        data = response.read()
    assert b"event: error\n" in data and b"[DONE]" not in data
    assert (
        json.loads(events(data[data.index(b"event:") :])[0])["error"]["code"] == "gateway_stopping"
    )


def test_a_killed_gateway_s_http_1_0_stream_does_not_look_complete(start):
    process, url = start()
    with connect(url) as sock:
        sock.sendall(post(ENDLESS, version=b"1.0"))
        response = receive(sock)
        process.kill()
        with pytest.raises(ConnectionResetError):
            response.read()


def test_keys_guard_the_api_rotate_and_stay_out_of_the_log(start, tmp_path):
    keys = tmp_path / "keys.toml"
    keys.write_text('ann = "first-secret"')
    _, url = start("--api-keys", keys)

    def status(key, body=HELLO):
        headers = {"Authorization": f"Bearer {key}"}
        path = f"{url}/v1/chat/completions"
        return httpx.post(path, json=body, headers=headers, timeout=HANG_S).status_code

    assert (status("first-secret"), status("second-secret")) == (200, 401)
    assert httpx.get(f"{url}/v1/models").status_code == 401
    keys.write_text('ann = "second-secret"')
    wait_for(lambda: status("second-secret") == 200, "the new key")
    assert status("first-secret") == 401
    assert status("second-secret", {**HELLO, "model": "Hello, ring."}) == 404
    wait_for(lambda: '"ann"' in (tmp_path / "gateway.log").read_text(), "the refusal's line")
    log = (tmp_path / "gateway.log").read_text()
    assert "-secret" not in log and "Hello" not in log


def test_it_will_not_listen_beyond_loopback_without_keys(served):
    done = served.run("gateway", "--name", "open", "--listen", "0.0.0.0:0", check=False)
    assert done.returncode and "--api-keys" in done.stderr


def test_silent_connections_cannot_lock_others_out(start):
    _, url = start(prefix=("prlimit", "--nofile=128"))
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(connect(url))

        def answer():
            with connect(url) as sock:
                sock.sendall(post())
                return content(receive(sock))

        assert answer() == ANSWER


def test_https_takes_a_renewed_certificate_under_a_running_stream(start, tmp_path):
    chain, key = tmp_path / "chain.pem", tmp_path / "key.pem"
    old, new = certificate(), certificate()
    chain.write_text(old.chain)
    key.write_text(old.key)
    _, url = start("--tls-cert", chain, "--tls-key", key, verify=old.trust)

    def answer(issued):
        with httpx.Client(base_url=url, verify=issued.trust, timeout=HANG_S) as client:
            assert client.post("/v1/completions", content=bytes(5 << 20)).status_code == 413
            response = client.post("/v1/chat/completions", json={**HELLO, "stream": True})
            return streamed(response.content)

    body, path = {**ENDLESS, "max_tokens": 1000}, f"{url}/v1/chat/completions"
    with httpx.stream("POST", path, json=body, verify=old.trust, timeout=HANG_S) as running:
        chain.write_text(new.chain)
        assert url.startswith("https:") and answer(old) == ANSWER  # The pair does not match yet.
        key.write_text(new.key)

        def renewed():
            with suppress(httpx.ConnectError):
                return answer(new)

        assert wait_for(renewed, "the new certificate") == ANSWER
        with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
            answer(old)
        assert len(streamed(running.read()).split()) == 1000


def test_a_balancers_failed_probes_count_as_no_errors(served, start):
    _, url = start()
    served.run("drain", "--ring", "east", "--force")
    try:
        assert httpx.get(f"{url}/health").status_code == 503
        errors = re.findall(
            r"^ringserve_gateway_errors_total.* (.*)$", httpx.get(f"{url}/metrics").text, re.M
        )
        assert not any(map(float, errors))
    finally:
        served.run("undrain", "--ring", "east")


def test_log_probabilities_that_an_answer_would_hold_count_against_the_memory(served, start):
    _, url = start()
    body = {**HELLO, "max_tokens": 30_000, "logprobs": True, "top_logprobs": 20}
    with served.paused("h1"), ExitStack() as stack:
        wait_for(lambda: httpx.get(f"{url}/health").is_error, "the ring to break")
        for _ in range(8):
            stack.enter_context(connect(url)).sendall(post(body))
        wait_for(lambda: metric(url, "ringserve_gateway_requests_without_ring") == 8, "requests")
        assert httpx.post(f"{url}/v1/chat/completions", json=body).status_code == 429


def test_a_named_origin_s_page_can_ask_stream_and_read_errors(start, tmp_path):
    (keys := tmp_path / "keys.toml").write_text('ann = "k"')
    _, url = start("--api-keys", keys, "--allow-origin", "https://app.example")
    path, page = f"{url}/v1/chat/completions", {"Origin": "https://app.example"}
    asks = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "a,x-b"}
    preflight = httpx.options(path, headers=page | asks)
    assert preflight.status_code == 204 and "Content-Length" not in preflight.headers
    assert preflight.headers["Access-Control-Allow-Headers"] == "a,x-b"
    body, key = {**HELLO, "stream": True}, {"Authorization": "Bearer k"}
    answer = httpx.post(path, json=body, headers=page | key, timeout=HANG_S)
    refusal = httpx.post(path, json=body, headers=page)
    assert (streamed(answer.content), refusal.status_code) == (ANSWER, 401)
    for response in (preflight, answer, refusal):
        assert response.headers["Access-Control-Allow-Origin"] == "https://app.example"
    assert httpx.options(path, headers={"Origin": "https://b.example"} | asks).status_code == 403


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only gateways check API keys")
def test_a_gateway_s_credential_cannot_ask_as_a_tenant_whose_key_it_lacks(start, tmp_path):
    (keys := tmp_path / "keys.toml").write_text('another-tenant = "made-up"')
    _, url = start("--api-keys", keys)
    with connect(url) as sock:
        sock.sendall(post(headers=b"Authorization: Bearer made-up\r\n"))
        assert receive(sock).status != 200


def test_a_paused_gateway_s_stream_is_silent_until_it_wakes_and_then_goes_on(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in={"batch_ms": 20}, limits=BRIEF))
    with connect(cluster.gateways[0]) as sock:
        sock.sendall(post({**ENDLESS, "max_tokens": 100}))
        data = sock.recv(1 << 16)
        with cluster.paused("gw1"), pytest.raises(TimeoutError):
            sock.settimeout(2 * BRIEF["stall_s"])
            while more := sock.recv(1 << 16):
                data += more
        assert b"[DONE]" not in data
        sock.settimeout(HANG_S)
        while not re.search(rb"\[DONE]|event: error", data) and (more := sock.recv(1 << 16)):
            data += more
    assert b"[DONE]" in data
