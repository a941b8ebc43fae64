"""A tenant's own limits hold for a ring, however many generations it runs."""

from contextlib import ExitStack

import httpx
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring

KEYS = """
few = { key = "few", sessions = 1, canaries = true }
small = { key = "small", cache_rows = 2, canaries = true }
any = { key = "any", canaries = true }
"""


@pytest.mark.parametrize("hosts", ["h1 h2", "h2 h1"])
def test_a_canary_gives_a_tenant_no_second_allowance(cluster, hosts):
    def begin(key, generation, gateway=0, tokens=3000):
        body = {"model": "m", "prompt": "one two three", "max_tokens": tokens, "ignore_eos": True}
        headers = {"x-api-key": key, "Ringserve-Generation": str(generation)}
        url, body = f"{cluster.gateways[gateway]}/v1/completions", body | {"stream": True}
        return httpx.stream("POST", url, json=body, headers=headers, timeout=HANG_S)

    def keep(key, generation):
        return streams.enter_context(begin(key, generation)).status_code

    def is_refused(key):
        with begin(key, new, gateway=1, tokens=1) as response:
            response.read()
            return response.status_code == 429

    (keys := cluster.root / "keys.toml").write_text(KEYS)
    slow = {"batch_ms": 20}
    cluster.up(
        cluster.plan(ring("east", "h1 h2", 12), stand_in=slow), "--api-keys", keys, "--gateways", 2
    )
    canary = cluster.plan(ring("east", hosts, 12), model=cluster.model(2), stand_in=slow)
    new = cluster.load(canary, "--hold", "25%").generation
    with ExitStack() as streams:
        got = {key: [keep(key, 1), keep(key, new)] for key in ("few", "small", "any")}
        for key in ("few", "small"):
            if hosts == "h1 h2":
                assert is_refused(key), "through the other gateway"
            else:  # That gateway learns of the other head's sessions from its next report.
                wait_for(lambda key=key: is_refused(key), "a refusal through the other gateway")
    assert got == {"few": [200, 429], "small": [200, 429], "any": [200, 200]}
