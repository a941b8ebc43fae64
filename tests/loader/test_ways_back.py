"""Which removed rings a failed amendment brings back, and which standbys a rollback does."""

import pytest

from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader.test_late_failures import amend
from tests.loader.test_moves import lose
from tests.loader.test_succession import begin, loaded, previous, roll_back, serving
from tests.loader.world import PIN, World, plan, why


def pause(world, host):
    for up, seconds in (False, 40), (True, 3):
        world[host].up = up
        world.run(seconds)


@pytest.mark.parametrize("west", ["drained", "lost"])
def test_a_swap_that_stops_the_only_ring_that_answers_is_undone(west):
    world = loaded("a", strategy="swap")
    world["h3"].up = False
    world.run(10)
    amend(world, {"west": "h2", "east2": "h1 h3"})
    if west == "drained":
        world.ask(op.Drain(("h2",)))
    world["h2"].up = west != "lost"
    world.run(5)
    assert ("a", "h1") in serving(world)
    world["h3"].slow_starts.add("a")
    world["h3"].up = True
    world.run(3)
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
    pause(world, "h2")
    assert world.states() == {1: "serving"}


def test_a_pause_undoes_no_amendment_for_a_ring_that_was_drained():
    world = loaded("a", {"east": "h1", "west": "h2"}, strategy="swap")
    world.ask(op.Drain((), rings=("east",)))
    world["h3"].crashing_models.add("a")
    amend(world, {"east2": "h1 h3", "west": "h2"})
    pause(world, "h2")
    assert world.states() == {1: "serving"}


def test_a_rollback_to_the_old_hosts_keeps_the_standby_that_their_plan_names():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1"}, "h2"))
    world.load(plan("b", {"east": "h2"}, "h1"))

    def stand_in(lost, standby):
        world.run(10)
        lose(world, lost, 20)
        world[lost].up = True
        world.run(90)
        assert [each[1] for each in serving(world)] == [standby]
        assert isinstance(world.ask(op.Replace(standby, lost)), op.Done)

    stand_in("h2", "h1")
    roll_back(world, old_hosts=True)
    stand_in("h1", "h2")
    world.run(10)
    lose(world, "h1", 30)
    assert serving(world) == {("a", "h2")}


HIDDEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the journal knew the way back"
)


@pytest.mark.parametrize("draining", [pytest.param(False, marks=HIDDEN), True])
def test_a_failed_amendment_is_undone_though_the_journal_was_lost_in_its_swap(draining):
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world["g1"].busy = draining
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world.lose_journal()
    world.recover()
    world.run(1)
    world["g1"].busy = False
    world["h2"].crashing_models.add("a")
    world.run(200)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("journal", ["kept", pytest.param("lost", marks=HIDDEN)])
@pytest.mark.parametrize("north", ["drained", "dead"])
def test_a_failed_amendment_is_undone_beside_a_kept_ring_that_takes_no_request(north, journal):
    world = loaded("a", {"east": "h1", "north": "h3"}, strategy="swap")
    if north == "drained":
        world.ask(op.Drain((), rings=("north",)))
    else:
        lose(world, "h3")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2", "north": "h3"}, strategy="swap"), PIN))
    world.run(3)
    assert ("a", "h1") not in serving(world)
    if journal == "lost":
        world.lose_journal()
        world.recover()
    world.run(1)
    world["h2"].crashing_models.add("a")
    world.run(200)
    assert ("a", "h1") in serving(world)


def test_a_lost_journal_undoes_no_amendment_whose_ring_starts_after_all():
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world.lose_journal()
    world.recover()
    world.run(20)
    world["h2"].slow_starts.clear()
    world.run(5)
    pause(world, "h2")
    assert world.states() == {1: "serving"} and serving(world) == {("a", "h1", "h2")}


def half_amended(**reload):
    """West serves beside east, which is to make room for east2 once h3 has the weights."""
    world = loaded("a", strategy="swap")
    world["h3"].up = False
    world.run(10)
    rings = {"west": "h2", "east2": "h1 h3"}
    reload |= {"strategy": "swap", "place_s": 5, "rings_at_a_time": 2}
    world["h3"].slow_models.add("a")
    world["h3"].up = True
    world.ask(op.Amend(plan("a", rings, **reload), PIN))
    world.run(2)
    assert serving(world) == {("a", "h1"), ("a", "h2")}
    return world


