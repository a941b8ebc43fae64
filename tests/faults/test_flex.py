"""The promises for flex work, on real processes."""

import http.client
import json

import httpx
import openai
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, EAST, completion
from tests.gateway.wire import ANSWER, HELLO, connect, post, receive

FLEX = {"service_tier": "flex"}
HASTY = """
import sys
from ringserve.cli import main
from ringserve.gateway import answers, shell, site
answers.ANNOUNCE_S, site.KEEP_ALIVE_S, shell.MAX_CONNECTIONS = 0.5, 0.1, 16
sys.exit(main())
"""
"""A gateway that keeps clients alive at once, and has room for three flex requests."""


def test_flex_work_crosses_a_full_cache_a_lost_host_and_a_reload_with_one_bill_each(cluster, start):
    tables = {"stand_in": BRISK, "limits": {"cache_rows": 4096, "queue_s": 1, "sessions": 50}}
    run = start(cluster.plan(EAST, **tables))
    flex = [
        run.send(
            completion(100, 30, seed=n, stream=n % 2 > 0, **FLEX), key=None if n % 3 else f"k{n}"
        )
        for n in range(150)
    ]
    run.streams(3)
    chat = [run.send(completion(700, 20, seed=-n)) for n in range(1, 5)]
    assert {each.result().outcome for each in chat} == {"complete"}
    cluster.kill("h2", whole_host=True)
    cluster.restart("h2")
    cluster.load(cluster.plan(EAST, model=cluster.model(2, 12), **tables))
    answers = [each.result() for each in flex]
    assert {(each.outcome, each.generation) for each in answers} <= {
        ("complete", 1),
        ("complete", 2),
    }
    run.judge()
    tiers = cluster.json("usage", "--by", "tier")["tiers"]
    billed = {each["tier"]: (each["completed"], each["completion_tokens"]) for each in tiers}
    assert billed == {"default": (4, 80), "flex": (150, 150 * 30)}
    line = cluster.json("usage", "--by", "request", "--request", answers[0].completion)["requests"]
    assert [each["tier"] for each in line] == ["flex"]


def test_a_flex_tenant_waits_behind_keep_alives_up_to_the_bound(cluster):
    (keys := cluster.root / "keys.toml").write_text(
        'chat = "c"\n[bulk]\nkey = "b"\ntier = "flex"\n'
    )
    cluster.up(cluster.plan(ring("east", "h1 h2", 12)), "--api-keys", keys)
    gateway, [url] = cluster.role("gateway")[0], cluster.gateways
    cluster.kill(gateway.name)
    gateway.argv[1 : gateway.argv.index("gateway")] = ["-c", HASTY]
    cluster.restart(gateway)
    bulk, chat = (openai.OpenAI(base_url=f"{url}/v1", api_key=key) for key in "bc")
    wait_for(lambda: is_healthy(url), "the gateway")
    assert bulk.responses.create(model="m", input="Hi", max_output_tokens=2).service_tier == "flex"
    asked = {"model": "m", "messages": HELLO["messages"], "max_tokens": 2}
    assert chat.chat.completions.create(**asked).service_tier is None
    chunks = chat.chat.completions.create(**asked, stream=True, **FLEX)
    assert {chunk.service_tier for chunk in chunks} == {"flex"}

    def send(body=HELLO):
        sock = connect(url)
        sock.sendall(post(body, b"Authorization: Bearer b\r\n"))
        return receive(sock)

    cluster.kill("h2", whole_host=True)
    whole, stream = send(), send(HELLO | {"stream": True})
    doomed = send(HELLO | {"max_tokens": 10**6})  # Only a ring's tokenizer can tell that.
    assert [each.status for each in (whole, stream, doomed, send())] == [200, 200, 200, 429]
    assert not (whole.getheader("Ringserve-Generation") or stream.getheader("Ringserve-Generation"))
    assert whole.read(2) == b"\n\n" and stream.readline() == b": keep-alive\n"
    page = httpx.get(f"{url}/metrics", headers={"Authorization": "Bearer b"}, timeout=HANG_S).text
    assert 'ringserve_gateway_errors_total{code="overloaded",model_name="m"} 0.0' in page
    cluster.restart("h2")
    answer = json.loads(whole.read())
    assert (answer["choices"][0]["message"]["content"], answer["service_tier"]) == (ANSWER, "flex")
    assert stream.read().rstrip().endswith(b"data: [DONE]")
    with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
        doomed.read()


def is_healthy(url):
    try:
        return httpx.get(f"{url}/health", timeout=HANG_S).is_success
    except httpx.TransportError:
        return False
