"""Refusals, status, checks and history, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.loader.journal.state import KEPT_EVENTS
from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.world import PIN, Node, World, plan


def test_a_repeated_save_makes_one_load_and_passes_its_own_guard(world):
    save = op.Save(7, plan("a"), PIN, force=True, if_generation=1)
    assert world.ask(save) == world.ask(save) == op.Saved(2)
    assert "generation is 2, not 1" in world.ask(replace(save, load_id=8)).message


def test_a_repeat_of_a_save_that_joined_a_canary_does_not_undo_its_abort(world):
    world.load(plan("b"), share=0.1)
    save = op.Save(7, plan("b"), PIN, share=0.3, change_id=7)
    assert world.ask(save) == op.Saved(2, joined=True)
    world.ask(op.Abort(2))
    world.restart()
    assert world.ask(save) == op.Saved(2, joined=True)
    assert 3 not in world.states()


def test_a_repeat_of_a_rollback_that_changed_nothing_spares_a_later_load(world):
    world.load(plan("b"))
    world.ask(op.Wait(world.roll_back().generation))
    rollback = op.Rollback(70, 0, change_id=70)
    assert (first := world.ask(rollback)).joined
    world.load(plan("c"))
    world.restart()
    assert world.ask(rollback) == first
    assert max(world.states()) == 4


def test_a_repeated_slowdown_does_not_undo_a_later_one(world):
    world.ask(slow := op.Slow("east", 1, 5, change_id=7))
    world.ask(op.Slow("east", 1, 1, change_id=8))
    assert world.ask(slow) == op.Done()
    assert world["h2"].known.slowdowns == ()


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


def test_status_says_when_only_draining_rings_are_left(world):
    world["g1"].busy = True
    world.save(plan("b"))
    world.run(2)
    world.ask(op.Unload(2))
    assert "the last ones are draining" in world.status().problems[0].text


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


def test_a_check_has_the_running_stages_costs_after_an_upgrade_too(world):
    def costs(**changes):
        return world.ask(op.CheckHosts(plan("b"), replace(PIN, **changes))).layer_costs

    assert costs(arithmetic="of a later release") == costs() != {}
    assert costs(row_bytes=2 * PIN.row_bytes) == {}


def test_a_keyed_change_is_not_made_again_after_a_thousand_others():
    world = World()
    world.load(plan())
    world.ask(drain := op.Drain(rings=("east",), change_id=1))
    world.ask(op.Undrain(rings=("east",), change_id=2))
    for number in range(3, KEPT_EVENTS + 4):
        world.begin(op.Slow("west", 0, 1, change_id=number))
    world.run(5)
    world.restart()
    world.ask(drain)
    assert not world.core.state.resting_rings
