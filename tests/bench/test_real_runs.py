"""Short runs of each kind of workload, on clusters that the benchmark starts."""

import json

from ringserve.backends.stand_in import write_model
from ringserve.proof.plans import ring, write_plan
from tests.bench.sizes import BRIEF, SMALL


def test_with_no_window_chat_is_scored_from_the_reload_until_30_s_after_it(bench):
    shape = ("--stages", 2, "--layers", 4, "--load-s", 0)
    figures = bench("chat", *shape, "--rate", 200, "--warm", 1, "--reload")
    assert figures["traffic"]["window_s"] >= figures["reload"]["took_s"] + 30
    assert max(map(int, figures["by_10_s"])) >= 20


def test_chat_crosses_a_reload_with_uneven_tenants(bench):
    figures = bench("chat", *BRIEF, "--reload", "--tenants", 3, "--set", "reload.drain_s=30")
    assert figures["failed"] == 0
    assert figures["reload"]["generation"] == 2
    assert len(figures["by_tenant"]) > 1


def test_agents_first_contexts_are_read_and_checked(bench):
    figures = bench("agents", *SMALL, "--agents", 3, "--window", 3, "--seed", 1)
    assert figures["checked"] >= 3
    assert figures["live_tokens"] > 3 * 4000


def test_saturate_books_cpu_to_every_role(bench):
    figures = bench("saturate", *SMALL, "--sessions", 8, "--window", 5)
    assert figures["rows_per_s"] >= figures["tokens_per_s"] > 0
    assert figures["cpu_us_per_row"].keys() == {"total", "loader", "gateway", "agent", "stage"}


def test_failover_kills_a_host_and_loses_no_stream(bench):
    figures = bench("failover", *BRIEF, "--rings", 2)
    assert (figures["fault"]["victims"], figures["fault"]["lost"]) == (["r0h1"], 0)


def test_a_slow_stage_lowers_the_ceiling(bench):
    figures = bench("overload", *BRIEF, "--slow", 5)
    assert figures["possible_rows_per_s"] == 40_000
    assert figures["memory_before_mib"]["total"] > 0


def test_a_fleet_is_whole_rings_and_the_rest(bench):
    figures = bench("fleet", *SMALL, "--total-stages", 10, "--idle", 0.5)
    assert (figures["rings"], figures["stages"], figures["hosts"]) == (3, 10, 3)
    assert figures["idle"]["memory_mib"]["stage"] > 0
    assert figures["unload_s"] > 0


def test_a_small_tenant_is_scored_apart_from_the_flood(bench):
    flood = ["--sessions", 20, "--answer-tokens", 50, "--small-tenant", 2]
    figures = bench("tenant", *SMALL, *flood, "--window", 4)
    assert figures["small_tenant"]["requests"] == 8 < figures["requests"]


def test_a_trace_runs_on_the_rings_of_a_plan_file(bench, tmp_path):
    write_model(tmp_path / "model", layers=3, seed=1)
    plan = write_plan(tmp_path / "plan.toml", "m", tmp_path / "model", [ring("x", "a b b", 3)], {})
    entry = {"input_length": 600, "output_length": 5, "hash_ids": [0, 1]}
    lines = (json.dumps(entry | {"timestamp": 500 * number}) for number in range(20))
    (trace := tmp_path / "trace.jsonl").write_text("\n".join(lines))
    figures = bench("chat", "--plan", plan, "--trace", trace, "--warm", 1, "--window", 3)
    assert (figures["stages"], figures["hosts"], figures["requests"]) == (3, 2, 6)
    assert figures["cached_share"] > 0.5
