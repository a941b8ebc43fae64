"""An operator's daily work, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.plan.schema import Limits
from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader.world import PIN, Node, World, placement, plan

BOTH = {(1, "east"), (1, "west")}


@pytest.fixture
def world():
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a"))
    return world


def resting(world):
    return {(a.load.generation, ring) for a in world["g1"].known.loads for ring in a.resting}


def test_a_repeated_save_makes_one_load_and_passes_its_own_guard(world):
    save = op.Save(7, plan("a"), PIN, force=True, if_generation=1)
    assert world.ask(save) == world.ask(save) == op.Saved(2)
    assert "generation is 2, not 1" in world.ask(replace(save, load_id=8)).message


def test_an_amendment_makes_the_new_ring_before_it_breaks_the_old(world):
    new = replace(plan("a", {"east": "h1 h2", "north": "h5"}), limits=Limits(sessions=9))
    world["h5"].slow_models.add("a")
    assert world.ask(op.Amend(new, PIN)) == op.Saved(1)
    world.run(5)
    assert world.routes() == BOTH
    world["h5"].slow_models.clear()
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.placed() == placement(1, new)
    assert world["h1"].known.loads[0].load.plan.limits.sessions == 9
    assert world.save(new) == op.Saved(1, joined=True)
    assert "under another name" in world.ask(op.Amend(plan("a"), PIN)).message


def test_an_added_ring_that_fails_harms_nothing_and_can_be_taken_out(world):
    world["h5"].bad_models.add("a")
    world.ask(op.Amend(plan("a", {"east": "h1 h2", "west": "h3 h4", "north": "h5"}), PIN))
    assert "host h5 failed: bad bytes" in world.ask(op.Wait(1)).message
    assert world.states() == {1: "serving"}
    world.ask(op.Amend(plan("a"), PIN))
    assert world.ask(op.Wait(1)) == op.Settled(1)
    assert world.placed() == placement(1, plan("a"))


@pytest.mark.parametrize(
    ("request_", "words"),
    [
        (op.Amend(plan("a"), replace(PIN, digests={"w": "1"})), "cannot change the weights"),
        (op.Amend(plan("a", {"east": "h1 h2 h5"}), PIN), "the stages of ring east"),
        (op.Amend(replace(plan("a"), name="other"), PIN), "the model name"),
        (op.Save(9, plan("b", strategy="swap"), PIN, share=0.1), 'use strategy "overlap"'),
        (op.Save(9, plan("b"), PIN, share=float("nan")), "from 0 to 1"),
        (op.Save(9, plan("b"), PIN, at_least=2**62), "over the limit"),
        (op.Save(9, plan("b"), PIN, reason="x" * 1001), "1000 characters"),
        (op.Unload(1, if_generation=5), "nothing was changed"),
        (op.Save(9, replace(plan("b"), rings=()), PIN), "a plan needs rings"),
        (op.Amend(replace(plan("a"), limits=Limits(cache_rows=64)), PIN), "cache_rows"),
        (op.Amend(replace(plan("a"), limits=Limits(context_tokens=9)), PIN), "context_tokens"),
        (op.Unload(0), "a number from 1"),
        (op.Abort(1), "is not held"),
        (op.Share(1, 0.5), "is not held"),
        (op.Promote(4), "there is no generation 4"),
        (op.Wait(4), "there is no generation 4"),
        (op.Drain(hosts=("h9",)), "no host h9"),
        (op.Drain(hosts=("h1",), rings=("west",)), "would leave no ring"),
        (op.Forget("agent", "h5"), "is connected"),
        (op.Slow("east", 2, 2), "with a stage 2"),
        (op.Slow("east", 0, 0), "from 1 to"),
    ],
)
def test_a_refused_request_says_why_and_writes_nothing(world, request_, words):
    written = len(world.disk)
    assert words in world.ask(request_).message
    assert len(world.disk) == written


def test_a_canary_serves_beside_the_old_load_until_it_is_promoted(world):
    assert world.load(plan("b"), share=0.05) == op.Settled(2, held=True)
    assert world.ask(op.Share(2, 0.5)) == op.Saved(2)
    assert world["g1"].known.loads[1].load.share == 0.5
    world.run(300)
    assert world.routes() == BOTH | {(2, "east"), (2, "west")}
    assert "promote or abort" in world.save(plan("b")).message
    assert world.ask(op.Promote(2)) == world.ask(op.Promote(2)) == op.Saved(2)
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.placed() == placement(2, plan("b"))


def test_a_canary_of_a_gradual_rollout_takes_only_the_first_rings(world):
    assert world.load(plan("b", rings_at_a_time=1), share=0.05) == op.Settled(2, held=True)
    assert world.routes() == BOTH | {(2, "east")}


def test_promoting_a_broken_canary_leaves_the_old_load_serving(world):
    world.load(plan("b", {"east": "h5"}), share=0.05)
    world["h5"].crashing_models.add("b")
    world.run(1)
    world.ask(op.Promote(2))
    assert isinstance(world.ask(op.Wait(2)), op.Failure)
    assert world.routes() >= BOTH


def test_abort_lets_the_canary_finish_its_answers(world):
    world.load(plan("b"), share=0.05)
    world["g1"].busy = True
    aborting = world.begin(op.Abort(2))
    assert world.answer(aborting, 5) is None
    assert world.routes(RingState.DRAINING) == {(2, "east"), (2, "west")}
    world["g1"].busy = False
    assert world.answer(aborting) == world.ask(op.Abort(2)) == op.Unloaded(2)
    assert world.placed() == placement(1, plan("a"))


def test_a_new_load_withdraws_a_canary(world):
    world.load(plan("b"), share=0.05)
    assert world.load(plan("c"), share=0.05) == op.Settled(3, held=True)
    world.run(1)
    assert world.states() == {1: "serving", 2: "retired", 3: "serving"}


def test_rollback_finds_the_last_load_that_was_complete(world):
    def previous():
        load = world.ask(op.GetLoad("previous")).load
        return load and load.plan.model

    assert previous() is None
    world.load(plan("b"))
    world["h1"].bad_models.add("c")
    world.load(plan("c"))
    assert previous() == "a"
    world["h4"].unfit_models.add("d")
    world.load(plan("d", strategy="swap"))
    assert previous() == "b"


def test_rollback_leaves_out_an_amendment_that_never_completed(world):
    served = plan("a", {"east": "h1 h2", "north": "h3"})
    world.ask(op.Amend(served, PIN))
    assert world.ask(op.Wait(1)) == op.Settled(1)
    world.ask(op.Amend(plan("a", {"south": "mistyped"}), PIN))
    assert "no agent has joined" in world.ask(op.Wait(1)).message
    world.load(plan("b"))
    assert world.ask(op.GetLoad("previous")).load.plan == served


def test_status_says_when_only_draining_rings_are_left(world):
    world["g1"].busy = True
    world.save(plan("b"))
    world.run(2)
    world.ask(op.Unload(2))
    assert "the last ones are draining" in world.status().problems[0].text


def test_a_drained_host_rests_only_the_rings_that_use_it(world):
    world["g1"].busy = True
    draining = world.begin(op.Drain(hosts=("h2",)))
    assert world.answer(draining, 5) is None
    assert resting(world) == {(1, "east")}
    world["g1"].busy = False
    assert world.answer(draining) == op.Done()
    world["h2"].up = False
    world.run(5)
    assert [p.kind for p in world.status().problems] == []
    world.load(plan("b", {"east": "h1 h5", "west": "h3 h4"}))
    assert resting(world) == set()


def test_a_load_goes_on_without_a_host_that_is_down_for_maintenance(world):
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].up = False
    assert world.load(plan("b")).missing_rings == ("east",)
    world["h2"].up = True
    assert world.ask(op.Undrain(hosts=("h2",))) == op.Done()
    world.run(1)
    assert (world.routes(), resting(world)) == ({(2, "east"), (2, "west")}, set())


def test_a_slowdown_belongs_to_the_place_and_reaches_only_its_host(world):
    assert world.ask(op.Slow("east", 1, 5)) == op.Done()
    world.load(plan("b"))
    assert (world["h1"].known.slowdowns, world["h2"].known.slowdowns) == ((), (("east", 1, 5),))
    world.ask(op.Slow("east", 1, 1))
    assert world["h2"].known.slowdowns == ()


def test_check_hosts_gives_a_verdict_for_each(world):
    world["h2"].bad_models.add("b")
    world["h3"].up = False
    errors = world.ask(op.CheckHosts(plan("b", {"r": "h1 h2 h3 h9"}), PIN)).errors
    assert errors == {
        "h1": "",
        "h2": "bad bytes",
        "h3": "no contact with its agent",
        "h9": "no agent has joined by this name",
    }


def test_status_names_each_cause(world):
    world["h2"].up = False
    world["h3"].crashing_models.add("a")
    world.run(4)
    status = world.status()
    problems = "\n".join(problem.text for problem in status.problems)
    assert (status.problems[0].kind, status.progress) == ("no_ring", "")
    assert "ring east cannot answer: no contact with host h2" in problems
    assert "ring west stage 0 on host h3 failed: no memory" in problems
    assert [stage.state for stage in status.stages] == [
        "suspended",
        "unknown",
        "failed",
        "suspended",
    ]


def test_history_says_who_and_why(world):
    world.load(plan("b"), by="ada", reason="new weights")
    world.ask(op.Unload(2, by="bo"))
    history = world.ask(op.GetHistory())
    assert [row.outcome for row in history.loads] == ["replaced by generation 2", "unloaded"]
    said = [(event.action, event.by, event.reason) for event in history.events[1:]]
    assert said == [("load", "ada", "new weights"), ("unload", "bo", "")]


def test_changes_that_cancel_out_leave_no_one_waiting(world):
    draining = world.begin(op.Drain(rings=("east",)))
    undraining = world.begin(op.Undrain(rings=("east",)))
    slowing = [world.begin(op.Slow("east", 0, factor)) for factor in (2, 1)]
    assert [world.answer(link, 1) for link in (undraining, *slowing)] == [op.Done()] * 3
    assert "undrained it meanwhile" in world.answer(draining, 1).message


def test_an_amendment_onto_an_unknown_host_fails_by_name(world):
    world.ask(op.Amend(plan("a", {"east": "h1 h2", "west": "h3 h4", "north": "h9"}), PIN))
    assert "no agent has joined as host h9" in world.ask(op.Wait(1)).message
    assert world.routes() == BOTH


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_onto_drained_hosts_alone_says_so_at_once_and_replaces_nothing(world, strategy):
    world.ask(op.Drain(hosts=("h5",)))
    world.save(plan("b", {"north": "h1 h5"}, strategy=strategy))
    assert "only ring north, drained" in world.ask(op.Wait(2), within_s=1).message
    world.run(100)
    assert world.routes() >= BOTH
    world.ask(op.Undrain(hosts=("h5",)))
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_a_load_says_so_when_every_ring_old_and_new_is_drained(world):
    world.ask(op.Drain(rings=("east", "west"), force=True))
    assert world.load(plan("b")) == op.Settled(2, drained=True)
    world["h2"].up = world["h4"].up = False
    world.save(plan("c"))
    assert "rings east, west, drained" in world.ask(op.Wait(3), within_s=10).message


def test_a_load_that_is_run_again_as_a_cut_heals_does_not_repeat_its_failure(world):
    world.nodes["g2"] = Node("gateway", "g2")
    cut, new = ("h1", "h2", "g1"), plan("b", {"west": "h3 h4"}, drain_s=1)
    for name in cut:
        world[name].up = False
    assert "may still answer" in world.load(new).message
    assert world.save(new) == op.Saved(2, joined=True)
    waiting = world.begin(op.Wait(2))
    assert world.answer(waiting, 5) is None
    for name in cut:
        world[name].up = True
    assert world.answer(waiting) == op.Settled(2)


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
    world.ask(amend)
    waiting = world.begin(op.Wait(1))
    assert world.answer(waiting, 10) is None
    if mended:
        getattr(world["h5"], fault).clear()
    assert world.answer(waiting, 60) == (op.Settled(1) if mended else failure)


def test_undrain_names_a_ring_that_cannot_answer_yet(world):
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].slow_models.add("a")
    world.run(1)
    assert world.ask(op.Undrain(hosts=("h2",))) == op.Done("not answering yet: ring east")


def test_a_check_has_the_running_stages_costs_after_an_upgrade_too(world):
    def costs(**changes):
        return world.ask(op.CheckHosts(plan("b"), replace(PIN, **changes))).layer_costs

    assert costs(arithmetic="of a later release") == costs() != {}
    assert costs(row_bytes=2 * PIN.row_bytes) == {}
