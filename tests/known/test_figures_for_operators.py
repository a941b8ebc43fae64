"""Figures of `status`, the live page and the metrics that do not match the traffic."""

import httpx
from msgspec import msgpack

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.control import GatewayStatus
from ringserve.protocol.traffic import RecentTraffic
from tests.cli.clients import ask
from tests.gateway.rig import SERVING, Rig, load
from tests.known.marks import given, known
from tests.loader.scenes import with_standbys
from tests.schedule.model_ring import ModelRing, Shape, offer


@known("a gateway counts a tenant only for a whole answer")
def test_a_tenant_whose_answers_are_long_is_among_the_busiest():
    rig = Rig(load(1, a=SERVING))
    rig.ask(tenant="ann")
    for index in range(20):
        rig.give(rig.opens[-1], index)
        rig.wait(0.2)
    world = with_standbys()
    world.core.fleet.gateways["g1"].hear(
        msgpack.decode(msgpack.encode(rig.status), type=GatewayStatus)
    )
    assert [row.tenant for row in world.status().tenants] == ["ann"]


@known("the figure is the scheduler's budget, which does not follow the traffic")
def test_a_ring_that_serves_every_request_on_time_is_below_its_capacity():
    ring = ModelRing(Shape(layers=(8,) * 3, stages_per_host=1, row_us=100, check_order=False))
    requests = offer(ring, 5, 20, 80, 40)
    ring.run(18)
    used = ring.report(1).capacity_used
    ring.run(14)
    given(all(each.good for each in requests))
    assert used < 1


@known("a gateway times no token of a request with several choices")
def test_several_choices_count_in_the_token_gap_metric(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)))
    with httpx.Client(base_url=cluster.gateways[0], timeout=HANG_S, trust_env=False) as client:
        body = {"model": "m", "prompt": "hello", "max_tokens": 8, "n": 4}
        client.post("/v1/completions", json=body).raise_for_status()
        lines = client.get("/metrics").text.splitlines()
    name = "vllm:inter_token_latency_seconds_count{"
    assert sum(float(line.split()[-1]) for line in lines if line.startswith(name))


@known("a refusal for a tenant's own limit has the code of an overload, and no more")
def test_refusals_for_one_tenant_s_own_limit_name_that_tenant(cluster):
    (keys := cluster.root / "keys.toml").write_text('ann = { key = "sk-0123456789", sessions = 1 }')
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--api-keys", keys)
    headers = {"Authorization": "Bearer sk-0123456789"}
    body = {
        "model": "m",
        "prompt": "hello",
        "max_tokens": 30_000,
        "ignore_eos": True,
        "stream": True,
    }

    def problem():
        ask(cluster, headers)
        problems = cluster.json("status")["problems"]
        return [each["text"] for each in problems if each["kind"] == "requests_refused"]

    url = f"{cluster.gateways[0]}/v1/completions"
    with httpx.stream(
        "POST", url, json=body, headers=headers, timeout=HANG_S, trust_env=False
    ) as held:
        given(held.is_success)
        [text] = wait_for(problem, "the refusals")
    assert "ann" in text.split()


@known("a request is filed under the time at which it ended")
def test_a_baseline_has_no_request_that_ran_beside_an_earlier_canary():
    recent = RecentTraffic()
    recent.follow({1: "m"})
    recent.follow({1: "m", 2: "m"})
    recent.began(10, 1)
    recent.follow({1: "m"})
    recent.completed(30, 1, first_token_s=19, token_gap_s=0.1, late=True)
    recent.follow({1: "m", 3: "m"})
    assert not recent.report(31)[0].before.endings["late"]
