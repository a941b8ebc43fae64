"""What `status`, `check` and `load` say of whether a model can be served."""

import pytest

from ringserve.loader.status.summary import FAILURE_SHOWN_S
from ringserve.protocol import operator as op
from tests.loader.scenes import EAST, TWO, begin, fail_a_swap, loaded, lose, roll_back, serving
from tests.loader.world import PIN, plan, why


@pytest.mark.parametrize("drained", [False, True])
def test_a_canary_hides_no_outage(drained):
    world = loaded("a")
    world.load(plan("b", {"west": "h2"}), share=0.0)
    world.ask(op.Drain(("h1",), force=True)) if drained else lose(world, "h1")
    assert "no ring can answer" in world.problems()["no_ring"]


@pytest.mark.parametrize("west", ["answers", "is drained", "is lost", "is a canary's"])
def test_the_outage_of_a_swap_is_judged_by_the_rings_that_answer(west):
    world = loaded("a", EAST if west == "is a canary's" else TWO)
    {
        "answers": tuple,
        "is drained": lambda: world.ask(op.Drain(rings=("west",))),
        "is lost": lambda: lose(world, "h2"),
        "is a canary's": lambda: world.load(plan("c", {"west": "h2"}), share=0.0),
    }[west]()
    fetched = world.ask(op.GetLoad("newest", compared=(plan("b", TWO, strategy="swap"), PIN)))
    assert fetched.stops_all == (west != "answers")


def test_a_swap_that_failed_and_was_restored_has_a_note():
    world = loaded("a")
    fail_a_swap(world)
    assert [note.kind for note in world.status().notes] == ["load_failed"]


def test_the_note_of_a_failure_lasts_from_the_failure():
    world = loaded("a")
    begin(world, plan("b", {"east": "typo"}, place_s=5))
    world.clock_error_s = FAILURE_SHOWN_S
    world.restart()
    why(world.ask(op.Wait(2)))
    assert [note.kind for note in world.status().notes] == ["load_failed"]


def test_the_hosts_of_a_drained_ring_may_be_off():
    world = loaded("a", {"east": "h1", "west": "h1 h2"})
    world.ask(op.Drain(rings=("west",)))
    assert [node.name for node in world.status().nodes if node.may_be_off] == ["h2"]


def test_a_load_onto_drained_hosts_does_not_supersede_a_rollback():
    world = loaded("ab", strategy="swap")
    world.ask(op.Drain(("h2",)))
    world["h1"].slow_starts.add("a")
    roll_back(world)
    assert "`ringserve undrain` first" in why(world.save(plan("c", {"east": "h2"})))
    world["h1"].slow_starts.clear()
    assert world.ask(op.Wait(3)) == op.Settled(3)


def test_a_load_that_fails_since_its_hosts_were_drained_takes_no_traffic_later():
    world = loaded("a")
    world["h2"].slow_starts.add("b")
    begin(world, plan("b", {"east": "h2"}, place_s=10))
    world.ask(op.Drain(("h2",)))
    world["h2"].slow_starts.clear()
    assert "undrain" in why(world.ask(op.Wait(2)))
    world.ask(op.Undrain(("h2",)))
    world.run(5)
    assert serving(world) == {("a", "h1")}
