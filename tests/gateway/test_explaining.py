"""Each request's account says where its time went, in the access log and in spans."""

import asyncio
import errno
import io
import json
import os
import queue
import socket
import threading
from collections import Counter
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import httpx
import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from ringserve.backends.answer import Finish
from ringserve.gateway.explain import access_log
from ringserve.gateway.explain.access_log import AccessLog
from ringserve.gateway.explain.account import PHASES, Account
from ringserve.gateway.explain.entry import Entry
from ringserve.proof.local import HANG_S, wait_for
from ringserve.protocol.sessions import Ended, Progress, Tokens
from tests.gateway.rig import SERVING, Rig, load
from tests.gateway.wire import HELLO

TRACE, PARENT = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
CHAT = "/v1/chat/completions"


def asked(rig):
    return rig.core.answers.requests[rig.ask().number].arrival.account


def first_token(rig, prefill_s):
    opened = rig.opens[-1]
    token = opened.session, opened.generated, 7, b" word", 0
    rig.hear(Tokens(opened.ring, [token], {opened.session: 0}, {opened.session: prefill_s}))


def seconds(account, now):
    spent = Counter()
    for phase, start, end in account.phases(now):
        spent[phase] += end - start
    del spent["receiving"]
    return +spent


def test_a_break_costs_the_whole_silence_with_the_replay_and_names_the_last_ring():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    account = asked(rig)
    rig.wait(3)
    first_token(rig, prefill_s=1)
    rig.wait(0.5)
    rig.give(first := rig.opens[0], 1)
    rig.wait(1)
    rig.hear(Ended(first.ring, first.session, "lost"))
    rig.wait(4)
    first_token(rig, prefill_s=3)
    rig.wait(0.25)
    rig.give(second := rig.opens[1], 3, finish=Finish.LENGTH)
    expected = {"waiting": 2, "prefill": 1, "decode": 0.75, "recovery": 5, "sending": 8}
    assert seconds(account, rig.now + 8) == expected
    assert (account.ring, account.attempts, account.completion_tokens) == (second.ring.ring, 2, 4)


@pytest.mark.parametrize(
    ("prefill_s", "expected"), [(0.5, {"recovery": 2.5, "prefill": 0.5}), (3.5, {"recovery": 3})]
)
def test_an_outage_before_the_first_token_is_not_called_prefill(prefill_s, expected):
    rig = Rig(load(1, a=SERVING))
    account = asked(rig)
    rig.wait(1)
    rig.report(1, "a", healthy=False)
    rig.wait(2)
    rig.report(1, "a")
    rig.wait(1)
    first_token(rig, prefill_s)
    assert seconds(account, rig.now) == {"waiting": 1, **expected}


def test_a_prefill_that_its_client_gives_up_on_is_not_called_waiting():
    rig = Rig(load(1, a=SERVING))
    account = asked(rig)
    ring, session = rig.opens[0].ring, rig.opens[0].session
    for prefill_s in ({}, {session: 0.5}, {session: 1.5}):
        rig.wait(1)
        rig.hear(Progress(ring, [session], [session], prefill_s))
    assert seconds(account, rig.now) == {"waiting": 1.5, "prefill": 1.5}


def lines_of(path):
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]


def test_each_request_has_one_line_without_its_text_or_key(start, tmp_path):
    (keys := tmp_path / "keys.toml").write_text('acme = "sk-a-secret-key"\n')
    process, url = start("--access-log", path := tmp_path / "access", "--api-keys", keys)
    own = {"X-Request-Id": b'job "7"\xff', "traceparent": f"00-{TRACE}-{PARENT}-01"}
    body = {"messages": [{"role": "user", "content": "a secret"}], "max_tokens": 5}
    key = {"Authorization": "Bearer sk-a-secret-key"}
    with httpx.Client(base_url=url, headers=key, timeout=HANG_S) as client:
        answer = client.post(f"{CHAT}?secret", json=body, headers=own).json()
        refusal = client.post(CHAT, json=body | {"model": "secret"})
        client.post(CHAT, json=body, headers={"Authorization": "Bearer secret"})
        endless = {"max_tokens": 30_000, "ignore_eos": True, "stream": True}
        with client.stream("POST", CHAT, json=body | endless) as stream:
            next(stream.iter_lines())
    process.terminate()
    process.wait(HANG_S)
    lines = {line["error"]: line for line in lines_of(path)}
    ends = [(None, 200), ("model_not_found", 404), ("invalid_api_key", 401), ("cancelled", 200)]
    assert Counter((line["error"], line["status"]) for line in lines_of(path)) == Counter(ends)
    whole = lines[None]
    assert {
        "id": answer["id"],
        "caller_id": 'job "7"\ufffd',
        "trace_id": TRACE,
        "path": CHAT,
        "tenant": "acme",
        "generation": 1,
        "ring": "east",
        "prompt_tokens": answer["usage"]["prompt_tokens"],
        "completion_tokens": 5,
    }.items() <= whole.items()
    assert whole["prefill_s"] + whole["recovery_s"] > 0
    assert sum(whole[f"{each}_s"] for each in PHASES) == pytest.approx(whole["total_s"], abs=1e-3)
    assert lines["model_not_found"]["id"] == refusal.headers["X-Request-Id"]
    assert lines["cancelled"]["id"] == stream.headers["X-Request-Id"]
    assert "secret" not in path.read_text()
    assert answer["choices"][0]["message"]["content"].split()[0] not in path.read_text()


