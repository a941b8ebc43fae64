"""An amendment that fails is undone, and one that has settled is not."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    BOTH,
    EAST,
    TWO,
    Answering,
    always,
    amend,
    begin,
    loaded,
    lose,
    pause,
    serving,
)
from tests.loader.world import PIN, World, placement, plan, why


def assert_that_a_pause_changes_no_ring(world, host, *rings):
    """An amendment is undone within its generation, so only the rings' names would show it."""
    routes = {(1, ring) for ring in rings}
    always(world, lambda: world.routes() == routes)
    pause(world, host, 40)
    assert world.states() == {1: "serving"}


def test_an_added_ring_can_be_tried_again_once_its_host_has_the_weights():
    world = loaded("a", TWO, strategy="swap")
    world["h3"].bad_models.add("a")
    amendment = op.Amend(plan("a", {"east": "h1", "north": "h2 h3"}, strategy="swap"), PIN)
    world.ask(amendment)
    assert "bad bytes" in why(world.ask(op.Wait(1)))
    world["h3"].bad_models.clear()
    world.run(30)
    assert world.routes() == {(1, "east"), (1, "west")}
    world.ask(amendment)
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert serving(world) == {("a", "h1"), ("a", "h2", "h3")}


def test_an_added_ring_that_fails_harms_nothing_and_can_be_taken_out(world):
    world["h5"].bad_models.add("a")
    world.ask(op.Amend(plan("a", {"east": "h1 h2", "west": "h3 h4", "north": "h5"}), PIN))
    assert "host h5 failed: bad bytes" in world.ask(op.Wait(1)).message
    assert world.states() == {1: "serving"}
    world.ask(op.Amend(plan("a"), PIN))
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.placed() == placement(1, plan("a"))


def test_an_amendment_onto_an_unknown_host_fails_by_name(world):
    world.ask(op.Amend(plan("a", {"east": "h1 h2", "west": "h3 h4", "north": "h9"}), PIN))
    assert "no agent has joined as host h9" in world.ask(op.Wait(1)).message
    assert world.routes() == BOTH


@pytest.mark.parametrize("mended", [True, False])
@pytest.mark.parametrize("fault", ["slow_models", "bad_models"])
def test_an_amendment_that_is_run_again_fails_only_once_its_hosts_have_tried_again(
    world, fault, mended
):
    amend = op.Amend(plan("a", {"east": "h1 h2", "north": "h5"}), PIN)
    getattr(world["h5"], fault).add("a")
    world.ask(amend)
    failure = world.ask(op.Wait(1), within_s=1 if fault == "bad_models" else 61)
    assert isinstance(failure, op.Failure)
    getattr(world["h5"], fault).clear()
    world["h5"].slow_starts.add("a")
    world.ask(amend)
    waiting = world.begin(op.Wait(1))
    assert world.answer(waiting, 10) is None
    world["h5"].slow_starts.clear()
    if mended:
        assert world.answer(waiting, 60) == op.Settled(1)
    else:
        getattr(world["h5"], fault).add("a")
        assert world.answer(waiting, 60) == failure


def test_a_swap_by_amendment_that_leaves_no_ring_is_undone():
    world = loaded("a", strategy="swap")
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    assert "no memory" in why(world.ask(op.Wait(1)))
    world.run(5)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("west", ["drained", "dead", "healthy"])
def test_a_swap_by_amendment_is_undone_whatever_becomes_of_the_ring_beside_it(west):
    world = loaded("a", {"east": "h1", "west": "h3"}, strategy="swap")
    if west == "drained":
        world.ask(op.Drain(("h3",)))
    world["h3"].up = west != "dead"
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"north": "h1 h2", "west": "h3"}, strategy="swap"), PIN))
    world.run(60)
    assert serving(world) - {("a", "h3")} == {("a", "h1")}
    was_stopped = (1, "east") not in world.routes()
    assert was_stopped or west == "dead"
    assert world.ask(op.Wait(1)).restores == was_stopped


def test_a_swap_by_amendment_is_undone_while_the_generation_before_still_drains():
    world = Answering("h1 h2 h3")
    world.load(plan("a", {"east": "h3"}))
    world["g1"].busy = world["h3"].busy = True
    begin(world, plan("b", EAST, strategy="swap"))
    world["h2"].crashing_models.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h2"}, strategy="swap"), PIN))
    world["g1"].busy = False
    world.run(60)
    assert serving(world) == {("b", "h1")}


