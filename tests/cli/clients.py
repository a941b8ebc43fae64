"""Clients that must not notice what the operator does."""

from contextlib import contextmanager

import httpx

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.oracle import Oracle
from ringserve.proof.traffic import Traffic


def ask(cluster, headers=None, model="m"):
    body = {"model": model, "prompt": "hello", "max_tokens": 4}
    url = f"{cluster.gateways[0]}/v1/completions"
    return httpx.post(url, json=body, headers=headers, timeout=HANG_S, trust_env=False)


def answered_by(cluster, headers=None):
    return int(ask(cluster, headers).raise_for_status().headers["Ringserve-Generation"])


def placed(cluster):
    """The operating system's stages, as (generation, ring, index, host)."""
    return [(each.generation, each.ring, each.index, each.host) for each in cluster.stages()]


def more_answers(traffic, number=30):
    """Wait for this many more answers, and return them."""
    start = len(traffic.exchanges)
    wait_for(lambda: len(traffic.exchanges) >= start + number, "more answers")
    return traffic.exchanges[start : start + number]


@contextmanager
def unharmed_traffic(cluster):
    """Every request made meanwhile must get the whole of its generation's reference answer."""
    traffic = Traffic(cluster.gateways, "m", [])
    try:
        traffic.start_clients(12, Mix(keyed=0, resent=0, hung_up=0))
        more_answers(traffic)
        yield traffic
        more_answers(traffic)
        traffic.finish()
    finally:
        traffic.close()
    models = {load["generation"]: load["model"] for load in cluster.json("history")["loads"]}
    oracle = Oracle()
    for exchange in traffic.exchanges:
        assert exchange.outcome == "complete", exchange
        expected = oracle.answer(models[exchange.generation], exchange.body, len(exchange.text))
        assert (exchange.text, exchange.finish_reason) == (expected.text, expected.finish_reason)
