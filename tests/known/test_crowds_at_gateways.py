"""What a gateway takes on and passes on stays within its bounds, and is shared fairly."""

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
from tests.gateway.rig import LIMITS, SERVING, Rig, load
from tests.known.marks import given, known


@known("held requests go to a ring however long its queue is, and are never refused there")
def test_the_first_ring_that_is_back_gets_no_more_than_its_bound_of_the_held_prompts():
    names, rows_per_s = [f"r{number}" for number in range(12)], 500
    speed = {"rows_per_s": rows_per_s, "spare_rows_per_s": rows_per_s}
    rig = Rig(load(1, **dict.fromkeys(names, SERVING)))
    for healthy in True, False:
        for name in names:
            rig.report(1, name, healthy, recovering=not healthy, **speed)
    clients = [rig.ask(f"{number}" + " the" * 500) for number in range(100)]
    given(not rig.opens and not any(each.error for each in clients))
    for name in names:
        rig.report(1, name, **speed)
    given(rig.opens)
    rows = sum(each.longest for each in rig.opens if each.ring.ring == names[0])
    assert rows / rows_per_s <= 3 * LIMITS.queue_s


@known("tenants take turns by jobs, whatever each one costs")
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


@known("an echo is charged only once its whole body has been built")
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

        given(send(1).getresponse().status == 200)
        before = memory_bytes(gateway, "VmRSS")
        clients = [send(128) for _ in range(24)]
        responses = [each.getresponse() for each in clients]
        given(any(each.status == 200 for each in responses))
        assert memory_bytes(gateway, "VmHWM") - before < 1.5 * BUDGET_BYTES