def test_an_amendment_that_ended_long_ago_is_no_reason_to_undo_a_later_one():
    world = loaded("a", strategy="swap")
    for rings in {"west": "h1"}, {"west": "h1", "north": "late"}:
        world.ask(op.Amend(plan("a", rings, strategy="swap", place_s=5), PIN))
        world.run(10)
    assert_that_a_pause_changes_no_ring(world, "h1", "west")


def test_a_swap_by_amendment_is_undone_beside_a_ring_that_the_load_went_on_without():
    world, reload = Answering("h1 h2 h3"), {"strategy": "swap", "dead_rings": 1}
    world.run(1)
    world["h3"].up = False
    world.load(plan("a", {"east": "h1", "west": "h3"}, **reload))
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"north": "h1 h2", "west": "h3"}, **reload), PIN))
    world.run(60)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(("added", "left"), [({}, "west"), ({"north": "late"}, "east~2")])
def test_a_pause_changes_nothing_once_an_amendment_has_settled_or_failed(added, left, restart):
    world = loaded("a", strategy="swap")
    amend(world, {"west": "h1"} | added)
    assert serving(world) == {("a", "h1")}
    if restart:
        world.restart()
    assert_that_a_pause_changes_no_ring(world, "h1", left)


@pytest.mark.parametrize(
    ("first", "expected"),
    [({"west": "h1"}, ("a", "h1")), ({"west": "h1", "north": "late"}, ("a", "h1", "h3"))],
)
def test_a_failed_amendment_goes_back_to_the_rings_that_last_settled(first, expected):
    world = loaded("a", {"east": "h1 h3"}, strategy="swap")
    amend(world, first)
    assert serving(world) == {expected}
    world["h3"].up = False
    world["h2"].crashing_models.add("a")
    amend(world, {"south": "h1 h2"})
    world.run(30)
    world["h3"].up = "h3" in expected
    world.run(3)
    assert serving(world) == {expected}


def test_a_failed_amendment_goes_back_to_a_removed_ring_that_had_served_on():
    world = loaded("a", strategy="swap")
    amend(world, {"west": "h3", "north": "late"})
    world["h3"].up = False
    world["h2"].crashing_models.add("a")
    amend(world, {"south": "h1 h2"})
    world.run(60)
    assert ("a", "h1") in serving(world)


@pytest.mark.parametrize("first", [{"west": "h1 h2"}, EAST])
def test_a_second_amendment_keeps_the_way_back_of_a_load_that_is_not_complete(first):
    world = Answering("h1 h2 h3 h4")
    world.load(plan("a", {"old": "h3"}))
    world["g1"].busy = world["h3"].busy = True
    begin(world, plan("b", EAST | {"spare": "h4"} if first == EAST else EAST, strategy="swap"))
    world["g1"].busy = first == EAST  # Either a drain or a slow ring holds the completion up.
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", first, strategy="swap"), PIN))
    world.run(5)
    assert not world.core.state.live[2].complete
    world["h2"].slow_starts.clear()
    world["h2"].crashing_models.add("b")
    amend(world, {"north": "h1 h2"}, "b")
    world["g1"].busy = False
    world.run(60)
    assert serving(world) == {("b", "h1")}


@pytest.mark.parametrize("west", ["drained", "lost"])
def test_a_swap_that_stops_the_only_ring_that_answers_is_undone(west):
    world = half_amended(dead_rings=int(west == "lost"))
    if west == "drained":
        world.ask(op.Drain(("h2",)))
    world["h2"].up = west != "lost"
    world.run(6)
    assert ("a", "h1") in serving(world)
    world["h3"].slow_starts.add("a")
    world["h3"].slow_models.clear()
    world.run(3)
    assert ("a", "h1") not in serving(world)
    world["h3"].crashing_models.add("a")
    world.run(90)
    assert ("a", "h1") in serving(world)


def test_a_pause_undoes_no_removal_beside_a_ring_that_the_load_went_on_without():
    world, kept = World(), {"west": "h2", "north": "h3"}
    world.run(1)
    world.ask(op.Drain(("h3",)))
    world["h3"].up = False
    world.load(plan("a", {"east": "h1"} | kept, strategy="swap"))
    world["g1"].busy = world["h1"].busy = True
    amend(world, kept)
    amend(world, kept | {"south": "late"})
    world["g1"].busy = world["h1"].busy = False
    world.run(10)
    assert_that_a_pause_changes_no_ring(world, "h2", "west")


