"""Waiting works through real proxies: HAProxy as `ringserve deploy` sets it up, and nginx."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import openai
import pytest

from ringserve.cli.local.ports import reserve
from ringserve.deploy.contents import balancer_settings
from ringserve.proof.client import Request
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, completion, http_status, listens
from tests.proxies import PROXIES, proxy

NGINX = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
    scgi_temp_path .;
    server { listen %s; location / { proxy_pass %s; proxy_http_version %s; } }
}
"""
pytestmark = pytest.mark.skipif(not PROXIES.exists(), reason="needs HAProxy and nginx")


def free_address():
    with reserve(0) as port:
        return f"127.0.0.1:{port.getsockname()[1]}"


def serve(cluster, address, program, *options):
    with (cluster.root / f"{program}.log").open("ab") as log:
        process = cluster.spawn([*proxy(program), *options], log)
    (cluster.root / f"{program}.pid").write_text(str(process.pid))
    wait_for(lambda: http_status(f"http://{address}/health") == 200, program)
    return f"http://{address}"


def haproxy(cluster):
    address, path = free_address(), cluster.root / "haproxy.cfg"
    gateways = {node.name: node.address for node in cluster.role("gateway")}
    plain = re.sub(r" ssl crt .*", "", balancer_settings(address, gateways, tls=False))
    path.write_text(f"global\n    maxconn 500\n    nbthread 1\n{plain}")
    return serve(cluster, address, "haproxy", "-db", "-f", path)


def ask_once_a_check_has_failed(run, url):
    """Send requests only once HAProxy has seen that no gateway is healthy."""
    log = run.cluster.root / "haproxy.log"
    wait_for(lambda: "'ringserve' has no server available" in log.read_text(), "failed checks")
    return ask_a_dozen(run, url)


def ask_a_dozen(run, url):
    bodies = (completion(seed=seed, stream=bool(seed % 2)) for seed in range(12))
    return [run.traffic.send(Request(url, body)) for body in bodies]


def test_requests_wait_through_a_swap_behind_haproxy(cluster, start):
    east, swap = ring("east", "h1 h2", 12, "h3"), {"strategy": "swap"}
    run = start(cluster.plan(east, stand_in=BRISK, reload=swap), "--gateways", 2)
    url = haproxy(cluster)
    long = run.traffic.send(Request(url, completion(answer=400)))
    run.streams(1)
    new = cluster.plan(
        ring("east", "h1 h3", 12), model=cluster.model(2), stand_in=BRISK, reload=swap
    )
    cluster.load(new, "--no-wait")
    wait_for(lambda: run.state(1) == "draining", "the drain")
    with cluster.paused("h3"):  # Staged weights would start before HAProxy saw a gap.
        assert run.health() == 200
        sent = ask_a_dozen(run, url)
        sent.append(run.traffic.send(Request(url, completion(answer=500))))
        in_the_gap = ask_once_a_check_has_failed(run, url)
    assert {each.result().outcome for each in (long, *sent, *in_the_gap)} == {"complete"}
    assert (long.result().generation, sent[-1].result().generation) == (1, 2)
    run.judge()


def test_requests_wait_through_a_failure_behind_haproxy(cluster, start):
    run = start(cluster.plan(ring("east", "h1 h2", 12), stand_in=BRISK), "--gateways", 2)
    url = haproxy(cluster)
    running = run.traffic.send(Request(url, completion(answer=200)))
    run.streams(1)
    cluster.kill("h1", whole_host=True)
    sent = ask_once_a_check_has_failed(run, url)
    cluster.restart("h1")
    assert {each.result().outcome for each in (running, *sent)} == {"complete"}
    run.judge()


def test_a_prefill_of_over_a_minute_and_a_quick_refusal_both_pass_nginx_s_defaults(cluster):
    slow, one = {"batch_ms": 1, "row_us": 3000}, ring("east", "h1", 1)
    keys = cluster.root / "keys.toml"
    keys.write_text('ann = { key = "k", sessions = 1 }')
    cluster.up(cluster.plan(one, model=cluster.model(1, 1), stand_in=slow), "--api-keys", keys)
    url = nginx(cluster) + "/v1/completions"
    options = {"headers": {"Authorization": "Bearer k"}, "timeout": HANG_S, "trust_env": False}
    with httpx.stream("POST", url, json=completion(21_500, 3), **options) as long:
        refused = httpx.post(url, json=completion(), **options)
        lines = [line for line in long.iter_lines() if line]
    assert (refused.status_code, "Retry-After" in refused.headers) == (429, True)
    assert (long.status_code, long.headers["Ringserve-Generation"]) == (200, "1")
    assert lines[0] == ": keep-alive" and lines[-1] == "data: [DONE]"


