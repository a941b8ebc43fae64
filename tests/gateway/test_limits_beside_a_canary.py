"""A tenant's own limits hold for a ring, however many generations it runs."""

from contextlib import ExitStack

import httpx
import pytest

from ringserve.proof.local import HANG_S
from ringserve.proof.plans import ring

KEYS = 'few = { key = "few", sessions = 1 }\nsmall = { key = "small", cache_rows = 2 }\nany = "any"'
APART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="heads on different hosts do not count each other's"
)


@pytest.mark.parametrize("hosts", ["h1 h2", pytest.param("h2 h1", marks=APART)])
def test_a_canary_gives_a_tenant_no_second_allowance(cluster, hosts):
    def begin(key, generation):
        body = {"model": "m", "prompt": "one two three", "max_tokens": 3000, "ignore_eos": True}
        headers = {"x-api-key": key, "Ringserve-Generation": str(generation)}
        url, body = f"{cluster.gateways[0]}/v1/completions", body | {"stream": True}
        stream = httpx.stream("POST", url, json=body, headers=headers, timeout=HANG_S)
        return streams.enter_context(stream).status_code

    (keys := cluster.root / "keys.toml").write_text(KEYS)
    slow = {"batch_ms": 20}
    cluster.up(cluster.plan(ring("east", "h1 h2", 12), stand_in=slow), "--api-keys", keys)
    canary = cluster.plan(ring("east", hosts, 12), model=cluster.model(2), stand_in=slow)
    new = cluster.load(canary, "--hold", "25%").generation
    with ExitStack() as streams:
        got = {key: [begin(key, 1), begin(key, new)] for key in ("few", "small", "any")}
    assert got == {"few": [200, 429], "small": [200, 429], "any": [200, 200]}
