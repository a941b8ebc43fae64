"""What the nodes give back of the past to a journal that is old or lost."""

import pytest

from ringserve.loader import memoirs
from ringserve.protocol import operator as op
from tests.health.test_returned_hosts import returned
from tests.health.test_sick_hosts import spares
from tests.loader.test_succession import EAST, loaded, roll_back, serving
from tests.loader.test_succession_after_faults import backup, restore
from tests.loader.world import World, plan


def history(world):
    past = world.ask(op.GetHistory())
    return past.loads, past.events


@pytest.mark.parametrize("losses", [1, 2])
def test_the_history_and_the_ended_plans_outlive_the_journal(losses):
    world = loaded("abc")
    world.ask(op.Drain(("h2",), by="kim", reason="a new fan"))
    before = history(world)
    for _ in range(losses):
        world.lose_journal()
        assert history(world) == before
        world.run(1)
    assert world.ask(op.GetLoad("previous")).load is None
    world.restart()
    roll_back(world, 1)
    assert serving(world) == {("a", "h1")}


def test_a_restored_journal_gets_what_it_missed_once():
    world = loaded("a")
    copy = backup(world)
    for model in "bc":
        world.load(plan(model, EAST))
    loads, events = history(world)
    restore(world, copy)
    world.restart()
    assert [row.model for row in history(world)[0]] == [row.model for row in loads]
    assert history(world)[1] == events


def test_a_long_history_is_remembered_from_its_end(monkeypatch):
    monkeypatch.setattr(memoirs, "PART_BYTES", 3000)
    world = loaded("a")
    for number in range(5):
        world.ask((op.Undrain if number % 2 else op.Drain)(("h2",), reason=str(number) * 1000))
    world.run(1)
    world.lose_journal()
    assert [event.reason[0] for event in history(world)[1]] == ["3", "4"]


def test_an_undrain_that_only_another_rings_host_had_heard_outlives_the_journal():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1", "west": "h2"}))
    world.ask(op.Drain(("h1",)))
    world.run(1)
    world["h1"].up = world["g1"].up = False
    world.run(4)
    assert isinstance(world.ask(op.Undrain(("h1",))), op.Done)
    world["h1"].up = world["g1"].up = True
    world.lose_journal()
    assert [ring.drained for ring in world.status().rings] == [False, False]


def test_a_host_that_was_given_up_before_the_journal_was_lost_becomes_a_spare():
    world = returned()
    world.lose_journal()
    world.run(70)
    assert spares(world) == ("h3",)


def test_a_stale_memory_makes_no_spare_of_a_host_that_an_operator_has_since_replaced():
    world = returned()
    stale = world["g1"].known
    for old, new in ("h7", "h3"), ("h3", "h7"):
        assert isinstance(world.ask(op.Replace(old, new)), op.Done)
    world["g1"].known = stale
    world.lose_journal()
    world.run(70)
    assert spares(world) == ()


def test_a_failed_rollback_that_a_restore_has_lost_still_rejects_what_it_was_to_skip():
    world = loaded("abc")
    copy = backup(world)
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    world.run(2)
    restore(world, copy)
    answer = world.ask(op.GetLoad("previous"))
    assert "was rolled back" in getattr(answer, "message", "")
