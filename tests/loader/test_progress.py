"""What `status` says of a change under way and of past takeovers, on the core alone."""

from itertools import groupby

import pytest
from msgspec.structs import replace

from ringserve.cli.status import render
from ringserve.protocol import operator as op
from ringserve.protocol.control import DeviceStatus, RingState, Staged
from ringserve.protocol.sessions import DRAIN_S
from ringserve.protocol.traffic import Traffic, Window
from tests.loader.scenes import (
    FOUR_STAGES,
    PAIR,
    SIX,
    begin,
    loaded,
    lose,
    six_rings,
    with_standbys,
)
from tests.loader.world import PIN, World, plan

SLOW_PIN = replace(PIN, load_s=20)


def progress(world):
    return world.status().loads[-1].progress


def text(world):
    return "\n".join(render(world.status(), False, None))


def test_a_first_load_moves_on_with_the_clock_and_promises_nothing_once_overdue():
    world = World()
    world["h1"].slow_starts.add("a")
    world.ask(op.Save(1, plan("a", PAIR), SLOW_PIN))
    for spent_s in 5, 10, 15:
        world.run(5)
        seen = progress(world)
        expected = spent_s, 20 - spent_s, spent_s / 20
        assert (seen.elapsed_s, seen.left_s, seen.fraction) == pytest.approx(expected, rel=0.05)
    world.run(10)
    assert (progress(world).phase, progress(world).left_s) == ("placing", None)
    world["h1"].slow_starts.clear()
    world.run(1)
    assert progress(world) is None
    lose(world, "h2")
    assert progress(world) is None, "a ring that breaks later is a problem, and no progress"


def test_staging_counts_bytes_and_the_slowest_host_and_its_time_outlives_the_loader():
    world = with_standbys("h7")
    world["h7"].staged = lambda: [Staged(2, 1, 4, ready_bytes=5 * 10**9)]
    world.ask(op.Save(99, plan("b", FOUR_STAGES, "h7"), SLOW_PIN))
    world.run(10)
    assert "generation 2, after 10 s: staging 25%, 5.0 GB of 8.0 GB, about 30 s left" in text(world)
    world.restart()
    assert progress(world).phase == "staging" and progress(world).elapsed_s > 10


@pytest.mark.parametrize(
    ("strategy", "share", "phases"),
    [
        ("overlap", None, ["staging", "placing", "draining"]),
        ("swap", None, ["staging", "draining", "placing"]),
        ("overlap", 0.05, ["staging", "placing"]),
    ],
)
def test_each_phase_comes_once_and_their_times_add_up(strategy, share, phases):
    world, seen = loaded("a", PAIR), []
    world.observers.append(lambda: seen.append(world.core.status().loads[-1].progress))
    world.load(plan("b", PAIR, strategy=strategy), share=share)
    seen = list(filter(None, seen))
    assert [phase for phase, _ in groupby(each.phase for each in seen)] == phases
    assert sum(seen[-1].phases_s.values()) == pytest.approx(seen[-1].elapsed_s, abs=1e-3)


class Draining(World):
    ends_at = finished = 0

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        left = max(0, round(10 * (self.ends_at - self.now)))
        facts = {"tokens_left": left, "lap_s": 0.1, "finished": self.finished}
        return stages, tuple(replace(each, **facts) for each in reports)


@pytest.mark.parametrize(("answer_s", "drain_s"), [(40, None), (9000, 40)])
def test_a_drain_counts_down_to_its_longest_answer_or_its_limit(answer_s, drain_s):
    world = Draining()
    world.load(plan("a", PAIR))
    world["g1"].busy, world.ends_at = True, world.now + answer_s
    world.save(plan("b", PAIR, drain_s=drain_s))
    for spent_s in 10, 20, 30:
        world.run(10)
        seen = progress(world)
        assert (seen.left_s, seen.fraction) == pytest.approx((40 - spent_s, spent_s / 40), rel=0.1)


def test_a_new_loader_takes_up_the_bar_where_it_was():
    world = with_standbys("h7")
    world["h7"].staged = lambda: [Staged(2, 8, 12)]
    world.ask(op.Save(99, plan("b", FOUR_STAGES, "h7"), SLOW_PIN))
    world.restart()
    assert progress(world).fraction == pytest.approx(8 / 12, abs=0.05)

    world = Draining()
    world.load(plan("a", PAIR))
    world["g1"].busy, world.ends_at = True, world.now + 100
    world.save(plan("b", PAIR))
    world.run(60)
    world.restart()
    assert progress(world).fraction == pytest.approx(0.6, abs=0.05)


@pytest.mark.parametrize(("strategy", "left_s"), [("overlap", DRAIN_S - 40), ("swap", 30)])
def test_a_drain_that_still_takes_turns_is_expected_to_last_as_long_as_it_may(strategy, left_s):
    world = Draining()
    world.load(plan("a", PAIR))
    world["g1"].busy = True
    world.save(plan("b", PAIR, strategy=strategy))
    for turns in range(40):
        world.finished, world.ends_at = turns, world.now + 30
        world.run(1)
    assert progress(world).left_s == pytest.approx(left_s, abs=3)
    world.run(15)
    assert progress(world).left_s == pytest.approx(15, abs=3)