@pytest.mark.parametrize("west", ["returns", "is amended away"])
def test_a_swap_keeps_the_last_ring_that_answers_until_the_broken_one_is_dealt_with(west):
    world = half_amended()
    world["h2"].up = False
    world.run(6)
    world["h3"].slow_models.clear()
    world.run(30)
    assert ("a", "h1") in serving(world)
    assert "west" in why(world.ask(op.Wait(1)))
    if west == "returns":
        world["h2"].up = True
    else:
        amend(world, {"east2": "h1 h3"})
    world.run(5)
    assert isinstance(world.ask(op.Wait(1)), op.Settled)
    assert ("a", "h1", "h3") in serving(world)


@pytest.mark.parametrize("fails", [False, True])
def test_with_dead_rings_it_goes_on_and_keeps_a_way_back(fails):
    world = half_amended(dead_rings=1)
    world["h2"].up = False
    world.run(6)
    world["h3"].slow_models.clear()
    if fails:
        world["h3"].crashing_models.add("a")
    world.run(90)
    assert (("a", "h1") if fails else ("a", "h1", "h3")) in serving(world)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pause would look the same")
def test_an_amendment_is_undone_if_its_one_good_ring_is_lost_after_the_swap():
    world = half_amended()
    world["h3"].slow_starts.add("a")
    world["h3"].slow_models.clear()
    world.run(2)
    world["h2"].up = False
    world["h3"].crashing_models.add("a")
    world.run(200)
    assert ("a", "h1") in serving(world)


@pytest.mark.parametrize("idle", ["drained", "lost"])
@pytest.mark.parametrize(("d_hosts", "expected"), [("h2", ("h2",)), ("h2 h3", ("h1", "h2"))])
def test_a_removed_ring_that_takes_no_request_holds_up_no_failed_swap(idle, d_hosts, expected):
    """The other new ring starts if it has room. If it has none, the amendment is undone."""
    world = loaded("a", {"a": "h1 h2", "b": "h3"}, strategy="swap")
    if idle == "drained":
        world.ask(op.Drain((), rings=("b",)))
    else:
        lose(world, "h3")
    world["h4"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"c": "h1 h4", "d": d_hosts}, strategy="swap"), PIN))
    world.run(120)
    assert ("a", *expected) in serving(world)


@pytest.mark.parametrize("strategy", ["swap", "overlap"])
def test_an_amendment_of_a_rollback_moves_its_rings_in_turns(strategy):
    hosts, reload = ("h1", "h2", "h3"), {"strategy": strategy, "rings_at_a_time": 1}
    world = loaded("ab", {f"old-{host}": host for host in hosts}, **reload)
    roll_back(world)
    assert world.ask(op.Wait(3)) == op.Settled(3)
    world["g1"].busy = True
    world.ask(op.Amend(plan("a", {f"new-{host}": host for host in hosts}, **reload), PIN))
    world.run(3)
    assert len(world.routes(RingState.DRAINING)) == 1
    world["g1"].busy = False
    assert world.ask(op.Wait(3)) == op.Settled(3)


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


def test_a_canary_is_no_reason_to_leave_a_failed_amendment_as_it_is():
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world["g1"].busy = True
    begin(world, plan("b", {"east": "h3"}), share=0.0)
    assert ("b", "h3") in serving(world)
    world["g1"].busy = False
    world["h2"].crashing_models.add("a")
    world.run(60)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("reload", [{"strategy": "swap"}, {"rings_at_a_time": 1}])
def test_a_kept_ring_is_no_successor_of_a_removed_one_that_shares_its_host(reload):
    kept = {"kept": "h2 h3"}
    world = loaded("a", {"east": "h1 h2"} | kept, **reload)
    world["h4"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"west": "h4"} | kept, **reload), PIN))
    assert "no memory" in why(world.ask(op.Wait(1)))
    assert ("a", "h1", "h2") in serving(world)
    world["h4"].crashing_models.clear()
    world.run(5)
    assert serving(world) == {("a", "h4"), ("a", "h2", "h3")}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("share", [None, 0.1])
def test_an_amendment_answers_for_its_own_generation_when_another_load_comes(share, restart):
    world = loaded("a")
    world["h2"].slow_starts.add("a")
    amending = world.begin(op.Amend(plan("a", {"east": "h2"}), PIN, change_id=7))
    world.run(1)
    if restart:
        world.restart()
    begin(world, plan("b", {"west": "h1"}), share=share)
    world["h2"].slow_starts.clear()
    if share:
        assert world.answer(amending) == op.Saved(1)
        assert ("a", "h2") in serving(world)
    else:
        assert "generation 1 was" in why(world.answer(amending))


