"""What `wait` says is true, also of a load that another has followed."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.client.link import ask_history
from ringserve.loader.status import summary
from ringserve.protocol import operator as op
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, TWO, begin, cut_off, loaded, lose, roll_back, serving
from tests.loader.world import World, plan, why


def with_one_behind(world, rings=PAIR, **reload):
    """Generation 2 is under way with 3 behind it. Return the open request that waits for 2."""
    world["h1"].slow_starts.update("bc")
    begin(world, plan("b", rings, **reload))
    begin(world, plan("c", rings, **reload), next=True)
    return world.begin(op.Wait(2, until="serving"))


def test_a_superseded_load_names_a_host_that_has_no_copy():
    world = WithDisks()
    world.load(plan("a", PAIR))
    world.full.add("h2")
    waiting = with_one_behind(world)
    world["h1"].slow_starts.discard("b")
    settled = world.answer(waiting)
    assert settled.superseded_by == 3 and "host h2 has no copy of its own" in settled.notes[0]


def test_a_superseded_load_names_the_rings_that_it_went_without():
    world = loaded("a", TWO)
    lose(world, "h2")
    waiting = with_one_behind(world, TWO, dead_rings=1)
    world["h1"].slow_starts.discard("b")
    assert world.answer(waiting).missing_rings == ("west",)


def test_a_superseded_load_serves_only_once_the_gateways_have_left_the_older_weights():
    world = loaded("a", PAIR)
    waiting = with_one_behind(world)
    world["h1"].slow_starts.discard("b")
    while world.core.state.live[2].rings["east"].state < 2:
        world.step()
    world["g1"].up = False
    assert world.answer(waiting, 2) is None
    world["g1"].up = True
    assert world.answer(waiting, 1) == op.Settled(2, superseded_by=3)


class Closable(World):
    closed = False

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        return stages, tuple(replace(report, closed=self.closed) for report in reports)


@pytest.mark.parametrize("then", ["it returns", "the old head closes"])
def test_serving_waits_while_a_silent_gateway_can_start_conversations_on_the_old_ring(then):
    world = Closable(gateways="g1 g2")
    world.load(plan("a", PAIR))
    world["h1"].busy = True
    cut_off(world, "g2")
    waiting = world.begin(op.Wait(begin(world, plan("b", PAIR)).generation, until="serving"))
    assert world.answer(waiting, 30) is None and "gateway g2" in world.progress[-1]
    cut_off(world, "g2", is_cut=then != "it returns")
    world.closed = then != "it returns"
    assert world.answer(waiting, 2) == op.Settled(2)


def test_serving_names_a_gateway_that_is_lost_together_with_the_old_ring():
    world = World(gateways="g1 g2")
    world.load(plan("a", PAIR))
    cut_off(world, "g2 h1 h2")
    saved = begin(world, plan("b", {"east": "h3 h4"}))
    assert "gateway g2" in world.ask(op.Wait(saved.generation, until="serving"), 20).notes[0]


@pytest.mark.parametrize("until", ["serving", "complete"])
def test_a_load_that_was_complete_is_superseded_by_a_load_and_fails_by_a_rollback(until):
    world = loaded("abc")
    assert world.ask(op.Wait(2, until=until)) == op.Settled(2, superseded_by=3)
    roll_back(world)
    assert "generation 4 has gone back" in why(world.ask(op.Wait(3, until=until)))
    assert world.ask(op.Wait(2, until=until)) == op.Settled(2, superseded_by=4)
    roll_back(world, 1)
    assert "generation 5 has gone back" in why(world.ask(op.Wait(2, until=until)))


def test_a_load_of_which_only_a_row_is_kept_still_has_a_true_result():
    world = loaded("abc")
    del world.core.state.recent[1]
    assert world.ask(op.Wait(1)) == op.Settled(1, superseded_by=3)


@pytest.mark.parametrize("is_saved_first", [True, False])
def test_a_queued_load_lets_the_way_back_from_a_failed_swap_serve_first(is_saved_first):
    world = loaded("a", PAIR)
    world["h1"].slow_starts.update("abc")
    begin(world, plan("b", PAIR, strategy="swap", place_s=10))
    if not is_saved_first:
        world.ask(op.Wait(2))
    world["h1"].slow_models.add("c")
    saved = world.save(plan("c", PAIR, strategy="swap"), next=True)
    assert world.ask(op.Wait(2)).restores
    world.run(3)
    world["h1"].slow_starts.discard("a")
    world.run(3)
    assert serving(world) == {("a", "h1", "h2")}
    world["h1"].slow_starts.clear()
    world["h1"].slow_models.clear()
    assert world.ask(op.Wait(saved.generation)).generation == saved.generation


def test_a_queued_load_starts_once_a_rollback_has_failed():
    world = loaded("ab", PAIR, place_s=10)
    world["h1"].slow_starts.add("a")
    rollback = roll_back(world)
    waiting = world.begin(op.Wait(world.save(plan("c", PAIR), next=True).generation))
    assert world.answer(waiting, 5) is None
    assert world.answer(waiting, 10) == op.Settled(4) and serving(world) == {("c", "h1", "h2")}
    assert isinstance(world.ask(op.Wait(rollback.generation)), op.Failure)


def test_history_comes_in_pages_for_a_command_that_asks_for_them(monkeypatch):
    async def ask(request, _):
        pages.append(world.ask(request))
        return pages[-1]

    monkeypatch.setattr(summary, "PAGE_BYTES", 300)
    world, pages = loaded("abcdefg"), []
    assert asyncio.run(ask_history(SimpleNamespace(ask=ask))) == world.ask(op.GetHistory())
    assert len(pages) > 2 and max(len(page.loads) for page in pages) < 4
