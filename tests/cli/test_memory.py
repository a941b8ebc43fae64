"""`check` compares each need with the memory that would hold it."""

from ringserve.backends.footprint import Footprint
from ringserve.cli import memory
from ringserve.proof.plans import ring
from ringserve.protocol.operator import HostMemory
from ringserve.protocol.plan.schema import Limits, Plan, Reload
from ringserve.rows import BLOCK_ROWS, cache_blocks
from ringserve.system.host_memory import group_limits

GIB = 2**30
LIMITS = Limits(cache_rows=2**16 * BLOCK_ROWS, mirror_rows=2**15 * BLOCK_ROWS)


def needs(where, ram=(100, 120), device=(70, 80), strategy="overlap"):
    """Each stage has 20 GiB of weights and 40 of cache."""
    rings = (ring("east", "h1 h2 h3", 12, standby="h7"),)
    plan = Plan("m", "/m", rings, Reload(strategy), LIMITS)
    room = [size * GIB for size in device]
    hosts = {host: HostMemory(ram[0] * GIB, ram[1] * GIB, ()) for host in ("h1", "h2", "h3", "h7")}
    size = 20 * GIB, 40 * GIB // cache_blocks(LIMITS.cache_rows)
    return memory.needs(
        plan, lambda _, s: Footprint(s.first_layer, s.last_layer, "", *size, where, *room), hosts
    )


def short(found, gives_way=False):
    return list(memory.shortfalls(found, lambda _: gives_way))


def test_a_device_is_compared_with_the_device_and_a_standby_with_the_host():
    assert short(needs("device", ram=(121, 121))) == []
    assert short(needs("device")) == ["h7 needs 120.0 GiB and has 100.0 GiB free"]
    crowded = needs("device", ram=(500, 500), device=(50, 80))
    assert short(crowded)[0] == "h1's device needs 60.0 GiB and has 50.0 GiB free"
    assert short(crowded, gives_way=True) == []
    assert short(needs("counted", ram=(1, 1), device=(1, 1))) == []


def test_a_model_in_host_memory_counts_its_stages_and_what_a_swap_stages():
    assert short(needs("host", ram=(70, 70)))[0].startswith("h7 needs 180.0 GiB")
    swap = needs("host", ram=(10, 70), strategy="swap")
    assert short(swap, gives_way=True)[0] == "h1 needs 80.0 GiB and has 70.0 GiB in all"


def test_the_limit_of_any_group_above_counts(tmp_path):
    for folder, limit in ("pod", 1000), ("pod/box", "max"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "memory.max").write_text(f"{limit}\n")
        (tmp_path / folder / "memory.current").write_text("400\n")
        (tmp_path / folder / "memory.stat").write_text("anon 300\ninactive_file 100\n")
    assert list(group_limits("3:cpu:/other\n0::/pod/box\n", tmp_path)) == [(700, 1000)]


def test_the_stand_ins_standby_is_predicted_as_a_real_models(cluster):
    plan = cluster.plan(ring("east", "h1 h1 h2", 96, standby="h7"), limits={"mirror_rows": 160_000})
    standby = cluster.json("check", plan)["memory"]["h7"]
    assert round(standby["staged_bytes"] / 96e9, 1) == 2.9
    assert round(standby["mirror_bytes"] / 96 / 160_000, -3) == 4000
