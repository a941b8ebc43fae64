"""One tenant's large requests take neither another's turn nor the gateway's memory."""

import asyncio
import http.client
import json
import re
import time
from contextlib import ExitStack, closing
from pathlib import Path

from ringserve.gateway.parse_pool import ParsePool
from ringserve.gateway.tenants import BUDGET_BYTES
from ringserve.proof.local import HANG_S
from ringserve.proof.plans import ring


def test_a_tenants_cheap_jobs_do_not_each_wait_for_a_dear_one_of_another_tenant():
    def dear():
        until = time.thread_time() + 0.05
        while time.thread_time() < until:
            pass
        return "dear"

    async def main():
        pool, results, order = ParsePool(), asyncio.Queue(), []
        for number in range(10):
            pool.add("documents", ("dear", number), dear, results.put_nowait)
            pool.add("chat", ("cheap", number), lambda: "cheap", results.put_nowait)
        running = asyncio.create_task(pool.run())
        while order.count("cheap") < 10:
            order.append(await results.get())
        running.cancel()
        return order

    assert asyncio.run(main()).count("dear") <= 3


def memory_bytes(node, field):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10


def test_unread_echoes_of_many_choices_keep_a_gateway_within_its_bound_on_memory(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 1), limits={"context_tokens": 32_768}))
    gateway = cluster.node("gw1")
    body = {"prompt": "今天天气很好。" * 17_700, "max_tokens": 1, "echo": True}
    with ExitStack() as stack:

        def send(n):
            client = http.client.HTTPConnection(gateway.address, timeout=HANG_S)
            stack.enter_context(closing(client))
            data = json.dumps(body | {"n": n}, ensure_ascii=False).encode()
            client.request("POST", "/v1/completions", data)
            return client

        assert send(1).getresponse().status == 200
        before = memory_bytes(gateway, "VmRSS")
        clients = [send(128) for _ in range(24)]
        responses = [each.getresponse() for each in clients]
        assert any(each.status == 200 for each in responses)
        assert memory_bytes(gateway, "VmHWM") - before < 1.5 * BUDGET_BYTES