def test_a_pause_changes_nothing_after_a_failed_amendment_of_a_drained_ring():
    world = loaded("a", {"east": "h1", "west": "h2"}, strategy="swap")
    world.ask(op.Drain((), rings=("east",)))
    world["h3"].crashing_models.add("a")
    amend(world, {"east2": "h1 h3", "west": "h2"})
    assert_that_a_pause_changes_no_ring(world, "h2", "east~2", "west")
    assert serving(world) == {("a", "h2")}


@pytest.mark.parametrize("draining", [False, True])
def test_a_failed_amendment_is_undone_though_the_journal_was_lost_in_its_swap(draining):
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world["g1"].busy = draining
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world.restore_latest()
    world.recover()
    world.run(1)
    world["g1"].busy = False
    world["h2"].crashing_models.add("a")
    world.run(200)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("journal", ["kept", "lost"])
@pytest.mark.parametrize("north", ["drained", "dead"])
def test_a_failed_amendment_is_undone_beside_a_kept_ring_that_takes_no_request(north, journal):
    world = loaded("a", {"east": "h1", "north": "h3"}, strategy="swap")
    if north == "drained":
        world.ask(op.Drain((), rings=("north",)))
    else:
        lose(world, "h3")
    world["h2"].slow_starts.add("a")
    rings, dead_rings = {"west": "h1 h2", "north": "h3"}, int(north == "dead")
    world.ask(op.Amend(plan("a", rings, strategy="swap", dead_rings=dead_rings), PIN))
    world.run(3)
    assert ("a", "h1") not in serving(world)
    if journal == "lost":
        world.restore_latest()
        world.recover()
    world.run(1)
    world["h2"].crashing_models.add("a")
    world.run(200)
    assert ("a", "h1") in serving(world)


def test_an_amendment_stops_no_ring_beside_a_dead_one_that_dead_rings_does_not_excuse():
    world = loaded("a", {"east": "h1", "north": "h3"}, strategy="swap")
    lose(world, "h3")
    always(world, lambda: (1, "east") in world.routes())
    world.ask(op.Amend(plan("a", {"west": "h1 h2", "north": "h3"}, strategy="swap"), PIN))
    assert "no contact with host h3" in why(world.ask(op.Wait(1)))


def test_a_lost_journal_undoes_no_amendment_whose_ring_starts_after_all():
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world.restore_latest()
    world.recover()
    world.run(20)
    world["h2"].slow_starts.clear()
    world.run(5)
    assert_that_a_pause_changes_no_ring(world, "h2", "west")
    assert serving(world) == {("a", "h1", "h2")}


def half_amended(**reload):
    """West serves beside east, which is to make room for east2 once h3 has the weights."""
    world = loaded("a", strategy="swap")
    rings = {"west": "h2", "east2": "h1 h3"}
    reload |= {"strategy": "swap", "place_s": 20}
    world["h3"].slow_models.add("a")
    world.ask(op.Amend(plan("a", rings, **reload), PIN))
    world.run(2)
    assert serving(world) == {("a", "h1"), ("a", "h2")}
    return world


@pytest.mark.parametrize("west", ["returns", "is amended away", "stays away"])
@pytest.mark.parametrize("width", [1, 2])
def test_a_swap_keeps_the_last_ring_that_answers_until_the_broken_one_is_dealt_with(width, west):
    world = half_amended(rings_at_a_time=width)
    lose(world, "h2", 6)
    world["h3"].slow_models.clear()
    world.run(8)
    assert ("a", "h1") in serving(world)
    if west == "stays away":
        always(world, lambda: (1, "east") in world.routes())
        assert "west" in why(world.ask(op.Wait(1)))
        return
    if west == "returns":
        world["h2"].up = True
    else:
        amend(world, {"east2": "h1 h3"})
    assert isinstance(world.ask(op.Wait(1)), op.Settled)
    assert ("a", "h1", "h3") in serving(world)


@pytest.mark.parametrize("north", ["drained", "dead"])
@pytest.mark.parametrize("request_", ["load", "amendment"])
def test_dead_rings_excuses_no_swap_that_ends_with_nothing_to_answer(request_, north):
    world = loaded("a", {"east": "h1", "north": "h3"}, strategy="swap")
    if north == "drained":
        world.ask(op.Drain(rings=("north",)))
    else:
        lose(world, "h3")
    world["h2"].slow_starts.add("a")
    new = plan("a", {"west": "h1 h2", "north": "h3"}, strategy="swap", dead_rings=1)
    world.save(new) if request_ == "load" else world.ask(op.Amend(new, PIN))
    world.run(8)
    assert ("a", "h1") not in serving(world)
    lose(world, "h2", 70)
    assert ("a", "h1") in serving(world)


