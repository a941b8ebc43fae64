"""A plan that cannot fit its devices is refused by name, and a third set of weights waits."""

import pytest
from msgspec.structs import replace

from ringserve.backends.interface import Sizes
from ringserve.proof.plans import ring
from ringserve.protocol import operator
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import always
from tests.loader.world import PIN, World, plan, why

EAST = {"east": "h1 h2"}


def save(world, model, device_gb=73, rows=1_500_000, name="m", **reload):
    """Each stage has the example's 23 GB of weights and 49 GB of cache."""
    sizes = Sizes(device_gb * 10**9, (3_866_000_000,) * 12, (87_381,) * 12)
    pin = replace(PIN, digests={"weights": model}, sizes=sizes)
    written = replace(plan(model, EAST, **reload), name=name, limits=Limits(cache_rows=rows))
    answer = world.ask(operator.Save(ord(model), written, pin, beside=True))
    world.run(10)
    return answer


def generations(world):
    return {generation for generation, _, _ in world.placed()}


def test_an_overlap_on_devices_for_one_set_of_weights_is_refused_and_a_swap_is_not():
    world = World()
    save(world, "a")
    refusal = why(save(world, "b", 46, 500_000))
    assert all(words in refusal for words in ("stage 0 on h1", "device_gb = 46", '"swap"'))
    assert world.states() == {1: "serving"}
    assert save(world, "c", 46, 500_000, strategy="swap").generation == 2
    assert generations(world) == {2}


def test_a_load_must_fit_beside_all_the_models_on_its_devices_together():
    world = World()
    save(world, "a", 70, 500_000)
    assert save(world, "b", name="second").generation == 2
    assert "rename the ring" in why(save(world, "c", name="third"))
    assert '"swap"' in why(save(world, "d"))
    assert save(world, "e", strategy="swap").generation == 3


@pytest.mark.parametrize(
    ("to", "device_gb", "placed"), [(2, 73, True), (1, 73, False), (1, 220, True)]
)
def test_a_rollback_is_a_third_generation_only_if_its_weights_take_no_cache(to, device_gb, placed):
    world = World()
    save(world, "a", device_gb)
    save(world, "b", device_gb)
    world["g1"].busy = True
    save(world, "c", device_gb)
    assert generations(world) == {2, 3}
    world.roll_back(to)
    world.run(10)
    assert (4 in generations(world)) == placed
    world["g1"].busy = False
    world.run(20)
    assert generations(world) == {4}


def test_a_rollback_that_does_not_fit_beside_a_drain_stops_the_rejected_weights():
    world = World()
    save(world, "a", 73)
    save(world, "b", 73)
    world["g1"].busy = True
    save(world, "c", 73)
    assert generations(world) == {2, 3}
    world.roll_back(1)
    world.run(10)
    assert 3 not in {generation for generation, _ in world.routes()}


class WithAnswers(World):
    tokens_left = None

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        left = self.tokens_left or {}
        return stages, tuple(
            replace(r, tokens_left=left.get(r.ring.generation, 0)) for r in reports
        )


def rolled_back_beside_a_drain(tokens_left):
    world = WithAnswers()
    save(world, "a", 73)
    save(world, "b", 73)
    world["g1"].busy, world.tokens_left = True, {2: tokens_left, 3: 800}
    save(world, "c", 73)
    world.roll_back(1)
    world.run(10)
    return world


def test_such_a_rollback_is_a_swap_if_that_drain_would_take_longer():
    world = rolled_back_beside_a_drain(9000)
    assert not world.routes()
    world["g1"].busy = False
    world.run(20)
    assert generations(world) == {4}


def test_such_a_rollback_finishes_after_a_shorter_drain():
    world = rolled_back_beside_a_drain(100)
    world["g1"].busy = False
    world.run(20)
    assert generations(world) == {4}


def test_such_a_rollback_stops_the_rejected_weights_beside_a_shorter_drain_too():
    assert not rolled_back_beside_a_drain(100).routes()


def test_such_a_rollback_is_no_swap_if_that_drain_ends_at_once():
    world = World()
    save(world, "a", 73)
    save(world, "b", 73)
    world["g1"].busy = True
    save(world, "c", 73)
    always(world, world.routes)
    world.roll_back(1)
    world.run(2)
    world["g1"].busy = False
    world.run(20)
    assert generations(world) == {4}


def test_check_says_what_a_reload_borrows_and_carries_or_why_the_plan_cannot_fit(cluster):
    def written(**device):
        east = ring("east", "h1 h1 h2 h2 h3 h3 h4 h4 h5 h5 h6 h6", 96)
        return cluster.plan(east, stand_in={"batch_ms": 1, "row_us": 5} | device)

    roomy, tight = (cluster.json("check", written(device_gb=size)) for size in (146, 73))
    assert roomy["borrowing"] == {}
    loan = tight["borrowing"]["east"]
    assert round(loan["borrowed_bytes"] / 1e9, 1) == round(2 * 23.2 + 49.154 - 73, 1)
    assert round(loan["shared_cache_rows"], -3) == 812_000
    rates = [each["goodput"][0]["through_reload_tokens_per_s"] for each in (tight, roomy)]
    assert 3000 < rates[0] < rates[1]
    refusal = cluster.run("check", written(device_gb=60), check=False).stderr
    assert "stage 0 on h1 does not fit in device_gb = 60" in refusal
    assert "lower cache_rows to 1122976" in refusal


def test_check_refuses_a_model_that_would_not_fit_beside_another(cluster):
    tables = {"stand_in": {"device_gb": 40}, "limits": {"cache_rows": 200_000}}
    cluster.up(cluster.plan(ring("east", "h1", 8), **tables))
    other = cluster.plan(ring("east", "h1", 8), model=cluster.model(2, 8), name="b", **tables)
    assert "rename the ring" in cluster.run("check", other, "--beside", check=False).stderr
    cluster.run("check", cluster.plan(ring("west", "h1", 8), name="b", **tables), "--beside")


def test_a_rollback_keeps_no_limits_under_which_its_weights_do_not_fit():
    world = World()

    def ask(model, layer_bytes, rows, **options):
        sizes = Sizes(73 * 10**9, (layer_bytes,) * 12, (87_381,) * 12)
        pin = replace(PIN, digests={"weights": model}, sizes=sizes)
        written = replace(plan(model, EAST, strategy="swap"), limits=Limits(cache_rows=rows))
        assert world.ask(operator.Save(ord(model), written, pin, **options)).generation
        world.run(10)

    ask("a", 8 * 10**9, 500_000)
    world["h1"].slow_starts.add("b")
    ask("b", 10**9, 1_500_000)
    ask("c", 10**9, 1_500_000, follows="plan")
    saved = world.roll_back()
    assert world.core.state.live[saved.generation].load.plan.limits.cache_rows == 500_000
    assert "cache_rows" in saved.notes[0]
