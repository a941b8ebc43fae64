"""`ringserve drill`, whole and in the parts that run on separate machines."""

import json
from xml.etree import ElementTree

from ringserve.proof import levels
from ringserve.proof.history import Resources
from ringserve.proof.plans import ring
from ringserve.proof.schedule import AT_ONCE, KINDS, draw

VICTIMS = {"agent": ["h1", "h2"], "gateway": ["g"], "loader": ["l"], "place": ["east/0"]}


def test_a_seed_gives_one_schedule_with_every_kind_and_no_victim_struck_twice_at_once():
    strikes = draw(7, 600, 2, list(KINDS), VICTIMS)
    assert strikes == draw(7, 600, 2, list(KINDS), VICTIMS) != draw(8, 600, 2, list(KINDS), VICTIMS)
    assert {strike.kind for strike in strikes} == set(KINDS)
    for strike in strikes:
        struck = [s.victim for s in strikes if s.victim and 0 <= strike.at_s - s.at_s <= s.lasts_s]
        assert len(set(struck)) == len(struck) <= AT_ONCE


def test_a_drill_of_an_operators_plan_holds_every_promise(cluster):
    rings = ring("a", "h1 h2", 6), ring("b", "h3 h4 h3", 6)
    plan = cluster.plan(*rings, stand_in={"batch_ms": 3}, reload={"drain_s": 10})
    options = "--seconds", 30, "--gap", 1, "--seed", 1, "--out", cluster.root / "out", "--json"
    done = cluster.run("drill", plan, *options, check=False, within_s=500)
    result = json.loads(done.stdout)
    assert (done.returncode, result["violations"], result["problems"]) == (0, [], [])
    assert set(result["promises"].values()) == {"held"}
    assert sum(count > 0 for count in result["faults"].values()) >= 8
    assert "Memory, MiB" in "".join(ElementTree.parse(result["timeline"]).getroot().itertext())


def test_a_soak_reloads_and_judges_every_level(cluster):
    plan = cluster.plan(ring("a", "h1 h2", 4), stand_in={"batch_ms": 1}, reload={"drain_s": 1})
    options = "--seconds", 16, "--clients", 5, "--out", cluster.root / "out", "--json"
    done = cluster.run("drill", plan, "--soak", *options, check=False, within_s=500)
    result = json.loads(done.stdout)
    assert (result["violations"], result["problems"]) == ([], [])
    assert result["evidence"]["3"]["loads"] == 17 and len(result["levels"]) == 7
    assert bool(done.returncode) != all(each["level"] for each in result["levels"])


def test_a_leak_is_not_level_though_warming_up_and_reloads_are():
    def sample(n, leak):
        memory = (min(n, 40) + 200 + 100 * (n % 10 == 0)) * levels.MIB
        return Resources(n, {"agent": memory}, {"agent": 90 + leak * n // 4}, 0, leak * n << 14)

    found = [[e.level for e in levels.judge([sample(n, k) for n in range(100)])] for k in (0, 1)]
    assert found == [[True] * 4, [True, False, True, False]]


def test_a_disk_that_swings_with_each_reload_hides_no_growth_in_its_spread():
    def sample(n):
        size = (30 + n // 25 + 3 * (n % 3 == 0)) * levels.MIB
        return Resources(n, {}, {}, 0, size)

    assert [each.level for each in levels.judge([*map(sample, range(100))])] == [True, True, False]


def test_traffic_recorded_apart_is_judged_afterwards(cluster):
    plan = cluster.plan(ring("a", "h1 h2", 12), stand_in={"batch_ms": 1})
    cluster.up(plan)
    record = "--traffic", *cluster.gateways, "--name", "m", "--seconds", 2, "--clients", 5
    files = [cluster.json("drill", *record, "--out", cluster.root / n)["history"] for n in "ab"]

    def judge(model):
        done = cluster.run("drill", "--check", *files, "--model", model, "--json", check=False)
        return done.returncode, json.loads(done.stdout)["promises"]["1"]

    assert judge(plan.model) == judge(f"1={plan.model}") == (0, "held")
    assert judge(f"1={cluster.model(2)}") == judge(cluster.model(2)) == (1, "broken")