@pytest.mark.parametrize("fails", [False, True])
def test_with_dead_rings_it_goes_on_and_keeps_a_way_back(fails):
    world = half_amended(dead_rings=1, rings_at_a_time=2)
    world["h2"].up = False
    world.run(6)
    world["h3"].slow_models.clear()
    if fails:
        world["h3"].crashing_models.add("a")
    world.run(90)
    assert (("a", "h1") if fails else ("a", "h1", "h3")) in serving(world)


def test_an_amendment_is_undone_if_its_one_good_ring_is_lost_after_the_swap():
    world = half_amended(rings_at_a_time=2)
    world["h3"].slow_starts.add("a")
    world["h3"].slow_models.clear()
    world.run(2)
    world["h2"].up = False
    world["h3"].crashing_models.add("a")
    world.run(200)
    assert ("a", "h1") in serving(world)


@pytest.mark.parametrize("idle", ["drained", "lost"])
@pytest.mark.parametrize("d_hosts", ["h2", "h2 h3"])
def test_a_removed_ring_that_takes_no_request_holds_up_no_failed_swap(idle, d_hosts):
    world = loaded("a", {"a": "h1 h2", "b": "h3"}, strategy="swap")
    if idle == "drained":
        world.ask(op.Drain((), rings=("b",)))
    else:
        lose(world, "h3")
    world["h4"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"c": "h1 h4", "d": d_hosts}, strategy="swap"), PIN))
    world.run(120)
    assert serving(world) - {("a", "h3")} == {("a", "h1", "h2")}


@pytest.mark.parametrize("later", ["failed", "unloaded", "aborted"])
def test_a_failed_amendment_is_undone_after_a_later_load_has_ended(later):
    world = loaded("a", strategy="swap")
    world["h3"].slow_starts.add("b")
    if later == "failed":
        world["h3"].bad_models.add("b")
    begin(world, plan("b", {"east": "h3"}), share=0.0 if later == "aborted" else None)
    if later != "failed":
        world.ask(op.Abort(2) if later == "aborted" else op.Unload(2))
    world["h2"].crashing_models.add("a")
    amend(world, {"west": "h1 h2"})
    assert serving(world) == {("a", "h1")}
    world.ask(op.Unload(3))
    world.run(10)
    assert not serving(world)


@pytest.mark.parametrize("reload", [{"strategy": "swap"}, {"rings_at_a_time": 1}])
def test_a_kept_ring_is_no_successor_of_a_removed_one_that_shares_its_host(reload):
    kept = {"kept": "h2 h3"}
    world = loaded("a", {"east": "h1 h2"} | kept, **reload)
    world["h4"].crashing_models.add("a")
    amendment = op.Amend(plan("a", {"west": "h4"} | kept, **reload), PIN)
    world.ask(amendment)
    assert "no memory" in why(world.ask(op.Wait(1)))
    assert world.routes() == {(1, "east"), (1, "kept")}
    world["h4"].crashing_models.clear()
    world.ask(amendment)
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert serving(world) == {("a", "h4"), ("a", "h2", "h3")}


def test_a_failed_amendment_is_undone_beside_a_dead_ring_and_a_canary_with_no_share():
    reload = {"strategy": "swap", "dead_rings": 1}
    world = loaded("a", {"east": "h1", "north": "h3"}, **reload)
    lose(world, "h3")
    world["g1"].busy = True
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2", "north": "h3"}, **reload), PIN))
    world.run(1)
    world.begin(op.Save(99, plan("b", {"east": "h4"}), PIN, share=0.0))
    world.run(2)
    world["g1"].busy = False
    world["h2"].up = False
    world.run(200)
    assert serving(world) >= {("a", "h1"), ("b", "h4")}


@pytest.mark.parametrize("share", [0.5, None])
def test_an_added_ring_that_fails_does_not_fail_a_load_that_serves(share):
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST, place_s=2), share=share)
    world.ask(op.Amend(plan("b", EAST | {"west": "typo"}, place_s=2), PIN))
    assert "no agent has joined as host typo" in why(world.ask(op.Wait(2)))
    assert world.states()[2] == "serving"
    assert world.ask(op.Amend(plan("b", EAST, place_s=2), PIN)) == op.Saved(2, joined=True)
    world["g1"].busy = False
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)
