"""What `status` and the live page say is true, and names what it is about."""

import asyncio
from unittest.mock import Mock

import httpx
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.cli.status import render
from ringserve.gateway.grants import Grant
from ringserve.loader.shell import LoaderNode
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.control import GatewayStatus, RingState
from ringserve.protocol.operator import TrafficRow
from ringserve.protocol.sessions import Ended, Share
from ringserve.protocol.traffic import SHORT_S, TENANTS_REPORTED, TENANTS_S, TenantRow
from tests.cli.clients import ask
from tests.gateway.rig import END, SERVING, Rig, load
from tests.loader.scenes import PAIR, TWO, loaded, lose, with_standbys
from tests.loader.world import World, plan


def lines(world):
    return render(world.status(), False, None)


def complete(rig, count, **options):
    for _ in range(count):
        client = rig.ask(**options)
        rig.give(rig.opens[-1], 0, finish=END)
        assert client.finish
    rig.wait(4)


def traffic(rig, generation):
    return next(each for each in rig.status.traffic if each.generation == generation)


OLD, CANARY = load(1, a=SERVING), load(2, b=SERVING, share=0.4)


def canary_after_six_requests():
    rig = Rig(OLD)
    complete(rig, 6)
    rig.assign(OLD, CANARY)
    return rig


def test_the_traffic_before_a_canary_has_none_that_ran_beside_it():
    rig = canary_after_six_requests()
    rig.ask(generation=2)
    rig.give(slow := rig.opens[-1], 0)
    complete(rig, 24, generation=1)
    rig.give(slow, 1, finish=END)
    rig.wait(2)
    assert traffic(rig, 1).before.endings["completed"] == 6


def test_another_model_s_load_leaves_a_canary_s_comparison_alone():
    rig = canary_after_six_requests()
    complete(rig, 5, generation=2)
    assert traffic(rig, 2).long.endings["completed"] == 5
    rig.assign(OLD, CANARY, load(3, name="mini", c=SERVING), models=("m", "mini"))
    complete(rig, 1, model="mini")
    assert traffic(rig, 2).long.endings["completed"] == 5


class Rolling(World):
    """Each old ring's longest answer ends at a known time."""

    def __init__(self):
        self.ends_at = {}
        super().__init__()

    def left_s(self, ring_id):
        return max(0, self.ends_at.get(ring_id.ring, 0) - self.now) * (ring_id.generation == 1)

    def step(self):
        draining = (at for *_, at, state in self["g1"].rings() if state == RingState.DRAINING)
        self["g1"].busy = all(map(self.left_s, draining))
        super().step()

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        return stages, tuple(
            replace(r, tokens_left=round(10 * self.left_s(r.ring)), lap_s=0.1) for r in reports
        )


def test_the_time_left_of_a_rolling_reload_does_not_rise_while_its_answers_end_on_time():
    world, told = Rolling(), []
    world.load(plan("a", TWO))
    world.ends_at = {"east": world.now + 15, "west": world.now + 17}
    world.save(plan("b", TWO, rings_at_a_time=1))
    for _ in range(6):
        world.run(2)
        told.append(world.status().loads[-1].progress.left_s)
    assert None not in told
    assert told[-1] <= told[0]


def test_a_broken_ring_s_problem_names_its_model_when_there_are_two():
    world = loaded("a", PAIR)
    world.load(replace(plan("x", {"east": "h3"}), name="mini"))
    assert world.states() == {1: "serving", 2: "serving"}
    lose(world, "h3")
    assert "mini" in world.problems()["ring_broken"]


def test_a_host_that_has_returned_is_shown_while_it_waits_to_be_a_standby():
    world = with_standbys("h7")
    lose(world, "h2")
    world["h2"].up = True
    world.run(20)
    status = world.status()
    assert len(status.moves) == 1
    assert "h2" in "\n".join(render(replace(status, moves=()), False, None))


def test_a_generation_whose_rings_are_all_broken_is_not_just_called_serving():
    world = loaded("a", PAIR)
    lose(world, "h2")
    assert "no_ring" in world.problems()
    assert ["1", "serving", "m"] not in [line.split()[:3] for line in lines(world)]


def test_a_load_that_waits_for_an_absent_host_is_not_shown_as_fully_staged():
    world = loaded("a", PAIR)
    world.save(plan("b", {"east": "h1 absent"}))
    world.run(3)
    progress = world.status().loads[-1].progress
    assert progress.phase == "staging" and progress.fraction <= 0.5


def test_a_model_that_never_had_a_standby_is_not_said_to_have_none_left():
    world = with_standbys("h7")
    lose(world, "h2")
    world.load(replace(plan("x", {"east": "h7"}), name="mini"), beside=True)
    texts = [each.text for each in world.status().problems if each.kind == "no_standby"]
    assert texts == ["model m: generation 1 ring east has no standby left"]