def test_a_rollback_under_swap_keeps_to_its_turns_until_a_ring_takes_requests():
    world = loaded("ab", {"east": "h1", "west": "h2", "north": "h3"}, strategy="swap")
    world.ask(op.Drain((), rings=("north",)))
    world["h1"].slow_starts.add("a")
    roll_back(world)
    assert (3, "north") in world.routes() and serving(world) == {("b", "h2")}
    world["h1"].slow_starts.clear()
    assert world.ask(op.Wait(3)) == op.Settled(3)


@pytest.mark.parametrize(("drained", "busy"), [(False, True), (True, True), (True, False)])
def test_a_rollback_keeps_the_ring_that_an_amendment_is_swapping(drained, busy):
    world = loaded("ab", {"east": "h1", "west": "h2"}, strategy="swap")
    if drained:
        world.ask(op.Drain((), rings=("west",)))
    world["g1"].busy = busy
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h3", "west": "h2"}, strategy="swap"), PIN))
    world.run(3)
    roll_back(world, 1)
    world["g1"].busy = False
    world.run(10)
    assert ("a", "h1") in serving(world)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its hosts may be what is wrong")
def test_a_rollback_keeps_a_swapped_ring_that_has_gone_beside_one_that_answers():
    test_a_rollback_keeps_the_ring_that_an_amendment_is_swapping(drained=False, busy=False)


def rejected_in_a_swap():
    """An amendment has stopped the only ring of b, and the rollback to a has failed."""
    world = loaded("ab", strategy="swap")
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    assert "generation 3 failed" in why(world.ask(op.Wait(3)))
    return world


def test_weights_that_a_failed_rollback_rejected_are_not_restored():
    world = rejected_in_a_swap()
    world["h2"].crashing_models.add("b")
    world.run(200)
    assert not serving(world)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its weights were rejected")
def test_a_failed_amendment_is_undone_in_a_generation_that_outlived_a_failed_rollback():
    world = loaded("ab", strategy="swap")
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    world["h2"].crashing_models.add("b")
    amend(world, {"west": "h1 h2"}, "b")
    assert serving(world) == {("b", "h1")}


def test_a_repeated_rollback_joins_the_first_after_the_swapped_ring_has_gone():
    world = loaded("ab", {"east": "h1", "west": "h2"}, strategy="swap")
    world["g1"].busy = True
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h3", "west": "h2"}, strategy="swap"), PIN))
    world.run(3)
    for host in "h1", "h2":
        world[host].slow_models.add("a")
    first = roll_back(world)
    world["g1"].busy = False
    world.run(3)
    assert roll_back(world) == op.Saved(first.generation, joined=True)


def failed_beside_a_canary(share, lost):
    world = loaded("a", strategy="swap")
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world["g1"].busy = True
    begin(world, plan("b", {"east": "h3"}), share=share)
    world["g1"].busy = False
    world[lost].up = False
    world.run(200)
    return world


@pytest.mark.parametrize(("share", "lost"), [(1.0, "h1"), (1.0, "h2"), (0.0, "h1")])
def test_a_failed_amendment_spares_a_canary_that_has_a_share_or_is_all_that_is_left(share, lost):
    world = failed_beside_a_canary(share, lost)
    assert world.ask(op.Promote(2)) == op.Saved(2)
    assert serving(world) == {("b", "h3")}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that would withdraw the canary")
def test_a_failed_amendment_is_undone_beside_a_canary_with_a_small_share():
    assert ("a", "h1") in serving(failed_beside_a_canary(0.05, "h2"))


def test_rejected_weights_are_not_restored_after_a_lost_journal():
    world = rejected_in_a_swap()
    world.run(3)
    world.lose_journal()
    world.recover()
    world.run(1)
    world["h2"].crashing_models.add("b")
    world.run(200)
    assert not serving(world)


def test_rejected_weights_are_not_restored_after_another_failed_load():
    world = rejected_in_a_swap()
    world["h1"].bad_models.add("c")
    begin(world, plan("c", {"east": "h1"}, strategy="swap"))
    assert "generation 4 failed" in why(world.ask(op.Wait(4)))
    world.run(200)
    assert not serving(world)


def test_weights_that_serve_only_after_a_failed_rollback_are_restored():
    world = rejected_in_a_swap()
    world["h2"].slow_starts.clear()
    world.run(30)
    assert serving(world) == {("b", "h1", "h2")}
    world["h1"].crashing_models.add("c")
    begin(world, plan("c", {"east": "h1"}, strategy="swap"))
    world.run(200)
    assert serving(world) == {("b", "h1", "h2")}


