"""Sends requests to a cluster, and checks their bill."""

import asyncio
import time
from collections import Counter

import httpx

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.usage.gaps import LOST

RING = ring("east", "h1 h2 h3", 12)
KEY = "key-of-acme-0123456789"
COLUMNS = ("prompt_tokens", "cached_tokens", "completion_tokens", "completed")


def ask(cluster, count, words=8):
    """Send these at once, and add up what comes back."""

    async def one(client, number):
        body = {"model": "m", "prompt": f"{time.time()} {number} " + "word " * words}
        body |= {"max_tokens": 5, "ignore_eos": True}
        url, headers = f"{cluster.gateways[0]}/v1/completions", {"Authorization": f"Bearer {KEY}"}
        reply = await client.post(url, json=body, headers=headers)
        if not reply.is_success:
            return Counter({reply.json()["error"]["code"]: 1})
        used = reply.json()["usage"]
        cached = used["prompt_tokens_details"]["cached_tokens"]
        counts = used["prompt_tokens"], cached, used["completion_tokens"], 1
        return Counter(dict(zip(COLUMNS, counts, strict=True)))

    async def everyone():
        limits = httpx.Limits(max_connections=None)
        async with httpx.AsyncClient(timeout=120, trust_env=False, limits=limits) as client:
            return sum(await asyncio.gather(*(one(client, n) for n in range(count))), Counter())

    return asyncio.run(everyone())


def assert_billed(cluster, got, *, complete=True):
    report = cluster.json("usage", "--by", "tenant")
    (line,) = report["tenants"]
    assert {name: line[name] for name in COLUMNS} == {name: got[name] for name in COLUMNS}
    assert (line["failed"], line["cancelled"]) == (0, 0)
    assert not complete or report["complete"], report["gaps"]
    return report


def gaps_have_ended(cluster):
    asked_at = time.time()
    return all(gap["until"] < asked_at for gap in cluster.json("usage")["gap_details"])


def serves(cluster):
    try:
        return httpx.get(f"{cluster.gateways[0]}/health", trust_env=False).is_success
    except httpx.TransportError:
        return False


def recover(cluster, *options):
    """Recover a halted store, and accept its one gap once every node has reported."""

    def gaps():
        return cluster.json("usage")["gap_details"]

    wait_for(lambda: {"halted", "awaiting_copies"} & {*cluster.problems()}, "the loader to halt")
    assert cluster.run("usage", "--require-complete", check=False).returncode
    cluster.recover(*options)
    wait_for(lambda: [gap["cause"] for gap in gaps()] == [LOST], "the logs to be read")
    assert not cluster.json("usage", "--since", time.time())["complete"]
    wait_for(
        lambda: not cluster.run("usage", "--accept", gaps()[0]["id"], check=False).returncode,
        "the gap to be accepted",
    )