def test_a_resumed_stream_begins_in_recovery(start, tmp_path):
    process, url = start("--access-log", path := tmp_path / "access")
    body = HELLO | {"stream": True, "max_tokens": 5, "ignore_eos": True}
    text = httpx.post(url + CHAT, json=body, timeout=HANG_S).text
    resume = {"Last-Event-ID": text.split("id: ")[1].split()[0]}
    httpx.post(url + CHAT, json=body, headers=resume, timeout=HANG_S).raise_for_status()
    process.terminate()
    process.wait(HANG_S)
    _, resumed = lines_of(path)
    assert resumed["recovery_s"] > resumed["prefill_s"] == 0


def test_a_stop_leaves_no_request_out_and_tokenizing_is_no_upload(start, tmp_path):
    process, url = start("--access-log", path := tmp_path / "access", "--grace-s", 0.1)
    httpx.post(f"{url}/v1/responses/input_tokens", json={"input": "a " * 50_000}, timeout=HANG_S)
    with socket.create_connection(("127.0.0.1", httpx.URL(url).port), HANG_S) as upload:
        head = b"Host: a\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
        upload.sendall(b"POST /v1/messages HTTP/1.1\r\n" + head)
        assert b"Continue" in upload.recv(99)
        process.terminate()
        process.wait(HANG_S)
    counted, unfinished = lines_of(path)
    assert counted["waiting_s"] > 0
    assert unfinished["error"] == "gateway_stopping"


@contextmanager
def collector():
    received = queue.SimpleQueue()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            for each in ExportTraceServiceRequest.FromString(body).resource_spans:
                for span in each.scope_spans[0].spans:
                    received.put((self.path, span))
            self.send_response(200)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", received
        server.shutdown()


def test_spans_join_the_callers_trace_unless_it_is_not_sampled(start, tmp_path):
    with collector() as (address, received):
        options = "--otlp-traces-endpoint", address, "--access-log", (path := tmp_path / "access")
        _, url = start(*options, prefix=["env", "OTEL_BSP_SCHEDULE_DELAY=50"])
        for parent in (f"00-{'1' * 32}-{PARENT}-00", f"00-{TRACE}-{PARENT}-01", "nonsense"):
            headers = {"traceparent": parent, "tracestate": "A MALFORMED STATE"}
            httpx.post(url + CHAT, json=HELLO, headers=headers, timeout=HANG_S)
        spans = []
        while sum(span.name == f"POST {CHAT}" for span in spans) < 2:
            where, span = received.get(timeout=HANG_S)
            assert where == "/v1/traces"
            spans.append(span)
    wait_for(lambda: len(lines_of(path)) == 3, "three lines")
    assert "MALFORMED" not in (tmp_path / "gateway.log").read_text()
    _, joined, alone = lines_of(path)
    assert {span.trace_id.hex() for span in spans} == {TRACE, alone["trace_id"]}
    *phases, whole = [span for span in spans if span.trace_id.hex() == TRACE]
    assert whole.parent_span_id.hex() == PARENT
    values = {each.key: each.value for each in whole.attributes}
    assert values["gen_ai.response.id"].string_value == joined["id"]
    assert {span.parent_span_id for span in phases} == {whole.span_id}
    assert {"receiving", "waiting", "decode", "sending"} < {span.name for span in phases}
    starts = [span.start_time_unix_nano for span in phases]
    ends = [span.end_time_unix_nano for span in phases]
    assert [*starts, whole.end_time_unix_nano] == [whole.start_time_unix_nano, *ends]


ENTRY = Entry(Account(), b"POST", b"/", "", {}, 1, 1e9)


def test_the_log_keeps_two_files_of_a_limited_size(tmp_path, monkeypatch):
    monkeypatch.setattr(access_log, "MAX_BYTES", 1000)
    log = AccessLog(tmp_path / "log")
    for _ in range(10):
        log.add(ENTRY)
        asyncio.run(log.close())
    assert {path.name: len(lines_of(path)) for path in tmp_path.iterdir()} == {"log": 1, "log.1": 3}


def test_a_disk_that_fills_leaves_no_half_line(tmp_path, monkeypatch):
    class Filling(io.FileIO):
        def write(self, data):
            if self.tell() >= room:
                raise OSError(errno.ENOSPC, "no space")
            return super().write(data[: room - self.tell()])

    monkeypatch.setattr(access_log, "open", lambda *given, **_: Filling(*given), raising=False)
    log = AccessLog(path := tmp_path / "log")
    for room in (500, 500, 5000):  # noqa: B007
        log.add(ENTRY)
        asyncio.run(log.close())
    assert len(lines_of(path)) == 2


def test_standard_output_may_be_a_socket_as_under_systemd():
    ours, theirs = socket.socketpair()
    log, before = AccessLog(Path("/dev/stdout")), os.dup(1)
    with ours, theirs:
        os.dup2(theirs.fileno(), 1)
        try:
            log.check()
            log.add(ENTRY)
            asyncio.run(log.close())
        finally:
            os.dup2(before, 1)
            os.close(before)
        assert b'"method":"POST"' in ours.recv(9999, socket.MSG_DONTWAIT)


def test_a_stalled_file_blocks_nobody_and_what_it_misses_is_counted(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(access_log, "MAX_WAITING", 5)
    os.mkfifo(path := tmp_path / "log")
    log = AccessLog(path)
    for _ in range(9):
        log.add(ENTRY)
        log.tick()
    with path.open("r+b", buffering=0) as pipe:
        asyncio.run(log.close())
        assert pipe.read(1 << 16).count(b"\n") == 6
    assert "lacks 3 requests" in caplog.text