@pytest.mark.parametrize("north", ["drained", "undrained"])
def test_an_idle_ring_spares_no_rejected_weights_until_it_serves(north):
    world = loaded("ab", {"east": "h1", "north": "h3"}, strategy="swap")
    world.ask(op.Drain((), rings=("north",)))
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"west": "h1 h2", "north": "h3"}, strategy="swap"), PIN))
    world.run(3)
    for host in "h1", "h3":
        world[host].bad_models.add("a")
    roll_back(world, 1)
    world.ask(op.Wait(3))
    assert world.replayed().load(3).failed
    if north == "undrained":
        world.ask(op.Undrain((), rings=("north",)))
        world.run(3)
    world["h3"].crashing_models.add("c")
    begin(world, plan("c", {"south": "h3"}, strategy="swap"))
    world.run(200)
    assert world.replayed().load(4).restores == (2 if north == "undrained" else 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the journal had the rejection")
def test_rejected_weights_are_not_restored_after_a_lost_journal_and_a_failed_load():
    world = rejected_in_a_swap()
    world.run(3)
    world.lose_journal()
    world.recover()
    world.run(5)
    world["h1"].bad_models.add("c")
    begin(world, plan("c", {"east": "h1"}, strategy="swap"))
    world.run(200)
    assert not serving(world)


def fail_a_swap(world, model, rings, host):
    world[host].crashing_models.add(model)
    saved = begin(world, plan(model, rings, strategy="swap"))
    world.run(200)
    return world.replayed().load(saved.generation)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load has stopped its other ring")
def test_rejected_weights_that_serve_after_an_undrain_and_a_failed_swap_are_restored():
    rings = {"east": "h1", "north": "h3"}
    world = loaded("ab", rings, strategy="swap")
    world.ask(op.Drain((), rings=tuple(rings), force=True))
    for host in "h1", "h3":
        world[host].bad_models.add("a")
    roll_back(world, 1)
    world["h1"].slow_starts.add("c")
    begin(world, plan("c", rings, strategy="swap"))
    world.ask(op.Undrain((), rings=tuple(rings)))
    world.run(200)
    if serving(world) != {("b", "h3")}:
        pytest.fail(f"{serving(world)} serve")
    assert fail_a_swap(world, "d", {"north": "h3"}, "h3").restores == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the journal knows no ring's health")
def test_rejected_weights_whose_only_ring_is_dead_are_not_restored():
    world = loaded("a", {"east": "h1"}, strategy="swap")
    world.load(plan("b", {"east": "h1 h2"}, strategy="swap"))
    lose(world, "h2")
    world["h1"].bad_models.add("a")
    roll_back(world, 1, old_hosts=True)
    assert fail_a_swap(world, "c", {"east": "h1"}, "h1").restores != 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it joins the restoration")
def test_a_rollback_that_is_repeated_after_a_restoration_keeps_its_target():
    world = loaded("ab", strategy="swap")
    world["h1"].bad_models.add("a")
    roll_back(world)
    fail_a_swap(world, "c", {"east": "h1"}, "h1")
    assert previous(world) != "b"


def test_a_generation_that_is_not_to_be_restored_serves_once_its_new_ring_starts():
    world = loaded("ab", strategy="swap")
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    world["h2"].slow_starts.add("b")
    amend(world, {"west": "h1 h2"}, "b")
    world.run(200)
    world["h2"].slow_starts.clear()
    world.run(30)
    assert serving(world) == {("b", "h1", "h2")}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no new ring needed its room")
def test_a_repeated_rollback_joins_the_first_while_that_drains_a_removed_ring():
    reload = {"strategy": "swap", "rings_at_a_time": 2}
    world = loaded("ab", {"east": "h1", "west": "h2"}, **reload)
    world["g1"].busy = True
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"north": "h3", "west": "h2"}, **reload), PIN))
    world.run(1)
    first = roll_back(world)
    assert roll_back(world) == op.Saved(first.generation, joined=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the dead ring is looked at")
def test_a_failed_amendment_is_undone_beside_a_dead_ring_and_a_canary_with_no_share():
    reload = {"strategy": "swap", "dead_rings": 1}
    world = loaded("a", {"east": "h1", "north": "h3"}, **reload)
    lose(world, "h3")
    world["g1"].busy = True
    world["h2"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2", "north": "h3"}, **reload), PIN))
    world.run(1)
    begin(world, plan("b", {"east": "h4"}), share=0.0)
    world["g1"].busy = False
    world["h2"].up = False
    world.run(200)
    assert ("a", "h1") in serving(world)
