"""While most copy holders are away, unloads and moves go on, and other changes wait."""

import pytest

from ringserve.loader.journal import handover
from ringserve.log.holders import LOADER
from ringserve.protocol import operator as op
from tests.loader.losses import ON_H1, loaded
from tests.loader.scenes import EAST, always, lose, never_starts
from tests.loader.world import PIN, placement, plan, why

CHANGES = [
    op.Save(99, plan("c"), PIN),
    op.Rollback(99, 1),
    op.Amend(plan("b", standby="h5"), PIN),
    op.Drain(("h1",)),
    op.Slow("east", 0, 2),
]


def lose_the_loaders_disk(world):
    """The holders return with what they had, and the loader catches up from them."""
    world.holders_away, world.pending = False, []
    world.put_back(world.disk[: world.confirmed])


def restart_with_no_log(world):
    world.holders_away = True
    world.restart()


def start_the_log(world):
    world.holders_away = False
    world.restart()


@pytest.mark.parametrize("change", CHANGES, ids=lambda change: type(change).__name__)
@pytest.mark.parametrize("away_for_s", [0, 1])
def test_no_change_is_reported_until_the_holders_have_it(change, away_for_s):
    world, _ = loaded(hosts="h1 h2 h3 h4 h5")
    world.load(plan("b"))
    world.holders_away = True
    world.run(away_for_s)
    link = world.begin(change)
    assert world.answer(link, 30) is None
    assert "copy holders" in world.progress[-1]
    assert world.placed() == placement(2, plan("b"))
    world.holders_away = False
    assert isinstance(world.answer(link), op.Saved | op.Done)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_that_was_never_confirmed_takes_nothing_with_it(strategy):
    world, _ = loaded(ON_H1)
    never_starts(world, "b")
    world.holders_away = True
    world.begin(op.Save(99, plan("b", EAST, strategy=strategy), PIN))
    world.run(30)
    assert world.replayed().highest_generation == 2
    world.requests.clear()
    lose_the_loaders_disk(world)
    world.run(5)
    assert world.problems() == {} and world.placed() == {(1, "east", "h1")}
    assert world.load(plan("c", EAST)) == op.Settled(3), "the nodes have heard of number 2"


def test_a_load_is_not_reported_complete_from_the_loaders_disk_alone():
    world, _ = loaded()
    world.save(plan("b"))
    world.holders_away = True
    link = world.begin(op.Wait(2))
    assert world.answer(link, 30) is None
    world.holders_away = False
    assert world.answer(link) == op.Settled(2)


def test_no_mark_names_a_commit_that_the_holders_lack():
    world, _ = loaded()
    world.holders_away = True
    world.ask(op.Unload(1))
    world.run(3)
    assert max(node.mark.index for node in world.nodes.values()) <= world.confirmed
    assert world.confirmed < len(world.disk)


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_unload_succeeds_with_no_copy_and_is_never_undone(has_started, disk):
    world, _ = loaded()
    world.holders_away = True
    if not has_started:
        world.restart()
    world["h4"].up = False
    assert world.ask(op.Unload(1, by="ann")) == op.Unloaded(1, ("h4",), has_copy=False)
    assert world.placed() == world.routes() == set()
    if disk == "kept":  # No node that has heard it returns.
        for node in world.nodes.values():
            node.up = not node.up
    world["h4"].up = True
    start_the_log(world) if disk == "kept" else lose_the_loaders_disk(world)
    world.run(6)
    assert world.core.sure and world.states() == {1: "retired"} and world.placed() == set()
    unloads = [e.by for e in world.ask(op.GetHistory()).events if e.action == "unload"]
    assert unloads == (["ann"] if disk == "kept" else [])
    remembered = [e.generation for e in world.ask(op.GetHistory()).events if e.action == "retire"]
    assert remembered == ([] if disk == "kept" else [1])


def test_a_standby_s_unload_gets_into_the_history_though_a_node_told_the_leader_first():
    world, _ = loaded()
    restart_with_no_log(world)
    assert not world.ask(op.Unload(1, by="ann")).has_copy
    (unload,) = handover.due(world.pending).values()
    lose_the_loaders_disk(world)
    world.run(6)
    assert world.states() == {1: "retired"}
    assert all(handover.confirms(world.ask(unload)) for _ in range(2))
    assert [e.by for e in world.ask(op.GetHistory()).events if e.action == "unload"] == ["ann"]


def test_a_new_leader_starts_nothing_until_it_has_the_unloads_of_the_other_loaders():
    world, _ = loaded()
    world.set_up(False, *world.nodes)
    restart_with_no_log(world)
    assert not world.ask(op.Unload(1)).has_copy
    of_the_standby = world.pending
    lose_the_loaders_disk(world)
    world.core.awaits_loaders = True
    world.set_up(True, *world.nodes)
    world.run(6)
    assert world.core.listening
    world.core.heard_loaders(of_the_standby)
    world.run(2)
    assert world.core.sure and world.states() == {1: "retired"} and world.placed() == set()