def test_a_model_whose_counts_cover_less_time_says_so():
    rows = TrafficRow(1, 5, 0, 0, 0, 0, seconds=300), TrafficRow(2, 5, 0, 0, 0, 0, seconds=40)
    text = "\n".join(render(replace(World().status(), traffic=rows, traffic_s=300), False, None))
    assert "2, last 40 s" in text and "1, last" not in text


def test_a_new_loader_s_page_shows_no_outage_of_a_ring_that_has_yet_to_report():
    async def page():
        asking = asyncio.create_task(LoaderNode.status(Mock(_leadership=world)))
        await asyncio.sleep(0)
        world.run(1)
        return await asking

    world = loaded("a", PAIR)
    assert not world.problems()
    world.restart()
    assert not asyncio.run(page()).problems


def test_the_busiest_tenants_of_the_last_minute_show_with_flex_work_apart():
    rigs, name = (Rig(OLD), Rig(OLD)), "ann\x1b[2J"
    for rig, count, wait_s in zip(rigs, (1, 3), (3, 1), strict=True):
        for number in range(TENANTS_REPORTED + 5):
            rig.ask(tenant=f"small{number}")
            rig.give(rig.opens[-1], 0, finish=END)
        complete(rig, 1, tenant=name, service_tier="flex")
        for _ in range(count):
            rig.ask("word " * 100, tenant=name)
            rig.wait(wait_s)
            rig.give(rig.opens[-1], 0)
            rig.wait(0.5)
            rig.give(rig.opens[-1], 1, finish=END)
        rig.wait(2)
        assert len(rig.status.tenants) == TENANTS_REPORTED + 1
    world = with_standbys(gateways="g1 g2")
    for node, rig in zip(world.core.fleet.gateways.values(), rigs, strict=True):
        node.hear(msgpack.decode(msgpack.encode(rig.status), type=GatewayStatus))
    top, *others, flex = world.status().tenants
    rows = len(rigs[0].opens[-1].tokens) // 4
    assert top == TenantRow(name, "default", 4, 4 * rows, 8, 1.5, 0.5) and len(others) == 4
    assert (flex.tenant, flex.tier, flex.completed) == (name, "flex", 2)
    shown = f"ann\\x1b[2J default 4 {4 * rows} 8 1,500 ms 500 ms"
    assert shown.split() in [line.split() for line in lines(world)]
    rigs[0].wait(TENANTS_S)
    assert not rigs[0].status.tenants


def heard(rig):
    world = with_standbys()
    status = msgpack.decode(msgpack.encode(rig.status), type=GatewayStatus)
    world.core.fleet.gateways["g1"].hear(status)
    return world.status()


def test_a_tenant_whose_answers_are_long_is_among_the_busiest():
    rig = Rig(OLD)
    rig.ask(tenant="ann", max_tokens=1000)
    for index in range(4 * 2 * TENANTS_S):
        rig.give(rig.opens[-1], index)
        rig.wait(0.25)
    [row] = heard(rig).tenants
    assert (row.tenant, row.completed, row.prompt_tokens) == ("ann", 0, 0)
    assert row.completion_tokens == pytest.approx(4 * TENANTS_S, abs=10)


def test_so_is_one_that_closes_each_of_its_streams():
    rig = Rig(OLD)
    for _ in range(3):
        client = rig.ask("hello", tenant="ann")
        for index in range(10):
            rig.give(rig.opens[-1], index)
        rig.call("hung_up", client.number)
    rig.wait(2)
    rows = len(rig.opens[-1].tokens) // 4
    assert heard(rig).tenants == (TenantRow("ann", "default", 0, 3 * rows, 30, 0, 0),)


def test_refusals_name_a_tenant_only_while_one_with_limits_has_them():
    def refuse(tenant, grant):
        client = rig.ask(tenant=tenant, grant=grant)
        rig.wait(rig.core.rings.generations[1].limits.queue_s + 1)
        opened = rig.opens[-1]
        head = rig.core.rings.views[opened.ring].head
        rig.call("from_head", head, Ended(opened.ring, opened.session, "overloaded", 1))
        assert client.error.status == 429

    rig = Rig(OLD)
    refuse("bob", Grant())
    refuse("ann", Grant(share=Share(sessions=1)))
    rig.wait(2)
    assert rig.status.limited == {"ann": 1}
    rig.wait(SHORT_S)
    assert not rig.status.limited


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
        assert held.is_success
        [text] = wait_for(problem, "the refusals")
    assert "ann" in text.split()


def test_several_choices_count_in_the_token_gap_metric(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)))
    with httpx.Client(base_url=cluster.gateways[0], timeout=HANG_S, trust_env=False) as client:
        body = {"model": "m", "prompt": "hello", "max_tokens": 8, "n": 4, "ignore_eos": True}
        client.post("/v1/completions", json=body).raise_for_status()
        lines = client.get("/metrics").text.splitlines()
    name = "vllm:inter_token_latency_seconds_count{"
    assert sum(float(line.split()[-1]) for line in lines if line.startswith(name)) == 4 * 7