def nginx(cluster, upstream=None, version="1.0"):
    address = free_address()
    path = cluster.root / f"nginx-{address}.conf"
    path.write_text(NGINX % (address, upstream or cluster.gateways[0], version))
    return serve(cluster, address, "nginx", "-p", cluster.root, "-c", path, "-e", "stderr")


def test_a_cut_stream_shows_as_cut_behind_haproxy_and_nginx(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    url = nginx(cluster, haproxy(cluster))
    options = {"json": completion(answer=2000), "timeout": HANG_S, "trust_env": False}
    with httpx.stream("POST", url + "/v1/completions", **options) as response:
        next(lines := response.iter_lines())
        cluster.kill("gw1")
        with pytest.raises(httpx.TransportError):
            list(lines)


FINAL_EVENTS = {
    "completions": ("prompt", "max_tokens", "data: [DONE]"),
    "chat/completions": ("messages", "max_tokens", "data: [DONE]"),
    "responses": ("input", "max_output_tokens", "event: response.incomplete"),
    "messages": ("messages", "max_tokens", "event: message_stop"),
}


def test_behind_two_nginx_a_whole_stream_has_its_final_event_and_a_cut_one_never(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    url, options = nginx(cluster, nginx(cluster)), {"timeout": HANG_S, "trust_env": False}
    with ExitStack() as stack:
        streams = []
        for path, (field, limit, final) in FINAL_EVENTS.items():
            said = [{"role": "user", "content": "Hi"}] if field == "messages" else "Hi"
            body, target = {field: said, "stream": True, "ignore_eos": True}, f"{url}/v1/{path}"
            assert final in httpx.post(target, json=body | {limit: 9}, **options).text
            long = httpx.stream("POST", target, json=body | {limit: 2000}, **options)
            next(lines := stack.enter_context(long).iter_lines())
            streams.append((lines, final))
        cluster.kill("gw1")
        for lines, final in streams:
            with suppress(httpx.TransportError):  # The proxies may or may not show the cut.
                assert final not in lines


@pytest.mark.parametrize(
    ("inner", "coding", "error"),
    [
        ("1.0", "identity", UnicodeDecodeError),
        ("1.0", None, openai.APIConnectionError),
        ("1.1", None, openai.APIConnectionError),
    ],
)
def test_the_python_client_tells_a_cut_stream_from_a_whole_one_behind_two_nginx(
    cluster, inner, coding, error
):
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    url = nginx(cluster, nginx(cluster, version=inner))
    body = {"model": "m", "prompt": "Hi", "extra_body": {"ignore_eos": True}}
    body["extra_headers"] = {"Accept-Encoding": coding} if coding else {}
    with openai.OpenAI(base_url=f"{url}/v1", api_key="k", max_retries=0) as client:
        whole = client.completions.create(**body, max_tokens=9).choices[0].text
        chunks = client.completions.create(**body, max_tokens=9, stream=True)
        assert "".join(each.choices[0].text for each in chunks) == whole
        next(chunks := client.completions.create(**body, max_tokens=2000, stream=True))
        cluster.kill("gw1")
        with pytest.raises(error):
            list(chunks)


NODE = """
import OpenAI from "openai";
const [url, api, connection] = process.argv.slice(1);
const client = new OpenAI({
  baseURL: url, apiKey: "k", maxRetries: 0, logLevel: "off", defaultHeaders: { connection },
});
const body = { model: "m", stream: true, ignore_eos: true };
const ask = (tokens) => api == "responses"
  ? client.responses.create({ ...body, input: "Hi", max_output_tokens: tokens })
  : client.completions.create({ ...body, prompt: "Hi", max_tokens: tokens });
let last, count = 0;
for await (last of await ask(20));
try {
  for await (const _ of await ask(2000))
    if (!count++) console.log(last.choices?.[0].finish_reason ?? last.type);
} catch {
  console.log("cut");
}
"""
WAYS = {
    "nginx": nginx,
    "two nginx": lambda cluster: nginx(cluster, nginx(cluster)),
    "haproxy": haproxy,
    "direct": lambda cluster: cluster.gateways[0],
}


@pytest.mark.parametrize(
    ("api", "connection", "way"),
    [
        ("completions", "keep-alive", "nginx"),
        ("responses", "keep-alive", "nginx"),
        ("completions", "close", "direct"),
        ("completions", "close", "haproxy"),
        ("responses", "close", "nginx"),
        ("completions", "keep-alive", "two nginx"),
    ],
)
def test_node_sees_a_cut_behind_proxies_and_on_a_connection_that_closes(
    cluster, api, connection, way
):
    if not (shutil.which("node") and Path(sys.prefix, "node_modules/openai").exists()):
        pytest.skip("needs Node.js and its openai package")
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    argv = ["node", "--input-type=module", "-e", NODE, f"{WAYS[way](cluster)}/v1", api, connection]
    with subprocess.Popen(argv, cwd=sys.prefix, stdout=subprocess.PIPE, text=True) as node:
        assert node.stdout.readline() in ("length\n", "response.incomplete\n")
        cluster.kill("gw1")
        assert node.stdout.read() == "cut\n"


def test_a_reloaded_haproxy_keeps_connection_close_out_of_the_streams_of_fetch(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    url, by_fetch = haproxy(cluster), {"Sec-Fetch-Mode": "cors"}
    balancer = int((cluster.root / "haproxy.pid").read_text())
    with httpx.Client(base_url=url, headers=by_fetch, timeout=HANG_S, trust_env=False) as client:
        assert "Connection" not in client.get("/live").headers
        os.kill(balancer, signal.SIGUSR1)  # As the old process gets in a reload.
        wait_for(lambda: not listens(urlsplit(url).port), "the port to close")
        stream = client.post("/v1/completions", json=completion(stream=True))
        assert "Connection" not in stream.headers and "[DONE]" in stream.text
        assert client.get("/live").headers["Connection"] == "close"


def events_in(text):
    """Each event's name and data, as the standard for server-sent events has them read."""
    events = []
    for block in text.split("\n\n")[:-1]:
        fields = [line.partition(":")[::2] for line in block.split("\n")]
        data = "\n".join(value.removeprefix(" ") for name, value in fields if name == "data")
        events.append((dict(fields).get("event"), data if data == "[DONE]" else json.loads(data)))
    return events


def test_node_s_events_are_the_usual_ones_to_a_program_that_reads_them_first(cluster):
    """A program's own `fetch` may. One that resumes, as `resuming.mjs` does, gets no marks."""
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in=BRISK))
    url, chat = nginx(cluster), {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 20}
    bodies = {"chat/completions": chat, "messages": chat}
    bodies["responses"] = {"input": "Hi", "max_output_tokens": 20}
    with httpx.Client(headers={"X-Stainless-Lang": "js"}, timeout=HANG_S) as client:
        for path, body in bodies.items():
            ask = partial(client.post, f"{url}/v1/{path}", json=body | {"stream": True})
            text = ask(headers={"Ringserve-Copy": "true"}).text.replace(": keep-alive\n", "")
            usual = r"((: copy .+\n)*(id: .+\n)?(event: .+\n)?data: .+\n\n+)+"
            assert re.fullmatch(usual, text), path
            marked = ask().text
            marks = r"(event: content_block_delta\n)?data\ndata\n\ufeff:\n|: keep-alive\n"
            assert re.fullmatch(usual, re.sub(marks, "", marked)), path
            by_line = re.findall(r"(?m)^(?:event:( .*)\n)?data: (.*)$", marked)
            assert events_in(marked) == [
                (name or None, data if data == "[DONE]" else json.loads(data))
                for name, data in by_line
            ]
            assert by_line[-1][1] == "[DONE]" or by_line[-1][0] == events_in(text)[-1][0]
            assert "error" not in {name.strip() for name in re.findall(r"event:(.*)", marked)}