def test_an_unload_beside_the_log_outlives_restarts_and_reaches_a_host_that_joins_later():
    world, _ = loaded()
    world.set_up(False, *world.nodes)
    restart_with_no_log(world)
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h1", "h2", "h3", "h4"), has_copy=False)
    world.restart()
    world["h1"].up = True
    world.run(6)
    assert not world["h1"].running() and len(world.pending) == 1


def test_an_old_disk_unloads_a_generation_that_only_the_holders_know():
    world, old = loaded(ON_H1)
    world.load(plan("b", EAST))
    latest, world.disk = world.backup(), old
    restart_with_no_log(world)
    assert world.states()[2] == "serving" and "halted" not in world.problems()
    assert world.ask(op.Unload(2)) == op.Unloaded(2, has_copy=False)
    world.disk = latest
    start_the_log(world)
    world.run(6)
    assert world.core.sure and world.states()[2] == "retired"
    assert (2, "east", "h1") not in world.placed()


def test_a_loader_with_no_log_commands_nothing_and_changes_wait():
    world, _ = loaded()
    before = {name: node.known for name, node in world.nodes.items()}
    restart_with_no_log(world)
    saving = world.begin(op.Save(99, plan("b"), PIN))
    assert world.answer(saving, 60) is None and "copy holders" in world.progress[-1]
    assert {name: node.known for name, node in world.nodes.items()} == before
    assert not (world.core.sure or world.core.runs_known_at)
    start_the_log(world)
    assert world.answer(saving).generation == 2


@pytest.mark.parametrize("has_started", [False, True])
def test_a_holder_can_be_forgotten_although_a_ring_uses_it(has_started):
    world, _ = loaded()
    world.set_up(False, "h2", "h3")
    world.holders_away = True
    world.run(4) if has_started else world.restart()
    assert "is connected" in why(world.ask(op.Forget("agent", "h1")))
    for host in "h2", "h3":
        assert world.ask(op.Forget("agent", host)) == op.Done()
    assert world.destroyed == {"h2", "h3"}
    start_the_log(world)
    assert [row.name for row in world.status().nodes] == ["h1", "h4", "g1"]
    assert world.load(plan("b", {"east": "h1"})).generation == 2


def test_the_copy_of_a_holder_that_runs_on_an_emptied_disk_can_be_given_up():
    world, _ = loaded()
    restart_with_no_log(world)
    world.core.fleet.awaited_copies = ("agent h1",)
    assert "stays enrolled" in world.ask(op.Forget("agent", "h1")).note
    assert (world.destroyed, world.pending) == ({"h1"}, [])


def test_recover_gives_up_the_missing_copies_only_for_what_the_operator_was_shown():
    world, _ = loaded()
    placed = world.placed()
    restart_with_no_log(world)
    assert "have changed" in why(world.ask(op.Recover(1)))
    assert not world.has_log
    assert world.recover() == op.Done()
    assert world.core.sure and len(world.replayed().recoveries) == 1
    assert world.placed() == placed


@pytest.mark.parametrize("start_empty", [False, True])
def test_a_recover_that_is_sent_again_gives_up_no_holder_that_was_present_at_first(start_empty):
    world, _ = loaded()
    world.set_up(False, "h3")
    restart_with_no_log(world)
    offer = world.ask(op.GetOffer())
    request = op.Recover(offer.version, start_empty=start_empty, absent=offer.absent)
    world.set_up(False, "h2", "h4")
    restart_with_no_log(world)
    world.core.fleet.awaited_copies = "agent h3", "agent h4"
    assert "copies on agent h4 have gone" in why(world.ask(request)) and not world.has_log
    world.set_up(True, "h4")
    world.run(2)
    assert world.ask(request) == op.Done() and world.core.sure


@pytest.mark.parametrize("start_empty", [False, True])
def test_recover_refuses_once_the_log_that_it_offered_is_out_of_reach(start_empty):
    world, _ = loaded()
    restart_with_no_log(world)
    world.core.fleet.latest_log = 1, 5, 90
    offer = world.ask(op.GetOffer())
    request = op.Recover(offer.version, start_empty=start_empty, log=offer.log)
    world.core.fleet.latest_log = 1, 5, 89
    assert "gone out of reach" in why(world.ask(request)) and not world.has_log
    world.core.fleet.latest_log = 1, 5, 91
    assert world.ask(request) == op.Done()


def test_a_recovery_ends_the_halt_before_any_node_has_a_copy_and_commands_only_after_that():
    world, _ = loaded()
    world.lose_journal()
    world.holders_away = True
    link = world.begin(op.Recover(world.ask(op.GetOffer()).version, start_empty=True))
    assert world.answer(link, 30) is None
    assert not (world.core.state.halted or world.core.sure)
    world.holders_away = False
    assert world.answer(link) == op.Done() and world.core.sure


