"""A load of weights alone gets the plan that is wanted, and calls take effect in their order."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, begin, serving
from tests.loader.world import PIN, plan, why

FIRST = plan("a", PAIR)
MOVED = replace(plan("a", {"east": "h3 h4"}, place_s=10), limits=Limits(sessions=64))


@pytest.fixture
def world():
    world = WithDisks()
    assert world.load(FIRST) == op.Settled(1)
    world.run(40)
    return world


def sessions(world):
    return world.ask(op.GetLoad("today")).load.plan.limits.sessions


def finish(world, saved):
    for node in world.nodes.values():
        node.slow_starts.clear()
    assert world.ask(op.Wait(saved.generation)).generation == saved.generation


@pytest.mark.parametrize("queued", [False, True])
@pytest.mark.parametrize("has_settled", [False, True])
def test_a_checkpoint_keeps_the_plan_that_an_operator_loaded_meanwhile(world, queued, has_settled):
    world["h3"].slow_starts.update(() if has_settled else "a")
    begin(world, MOVED)
    finish(world, world.ship("b", FIRST, next=queued, age_s=30))
    assert (serving(world), sessions(world)) == ({("b", "h3", "h4")}, 64)


def test_a_queued_checkpoint_does_not_bring_back_a_plan_that_has_failed(world):
    world["h3"].slow_starts.add("a")
    begin(world, MOVED)
    saved = world.ship("b", FIRST, next=True)
    world.restart()
    assert world.ask(op.Wait(saved.generation)) == op.Settled(3)
    assert (serving(world), sessions(world)) == ({("b", "h1", "h2")}, 4096)


def test_a_checkpoint_that_displaces_a_queued_plan_brings_it_into_force(world):
    world["h1"].slow_starts.add("b")
    world.ship("b", FIRST)
    begin(world, replace(MOVED, model="b"), next=True)
    world.ship("c", FIRST, next=True)
    finish(world, world.ship("d", FIRST, next=True))
    assert (serving(world), sessions(world)) == ({("d", "h3", "h4")}, 64)


@pytest.mark.parametrize("queued", [False, True])
@pytest.mark.parametrize(
    "change", [op.Replace("h2", "h3"), op.Amend(plan("a", {"east": "h1 h3"}), PIN)]
)
def test_a_checkpoint_waits_for_a_move_and_then_keeps_it(world, queued, change):
    world["h3"].slow_starts.add("a")
    moving = world.begin(change)
    world.run(1)
    saving = world.begin(op.Save(999, plan("b", PAIR), PIN, follows="plan", next=queued))
    world.run(3)
    world["h3"].slow_starts.clear()
    finish(world, world.answer(saving))
    assert not isinstance(world.answer(moving), op.Failure)
    assert serving(world) == {("b", "h1", "h3")}


def test_a_queued_load_that_keeps_the_hosts_takes_those_of_the_load_before_it(world):
    world["h3"].slow_starts.add("a")
    begin(world, MOVED)
    finish(world, world.save(plan("b", PAIR), next=True, follows="hosts"))
    assert (serving(world), sessions(world)) == ({("b", "h3", "h4")}, 4096)


def test_limits_can_be_amended_while_a_checkpoint_waits(world):
    world["h1"].slow_starts.add("b")
    world.ship("b", FIRST)
    saved = world.ship("c", FIRST, next=True)
    assert world.ask(op.Amend(replace(FIRST, model="b", limits=MOVED.limits), PIN)) == op.Saved(2)
    finish(world, saved)
    assert (serving(world), sessions(world)) == ({("c", "h1", "h2")}, 64)


def test_an_amendment_of_the_folder_alone_keeps_a_replace(world):
    world.ask(op.Replace("h2", "h3"))
    assert world.ask(op.Amend(FIRST, PIN, only_folder=True)).joined
    assert serving(world) == {("a", "h1", "h3")}


def test_weights_that_were_read_under_other_settings_are_refused_or_fail(world):
    other = replace(MOVED, settings={"precision": "float32"})
    world["h3"].slow_starts.add("a")
    begin(world, other)
    assert "settings have changed" in why(world.ship("b", FIRST, next=True))
    saved = world.ship("b", other, next=True)
    assert "settings have changed" in why(world.ask(op.Wait(saved.generation)))
    assert world.states() == {1: "serving", 2: "failed", 3: "failed"}


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("later", ["load", "join", "rollback"])
def test_a_call_that_a_later_one_has_overtaken_is_refused(world, later, restarts):
    finish(world, world.ship("b", FIRST))
    world.run(20)
    finish(
        world,
        world.roll_back() if later == "rollback" else world.ship("cb"[later == "join"], FIRST),
    )
    before = serving(world)
    if restarts:
        world.restart()
        world.run(3)
    assert "a later call" in why(world.ship("z", FIRST, age_s=15, next=True, force=True))
    assert "a later call" in why(world.save(plan("z", PAIR), age_s=15))
    assert serving(world) == before


def test_a_call_is_not_refused_for_an_earlier_one_that_was_saved_while_it_read(world):
    world.ship("b", FIRST, age_s=30)
    finish(world, world.ship("c", FIRST, age_s=20))
    assert serving(world) == {("c", "h1", "h2")}


def test_a_leader_whose_clock_was_ahead_does_not_lock_out_later_calls(world):
    world.clock_error_s = -3600
    world.restart()
    world.run(5)
    assert world.ship("b", FIRST, age_s=2).generation == 2


def test_a_rollback_of_weights_alone_keeps_amended_limits_and_any_other_says_so(world):
    amended = op.Amend(replace(FIRST, model="b", limits=MOVED.limits), PIN)
    finish(world, world.ship("b", FIRST))
    world.ask(amended)
    finish(world, world.roll_back())
    assert (serving(world), sessions(world)) == ({("a", "h1", "h2")}, 64)
    world.load(replace(FIRST, model="c"))
    assert world.roll_back().notes == ("it also takes back limits.sessions: 4096 -> 64",)


def test_a_rollback_says_when_it_only_cancels_a_checkpoint(world):
    finish(world, world.ship("b", FIRST))
    world["h1"].slow_starts.add("c")
    world.ship("c", FIRST)
    [note] = world.roll_back().notes
    assert "cancels generation 3" in note and "`rollback 1` goes further" in note


@pytest.mark.parametrize("later", ["unload", "amend", "replace"])
def test_a_slow_plan_undoes_no_later_unload_amendment_or_move(world, later):
    changes = {"unload": op.Unload(1), "replace": op.Replace("h2", "h3")}
    world.ask(changes.get(later, op.Amend(replace(FIRST, limits=MOVED.limits), PIN)))
    assert "a later call" in why(world.save(plan("z", PAIR), age_s=15))
    assert isinstance(world.ask(op.Amend(FIRST, PIN, age_s=15)), op.Failure)
    assert isinstance(world.ship("b", FIRST, age_s=15), op.Failure) == (later == "unload")


def test_a_rollback_that_arrives_late_does_not_reject_a_later_load(world):
    finish(world, world.ship("b", FIRST))
    world.run(20)
    finish(world, world.ship("c", FIRST))
    assert "a later call" in why(world.roll_back(age_s=15))


@pytest.mark.parametrize("end", ["fails", "is rolled back"])
def test_an_amendment_outlasts_the_checkpoint_that_was_under_way(world, end):
    world["h1"].slow_starts.add("b")
    world.ship("b", FIRST)
    amended = replace(plan("b", PAIR, "h4", drain_s=77), limits=MOVED.limits)
    assert world.ask(op.Amend(amended, PIN)) == op.Saved(2)
    world.ask(op.Wait(2 if end == "fails" else world.roll_back().generation))
    assert world.ask(op.GetLoad("today")).load.plan == replace(amended, model="a")


def test_a_queued_checkpoint_has_an_amendment_in_the_plan_that_an_older_loader_starts(world):
    world["h1"].slow_starts.add("b")
    world.ship("b", FIRST)
    world.ship("c", FIRST, next=True)
    world.ask(op.Amend(amended := plan("b", PAIR | {"west": "h3"}), PIN))
    assert world.core.state.intents[1].queued.written == replace(amended, model="c")


def test_a_replace_that_fails_leaves_a_queued_load_on_its_own_hosts(world):
    world["h1"].slow_starts.add("b")
    world["h3"].bad_models.update("abc")
    begin(world, plan("b", PAIR))
    saved = world.save(plan("c", PAIR), next=True)
    assert isinstance(world.ask(op.Replace("h2", "h3")), op.Failure)
    finish(world, saved)
    assert serving(world) == {("c", "h1", "h2")}


@pytest.mark.parametrize("load_s", [7, 9])
def test_an_unload_that_awaited_the_loader_refuses_no_load_that_waited_beside_it(world, load_s):
    world.run(20)
    world.restart()
    assert isinstance(world.ask(op.Unload(1, age_s=8)), op.Unloaded)
    assert isinstance(world.save(plan("z", PAIR), age_s=load_s), op.Saved)


@pytest.mark.parametrize("weights_alone", [False, True])
@pytest.mark.parametrize("later", ["rollback", "load", "abort"])
def test_a_slow_canary_takes_no_traffic_after_a_later_rollback_load_or_abort(
    world, later, weights_alone
):
    finish(world, world.ship("b", FIRST))
    world.run(20)
    if later == "abort":
        world.ask(op.Abort(world.ship("z", FIRST, share=0.01).generation))
    else:
        finish(world, world.roll_back() if later == "rollback" else world.ship("c", FIRST))

    def hold(age_s):
        follows = "plan" if weights_alone else ""
        return world.save(plan("z", PAIR), share=0.5, follows=follows, age_s=age_s)

    assert "a later call" in why(hold(15))
    assert isinstance(hold(0), op.Saved)


def test_a_slow_call_does_not_raise_a_share_that_a_later_one_has_lowered(world):
    finish(world, world.ship("b", FIRST, share=0.5))
    world.run(20)
    world.ask(op.Share(2, 0))
    assert "a later call" in why(world.ship("b", FIRST, share=0.5, age_s=15))
    assert "a later call" in why(world.ask(op.Share(2, 0.5, age_s=15)))
    assert world.core.state.live[2].load.share == 0


@pytest.mark.parametrize("end", ["abort", "next checkpoint"])
def test_an_amendment_outlasts_a_canary_of_weights_alone(world, end):
    finish(world, world.ship("b", FIRST, share=0.1))
    amended = replace(plan("b", PAIR, "h4", drain_s=77), limits=MOVED.limits)
    assert world.ask(op.Amend(amended, PIN)) == op.Saved(2)
    if end == "abort":
        world.ask(op.Abort(2))
    else:
        finish(world, world.ship("c", FIRST, force=True))
    today = world.ask(op.GetLoad("today")).load.plan
    assert replace(today, model="b") == amended


def test_an_amendment_of_a_canary_with_a_plan_of_its_own_ends_with_it(world):
    finish(world, world.save(plan("b", PAIR), share=0.1))
    assert world.ask(op.Amend(replace(FIRST, model="b", limits=MOVED.limits), PIN)) == op.Saved(2)
    world.ask(op.Abort(2))
    assert sessions(world) == 4096


@pytest.mark.parametrize("follows", ["plan", "hosts"])
def test_a_queued_load_keeps_a_move_though_the_generation_that_moved_is_unloaded(world, follows):
    world["h3"].slow_starts.add("a")
    world["h4"].slow_starts.add("a")
    world.ask(op.Amend(plan("a", {"east": "h1 h3", "west": "h4"}), PIN, wait=False))
    saved = world.save(plan("b", PAIR | {"west": "h4"}), follows=follows, next=True)
    world["h3"].slow_starts.clear()
    world.run(10)
    assert ("a", "h1", "h3") in serving(world)
    world.ask(op.Unload(1))
    finish(world, saved)
    assert ("b", "h1", "h3") in serving(world)


def test_a_displaced_plan_is_told_that_it_still_comes_into_force(world):
    world["h1"].slow_starts.add("b")
    world.ship("b", FIRST)
    saved = begin(world, replace(MOVED, model="b"), next=True)
    world.ship("c", FIRST, next=True)
    assert "generation 4, which keeps its plan" in why(world.ask(op.Wait(saved.generation)))


def test_a_slow_canary_does_not_undo_a_later_unload_of_the_canary(world):
    finish(world, world.ship("b", FIRST, share=0.05))
    world.run(20)
    world.ask(op.Unload(2))
    assert "a later call" in why(world.ship("b", FIRST, share=0.5, age_s=15))


@pytest.mark.parametrize("standbys", ["h3", "h3 h4"])
def test_a_canary_s_swap_of_a_host_and_a_standby_leaves_the_other_side_its_standby(world, standbys):
    finish(world, world.save(plan("a", PAIR, standbys)))
    finish(world, canary := world.ship("b", FIRST, share=0.1))
    assert isinstance(world.ask(op.Amend(plan("b", {"east": "h1 h3"}, "h2"), PIN)), op.Saved)
    world.ask(op.Abort(canary.generation))
    [east] = world.ask(op.GetLoad("today")).load.plan.rings
    assert {*east.hosts, *east.standby} == {"h1", "h2", "h3"} and len(east.standby) == 1


def test_a_canary_s_amendment_that_is_undone_leaves_no_limit_on_the_other_side(world):
    finish(world, world.ship("b", FIRST, share=0.1))
    world["h3"].crashing_models.add("b")
    amended = replace(plan("b", PAIR | {"west": "h3"}), limits=MOVED.limits)
    world.ask(op.Amend(amended, PIN))
    assert "ring west stage 0 on host h3 failed" in why(world.ask(op.Wait(2)))
    world.ask(op.Abort(2))
    assert sessions(world) == 4096