def test_a_drain_whose_turns_end_before_its_longest_answer_counts_down_to_that():
    world = Draining()
    world.load(plan("a", PAIR))
    world["g1"].busy, world.ends_at = True, world.now + 100
    world.save(plan("b", PAIR))
    for turns in range(40):
        world.finished = turns
        world.run(1)
    assert progress(world).left_s == pytest.approx(60, abs=3)


def test_the_cache_that_a_ring_has_lent_is_that_of_its_tightest_device():
    world = loaded("a", PAIR)
    assert "lent" not in text(world)
    [name], whole = PAIR, plan("a", PAIR).limits.cache_rows

    def device(ring, rows):
        return DeviceStatus(ring, 0, 73 * 10**9, 0, 0, {1: rows, 2: 16})

    agents = world.core.fleet.agents
    tight = device(name, whole // 2), device("another", 16)
    agents["h1"].as_agent = replace(agents["h1"].as_agent, devices=tight)
    starting_alone = replace(device(name, 0), cache_rows={1: 0})
    agents["h2"].as_agent = replace(
        agents["h2"].as_agent, devices=(device(name, whole // 4), starting_alone)
    )
    assert "(75% lent)" in "\n".join(render(world.core.status(), False, None))


@pytest.mark.parametrize("hosts", ["h1 h2 h3 h4", "h1 h1 h1 h4"])
def test_a_swap_is_a_problem_only_if_it_stops_more_rings_than_it_was_to(hosts):
    rings = {f"r{number}": host for number, host in enumerate(hosts.split())}
    world = loaded("a", rings)
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", rings, strategy="swap"))
    out = {"rings_out": "only 1 of 4 rings serve while generation 2 is loaded"}
    assert world.problems() == ({} if "h2" in hosts else out)


def test_status_says_which_generation_no_standby_covers_and_why():
    world = with_standbys("h7")
    assert world.status().notes == ()
    world["h7"].staged = lambda: [Staged(1, 1, 4, "no memory")]
    world.run(1)
    assert "no standby holds all the weights of generation 1 ring east" in text(world)
    assert "cannot stage generation 1: no memory" in world.problems()["standby_unfit"]


def test_a_takeover_stays_in_status_and_retires_nothing():
    world = with_standbys()
    lose(world, "h2")
    assert "retired" not in text(world)
    world.clock_error_s = 86_400
    world.restart()
    [move] = world.status().moves
    assert "from h2 to h7" in move.detail and move.reason.startswith("h2: ")
    assert move.reason in text(world)


def test_a_canary_shows_its_own_cost():
    world = loaded("a", PAIR)
    usual = world["h2"].stage

    def stage(ring_id, *rest):
        return replace(usual(ring_id, *rest), fixed_s=0.04 if ring_id.generation == 2 else 0.01)

    world["h2"].stage = stage
    world.load(plan("b", PAIR), share=0.05)
    assert [row.step_s for row in world.status().loads] == pytest.approx([0.02, 0.05])
    late = Window({"completed": 10, "late": 5})
    gateway = world.core.fleet.gateways["g1"]
    traffic = (Traffic(1, late, late, before=Window({"completed": 99})),)
    gateway.as_gateway = replace(gateway.as_gateway, traffic=traffic)
    status = world.core.status()
    assert "with generation 2, which is 2.5 times as slow" in status.problems[0].text
    assert [(row.completed, row.late) for row in status.traffic_before] == [(99, 0)]


def test_a_further_model_is_no_outage_until_it_has_served():
    world = loaded("a", PAIR)
    world["h3"].slow_starts.add("x")
    begin(world, replace(plan("x", {"west": "h3"}), name="mini"))
    assert world.problems() == {}
    world["h3"].slow_starts.clear()
    world.run(2)
    lose(world, "h3")
    assert world.problems()["no_ring"].startswith("model mini")


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_the_time_left_of_a_reload_ring_by_ring_follows_its_pace(strategy):
    """Each drain takes 10 s, though no head can tell that beforehand."""
    world, began, forecasts = six_rings(), {}, []

    def hold_each_drain():
        draining = world.routes(RingState.DRAINING)
        busy = any(world.now < began.setdefault(ring, world.now) + 10 for ring in draining)
        world["g1"].busy = busy or not draining

    world.observers.append(hold_each_drain)
    world.save(plan("b", SIX, strategy=strategy, rings_at_a_time=1))
    world.run(12)
    while progress := world.status().loads[-1].progress:
        forecasts += [world.now + progress.left_s] if progress.left_s else []
        world.run(1)
    assert len(forecasts) > 30 and all(abs(at - world.now) < 5 for at in forecasts)


def test_the_time_left_of_a_swap_never_counts_up_though_later_turns_take_longer():
    world, began, forecasts = six_rings(), {}, []

    def hold_each_drain():
        draining = world.routes(RingState.DRAINING)
        drain_s = 2 if len(began) < 2 else 30
        busy = any(world.now < began.setdefault(ring, world.now) + drain_s for ring in draining)
        world["g1"].busy = busy or not draining

    world.observers.append(hold_each_drain)
    world.save(plan("b", SIX, strategy="swap"))
    while len(began) < 3:
        if len(began) == 2:
            forecasts.append(progress(world).left_s)
        world.run(1)
    forecasts = [each for each in forecasts[2:] if each]
    assert len(forecasts) > 20 and forecasts == sorted(forecasts, reverse=True)