@pytest.mark.parametrize("holders", ["late", "destroyed"])
def test_a_log_that_is_on_no_node_awaits_the_holders_of_a_later_one(holders):
    world, _ = loaded()
    latest = world.backup()
    world.put_back([])
    world.holders_away, world.core.fleet.holders = True, (LOADER,)
    saving = world.begin(op.Save(99, plan("b"), PIN))
    assert world.answer(saving, 30) is None and "copy holders" in world.progress[-1]
    assert list(world.problems()) == ["awaiting_copies"]
    world.holders_away = False
    if holders == "late":
        world.put_back(latest)
    else:
        world.recover_anyhow()
    assert (world.answer(saving).generation == 2) == (holders == "late")


def test_a_recover_that_is_sent_again_gives_up_no_copies_of_the_recovered_log():
    world, _ = loaded()
    restart_with_no_log(world)
    request = op.Recover(world.ask(op.GetOffer()).version, change_id=7)
    assert world.ask(request) == op.Done()
    restart_with_no_log(world)
    again = world.begin(request)
    assert world.answer(again, 30) is None and not world.has_log
    start_the_log(world)
    assert world.answer(again) == op.Done() and world.core.sure


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_standby_takes_over_from_a_host_that_was_lost_with_most_holders(disk):
    world, _ = loaded(plan("a", {"east": "h1 h2"}, "h3"))
    world.set_up(False, "h2", "h4")
    world.holders_away = True
    world.run(10)
    moved = {(1, "east", "h1"), (1, "east", "h3")}
    assert world.placed() == moved and world.routes() == {(1, "east")}
    world.set_up(True, "h2", "h4")
    start_the_log(world) if disk == "kept" else lose_the_loaders_disk(world)
    world.run(10)
    assert world.core.sure and world.placed() == moved


def test_a_takeover_gives_its_standby_no_stage_of_a_load_that_awaits_its_copies():
    world, _ = loaded(plan("a", {"east": "h1 h2"}, "h3"))
    world.holders_away = True
    link = world.begin(op.Save(99, later := plan("b", {"east": "h1 h2"}), PIN))
    world.run(1)
    lose(world, "h2", 10)
    assert (1, "east", "h3") in world.placed()
    world["h2"].up, world.holders_away = True, False
    assert world.answer(link).generation == 2
    world.run(10)
    assert world.placed() == placement(2, later)


@pytest.mark.parametrize(("lost", "made"), [("h2", "h3"), ("h3", "h2")])
def test_of_two_moves_with_one_number_only_the_confirmed_one_is_left(lost, made):
    world, _ = loaded(ON_H1)
    world.set_up(False, "h1", "h4", "g1", made)
    world.run(4)
    world.holders_away = True
    assert isinstance(world.ask(op.Replace("h1", lost)), op.Done)
    world[lost].up = False
    world.set_up(True, "g1", made)
    lose_the_loaders_disk(world)
    assert isinstance(world.ask(op.Replace("h1", made)), op.Done)
    assert world[lost].running() == world[made].running() != {}
    world[lost].up = True
    world.run(3)
    assert world.core.sure and world.placed() == {(1, "east", made)}


def test_a_sequence_number_from_lost_commits_confirms_no_later_assignment():
    world, _ = loaded()
    world.holders_away = True
    for unknown in range(10, 20):
        world.ask(op.Unload(unknown))
    lost = world["g1"].known.sequence
    lose_the_loaders_disk(world)
    world.run(3)
    assert world.core.fleet.gateways["g1"].first_sent > lost


def test_no_ring_goes_back_when_the_steps_of_a_confirmed_load_are_lost():
    world, _ = loaded()
    world["g1"].busy = True
    world.save(plan("b"))
    world.holders_away = True
    world.run(5)
    assert world.routes() == {(2, "east"), (2, "west")}
    lose_the_loaders_disk(world)
    always(world, lambda: not any(generation == 1 for generation, _ in world.routes()))
    world.run(5)
    world["g1"].busy = False
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_a_new_leader_that_has_its_log_moves_a_stage_though_most_nodes_are_down():
    world, _ = loaded(plan("a", {"east": "h1 h2"}, "h7"), "h1 h2 h3 h4 h5 h6 h7 h8")
    world.set_up(False, "h3", "h4", "h5", "h6", "h8")
    world.restart()
    world.run(10)
    lose(world, "h2", 60)
    assert world["h7"].running()


@pytest.mark.parametrize("another_leads", [False, True])
def test_a_forget_beside_the_log_lapses_once_another_loader_has_led(another_leads):
    world, _ = loaded()
    world["h1"].up = False
    restart_with_no_log(world)
    assert world.ask(op.Forget("agent", "h1")) == op.Done()
    if another_leads:
        of_the_standby, world.pending = world.pending, []
        world["h1"].up = True
        start_the_log(world)
        world.run(60)
        world["h1"].up, world.pending = False, of_the_standby
    start_the_log(world)
    world.run(1)
    assert ("h1" in world.core.state.agents) == another_leads
